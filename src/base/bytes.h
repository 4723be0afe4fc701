#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

namespace widecore {

// A view of binary data. Comparison is by unsigned bytes.
using Bytes = std::string_view;

// An owned, growable byte array that does not initialize its storage. Moving it keeps data() valid.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  explicit ByteBuffer(Bytes bytes) { append(bytes); }
  ByteBuffer(ByteBuffer&& other) noexcept { swap(other); }
  ByteBuffer& operator=(ByteBuffer&& other) noexcept {
    ByteBuffer(std::move(other)).swap(*this);
    return *this;
  }
  ~ByteBuffer() {
    if (data_ != nullptr) free_data();
  }

  char* data() { return data_; }
  const char* data() const { return data_; }
  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }
  Bytes view() const { return {data_, size_}; }
  operator Bytes() const { return view(); }

  void clear() { size_ = 0; }
  void reserve(size_t capacity) {
    if (capacity > capacity_) reallocate(capacity);
  }
  // Bytes added by growing are uninitialized.
  void resize(size_t size) {
    if (size > capacity_) [[unlikely]]
      grow(size);
    size_ = size;
  }
  // Appends `count` uninitialized bytes and returns their address.
  char* extend(size_t count) {
    resize(size_ + count);
    return data_ + size_ - count;
  }
  // `bytes` must not point into this buffer.
  void append(Bytes bytes) {
    if (!bytes.empty()) std::memcpy(extend(bytes.size()), bytes.data(), bytes.size());
  }
  void assign(Bytes bytes) {
    clear();
    append(bytes);
  }
  void push_back(char byte) { *extend(1) = byte; }
  void swap(ByteBuffer& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

 private:
  void grow(size_t min_capacity);
  void reallocate(size_t capacity);
  void free_data();

  char* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// Returns two lower-case hexadecimal digits per byte.
std::string format_hex(Bytes bytes);

constexpr size_t operator""_KiB(unsigned long long count) { return count << 10; }
constexpr size_t operator""_MiB(unsigned long long count) { return count << 20; }
constexpr size_t operator""_GiB(unsigned long long count) { return count << 30; }

}  // namespace widecore
