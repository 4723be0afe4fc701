#include "simulation/framework/node_suspension.h"

#include <algorithm>

#include "base/logging.h"
#include "simulation/framework/fault_injector.h"
#include "simulation/framework/replica_divergence.h"

namespace widecore::simulation {
namespace {

constexpr Duration kStepTimeout = 10s;
constexpr Duration kMaxWriteInterval = 400ms;
constexpr int kKeysPerInterval = 2;

class SuspensionSchedule {
 public:
  SuspensionSchedule(FaultInjector& faults, TestCluster& cluster, const Settings& settings)
      : faults_(faults), cluster_(cluster), settings_(settings) {}

  Result<> run_steps() {
    RETURN_IF_ERROR(write_until(kStepTimeout, [this] { return topology_.is_fully_recovered(); }));
    // A replacement during a rebuild would lose two copies of a range.
    if (!topology_.is_fully_recovered()) return {};
    const std::vector<size_t> nodes = cluster_.list_active_nodes();
    const size_t absent_node = nodes[random_.draw_below(nodes.size())];
    log_info("isolating node{} for a transition", absent_node);
    cluster_.isolate_node(absent_node);
    RETURN_IF_ERROR(write_for(draw_duration(random_, 500ms, 6s)));
    for (int attempt = 0; attempt < 8 && topology_.is_settled(); ++attempt) {
      topology_.start_operation();
    }
    faults_.run_burst({4 * settings_.get_operation_latency()});
    RETURN_IF_ERROR(write_until(kStepTimeout, [this] { return topology_.is_settled(); }));
    RETURN_IF_ERROR(write_for(draw_duration(random_, 10ms, 3s)));
    return reconnect_node(absent_node);
  }

 private:
  Result<> reconnect_node(size_t node) {
    log_info("reconnecting node{}", node);
    if (random_.draw_bool(0.25)) {
      cluster_.get_machine(node).cut_power();
      cluster_.start_node(node);
    }
    const std::vector<size_t> nodes = cluster_.list_active_nodes();
    if (random_.draw_bool(0.5)) {
      for (const size_t index : nodes) set_catch_up_postponement(cluster_, index, true);
    }
    if (random_.draw_bool(0.5)) cluster_.reset_internode_connections(node);
    cluster_.end_isolation();
    RETURN_IF_ERROR(write_until(kStepTimeout, [this] { return topology_.is_fully_recovered(); }));
    for (const size_t index : nodes) set_catch_up_postponement(cluster_, index, false);
    return {};
  }

  // The expiry of `timeout` is no error, because a transition may need the absent node.
  Result<> write_until(Duration timeout, const std::function<bool()>& is_done) {
    const Duration deadline = simulation_.get_elapsed_time() + timeout;
    do {
      faults_.get_cold_keys().start_writes(kKeysPerInterval);
      simulation_.run_for(draw_duration(random_, 20ms, kMaxWriteInterval));
      topology_.continue_operations();
      RETURN_IF_ERROR(faults_.restart_exited_nodes());
    } while (!is_done() && simulation_.get_elapsed_time() < deadline);
    return {};
  }
  Result<> write_for(Duration duration) {
    return write_until(duration, [] { return false; });
  }

  FaultInjector& faults_;
  TestCluster& cluster_;
  const Settings& settings_;
  TopologyOperator& topology_ = faults_.get_topology_operator();
  Simulation& simulation_ = cluster_.get_simulation();
  Random& random_ = simulation_.get_random();
};

}  // namespace

Result<> suspend_node(FaultInjector& faults, TestCluster& cluster, const Settings& settings) {
  return SuspensionSchedule(faults, cluster, settings).run_steps();
}

}  // namespace widecore::simulation
