#include "simulation/framework/long_outages.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "convergence/recovery/recovery_service.h"
#include "simulation/framework/fault_injector.h"

namespace widecore::simulation {
namespace {

// For a drain, a restart, the failure detector and the verification by witnesses.
constexpr Duration kServiceTimeout = 30s;
constexpr Duration kStartTimeout = 10s;
constexpr Duration kRetryInterval = 200ms;
// Each is in another partition, so that they cover most sets of replicas.
constexpr int kProbeRowCount = 2;
constexpr int kBatchCount = 6;
// For the failure detector, and then for several purge rounds.
constexpr Duration kPurgeOutageDuration = 15s;

Task<> confirm_disk(server::CoreServices& services) {
  if (get_core_id() != 0) co_return;
  services.cluster->confirm_disk();
  services.recovery->trust_disk();
}

// `required_node` has restarted, and another has rebooted. If the former cannot start, the latter
// needs the operator.
Result<> wait_for_quorum_requests(FaultInjector& faults, SimulatedCluster& cluster,
                                  InsertWorkload& inserts, const std::vector<size_t>& nodes,
                                  std::optional<size_t> required_node) {
  Simulation& simulation = cluster.get_simulation();
  const Duration deadline = simulation.get_elapsed_time() + kServiceTimeout;
  const Duration start_deadline = simulation.get_elapsed_time() + kStartTimeout;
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
      if (required_node && simulation.get_elapsed_time() > start_deadline &&
          !cluster.is_serving(*required_node)) {
        for (const size_t each : nodes) cluster.spawn_on_cores(each, confirm_disk);
        required_node.reset();
      }
      simulation.run_for(kRetryInterval);
      RETURN_IF_ERROR(faults.restart_exited_nodes());
    }
  }
  return {};
}

}  // namespace

Result<> restart_nodes_beside_full_disk(FaultInjector& faults, SimulatedCluster& cluster,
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
  const bool restarts_full_node = random.draw_bool(0.2);
  if (restarts_full_node) cluster.get_machine(full_node).restart_process();

  const bool is_simultaneous = random.draw_bool(0.25);
  std::optional<size_t> required_node;
  for (const size_t node : {nodes[0], nodes[1]}) {
    log_info("restarting node{}", node);
    SimulatedMachine& machine = cluster.get_machine(node);
    if (!is_simultaneous && random.draw_bool(0.4)) {
      cluster.terminate_node(node);
      simulation.run_until([&] { return !machine.is_running(); }, kServiceTimeout);
    }
    if (machine.is_running() && !random.draw_bool(0.5)) {
      machine.cut_power();
      if (restarts_full_node) required_node = full_node;
    }
    machine.kill_process();
    cluster.start_node(node);
    if (is_simultaneous && node == nodes[0]) continue;
    RETURN_IF_ERROR(wait_for_quorum_requests(faults, cluster, inserts, nodes, required_node));
  }
  return {};
}

void stop_nodes_during_batches(SimulatedCluster& cluster, InsertWorkload& inserts,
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
  if (settings.has_fast_purging) {
    // Purge rounds must wait for this node, which may have a record of an unfinished batch.
    const size_t down_node = inserts.draw_node();
    log_info("node{} stays down for several purge rounds", down_node);
    cluster.get_machine(down_node).cut_power();
    for (const size_t node : nodes) {
      if (node != down_node) cluster.start_node(node);
    }
    inserts.start_logged_batches(kBatchCount, kPurgeOutageDuration / 2);
    simulation.run_for(kPurgeOutageDuration);
    cluster.start_node(down_node);
  }
  for (const size_t node : nodes) cluster.start_node(node);
}

}  // namespace widecore::simulation
