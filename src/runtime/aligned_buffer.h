#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "base/bytes.h"

namespace widecore {

// An alignment of addresses, offsets and sizes that is valid for direct I/O on every device.
inline constexpr size_t kDiskAlignment = 4096;

// `alignment` is a power of two.
constexpr uint64_t align_down(uint64_t value, uint64_t alignment) {
  return value & ~(alignment - 1);
}
constexpr uint64_t align_up(uint64_t value, uint64_t alignment) {
  return align_down(value + alignment - 1, alignment);
}

// An owned, uninitialized byte array of fixed size for direct I/O. Moving it keeps data() valid.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size, size_t alignment = kDiskAlignment);
  AlignedBuffer(AlignedBuffer&& other) noexcept { swap(other); }
  AlignedBuffer& operator=(AlignedBuffer&& other) noexcept {
    AlignedBuffer(std::move(other)).swap(*this);
    return *this;
  }
  ~AlignedBuffer() {
    if (allocation_ != nullptr) free_allocation();
  }

  char* data() { return data_; }
  const char* data() const { return data_; }
  size_t size() const { return size_; }
  Bytes view() const { return {data_, size_}; }
  std::span<char> span() { return {data_, size_}; }

  // Restricts the visible bytes to `size` bytes at `offset` of the current ones.
  void trim(size_t offset, size_t size) {
    data_ += offset;
    size_ = size;
  }

 private:
  static constexpr uint32_t kUnpooled = UINT32_MAX;

  void free_allocation();
  void swap(AlignedBuffer& other) noexcept {
    std::swap(allocation_, other.allocation_);
    std::swap(alignment_, other.alignment_);
    std::swap(pool_index_, other.pool_index_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  void* allocation_ = nullptr;
  uint32_t alignment_ = kDiskAlignment;
  uint32_t pool_index_ = kUnpooled;
  char* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace widecore
