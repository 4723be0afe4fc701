#include "simulation/framework/disk_loss_injector.h"

#include "cluster/cluster_service.h"
#include "simulation/framework/fault_injector.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

// One of four nodes is decommissioned, loses its disk, and joins again under another id.
class ReadmittedNodeTest : public testing::Test {
 protected:
  static constexpr size_t kReadmittedNode = 0;
  static constexpr size_t kCoordinator = 1;

  void SetUp() override {
    cluster.start_all_nodes();
    ASSERT_OK(losses.settle_cluster());
    ASSERT_OK(simulation.run_task(cluster.get_client_machine(),
                                  [&] { return workload.set_up(cluster.list_hosts()); }));
    losses.refresh_old_disks();
    former_disk = machine.get_disk().take_snapshot();
    const NodeId former_id = get_node_id();
    ASSERT_OK(simulation.run_task(cluster.get_machine(kCoordinator), [&] {
      return cluster.get_first_core(kCoordinator)
          .cluster->change_topology(decommission = cluster::DecommissionNode{former_id});
    }));
    ASSERT_TRUE(simulation.run_until([&] { return cluster.is_non_member(kReadmittedNode); }, 2min));
    ASSERT_OK(losses.inject_loss(FaultKind::disk_wipe));
    ASSERT_OK(losses.settle_cluster());
    ASSERT_NE(get_node_id(), former_id);
  }

  NodeId get_node_id() const {
    return cluster.get_first_core(kReadmittedNode).cluster->get_metadata()->get_local_node_id();
  }

  static Settings make_settings(size_t node_count) {
    Settings settings{.core_counts = std::vector<uint32_t>(node_count, 1),
                      .replication_factor = 3,
                      .storage_memory_percent = 2,
                      .max_disk_latency = 100us,
                      .request_timeout = 500ms,
                      .max_value_bytes = 16};
    settings.fault_kinds = {FaultKind::topology_change, FaultKind::disk_rollback};
    return settings;
  }

  Simulation simulation{1};
  const Settings settings = make_settings(4);
  // The injector selects the affected node among this many.
  const Settings loss_settings = make_settings(kReadmittedNode + 1);
  History history{{}};
  SimulatedCluster cluster{simulation, settings};
  SimulatedMachine& machine = cluster.get_machine(kReadmittedNode);
  Workload& workload = *new Workload(settings, history);  // Abandoned with the client process.
  ColdKeyWorkload cold_keys{cluster, settings};
  ClientEventCounts events;
  InsertWorkload inserts{cluster, settings, events};
  FaultInjector faults{cluster, workload, cold_keys, inserts, settings, events};
  DiskLossInjector losses{faults, cluster, workload, loss_settings};
  cluster::TopologyChange decommission;
  SimulatedDisk::Snapshot former_disk;
};

TEST_F(ReadmittedNodeTest, InjectorRestoresNoDiskOfTheRemovedMember) {
  const NodeId node_id = get_node_id();
  ASSERT_OK(losses.inject_loss(FaultKind::disk_rollback));
  // `faults` runs the operator only for its own injector.
  ASSERT_OK(faults.end_all_faults());
  faults.get_disk_losses().record_disk_loss(kReadmittedNode);
  simulation.run_for(10s);
  ASSERT_OK(losses.confirm_disks_beside_lost_observations());
  ASSERT_OK(losses.settle_cluster());
  EXPECT_EQ(get_node_id(), node_id);
}

TEST_F(ReadmittedNodeTest, DiskOfTheRemovedMemberIsRefusedAndSupersedesNoMember) {
  const NodeId node_id = get_node_id();
  machine.cut_power();
  const SimulatedDisk::Snapshot current_disk = machine.get_disk().take_snapshot();
  machine.get_disk().restore_snapshot(former_disk);
  cluster.start_node(kReadmittedNode);
  ASSERT_TRUE(simulation.run_until(
      [&] { return !machine.is_running() || cluster.is_serving(kReadmittedNode); }, 2min));
  ASSERT_FALSE(machine.is_running());
  machine.cut_power();
  machine.get_disk().restore_snapshot(current_disk);
  cluster.start_node(kReadmittedNode);
  ASSERT_OK(losses.settle_cluster());
  EXPECT_EQ(get_node_id(), node_id);
}

}  // namespace
}  // namespace widecore::simulation
