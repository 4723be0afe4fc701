#pragma once

#include <array>
#include <cstddef>
#include <new>
#include <utility>

// Per-thread free lists for the small, short-lived allocations of a request. They return the block
// that was freed last, which is still in the CPU cache, whereas the allocator cycles through pages
// that it shares with cached rows. A block may be freed by another thread than its allocator.
namespace widecore {
namespace block_pool_detail {

#ifdef WIDECORE_SANITIZE
// Pooling would hide the use of a freed block from AddressSanitizer.
inline constexpr size_t kMaxPooledBytes = 0;
#else
inline constexpr size_t kMaxPooledBytes = 4096;
#endif
inline constexpr size_t kSizeClassBytes = 64;
// Bounds the memory that a burst of requests leaves in each free list.
inline constexpr size_t kMaxFreeBlockCount = 192;

struct FreeBlock {
  FreeBlock* next;
};
struct FreeList {
  FreeBlock* head = nullptr;
  size_t block_count = 0;
};

inline constinit thread_local std::array<FreeList, kMaxPooledBytes / kSizeClassBytes + 1>
    free_lists;

constexpr size_t get_size_class(size_t size) {
  return (size + kSizeClassBytes - 1) / kSizeClassBytes;
}

}  // namespace block_pool_detail

// `size` must not be 0.
inline void* allocate_pooled_block(size_t size) {
  using namespace block_pool_detail;
  if (size > kMaxPooledBytes) return ::operator new(size);
  FreeList& list = free_lists[get_size_class(size)];
  if (list.head == nullptr) return ::operator new(get_size_class(size) * kSizeClassBytes);
  --list.block_count;
  return std::exchange(list.head, list.head->next);
}

// `size` is that of the allocation.
inline void free_pooled_block(void* block, size_t size) noexcept {
  using namespace block_pool_detail;
  if (size > kMaxPooledBytes ||
      free_lists[get_size_class(size)].block_count == kMaxFreeBlockCount) {
    return ::operator delete(block);
  }
  FreeList& list = free_lists[get_size_class(size)];
  ++list.block_count;
  list.head = new (block) FreeBlock{list.head};
}

// The base of a class whose heap instances come from the pool.
struct PoolAllocated {
  static void* operator new(size_t size) { return allocate_pooled_block(size); }
  static void operator delete(void* block, size_t size) noexcept { free_pooled_block(block, size); }
};

}  // namespace widecore
