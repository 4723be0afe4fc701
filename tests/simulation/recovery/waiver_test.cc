// Restarts without a position file beside a replica that is suspended, or was when the node
// stopped.

#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using testing::HasSubstr;

// The three nodes in "west" are the replicas. Those in "east" keep the metadata quorum.
class WaiverTest : public SafetyFixture {
 protected:
  static constexpr size_t kThird = 4;
  static constexpr size_t kRebooted = 5;
  static constexpr size_t kAbsent = 6;

  void SetUp() override {
    start_datacenters(4, 3, make_settings(0, 3));
    write_all_keys(1, kThird);
    simulation_.run_for(5s);
  }

  void stop_until_suspended(size_t index) {
    const NodeId id = get_node_id(index);
    machines_[index]->cut_power();
    ASSERT_TRUE(simulation_.run_until([&] { return !get_topology().is_active(id); }, 1min));
    // The leader also replaces the node as a voter.
    simulation_.run_for(1min);
  }
  SimulatedDisk::Snapshot copy_disk() { return machines_[kRebooted]->get_disk().take_snapshot(); }
  void reboot_from_copy(const SimulatedDisk::Snapshot& snapshot) {
    machines_[kRebooted]->cut_power();
    machines_[kRebooted]->get_disk().restore_snapshot(snapshot);
    start_node(kRebooted);
  }
  // Afterwards only kAbsent has version 2 of key 0, and it is down.
  void write_and_roll_back(const SimulatedDisk::Snapshot& snapshot) {
    simulation_.isolate_machine(*machines_[kThird]);
    ASSERT_OK(write_partition(kAbsent, 0, make_partition(0, 2)));
    simulation_.reset_connections(*machines_[kAbsent], *machines_[kThird]);
    machines_[kAbsent]->cut_power();
    reboot_from_copy(snapshot);
    simulation_.heal_network();
  }
  void expect_wait_for_absent_node(bool is_witness_empty = false) {
    simulation_.run_for(2min);
    EXPECT_THAT(first_cores_[kRebooted]->recovery->get_status().wait_reason,
                HasSubstr("10.0.0.7:7000 is down"));
    EXPECT_FALSE(read_partition(kThird, 0, ConsistencyLevel::quorum));
    start_node(kAbsent);
    if (is_witness_empty) confirm_disk_beside_empty_witness(kAbsent);
    ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRebooted));
    EXPECT_TRUE(read_from_store(kRebooted, "0") == make_partition(0, 2));
  }
  void expect_service(int version) {
    ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRebooted));
    ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kThird));
    simulation_.run_for(5s);
    EXPECT_EQ(count_failed_reads(kRebooted, ConsistencyLevel::quorum, version), 0);
  }
};

TEST_F(WaiverTest, NodeRebootsRepeatedlyBesideASuspendedReplica) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  for (const int version : {2, 3}) {
    write_all_keys(version, kThird);
    reboot_from_copy(copy_disk());
    expect_service(version);
  }
}

TEST_F(WaiverTest, AllNodesRebootBesideASuspendedReplica) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  for (size_t index = 0; index < kAbsent; ++index) machines_[index]->cut_power();
  for (size_t index = 0; index < kAbsent; ++index) start_node(index);
  expect_service(1);
}

TEST_F(WaiverTest, WriteAfterTheWaiverSurvivesARollback) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  const auto snapshot = copy_disk();
  ASSERT_OK(write_partition(kThird, 0, make_partition(0, 2)));
  reboot_from_copy(snapshot);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRebooted));
  EXPECT_TRUE(read_from_store(kRebooted, "0") == make_partition(0, 2));
}

TEST_F(WaiverTest, WaiverEndsWithItsSuspension) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  const auto snapshot = copy_disk();
  start_node(kAbsent);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kAbsent));
  simulation_.run_for(5s);
  ASSERT_NO_FATAL_FAILURE(write_and_roll_back(snapshot));
  expect_wait_for_absent_node();
}

TEST_F(WaiverTest, UnverifiedDiskSavesNoWaiver) {
  ASSERT_NO_FATAL_FAILURE(write_and_roll_back(copy_disk()));
  simulation_.run_for(1min);
  ASSERT_FALSE(get_topology().suspensions.empty());
  reboot_from_copy(copy_disk());
  expect_wait_for_absent_node();
}

