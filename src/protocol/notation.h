#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/encoding.h"
#include "base/result.h"

// The primitive notations of the CQL native protocol: [string], [bytes], [string map] and so on.
// Readers return views into the input and report truncation through ByteReader::has_failed().
namespace widecore::protocol {

// A [value] or [bytes]: a view of serialized data, null, or (in a request) unset.
class Value {
 public:
  // A null value.
  constexpr Value() = default;
  constexpr Value(Bytes bytes) : data_(bytes.data()), length_(static_cast<int32_t>(bytes.size())) {}
  static constexpr Value make_unset() {
    Value value;
    value.length_ = kUnsetLength;
    return value;
  }

  bool is_null() const { return length_ == kNullLength; }
  bool is_unset() const { return length_ == kUnsetLength; }
  bool has_bytes() const { return length_ >= 0; }
  // Empty if the value is null or unset.
  Bytes get_bytes() const { return {data_, static_cast<size_t>(std::max(length_, 0))}; }
  int32_t get_wire_length() const { return length_; }

  static constexpr int32_t kNullLength = -1;
  static constexpr int32_t kUnsetLength = -2;

 private:
  const char* data_ = nullptr;
  int32_t length_ = kNullLength;
};

using StringMap = std::map<std::string, std::string, std::less<>>;
using StringMultimap = std::map<std::string, std::vector<std::string>, std::less<>>;

inline void append_short(ByteBuffer& output, uint16_t value) { append_big_endian(output, value); }
inline void append_int(ByteBuffer& output, int32_t value) { append_big_endian(output, value); }

// [string] and [short bytes]. `text` is truncated to 65,535 bytes.
inline void append_string(ByteBuffer& output, Bytes text) {
  text = text.substr(0, UINT16_MAX);
  append_short(output, text.size());
  output.append(text);
}

// [value], [bytes] and [long string].
inline void append_value(ByteBuffer& output, Value value) {
  const Bytes bytes = value.get_bytes();
  char* destination = output.extend(sizeof(int32_t) + bytes.size());
  store_big_endian(destination, value.get_wire_length());
  if (!bytes.empty()) std::memcpy(destination + sizeof(int32_t), bytes.data(), bytes.size());
}

void append_string_list(ByteBuffer& output, const std::vector<std::string>& strings);
void append_string_map(ByteBuffer& output, const StringMap& map);
void append_string_multimap(ByteBuffer& output, const StringMultimap& map);

inline uint16_t read_short(ByteReader& reader) { return reader.read_big_endian<uint16_t>(); }
inline int32_t read_int(ByteReader& reader) { return reader.read_big_endian<int32_t>(); }
inline Bytes read_string(ByteReader& reader) { return reader.read_bytes(read_short(reader)); }
inline Bytes read_long_string(ByteReader& reader) {
  return reader.read_bytes(reader.read_big_endian<uint32_t>());
}
inline Value read_value(ByteReader& reader) {
  const int32_t length = read_int(reader);
  if (length >= 0) [[likely]]
    return reader.read_bytes(length);
  if (length == Value::kUnsetLength) return Value::make_unset();
  if (length != Value::kNullLength) reader.mark_failed();
  return {};
}

std::vector<std::string> read_string_list(ByteReader& reader);
StringMap read_string_map(ByteReader& reader);
StringMultimap read_string_multimap(ByteReader& reader);

// Returns the protocol_error for a message whose reader has failed.
std::unexpected<Error> make_malformed_message_error(std::string_view message_name);

}  // namespace widecore::protocol
