#include <gtest/gtest-spi.h>

#include "replication/catch_up/cursor_file.h"
#include "runtime/position_file.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using testing::HasSubstr;

constexpr size_t kHolder = 0;
constexpr size_t kRestarted = 1;
constexpr size_t kThird = 2;

// All three nodes have version 1 of key 0.
class WitnessTest : public SafetyFixture {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1});
    ASSERT_OK(write_partition(kHolder, 0, make_partition(0, 1), ConsistencyLevel::all));
    simulation_.run_for(3s);
  }

  Result<> write_version(size_t index, int version) {
    return write_partition(index, 0, make_partition(0, version));
  }
  // Returns 0 if the read fails.
  int read_version(size_t index) {
    const Result<std::string> partition = read_partition(index, 0, ConsistencyLevel::quorum);
    if (!partition) return 0;
    EXPECT_THAT(*partition, testing::AnyOf(make_partition(0, 1), make_partition(0, 2)));
    return *partition == make_partition(0, 2) ? 2 : 1;
  }
  std::string get_wait_reason(size_t index) {
    return first_cores_[index]->recovery->get_status().wait_reason;
  }
  double count_disk_losses() {
    return read_metric(kRestarted, "widecore_recovery_disk_losses_total");
  }

  SimulatedDisk::Snapshot copy_disk() { return machines_[kRestarted]->get_disk().take_snapshot(); }
  void restart_from_copy(const SimulatedDisk::Snapshot& snapshot) {
    restore_disk(kRestarted, snapshot, keeps_position_file_);
    start_node(kRestarted);
  }
  // Call while the third node is absent. Only the stopped holder then has version 2.
  void write_and_roll_back(const SimulatedDisk::Snapshot& snapshot) {
    simulation_.run_for(5s);
    ASSERT_OK(write_version(kHolder, 2));
    simulation_.run_for(3s);
    simulation_.reset_connections(*machines_[kHolder], *machines_[kThird]);
    machines_[kHolder]->cut_power();
    restart_from_copy(snapshot);
  }
  void expect_wait_for_holder() {
    simulation_.run_for(20s);
    for (const size_t index : {kRestarted, kThird}) EXPECT_EQ(read_version(index), 0);
    EXPECT_THAT(get_wait_reason(kRestarted), HasSubstr("10.0.0.1:7000 is down"));
    start_node(kHolder);
    for (const size_t index : {kRestarted, kThird}) {
      ASSERT_NO_FATAL_FAILURE(wait_for_recovery(index));
      EXPECT_EQ(read_version(index), 2);
    }
  }
  void restart_and_recover(size_t index) {
    machines_[index]->cut_power();
    restart_process_and_recover(index);
  }
  void restart_process_and_recover(size_t index) {
    machines_[index]->kill_process();
    start_node(index);
    ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(index); }, 40s))
        << get_wait_reason(index);
  }
  void pause_node(size_t index) {
    machines_[index]->pause_process();
    simulation_.run_for(6s);
    machines_[index]->resume_process();
  }
  void restart_cluster_beside_broken_link(const SimulatedDisk::Snapshot& snapshot) {
    for (SimulatedMachine* machine : machines_) machine->cut_power();
    break_link();
    restart_from_copy(snapshot);
    for (const size_t index : {kHolder, kThird}) start_node(index);
    simulation_.run_for(1min);
  }
  void break_link() { simulation_.partition_machines(*machines_[kHolder], *machines_[kRestarted]); }

  bool keeps_position_file_ = false;  // In restart_from_copy().
};

template <typename Fixture>
class WithAndWithoutPositionFile : public Fixture, public WithPositionFileParameter {
 protected:
  WithAndWithoutPositionFile() { this->keeps_position_file_ = GetParam(); }
};

using HiddenRollbackTest = WithAndWithoutPositionFile<WitnessTest>;
INSTANTIATE_POSITION_FILE_TESTS(HiddenRollbackTest);

TEST_P(HiddenRollbackTest, WitnessThatWasDownVerifiesNoDiskHoweverOftenTheyRestart) {
  const auto snapshot = copy_disk();
  machines_[kThird]->cut_power();
  write_and_roll_back(snapshot);
  for (const size_t index : {kThird, kRestarted, kThird, kRestarted}) restart_node(index);
  expect_wait_for_holder();
}

TEST_P(HiddenRollbackTest, WitnessThatWasPausedVerifiesNoDisk) {
  const auto snapshot = copy_disk();
  simulation_.isolate_machine(*machines_[kThird]);
  machines_[kThird]->pause_process();
  write_and_roll_back(snapshot);
  simulation_.heal_network();
  machines_[kThird]->resume_process();
  expect_wait_for_holder();
}

