#include "replication/catch_up/catch_up_service.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using testing::HasSubstr;

// The three nodes in "west" are the replicas. Those in "east" keep the metadata quorum.
class RebuildDuringRemovalTest : public SafetyFixture {
 protected:
  static constexpr size_t kIntactNode = 4;
  static constexpr size_t kDamagedNode = 5;
  static constexpr size_t kDeadNode = 6;
  static constexpr size_t kReplacement = 7;

  void SetUp() override {
    start_datacenters(4, 3, make_settings(0, 3));
    dead_id_ = get_node_id(kDeadNode);
  }

  // A broken link stands for a long copy.
  void start_stalled_replacement() {
    start_replacement(kDeadNode);
    simulation_.partition_machines(*machines_[kReplacement], *machines_[kIntactNode]);
    ASSERT_TRUE(simulation_.run_until([&] { return get_topology().is_moving_data(); }, 1min));
  }
  void wait_for_waiver(size_t index) {
    const auto& waivers = first_cores_[index]->recovery->get_context().state.waivers;
    const convergence::Exclusion removal{dead_id_, get_topology().transition->start_epoch};
    ASSERT_TRUE(simulation_.run_until([&] { return waivers.contains(removal); }, 1min));
    ASSERT_OK(run_on_node(index, 0,
                          [](auto& node) { return node.recovery->get_context().save_state(); }));
  }
  void cancel_replacement() {
    ASSERT_OK(execute_change(0, cluster::CancelTransition{get_topology().transition->start_epoch}));
  }
  // Only the dead node still has the writes afterwards.
  void lose_second_copy() {
    stop_node(kIntactNode);
    write_all_keys(1, kDamagedNode);
    simulation_.run_for(20s);
    machines_[kDeadNode]->cut_power();
    machines_[kDamagedNode]->cut_power();
    machines_[kDamagedNode]->get_disk().wipe_contents();
    start_node(kIntactNode);
    start_node(kDamagedNode);
    simulation_.run_for(20s);
  }
  bool has_marked_dead_node(size_t index) {
    return first_cores_[index]->coordinator->get_catch_up().needs_repair(dead_id_);
  }

  NodeId dead_id_ = 0;
};

TEST_F(RebuildDuringRemovalTest, StreamedRowsAreReadAfterACancellation) {
  stop_node(kDeadNode);
  // Each range with a row is large enough to be streamed as files.
  constexpr int kLargeKeyCount = 60;
  const ByteBuffer partition =
      storage::encode_changes({{.position = storage::make_row_position(0, 0),
                                .liveness = {1},
                                .value = std::string(8_KiB, 'x')}});
  for (int key = 0; key < kLargeKeyCount; ++key) {
    ASSERT_OK(write_partition(kIntactNode, key, partition));
  }
  compact_node(kIntactNode);
  simulation_.run_for(20s);
  start_stalled_replacement();
  machines_[kDamagedNode]->cut_power();
  machines_[kDamagedNode]->get_disk().wipe_contents();
  start_node(kDamagedNode);
  simulation_.run_for(30s);
  accept_data_loss(kDamagedNode);
  wait_for_recovery(kDamagedNode);
  cancel_replacement();
  stop_node(kIntactNode);
  start_node(kDeadNode);
  simulation_.run_for(5s);
  accept_data_loss(kDeadNode);  // Its only reachable witness has had an empty disk.
  wait_for_recovery(kDeadNode);
  simulation_.run_for(5s);
  for (int key = 0; key < kLargeKeyCount; ++key) {
    ASSERT_TRUE(read_partition(kDeadNode, key, ConsistencyLevel::quorum).value() ==
                partition.view())
        << "key " << key;
  }
}

