#include "replication/write/resend_queue.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace widecore::replication {
namespace {

constexpr Duration kMinResendInterval = 1ms;
constexpr Duration kMaxResendInterval = 16ms;

}  // namespace

void ResendQueue::Write::leave_resend_queue() {
  if (queue_ != nullptr) std::exchange(queue_, nullptr)->writes_.erase(position_);
}

void ResendQueue::add_write(Write& write, MonotonicTime deadline) {
  write.queue_ = this;
  write.position_ = writes_.emplace(deadline, &write);
  if (poll_timer_.is_armed()) return;
  poll_interval_ = std::clamp(2 * poll_interval_, kMinResendInterval, kMaxResendInterval);
  poll_timer_.arm_after(poll_interval_);
}

void ResendQueue::record_acknowledgement() {
  if (writes_.empty()) {
    poll_interval_ = {};
  } else if (acknowledgement_timer_.is_armed()) {
    ++acknowledgement_count_;
  } else {
    acknowledgement_count_ = 1;
    acknowledgement_timer_.arm_after({});
  }
}

void ResendQueue::resend_writes(size_t max_count) {
  std::vector<Write*> due_writes;
  while (due_writes.size() < max_count && !writes_.empty()) {
    due_writes.push_back(writes_.begin()->second);
    due_writes.back()->leave_resend_queue();
  }
  for (Write* write : due_writes) write->resend_write();
}

}  // namespace widecore::replication
