#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/clock/time_skip.h"
#include "runtime/clock.h"

namespace widecore::cluster {

// Returns the wall clock minus the monotonic clock, which only a step changes.
inline Duration measure_wall_offset() {
  // In this order, a pause between the readings cannot look like a forward step.
  const WallTime wall_time = get_wall_time();
  return wall_time.time_since_epoch() - get_monotonic_time().time_since_epoch();
}

// Whether the node may assign timestamps with its wall clock.
enum class ClockStatus : uint8_t {
  starting,    // The first measurement has not ended. The node serves no clients yet.
  unverified,  // The clock has agreed neither with a verified one nor with most members' clocks.
  verified,
  comparing,  // A step or new members may have changed the majority. Writes wait for the result.
  skewed,     // The clock is not within the margin of the majority.
};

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
  // Whether the purge time is known and has reached `unix_time`.
  bool has_purge_time_reached(int64_t unix_time) const {
    return purge_offset && compute_unix_time(*purge_offset) >= unix_time;
  }
  // The present on the median clock. No later write is accepted with a time over a margin before.
  uint32_t get_majority_time() const {
    return majority ? std::clamp<int64_t>(compute_unix_time(majority->max_offset), 0, UINT32_MAX)
                    : UINT32_MAX;
  }
  // The latest Unix time that neither a fast clock nor a step of all clocks can have produced.
  uint32_t get_max_trusted_time() const {
    if (status == ClockStatus::starting) return UINT32_MAX;
    const int64_t time = purge_offset ? compute_unix_time(*purge_offset + margin) : 0;
    return std::max<int64_t>(std::min<int64_t>(time, get_majority_time()), max_peer_purge_cutoff);
  }

  ClockStatus status = ClockStatus::starting;
  Duration margin{};
  std::optional<Majority> majority;      // Absent if no peer has answered.
  std::optional<Duration> purge_offset;  // Of the PurgeTime. Absent if the node has none.
  uint32_t max_peer_purge_cutoff = 0;    // The latest purge cutoff that a peer has reported.
  std::vector<TimeSkip> time_skips;      // Of the PurgeTime.
};

}  // namespace widecore::cluster
