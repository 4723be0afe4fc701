#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace widecore::storage {

// Measures for how long the file operations of one core's log cursors have blocked or failed.
class LogReadMonitor {
 public:
  // Runs `operation`, which opens or reads a segment.
  template <typename T>
  Task<Result<T>> track_operation(Task<Result<T>> operation) {
    const auto entry = start_times_.insert(get_monotonic_time());
    Result<T> result = co_await operation;
    start_times_.erase(entry);
    // A missing segment is skipped, so it blocks no cursor.
    if (!result && result.error().code != ErrorCode::not_found) {
      if (!has_recent_failure()) first_failure_time_ = get_monotonic_time();
      last_failure_time_ = get_monotonic_time();
    }
    co_return result;
  }
  void record_successful_read() { last_failure_time_.reset(); }

  // The age of the oldest pending operation, or the length of the present sequence of failures.
  Duration get_stall_duration() const {
    Duration duration{};
    if (has_recent_failure()) duration = *last_failure_time_ - first_failure_time_;
    if (start_times_.empty()) return duration;
    return std::max<Duration>(duration, get_monotonic_time() - *start_times_.begin());
  }

 private:
  // It exceeds the retry delays of catch-up.
  static constexpr Duration kMaxFailureInterval = 3s;

  bool has_recent_failure() const {
    return last_failure_time_ && get_monotonic_time() - *last_failure_time_ < kMaxFailureInterval;
  }

  std::multiset<MonotonicTime> start_times_;
  MonotonicTime first_failure_time_;
  std::optional<MonotonicTime> last_failure_time_;
};

}  // namespace widecore::storage
