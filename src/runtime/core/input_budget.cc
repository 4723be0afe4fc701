#include "runtime/core/input_budget.h"

#include "runtime/core/socket_stream.h"

namespace widecore {

void InputBudget::update_exhaustion() {
  is_exhausted_ = used_bytes_ > capacity_bytes_ / 2;
  // An idle socket has a pending multishot receive, which would deliver all that its peer sends
  // next before its first completion is handled.
  while (is_exhausted_ && !unlimited_receivers_.empty()) {
    unlimited_receivers_.pop_front().stream.cancel_receive();
  }
}

}  // namespace widecore
