#include "simulation/framework/long_outages.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "simulation/framework/fault_injector.h"

namespace widecore::simulation {
namespace {

// For a drain, a restart, the failure detector and the verification by witnesses.
constexpr Duration kServiceTimeout = 30s;
constexpr Duration kRetryInterval = 200ms;
// Each is in another partition, so that they cover most sets of replicas.
constexpr int kProbeRowCount = 2;
constexpr int kBatchCount = 6;

Result<> wait_for_quorum_requests(FaultInjector& faults, TestCluster& cluster,
                                  InsertWorkload& inserts, const std::vector<size_t>& nodes) {
  Simulation& simulation = cluster.get_simulation();
  const Duration deadline = simulation.get_elapsed_time() + kServiceTimeout;
  for (const size_t node : nodes) {
    for (int row_count = 0; row_count < kProbeRowCount;) {
      const Result<> result = simulation.run_task(cluster.get_client_machine(),
                                                  [&] { return inserts.write_and_read_row(node); });
      row_count += result.has_value();
      if (result) continue;
      if (simulation.get_elapsed_time() > deadline) {
        return make_error(ErrorCode::internal,
                          "beside one full disk, node{} serves no QUORUM request for {} s: {}",
                          node, kServiceTimeout / 1s, result.error().message);
      }
      simulation.run_for(kRetryInterval);
      RETURN_IF_ERROR(faults.restart_exited_nodes());
    }
  }
  return {};
}

}  // namespace

Result<> restart_nodes_beside_full_disk(FaultInjector& faults, TestCluster& cluster,
                                        InsertWorkload& inserts, const Settings& settings) {
  Simulation& simulation = cluster.get_simulation();
  Random& random = simulation.get_random();
  std::vector<size_t> nodes = cluster.list_active_nodes();
  std::ranges::shuffle(nodes, random);
  const size_t full_node = nodes.back();
  nodes.pop_back();
  log_info("the disk of node{} has no free byte", full_node);
  faults.inject_fault(FaultKind::disk_exhaustion, full_node);
  faults.run_burst({4 * settings.get_operation_latency()});
  simulation.run_for(draw_duration(random, 10ms, 2s));
  if (random.draw_bool(0.2)) cluster.get_machine(full_node).restart_process();

  const bool is_simultaneous = random.draw_bool(0.25);
  for (const size_t node : {nodes[0], nodes[1]}) {
    log_info("restarting node{}", node);
    SimulatedMachine& machine = cluster.get_machine(node);
    if (!is_simultaneous && random.draw_bool(0.4)) {
      cluster.terminate_node(node);
      simulation.run_until([&] { return !machine.is_running(); }, kServiceTimeout);
    }
    if (machine.is_running()) random.draw_bool(0.5) ? machine.kill_process() : machine.cut_power();
    cluster.start_node(node);
    if (is_simultaneous && node == nodes[0]) continue;
    RETURN_IF_ERROR(wait_for_quorum_requests(faults, cluster, inserts, nodes));
  }
  return {};
}

void stop_nodes_during_batches(TestCluster& cluster, InsertWorkload& inserts,
                               const Settings& settings) {
  Simulation& simulation = cluster.get_simulation();
  Random& random = simulation.get_random();
  std::vector<size_t> nodes = cluster.list_active_nodes();
  std::ranges::shuffle(nodes, random);
  const Duration window = 8 * settings.get_operation_latency();
  inserts.start_logged_batches(kBatchCount, window);
  simulation.run_for(Duration(random.draw_below(window.count())));
  nodes.resize(std::min<size_t>(nodes.size() - 1, settings.replication_factor / 2 + 1));
  log_info("stopping nodes {}", fmt::join(nodes, ", "));
  for (const size_t node : nodes) cluster.get_machine(node).kill_process();
  inserts.start_logged_batches(kBatchCount, window);
  simulation.run_for(draw_duration(random, 2s, 15s));
  for (const size_t node : nodes) cluster.start_node(node);
}

}  // namespace widecore::simulation