TEST_P(HiddenRollbackTest, WitnessThatWasCutOffBeforeTheCopyVerifiesNoDisk) {
  simulation_.isolate_machine(*machines_[kThird]);
  simulation_.run_for(10s);
  write_and_roll_back(copy_disk());
  simulation_.heal_network();
  expect_wait_for_holder();
}

// Without the position file, this equals a reboot of the other two nodes at the time of the copy.
TEST_P(HiddenRollbackTest, WitnessThatWasCutOffAtTheTimeOfTheCopyVerifiesNoDisk) {
  simulation_.isolate_machine(*machines_[kThird]);
  write_and_roll_back(copy_disk());
  simulation_.heal_network();
  expect_wait_for_holder();
}

TEST_P(HiddenRollbackTest, PositionFileOfAnUnverifiedBootVerifiesNoDisk) {
  simulation_.isolate_machine(*machines_[kThird]);
  write_and_roll_back(copy_disk());
  simulation_.heal_network();
  simulation_.run_for(20s);
  restart_process(kRestarted);
  expect_wait_for_holder();
}

TEST_P(HiddenRollbackTest, OldDiskAcknowledgesNoWriteToADroppedTable) {
  simulation_.isolate_machine(*machines_[kThird]);
  const auto snapshot = copy_disk();
  simulation_.run_for(10s);
  ASSERT_OK(change_schema(DropTable{{"ks", "rows"}}));
  simulation_.reset_connections(*machines_[kHolder], *machines_[kThird]);
  simulation_.reset_connections(*machines_[kRestarted], *machines_[kThird]);
  machines_[kHolder]->cut_power();
  restart_from_copy(snapshot);
  simulation_.heal_network();
  simulation_.run_for(20s);
  for (const size_t index : {kRestarted, kThird}) EXPECT_FALSE(write_version(index, 2));
}

class FourNodeWitnessTest : public WitnessTest {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1, 1});
    simulation_.run_for(3s);
  }
};

using FourNodeRollbackTest = WithAndWithoutPositionFile<FourNodeWitnessTest>;
INSTANTIATE_POSITION_FILE_TESTS(FourNodeRollbackTest);

TEST_P(FourNodeRollbackTest, WitnessThatWasCutOffFromAllAtTheTimeOfTheCopyVerifiesNoDisk) {
  int key = 0;
  while (is_replica(3, std::to_string(key))) ++key;
  simulation_.isolate_machine(*machines_[kThird]);
  const auto snapshot = copy_disk();
  simulation_.run_for(10s);
  ASSERT_OK(write_partition(kHolder, key, make_partition(key, 2)));
  simulation_.reset_connections(*machines_[kHolder], *machines_[kThird]);
  machines_[kHolder]->cut_power();
  machines_[3]->cut_power();
  restart_from_copy(snapshot);
  simulation_.heal_network();
  simulation_.run_for(20s);
  EXPECT_FALSE(read_partition(kThird, key, ConsistencyLevel::quorum));
  for (const size_t index : {kHolder, size_t{3}}) start_node(index);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRestarted));
  EXPECT_TRUE(read_from_store(kRestarted, std::to_string(key)) == make_partition(key, 2));
}

TEST_P(FourNodeRollbackTest, WitnessThatLostItsOnlyReachablePeerVerifiesNoDisk) {
  int key = 0;
  while (is_replica(3, std::to_string(key))) ++key;
  for (const size_t index : {kHolder, size_t{3}}) simulation_.isolate_machine(*machines_[index]);
  simulation_.run_for(10s);
  const auto snapshot = copy_disk();
  simulation_.heal_network();
  simulation_.isolate_machine(*machines_[kThird]);
  simulation_.run_for(10s);
  ASSERT_OK(write_partition(kHolder, key, make_partition(key, 2)));
  simulation_.reset_connections(*machines_[kHolder], *machines_[kThird]);
  for (const size_t index : {kHolder, size_t{3}}) machines_[index]->cut_power();
  restart_from_copy(snapshot);
  simulation_.heal_network();
  simulation_.run_for(20s);
  EXPECT_FALSE(read_partition(kThird, key, ConsistencyLevel::quorum));
}

TEST_F(FourNodeWitnessTest, ProcessOfTheOnlyReachablePeerRestarts) {
  int key = 0;
  while (is_replica(3, std::to_string(key))) ++key;
  for (const size_t index : {kHolder, size_t{3}}) machines_[index]->cut_power();
  simulation_.run_for(10s);
  const auto can_read = [&] {
    return read_partition(kThird, key, ConsistencyLevel::quorum).has_value();
  };
  ASSERT_TRUE(can_read());
  kill_node(kRestarted);
  simulation_.run_for(6s);
  start_node(kRestarted);
  simulation_.run_for(20s);
  EXPECT_TRUE(can_read());
}

