#include "simulation/framework/topology_operator.h"

#include "cluster/cluster_service.h"
#include "simulation/framework/rolling_upgrade.h"
#include "simulation/framework/workload.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

// The cluster regroups its tokens after an upgrade, in a transition that no operator has started.
TEST(TopologyOperatorTest, ReportsNoStageForAReplacementBeforeItsAdmission) {
  constexpr size_t kDeadNode = 4;
  Simulation simulation{1};
  Settings settings{.core_counts = std::vector<uint32_t>(5, 1),
                    .replication_factor = 3,
                    .storage_memory_percent = 2,
                    .max_disk_latency = 100us,
                    .request_timeout = 500ms,
                    .max_value_bytes = 16};
  settings.fault_kinds = {FaultKind::cancelled_replacement, FaultKind::rolling_upgrade};
  History history{{}};
  SimulatedCluster cluster{simulation, settings};
  Workload& workload = *new Workload(settings, history);  // Abandoned with the client process.
  TopologyOperator topology_operator{cluster, settings};
  cluster.start_all_nodes();
  ASSERT_TRUE(simulation.run_until(
      [&] {
        return std::ranges::all_of(cluster.list_active_nodes(),
                                   [&](size_t index) { return cluster.has_recovered(index); });
      },
      2min));
  ASSERT_OK(simulation.run_task(cluster.get_client_machine(),
                                [&] { return workload.set_up(cluster.list_hosts()); }));
  ASSERT_FALSE(RollingUpgrade(cluster).finish_upgrade());
  ASSERT_TRUE(simulation.run_until(
      [&] { return topology_operator.find_transition_stage(kDeadNode).has_value(); }, 2min));

  cluster.get_machine(kDeadNode).cut_power();
  const size_t replacement_node = cluster.add_node(kDeadNode);
  EXPECT_FALSE(topology_operator.find_transition_stage(replacement_node));
  EXPECT_TRUE(simulation.run_until(
      [&] {
        cluster.start_node(replacement_node);  // It exits while kDeadNode still seems up.
        return topology_operator.find_transition_stage(replacement_node).has_value();
      },
      2min));
  EXPECT_FALSE(cluster.is_non_member(replacement_node));
}

}  // namespace
}  // namespace widecore::simulation