// The third node could still complete a write with the other two.
TEST_F(WaiverTest, NoWaiverIsSavedUntilEachActiveReplicaHasSavedTheSuspension) {
  machines_[kThird]->get_disk().get_options().write_error_probability = 1;
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  const auto& waivers = first_cores_[kRebooted]->recovery->get_context().state.waivers;
  EXPECT_TRUE(waivers.empty());
  machines_[kThird]->get_disk().get_options().write_error_probability = 0;
  EXPECT_TRUE(simulation_.run_until([&] { return !waivers.empty(); }, 1min));
}

TEST_F(WaiverTest, SuspendedNodeReturnsBesideAReplicaThatHasDeliveredItsWrites) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kRebooted));
  write_all_keys(2, kAbsent);
  machines_[kAbsent]->cut_power();
  start_node(kRebooted);
  expect_service(2);
}

TEST_F(WaiverTest, RebuiltReplicaRelaysDeliveredWrites) {
  machines_[kThird]->cut_power();
  machines_[kThird]->get_disk().wipe_contents();
  start_node(kThird);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kThird));
  simulation_.run_for(5s);
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kRebooted));
  write_all_keys(2, kAbsent);
  machines_[kAbsent]->cut_power();
  start_node(kRebooted);
  expect_service(2);
}

// The rebuild gives kThird the write without a log record, and it last observed kRebooted earlier.
TEST_F(WaiverTest, ReplicaThatWasRolledBackDuringTheSuspensionRelaysNoWrites) {
  const auto third_disk = machines_[kThird]->get_disk().take_snapshot();
  simulation_.run_for(5s);
  const auto rebooted_disk = copy_disk();
  ASSERT_OK(write_partition(kAbsent, 0, make_partition(0, 2), ConsistencyLevel::all));
  simulation_.run_for(5s);
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kRebooted));
  restore_disk(kThird, third_disk, /*keeps_position_file=*/true);
  start_node(kThird);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kThird));
  simulation_.run_for(20s);
  machines_[kAbsent]->cut_power();
  reboot_from_copy(rebooted_disk);
  simulation_.run_for(2min);
  EXPECT_FALSE(has_recovered(kRebooted));
}

TEST_F(WaiverTest, DeliveryEndsWithItsSuspension) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kRebooted));
  start_node(kRebooted);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRebooted));
  simulation_.run_for(5s);
  ASSERT_NO_FATAL_FAILURE(write_and_roll_back(copy_disk()));
  expect_wait_for_absent_node();
}

// Neither the disk from before the suspension nor the suspended node knows of it.
TEST_F(WaiverTest, StartOnAnOlderDiskAcknowledgesNoWriteThatTheWaiverHides) {
  const auto older_disk = copy_disk();
  const NodeId absent_id = get_node_id(kAbsent);
  simulation_.isolate_machine(*machines_[kAbsent]);
  simulation_.run_for(2min);
  ASSERT_FALSE(get_topology().is_active(absent_id));
  const auto disk_with_waiver = copy_disk();
  machines_[kRebooted]->cut_power();
  simulation_.heal_network();
  for (size_t index = 0; index < kRebooted; ++index) {
    simulation_.partition_machines(*machines_[index], *machines_[kAbsent]);
    simulation_.partition_machines(*machines_[index], *machines_[kRebooted]);
  }
  reboot_from_copy(older_disk);
  simulation_.run_for(20s);
  const bool is_acknowledged = write_partition(kAbsent, 0, make_partition(0, 2)).has_value();
  machines_[kAbsent]->cut_power();
  reboot_from_copy(disk_with_waiver);
  simulation_.heal_network();
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRebooted));
  EXPECT_FALSE(is_acknowledged);
}

TEST_F(WaiverTest, EmptyDiskIsRebuiltBesideASuspendedReplica) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  write_all_keys(2, kRebooted);
  machines_[kRebooted]->cut_power();
  machines_[kRebooted]->get_disk().wipe_contents();
  start_node(kRebooted);
  expect_service(2);
  expect_stored_keys(kRebooted, 2);
}

TEST_F(WaiverTest, SuspendedNodeReturnsAfterTheRebuildOfAWitness) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  write_all_keys(2, kRebooted);
  machines_[kRebooted]->cut_power();
  machines_[kRebooted]->get_disk().wipe_contents();
  start_node(kRebooted);
  expect_service(2);
  start_node(kAbsent);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kAbsent));
  EXPECT_EQ(count_failed_reads(kAbsent, ConsistencyLevel::quorum, 2), 0);
}