// Indirect probes keep the third node up.
TEST_P(HiddenRollbackTest, WitnessBehindALinkThatBrokeBeforeTheCopyVerifiesNoDisk) {
  simulation_.partition_machines(*machines_[kRestarted], *machines_[kThird]);
  simulation_.run_for(30s);
  const auto snapshot = copy_disk();
  ASSERT_OK(write_version(kRestarted, 2));
  machines_[kHolder]->cut_power();
  restart_from_copy(snapshot);
  simulation_.heal_network();
  expect_wait_for_holder();
}

TEST_P(HiddenRollbackTest, WitnessThatWasCutOffFromAnUnverifiedNodeVerifiesNoDisk) {
  machines_[kRestarted]->cut_power();
  simulation_.isolate_machine(*machines_[kThird]);
  pause_node(kHolder);
  start_node(kRestarted);
  simulation_.run_for(20s);
  ASSERT_FALSE(has_recovered(kRestarted));
  const auto snapshot = copy_disk();
  confirm_disk(kRestarted);
  write_and_roll_back(snapshot);
  simulation_.heal_network();
  expect_wait_for_holder();
}

TEST_F(WitnessTest, WitnessWhoseLogStallsBeforeItsReplayCountsInNoQuorum) {
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  for (const size_t index : {kHolder, kThird}) restart_node(index);
  for (const size_t index : {kHolder, kThird}) {  // This ends only their wait as voters.
    run_on_node(index, 0, [](auto& node) { return node.cluster->confirm_disk(); });
  }
  // The replays start only after the fence of the third node.
  simulation_.partition_machines(*machines_[kRestarted], *machines_[kThird]);
  start_node(kRestarted);
  simulation_.run_for(2s);
  DiskOptions& disk = machines_[kHolder]->get_disk().get_options();
  disk.min_latency = disk.max_latency = 1h;
  // The write blocks the log. Whether an unverified peer acknowledges it does not matter.
  std::ignore = write_partition(kHolder, 0, make_partition(0, 2), ConsistencyLevel::one);
  simulation_.heal_network();
  simulation_.run_for(30s);
  EXPECT_FALSE(has_recovered(kRestarted));
  EXPECT_THAT(get_wait_reason(kRestarted), HasSubstr("10.0.0.1:7000 cannot replay"));
}

TEST_F(WitnessTest, WitnessThatDiesBeforeItsDroppedWritesAreCopiedVerifiesNoDisk) {
  // The holder drops its backlog.
  machines_[kHolder]->cut_power();
  machines_[kHolder]->get_disk().corrupt_byte(get_cursor_path("/data/core0"), 14);
  start_node(kHolder);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(kHolder); }, 40s));
  disable_mark_repair(kHolder);
  simulation_.run_for(5s);
  machines_[kRestarted]->cut_power();
  pause_node(kThird);
  // As if the restarted node had acknowledged it after the last observation, and lost it.
  write_to_store(kHolder, "0", make_partition(0, 2));
  start_node(kRestarted);
  const auto is_pulling = [&] {
    return is_serving(kRestarted) &&
           !first_cores_[kRestarted]->recovery->get_context().pending_pull_sources.empty();
  };
  ASSERT_TRUE(simulation_.run_until(is_pulling, 40s));
  machines_[kHolder]->cut_power();
  expect_wait_for_holder();
}

TEST_F(WitnessTest, KeyspaceWithTwoReplicasDoesNotStopRestartsBesideADeadNode) {
  ASSERT_OK(change_schema(CreateKeyspace{"other", {.replication_factor = 2}}));
  create_table("other");
  machines_[kHolder]->cut_power();
  for (const size_t index : {kRestarted, kThird, kRestarted}) {
    simulation_.run_for(20s);
    ASSERT_EQ(read_version(kThird), 1);
    restart_process(index);
  }
  simulation_.run_for(40s);
  EXPECT_EQ(read_version(kThird), 1);
}

// kRestarted refuses writes, and has as much of its reserve left as that allows.
class FullDiskReplayTest : public WitnessTest {
 protected:
  void SetUp() override {
    WitnessTest::SetUp();
    SimulatedDisk& disk = machines_[kRestarted]->get_disk();
    for (uint64_t free_bytes = 256_MiB; !is_disk_full(); free_bytes -= free_bytes / 8) {
      ASSERT_GT(free_bytes, 64_KiB);
      disk.get_options().capacity_bytes = disk.get_used_bytes() + free_bytes;
      simulation_.run_for(1100ms);
    }
  }
  bool is_disk_full() { return first_cores_[kRestarted]->store->get_statistics().is_disk_full; }
};

TEST_F(FullDiskReplayTest, RebootedNodeStoresMissedWritesInItsReserve) {
  ASSERT_OK(write_version(kHolder, 2));
  simulation_.run_for(2s);
  ASSERT_EQ(read_from_store(kRestarted, "0"), make_partition(0, 1));
  restart_node(kRestarted);
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(kRestarted); }, 40s));
  EXPECT_EQ(read_from_store(kRestarted, "0"), make_partition(0, 2));
  ASSERT_TRUE(is_disk_full());
  ASSERT_OK(write_partition(kHolder, 0, make_partition(0, 3)));
  simulation_.run_for(20s);
  EXPECT_EQ(read_from_store(kRestarted, "0"), make_partition(0, 2));
}

