#include "simulation/framework/cancelled_replacement.h"

#include <algorithm>

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "simulation/framework/fault_injector.h"
#include "simulation/framework/replica_divergence.h"

namespace widecore::simulation {
namespace {

constexpr Duration kStepTimeout = 15s;
constexpr Duration kRecoveryTimeout = 120s;
constexpr Duration kPollInterval = 2ms;
constexpr int kUnreplicatedKeyCount = 24;

class ReplacementSchedule {
 public:
  ReplacementSchedule(FaultInjector& faults, SimulatedCluster& cluster)
      : faults_(faults), cluster_(cluster) {}

  Result<> run_steps() {
    const auto is_recovered = [this] { return topology_.is_fully_recovered(); };
    RETURN_IF_ERROR(faults_.end_all_faults());
    RETURN_IF_ERROR(faults_.write_cold_keys_until(kStepTimeout, is_recovered));
    if (!is_recovered() || !topology_.reserve_added_node()) return {};
    std::vector<size_t> nodes = cluster_.list_active_nodes();
    dead_node_ = topology_.draw_removable_node();
    std::erase(nodes, dead_node_);
    std::ranges::shuffle(nodes, random_);
    stale_node_ = nodes[0];
    holder_node_ = nodes[1];

    stop_node_with_unreplicated_keys();
    ASSIGN_OR_RETURN(const bool has_wiped_disk, start_replacement());
    RETURN_IF_ERROR(faults_.write_cold_keys_until(
        kRecoveryTimeout, [this] { return !topology_.cancel_transition(); }));
    cluster_.get_machine(replacement_node_).resume_process();
    log_info("node{} returns", dead_node_);
    cluster_.start_node(dead_node_);
    RETURN_IF_ERROR(faults_.write_cold_keys_until(1s, is_recovered));
    for (const size_t node : nodes) set_catch_up_postponement(cluster_, node, false);
    if (!has_wiped_disk) return {};
    // Until then, the removal of another node could lose a second copy.
    RETURN_IF_ERROR(faults_.write_cold_keys_until(kRecoveryTimeout, is_recovered));
    if (is_recovered()) return {};
    return make_error(ErrorCode::internal, "no recovery for {} s after a cancelled replacement",
                      kRecoveryTimeout / 1s);
  }

 private:
  void stop_node_with_unreplicated_keys() {
    cluster_.isolate_node(stale_node_);
    faults_.get_cold_keys().start_writes(kUnreplicatedKeyCount, holder_node_);
    simulation_.run_for(1s);
    log_info("stopping node{}; node{} has missed writes", dead_node_, stale_node_);
    cluster_.get_machine(dead_node_).cut_power();
    for (const size_t node : cluster_.list_active_nodes())
      set_catch_up_postponement(cluster_, node, true);
    cluster_.reset_internode_connections(stale_node_);
    cluster_.end_isolations();
  }

  // Returns whether it has wiped the disk of holder_node_.
  Result<bool> start_replacement() {
    replacement_node_ = cluster_.add_node(dead_node_);
    const Duration deadline = simulation_.get_elapsed_time() + kStepTimeout;
    while (!topology_.find_transition_stage(replacement_node_)) {
      if (simulation_.get_elapsed_time() > deadline) {
        cluster_.retire_node(replacement_node_);
        return false;
      }
      simulation_.run_for(kPollInterval);
      RETURN_IF_ERROR(faults_.restart_exited_nodes());
    }
    // Without the pause, the cancellation can come in any stage, or too late.
    const bool is_paused =
        topology_.find_transition_stage(replacement_node_) == cluster::TransitionStage::copy &&
        random_.draw_bool(0.7);
    if (is_paused) cluster_.get_machine(replacement_node_).pause_process();
    simulation_.run_for(draw_duration(random_, 10ms, 1s));
    if (!is_paused || !has_quorum_without_holder()) return false;
    log_info("wiping node{}", holder_node_);
    cluster_.get_machine(holder_node_).cut_power();
    cluster_.get_machine(holder_node_).get_disk().wipe_contents();
    faults_.get_disk_losses().record_disk_loss(holder_node_);
    cluster_.start_node(holder_node_);
    RETURN_IF_ERROR(
        faults_.write_cold_keys_until(draw_duration(random_, 1s, 10s), [] { return false; }));
    return true;
  }

  // The cancellation needs a majority of the metadata voters.
  bool has_quorum_without_holder() {
    if (!cluster_.is_serving(stale_node_)) return false;
    cluster::ClusterService& service = *cluster_.get_first_core(stale_node_).cluster;
    const cluster::ConsensusStatus status = simulation_.run_task(
        cluster_.get_machine(stale_node_), [&] { return service.get_consensus_status(); });
    const size_t intact_count =
        std::ranges::count_if(service.get_metadata()->get_nodes(), [&](const auto& node) {
          return std::ranges::count(status.voters, node.id) > 0 &&
                 !cluster_.is_same_node(node, dead_node_) &&
                 !cluster_.is_same_node(node, holder_node_) &&
                 !cluster_.is_same_node(node, replacement_node_);
        });
    return 2 * intact_count > status.voters.size() + status.has_former_voter;
  }

  FaultInjector& faults_;
  SimulatedCluster& cluster_;
  TopologyOperator& topology_ = faults_.get_topology_operator();
  Simulation& simulation_ = cluster_.get_simulation();
  Random& random_ = simulation_.get_random();
  size_t dead_node_ = 0;
  size_t stale_node_ = 0;
  size_t holder_node_ = 0;  // Has the keys that stale_node_ has missed.
  size_t replacement_node_ = 0;
};

}  // namespace

Result<> cancel_replacement(FaultInjector& faults, SimulatedCluster& cluster,
                            const Settings& settings) {
  // A late cancellation loses a node, and a cluster has only one loss at a time.
  if (settings.has_disk_loss_faults()) return {};
  return ReplacementSchedule(faults, cluster).run_steps();
}

}  // namespace widecore::simulation
