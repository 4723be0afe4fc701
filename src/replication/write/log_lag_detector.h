#pragma once

#include <optional>

#include "runtime/clock.h"
#include "storage/log_record.h"

namespace widecore::replication {

// Notices that this core syncs its writes much later than the other replicas do. The comparison is
// relative, so a slowdown of all disks does not count.
class LogLagDetector {
 public:
  // Call when the write with the local `sequence` has reached its consistency level. Returns
  // whether the local log is lagging.
  bool record_completed_write(LogSequence sequence, LogSequence durable_sequence,
                              MonotonicTime now) {
    if (sampled_sequence_ <= durable_sequence) {
      if (!is_sample_late_) lag_start_.reset();
      sampled_sequence_ = sequence;
      sample_time_ = now;
      is_sample_late_ = false;
    } else if (now - sample_time_ >= kMinLag) {
      is_sample_late_ = true;
      if (!lag_start_) lag_start_ = now;
    }
    return is_sample_late_ && lag_start_ && now - *lag_start_ >= kMinLagDuration;
  }

 private:
  static constexpr Duration kMinLag = 3ms;
  static constexpr Duration kMinLagDuration = 50ms;

  // One write at a time is observed until it is synced here.
  LogSequence sampled_sequence_ = 0;
  MonotonicTime sample_time_;
  bool is_sample_late_ = false;
  std::optional<MonotonicTime> lag_start_;  // All samples since then were late.
};

}  // namespace widecore::replication
