#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/cluster_service.h"
#include "convergence/purge/clock_estimate.h"
#include "model/cell.h"
#include "rpc/rpc_service.h"
#include "runtime/confirmed_clock.h"
#include "runtime/synchronization.h"

namespace widecore::convergence {

// Lower bounds of a peer's clocks, minus the local monotonic clock.
struct PeerOffsets {
  Duration wall{};
  std::optional<Duration> confirmed;
  bool is_verified = true;
  std::vector<Duration> accepted;  // See ClusterClock::accepted_offsets_.
  bool is_legacy = false;          // The peer runs 0.1.0 or 0.2.0.
};

// Compares the node's wall clock with those of its peers and with the time of its last run, as
// docs/purging.md describes. One instance per node, used on core 0 only.
class ClusterClock {
 public:
  using PublishFunction = std::function<Task<>(ClockEstimate)>;

  // `margin` is the tolerated clock error. `publish_estimate` receives each new estimate.
  ClusterClock(rpc::RpcService& rpc, cluster::ClusterService& cluster, std::string state_path,
               Duration margin, PublishFunction publish_estimate);

  // If the file is absent or damaged, the last run is dated by the purge fence `min_write_time`.
  // Errors: unsupported_version.
  Task<Result<>> load_state(WallSeconds min_write_time);
  // Publishes the first estimate. Call once the node has cluster metadata.
  Task<> start_service();

  // The Unix time for irreversible decisions: see ConfirmedClock.
  WallSeconds get_seconds();
  // The median of the compared clocks, or get_seconds() if that is later. It does not lag after an
  // outage of all nodes.
  WallSeconds get_median_seconds();
  // Discards all readings, and trusts the present one of the local wall clock.
  Task<> reset_offsets();
  // Lowers the confirmed time to the wall clock, so that another forward step is not trusted.
  Task<> lower_confirmed_time();
  // Raises the confirmed time to the wall clock, and returns by how much. The peers adopt it at
  // their next measurement, up to their own wall clocks.
  Task<Duration> confirm_wall_clock();
  // Whether purging ignores a lasting forward step until confirm_wall_clock().
  bool needs_confirmation() { return confirmed_clock_.needs_confirmation(); }
  // Call when `peer` has answered, so that writes need not wait for the next periodic measurement.
  Task<> measure_first_peer(NodeId peer);
  // Lets the node date writes although no peer has verified its clock.
  Task<> accept_missing_peers();
  // If the local clock has stepped, starts its comparison at once, and waits up to a second for it.
  Task<> wait_for_step_comparison();

 private:
  Task<> run_measurement_loop();
  bool has_uncompared_step() const;
  // Repeats the measurement until the peers that have the local clock's time accept writes with it.
  Task<> wait_for_stepped_peers();
  // Returns false if one of the peers has never answered, and should be asked again soon.
  Task<bool> measure_peers();
  void adopt_confirmed_time(const std::vector<Result<PeerOffsets>>& outcomes);
  void record_reading(NodeId peer, const PeerOffsets& offsets);
  bool agrees_with_local_clock(Duration peer_offset) const;
  // Whether the last reading `offset` of `peer`, which has not answered, should lose its vote.
  bool is_obsolete_reading(NodeId peer, Duration offset) const;
  ClockEstimate::Majority compute_majority();
  // Whether the local clock agrees with a verified one, or with a majority of all compared members.
  bool can_verify_local_clock() const;
  // Requires a verified local clock, and `estimate_.majority`.
  void update_accepted_offsets();
  Task<> publish_estimate();
  Task<> publish_confirmed_time();
  Task<> save_state();

  rpc::RpcService& rpc_;
  cluster::ClusterService& cluster_;
  const std::string state_path_;
  const Duration margin_;
  const PublishFunction publish_estimate_;
  // A horizon is twice the margin behind this clock, so a smaller error purges nothing unexpired.
  ConfirmedClock confirmed_clock_{2 * margin_};
  // False on a node without an earlier run, until a peer has supplied the confirmed time or all
  // have answered without one. Meanwhile `confirmed_clock_` is neither saved nor offered to peers.
  bool has_confirmed_time_ = false;
  // The lowest confirmed time that a peer has reported while `has_confirmed_time_` was false.
  std::optional<Duration> provisional_offset_;
  // This process has adopted the lowest confirmed time of all peers, and now ignores legacy ones.
  bool has_adopted_common_time_ = false;
  // The highest time that a peer trusted while `needs_peer_clock_` was set, up to the wall clock.
  // It raises the limit of logged stamps, but not get_seconds(). The confirmed time of an old disk
  // can precede the peers' purge fences, which would refuse the replay of its new writes.
  std::optional<Duration> initial_peer_offset_;
  // The same without the limit of the wall clock, which may be corrected while no peer answers.
  std::optional<Duration> unclamped_peer_offset_;
  bool needs_peer_clock_ = true;
  bool is_saving_ = false;
  bool is_comparing_step_ = false;
  // The wall clock's offset at the start of the last finished comparison.
  Duration compared_offset_ = measure_wall_offset();
  ConditionVariable step_detected_;
  ConditionVariable comparison_finished_;
  // The last reading of each wall clock, minus the local monotonic clock.
  Duration local_offset_{};
  std::map<NodeId, Duration> peer_offsets_;
  std::map<NodeId, bool> is_peer_verified_;  // At its last reading.
  std::optional<Duration> agreed_offset_;    // Of the last majority without a tie.
  // The times that the node has accepted as right, oldest first. The last one decides which
  // readings of unreachable peers count.
  std::vector<Duration> accepted_offsets_;
  ClockEstimate estimate_;
};

}  // namespace widecore::convergence
