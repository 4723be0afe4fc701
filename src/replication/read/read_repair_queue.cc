#include "replication/read/read_repair_queue.h"

namespace widecore::replication {

Task<Result<Semaphore::Permit>> ReadRepairQueue::acquire_repair_slot(MonotonicTime deadline) {
  Semaphore& slots = is_background(get_scheduling_class()) ? background_slots_ : foreground_slots_;
  if (Semaphore::Permit permit = slots.try_acquire()) co_return permit;
  if (repairs_.size() <= kMaxRunningCount + kMaxQueuedCount) {
    delayed_repairs_.increment();
    // A repair that starts just before its deadline would use its slot in vain.
    const MonotonicTime now = get_cached_time();
    Semaphore::Permit permit = co_await slots.acquire(1, now + (deadline - now) / 2);
    if (permit) co_return permit;
  }
  co_return make_error(ErrorCode::overloaded,
                       "the read needs a repair, and {} partitions are waiting for one",
                       repairs_.size());
}

Task<Result<Semaphore::Permit>> ReadRepairQueue::acquire_write_bytes(size_t size_bytes,
                                                                     MonotonicTime deadline) {
  Semaphore::Permit permit =
      co_await write_bytes_.acquire(std::min(size_bytes, kMaxWriteBytes), deadline);
  if (permit) co_return permit;
  co_return make_error(ErrorCode::overloaded,
                       "a read repair of {} bytes waited for other repairs until its deadline",
                       size_bytes);
}

Task<Result<Semaphore::Permit>> ReadRepairQueue::acquire_read_bytes(size_t size_bytes,
                                                                    MonotonicTime deadline) {
  if (Semaphore::Permit permit = co_await read_bytes_.acquire(size_bytes, deadline))
    co_return permit;
  co_return make_error(
      ErrorCode::overloaded,
      "a read of {} bytes of differing replicas found no memory before its deadline", size_bytes);
}

}  // namespace widecore::replication