TEST_F(FullDiskReplayTest, LargeBacklogIsRefusedWithoutDroppingIt) {
  constexpr int kVersionCount = 12;
  for (int version = 2; version <= kVersionCount; ++version) write_all_keys(version);
  restart_node(kRestarted);
  simulation_.run_for(40s);
  EXPECT_FALSE(has_recovered(kRestarted));
  EXPECT_TRUE(is_disk_full());
  machines_[kRestarted]->get_disk().get_options().capacity_bytes = 1_GiB;
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRestarted));
  expect_stored_keys(kRestarted, kVersionCount);
  for (const size_t index : {kHolder, kThird}) {
    EXPECT_EQ(read_metric(index, "widecore_catch_up_dropped_records_total"), 0);
  }
}

// A known issue. The verification ends only when the node has stored the replayed write, and no
// reserve is left.
TEST_F(WitnessTest, FullNodeThatMissedAWriteServesAfterARestart) {
  SimulatedDisk& disk = machines_[kRestarted]->get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  simulation_.run_for(2s);
  ASSERT_OK(write_version(kHolder, 2));
  restart_node(kRestarted);
  simulation_.run_for(40s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_recovered(kRestarted)), "has_recovered");
}

TEST_P(HiddenRollbackTest, NodesThatMayBothLackASchemaChangeAcknowledgeNoQuorumWrite) {
  const auto snapshot = copy_disk();
  stop_node(kThird);
  ASSERT_OK(change_schema(DropTable{{"ks", "rows"}}));
  machines_[kHolder]->cut_power();
  restart_from_copy(snapshot);
  restart_node(kThird);
  for (const size_t index : {kRestarted, kThird}) {
    EXPECT_EQ(read_version(index), 0);
    EXPECT_EQ(get_error_code(write_version(index, 2)), ErrorCode::not_ready);
  }
}

TEST_F(WitnessTest, TwoNodesRestartInTurnsBesideADeadOne) {
  machines_[kHolder]->cut_power();
  for (const size_t index : {kRestarted, kThird, kThird, kRestarted, kThird}) {
    ASSERT_NO_FATAL_FAILURE(restart_process_and_recover(index));
  }
  simulation_.run_for(1s);
  EXPECT_OK(write_version(kThird, 2));
  EXPECT_EQ(read_version(kRestarted), 2);
}

TEST_F(WitnessTest, KilledNodeReturnsAfterItsWitnessesHaveRestarted) {
  kill_node(kRestarted);
  for (const size_t index : {kThird, kHolder, kThird}) {
    ASSERT_NO_FATAL_FAILURE(restart_process_and_recover(index));
  }
  machines_[kHolder]->cut_power();
  ASSERT_NO_FATAL_FAILURE(restart_process_and_recover(kRestarted));
  EXPECT_EQ(read_version(kRestarted), 1);
}

TEST_P(HiddenRollbackTest, RestartedWitnessVerifiesNoEarlierDisk) {
  kill_node(kThird);
  const auto snapshot = copy_disk();
  for (const size_t index : {kHolder, kRestarted}) write_to_store(index, "0", make_partition(0, 2));
  simulation_.run_for(3s);
  kill_node(kRestarted);
  ASSERT_NO_FATAL_FAILURE(restart_process_and_recover(kThird));
  machines_[kHolder]->cut_power();
  restart_from_copy(snapshot);
  simulation_.run_for(20s);
  EXPECT_EQ(read_version(kRestarted), 0);
}

TEST_F(WitnessTest, WriteThatALaggingWitnessHasReceivedSurvivesARollback) {
  kill_node(kThird);
  simulation_.run_for(30s);
  const auto snapshot = copy_disk();
  ASSERT_OK(write_version(kHolder, 2));
  machines_[kRestarted]->cut_power();
  simulation_.run_for(30s);
  ASSERT_NO_FATAL_FAILURE(restart_process_and_recover(kThird));
  simulation_.run_for(40s);
  machines_[kHolder]->cut_power();
  restart_from_copy(snapshot);
  simulation_.run_for(10s);
  accept_data_loss(kRestarted);
  for (const size_t index : {kRestarted, kThird}) EXPECT_EQ(read_version(index), 2);
}

TEST_F(WitnessTest, OperatorEndsTheWaitForADeadReplicaUntilTheNextReboot) {
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  for (const size_t index : {kRestarted, kThird}) restart_node(index);
  for (const size_t index : {kRestarted, kThird}) {
    EXPECT_THAT(get_wait_reason(index), HasSubstr("accept-data-loss"));
    accept_data_loss(index);
  }
  EXPECT_EQ(read_version(kThird), 1);
  EXPECT_OK(write_version(kThird, 2));
  restart_process_and_recover(kRestarted);
}

