#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace widecore::storage {

// Rounds `size` up to mimalloc's size class: four classes for each power of two. It is computed
// rather than queried, so that a simulation does not depend on the state of the heap.
constexpr size_t get_allocation_size(size_t size) {
  const size_t step = std::max<size_t>(16, std::bit_floor(size) / 4);
  return (size + step - 1) & ~(step - 1);
}

// Tells whether an allocation of `capacity` bytes is suitable for `size` bytes.
constexpr bool is_allocation_reusable(size_t capacity, size_t size) {
  return size <= capacity && size >= capacity / 2;
}

// The dependent memory loads of a cached read. Each stage needs the previous one to have completed,
// so run a stage for several reads before the next.
enum class PrefetchStage : uint8_t { bucket, entry, index, rows };

// Starts loading `size` bytes into the CPU cache, so that the misses of a linked traversal overlap.
inline void prefetch_bytes(const void* address, size_t size) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace widecore::storage
