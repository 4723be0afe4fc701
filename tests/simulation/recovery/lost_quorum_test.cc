#include <gtest/gtest-spi.h>

#include "server/admin/admin_client.h"
#include "simulation/fixtures/purge_fixture.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

// Nodes 1 and 2 have the only copies of version 2. The second datacenter has no replica, and keeps
// the metadata quorum.
class LostQuorumTest : public SafetyFixture {
 protected:
  void SetUp() override {
    start_datacenters(3, 2, {ReplicationStrategy::network_topology, 0, {{"east", 3}}});
    configuration_.seeds = {machines_[3]->get_name()};
    write_all_keys(1);
    machines_[0]->kill_process();
    write_all_keys(2, 1);
  }

  void wipe_node(size_t index) {
    machines_[index]->cut_power();
    machines_[index]->get_disk().wipe_contents();
  }
  void expect_wait_for_operator() {
    simulation_.run_for(60s);
    for (const size_t index : {1, 2}) {
      ASSERT_TRUE(is_serving(index));
      EXPECT_THAT(first_cores_[index]->recovery->get_status().wait_reason,
                  testing::ContainsRegex("a quorum has lost its data.*accept-data-loss"));
    }
    EXPECT_GT(count_failed_reads(0, ConsistencyLevel::quorum, 2), 0);
  }
};

TEST_F(LostQuorumTest, TwoEmptyReplicasWaitForTheOperator) {
  for (const size_t index : {1, 2}) wipe_node(index);
  for (const size_t index : {0, 1, 2}) start_node(index);
  expect_wait_for_operator();

  const auto accept = [](server::CoreServices& node) { return node.recovery->accept_data_loss(); };
  EXPECT_GT(run_on_node(1, 0, accept).value_or(0), 0);
  for (const size_t index : {1, 2}) wait_for_recovery(index);
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::quorum, 1), 0);
}

TEST_F(LostQuorumTest, SourceThatLosesItsDiskDuringTheRebuildDoesNotCount) {
  // Each copy waits for node 0, so the round that has fenced node 2 outlasts its restart.
  simulation_.set_link_delay(*machines_[0], *machines_[1], 300ms);
  wipe_node(1);
  for (const size_t index : {0, 1}) start_node(index);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(1); }, 1min));
  const auto count_spans = [&] { return read_metric(1, "widecore_recovery_rebuilt_spans_total"); };
  for (int count = 0; count < 6000 && count_spans() == 0; ++count) simulation_.run_for(10ms);
  wipe_node(2);
  start_node(2);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(2); }, 1min));
  const double span_count = count_spans();
  EXPECT_GT(span_count, 0);
  simulation_.run_for(30s);
  simulation_.set_link_delay(*machines_[0], *machines_[1], {});
  expect_wait_for_operator();
  EXPECT_EQ(count_spans(), span_count);
}

TEST_F(LostQuorumTest, OneEmptyReplicaIsRebuilt) {
  wipe_node(1);
  for (const size_t index : {0, 1}) start_node(index);
  for (const size_t index : {0, 1}) wait_for_recovery(index);
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::quorum, 2), 0);
}

TEST_F(LostQuorumTest, KnownIssueTwoOldImagesVerifyEachOther) {
  simulation_.run_for(3s);
  const std::array images = {machines_[1]->get_disk().take_snapshot(),
                             machines_[2]->get_disk().take_snapshot()};
  write_all_keys(3, 1);
  for (const size_t index : {1, 2}) {
    restore_disk(index, images.at(index - 1), /*keeps_position_file=*/false);
  }
  for (const size_t index : {0, 1, 2}) start_node(index);
  simulation_.run_for(60s);
  const bool serves_old_values = count_failed_reads(0, ConsistencyLevel::quorum, 2) == 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(serves_old_values), "serves_old_values");
}