TEST_F(WitnessTest, ConfirmationEndsTheWaitOfOneBoot) {
  machines_[kHolder]->cut_power();
  for (int boot = 0; boot < 2; ++boot) {
    restart_node(kRestarted);
    simulation_.run_for(20s);
    EXPECT_THAT(get_wait_reason(kRestarted), HasSubstr("confirm-disks"));
    EXPECT_EQ(read_version(kThird), 0);
    confirm_disk(kRestarted);
    simulation_.run_for(1s);
    EXPECT_EQ(read_version(kThird), 1);
  }
}

TEST_F(WitnessTest, ConfirmationOverridesNoEvidence) {
  configuration_.assume_no_disk_rollback = true;
  const auto snapshot = copy_disk();
  machines_[kThird]->cut_power();
  ASSERT_OK(write_version(kHolder, 2));
  simulation_.run_for(3s);
  restart_from_copy(snapshot);
  simulation_.run_for(20s);
  confirm_disk(kRestarted);
  simulation_.run_for(1s);
  EXPECT_EQ(count_disk_losses(), 1);
  EXPECT_EQ(read_version(kRestarted), 0);
}

TEST_F(WitnessTest, ProcessThatRestartsAloneServesReadsAtOne) {
  for (SimulatedMachine* machine : machines_) machine->kill_process();
  ASSERT_NO_FATAL_FAILURE(restart_process_and_recover(kRestarted));
  EXPECT_OK(read_partition(kRestarted, 0, ConsistencyLevel::one));
}

TEST_F(WitnessTest, BothEndsOfABrokenLinkRestartTogether) {
  break_link();
  simulation_.run_for(5s);
  machines_[kHolder]->cut_power();
  start_node(kHolder);
  ASSERT_NO_FATAL_FAILURE(restart_and_recover(kRestarted));
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kHolder));
  for (const size_t index : {kHolder, kRestarted, kThird}) EXPECT_EQ(read_version(index), 1);
  EXPECT_OK(run_on_node(kThird, 0, [&](server::CoreServices& node) {
    return node.cluster->change_schema(CreateKeyspace{"other", replication_});
  }));
}

// No witness is continuous, so the ends of the link check each other through the third node.
TEST_F(WitnessTest, ClusterRestartsBesideABrokenLink) {
  restart_cluster_beside_broken_link(copy_disk());
  for (const size_t index : {kHolder, kRestarted, kThird}) {
    EXPECT_TRUE(has_recovered(index));
    EXPECT_EQ(read_version(index), 1);
  }
  EXPECT_EQ(count_disk_losses(), 0);
}

TEST_P(HiddenRollbackTest, WitnessBehindABrokenLinkDetectsARollbackAfterARestartOfTheCluster) {
  machines_[kThird]->cut_power();
  const auto snapshot = copy_disk();
  simulation_.run_for(10s);
  ASSERT_OK(write_version(kHolder, 2));
  simulation_.run_for(3s);
  restart_cluster_beside_broken_link(snapshot);
  EXPECT_EQ(count_disk_losses(), 1);
  EXPECT_FALSE(has_recovered(kRestarted));
  EXPECT_NE(read_version(kRestarted), 1);
  for (const size_t index : {kHolder, kThird}) confirm_disk(index);
  simulation_.run_for(3s);
  EXPECT_EQ(read_version(kThird), 2);
  simulation_.heal_network();
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRestarted));
  EXPECT_TRUE(read_from_store(kRestarted, "0") == make_partition(0, 2));
}

TEST_F(WitnessTest, UnobservedWriteBehindABrokenLinkIsRelayedAfterARestartOfTheCluster) {
  machines_[kThird]->cut_power();
  simulation_.run_for(10s);
  const auto snapshot = copy_disk();
  ASSERT_OK(write_version(kHolder, 2));
  restart_cluster_beside_broken_link(snapshot);
  ASSERT_EQ(count_disk_losses(), 0);
  ASSERT_TRUE(has_recovered(kRestarted));
  EXPECT_TRUE(read_from_store(kRestarted, "0") == make_partition(0, 2));
}

TEST_F(WitnessTest, RolledBackWriteBehindABrokenLinkIsRelayedBeforeReads) {
  DiskOptions& third_disk = machines_[kThird]->get_disk().get_options();
  const auto capacity_bytes =
      std::exchange(third_disk.capacity_bytes, machines_[kThird]->get_disk().get_used_bytes());
  simulation_.run_for(2s);
  const auto snapshot = copy_disk();
  ASSERT_OK(write_version(kHolder, 2));
  break_link();
  restart_from_copy(snapshot);
  simulation_.run_for(40s);
  ASSERT_EQ(count_disk_losses(), 0);
  EXPECT_FALSE(has_recovered(kRestarted));
  EXPECT_THAT(get_wait_reason(kRestarted), HasSubstr("10.0.0.3:7000 cannot relay"));
  third_disk.capacity_bytes = capacity_bytes;
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRestarted));
  EXPECT_TRUE(read_from_store(kRestarted, "0") == make_partition(0, 2));
}

