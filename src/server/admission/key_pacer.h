#pragma once

#include <algorithm>
#include <cstddef>

#include "runtime/clock.h"

namespace widecore::server {

// Gives a key that is past capacity half of that capacity. A saturated core delays the other
// keys at each of their steps, although they are admitted first. A key within capacity loses less
// than half of its requests to this limit, which then ends.
class KeyPacer {
 public:
  bool is_exhausted(MonotonicTime now) const { return now < next_admission_time_; }
  void record_admission(MonotonicTime now) {
    next_admission_time_ = std::max(next_admission_time_, now - kMaxBurstDuration) + interval_;
  }

  // Call at a fixed interval, with the key's requests in the `elapsed` time since the last call.
  void update_limit(size_t admission_count, size_t rejection_count, Duration elapsed) {
    const bool is_limited = interval_ != Duration::zero();
    if (rejection_count * (is_limited ? 1 : kMaxAdmissionsPerRejection) <= admission_count ||
        admission_count == 0) {
      *this = {};
    } else if (!is_limited) {
      interval_ = 2 * elapsed / admission_count;
      remaining_update_count_ = update_count_;
      update_count_ = std::min(2 * update_count_, kMaxUpdateCount);
    } else if (--remaining_update_count_ == 0) {
      // The capacity may have been measured during a stall, so it is measured again.
      interval_ = {};
      next_admission_time_ = {};
    }
  }

 private:
  static constexpr Duration kMaxBurstDuration = 1ms;
  // With fewer rejections at full speed, the key is too near its capacity to lose half of it.
  static constexpr size_t kMaxAdmissionsPerRejection = 8;
  static constexpr int kMaxUpdateCount = 128;

  Duration interval_{};  // 0: no limit.
  MonotonicTime next_admission_time_;
  // The updates for which the next limit lasts, and for which the current one still does.
  int update_count_ = 4;
  int remaining_update_count_ = 0;
};

}  // namespace widecore::server
