// Known issues: restarted nodes that do not serve beside a dead or faulty peer.

#include <gtest/gtest-spi.h>

#include "cluster/start_progress.h"
#include "convergence/topology/topology_service.h"
#include "unit/topology/safety_fixture.h"

namespace widecore::replication {
namespace {

using BlockedStartTest = SafetyFixture;

TEST_F(BlockedStartTest, KnownIssueNewCoreCountWaitsForADeadVoter) {
  replication_ = {.replication_factor = 2};
  start_cluster({1, 1, 1});
  simulation_.run_for(10s);
  const NodeId dead_id = get_node_id(2);
  const auto restart_survivors = [&](uint32_t core_count) {
    for (const size_t index : {0, 1}) {
      machines_[index]->cut_power();
      machines_[index]->set_core_count(core_count);
    }
    for (const size_t index : {0, 1}) start_node(index);
    return simulation_.run_until([&] { return is_serving(0) && is_serving(1); }, 30s);
  };
  machines_[2]->cut_power();
  const bool have_started = restart_survivors(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(have_started), "have_started");
  ASSERT_TRUE(restart_survivors(1));
  simulation_.run_for(10s);
  EXPECT_OK(execute_change(0, cluster::RemoveNodes{{dead_id}}));
}

TEST_F(BlockedStartTest, KnownIssueUncommittedRemovalCannotBeRepeatedBesideAMovedNode) {
  constexpr size_t kMoved = 1;
  replication_ = {.replication_factor = 2};
  start_cluster({1, 1, 1});
  simulation_.run_for(10s);
  const cluster::TopologyChange removal = cluster::RemoveNodes{{get_node_id(2)}};
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  simulation_.swap_addresses(*machines_[kMoved], simulation_.add_machine());
  for (const size_t index : {0, 1}) start_node(index);
  simulation_.run_for(20s);
  ASSERT_TRUE(is_serving(0));
  machines_[0]->spawn_task([&]() -> Task<> {
    std::ignore = co_await first_cores_[0]->topology->execute_change(
        removal, [](std::string_view /*progress*/) {});
  });
  // The first save has the vote, and the second the removal.
  const auto read_raft_file = [&] {
    return machines_[kMoved]->get_disk().read_file("/data/metadata/raft");
  };
  for (int save_count = 0; save_count < 2; ++save_count) {
    const auto contents = read_raft_file();
    ASSERT_TRUE(simulation_.run_until([&] { return read_raft_file() != contents; }, 30s));
  }
  machines_[kMoved]->cut_power();
  simulation_.run_for(1s);
  start_node(kMoved);
  simulation_.run_for(30s);
  const Result<> repetition = execute_change(0, removal);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(repetition) << repetition.error().message,
                          "is down, and is needed");
  ASSERT_TRUE(first_cores_[kMoved]->cluster->get_start_progress().force_takeover());
  EXPECT_TRUE(simulation_.run_until([&] { return is_serving(kMoved); }, 1min));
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

TEST_F(FullDiskBootTest, KnownIssueNextStartCountsAsARollback) {
  set_capacity(1_GiB);
  const bool has_reported_loss = restart_reports_loss();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_reported_loss), "has_reported_loss");
}

TEST_F(FullDiskBootTest, StartAfterARunWithFreeSpaceReportsNoLoss) {
  set_capacity(1_GiB);
  simulation_.run_for(10s);
  EXPECT_FALSE(restart_reports_loss());
}

}  // namespace
}  // namespace widecore::replication
