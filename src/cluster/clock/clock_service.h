#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/clock/clock_estimator.h"
#include "model/cell.h"
#include "runtime/synchronization.h"
#include "runtime/task.h"

namespace widecore::rpc {
class RpcService;
}

namespace widecore::cluster {

class ClusterService;
struct ClockReading;

// Compares the node's wall clock with those of its peers, maintains its purge time, and publishes
// the results to each core's ClockGate, as docs/internals/clocks.md describes. One instance per
// node, used on core 0 only.
class ClockService {
 public:
  // `cluster_by_core` is indexed by core id. `margin` is the tolerated clock error.
  ClockService(rpc::RpcService& rpc, std::vector<ClusterService*> cluster_by_core,
               std::string state_path, Duration margin);

  // `get_purge_cutoff()` returns the time before which this node refuses client writes.
  void set_purge_cutoff_function(std::function<WallSeconds()> get_purge_cutoff) {
    get_purge_cutoff_ = std::move(get_purge_cutoff);
  }
  // `listener` gets the offset of each purge time, which is published or saved only afterwards.
  void set_purge_time_listener(std::function<Task<>(Duration offset)> listener) {
    purge_time_listener_ = std::move(listener);
  }
  // If the file is absent or damaged, the node has no purge time until a peer or the operator
  // supplies one. Errors: unsupported_version.
  Task<Result<>> load_state();
  // Publishes the first estimate. Call once the node has cluster metadata.
  Task<> start_service();

  // The Unix time for irreversible decisions: see PurgeTime. It can decrease, and is 0 if unknown.
  WallSeconds get_purge_seconds() const;
  // The median of the compared clocks, or get_purge_seconds() if that is later. It does not lag
  // after an outage of all nodes.
  WallSeconds get_median_seconds() const;
  // The start of a period that ends by the purge time. While most clocks are slow, it is the purge
  // time to which their correction returns.
  WallSeconds get_retention_start_seconds() const;
  // Those of the time that get_purge_seconds() returns. They do not count for such a period.
  std::span<const TimeSkip> get_time_skips() const;
  // Why the node coordinates no writes, and why it delays purging. Each text follows its name.
  std::optional<std::string> find_write_problem() const;
  std::optional<std::string> find_purge_problem() const;

  // Records the operator's assertion that the local wall clock is right: verifies it without the
  // unreachable peers, and sets the cluster's purge time to it. Returns the change of that time,
  // or nothing if it was unknown.
  // Errors: not_ready: the reachable peers outvote the clock. Those of the filesystem.
  Task<Result<std::optional<Duration>>> confirm_wall_clock();
  // Sets the purge time to the local wall clock and discards all samples, without asking a peer.
  // Tests use it to skip time.
  Task<> reset_offsets();
  // Call when the purge cutoff was lowered, so that the purge time follows the wall clocks down.
  Task<> apply_cutoff_reset();
  // Call when `peer` has answered, so that writes need not wait for the next periodic measurement.
  Task<> measure_first_peer(NodeId peer);
  // Lets the node assign timestamps although no peer has verified its clock.
  Task<> accept_missing_peers();

 private:
  ClusterService& get_cluster() const { return *cluster_by_core_[0]; }
  ClockStatus get_status() const;
  ClockReading make_reading() const;

  void request_comparison();
  void handle_live_member(NodeId member);
  bool has_uncompared_step() const;
  bool needs_comparison() const;
  // Starts a pending comparison at once, and waits up to a second for it.
  Task<> wait_for_comparison();
  Task<> run_comparison_loop();
  Task<> compare_clocks();
  // Repeats the measurement until the peers that have the local clock's time accept writes with it.
  Task<> wait_for_stepped_peers();
  Task<> measure_peers(bool announces_change = false);
  Task<std::optional<ClockSample>> measure_peer(NodeId peer, bool announces_change);

  // Returns whether it has lowered the purge time.
  bool discount_slew();
  Duration get_min_purge_offset() const;
  Task<> report_purge_time();
  Task<> publish_estimate();
  Task<Result<>> save_state();
  Task<> try_save_state();

  rpc::RpcService& rpc_;
  const std::vector<ClusterService*> cluster_by_core_;
  const std::string state_path_;
  const Duration margin_;
  std::function<WallSeconds()> get_purge_cutoff_;
  std::function<Task<>(Duration offset)> purge_time_listener_;
  ClockEstimator estimator_{margin_};
  uint64_t estimate_version_ = 0;
  // At the last discount_slew().
  Duration slew_ = get_clock_slew();
  MonotonicTime slew_time_ = get_monotonic_time();

  // The wall clock's offset at the start of the last finished comparison.
  Duration compared_offset_{};
  // The local clock has stepped, and the peers may still refuse writes with its new time.
  bool is_comparing_step_ = false;
  // The members from this id on have joined since the start of the process.
  size_t initial_node_count_ = 0;
  // Those of them that have come up without a sample, and that no comparison has asked since.
  std::set<NodeId> unmeasured_members_;
  Event comparison_requested_;
  ConditionVariable comparison_finished_;

  Semaphore save_mutex_{1};
  size_t pending_save_count_ = 0;
  uint64_t saved_generation_ = 0;
  // The last estimate in which the purge time was not far behind the wall clock.
  MonotonicTime last_time_without_lag_ = get_monotonic_time();
};

}  // namespace widecore::cluster
