#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/messages.h"
#include "model/partition_format.h"
#include "replication/coordinator.h"
#include "replication/messages/messages.h"
#include "rpc/rpc_service.h"
#include "simulation/fixtures/topology_fixture.h"

namespace widecore::replication {
namespace {

using cluster::MemberState;
using testing::HasSubstr;

class MembershipTest : public TopologyFixture {
 protected:
  void start_with_data(size_t node_count) {
    start_cluster(std::vector<uint32_t>(node_count, 1));
    write_all_keys(1);
    for (size_t index = 0; index < node_count; ++index) compact_node(index);
  }

  // Reads through `indexes` until `is_finished`. A read may fail, but must not be wrong.
  void read_until(const std::function<bool()>& is_finished, const std::vector<size_t>& indexes,
                  ConsistencyLevel consistency, int version) {
    const Duration deadline = simulation_.get_elapsed_time() + 2min;
    for (int step = 0; !is_finished(); ++step) {
      ASSERT_LT(simulation_.get_elapsed_time(), deadline) << describe_transition();
      for (const size_t index : indexes) {
        if (!is_serving(index)) continue;
        const int key = step % kKeyCount;
        const Result<std::string> partition = read_partition(index, key, consistency);
        if (!partition) read_errors_.push_back(partition.error().message);
        ASSERT_TRUE(!partition || *partition == make_partition(key, version))
            << "node " << index << ", key " << key;
      }
      simulation_.run_for(2ms);
    }
  }

  void read_until_transition_ends(ConsistencyLevel consistency, int version) {
    read_until([this] { return !get_topology().transition; }, {0, 1}, consistency, version);
  }
  void slow_down_disks() {
    for (SimulatedMachine* machine : machines_)
      machine->get_disk().get_options().max_latency = 20ms;
  }
  size_t find_leader() {
    size_t index = 0;
    while (run_on_node(index, 0,
                       [](auto&) { return get_metric_value("widecore_metadata_leader"); }) == 0) {
      index = (index + 1) % nodes_.size();
    }
    return index;
  }

