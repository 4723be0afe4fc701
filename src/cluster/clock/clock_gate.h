#pragma once

#include <functional>

#include "base/result.h"
#include "cluster/clock/clock_estimate.h"
#include "cluster/clock/verified_time.h"
#include "runtime/task.h"

namespace widecore::cluster {

// One core's copy of the node's ClockEstimate. It decides whether the core may assign timestamps.
// A new gate accepts any clock.
class ClockGate {
 public:
  const ClockEstimate& get_estimate() const { return estimate_; }
  // What a majority of the nodes would add to the local wall clock.
  Duration get_clock_correction() const;
  // Whether the clock is unverified, although no majority contradicts it.
  bool needs_peer_clock() const;
  // Errors: not_ready: the local clock may not assign timestamps.
  Result<> check_local_clock() const;
  // Call after check_local_clock() has failed at `wall_offset` from the monotonic clock. Waits for
  // a pending comparison with the peers, and returns whether that offset may assign timestamps.
  Task<bool> verify_wall_offset(Duration wall_offset) const;
  // Returns the present. Errors: those of check_local_clock().
  Result<VerifiedTime> get_verified_time() const;
  // The same, but waits for a pending comparison with the peers, as follows a change of members.
  Task<Result<VerifiedTime>> wait_for_verified_time() const;

 private:
  friend class ClockService;

  ClockEstimate estimate_;
  uint64_t estimate_version_ = 0;
  // It fails if core 0, which compares the clocks, is frozen.
  std::function<Task<Result<>>()> wait_for_comparison_;
};

}  // namespace widecore::cluster
