#pragma once

#include <algorithm>

#include "runtime/timer.h"

namespace widecore {

// Applies an upper bound that the user has set to the requests of other nodes.
class RateLimiter {
 public:
  // A request that times out is sent again, so with a queue longer than `max_delay` the rate is
  // exceeded instead.
  explicit RateLimiter(Duration max_delay) : max_delay_(max_delay) {}

  // A `bytes_per_second` of 0 is unlimited.
  Task<> wait_for_bytes(uint64_t size_bytes, uint64_t bytes_per_second) {
    if (bytes_per_second == 0) co_return;
    const MonotonicTime now = get_monotonic_time();
    const MonotonicTime start_time = std::clamp(next_start_time_, now, now + max_delay_);
    next_start_time_ = start_time + Duration(1s) * size_bytes / bytes_per_second;
    if (start_time > now) co_await sleep_until(start_time);
  }

 private:
  const Duration max_delay_;
  MonotonicTime next_start_time_;
};

}  // namespace widecore
