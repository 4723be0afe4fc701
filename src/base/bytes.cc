#include "base/bytes.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

namespace widecore {

void ByteBuffer::grow(size_t min_capacity) {
  constexpr size_t kMinCapacity = 64;
  reallocate(std::max({min_capacity, capacity_ * 2, kMinCapacity}));
}

void ByteBuffer::reallocate(size_t capacity) {
  auto* data = static_cast<char*>(::operator new(capacity));
  if (size_ != 0) std::memcpy(data, data_, size_);
  ::operator delete(std::exchange(data_, data));
  capacity_ = capacity;
}

std::string format_hex(Bytes bytes) {
  std::string text;
  for (const uint8_t byte : bytes) fmt::format_to(std::back_inserter(text), "{:02x}", byte);
  return text;
}

}  // namespace widecore
