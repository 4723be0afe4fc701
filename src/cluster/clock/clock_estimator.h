#pragma once

#include <map>
#include <optional>

#include "cluster/clock/clock_estimate.h"
#include "model/placement.h"

namespace widecore::cluster {

// The time for irreversible decisions, such as deleting data. It advances with the monotonic clock,
// and is lowered when the wall clocks are behind it. So once most clocks have been right, it is
// never ahead of the real time. The greater of two values replaces the other.
struct PurgeTime {
  // It increases whenever the time is set, so that a node which has missed a lowering cannot undo
  // it. 0 marks a proposal for the first time, by which nothing is purged.
  uint64_t generation = 0;
  Duration offset{};
  std::vector<TimeSkip> skips{};  // The latest ones, in ascending order.

  auto operator<=>(const PurgeTime&) const = default;
};

// A peer's answer. Its offsets are too low by at most ClockEstimator::kMaxReadingError.
struct ClockSample {
  Duration wall_offset{};
  bool is_verified = true;  // Whether the peer assigns timestamps with that clock.
  std::optional<PurgeTime> purge_time;
  uint32_t purge_cutoff = 0;
};

// Derives a ClockEstimate from readings of the local and the peers' clocks, by the rules of
// docs/internals/clocks.md. It performs no I/O and reads no clock.
class ClockEstimator {
 public:
  static constexpr Duration kMaxReadingError = 500ms;
  // The purge time is not lowered for a smaller lead, so that jitter does not accumulate as a lag.
  static constexpr Duration kMaxPurgeTimeLead = 1s;
  static constexpr size_t kMaxSkipCount = 64;

  // The answer, if any, of each of the compared peers.
  using Measurement = std::map<NodeId, std::optional<ClockSample>>;

  // `margin` is the tolerated clock error.
  explicit ClockEstimator(Duration margin) { estimate_.margin = margin; }

  // These take effect in the next update_estimate().
  void record_measurement(const Measurement& measurement);
  void record_sample(NodeId peer, const ClockSample& sample);
  // Merges a saved purge time, or a proposal for the first one.
  void merge_purge_time(PurgeTime time);
  // `slew` is the gain of the monotonic clock over the oscillator, `elapsed` after the last call.
  // Lowers the purge time by what the oscillator's error cannot explain, and returns whether it
  // has.
  bool discount_slew(Duration slew, Duration elapsed);
  // Starts a new generation at `offset`.
  void set_purge_offset(Duration offset);
  // The same, but a forward step becomes a TimeSkip. `monotonic_time` is the present.
  void confirm_purge_offset(Duration offset, MonotonicTime monotonic_time);
  // Ends the status `unverified` without evidence.
  void skip_verification() { has_been_verified_ = true; }
  void discard_unreachable_peers();
  void discard_all_peers() { peers_.clear(); }

  // `local_offset` is that of the local wall clock. The purge time is not lowered below
  // `min_purge_offset`. The resulting status is `unverified`, `verified` or `skewed`.
  void update_estimate(Duration local_offset, Duration min_purge_offset);

  const ClockEstimate& get_estimate() const { return estimate_; }
  const std::optional<PurgeTime>& get_purge_time() const { return purge_time_; }
  // Whether a local wall clock at `local_offset` would be `verified`.
  bool is_verified_offset(Duration local_offset) const {
    return has_been_verified_ && estimate_.is_current_offset(local_offset);
  }
  // The offset by which to purge: at most the purge time, the majority's time and `local_offset`.
  // Absent until the clock has been verified, since the peers may have a later generation.
  std::optional<Duration> find_usable_purge_offset(Duration local_offset) const;
  bool has_sample(NodeId peer) const { return peers_.contains(peer); }
  size_t get_sample_count() const { return peers_.size(); }
  // Whether a peer has the time of `local_offset`, but does not assign timestamps with it.
  bool has_unverified_peer_at(Duration local_offset) const;
  // Whether the clocks of `new_peer_count` further peers could outvote `local_offset`.
  bool can_be_outvoted(Duration local_offset, size_t new_peer_count) const;

 private:
  struct Peer {
    ClockSample sample;
    bool is_reachable = true;  // In the last measurement.
  };

  bool agrees_with(const Peer& peer, Duration local_offset) const;
  // Includes the local clock.
  size_t count_agreeing_clocks(Duration local_offset) const;
  bool can_verify_clock(Duration local_offset) const;
  void update_majority(Duration local_offset);
  void update_purge_time(Duration local_offset, Duration min_purge_offset);

  std::map<NodeId, Peer> peers_;  // Those whose last sample has a vote.
  // Of the last measurement, including the local node. 0 before the first.
  size_t member_count_ = 0;
  bool has_been_verified_ = false;
  std::optional<Duration> agreed_offset_;  // Of the last majority without a tie.
  std::optional<PurgeTime> purge_time_;
  Duration slew_allowance_ = kMaxPurgeTimeLead;
  ClockEstimate estimate_;
};

}  // namespace widecore::cluster