TEST_F(WitnessTest, WitnessThatReturnsAfterManyRestartsReportsOnlyARealRollback) {
  configuration_.assume_no_disk_rollback = true;
  for (const bool is_rolled_back : {false, true}) {
    const auto snapshot = copy_disk();
    // Only the holder observes the write.
    simulation_.partition_machines(*machines_[kThird], *machines_[kRestarted]);
    write_to_store(kRestarted, "0", make_partition(0, 2));
    simulation_.run_for(3s);
    machines_[kHolder]->cut_power();
    if (is_rolled_back) restart_from_copy(snapshot);
    simulation_.heal_network();
    for (size_t boot = 0; boot < convergence::RecoveryState::kMaxBootCount + 8; ++boot) {
      ASSERT_NO_FATAL_FAILURE(restart_and_recover(kRestarted));
    }
    EXPECT_LE(first_cores_[kRestarted]->recovery->get_context().state.boots.size(),
              convergence::RecoveryState::kMaxBootCount + 2);
    restart_node(kHolder);
    EXPECT_EQ(count_disk_losses(), is_rolled_back ? 1 : 0);
  }
}

TEST_F(WitnessTest, NodesThatShareRangesAgainAfterManyRestartsReportNoLoss) {
  change_replication_factor(1);
  for (size_t boot = 0; boot < convergence::RecoveryState::kMaxBootCount + 2; ++boot) {
    for (const size_t index : {kHolder, kRestarted, kThird}) restart_node(index);
  }
  change_replication_factor(3);
  simulation_.run_for(5s);
  EXPECT_EQ(read_metric({}, "widecore_recovery_disk_losses_total"), 0);
}

// A known issue. The intact disk equals one from before a purge round.
TEST_F(WitnessTest, NodeThatRestartsAloneServesReadsAtOne) {
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  restart_node(kRestarted);
  const auto can_read = [&] {
    return read_partition(kRestarted, 0, ConsistencyLevel::one).has_value();
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(can_read()), "can_read");
  EXPECT_THAT(get_wait_reason(kRestarted), HasSubstr("10.0.0.3:7000 is down"));
  accept_data_loss(kRestarted);
  EXPECT_TRUE(can_read());
}

// The process may have acted on that metadata, and no peer can supply it now.
TEST_F(WitnessTest, MissingUnsavedMetadataInvalidatesThePositionFile) {
  for (const size_t index : {kHolder, kThird}) machines_[index]->kill_process();
  const auto restart_and_check_verification = [&] {
    restart_process(kRestarted);
    simulation_.run_for(40s);
    return first_cores_[kRestarted]->recovery->get_status().is_verified;
  };
  ASSERT_TRUE(restart_and_check_verification());
  const uint64_t epoch = get_metadata(kRestarted)->get_epoch().get_value();
  simulation_.run_task(*machines_[kRestarted], [&] { record_unsaved_metadata_epoch(epoch + 1); });
  EXPECT_FALSE(restart_and_check_verification());
}

using PartialVerificationTest = SafetyFixture;

// Node 0 is dead, and shares only some of the ranges of node 1.
TEST_F(PartialVerificationTest, SecondRestartVerifiesNoFurtherRange) {
  start_cluster({1, 1, 1, 1});
  simulation_.run_for(3s);
  for (const size_t index : {0, 1}) machines_[index]->cut_power();
  const auto restart_and_get_unverified = [&] {
    restart_process(1);
    simulation_.run_for(20s);
    return first_cores_[1]->recovery->get_context().unverified;
  };
  const convergence::TableSpans unverified = restart_and_get_unverified();
  ASSERT_FALSE(unverified.is_empty());
  EXPECT_TRUE(first_cores_[1]->recovery->get_status().awaits_only_down_replicas);
  // The verified ranges no longer need this node.
  stop_node(2);
  EXPECT_TRUE(restart_and_get_unverified() == unverified);
}

// Nodes 0 to 2 are the datacenter "east".
class DatacenterWitnessTest : public WitnessTest {
 protected:
  void SetUp() override {}

  void start_with_west_replicas(uint32_t west_count) {
    start_datacenters(3, west_count, make_settings(3, west_count));
    ASSERT_OK(write_partition(kHolder, 0, make_partition(0, 1), ConsistencyLevel::all));
    simulation_.run_for(3s);
  }
  bool can_read_locally() {
    return read_partition(kRestarted, 0, ConsistencyLevel::local_quorum).has_value();
  }
};

