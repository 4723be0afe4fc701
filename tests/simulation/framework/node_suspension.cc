#include "simulation/framework/node_suspension.h"

#include <algorithm>

#include "base/logging.h"
#include "simulation/framework/fault_injector.h"
#include "simulation/framework/replica_divergence.h"

namespace widecore::simulation {
namespace {

constexpr Duration kStepTimeout = 10s;
constexpr int kIsolatedKeyCount = 12;

class SuspensionSchedule {
 public:
  SuspensionSchedule(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings)
      : faults_(faults), cluster_(cluster), settings_(settings) {}

  Result<> run_steps() {
    RETURN_IF_ERROR(faults_.write_cold_keys_until(
        kStepTimeout, [this] { return topology_.is_fully_recovered(); }));
    // A replacement during a rebuild would lose two copies of a range.
    if (!topology_.is_fully_recovered()) return {};
    nodes_ = cluster_.list_active_nodes();
    std::ranges::shuffle(nodes_, random_);
    log_info("isolating node{}", nodes_[0]);
    cluster_.isolate_node(nodes_[0]);
    faults_.get_cold_keys().start_writes(kIsolatedKeyCount, nodes_[0]);
    RETURN_IF_ERROR(random_.draw_bool(0.6) ? run_transition_without_node()
                                           : run_transition_with_stale_nodes());
    RETURN_IF_ERROR(faults_.write_cold_keys_until(
        kStepTimeout, [this] { return topology_.is_fully_recovered(); }));
    set_postponement(false);
    return {};
  }

 private:
  Result<> run_transition_without_node() {
    RETURN_IF_ERROR(write_for(draw_duration(random_, 500ms, 6s)));
    RETURN_IF_ERROR(run_transition());
    RETURN_IF_ERROR(write_for(draw_duration(random_, 10ms, 3s)));
    log_info("reconnecting node{}", nodes_[0]);
    if (random_.draw_bool(0.25)) {
      cluster_.get_machine(nodes_[0]).cut_power();
      cluster_.start_node(nodes_[0]);
    }
    set_postponement(random_.draw_bool(0.5));
    if (random_.draw_bool(0.5)) cluster_.reset_internode_connections(nodes_[0]);
    cluster_.end_isolations();
    return {};
  }

  Result<> run_transition_with_stale_nodes() {
    const std::span stale_nodes = std::span(nodes_).first(settings_.replication_factor / 2);
    for (const size_t node : stale_nodes) cluster_.isolate_node(node);
    RETURN_IF_ERROR(write_for(1s));
    set_postponement(true);
    for (const size_t node : stale_nodes) cluster_.reset_internode_connections(node);
    cluster_.end_isolations();
    simulation_.run_for(500ms);
    return run_transition();
  }

  Result<> run_transition() {
    for (int attempt = 0; attempt < 8 && topology_.is_settled(); ++attempt) {
      topology_.start_operation(faults_.get_disk_losses().can_affect_other_nodes());
    }
    faults_.run_burst({4 * settings_.get_operation_latency()});
    return faults_.write_cold_keys_until(kStepTimeout, [this] { return topology_.is_settled(); });
  }

  void set_postponement(bool is_postponed) {
    for (const size_t node : nodes_) set_catch_up_postponement(cluster_, node, is_postponed);
  }

  Result<> write_for(Duration duration) {
    return faults_.write_cold_keys_until(duration, [] { return false; });
  }

  FaultInjector& faults_;
  SimulatedCluster& cluster_;
  const Settings& settings_;
  TopologyOperator& topology_ = faults_.get_topology_operator();
  Simulation& simulation_ = cluster_.get_simulation();
  Random& random_ = simulation_.get_random();
  std::vector<size_t> nodes_;  // In random order. The first ones miss writes.
};

}  // namespace

Result<> suspend_node(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings) {
  return SuspensionSchedule(faults, cluster, settings).run_steps();
}

}  // namespace widecore::simulation
