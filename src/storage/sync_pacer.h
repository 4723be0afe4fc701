#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "runtime/clock.h"

namespace widecore::storage {

// Spaces the commit log syncs of a busy core. Each costs CPU time and delays the disk reads of
// lookups, but a long interval makes replicas differ for longer. See journal/socket-batching.md.
class SyncPacer {
 public:
  // Returns the interval for a fully loaded core. `disk_read_count` is cumulative.
  Duration update_interval(uint64_t disk_read_count, MonotonicTime now) {
    if (now - window_start_ < kWindow) return interval_;
    const double read_rate =
        static_cast<double>(disk_read_count - std::exchange(disk_read_count_, disk_read_count)) /
        to_seconds(now - std::exchange(window_start_, now));
    return interval_ = std::chrono::duration_cast<Duration>(
               kMaxInterval *
               std::clamp(read_rate / kReadRateOfMaxInterval, kMinIntervalFraction, 1.0));
  }

 private:
  static constexpr Duration kMaxInterval = 2ms;
  static constexpr double kMinIntervalFraction = 0.25;
  static constexpr double kReadRateOfMaxInterval = 3000;
  static constexpr Duration kWindow = 50ms;

  MonotonicTime window_start_;
  uint64_t disk_read_count_ = 0;
  Duration interval_{};
};

}  // namespace widecore::storage
