#include "security/handshake_queue.h"

namespace widecore::security {

Task<bool> HandshakeQueue::acquire_slot(Step step, MonotonicTime deadline) {
  if (free_slot_count_ > 0) {
    --free_slot_count_;
    co_return true;
  }
  SlotRequest request;
  if (step == Step::later) {
    later_steps_.push_back(request);
  } else if (first_steps_.empty()) {
    first_steps_.push_back(request);
  } else {
    request.link_before(first_steps_.front());
  }
  co_await request.grant.wait_until(deadline);
  // The slot may also be granted between the deadline and this task's resumption.
  co_return request.grant.is_set();
}

void HandshakeQueue::release_slot() {
  IntrusiveList<SlotRequest>& requests = later_steps_.empty() ? first_steps_ : later_steps_;
  if (requests.empty()) {
    ++free_slot_count_;
  } else {
    requests.pop_front().grant.set();
  }
}

}  // namespace widecore::security