// A known issue. They might all lack a schema change that one of them has lost in a rollback.
TEST_F(DatacenterWitnessTest, HalfOfTheReplicasServeLocallyOnceAllOfThemHaveRestarted) {
  start_with_west_replicas(3);
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  for (const size_t index : {kRestarted, kThird}) restart_node(index);
  simulation_.run_for(20s);
  EXPECT_FALSE(can_read_locally());
  restart_node(kHolder);
  simulation_.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(can_read_locally()), "can_read_locally");
}

TEST_F(DatacenterWitnessTest, KilledProcessesServeLocallyWithoutTheOtherDatacenter) {
  start_with_west_replicas(4);
  for (SimulatedMachine* machine : machines_) machine->kill_process();
  for (const size_t index : {kRestarted, kThird}) restart_node(index);
  simulation_.run_for(20s);
  EXPECT_TRUE(can_read_locally());
}

TEST_F(DatacenterWitnessTest, QuorumReadsFindARolledBackWriteThatOnlyTheOtherHalfHas) {
  start_with_west_replicas(3);
  const auto snapshot = copy_disk();
  for (const size_t index : {kHolder, kThird}) stop_node(index);
  ASSERT_OK(write_version(kRestarted, 2));
  simulation_.run_for(3s);
  for (const size_t index : {3, 4, 5}) machines_[index]->cut_power();
  restart_from_copy(snapshot);
  for (const size_t index : {kHolder, kThird}) restart_node(index);
  simulation_.run_for(20s);
  EXPECT_FALSE(can_read_locally());
  for (const size_t west_index : {3, 4, 5}) {
    start_node(west_index);
    for (int round = 0; round < 200; ++round) {
      for (const size_t index : {kHolder, kRestarted, kThird}) ASSERT_NE(read_version(index), 1);
      simulation_.run_for(50ms);
    }
  }
  EXPECT_EQ(count_disk_losses(), 1);
  EXPECT_EQ(read_version(kRestarted), 2);
}

// A known issue. A total quorum may consist of one local replica and only some of the remote ones.
TEST_F(DatacenterWitnessTest, MinorityOfTheReplicasServesLocallyAfterARestart) {
  start_with_west_replicas(4);
  for (SimulatedMachine* machine : machines_) machine->cut_power();
  for (const size_t index : {kHolder, kRestarted, kThird}) restart_node(index);
  simulation_.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(can_read_locally()), "can_read_locally");
}

using FiveReplicaWitnessTest = SafetyFixture;

// A known issue. The three intact replicas intersect every quorum, but a rebuild needs all four.
TEST_F(FiveReplicaWitnessTest, DamagedDiskIsRebuiltBesideADeadReplica) {
  replication_.replication_factor = 5;
  start_cluster(std::vector<uint32_t>(5, 1));
  stop_node(4);
  stop_node(3);
  machines_[3]->get_disk().corrupt_byte("/data/recovery_state", 14);
  restart_node(3);
  simulation_.run_for(1min);
  EXPECT_THAT(first_cores_[3]->recovery->get_status().wait_reason,
              HasSubstr("10.0.0.5:7000 is down"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_recovered(3)), "has_recovered");
}

using NewWitnessTest = SafetyFixture;

TEST_F(NewWitnessTest, PositionFileCoversRangesThatWereAddedDuringTheOutage) {
  replication_.replication_factor = 1;
  start_cluster({1, 1, 1});
  kill_node(kRestarted);
  restart_process(kThird);
  ASSERT_OK(change_schema(CreateKeyspace{"other", {.replication_factor = 3}}));
  create_table("other");
  machines_[kHolder]->cut_power();
  start_node(kRestarted);
  wait_for_recovery(kRestarted);
}

TEST_F(NewWitnessTest, DiskFromBeforeTheFirstTableLeavesLaterTablesUnverified) {
  start_cluster({1, 1, 1});
  ASSERT_OK(change_schema(DropTable{{"ks", "rows"}}));
  simulation_.run_for(1min);
  const auto snapshot = machines_[kRestarted]->get_disk().take_snapshot();
  stop_node(kThird);
  create_table();
  ASSERT_OK(write_partition(kHolder, 0, make_partition(0, 1)));
  simulation_.run_for(3s);
  for (const size_t index : {kHolder, kRestarted}) machines_[index]->cut_power();
  machines_[kRestarted]->get_disk().restore_snapshot(snapshot);
  for (const size_t index : {kRestarted, kThird, kRestarted, kThird}) restart_node(index);
  simulation_.run_for(20s);
  for (const size_t index : {kRestarted, kThird}) {
    EXPECT_FALSE(first_cores_[index]->coordinator->get_recovery_hooks().can_serve_reads(
        table_id_, kMinToken, kMaxToken));
  }
  start_node(kHolder);
  confirm_disk_beside_empty_witness(kHolder);
  for (const size_t index : {kRestarted, kThird}) {
    ASSERT_TRUE(simulation_.run_until(
        [&] { return get_metadata(index)->get_schema().find_table("ks", "rows") != nullptr; },
        1min));
    Result<std::string> partition = read_partition(index, 0, ConsistencyLevel::quorum);
    for (int retry_count = 0; !partition && retry_count < 1000; ++retry_count) {
      simulation_.run_for(20ms);
      partition = read_partition(index, 0, ConsistencyLevel::quorum);
    }
    ASSERT_OK(partition);
    EXPECT_TRUE(*partition == make_partition(0, 1));
  }
}

