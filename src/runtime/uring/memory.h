#pragma once

#include <cstddef>
#include <span>

#include "base/bytes.h"
#include "base/result.h"

// The process's allocator: mimalloc over pre-faulted arenas of transparent huge pages, one for each
// NUMA node. Each thread takes whole segments from an arena and allocates from them without
// synchronization. If the arenas are exhausted, allocation continues from the operating system.
namespace widecore {

// mimalloc divides an arena into aligned segments of this size.
inline constexpr size_t kSegmentBytes = 32_MiB;
using ArenaId = int;

// Maps the arena for a budget of `size` bytes, aligned for huge pages, and returns it untouched.
// From 512 MiB it has one segment less. The result is empty in a sanitizer build, which uses the
// system allocator. Errors: invalid_configuration: the machine does not have `size` bytes.
Result<std::span<char>> map_memory_arena(size_t size);
// Faults in `memory`, on the NUMA node of the calling thread.
void prefault_memory(std::span<char> memory);
// Gives the arena to the allocator, for the rest of the process.
ArenaId install_memory_arena(std::span<char> arena);

// While it exists, operator new on this thread takes memory from `arena`, and from elsewhere only
// while that is exhausted.
class ArenaBinding {
 public:
  explicit ArenaBinding(ArenaId arena);
  ArenaBinding(const ArenaBinding&) = delete;
  ArenaBinding& operator=(const ArenaBinding&) = delete;
  ~ArenaBinding();
};

// Takes free spans from this thread's heap, the smallest first, so that their pages can be returned
// to the kernel, which the allocator never does. They do not count as allocated bytes.
class FreeSpanStack {
 public:
  static constexpr size_t kSpanBytes = 256_KiB;

  FreeSpanStack() = default;
  FreeSpanStack(const FreeSpanStack&) = delete;
  FreeSpanStack& operator=(const FreeSpanStack&) = delete;
  ~FreeSpanStack() {
    while (!is_empty()) release_span();
  }

  // Returns a block whose first word is in use, or null. Without a free span, the allocator maps
  // memory that is not resident yet.
  void* take_span();
  // Requires !is_empty().
  void release_span();
  bool is_empty() const { return top_ == nullptr; }

 private:
  void* top_ = nullptr;  // Each span starts with the address of the one below it.
};

}  // namespace widecore