TEST_F(RebuildDuringRemovalTest, RebuildWaitsIfOnlyTheDeadNodeMayHaveAWrite) {
  lose_second_copy();
  start_stalled_replacement();
  simulation_.run_for(30s);
  EXPECT_THAT(first_cores_[kDamagedNode]->recovery->get_status().wait_reason,
              HasSubstr("10.0.0.7:7000, which is being removed"));
  EXPECT_EQ(count_failed_reads(kDamagedNode, ConsistencyLevel::quorum, 1), kKeyCount);
  cancel_replacement();
  start_node(kDeadNode);
  for (const size_t index : {kDeadNode, kIntactNode}) confirm_disk_beside_empty_witness(index);
  wait_for_recovery(kDamagedNode);
  simulation_.run_for(20s);
  EXPECT_EQ(count_failed_reads(kDamagedNode, ConsistencyLevel::quorum, 1), 0);
}

TEST_F(RebuildDuringRemovalTest, ReplacementEndsOnlyWhenTheLossIsAccepted) {
  lose_second_copy();
  for (const size_t index : {kIntactNode, kDamagedNode}) confirm_disk(index);
  start_replacement(kDeadNode);
  simulation_.run_for(1min);
  ASSERT_THAT(describe_transition(), HasSubstr("too few replicas are intact"));
  accept_data_loss(kDamagedNode);
  wait_for_recovery(kReplacement);
}

TEST_F(RebuildDuringRemovalTest, CorruptBlockWithDeliveredRowsNeedsNoOperator) {
  write_all_keys(1, kDamagedNode);
  compact_node(kDamagedNode);
  stop_node(kDeadNode);
  corrupt_first_blocks(kDamagedNode);
  scrub_node(kDamagedNode);
  start_replacement(kDeadNode);
  for (const size_t index : {kReplacement, kDamagedNode}) {
    wait_for_recovery(index);
    expect_stored_keys(index, 1);
  }
}

TEST_F(RebuildDuringRemovalTest, RebuildFromAnIntactQuorumMarksTheDeadNode) {
  ASSERT_OK(alter_replication(make_settings(3, 3)));
  wait_for_transition();
  simulation_.run_for(30s);
  stop_node(kDeadNode);
  start_stalled_replacement();
  machines_[1]->cut_power();
  machines_[1]->get_disk().wipe_contents();
  start_node(1);
  wait_for_recovery(1);
  EXPECT_TRUE(has_marked_dead_node(1));
}

TEST_F(RebuildDuringRemovalTest, DamagedCursorFileMarksTheDeadNode) {
  stop_node(kDeadNode);
  write_all_keys(1, kDamagedNode);
  start_stalled_replacement();
  wait_for_waiver(kDamagedNode);
  machines_[kDamagedNode]->cut_power();
  machines_[kDamagedNode]->get_disk().corrupt_byte(get_cursor_path("/data/core0"), 14);
  start_node(kDamagedNode);
  wait_for_recovery(kDamagedNode);
  EXPECT_TRUE(has_marked_dead_node(kDamagedNode));
}

// Only the dead node has the last writes, and knows that the damaged one is rolled back.
class RollbackDuringRemovalTest : public RebuildDuringRemovalTest,
                                  public WithPositionFileParameter {
 protected:
  void SetUp() override {
    RebuildDuringRemovalTest::SetUp();
    write_all_keys(1, kDamagedNode);
    kill_node(kIntactNode);
    simulation_.run_for(20s);
    const auto old_disk = machines_[kDamagedNode]->get_disk().take_snapshot();
    write_all_keys(2, kDeadNode);
    simulation_.run_for(5s);
    machines_[kDeadNode]->cut_power();
    restore_disk(kDamagedNode, old_disk, GetParam());
    start_node(kIntactNode);
    start_node(kDamagedNode);
    simulation_.run_for(20s);
  }

  void expect_reads_to_fail() {
    for (const size_t index : {kDamagedNode, kIntactNode}) {
      EXPECT_EQ(count_failed_reads(index, ConsistencyLevel::quorum, 2), kKeyCount);
    }
  }
  void expect_reads_to_wait_for_dead_node() {
    simulation_.run_for(2s);
    EXPECT_THAT(first_cores_[kDamagedNode]->recovery->get_status().wait_reason,
                HasSubstr("10.0.0.7:7000 is down"));
    expect_reads_to_fail();
    start_node(kDeadNode);
    for (const size_t index : {kDeadNode, kDamagedNode, kIntactNode}) wait_for_recovery(index);
    EXPECT_EQ(count_failed_reads(kDamagedNode, ConsistencyLevel::quorum, 2), 0);
  }
};

