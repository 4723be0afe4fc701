// No range is handed over before a quorum of its new replicas has every acknowledged write.

#include "cluster/membership/start_progress.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using testing::HasSubstr;

// The leaving and the gaining node share a rack. The nodes in "west" keep the metadata quorum.
class SuspendedGainerTest : public SafetyFixture {
 protected:
  static constexpr size_t kStaleNode = 1;
  static constexpr size_t kGainingNode = 2;
  static constexpr size_t kLeavingNode = 3;

  void start_with_data() {
    locations_ = {{"east", "a"}, {"east", "b"}, {"east", "c"}, {"east", "c"}};
    start_datacenters(4, 3, make_settings(3, 0));
    write_all_keys(1);
    for (int key = 0; key < kKeyCount; ++key) {
      if (is_replica(kLeavingNode, std::to_string(key))) moving_keys_.push_back(key);
    }
  }
  void start_decommission() {
    ASSERT_OK(start_change(0, cluster::DecommissionNode{get_node_id(kLeavingNode)}));
  }
  // Counts the moving keys that the node lacks at the moment when the handover ends.
  ptrdiff_t count_missing_keys_after_handover(size_t index) {
    const Duration deadline = simulation_.get_elapsed_time() + 2min;
    while (get_topology().is_moving_data() && simulation_.get_elapsed_time() < deadline) {
      simulation_.run_for(1ms);
    }
    EXPECT_FALSE(get_topology().is_moving_data()) << describe_transition();
    simulation_.isolate_machine(*machines_[index]);
    return std::ranges::count_if(moving_keys_, [&](int key) {
      return read_from_store(index, std::to_string(key)) != make_partition(key, 2);
    });
  }

  std::vector<int> moving_keys_;
};

TEST_F(SuspendedGainerTest, HandoverWaitsForTheCopyOfAResumedNode) {
  start_with_data();
  for (const size_t index : {0, 2, 3}) {
    simulation_.partition_machines(*machines_[kStaleNode], *machines_[index]);
  }
  write_all_keys(2);
  simulation_.run_for(20s);
  kill_node(kGainingNode);
  start_decommission();
  simulation_.run_for(30s);
  ASSERT_THAT(describe_transition(), HasSubstr("handing ranges over"));
  stop_node(kStaleNode);
  simulation_.run_for(8s);
  machines_[kGainingNode]->get_disk().get_options().max_latency = 100ms;
  start_node(kGainingNode);
  EXPECT_EQ(count_missing_keys_after_handover(kGainingNode), 0);
}

TEST_F(SuspendedGainerTest, HandoverRepairsADroppedBacklog) {
  configuration_.max_backlog_size = {64_KiB};
  start_with_data();
  for (const size_t index : {0, 2, 3}) disable_mark_repair(index);
  simulation_.isolate_machine(*machines_[kStaleNode]);
  write_all_keys(2);
  simulation_.run_for(20s);
  ASSERT_GT(read_metric(kLeavingNode, "widecore_catch_up_dropped_records_total"), 0);
  stop_node(kGainingNode);
  simulation_.heal_network();
  simulation_.run_for(10s);
  start_decommission();
  EXPECT_EQ(count_missing_keys_after_handover(kStaleNode), 0);
}

TEST_F(SuspendedGainerTest, HandoverRepairsTheRowsOfAnEarlierCopy) {
  start_with_data();
  disable_mark_repair(kLeavingNode);
  for (const int key : moving_keys_) {
    write_to_store(kLeavingNode, std::to_string(key), make_partition(key, 2));
  }
  const NodeId stale_id = get_node_id(kStaleNode);
  run_on_node(kLeavingNode, 0, [&](auto& node) { node.coordinator->request_repair(stale_id); });
  stop_node(kGainingNode);
  start_decommission();
  EXPECT_EQ(count_missing_keys_after_handover(kStaleNode), 0);
}

using SourceQuorumTest = SafetyFixture;

