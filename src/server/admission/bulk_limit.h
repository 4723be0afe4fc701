#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "runtime/clock.h"

namespace widecore::server {

// The number of bulk requests that one core may execute at a time. It falls while they would delay
// lookups, and otherwise rises while it holds requests back. See journal/design/bulk-class.md.
class BulkLimit {
 public:
  static constexpr Duration kUpdateInterval = 10ms;
  // A request that has waited this long raises the limit whatever the load, so that a client gets
  // back-pressure and no timeout, and a stream of writes cannot fall behind without bound.
  static constexpr Duration kMaxQueueDelay = 500ms;
  static constexpr double kMinLimit = 8;

  size_t get_limit() const { return static_cast<size_t>(limit_); }

  void count_admission() { ++admission_count_; }

  // Call every kUpdateInterval. `queue_delay` is that of the oldest bulk request, or 0.
  void update_limit(bool are_lookups_delayed, size_t executing_count, Duration queue_delay) {
    if (are_lookups_delayed && queue_delay < kMaxQueueDelay) {
      limit_ = std::max(kMinLimit, limit_ / kStepFactor);
      pending_factor_ = 1;
    } else if (executing_count >= get_limit()) {
      pending_factor_ = std::min(pending_factor_ * kStepFactor, kMaxIncreaseFactor);
      if (admission_count_ < get_limit()) return;
      limit_ *= std::exchange(pending_factor_, 1);
      admission_count_ = 0;
    }
  }

 private:
  static constexpr double kStepFactor = 1.08;
  static constexpr double kMaxIncreaseFactor = 2;

  double limit_ = 2 * kMinLimit;
  // An increase waits until the whole limit has been admitted again, so that a stall of the disk or
  // of a replica does not end in a burst.
  double pending_factor_ = 1;
  size_t admission_count_ = 0;
};

}  // namespace widecore::server
