#include "simulation/framework/clock_steps.h"

#include "base/logging.h"
#include "cluster/clock/clock_service.h"
#include "convergence/purge/purge_gate.h"
#include "runtime/unix_time.h"
#include "simulation/framework/fault_injector.h"

namespace widecore::simulation {
namespace {

// Each node notices a step within a second, and then compares its clock with its peers.
constexpr Duration kComparisonDuration = 3s;

// Each node is affected with `probability`.
void set_clock_errors(SimulatedCluster& cluster, Duration error, double probability = 1) {
  for (size_t node = 0; node < cluster.get_node_count(); ++node) {
    if (!cluster.get_simulation().get_random().draw_bool(probability)) continue;
    log_info("the clock of node{} gets an error of {} s", node, error / 1s);
    cluster.get_machine(node).set_clock_skew(error);
  }
}

Result<> check_purge_times(SimulatedCluster& cluster, const Settings& settings) {
  Simulation& simulation = cluster.get_simulation();
  // A paused node runs its task after this function has returned.
  const auto times_by_node = std::make_shared<std::map<size_t, WallSeconds>>();
  for (const size_t node : cluster.list_active_nodes()) {
    cluster.spawn_on_cores(node, [node, times_by_node](server::CoreServices& services) -> Task<> {
      if (get_core_id() != 0) co_return;
      (*times_by_node)[node] = std::max(services.clock->get_purge_seconds(),
                                        services.purge_gate->get_state().get_min_write_time());
    });
  }
  simulation.run_for(1ms);
  const int64_t real_time = simulation.run_task(cluster.get_client_machine(), get_wall_seconds);
  const Duration tolerance =
      settings.max_clock_skew + cluster::ClockEstimator::kMaxPurgeTimeLead + 1s;
  for (const auto& [node, time] : *times_by_node) {
    if ((time - real_time) * 1s <= tolerance) continue;
    return make_error(ErrorCode::internal,
                      "the purge time or fence of node{} is {} s in the future", node,
                      time - real_time);
  }
  return {};
}

}  // namespace

void set_initial_clock_errors(SimulatedCluster& cluster, const Settings& settings) {
  Random& random = cluster.get_simulation().get_random();
  if (settings.has_fault(FaultKind::clock_step) && random.draw_bool(0.5)) {
    set_clock_errors(cluster, draw_duration(random, 1min, 1000h));
  }
}

void correct_initial_clock_errors(SimulatedCluster& cluster, const Settings& settings) {
  if (!settings.has_fault(FaultKind::clock_step)) return;
  set_clock_errors(cluster, 0s);
  cluster.get_simulation().run_for(kComparisonDuration);
}

Result<> step_clocks(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings) {
  Random& random = cluster.get_simulation().get_random();
  const auto get_time = [&] {
    return kSimulationStartTime + cluster.get_simulation().get_elapsed_time();
  };
  const auto send_requests = [&](Duration duration) -> Result<> {
    for (int count = 0; count < 2; ++count) {
      faults.run_burst({.window = 20ms, .request_count = 8});
      RETURN_IF_ERROR(faults.write_cold_keys_until(duration / 2, [] { return false; }));
    }
    return {};
  };
  faults.get_history().begin_clock_error(get_time());
  for (int64_t step_count = random.draw_between(1, 3); step_count > 0; --step_count) {
    const Duration error = draw_duration(random, 2s, 1000h);
    const bool is_forward = random.draw_bool(0.7);
    set_clock_errors(cluster, is_forward ? error : -error, draw_element(random, {1.0, 1.0, 0.5}));
    const double restart_probability = draw_element(random, {0.0, 0.3, 1.0});
    for (const size_t node : cluster.list_active_nodes()) {
      if (!cluster.is_serving(node) || !random.draw_bool(restart_probability)) continue;
      log_info("restarting node{}", node);
      cluster.get_machine(node).kill_process();
      cluster.start_node(node);
    }
    RETURN_IF_ERROR(send_requests(draw_duration(random, 300ms, 6s)));
    for (const size_t node : cluster.list_active_nodes()) {
      faults.inject_fault(FaultKind::compaction, node);
    }
    RETURN_IF_ERROR(check_purge_times(cluster, settings));
  }
  set_clock_errors(cluster, 0s);
  faults.get_history().end_clock_error(get_time());
  return send_requests(draw_duration(random, 10ms, kComparisonDuration));
}

}  // namespace widecore::simulation