// The third node is absent while the first table is created. The two nodes of "west" have no
// replicas, and keep the metadata quorum.
class AbsentNewWitnessTest : public WitnessTest {
 protected:
  void SetUp() override {
    start_datacenters(3, 2, {ReplicationStrategy::network_topology, 0, {{"east", 3}}});
    ASSERT_OK(change_schema(DropTable{{"ks", "rows"}}));
    simulation_.run_for(1min);
    for (const size_t index : {kHolder, kRestarted, kThird}) {
      ASSERT_TRUE(convergence::list_replica_neighbors(*get_metadata(index)).empty());
    }
  }

  void expect_no_verification(bool is_paused) {
    const auto snapshot = copy_disk();
    simulation_.isolate_machine(*machines_[kThird]);
    if (is_paused) machines_[kThird]->pause_process();
    simulation_.run_for(10s);
    create_table();
    ASSERT_OK(write_version(kHolder, 2));
    simulation_.run_for(3s);
    simulation_.reset_connections(*machines_[kHolder], *machines_[kThird]);
    for (const size_t index : {kHolder, kRestarted}) machines_[index]->cut_power();
    if (is_paused) machines_[kThird]->resume_process();
    simulation_.run_for(2s);
    simulation_.heal_network();
    simulation_.run_for(10s);
    restart_from_copy(snapshot);
    expect_wait_for_holder();
  }
};

TEST_F(AbsentNewWitnessTest, WitnessThatWasPausedVerifiesNoDisk) { expect_no_verification(true); }

TEST_F(AbsentNewWitnessTest, WitnessThatWasIsolatedVerifiesNoDisk) {
  expect_no_verification(false);
}

// A witness is up, but exchanges no data until the metadata log has committed a change.
// The holder is dead, and the restarted node crashes soon after a partition.
class HealedPartitionWitnessTest : public WitnessTest {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1, 1, 1});
    simulation_.run_for(3s);
    stop_node(kHolder);
  }
};

TEST_F(HealedPartitionWitnessTest, CrashBeforeTheNextObservationNeedsNoWitness) {
  for (const size_t index : {3, 4}) {
    simulation_.partition_machines(*machines_[kRestarted], *machines_[index]);
  }
  simulation_.run_for(10s);
  simulation_.heal_network();
  machines_[kRestarted]->kill_process();
  start_node(kRestarted);
  simulation_.run_for(40s);
  EXPECT_TRUE(has_recovered(kRestarted));
}

class InactiveWitnessTest : public WitnessTest {
 protected:
  void SetUp() override { start_cluster({1, 1, 1, 1}); }
};

TEST_F(InactiveWitnessTest, SuspendedWitnessThatCannotResumeCountsAsDown) {
  write_all_keys(1, kThird);
  const NodeId suspended_id = get_node_id(kThird);
  stop_node(kThird);
  ASSERT_OK(execute_change(3, cluster::DecommissionNode{get_node_id(3)}));
  machines_[3]->cut_power();
  // A directory in place of the temporary file fails the save that precedes the resumption.
  machines_[kThird]->get_disk().write_file("/data/core0/catch_up_cursors.tmp/file", "");
  start_node(kThird);
  simulation_.run_for(30s);
  ASSERT_NO_FATAL_FAILURE(restart_and_recover(kRestarted));
  EXPECT_FALSE(get_topology().is_active(suspended_id));
  EXPECT_EQ(count_failed_reads(kHolder, ConsistencyLevel::quorum, 1), 0);
}

TEST_F(WitnessTest, WitnessThatCannotReportItsCoreCountCountsAsDown) {
  // The metadata log commits nothing while the other two voters cannot save it.
  machines_[kThird]->cut_power();
  for (const size_t index : {kHolder, kRestarted}) {
    machines_[index]->get_disk().write_file("/data/metadata/raft.tmp/file", "");
  }
  machines_[kThird]->set_core_count(2);
  start_node(kThird);
  simulation_.run_for(20s);
  ASSERT_NO_FATAL_FAILURE(restart_process_and_recover(kRestarted));
  EXPECT_FALSE(is_serving(kThird));
  EXPECT_EQ(read_version(kHolder), 1);
}

}  // namespace
}  // namespace widecore::replication
