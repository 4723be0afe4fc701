#pragma once

#include "runtime/clock.h"

namespace widecore::replication {

// Tells a queue that an overload has filled from one that holds the burst after a pause.
class OverflowDetector {
 public:
  // Call for each new request, which `length` includes. Returns whether the queue has been above
  // `limit` for the grace period.
  bool check_overflow(size_t length, size_t limit, MonotonicTime now) {
    if (length <= limit) last_short_time_ = now;
    return now - last_short_time_ >= kGracePeriod;
  }

 private:
  static constexpr Duration kGracePeriod = 50ms;

  MonotonicTime last_short_time_;
};

}  // namespace widecore::replication