TEST_P(RollbackDuringRemovalTest, NoReadBeforeOrAfterTheCancellationMissesAWrite) {
  start_stalled_replacement();
  machines_[kReplacement]->cut_power();
  simulation_.run_for(20s);
  EXPECT_THAT(first_cores_[kDamagedNode]->recovery->get_status().wait_reason,
              HasSubstr("is being removed"));
  expect_reads_to_fail();
  cancel_replacement();
  expect_reads_to_fail();
  expect_reads_to_wait_for_dead_node();
}

TEST_P(RollbackDuringRemovalTest, RestartsBeforeTheCancellationVerifyNoDisk) {
  start_stalled_replacement();
  machines_[kReplacement]->cut_power();
  for (const size_t index : {kDamagedNode, kIntactNode}) {
    simulation_.run_for(20s);
    kill_node(index);
    start_node(index);
    simulation_.run_for(20s);
    expect_reads_to_fail();
    stop_node(index);
    start_node(index);
  }
  simulation_.run_for(20s);
  cancel_replacement();
  expect_reads_to_wait_for_dead_node();
}

TEST_P(RollbackDuringRemovalTest, ReplacementEndsOnlyWhenTheLossIsAccepted) {
  start_replacement(kDeadNode);
  simulation_.run_for(1min);
  ASSERT_TRUE(get_topology().is_moving_data());
  expect_reads_to_fail();
  accept_data_loss(kDamagedNode);
  wait_for_recovery(kReplacement);
  wait_for_transition();
  // The replaced node is no longer a witness.
  simulation_.run_for(5s);
  stop_node(kReplacement);
  kill_node(kDamagedNode);
  start_node(kDamagedNode);
  wait_for_recovery(kDamagedNode);
}

INSTANTIATE_POSITION_FILE_TESTS(RollbackDuringRemovalTest);

using RestartDuringRemovalTest = SafetyFixture;

TEST_F(RestartDuringRemovalTest, SecondRestartNeedsNoOtherDatacenter) {
  // Node 6 is no replica. It stays up, so that three nodes reach each other.
  locations_.resize(3, {"east", "rack1"});
  locations_.resize(6, {"west", "rack1"});
  locations_.resize(7, {"north", "rack1"});
  replication_ = make_settings(3, 3);
  start_cluster(std::vector<uint32_t>(locations_.size(), 1));
  write_all_keys(1, 0);
  machines_[2]->cut_power();
  simulation_.run_for(20s);
  const size_t replacement = start_replacement(2);
  simulation_.partition_machines(*machines_[replacement], *machines_[1]);
  ASSERT_TRUE(simulation_.run_until([&] { return get_topology().is_moving_data(); }, 1min));
  simulation_.run_for(5s);
  machines_[replacement]->cut_power();
  for (const size_t index : {0, 1, 3, 4, 5, 6}) machines_[index]->cut_power();
  for (const size_t index : {0, 1, 3, 4, 5, 6}) start_node(index);
  simulation_.run_for(20s);
  ASSERT_EQ(count_failed_reads(0, ConsistencyLevel::local_quorum, 1), 0);
  for (const size_t index : {3, 4, 5}) machines_[index]->cut_power();
  simulation_.run_for(5s);
  kill_node(1);
  start_node(1);
  simulation_.run_for(20s);
  const int failure_count = count_failed_reads(0, ConsistencyLevel::local_quorum, 1);
  EXPECT_EQ(failure_count, 0);
}

}  // namespace
}  // namespace widecore::replication
