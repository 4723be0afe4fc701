#include "runtime/uring/disk_batcher.h"

#include "runtime/core/core.h"

namespace widecore {

void DiskBatcher::Request::prepare_entry(io_uring_sqe* entry) const {
  switch (request_.operation) {
    case DiskOperation::read:
      return io_uring_prep_read(entry, descriptor_, request_.data, request_.size, request_.offset);
    case DiskOperation::write:
    case DiskOperation::synced_write:
      io_uring_prep_write(entry, descriptor_, request_.data, request_.size, request_.offset);
      if (request_.operation == DiskOperation::synced_write) entry->rw_flags = RWF_DSYNC;
      if (can_write_block_) entry->flags |= IOSQE_ASYNC;
      return;
    case DiskOperation::sync:
      return io_uring_prep_fsync(entry, descriptor_, IORING_FSYNC_DATASYNC);
    case DiskOperation::allocate:
      return io_uring_prep_fallocate(entry, descriptor_, 0, 0, request_.size);
  }
}

void DiskBatcher::add_request(Request& request) {
  held_requests_.push_back(request);
  if (get_cached_time() >= next_batch_time_ ||
      batch_system_call_count_ == ring_.get_system_call_count()) {
    queue_held_requests();
  } else if (!timer_.is_armed()) {
    timer_.arm_at(next_batch_time_);
  }
}

void DiskBatcher::queue_held_requests() {
  timer_.cancel();
  while (!held_requests_.empty()) {
    Request& request = held_requests_.pop_front();
    ring_.queue_request(&request, [&](io_uring_sqe* entry) { request.prepare_entry(entry); });
  }
  batch_system_call_count_ = ring_.get_system_call_count();
  next_batch_time_ = get_cached_time() + get_current_core().scale_batching_interval(interval_);
}

}  // namespace widecore