TEST_F(LostQuorumTest, KnownIssueTwoOldImagesOfAnIdleClusterVerifyEachOther) {
  simulation_.run_for(3s);
  const SimulatedDisk::Snapshot older_image = machines_[1]->get_disk().take_snapshot();
  simulation_.run_for(30s);
  const SimulatedDisk::Snapshot newer_image = machines_[2]->get_disk().take_snapshot();
  write_all_keys(3, 1);
  restore_disk(1, older_image, /*keeps_position_file=*/false);
  restore_disk(2, newer_image, /*keeps_position_file=*/false);
  for (const size_t index : {0, 1, 2}) start_node(index);
  simulation_.run_for(60s);
  const bool serves_old_values = count_failed_reads(0, ConsistencyLevel::quorum, 2) == 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(serves_old_values), "serves_old_values");
}

TEST_F(LostQuorumTest, ClusterReturnsToImagesFromOnePauseOfItsWrites) {
  start_node(0);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(0));
  simulation_.run_for(20s);
  std::vector<SimulatedDisk::Snapshot> images;
  for (SimulatedMachine* machine : machines_) {
    images.push_back(machine->get_disk().take_snapshot());
    simulation_.run_for(15s);
  }
  for (size_t index = 0; index < images.size(); ++index) {
    restore_disk(index, images[index], /*keeps_position_file=*/false);
  }
  for (size_t index = 0; index < images.size(); ++index) start_node(index);
  simulation_.run_for(60s);
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::quorum, 2), 0);
}

// Node 2 reboots, and node 1, the only witness of its writes of version 3, starts with an empty
// disk. No node can distinguish an old disk of node 2 from an intact one without those writes.
class EmptyWitnessTest : public LostQuorumTest {
 protected:
  void SetUp() override {
    LostQuorumTest::SetUp();
    simulation_.run_for(3s);
    old_disk_ = machines_[2]->get_disk().take_snapshot();
    write_all_keys(3, 1);
    simulation_.run_for(3s);
    witness_disk_ = machines_[1]->get_disk().take_snapshot();
    wipe_node(1);
  }

  void start_replicas() {
    for (const size_t index : {0, 1, 2}) start_node(index);
  }
  void expect_wait_for_confirmation() {
    simulation_.run_for(60s);
    EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::quorum, 3), kKeyCount);
    EXPECT_THAT(first_cores_[2]->recovery->get_status().wait_reason,
                testing::ContainsRegex("has lost its observations.*confirm-disks"));
  }
  void expect_recovery(int version) {
    for (const size_t index : {0, 1, 2}) wait_for_recovery(index);
    EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::quorum, version), 0);
  }

  SimulatedDisk::Snapshot witness_disk_;
  SimulatedDisk::Snapshot old_disk_;
};

TEST_F(EmptyWitnessTest, RebootedIntactDiskServesAllWritesAfterItsConfirmation) {
  machines_[2]->cut_power();
  start_replicas();
  expect_wait_for_confirmation();
  confirm_disk(2);
  expect_recovery(3);
}

TEST_F(EmptyWitnessTest, RestartedProcessNeedsNoOperator) {
  machines_[2]->kill_process();
  start_replicas();
  expect_recovery(3);
}

TEST_F(EmptyWitnessTest, RebootAfterTheFirstObservationNeedsNoOperator) {
  start_node(1);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(1); }, 1min));
  simulation_.run_for(2s);
  for (const size_t index : {1, 2}) machines_[index]->cut_power();
  start_replicas();
  expect_recovery(3);
  simulation_.run_for(3s);
  EXPECT_FALSE(first_cores_[1]->recovery->get_context().state.reobserved_peers);
}

TEST_F(EmptyWitnessTest, RebootedOldDiskServesNoReads) {
  restore_disk(2, old_disk_, /*keeps_position_file=*/false);
  start_replicas();
  expect_wait_for_confirmation();
  // The witness has observed the node meanwhile, but with an unverified disk.
  for (const size_t index : {2, 1}) {
    machines_[index]->cut_power();
    start_node(index);
    expect_wait_for_confirmation();
  }
  accept_data_loss(2);
  expect_recovery(2);
}

TEST_F(EmptyWitnessTest, WitnessWithACorruptRecoveryStateVerifiesNoDisk) {
  restore_disk(1, witness_disk_, /*keeps_position_file=*/false);
  machines_[1]->get_disk().corrupt_byte("/data/recovery_state", 14);
  restore_disk(2, old_disk_, /*keeps_position_file=*/false);
  start_replicas();
  expect_wait_for_confirmation();
}

