#pragma once

#include "runtime/scheduler.h"

// For work that loads the disk without transferring data through a File of its own.
namespace widecore {

// Waits until the background class `scheduling_class` could have transferred `size_bytes`, and
// charges it for them.
Task<> wait_for_disk_budget(SchedulingClass scheduling_class, uint64_t size_bytes);

// Call before freeing `size_bytes` of a file. A filesystem may discard freed blocks, which delays
// other requests about as a write does. No work waits for free space, so it has no backlog.
inline Task<> wait_for_discard_budget(uint64_t size_bytes) {
  return wait_for_disk_budget(SchedulingClass::scan, size_bytes);
}

// The device time of a transfer, from the recent latency of this core's background requests.
Duration estimate_disk_time(uint64_t size_bytes);

}  // namespace widecore
