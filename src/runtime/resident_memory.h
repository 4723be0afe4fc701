#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

// Compares the kernel's count of the process's resident memory with its limit. The allocator keeps
// freed memory, and maps more if none of it is contiguous enough, which the heap's size does not
// show. Above a threshold near the limit, freed blocks therefore return their pages to the kernel.
// Any thread may call these functions, and none allocates.
// See journal/bugs/overload/fragmentation-exceeds-memory-limit.md.
namespace widecore {

enum class ResidentLevel : uint8_t {
  normal,
  high,      // Above the threshold: freed blocks return their pages, and the caches shrink.
  critical,  // Closer to the limit than to the threshold: new work waits too.
};

// Call before the cores start, and with 0, which is no limit, after they have stopped.
void set_resident_memory_budget(size_t budget_bytes, uint32_t core_count);

// Returns the bytes above the threshold, which are negative below it, and updates the level. It
// makes a system call. Requires a budget.
int64_t measure_resident_excess();
// The distance from the threshold to the limit.
int64_t get_resident_margin();
// The result of the last measurement by any thread.
ResidentLevel get_resident_level();

// The allocator reports each block of at least this size to the two functions below.
inline constexpr size_t kMinReportedBlockBytes = 16_KiB;
void handle_block_allocation(size_t size);
// Call it before `block` is freed. Its contents are undefined afterwards.
void handle_block_release(void* block, size_t size);

// Returns the whole pages of `block`, which must be allocated, to the kernel.
void discard_block_pages(void* block, size_t size);

}  // namespace widecore