TEST_F(WaiverTest, CorruptBlockIsRebuiltBesideASuspendedReplica) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  compact_node(kRebooted);
  corrupt_first_blocks(kRebooted);
  scrub_node(kRebooted);
  simulation_.run_for(1s);
  expect_service(1);
  EXPECT_GT(read_metric(kRebooted, "widecore_recovery_rebuilt_spans_total"), 0);
  expect_stored_keys(kRebooted, 1);
}

TEST_F(WaiverTest, EmptyDiskWaitsForASuspendedReplicaThatMayHaveTheOnlyCopy) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  start_node(kAbsent);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kAbsent));
  simulation_.run_for(5s);
  ASSERT_NO_FATAL_FAILURE(write_and_roll_back(copy_disk()));
  machines_[kRebooted]->cut_power();
  machines_[kRebooted]->get_disk().wipe_contents();
  start_node(kRebooted);
  expect_wait_for_absent_node(/*is_witness_empty=*/true);
}

TEST_F(WaiverTest, WaitingNodeCoordinatesQuorumWrites) {
  machines_[kAbsent]->cut_power();
  reboot_from_copy(copy_disk());
  simulation_.run_for(1min);
  ASSERT_FALSE(has_recovered(kRebooted));
  EXPECT_OK(write_partition(kRebooted, 0, make_partition(0, 2)));
  EXPECT_FALSE(read_partition(kRebooted, 0, ConsistencyLevel::quorum));
}

// The empty successor runs where it cannot find the position file, as on another machine.
TEST_F(WaiverTest, PositionFileOfAReplacedMachineVerifiesNoDisk) {
  machines_[kAbsent]->kill_process();
  simulation_.run_for(90s);
  machines_[kRebooted]->kill_process();
  const auto snapshot = copy_disk();
  machines_[kRebooted]->get_disk().wipe_contents();
  const std::string runtime_directory = std::exchange(configuration_.runtime_directory, "/other");
  start_node(kRebooted);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRebooted));
  ASSERT_OK(write_partition(kThird, 0, make_partition(0, 2)));
  for (const size_t index : {kThird, kRebooted}) machines_[index]->kill_process();
  configuration_.runtime_directory = runtime_directory;
  machines_[kRebooted]->get_disk().restore_snapshot(snapshot);
  for (size_t index = 0; index < kThird; ++index) {
    simulation_.partition_machines(*machines_[index], *machines_[kRebooted]);
  }
  start_node(kAbsent);
  start_node(kRebooted);
  for (int attempt = 0; attempt < 600; ++attempt) {
    simulation_.run_for(100ms);
    if (is_serving(kAbsent)) ASSERT_FALSE(read_partition(kAbsent, 0, ConsistencyLevel::quorum));
  }
  start_node(kThird);
  simulation_.heal_network();
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRebooted));
  EXPECT_TRUE(read_from_store(kRebooted, "0") == make_partition(0, 2));
}

TEST_F(WaiverTest, RepairOutlastsASuspensionAndAResumption) {
  std::optional<Result<convergence::RepairSummary>> outcome;
  const auto repair_ring = [&]() -> Task<> {
    outcome = co_await nodes_[kThird]->get_repair_scheduler().synchronize_ring({});
  };
  run_on_node(kThird, 0, [&](auto&) { spawn(repair_ring()); });
  simulation_.run_for(100ms);
  ASSERT_OK(start_change(0, cluster::SuspendNodes{{get_node_id(kAbsent)}, get_topology().epoch}));
  ASSERT_FALSE(outcome);
  ASSERT_TRUE(simulation_.run_until([&] { return outcome.has_value(); }, 2min));
  EXPECT_OK(*outcome);
}

// kRebooted and kAbsent are the only replicas.
class TwoReplicaWaiverTest : public WaiverTest {
 protected:
  void SetUp() override {
    start_datacenters(5, 2, make_settings(0, 2));
    write_all_keys(1, kRebooted);
    simulation_.run_for(5s);
  }
};

TEST_F(TwoReplicaWaiverTest, NodeServesAfterARebootBesideTheSuspendedReplica) {
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  reboot_from_copy(copy_disk());
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kRebooted));
  EXPECT_EQ(count_failed_reads(kRebooted, ConsistencyLevel::one, 1), 0);
}

TEST_F(TwoReplicaWaiverTest, DiskFromBeforeTheWaiverServesNoReads) {
  const auto snapshot = copy_disk();
  ASSERT_OK(write_partition(kAbsent, 0, make_partition(0, 2)));
  ASSERT_NO_FATAL_FAILURE(stop_until_suspended(kAbsent));
  reboot_from_copy(snapshot);
  simulation_.run_for(2min);
  EXPECT_FALSE(read_partition(kRebooted, 0, ConsistencyLevel::one));
}