// Each write is on one node in "east" and on node 4.
TEST_F(SourceQuorumTest, DeadAndSuspendedReplicasOfTwoDatacentersCountTogether) {
  start_datacenters(3, 2, make_settings(1, 2));
  const NodeId dead_id = get_node_id(2);
  kill_node(3);
  write_all_keys(1);
  stop_node(2);
  kill_node(4);
  start_node(3);
  simulation_.run_for(20s);
  ASSERT_EQ(get_error_code(execute_change(0, cluster::RemoveNodes{{dead_id}})),
            ErrorCode::unavailable);

  const size_t replacement = start_replacement(2);
  simulation_.run_for(1min);
  EXPECT_THAT(describe_transition(), HasSubstr("10.0.0.5:7000"));
  EXPECT_GT(count_failed_reads(0, ConsistencyLevel::quorum, 1), 0);
  start_node(4);
  wait_for_recovery(replacement);
  expect_stored_keys(replacement, 1);
}

// A QUORUM write may be on the three replicas in "east" alone, and one of two is no quorum.
TEST_F(SourceQuorumTest, LowerFactorWaitsForAReplicaOfAnotherDatacenter) {
  start_datacenters(3, 2, make_settings(3, 2));
  stop_node(4);
  write_all_keys(1);
  ASSERT_OK(alter_replication(make_settings(0, 2)));
  simulation_.run_for(30s);
  EXPECT_THAT(describe_transition(), HasSubstr("would not be on a quorum"));
  start_node(4);
  wait_for_transition();
  expect_stored_keys(4, 1);
}

class OnlyReplicaTest : public SafetyFixture {
 protected:
  void SetUp() override {
    start_datacenters(3, 0, {.replication_factor = 1});
    write_all_keys(1);
    compact_node(2);
    stop_node(2);
  }
  void restart_with_empty_disk() {
    machines_[2]->get_disk().wipe_contents();
    restart_with_forced_takeover(2);
  }
  void expect_wait_for_accepted_loss() {
    simulation_.run_for(1min);
    EXPECT_GT(count_failed_reads(0, ConsistencyLevel::all, 1), 0);
    ASSERT_THAT(describe_transition(), HasSubstr("10.0.0.3:7000"));
    EXPECT_THAT(first_cores_[2]->recovery->get_status().wait_reason, HasSubstr("accept-data-loss"));
    accept_data_loss(2);
    wait_for_transition();
  }
};

TEST_F(OnlyReplicaTest, JoinDoesNotHideALostRange) {
  restart_with_empty_disk();
  locations_.push_back(locations_[0]);
  add_node();
  expect_wait_for_accepted_loss();
}

TEST_F(OnlyReplicaTest, HigherFactorDoesNotHideALostRange) {
  restart_with_empty_disk();
  ASSERT_OK(alter_replication({.replication_factor = 3}));
  expect_wait_for_accepted_loss();
}

TEST_F(OnlyReplicaTest, DecommissionDoesNotSkipACorruptBlock) {
  corrupt_first_blocks(2);
  restart_node(2);
  ASSERT_OK(start_change(0, cluster::DecommissionNode{get_node_id(2)}));
  expect_wait_for_accepted_loss();
}

TEST_F(OnlyReplicaTest, HandoverKeepsTheRangeOfANodeThatLostItsCopy) {
  restart_node(2);
  locations_.push_back(locations_[0]);
  const size_t joining = add_node();
  const auto is_handing_over = [this] {
    const std::optional<cluster::Transition>& transition = get_topology().transition;
    return transition && transition->stage == cluster::TransitionStage::handover;
  };
  const Duration deadline = simulation_.get_elapsed_time() + 1min;
  while (!is_handing_over()) {
    ASSERT_LT(simulation_.get_elapsed_time(), deadline);
    simulation_.run_for(50us);
  }
  machines_[joining]->cut_power();
  machines_[joining]->get_disk().wipe_contents();
  start_node(joining);
  simulation_.run_for(5s);
  machines_[joining]->get_disk().get_options().max_latency = 100ms;
  ASSERT_TRUE(first_cores_[joining]->cluster->get_start_progress().force_takeover());
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(joining));
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::all, 1), 0);
}

}  // namespace
}  // namespace widecore::replication
