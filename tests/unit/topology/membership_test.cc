#include <gmock/gmock.h>

#include "model/partition_format.h"
#include "replication/coordinator.h"
#include "unit/topology/topology_fixture.h"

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