  std::vector<std::string> read_errors_;
};

TEST_F(MembershipTest, ThreeEmptyNodesJoinTogetherWithoutAnEmptyRead) {
  start_with_data(3);
  for (int count = 0; count < 3; ++count) {
    machines_[add_node()]->get_disk().get_options().max_latency = 20ms;
    simulation_.run_for(300ms);
  }
  ptrdiff_t max_joining_count = 0;
  const auto have_all_joined = [&] {
    max_joining_count = std::max(
        max_joining_count,
        std::ranges::count(get_topology().nodes, MemberState::joining, &cluster::NodeInfo::state));
    return is_serving(3) && is_serving(4) && is_serving(5) && !get_topology().transition;
  };
  read_until(have_all_joined, {0, 1, 2, 3, 4, 5}, ConsistencyLevel::one, 1);
  EXPECT_EQ(max_joining_count, 3);
  EXPECT_THAT(read_errors_, testing::IsEmpty());
  for (size_t index = 0; index < nodes_.size(); ++index) expect_stored_keys(index, 1);
}

TEST_F(MembershipTest, NodeThatWasDownCopiesTheRangesThatItGained) {
  start_with_data(5);
  stop_node(3);
  ASSERT_OK(execute_change(4, cluster::DecommissionNode{get_node_id(4)}));
  EXPECT_EQ(get_topology().suspensions.size(), 1);
  start_node(3);
  read_until([&] { return has_recovered(3); }, {0, 3}, ConsistencyLevel::one, 1);
  EXPECT_TRUE(get_topology().suspensions.empty());
  expect_stored_keys(3, 1);
}

TEST_F(MembershipTest, DecommissionDoesNotLeaveARangeOnOneOfTwoReplicas) {
  configuration_.replica_groupings = 0;  // With groups, node 3 gains no range from node 4.
  replication_.replication_factor = 2;
  start_with_data(5);
  const cluster::DecommissionNode decommission{get_node_id(4)};
  stop_node(3);
  const Result<> refusal = execute_change(4, decommission);
  ASSERT_EQ(get_error_code(refusal), ErrorCode::unavailable);
  EXPECT_THAT(refusal.error().message, HasSubstr("would not be on a quorum"));

  ASSERT_OK(start_change(0, decommission));
  simulation_.run_for(20s);
  EXPECT_THAT(describe_transition(), HasSubstr("would not be on a quorum"));
  start_node(3);
  read_until_transition_ends(ConsistencyLevel::one, 1);
  for (size_t index = 0; index < 4; ++index) expect_stored_keys(index, 1);
}

TEST_F(MembershipTest, IsolatedNodeCannotUseItsOutdatedPlacement) {
  start_with_data(5);
  const NodeId isolated_id = get_node_id(3);
  simulation_.isolate_machine(*machines_[3]);
  simulation_.run_for(10s);
  ASSERT_OK(execute_change(4, cluster::DecommissionNode{get_node_id(4)}));
  ASSERT_FALSE(get_topology().is_active(isolated_id));
  write_all_keys(2);
  simulation_.heal_network();
  read_until([&] { return get_topology().is_active(isolated_id) && has_recovered(3); }, {3},
             ConsistencyLevel::quorum, 2);
  simulation_.run_for(10s);
  expect_stored_keys(3, 2);
}

// The writes name only the old replicas, and arrive after those have compared with the new ones.
TEST_F(MembershipTest, WritesThatASuspendedNodeReplaysReachTheNewReplicas) {
  start_with_data(5);
  const NodeId suspended_id = get_node_id(3);
  // The roles of nodes 0 to 2 follow from the placement of a key that nodes 3 and 4 share.
  std::string moved_key;
  for (int key = 0; key < kKeyCount && moved_key.empty(); ++key) {
    const std::string key_bytes = std::to_string(key);
    if (is_replica(3, key_bytes) && is_replica(4, key_bytes)) moved_key = key_bytes;
  }
  ASSERT_FALSE(moved_key.empty());
  size_t old_replica = 0;
  while (!is_replica(old_replica, moved_key)) ++old_replica;
  simulation_.isolate_machine(*machines_[3]);
  for (int key = 0; key < kKeyCount; ++key) {
    if (!is_replica(3, std::to_string(key))) continue;
    ASSERT_OK(write_partition(3, key, make_partition(key, 2), ConsistencyLevel::one));
  }
  simulation_.run_for(10s);
  ASSERT_OK(execute_change(4, cluster::DecommissionNode{get_node_id(4)}));
  simulation_.run_for(20s);
  size_t new_replica = 0;
  while (new_replica == old_replica || !is_replica(new_replica, moved_key)) ++new_replica;
  ASSERT_LT(new_replica, 3);
  simulation_.heal_network();
  simulation_.partition_machines(*machines_[new_replica], *machines_[3]);
  ASSERT_TRUE(simulation_.run_until([&] { return get_topology().is_active(suspended_id); }, 1min));
  simulation_.run_for(30s);
  int shared_key_count = 0;
  for (int key = 0; key < kKeyCount; ++key) {
    const std::string key_bytes = std::to_string(key);
    if (!is_replica(new_replica, key_bytes) ||
        read_from_store(old_replica, key_bytes) != make_partition(key, 2))
      continue;
    ++shared_key_count;
    ASSERT_TRUE(read_from_store(new_replica, key_bytes) == make_partition(key, 2)) << "key " << key;
  }
  EXPECT_GT(shared_key_count, 0);
}

TEST_F(MembershipTest, DeadNodeIsReplacedWhileAnotherReplicaIsDown) {
  start_with_data(6);
  change_replication_factor(5);
  stop_node(4);
  stop_node(5);
  write_all_keys(2);
  const size_t replacement = add_node(2, 5);
  read_until([&] { return is_serving(replacement); }, {0}, ConsistencyLevel::quorum, 2);
  EXPECT_THAT(read_errors_, testing::IsEmpty());
  expect_stored_keys(replacement, 2);
}

TEST_F(MembershipTest, WritesSucceedWhileTheReplacementIsDown) {
  start_with_data(3);
  stop_node(2);
  const size_t replacement = add_node(1, 2);
  ASSERT_TRUE(simulation_.run_until([&] { return get_topology().is_moving_data(); }, 1min));
  machines_[replacement]->cut_power();
  simulation_.run_for(10s);
  write_all_keys(2);
  EXPECT_THAT(describe_transition(), HasSubstr("is down, and is needed because it is joining"));
  start_node(replacement);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(replacement); }, 1min));
  expect_stored_keys(replacement, 2);
}