TEST_F(EmptyWitnessTest, WitnessBehindABrokenLinkVerifiesNoDisk) {
  restore_disk(2, old_disk_, /*keeps_position_file=*/false);
  simulation_.partition_machines(*machines_[1], *machines_[2]);
  start_replicas();
  simulation_.run_for(60s);
  EXPECT_FALSE(first_cores_[2]->recovery->get_status().is_verified);
}

// Node 2 reboots from an image that lacks version 3, which only node 1 has acknowledged too. Node 1
// has a loss that it can detect.
class DamagedWitnessTest : public LostQuorumTest {
 protected:
  void SetUp() override {
    LostQuorumTest::SetUp();
    simulation_.run_for(3s);
  }

  // Node 1 does not observe node 2 after that write, so only its commit log can replace the write.
  void lose_last_write() {
    const SimulatedDisk::Snapshot image = machines_[2]->get_disk().take_snapshot();
    ASSERT_OK(write_partition(1, 0, make_partition(0, 3), ConsistencyLevel::quorum));
    restore_disk(2, image, /*keeps_position_file=*/false);
  }
  void remove_witness_files(const std::function<bool(std::string_view)>& is_removed) {
    machines_[1]->cut_power();
    SimulatedDisk& disk = machines_[1]->get_disk();
    std::map<std::string, std::string> files;
    for (const std::string& path : disk.list_files()) {
      if (!is_removed(path)) files[path] = disk.read_file(path).value();
    }
    disk.wipe_contents();
    for (const auto& [path, contents] : files) disk.write_file(path, contents);
  }
  void expect_wait_for_confirmation() {
    for (const size_t index : {0, 1, 2}) start_node(index);
    simulation_.run_for(60s);
    EXPECT_FALSE(read_partition(0, 0, ConsistencyLevel::quorum));
    EXPECT_TRUE(awaits_lost_observations(2));
  }
  // All replicas reboot, and node 2 detects that its disk is an old copy. The admin command then
  // confirms every member, including node 2.
  void expect_lost_write_after_confirm_disks(bool keeps_position_file) {
    const SimulatedDisk::Snapshot image = machines_[2]->get_disk().take_snapshot();
    ASSERT_OK(write_partition(1, 0, make_partition(0, 3), ConsistencyLevel::quorum));
    simulation_.run_for(3s);
    for (const size_t index : {0, 1}) machines_[index]->cut_power();
    restore_disk(2, image, keeps_position_file);
    for (const size_t index : {0, 1, 2}) start_node(index);
    simulation_.run_for(30s);
    ASSERT_EQ(read_metric(2, "widecore_recovery_disk_losses_total"), 1);
    ASSERT_TRUE(awaits_lost_observations(1));
    // Nodes 0 and 2, which both lack the write, are then the fastest quorum.
    for (const size_t index : {0, 2})
      simulation_.set_link_delay(*machines_[1], *machines_[index], 20ms);

    std::optional<Result<server::Json>> reply;
    machines_[3]->spawn_task([&]() -> Task<> {
      reply = co_await server::call_admin_command(
          {machines_[0]->get_address(), configuration_.http_port}, "confirm-disks", {});
    });
    const Duration deadline = simulation_.get_elapsed_time() + 5min;
    while (!reply || !has_recovered(2)) {
      ASSERT_LT(simulation_.get_elapsed_time(), deadline);
      simulation_.run_for(5ms);
      for (const size_t index : {2, 0}) {
        const Result<std::string> partition = read_partition(index, 0, ConsistencyLevel::quorum);
        ASSERT_TRUE(!partition || *partition == make_partition(0, 3)) << "node " << index;
      }
    }
    ASSERT_OK(*reply);
    for (const size_t index : {0, 1, 2})
      EXPECT_EQ(read_partition(index, 0, ConsistencyLevel::quorum), make_partition(0, 3));
    EXPECT_EQ(read_from_store(2, "0"), make_partition(0, 3));
  }
};

