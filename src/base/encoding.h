#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"

// Integer and length-prefixed encodings. Files and internode messages are little-endian; CQL is
// big-endian. A varint is unsigned LEB128.
namespace widecore {

static_assert(std::endian::native == std::endian::little);

template <std::integral T>
T load_little_endian(const char* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}
template <std::integral T>
T load_big_endian(const char* source) {
  return std::byteswap(load_little_endian<T>(source));
}
template <std::integral T>
void store_little_endian(char* destination, T value) {
  std::memcpy(destination, &value, sizeof(T));
}
template <std::integral T>
void store_big_endian(char* destination, T value) {
  store_little_endian(destination, std::byteswap(value));
}
template <std::integral T>
void append_little_endian(ByteBuffer& output, T value) {
  store_little_endian(output.extend(sizeof(T)), value);
}
template <std::integral T>
void append_big_endian(ByteBuffer& output, T value) {
  store_big_endian(output.extend(sizeof(T)), value);
}

constexpr size_t get_varint_size(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

// Returns the address after the varint.
inline char* store_varint(char* destination, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *destination++ = static_cast<char>(value | 0x80);
  *destination++ = static_cast<char>(value);
  return destination;
}
inline void append_varint(ByteBuffer& output, uint64_t value) {
  store_varint(output.extend(get_varint_size(value)), value);
}
// Appends a varint size and then `bytes`.
inline void append_sized_bytes(ByteBuffer& output, Bytes bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

// Decodes a varint from validated data, without bounds checks, and advances `source`.
inline uint64_t consume_varint(const char*& source) {
  uint64_t value = static_cast<uint8_t>(*source++);
  if (value < 0x80) [[likely]]
    return value;
  value &= 0x7f;
  for (int shift = 7;; shift += 7) {
    const uint64_t byte = static_cast<uint8_t>(*source++);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
}

// A bounds-checked reader of untrusted data. A read past the end sets has_failed(), and it and all
// later reads return zero or an empty view, so one check after a group of reads is enough.
class ByteReader {
 public:
  explicit ByteReader(Bytes input) : remaining_(input) {}

  bool has_failed() const { return has_failed_; }
  bool is_at_end() const { return remaining_.empty(); }
  Bytes get_remaining() const { return remaining_; }
  void mark_failed() {
    has_failed_ = true;
    remaining_ = {};
  }

  Bytes read_bytes(size_t size) {
    if (size > remaining_.size()) [[unlikely]] {
      mark_failed();
      return {};
    }
    const Bytes bytes(remaining_.data(), size);
    remaining_.remove_prefix(size);
    return bytes;
  }
  template <std::integral T>
  T read_little_endian() {
    const Bytes bytes = read_bytes(sizeof(T));
    return bytes.empty() ? T{} : load_little_endian<T>(bytes.data());
  }
  template <std::integral T>
  T read_big_endian() {
    return std::byteswap(read_little_endian<T>());
  }
  uint8_t read_byte() { return read_little_endian<uint8_t>(); }
  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = read_byte();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return has_failed_ ? 0 : value;
    }
    mark_failed();
    return 0;
  }
  Bytes read_sized_bytes() { return read_bytes(read_varint()); }

 private:
  Bytes remaining_;
  bool has_failed_ = false;
};

}  // namespace widecore