TEST_F(MembershipTest, JoinWaitsForANodeThatGivesUpARangeUntilThatIsRemoved) {
  start_with_data(4);
  const NodeId dead_id = get_node_id(3);
  stop_node(3);
  const size_t joining = add_node();
  simulation_.run_for(20s);
  EXPECT_THAT(describe_transition(), HasSubstr("is needed because it gives up a range"));
  ASSERT_OK(execute_change(0, cluster::RemoveNodes{{dead_id}}));
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(joining); }, 1min));
  for (const size_t index : {size_t{0}, size_t{1}, size_t{2}, joining})
    expect_stored_keys(index, 1);
}

TEST_F(MembershipTest, RestartDoesNotWaitForTheRepairOfACopiedRange) {
  start_with_data(3);
  simulation_.run_for(5s);
  const NodeId restarted_id = get_node_id(2);
  stop_node(2);
  run_on_node(0, 0, [&](auto& node) { node.coordinator->request_repair(restarted_id); });
  simulation_.run_for(5s);
  restart_node(2);
  EXPECT_TRUE(has_recovered(2));
  EXPECT_GT(read_metric(0, "widecore_repair_compared_bytes_total"), 0);
  EXPECT_EQ(read_metric(2, "widecore_repair_compared_bytes_total"), 0);
}

TEST_F(MembershipTest, RefusesWhatWouldLoseDataOrAQuorum) {
  start_with_data(6);
  const NodeId first_dead = get_node_id(4);
  const NodeId second_dead = get_node_id(5);
  stop_node(4);
  stop_node(5);
  const auto get_refusal = [&](cluster::TopologyChange change) {
    const Result<> outcome = execute_change(1, std::move(change));
    return outcome ? "" : outcome.error().message;
  };
  EXPECT_THAT(get_refusal(cluster::RemoveNodes{{first_dead, second_dead}}),
              HasSubstr("may exist only on the dead nodes"));
  EXPECT_THAT(get_refusal(cluster::RemoveNodes{{first_dead}}), HasSubstr("too few other replicas"));
  EXPECT_THAT(get_refusal(cluster::DecommissionNode{get_node_id(1)}),
              HasSubstr("too few other replicas"));
  EXPECT_FALSE(get_topology().transition);
}

TEST_F(MembershipTest, NodeWithoutALinkToTheLeaderRunsACommandAndPassesTheStages) {
  locations_.resize(4, {"east", "rack1"});
  locations_.emplace_back("west", "rack1");
  replication_ = {ReplicationStrategy::network_topology, 0, {{"east", 3}}};
  start_with_data(5);
  const size_t leader = find_leader();
  ASSERT_LT(leader, 3);
  simulation_.partition_machines(*machines_[leader], *machines_[4]);
  simulation_.run_for(5s);
  ASSERT_OK(start_change(4, cluster::DecommissionNode{get_node_id(3)}));
  read_until([&] { return get_topology().count_participants() == 4; }, {0},
             ConsistencyLevel::quorum, 1);
  EXPECT_EQ(find_leader(), leader);
  for (const size_t index : {0, 1, 2}) expect_stored_keys(index, 1);
}

TEST_F(MembershipTest, HandoverNamesTheReplicaThatLacksWrites) {
  start_with_data(3);
  simulation_.partition_machines(*machines_[1], *machines_[2]);
  write_all_keys(2, 1);
  const size_t joining = add_node();
  simulation_.run_for(30s);
  EXPECT_THAT(describe_transition(), HasSubstr("it holds writes that 10.0.0.3:7000 lacks"));
  simulation_.heal_network();
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(joining); }, 1min));
  simulation_.run_for(10s);
  for (size_t index = 0; index < nodes_.size(); ++index) expect_stored_keys(index, 2);
}

