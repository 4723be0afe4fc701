#include "runtime/core/timer_queue.h"

#include <algorithm>
#include <bit>

namespace widecore {

int TimerQueue::get_bucket_index(MonotonicTime time) const {
  if (time <= last_expiry_) return 0;
  return std::bit_width(static_cast<uint64_t>(time.time_since_epoch().count() ^
                                              last_expiry_.time_since_epoch().count()));
}

void TimerQueue::insert_timer(Timer& timer) {
  const int index = get_bucket_index(timer.deadline_);
  Bucket& bucket = buckets_[index];
  bucket.min_deadline =
      bucket.timers.empty() ? timer.deadline_ : std::min(bucket.min_deadline, timer.deadline_);
  bucket.timers.push_back(timer);
  used_bucket_mask_ |= uint64_t{1} << index;
}

MonotonicTime TimerQueue::get_next_deadline() {
  for (; used_bucket_mask_ != 0; used_bucket_mask_ &= used_bucket_mask_ - 1) {
    const Bucket& bucket = buckets_[std::countr_zero(used_bucket_mask_)];
    if (!bucket.timers.empty()) return bucket.min_deadline;
  }
  return kNoDeadline;
}

void TimerQueue::expire_timers(MonotonicTime now) {
  if (now < get_next_deadline()) return;
  IntrusiveList<Timer> timers;
  const uint64_t affected_mask = ~uint64_t{0} >> (63 - get_bucket_index(now));
  for (uint64_t mask = used_bucket_mask_ & affected_mask; mask != 0; mask &= mask - 1) {
    timers.splice_back(buckets_[std::countr_zero(mask)].timers);
  }
  used_bucket_mask_ &= ~affected_mask;
  last_expiry_ = std::max(last_expiry_, now);
  while (!timers.empty()) insert_timer(timers.pop_front());

  timers.splice_back(buckets_[0].timers);
  while (!timers.empty()) {
    Timer& timer = timers.pop_front();
    timer.invoke_callback_(timer.captures_.data());
  }
}

}  // namespace widecore
