#pragma once

#include <optional>

#include "runtime/clock.h"

namespace widecore::convergence {

// What a node knows of the real time. An offset is a Unix time minus the monotonic clock, so a step
// of the local wall clock leaves it valid.
struct ClockEstimate {
  // A majority of the compared clocks is at or after `min_offset`, and one is at or before
  // `max_offset`, if the errors of the readings are taken in favor of that.
  struct Majority {
    Duration min_offset{};
    Duration max_offset{};
  };

  static int64_t compute_unix_time(Duration offset) {
    return (get_cached_time().time_since_epoch() + offset) / 1s;
  }
  // Whether `unix_time` is within the margin of the present on a majority of the clocks.
  bool is_current_time(int64_t unix_time) const {
    return !majority || (unix_time >= compute_unix_time(majority->max_offset - margin) &&
                         unix_time <= compute_unix_time(majority->min_offset + margin));
  }
  bool is_current_offset(Duration offset) const {
    return !majority ||
           (offset >= majority->max_offset - margin && offset <= majority->min_offset + margin);
  }

  Duration margin{};
  std::optional<Majority> majority;          // Absent if no peer has answered.
  std::optional<Duration> confirmed_offset;  // Of the ConfirmedClock; absent at the start.
  // The cluster has other members, and they have not verified the clock of this process.
  bool needs_peer_clock = false;
  // The local clock has stepped, and the peers may still refuse writes with its new time.
  bool is_comparing_step = false;
};

}  // namespace widecore::convergence
