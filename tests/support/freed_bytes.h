#pragma once

#include <algorithm>
#include <cstdint>

#include "support/coroutine_test.h"

namespace widecore {

// Adds each decrease of the used bytes of `disk` to `freed_bytes`, until the process ends. A
// filesystem may discard those blocks, which stalls the reads of the whole device.
inline Task<> count_freed_bytes(const SimulatedDisk& disk, uint64_t& freed_bytes) {
  while (true) {
    const uint64_t used_bytes = disk.get_used_bytes();
    co_await sleep_for(2ms);
    freed_bytes += used_bytes - std::min(used_bytes, disk.get_used_bytes());
  }
}

}  // namespace widecore
