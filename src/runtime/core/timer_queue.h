#pragma once

#include <array>
#include <cstdint>

#include "runtime/timer.h"

namespace widecore {

// A radix heap of timers. Bucket `b` holds the timers whose deadline first differs from the last
// expiry time in bit `b - 1`, and bucket 0 those that are due. Insertion and removal are O(1), and
// a timer that is cancelled before its bucket comes up is never touched again.
class TimerQueue {
 public:
  void insert_timer(Timer& timer);
  // A lower bound of the earliest deadline, or kNoDeadline.
  MonotonicTime get_next_deadline();
  // Runs the callbacks of the timers that are due at `now`, except those that they arm.
  void expire_timers(MonotonicTime now);

 private:
  struct Bucket {
    IntrusiveList<Timer> timers;
    MonotonicTime min_deadline;
  };

  int get_bucket_index(MonotonicTime time) const;

  std::array<Bucket, 64> buckets_;
  uint64_t used_bucket_mask_ = 0;  // Cancellation leaves stale bits.
  MonotonicTime last_expiry_;
};

}  // namespace widecore
