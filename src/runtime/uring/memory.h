#pragma once

#include <cstddef>
#include <span>

#include "base/result.h"

// The process's allocator: mimalloc over one pre-faulted arena of transparent huge pages. Each
// thread takes whole segments from the arena and allocates from them without synchronization. If
// the arena is exhausted, allocation continues from the operating system.
namespace widecore {

// Maps `size` bytes, aligned for huge pages, and returns them untouched. The result is empty in a
// sanitizer build, which uses the system allocator.
// Errors: invalid_configuration: the machine does not have `size` bytes.
Result<std::span<char>> map_memory_arena(size_t size);
// Faults in `memory`, on the NUMA node of the calling thread.
void prefault_memory(std::span<char> memory);
// Gives the arena to the allocator, for the rest of the process.
void install_memory_arena(std::span<char> arena);

}  // namespace widecore