TEST_F(DamagedWitnessTest, ConfirmDisksKeepsALossThatAWitnessHasDetected) {
  expect_lost_write_after_confirm_disks(/*keeps_position_file=*/false);
}

TEST_F(DamagedWitnessTest, ConfirmDisksKeepsALossThatThePositionFileHasDetected) {
  expect_lost_write_after_confirm_disks(/*keeps_position_file=*/true);
}

TEST_F(DamagedWitnessTest, WitnessWithoutItsStoreVerifiesNoDisk) {
  lose_last_write();
  remove_witness_files([](std::string_view path) { return path.starts_with("/data/core0/"); });
  expect_wait_for_confirmation();
}

TEST_F(DamagedWitnessTest, WitnessWithoutItsCommitLogVerifiesNoDisk) {
  lose_last_write();
  remove_witness_files([](std::string_view path) { return path.ends_with(".log"); });
  expect_wait_for_confirmation();
}

TEST_F(DamagedWitnessTest, WitnessWithOnlyItsMetadataVerifiesNoDisk) {
  lose_last_write();
  remove_witness_files([](std::string_view path) {
    return path.starts_with("/data/core0/") || path.starts_with("/data/recovery_state");
  });
  expect_wait_for_confirmation();
}

TEST_F(DamagedWitnessTest, OldDiskThatItsPositionFileRevealsVerifiesNoDisk) {
  const SimulatedDisk::Snapshot image = machines_[1]->get_disk().take_snapshot();
  lose_last_write();
  restore_disk(1, image, /*keeps_position_file=*/true);
  expect_wait_for_confirmation();
}

TEST_F(DamagedWitnessTest, OlderOfTwoImagesVerifiesNoDisk) {
  const SimulatedDisk::Snapshot image = machines_[1]->get_disk().take_snapshot();
  write_all_keys(2, 1);
  simulation_.run_for(3s);
  lose_last_write();
  restore_disk(1, image, /*keeps_position_file=*/false);
  expect_wait_for_confirmation();
}

// After a purge round, node 1 finds a corrupt block whose rows both other replicas have. Node 2 is
// down at that time.
class PurgedDamageTest : public PurgeFixture {
 protected:
  void SetUp() override {
    PurgeFixture::SetUp();
    write_to_all("INSERT INTO t (k, c, v) VALUES ('a', 0, 'live')");
    advance_horizon("a");
    simulation.run_for(10s);
    cluster.get_machine(2).cut_power();
    SimulatedDisk& disk = cluster.get_machine(1).get_disk();
    for (const std::string& path : disk.list_files()) {
      if (path.ends_with(".sst")) disk.corrupt_byte(path, 10);
    }
    ASSERT_OK(run_on_node(1, [](auto& node) { return node.store->scrub_sstables(); }));
    simulation.run_for(3s);
    const auto& losses = cluster.get_first_core(1).recovery->get_context().state.losses;
    ASSERT_FALSE(losses.empty());
    ASSERT_TRUE(std::ranges::all_of(losses, &convergence::Loss::is_redundant));
  }

  bool wait_for_recovery() {
    return simulation.run_until(
        [&] { return cluster.has_recovered(1) && cluster.has_recovered(2); }, 1min);
  }
};

TEST_F(PurgedDamageTest, RedundantLossIsRebuiltFromIntactReplicas) {
  start_nodes();
  EXPECT_TRUE(wait_for_recovery());
  EXPECT_THAT(select_values("a"), testing::ElementsAre("live"));
}

// Node 2 serves no pull until node 1 is intact. Node 0 has every write.
TEST_F(PurgedDamageTest, RedundantLossDoesNotWaitForADamagedReplica) {
  cluster.get_machine(2).get_disk().corrupt_byte("/data/recovery_state", 14);
  start_nodes();
  EXPECT_TRUE(wait_for_recovery());
  EXPECT_THAT(select_values("a"), testing::ElementsAre("live"));
  for (const size_t node : {1, 2}) {
    EXPECT_THAT(execute_query(node, "SELECT v FROM t WHERE k = 'a'", ConsistencyLevel::one).value(),
                testing::ElementsAre("live"));
  }
}

}  // namespace
}  // namespace widecore::replication
