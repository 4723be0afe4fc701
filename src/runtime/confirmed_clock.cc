#include "runtime/confirmed_clock.h"

#include <algorithm>

namespace widecore {

uint32_t ConfirmedClock::get_seconds() {
  const MonotonicTime now = get_monotonic_time();
  const Duration offset = get_wall_time().time_since_epoch() - now.time_since_epoch();
  if (!offsets_) offsets_ = {offset, offset, now};
  offsets_->candidate = std::min(offsets_->candidate, offset);
  if (now - offsets_->candidate_time >= kConfirmationPeriod) {
    offsets_ = {offsets_->candidate, offset, now};
  }
  return (now.time_since_epoch() + std::min(offset, offsets_->confirmed)) / 1s;
}

}  // namespace widecore