// A node joins beside a dead one, and does not complete its first comparison with kThird.
class NewPartnerWaiverTest : public SafetyFixture {
 protected:
  static constexpr size_t kThird = 4;
  static constexpr size_t kDead = 5;
  static constexpr size_t kJoined = 6;

  void SetUp() override {
    for (const char* rack : {"a", "b", "c", "a", "b", "c", "a"}) locations_.push_back({"dc", rack});
    replication_ = {ReplicationStrategy::network_topology, 0, {{"dc", 3}}};
    configuration_.replica_groupings = 0;
    start_cluster(std::vector<uint32_t>(kJoined, 1));
    write_all_keys(1);
    simulation_.run_for(5s);
    disable_mark_repair(kThird);
  }

  void stop_until_suspended() {
    machines_[kDead]->cut_power();
    simulation_.run_for(90s);
  }
  // With `is_delayed`, kThird has marked the node before that asks for a delivery.
  void join_node(bool is_delayed) {
    add_node();
    if (is_delayed) simulation_.partition_machines(*machines_[kJoined], *machines_[kThird]);
    ASSERT_TRUE(
        simulation_.run_until([&] { return first_cores_[kJoined]->topology != nullptr; }, 1min));
    disable_mark_repair(kJoined);
    simulation_.run_for(10s);
    simulation_.heal_network();
    ASSERT_NO_FATAL_FAILURE(wait_for_recovery(kJoined));
    simulation_.run_for(30s);
  }
  void rebuild_node(size_t index) {
    machines_[index]->cut_power();
    machines_[index]->get_disk().wipe_contents();
    start_node(index);
    wait_for_recovery(index);
  }
};

TEST_F(NewPartnerWaiverTest, ThirdReplicaIsRebuilt) {
  stop_until_suspended();
  ASSERT_NO_FATAL_FAILURE(join_node(/*is_delayed=*/true));
  ASSERT_NO_FATAL_FAILURE(rebuild_node(kThird));
  expect_stored_keys(kThird, 1);
}

TEST_F(NewPartnerWaiverTest, JoinedNodeIsRebuilt) {
  stop_until_suspended();
  ASSERT_NO_FATAL_FAILURE(join_node(/*is_delayed=*/true));
  ASSERT_NO_FATAL_FAILURE(rebuild_node(kJoined));
  expect_stored_keys(kJoined, 1);
}

TEST_F(NewPartnerWaiverTest, ThirdReplicaIsRebuiltIfTheNodeDiesAfterTheJoin) {
  disable_mark_repair(kDead);
  ASSERT_NO_FATAL_FAILURE(join_node(/*is_delayed=*/false));
  stop_until_suspended();
  ASSERT_NO_FATAL_FAILURE(rebuild_node(kThird));
  expect_stored_keys(kThird, 1);
}

// The nodes that give up ranges lack the writes, as after a dropped backlog.
TEST_F(NewPartnerWaiverTest, JoinedNodeCopiesTheWritesThatItsPredecessorLacks) {
  std::vector<int> keys;
  for (int key = 0; key < kKeyCount; ++key) {
    const std::string key_bytes = std::to_string(key);
    if (!is_replica(kThird, key_bytes) || !is_replica(kDead, key_bytes)) continue;
    for (const size_t index : {kThird, kDead}) {
      write_to_store(index, key_bytes, make_partition(key, 2));
    }
    keys.push_back(key);
  }
  for (const NodeId predecessor : {get_node_id(0), get_node_id(3)}) {
    run_on_node(kThird, 0, [&](auto& node) { node.coordinator->request_repair(predecessor); });
  }
  stop_until_suspended();
  ASSERT_NO_FATAL_FAILURE(join_node(/*is_delayed=*/false));
  machines_[kThird]->cut_power();
  machines_[kThird]->get_disk().wipe_contents();
  start_node(kThird);
  simulation_.run_for(1min);
  // The other ranges of kThird wait for the dead node.
  std::erase_if(keys, [this](int key) { return !is_replica(kJoined, std::to_string(key)); });
  ASSERT_FALSE(keys.empty());
  for (const int key : keys) {
    const Result<std::string> partition = read_partition(kJoined, key, ConsistencyLevel::quorum);
    ASSERT_OK(partition);
    ASSERT_TRUE(*partition == make_partition(key, 2)) << "key " << key;
  }
}

}  // namespace
}  // namespace widecore::replication
