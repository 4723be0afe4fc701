#include "base/bytes.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <iterator>

#include "base/block_pool.h"

namespace widecore {

void ByteBuffer::grow(size_t min_capacity) {
  constexpr size_t kMinCapacity = 64;
  reallocate(std::max({min_capacity, capacity_ * 2, kMinCapacity}));
}

void ByteBuffer::reallocate(size_t capacity) {
  // Few distinct sizes keep the pool small.
  if (capacity <= block_pool_detail::kMaxPooledBytes) capacity = std::bit_ceil(capacity);
  auto* data = static_cast<char*>(allocate_pooled_block(capacity));
  if (size_ != 0) std::memcpy(data, data_, size_);
  if (data_ != nullptr) free_data();
  data_ = data;
  capacity_ = capacity;
}

void ByteBuffer::free_data() { free_pooled_block(data_, capacity_); }

std::string format_hex(Bytes bytes) {
  std::string text;
  for (const uint8_t byte : bytes) fmt::format_to(std::back_inserter(text), "{:02x}", byte);
  return text;
}

}  // namespace widecore
