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

}  // namespace widecore
