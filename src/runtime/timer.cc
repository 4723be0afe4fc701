#include "runtime/timer.h"

#include "runtime/core/core.h"

namespace widecore {

void Timer::arm_at(MonotonicTime deadline) {
  unlink();
  deadline_ = deadline;
  get_current_core().schedule_timer(*this);
}

}  // namespace widecore