constexpr std::pair<size_t, size_t> kLinksOfFourNodes[] = {{0, 1}, {0, 2}, {0, 3},
                                                           {1, 2}, {1, 3}, {2, 3}};

enum class MovingOperation : uint8_t { decommission, higher_factor, lower_factor };

// The parameters are the operation, and the indexes of two of four nodes that cannot communicate.
class BrokenLinkTest
    : public MembershipTest,
      public testing::WithParamInterface<std::tuple<MovingOperation, std::pair<size_t, size_t>>> {
 protected:
  Result<> start_operation() {
    const MovingOperation operation = std::get<0>(GetParam());
    if (operation == MovingOperation::decommission) {
      return start_change(0, cluster::DecommissionNode{get_node_id(3)});
    }
    return alter_replication(
        {.replication_factor = operation == MovingOperation::higher_factor ? 4U : 2U});
  }
};

TEST_P(BrokenLinkTest, TransitionNamesTheLinkCanBeCancelledAndResumesAfterHealing) {
  const auto [first, second] = std::get<1>(GetParam());
  start_with_data(4);
  simulation_.partition_machines(*machines_[first], *machines_[second]);
  write_all_keys(2, first);
  const auto start_and_expect_stall = [&] {
    ASSERT_OK(start_operation());
    simulation_.run_for(40s);
    EXPECT_THAT(describe_transition(),
                testing::AllOf(HasSubstr(fmt::format("10.0.0.{}:7000", first + 1)),
                               HasSubstr(fmt::format("10.0.0.{}:7000", second + 1))));
  };
  start_and_expect_stall();
  ASSERT_OK(
      execute_change(first, cluster::CancelTransition{get_topology().transition->start_epoch}));
  read_until_transition_ends(ConsistencyLevel::quorum, 2);
  EXPECT_EQ(get_topology().count_participants(), 4);

  write_all_keys(3, first);
  start_and_expect_stall();
  simulation_.heal_network();
  read_until_transition_ends(ConsistencyLevel::quorum, 3);
  EXPECT_THAT(read_errors_, testing::IsEmpty());
  simulation_.run_for(10s);
  for (const size_t index : {0, 1, 2}) expect_stored_keys(index, 3);
}

INSTANTIATE_TEST_SUITE_P(Links, BrokenLinkTest,
                         testing::Combine(testing::Values(MovingOperation::decommission,
                                                          MovingOperation::higher_factor,
                                                          MovingOperation::lower_factor),
                                          testing::ValuesIn(kLinksOfFourNodes)));

// Known issues: one fault stalls a join, although every range has a working quorum.
class StalledJoinTest : public MembershipTest {
 protected:
  void expect_stalled_join() {
    const size_t joining = add_node();
    ASSERT_TRUE(simulation_.run_until([&] { return get_topology().transition.has_value(); }, 1min));
    const bool has_joined = simulation_.run_until(
        [&] { return is_serving(joining) && !get_topology().transition; }, 2min);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_joined), "has_joined");
  }
};

TEST_F(StalledJoinTest, LinkBetweenTwoReplicasIsBroken) {
  start_with_data(3);
  simulation_.partition_machines(*machines_[1], *machines_[2]);
  write_all_keys(2, 1);
  expect_stalled_join();
}

TEST_F(StalledJoinTest, NodeThatGivesUpARangeIsDown) {
  start_with_data(4);
  stop_node(3);
  expect_stalled_join();
}

TEST_F(StalledJoinTest, DiskOfAReplicaIsFull) {
  start_with_data(3);
  SimulatedDisk& disk = machines_[2]->get_disk();
  disk.get_options().capacity_bytes = 0;
  disk.get_options().is_copy_on_write = true;
  write_all_keys(2);
  ASSERT_TRUE(machines_[2]->is_running());
  expect_stalled_join();
}

