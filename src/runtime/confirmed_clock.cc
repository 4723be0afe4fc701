#include "runtime/confirmed_clock.h"

#include <algorithm>

namespace widecore {

// In this order, a pause between the readings cannot look like a forward step.
Duration measure_wall_offset() {
  const WallTime wall_time = get_wall_time();
  return wall_time.time_since_epoch() - get_monotonic_time().time_since_epoch();
}

Duration ConfirmedClock::get_offset() {
  const Duration offset = measure_wall_offset();
  const MonotonicTime now = get_monotonic_time();
  if (!offsets_) offsets_ = {offset, offset, offset, now};
  offsets_->candidate = std::min(offsets_->candidate, offset);
  offsets_->highest = std::max(offsets_->highest, offset);
  if (now - offsets_->candidate_time >= kConfirmationPeriod &&
      offsets_->candidate - offsets_->confirmed <= max_trusted_step_) {
    // A brief backward step must not make its correction a forward step.
    offsets_ = {std::clamp(offsets_->confirmed, offsets_->candidate, offsets_->highest), offset,
                offset, now};
  }
  return std::min(offset, offsets_->confirmed);
}

void ConfirmedClock::raise_offset(Duration offset) {
  get_offset();
  offsets_->confirmed = std::max(offsets_->confirmed, offset);
}

bool ConfirmedClock::needs_confirmation() {
  const MonotonicTime now = get_monotonic_time();
  get_offset();
  return now - offsets_->candidate_time >= kConfirmationPeriod;
}

void ConfirmedClock::limit_offset_to_wall_clock() {
  const Duration offset = get_offset();
  offsets_->confirmed = offset;
}

ConfirmedClock::State ConfirmedClock::get_state() {
  get_offset();
  const MonotonicTime now = get_monotonic_time();
  return {now.time_since_epoch() + offsets_->confirmed,
          now.time_since_epoch() + offsets_->candidate, now - offsets_->candidate_time};
}

void ConfirmedClock::restore_state(const State& state) {
  const Duration wall_offset = measure_wall_offset();
  const MonotonicTime now = get_monotonic_time();
  const auto compute_offset = [&](Duration saved_time) {
    const Duration offset = saved_time - now.time_since_epoch();
    return wall_offset - offset <= max_trusted_step_ ? std::max(offset, wall_offset) : offset;
  };
  offsets_ = {compute_offset(state.confirmed_time), compute_offset(state.candidate_time),
              wall_offset, now - state.candidate_age};
}

}  // namespace widecore
