#pragma once

#include <optional>

#include "base/serialization.h"
#include "runtime/clock.h"

namespace widecore {

// Returns the wall clock minus the monotonic clock, which only a step changes.
Duration measure_wall_offset();

// The wall clock for irreversible decisions, such as deleting data. It is never ahead of the wall
// clock, and ignores a forward step until raise_offset(), since a wrong one may be corrected at any
// time. Only one of at most `max_trusted_step` is trusted after kConfirmationPeriod. The clock at
// construction is trusted, until restore_state().
class ConfirmedClock {
 public:
  static constexpr Duration kConfirmationPeriod = 24h;

  // What outlasts a restart. The times count from the Unix epoch.
  struct State {
    Duration confirmed_time{};
    Duration candidate_time{};
    Duration candidate_age{};
    WIDECORE_FIELDS(confirmed_time, candidate_time, candidate_age)
  };

  explicit ConfirmedClock(Duration max_trusted_step) : max_trusted_step_(max_trusted_step) {
    get_offset();
  }

  // Returns the Unix time.
  uint32_t get_seconds() { return (get_monotonic_time().time_since_epoch() + get_offset()) / 1s; }
  // Returns the difference of that time from the monotonic clock.
  Duration get_offset();
  // Trusts the wall clock up to `offset`, which the operator or another ConfirmedClock has
  // confirmed.
  void raise_offset(Duration offset);
  // Whether a forward step has lasted for kConfirmationPeriod, and is too large to be trusted.
  bool needs_confirmation();
  // Distrusts any time after the present reading of the wall clock.
  void limit_offset_to_wall_clock();
  // Trusts the next reading of the wall clock.
  void reset_offsets() { offsets_.reset(); }

  State get_state();
  // Treats the time since `state` as a forward step if it exceeds `max_trusted_step`.
  void restore_state(const State& state);

 private:
  // Differences of the wall clock from the monotonic clock.
  struct Offsets {
    Duration confirmed;
    Duration candidate;  // The lowest since `candidate_time`.
    Duration highest;    // The highest since `candidate_time`, in this process.
    MonotonicTime candidate_time;
  };
  const Duration max_trusted_step_;
  std::optional<Offsets> offsets_;
};

}  // namespace widecore