TEST_F(StalledJoinTest, RepairProceeds) {
  start_with_data(3);
  simulation_.partition_machines(*machines_[1], *machines_[2]);
  write_all_keys(2, 1);
  expect_stalled_join();
  write_to_store(0, "unreplicated", make_partition(0, 3));
  ASSERT_OK(synchronize_ring(0));
  ASSERT_TRUE(get_topology().transition);
  simulation_.heal_network();
  ASSERT_TRUE(simulation_.run_until([&] { return !get_topology().transition; }, 2min));
  for (size_t index = 0; index < 4; ++index) {
    if (is_replica(index, "unreplicated")) {
      EXPECT_EQ(read_from_store(index, "unreplicated"), make_partition(0, 3)) << index;
    }
  }
}

TEST_F(MembershipTest, RepairCoversRangesThatAreBeingCopied) {
  start_with_data(3);
  const size_t joining = add_node();
  const auto is_copying = [&] {
    const auto transition = get_topology().transition;
    return transition && transition->stage == cluster::TransitionStage::copy;
  };
  ASSERT_TRUE(simulation_.run_until(is_copying, 1min));
  // A disk that is slow earlier would delay the start, so that the node counts as down.
  const NodeId joining_id = get_topology().nodes.back().id;
  ASSERT_TRUE(simulation_.run_until(
      [&] { return first_cores_[0]->cluster->is_node_up(joining_id); }, 1min));
  DiskOptions& disk = machines_[joining]->get_disk().get_options();
  const DiskOptions original_disk = disk;
  disk.min_latency = disk.max_latency = 500ms;
  simulation_.run_for(1s);
  for (int key = 0; key < kKeyCount; ++key) {
    write_to_store(key % 3, std::to_string(key), make_partition(key, 2));
  }
  ASSERT_TRUE(is_copying());
  ASSERT_OK(synchronize_ring(0));
  ASSERT_TRUE(is_copying());
  disk = original_disk;
  ASSERT_TRUE(simulation_.run_until([&] { return !get_topology().transition; }, 5min));
  for (size_t index = 0; index < nodes_.size(); ++index) expect_stored_keys(index, 2);
}

TEST_F(MembershipTest, RepairThatStartsDuringTheHandoverSucceeds) {
  start_with_data(3);
  const size_t joining = add_node();
  const auto is_in_handover = [&] {
    const auto transition = get_topology().transition;
    return transition && transition->stage == cluster::TransitionStage::handover;
  };
  ASSERT_TRUE(simulation_.run_until([&] { return get_topology().nodes.size() > joining; }, 1min));
  const NodeId joining_id = get_topology().nodes.back().id;
  // The delay makes each stage last longer than the failure detector needs to mark the node up.
  for (size_t index = 0; index < joining; ++index) {
    simulation_.set_link_delay(*machines_[joining], *machines_[index], 100ms);
  }
  ASSERT_TRUE(simulation_.run_until(
      [&] { return is_in_handover() && first_cores_[0]->cluster->is_node_up(joining_id); }, 5min));
  EXPECT_OK(synchronize_ring(0));
}

// A known issue: a start must save its boot, and even the reserve of that file needs new blocks.
TEST_F(MembershipTest, KnownIssueFullCopyOnWriteDiskPreventsAStart) {
  start_with_data(3);
  stop_node(2);
  DiskOptions& options = machines_[2]->get_disk().get_options();
  options.capacity_bytes = 0;
  options.is_copy_on_write = true;
  start_node(2);
  simulation_.run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(machines_[2]->is_running()), "is_running");
}

// The broken link between nodes 1 and 2 keeps the join of node 3 in its handover.
class HandoverTest : public MembershipTest {
 protected:
  void SetUp() override {
    start_with_data(3);
    simulation_.partition_machines(*machines_[1], *machines_[2]);
    write_all_keys(2, 1);
    add_node();
    simulation_.run_for(30s);
    ASSERT_THAT(describe_transition(), HasSubstr("handing ranges over"));
  }
};

