#include "replication/routing/miss_queue.h"

namespace widecore::replication {
namespace {

// A shedding queue refuses a miss after this time.
constexpr Duration kMaxWait = 10ms;
// Shedding ends after this long without a refusal.
constexpr Duration kSheddingDuration = 250ms;

}  // namespace

Task<MissQueue::Slot> MissQueue::wait_for_slot() {
  const MonotonicTime now = get_cached_time();
  wait_count_.increment();
  Miss miss{now};
  misses_.push_back(&miss);
  if (overflow_.check_overflow(misses_.size(), get_limit(), now)) refuse_oldest_miss(now);
  dispatch_misses();
  co_await miss.is_decided.wait();
  if (miss.is_refused) co_return Slot();
  --starting_count_;
  co_return Slot(*this);
}

void MissQueue::dispatch_misses() {
  const MonotonicTime now = get_cached_time();
  const bool is_shedding = now < shedding_end_;
  while (is_shedding && get_longest_wait(now) >= kMaxWait) refuse_oldest_miss(now);
  while (!misses_.empty() && has_free_slot()) {
    ++executing_count_;
    ++starting_count_;
    (is_shedding ? misses_.back() : misses_.front())->is_decided.set();
    is_shedding ? misses_.pop_back() : misses_.pop_front();
  }
}

void MissQueue::refuse_oldest_miss(MonotonicTime now) {
  misses_.front()->is_refused = true;
  misses_.front()->is_decided.set();
  misses_.pop_front();
  refusal_count_.increment();
  shedding_end_ = now + kSheddingDuration;
}

}  // namespace widecore::replication
