// Known issues: restarted nodes that do not serve beside a dead or faulty peer.

#include <gtest/gtest-spi.h>

#include "cluster/membership/start_progress.h"
#include "convergence/topology/topology_service.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using BlockedStartTest = SafetyFixture;

TEST_F(BlockedStartTest, ConfirmationStartsVotersWithANewCoreCountBesideADeadOne) {
  replication_ = {.replication_factor = 2};
  start_cluster({1, 1, 1});
  simulation_.run_for(10s);
  const NodeId dead_id = get_node_id(2);
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  for (const size_t index : {0, 1}) {
    machines_[index]->set_core_count(2);
    start_node(index);
  }
  simulation_.run_for(30s);
  for (const size_t index : {0, 1}) {
    EXPECT_THAT(first_cores_[index]->cluster->get_start_progress().get_wait_reason(),
                testing::HasSubstr("run confirm-disks"));
    EXPECT_TRUE(run_on_node(index, 0, [](auto& node) { return node.cluster->confirm_disk(); }));
  }
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(0) && is_serving(1); }, 30s));
  for (const size_t index : {0, 1}) confirm_disk(index);
  simulation_.run_for(10s);
  EXPECT_OK(execute_change(0, cluster::RemoveNodes{{dead_id}}));
}

TEST_F(BlockedStartTest, KnownIssuePullWaitsForAStalledDisk) {
  constexpr size_t kRestarted = 1;
  constexpr size_t kStalled = 2;
  configuration_.max_backlog_size = {64_KiB};
  start_cluster({1, 1, 1});
  simulation_.run_for(5s);
  for (const size_t index : {0, 2}) disable_mark_repair(index);
  stop_node(kRestarted);
  write_all_keys(1);
  compact_node(kStalled);
  simulation_.run_for(20s);
  ASSERT_GT(read_metric(kStalled, "widecore_catch_up_dropped_records_total"), 0);
  DiskOptions& disk = machines_[kStalled]->get_disk().get_options();
  const DiskOptions original_options = disk;
  disk.min_latency = disk.max_latency = 70s;
  start_node(kRestarted);
  const bool is_verified = simulation_.run_until([&] { return has_recovered(kRestarted); }, 1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_verified), "is_verified");
  EXPECT_THAT(first_cores_[kRestarted]->recovery->get_context().pending_pull_sources,
              testing::SizeIs(1));
  disk = original_options;
  wait_for_recovery(kRestarted);
  expect_stored_keys(kRestarted, 1);
}

// Node 1 runs a boot in which it cannot save that witnesses have observed it.
class FullDiskBootTest : public SafetyFixture {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1});
    write_all_keys(1);
    simulation_.run_for(5s);
    set_capacity(0);
    machines_[1]->cut_power();
    start_node(1);
    ASSERT_TRUE(simulation_.run_until([&] { return is_serving(1); }, 1min));
    simulation_.run_for(10s);
  }
  void set_capacity(uint64_t bytes) {
    machines_[1]->get_disk().get_options().capacity_bytes = bytes;
  }
  bool restart_reports_loss() {
    machines_[1]->cut_power();
    start_node(1);
    wait_for_recovery(1);
    expect_stored_keys(1, 1);
    return read_metric(1, "widecore_recovery_disk_losses_total") > 0;
  }
};

TEST_F(FullDiskBootTest, NextStartReportsNoLoss) {
  set_capacity(1_GiB);
  EXPECT_FALSE(restart_reports_loss());
}

TEST_F(FullDiskBootTest, StartAfterARunWithFreeSpaceReportsNoLoss) {
  set_capacity(1_GiB);
  simulation_.run_for(10s);
  EXPECT_FALSE(restart_reports_loss());
}

}  // namespace
}  // namespace widecore::replication