TEST_F(HandoverTest, ReadRepairReachesTheReplicasThatWereNotRead) {
  std::vector<int> keys;
  for (int key = 0; key < 50; ++key) {
    const auto replicas = get_metadata()->find_replica_map("ks")->list_joint_replicas(
        compute_token(std::to_string(key)));
    if (replicas.size() == 4) keys.push_back(key);
  }
  ASSERT_FALSE(keys.empty());
  simulation_.isolate_machine(*machines_[3]);
  simulation_.run_for(20s);
  for (const int key : keys) {
    write_to_store(0, std::to_string(key), make_partition(key, 3));
    ASSERT_OK(read_partition(0, key, ConsistencyLevel::quorum, /*bypasses_cache=*/true));
  }
  simulation_.heal_network();
  simulation_.partition_machines(*machines_[1], *machines_[2]);
  simulation_.run_for(20s);
  for (const int key : keys) {
    EXPECT_TRUE(read_from_store(3, std::to_string(key)) == make_partition(key, 3)) << "key " << key;
  }
}

// An old replica may still receive writes that do not name the new one.
TEST_F(HandoverTest, NewReplicaIsComparedOnlyAfterIt) {
  constexpr std::string_view kMarkCount = "widecore_catch_up_peers_needing_repair";
  EXPECT_EQ(read_metric(2, kMarkCount), 1);
  EXPECT_EQ(read_metric(3, kMarkCount), 3);
  simulation_.heal_network();
  simulation_.run_for(30s);
  EXPECT_EQ(read_metric({}, kMarkCount), 0);
}

TEST_F(HandoverTest, ReadsAreTrackedAndSurviveAnIsolatedReplica) {
  const auto read_all_keys = [this] {
    for (int key = 0; key < kKeyCount; ++key) {
      const Result<std::string> partition = read_partition(0, key, ConsistencyLevel::quorum);
      ASSERT_OK(partition);
      ASSERT_TRUE(*partition == make_partition(key, 2)) << "key " << key;
    }
  };
  const auto count_tracked_reads = [this] {
    return read_metric(0, "widecore_coordinator_reads_total", {{"protocol", "tracked_local"}}) +
           read_metric(0, "widecore_coordinator_reads_total", {{"protocol", "tracked_remote"}});
  };
  read_all_keys();
  // Node 0 keeps three quarters of its ranges, and one quarter does not move.
  EXPECT_GT(count_tracked_reads(), kKeyCount * 0.6);
  simulation_.isolate_machine(*machines_[2]);
  read_all_keys();
  EXPECT_FALSE(is_serving(3));
}

TEST_F(MembershipTest, JoinNamesTheSourceThatItCannotReach) {
  start_with_data(3);
  const size_t joining = add_node();
  simulation_.partition_machines(*machines_[joining], *machines_[2]);
  simulation_.run_for(30s);
  EXPECT_THAT(describe_transition(),
              testing::ContainsRegex("10.0.0.4:7000: .* cannot reach 10.0.0.3:7000"));
  simulation_.heal_network();
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(joining); }, 1min));
  expect_stored_keys(joining, 1);
}

TEST_F(MembershipTest, LowerReplicationFactorNamesTheSlowSource) {
  start_with_data(3);
  simulation_.set_link_delay(*machines_[2], *machines_[1], 200ms);
  ASSERT_OK(alter_replication({.replication_factor = 2}));
  const Duration deadline = simulation_.get_elapsed_time() + 30s;
  std::set<std::string> descriptions;
  while (simulation_.get_elapsed_time() < deadline) {
    descriptions.insert(describe_transition());
    simulation_.run_for(50ms);
  }
  EXPECT_THAT(descriptions,
              testing::Contains(testing::ContainsRegex(
                  "10.0.0.[23]:7000: it compares the ranges that lose replicas with 10.0.0.[23]")));
  ASSERT_TRUE(simulation_.run_until([this] { return !get_topology().transition; }, 1min));
  expect_stored_keys(1, 1);
}

TEST_F(MembershipTest, DecommissionProceedsWhileAnotherRackIsDown) {
  for (size_t index = 0; index < 7; ++index)
    locations_.emplace_back("east", std::to_string(index % 3));
  replication_ = {ReplicationStrategy::network_topology, 0, {{"east", 3}}};
  start_with_data(7);
  stop_node(2);
  stop_node(5);
  write_all_keys(2);
  ASSERT_OK(execute_change(6, cluster::DecommissionNode{get_node_id(6)}));
  EXPECT_EQ(get_topology().suspensions.size(), 2);
  for (const size_t index : {0, 3}) expect_stored_keys(index, 2);
  start_node(2);
  start_node(5);
  read_until([&] { return has_recovered(2) && has_recovered(5); }, {0, 2, 5},
             ConsistencyLevel::quorum, 2);
  simulation_.run_for(20s);
  EXPECT_TRUE(get_topology().suspensions.empty());
  for (size_t index = 0; index < 6; ++index) expect_stored_keys(index, 2);
}

