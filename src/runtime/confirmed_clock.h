#pragma once

#include <optional>

#include "runtime/clock.h"

namespace widecore {

// The wall clock for irreversible decisions, such as deleting data. It is never ahead of the wall
// clock, and ignores a forward step for at least kConfirmationPeriod, in which a wrong one can be
// corrected. The clock at construction is trusted.
class ConfirmedClock {
 public:
  static constexpr Duration kConfirmationPeriod = 24h;

  ConfirmedClock() { get_seconds(); }

  // Returns the Unix time.
  uint32_t get_seconds();
  // Trusts the next reading of the wall clock, as after a restart.
  void reset_offsets() { offsets_.reset(); }

 private:
  // Differences of the wall clock from the monotonic clock.
  struct Offsets {
    Duration confirmed;
    Duration candidate;  // The lowest since `candidate_time`.
    MonotonicTime candidate_time;
  };
  std::optional<Offsets> offsets_;
};

}  // namespace widecore
