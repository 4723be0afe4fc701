#include "cql/execution/write_batcher.h"

#include "runtime/socket.h"

namespace widecore::cql {

ConditionVariable::Awaiter WriteBatcher::wait_for_batch() {
  if (waiting_count_ == 0) {
    const Duration interval = scale_batching_interval(interval_);
    if (interval == Duration::zero()) return {batch_started_, kNoDeadline, /*is_ready=*/true};
    timer_.arm_at(last_start_time_ + interval);
  }
  if (++waiting_count_ == kMaxBatchSize) timer_.arm_at(get_cached_time());
  return batch_started_.wait();
}

void WriteBatcher::start_batch() {
  last_start_time_ = get_cached_time();
  waiting_count_ = 0;
  batch_started_.notify_all();
}

}  // namespace widecore::cql