TEST_F(MembershipTest, SuspensionKeepsAQuorumInEachDatacenter) {
  locations_.resize(4, {"east", "rack1"});
  locations_.resize(7, {"west", "rack1"});
  replication_ = {ReplicationStrategy::network_topology, 0, {{"east", 3}, {"west", 3}}};
  start_with_data(7);
  const cluster::DecommissionNode decommission{get_node_id(3)};
  kill_node(5);
  stop_node(6);
  // Four of the six replicas are up, but a LOCAL_QUORUM write may be only on the other two.
  const Result<> refusal = execute_change(3, decommission);
  ASSERT_EQ(get_error_code(refusal), ErrorCode::unavailable);
  EXPECT_THAT(refusal.error().message, HasSubstr("too few other replicas"));

  start_node(5);
  ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(5); }, 1min));
  for (int key = 0; key < kKeyCount; ++key) {
    ASSERT_OK(write_partition(4, key, make_partition(key, 2), ConsistencyLevel::local_quorum));
  }
  ASSERT_OK(execute_change(3, decommission));
  EXPECT_EQ(get_topology().suspensions.size(), 1);
  start_node(6);
  read_until([&] { return has_recovered(6); }, {4, 6}, ConsistencyLevel::local_quorum, 2);
  simulation_.run_for(20s);
  for (const size_t index : {0, 1, 2, 4, 5, 6}) expect_stored_keys(index, 2);
}

TEST_F(MembershipTest, MostVotersLeaveTogetherAndAreStoppedAtOnce) {
  replication_.replication_factor = 2;
  start_with_data(5);
  slow_down_disks();
  for (const size_t index : {2, 3, 4}) {
    ASSERT_OK(start_change(0, cluster::DecommissionNode{get_node_id(index)}));
  }
  EXPECT_EQ(
      std::ranges::count(get_topology().nodes, MemberState::leaving, &cluster::NodeInfo::state), 3);
  EXPECT_EQ(get_error_code(start_change(0, cluster::DecommissionNode{get_node_id(1)})),
            ErrorCode::invalid_argument);
  EXPECT_EQ(get_error_code(start_change(0, cluster::DecommissionNode{get_node_id(2)})),
            ErrorCode::conflict);
  read_until([&] { return !get_topology().is_moving_data(); }, {0, 1}, ConsistencyLevel::one, 1);
  ASSERT_TRUE(simulation_.run_until([&] { return !get_topology().transition; }, 1min));
  for (const size_t index : {2, 3, 4}) machines_[index]->cut_power();
  EXPECT_THAT(read_errors_, testing::IsEmpty());
  for (const size_t index : {0, 1}) expect_stored_keys(index, 1);
  change_replication_factor(1);
}

TEST_F(MembershipTest, DecommissionAndReplicationChangeShareAJoin) {
  start_with_data(5);
  slow_down_disks();
  const size_t joining = add_node();
  ASSERT_TRUE(simulation_.run_until(
      [&] {
        return get_topology().is_moving_data() &&
               get_topology().transition->stage == cluster::TransitionStage::handover;
      },
      1min));
  ASSERT_OK(start_change(0, cluster::DecommissionNode{get_node_id(4)}));
  ASSERT_OK(alter_replication({.replication_factor = 2}));
  EXPECT_EQ(get_topology().nodes.back().state, MemberState::joining);
  EXPECT_EQ(get_error_code(alter_replication({.replication_factor = 4})),
            ErrorCode::invalid_configuration);
  write_all_keys(2);
  read_until_transition_ends(ConsistencyLevel::quorum, 2);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(joining); }, 1min));
  simulation_.run_for(5s);
  for (const size_t index : {0, 1, 2, 3, 5}) expect_stored_keys(index, 2);
}

TEST_F(MembershipTest, ReplicationChangeWaitsForTheCleanup) {
  start_with_data(3);
  slow_down_disks();
  ASSERT_OK(alter_replication({.replication_factor = 2}));
  ASSERT_TRUE(simulation_.run_until([&] { return !get_topology().is_moving_data(); }, 1min));
  ASSERT_TRUE(get_topology().transition);
  change_replication_factor(3);
  for (size_t index = 0; index < nodes_.size(); ++index) expect_stored_keys(index, 1);
}

Task<> close_after_handshake(rpc::RpcService& rpc, rpc::Endpoint node) {
  co_await sleep_for(2ms);
  rpc.close_connections(node, rpc::Lane::foreground);
}

TEST_F(MembershipTest, WriteSurvivesManyFencesDuringATransition) {
  start_with_data(3);
  const size_t joining = add_node();
  ASSERT_TRUE(simulation_.run_until([&] { return get_topology().is_moving_data(); }, 1min));
  machines_[joining]->cut_power();
  simulation_.run_for(10s);
  for (const size_t index : {1, 2}) {
    run_on_node(index, 0, [](auto& node) {
      const auto close_or_write = [&node, close_count = 0,
                                   handler = node.rpc->replace_raw_handler(kWriteVerb, {})](
                                      const rpc::Responder& responder, Bytes payload) mutable {
        if (++close_count > 10) return handler(responder, payload);
        // The sender backs off after five connections in a row that close before their handshake.
        const rpc::Endpoint sender = responder.get_source();
        if (close_count != 5) return node.rpc->close_connections(sender, rpc::Lane::foreground);
        spawn(close_after_handshake(*node.rpc, sender));
      };
      node.rpc->replace_raw_handler(kWriteVerb, close_or_write);
    });
  }
  write_all_keys(2);
}

TEST_F(MembershipTest, ComparisonAfterAJoinIsPacedAndOldReplicasCheckEachOther) {
  configuration_.repair_bytes_per_second = {32_KiB};
  start_with_data(3);
  const size_t joining = add_node();
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(joining); }, 1min));
  // The node has about 900 KiB.
  simulation_.run_for(10s);
  EXPECT_EQ(read_metric(joining, "widecore_catch_up_peers_needing_repair"), 3);
  for (int key = 0; key < kKeyCount; ++key) {
    if (is_replica(0, std::to_string(key)))
      ASSERT_OK(read_partition(0, key, ConsistencyLevel::quorum));
  }
  EXPECT_LT(read_metric(0, "widecore_coordinator_reads_total", {{"protocol", "classic"}}),
            kKeyCount / 10);
  simulation_.run_for(1min);
  EXPECT_EQ(read_metric({}, "widecore_catch_up_peers_needing_repair"), 0);
}

TEST_F(MembershipTest, RowsStayDeletedWhenARangeReturnsAfterAPurge) {
  start_cluster({1, 1, 1});
  write_all_keys(1);
  change_replication_factor(2);
  const ByteBuffer deletion = storage::encode_changes(
      {{.kind = storage::Change::Kind::partition_deletion, .liveness = {2, 1}}});
  for (int key = 0; key < kKeyCount; ++key) {
    ASSERT_OK(write_partition(0, key, deletion, ConsistencyLevel::all));
  }
  ASSERT_OK(synchronize_ring(0));
  for (size_t index = 0; index < nodes_.size(); ++index) compact_node(index);
  // The timestamp floor is raised to the flushed tombstones, and confirmed.
  simulation_.run_for(30min);
  for (size_t index = 0; index < nodes_.size(); ++index) compact_node(index);
  const auto expect_nothing_stored = [&] {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      for (int key = 0; key < kKeyCount; ++key) {
        ASSERT_TRUE(parse_partition(read_from_store(index, std::to_string(key))).is_empty())
            << "node " << index << ", key " << key;
      }
    }
  };
  expect_nothing_stored();
  for (size_t index = 0; index < nodes_.size(); ++index) restart_node(index);
  change_replication_factor(3);
  simulation_.run_for(10s);
  expect_nothing_stored();
}

}  // namespace
}  // namespace widecore::replication
