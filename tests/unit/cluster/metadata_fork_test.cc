#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/membership/start_progress.h"
#include "cluster/metadata_log/node_storage.h"
#include "cluster/metadata_log/quorum_recovery.h"
#include "cql/plan/statement_plan.h"
#include "cql/statement_id.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

using testing::Contains;
using testing::HasSubstr;

class MetadataForkTest : public testing::Test {
 protected:
  explicit MetadataForkTest(size_t node_count = 3) : cluster(1, node_count) {}

  void SetUp() override {
    ASSERT_TRUE(cluster.start_all_nodes());
    cluster.simulation.run_for(5s);
  }

  Result<> create_keyspace(size_t index, std::string name) {
    return cluster.change_schema(nodes[index], make_keyspace(std::move(name)));
  }

  // Commits the keyspace "acknowledged". Then node 1 stops, with a disk from before that.
  void commit_and_roll_back() {
    const auto old_disk = nodes[1].machine->get_disk().take_snapshot();
    ASSERT_OK(create_keyspace(0, "acknowledged"));
    nodes[1].machine->cut_power();
    nodes[1].machine->get_disk().restore_snapshot(old_disk);
  }

  void restart_nodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) MetadataCluster::start_node(nodes[index]);
    for (const size_t index : indexes) ASSERT_OK(cluster.wait_for_start(nodes[index]));
  }

  void roll_back_beside_isolated_voter() {
    cluster.simulation.isolate_machine(*nodes[2].machine);
    if (!nodes[0].machine->is_running()) {
      nodes[0].options.assume_no_disk_rollback = true;
      restart_nodes({0});
      cluster.simulation.run_for(5s);
    }
    commit_and_roll_back();
    nodes[0].machine->cut_power();
    cluster.simulation.run_for(10s);
    cluster.simulation.heal_network();
    restart_nodes({1});
  }

  // Node 2 cannot tell that node 0 returned while it was cut off.
  void roll_back_after_unobserved_return() {
    nodes[0].machine->cut_power();
    cluster.simulation.run_for(10s);
    roll_back_beside_isolated_voter();
  }

  std::vector<std::string> list_problems(size_t index) {
    return cluster.simulation.run_task(*nodes[index].machine,
                                       [&]() -> Task<std::vector<std::string>> {
                                         co_return nodes[index].services[0]->list_problems();
                                       });
  }

  // Returns whether each of the nodes was waiting.
  bool confirm_disks(const std::vector<size_t>& indexes) {
    bool were_waiting = true;
    for (const size_t index : indexes) were_waiting &= cluster.confirm_disk(nodes[index]);
    return were_waiting;
  }

  Result<> change_topology(size_t index, const TopologyChange& change) {
    return cluster.simulation.run_task(
        *nodes[index].machine, [&] { return nodes[index].services[0]->change_topology(change); });
  }

  Result<> recover_quorum(size_t index, std::set<NodeId> lost_nodes) {
    return cluster.simulation.run_task(*nodes[index].machine, [&] {
      return nodes[index].services[0]->recover_metadata_quorum(lost_nodes);
    });
  }

  // Each node also has a vote, so that the log survives the loss of node 0.
  void expect_one_log_with_keyspace(std::string_view name) {
    ASSERT_TRUE(cluster.start_all_nodes());
    cluster.simulation.run_for(15s);
    for (size_t index = 0; index < nodes.size(); ++index) {
      ASSERT_TRUE(nodes[index].is_serving());
      EXPECT_NE(nodes[index].get_metadata().get_schema().find_keyspace(name), nullptr);
      EXPECT_THAT(list_problems(index), testing::IsEmpty());
    }
    nodes[0].machine->cut_power();
    EXPECT_OK(create_keyspace(1, "last"));
  }

  MetadataCluster cluster;
  std::deque<TestNode>& nodes = cluster.nodes;
};

TEST_F(MetadataForkTest, RestartedVotersWaitForTheOnlyWitnessOfARollback) {
  nodes[2].machine->cut_power();
  commit_and_roll_back();
  nodes[0].machine->cut_power();
  restart_nodes({1, 2});
  restart_nodes({1});
  EXPECT_EQ(get_error_code(create_keyspace(1, "fork")), ErrorCode::unavailable);
  EXPECT_THAT(list_problems(1), Contains(HasSubstr("until it hears from 10.0.0.1:7000")));
  expect_one_log_with_keyspace("acknowledged");
}

// Without its `metadata` file, node 0 starts from its Raft snapshot, which has no other node.
TEST_F(MetadataForkTest, RolledBackFounderWithoutMetadataWaitsForItsWitness) {
  nodes[1].machine->cut_power();
  const auto old_disk = nodes[0].machine->get_disk().take_snapshot();
  ASSERT_OK(create_keyspace(2, "acknowledged"));
  for (const size_t index : {0, 2}) nodes[index].machine->cut_power();
  nodes[0].machine->get_disk().restore_snapshot(old_disk);
  nodes[0].machine->get_disk().remove_file(fmt::format("{}/metadata", MetadataCluster::kDirectory));
  MetadataCluster::start_node(nodes[0]);
  cluster.simulation.run_for(1s);
  restart_nodes({1});
  ASSERT_EQ(get_error_code(create_keyspace(1, "fork")), ErrorCode::unavailable);
  EXPECT_THAT(list_problems(1), Contains(HasSubstr("until it hears from 10.0.0.3:7000")));
  MetadataCluster::start_node(nodes[2]);
  ASSERT_OK(cluster.wait_for_start(nodes[0]));
  cluster.simulation.run_for(15s);
  expect_one_log_with_keyspace("acknowledged");
}

TEST_F(MetadataForkTest, FounderWithoutMetadataRestartsBesideADeadVoter) {
  nodes[2].machine->cut_power();
  for (const int outage_seconds : {0, 30}) {
    cluster.simulation.run_for(10s);
    nodes[0].machine->cut_power();
    nodes[0].machine->get_disk().remove_file(
        fmt::format("{}/metadata", MetadataCluster::kDirectory));
    cluster.simulation.run_for(outage_seconds * 1s);
    MetadataCluster::start_node(nodes[0]);
    cluster.simulation.run_for(5s);
    confirm_disks({0});
    ASSERT_OK(cluster.wait_for_start(nodes[0]));
    EXPECT_OK(create_keyspace(0, fmt::format("keyspace{}", outage_seconds)));
  }
}

TEST_F(MetadataForkTest, AllNodesRestoreTheirMetadataFromTheLog) {
  ASSERT_OK(create_keyspace(0, "first"));
  for (TestNode& node : nodes) {
    node.machine->cut_power();
    node.machine->get_disk().remove_file(fmt::format("{}/metadata", MetadataCluster::kDirectory));
  }
  expect_one_log_with_keyspace("first");
}

TEST_F(MetadataForkTest, ConfirmationEndsTheWaitOfOneBoot) {
  nodes[0].machine->cut_power();
  for (const char* keyspace : {"first", "second"}) {
    restart_nodes({1});
    ASSERT_EQ(get_error_code(create_keyspace(1, keyspace)), ErrorCode::unavailable);
    EXPECT_THAT(list_problems(1), Contains(HasSubstr("run confirm-disks")));
    EXPECT_TRUE(confirm_disks({1}));
    EXPECT_OK(create_keyspace(1, keyspace));
  }
}

TEST_F(MetadataForkTest, VotersThatAssumeNoRollbackRebootInTurnBesideADeadOne) {
  nodes[0].machine->cut_power();
  for (const size_t index : {1, 2}) {
    nodes[index].options.assume_no_disk_rollback = true;
    restart_nodes({index});
    EXPECT_OK(create_keyspace(index, fmt::format("keyspace{}", index)));
  }
}

TEST_F(MetadataForkTest, ConfirmedVoterReturnsFromALongOutageBesideADeadOne) {
  for (const size_t index : {0, 1}) {
    nodes[index].machine->cut_power();
    cluster.simulation.run_for(10s);
  }
  restart_nodes({1});
  EXPECT_TRUE(confirm_disks({1}));
  EXPECT_OK(create_keyspace(1, "first"));
}

TEST_F(MetadataForkTest, RebootedVotersAdmitAnEmptyOneAfterAConfirmation) {
  ASSERT_OK(create_keyspace(0, "first"));
  for (TestNode& node : nodes) node.machine->cut_power();
  nodes[0].machine->get_disk().wipe_contents();
  for (TestNode& node : nodes) MetadataCluster::start_node(node);
  ASSERT_EQ(get_error_code(cluster.wait_for_start(nodes[0])), ErrorCode::timeout);
  EXPECT_THAT(nodes[0].services[0]->get_start_progress().get_wait_reason(),
              HasSubstr("waits for the Raft state of 10.0.0.1:7000"));
  EXPECT_TRUE(confirm_disks({1, 2}));
  expect_one_log_with_keyspace("first");
}

TEST_F(MetadataForkTest, RebootedVotersRemoveADeadOneAfterAConfirmation) {
  const TopologyChange removal = RemoveNodes{{nodes[0].get_id()}};
  for (TestNode& node : nodes) node.machine->cut_power();
  restart_nodes({1, 2});
  const Result<> refusal = change_topology(1, removal);
  ASSERT_EQ(get_error_code(refusal), ErrorCode::unavailable);
  EXPECT_THAT(refusal.error().message, HasSubstr("run confirm-disks first"));
  EXPECT_TRUE(confirm_disks({1, 2}));
  EXPECT_OK(change_topology(1, removal));
}

// Node 1 takes a new id before node 2 can ask it.
TEST_F(MetadataForkTest, RolledBackVoterStaysAWitnessOfTheOthers) {
  commit_and_roll_back();
  for (TestNode& node : nodes) node.machine->cut_power();
  restart_nodes({0, 1});
  cluster.simulation.run_for(5s);
  restart_nodes({1});
  expect_one_log_with_keyspace("acknowledged");
}

TEST_F(MetadataForkTest, IsolatedVoterVerifiesNoRolledBackOne) {
  roll_back_beside_isolated_voter();
  EXPECT_EQ(get_error_code(create_keyspace(1, "fork")), ErrorCode::unavailable);
  EXPECT_THAT(list_problems(1), Contains(HasSubstr("until it hears from 10.0.0.1:7000")));
  expect_one_log_with_keyspace("acknowledged");
}

TEST_F(MetadataForkTest, PausedVoterVerifiesNoRolledBackOne) {
  cluster.simulation.isolate_machine(*nodes[2].machine);
  nodes[2].machine->pause_process();
  commit_and_roll_back();
  nodes[0].machine->cut_power();
  cluster.simulation.run_for(10s);
  cluster.simulation.heal_network();
  nodes[2].machine->resume_process();
  restart_nodes({1});
  EXPECT_EQ(get_error_code(create_keyspace(1, "fork")), ErrorCode::unavailable);
  expect_one_log_with_keyspace("acknowledged");
}

// Nodes 1 and 2 wait for node 0, which alone has the keyspace "acknowledged".
class AwaitedVoterTest : public MetadataForkTest {
 protected:
  void SetUp() override {
    MetadataForkTest::SetUp();
    dead_node = nodes[0].get_id();
    nodes[2].machine->cut_power();
    commit_and_roll_back();
    nodes[0].machine->cut_power();
    restart_nodes({1, 2});
    cluster.simulation.run_for(5s);
  }

  void expect_join_to_end_no_wait(TestNode& node) {
    node.options.seeds = {nodes[1].get_address()};
    MetadataCluster::start_node(node);
    EXPECT_EQ(get_error_code(cluster.wait_for_start(node)), ErrorCode::timeout);
    EXPECT_EQ(get_error_code(create_keyspace(1, "fork")), ErrorCode::unavailable);
    node.machine->cut_power();
    nodes.pop_back();
    expect_one_log_with_keyspace("acknowledged");
  }

  NodeId dead_node = 0;
};

TEST_F(AwaitedVoterTest, RemovalEndsNoWait) {
  EXPECT_EQ(get_error_code(change_topology(2, RemoveNodes{{dead_node}})), ErrorCode::unavailable);
  EXPECT_EQ(get_error_code(create_keyspace(1, "fork")), ErrorCode::unavailable);
  expect_one_log_with_keyspace("acknowledged");
}

TEST_F(AwaitedVoterTest, ReplacementEndsNoWait) {
  TestNode& replacement = cluster.add_node();
  replacement.options.replaced_address = nodes[0].get_address();
  expect_join_to_end_no_wait(replacement);
}

TEST_F(AwaitedVoterTest, EmptySuccessorEndsNoWait) {
  TestNode& successor = cluster.add_node();
  successor.options.host_id = nodes[1].get_metadata().get_node(dead_node).host_id;
  expect_join_to_end_no_wait(successor);
}

TEST_F(AwaitedVoterTest, QuorumRecoveryEndsTheWait) {
  ASSERT_OK(recover_quorum(2, {dead_node}));
  EXPECT_OK(create_keyspace(1, "recovered"));
  EXPECT_TRUE(cluster.wait_until([&] { return list_problems(1).empty(); }, 30s));
}

TEST_F(MetadataForkTest, VoterWithoutMetadataAnswersFromItsRaftFile) {
  nodes[0].machine->cut_power();
  const auto old_disk = nodes[1].machine->get_disk().take_snapshot();
  ASSERT_OK(create_keyspace(2, "acknowledged"));
  for (const size_t index : {1, 2}) nodes[index].machine->cut_power();
  nodes[1].machine->get_disk().restore_snapshot(old_disk);
  nodes[2].machine->get_disk().remove_file(fmt::format("{}/metadata", MetadataCluster::kDirectory));
  expect_one_log_with_keyspace("acknowledged");
}

TEST_F(MetadataForkTest, ExposedRollbackBesideADeadVoterNeedsAQuorumRecovery) {
  ASSERT_EQ(cluster.get_consensus_status(nodes[0]).leader, nodes[0].get_id());
  const NodeId dead_node = nodes[2].get_id();
  nodes[2].machine->cut_power();
  commit_and_roll_back();
  nodes[0].machine->cut_power();
  restart_nodes({0, 1});
  confirm_disks({0, 1});
  cluster.simulation.run_for(20s);
  EXPECT_EQ(get_error_code(create_keyspace(0, "later")), ErrorCode::unavailable);
  EXPECT_THAT(list_problems(1),
              testing::ElementsAre(testing::AllOf(HasSubstr("has lost its Raft state"),
                                                  HasSubstr("run recover-metadata-quorum"))));
  ASSERT_OK(recover_quorum(0, {dead_node}));
  EXPECT_OK(change_topology(0, RemoveNodes{{dead_node}}));
}

class InterruptedPromotionTest : public MetadataForkTest {
 protected:
  InterruptedPromotionTest() : MetadataForkTest(4) {}

  static bool has_stored_promotion(const TestNode& node) {
    constexpr size_t kHeaderSize = 8;
    constexpr size_t kChecksumSize = 4;
    const std::string contents(
        *node.machine->get_disk().read_file(fmt::format("{}/raft", MetadataCluster::kDirectory)));
    const Result<RaftRecord> record = deserialize<RaftRecord>(
        contents.substr(kHeaderSize, contents.size() - kHeaderSize - kChecksumSize));
    return std::ranges::any_of(record.value().state.entries, [](const raft::LogEntry& entry) {
      return entry.configuration && entry.configuration->voters.size() == 4;
    });
  }
};

TEST_F(InterruptedPromotionTest, ConfirmedVotersElectALeaderWithTheVoteOfTheSuccessor) {
  ConsensusStatus status = cluster.get_consensus_status(nodes[0]);
  std::erase(status.voters, status.leader.value());
  ASSERT_EQ(status.voters.size(), 2);
  TestNode& leader = cluster.get_node_by_id(*status.leader);
  TestNode& follower = cluster.get_node_by_id(status.voters[0]);
  const TopologyChange removal = RemoveNodes{{status.voters[1]}};
  cluster.get_node_by_id(status.voters[1]).machine->cut_power();
  ASSERT_TRUE(cluster.simulation.run_until([&] { return has_stored_promotion(leader); }, 1min));
  ASSERT_FALSE(has_stored_promotion(follower));
  for (TestNode* node : {&leader, &follower}) node->machine->kill_process();
  for (TestNode* node : {&leader, &follower}) MetadataCluster::start_node(*node);
  for (TestNode* node : {&leader, &follower}) ASSERT_OK(cluster.wait_for_start(*node));
  // The answer of the successor must not verify the leader.
  EXPECT_EQ(get_error_code(cluster.change_schema(leader, make_keyspace("fork"))),
            ErrorCode::unavailable);
  confirm_disks({0, 1, 2, 3});
  EXPECT_OK(cluster.simulation.run_task(
      *leader.machine, [&] { return leader.services[0]->change_topology(removal); }));
  EXPECT_OK(cluster.change_schema(follower, make_keyspace("later")));
}

TEST_F(MetadataForkTest, RollbackAfterAnUnobservedReturnLosesNoChange) {
  roll_back_after_unobserved_return();
  EXPECT_EQ(get_error_code(create_keyspace(1, "fork")), ErrorCode::unavailable);
  expect_one_log_with_keyspace("acknowledged");
}

class DivergedNodeTest : public MetadataForkTest, public testing::WithParamInterface<int> {};

TEST_P(DivergedNodeTest, OnlyTheNodeThatDiffersFromTheQuorumStops) {
  roll_back_after_unobserved_return();
  ASSERT_TRUE(confirm_disks({1}));  // A false assertion.
  for (int number = 0; number < GetParam(); ++number) {
    ASSERT_OK(create_keyspace(1, fmt::format("fork{}", number)));
  }
  cluster.simulation.run_for(5s);
  MetadataCluster::start_node(nodes[0]);
  ASSERT_TRUE(cluster.wait_until([&] { return !nodes[0].machine->is_running(); }, 10s));
  EXPECT_THAT(list_problems(2), Contains(HasSubstr("10.0.0.1:7000, because their metadata logs")));
  ASSERT_OK(create_keyspace(2, "later"));
  nodes[0].machine->get_disk().wipe_contents();
  expect_one_log_with_keyspace("later");
}

// The number of changes after the fork. After 100, a peer sends its whole state.
INSTANTIATE_TEST_SUITE_P(ChangeCounts, DivergedNodeTest, testing::Values(0, 1, 100));

class FiveVoterForkTest : public MetadataForkTest {
 protected:
  FiveVoterForkTest() : MetadataForkTest(5) {}

  // Only nodes 0 and 4 have the keyspace "acknowledged".
  void roll_back_beside_two_down_voters() {
    for (const size_t index : {2, 3}) nodes[index].machine->cut_power();
    commit_and_roll_back();
    for (const size_t index : {0, 4}) nodes[index].machine->cut_power();
    restart_nodes({1, 2, 3});
    cluster.simulation.run_for(5s);
  }
};

TEST_F(FiveVoterForkTest, RolledBackVoterElectsNoLogThatEndsBeforeThatOfAWitness) {
  for (const size_t index : {3, 4}) cluster.simulation.isolate_machine(*nodes[index].machine);
  commit_and_roll_back();
  nodes[0].machine->cut_power();
  cluster.simulation.run_for(10s);
  cluster.simulation.heal_network();
  // Node 2 has the entry, but cannot win an election.
  for (const size_t index : {3, 4}) {
    cluster.simulation.partition_machines(*nodes[2].machine, *nodes[index].machine);
  }
  restart_nodes({1});
  cluster.simulation.run_for(1min);
  EXPECT_FALSE(cluster.get_consensus_status(nodes[1]).leader);
  cluster.simulation.heal_network();
  expect_one_log_with_keyspace("acknowledged");
}

TEST_F(FiveVoterForkTest, RemovalOfOneOfTwoDownVotersReleasesNoRolledBackOne) {
  const TopologyChange removal = RemoveNodes{{nodes[4].get_id()}};
  roll_back_beside_two_down_voters();
  EXPECT_EQ(get_error_code(change_topology(3, removal)), ErrorCode::unavailable);
  expect_one_log_with_keyspace("acknowledged");
}

TEST_F(FiveVoterForkTest, LostDiskOfOneOfTwoDownVotersReleasesNoRolledBackOne) {
  roll_back_beside_two_down_voters();
  nodes[4].machine->get_disk().wipe_contents();
  nodes[4].options.seeds = {nodes[1].get_address()};
  MetadataCluster::start_node(nodes[4]);
  cluster.simulation.run_for(20s);
  EXPECT_EQ(get_error_code(create_keyspace(1, "fork")), ErrorCode::unavailable);
  expect_one_log_with_keyspace("acknowledged");
}

TEST_F(FiveVoterForkTest, FourVotersRebootTogetherBesideADeadOne) {
  for (TestNode& node : nodes) node.machine->cut_power();
  restart_nodes({1, 2, 3, 4});
  EXPECT_OK(create_keyspace(1, "first"));
}

TEST_F(FiveVoterForkTest, ConfirmedVotersAdmitTwoEmptyOnes) {
  ASSERT_OK(create_keyspace(0, "first"));
  for (TestNode& node : nodes) node.machine->cut_power();
  for (const size_t index : {3, 4}) nodes[index].machine->get_disk().wipe_contents();
  restart_nodes({0, 1, 2});
  EXPECT_TRUE(confirm_disks({0, 1, 2}));
  expect_one_log_with_keyspace("first");
}

TEST_F(FiveVoterForkTest, ConfirmedVotersAdmitAnEmptyOneAndAReplacement) {
  for (TestNode& node : nodes) node.machine->cut_power();
  nodes[3].machine->get_disk().wipe_contents();
  cluster.add_node().options.replaced_address = nodes[4].get_address();
  restart_nodes({0, 1, 2});
  EXPECT_TRUE(confirm_disks({0, 1, 2}));
  restart_nodes({3, 5});
  EXPECT_OK(create_keyspace(0, "first"));
}

TEST_F(FiveVoterForkTest, RecoveryAdmitsTheReplacementOfOneOfTwoDeadVoters) {
  const std::set<NodeId> lost_nodes = {nodes[0].get_id(), nodes[4].get_id()};
  roll_back_beside_two_down_voters();
  TestNode& replacement = cluster.add_node();
  replacement.options.replaced_address = nodes[4].get_address();
  replacement.options.seeds = {nodes[1].get_address()};
  MetadataCluster::start_node(replacement);
  ASSERT_EQ(get_error_code(create_keyspace(1, "fork")), ErrorCode::unavailable);
  ASSERT_OK(recover_quorum(2, lost_nodes));
  EXPECT_OK(cluster.wait_for_start(replacement));
}

TEST_F(FiveVoterForkTest, RemovalOfTwoDeadVotersNeedsAConfirmationOfTheOthers) {
  const TopologyChange removal = RemoveNodes{{nodes[0].get_id(), nodes[1].get_id()}};
  for (TestNode& node : nodes) node.machine->cut_power();
  restart_nodes({2, 3, 4});
  ASSERT_EQ(get_error_code(create_keyspace(2, "first")), ErrorCode::unavailable);
  ASSERT_EQ(get_error_code(change_topology(3, removal)), ErrorCode::unavailable);
  EXPECT_TRUE(confirm_disks({2, 3, 4}));
  ASSERT_OK(change_topology(3, removal));
  EXPECT_OK(create_keyspace(2, "first"));
  for (const size_t index : {2, 3, 4}) {
    EXPECT_TRUE(cluster.wait_until([&] { return list_problems(index).empty(); }, 30s));
  }
}

class QuorumRecoveryTest : public MetadataForkTest {
 protected:
  // Node 0 misses `changes` and recovers the quorum. Node 2 rejoins with its data, but without its
  // metadata. Returns the lost schema.
  Schema lose_schema_change(const auto&... changes) {
    EXPECT_OK(create_keyspace(0, "first"));
    EXPECT_OK(cluster.change_schema(nodes[0], make_table("first", "users")));
    cluster.simulation.run_for(1s);
    nodes[0].machine->cut_power();
    for (const SchemaChange& change : {SchemaChange(changes)...}) {
      EXPECT_OK(cluster.change_schema(nodes[2], change));
    }
    const ByteBuffer lost_schema = serialize(nodes[2].get_metadata().get_schema());
    const std::set<NodeId> lost_nodes = {nodes[1].get_id(), nodes[2].get_id()};
    for (const size_t index : {1, 2}) nodes[index].machine->cut_power();
    nodes[1].machine->get_disk().wipe_contents();
    nodes[2].machine->get_disk().remove_file(
        fmt::format("{}/metadata", MetadataCluster::kDirectory));
    nodes[2].options.has_stored_data = true;
    restart_nodes({0});
    EXPECT_OK(recover_quorum(0, lost_nodes));
    EXPECT_TRUE(cluster.start_all_nodes());
    return *deserialize<Schema>(lost_schema.view());
  }
};

TEST_F(QuorumRecoveryTest, NewTableDoesNotGetTheIdOfALostOne) {
  const Schema lost_schema = lose_schema_change(make_table("first", "lost"));
  ASSERT_OK(cluster.change_schema(nodes[2], make_table("first", "new")));
  EXPECT_GT(nodes[2].get_metadata().get_schema().find_table("first", "new")->table_id,
            lost_schema.find_table("first", "lost")->table_id);
}

TEST_F(QuorumRecoveryTest, NewColumnDoesNotGetTheIdOfALostOne) {
  const Schema lost_schema =
      lose_schema_change(AlterTable{{"first", "users"}, {{"lost", CqlType{TypeKind::bigint}}}});
  ASSERT_OK(cluster.change_schema(
      nodes[2], AlterTable{{"first", "users"}, {{"new", CqlType{TypeKind::bigint}}}}));
  for (const TestNode& node : nodes) {
    EXPECT_GT(node.get_metadata().get_schema().find_table("first", "users")->find_column("new")->id,
              lost_schema.find_table("first", "users")->find_column("lost")->id);
  }
}

TEST_F(QuorumRecoveryTest, NextFieldDoesNotGetTheIndexOfALostOne) {
  const auto add_field = [&](std::string type_name, std::string field_name) {
    return cluster.change_schema(
        nodes[2], AlterType{.target = {"types", std::move(type_name)},
                            .added_fields = {{std::move(field_name), CqlType{TypeKind::bigint}}},
                            .is_conditional = true});
  };
  const auto add_column = [&](const std::string& type_name) {
    const CqlType type{.kind = TypeKind::user_type, .is_frozen = true, .name = type_name};
    return cluster.change_schema(
        nodes[2], AlterTable{{"types", "shapes"}, {{type_name, make_list_type(type, false)}}});
  };
  ASSERT_OK(create_keyspace(0, "types"));
  ASSERT_OK(cluster.change_schema(nodes[0], make_table("types", "shapes")));
  for (const char* name : {"point", "unused"}) {
    ASSERT_OK(cluster.change_schema(
        nodes[0], CreateType{{"types", name}, {{"x", CqlType{TypeKind::bigint}}}}));
  }
  ASSERT_OK(add_column("point"));
  lose_schema_change(AlterType{{"types", "point"}, {{"lost", CqlType{TypeKind::bigint}}}});
  EXPECT_EQ(get_error_code(add_field("point", "new")), ErrorCode::invalid_argument);
  EXPECT_OK(add_field("point", "x"));
  ASSERT_OK(add_column("unused"));
  EXPECT_EQ(get_error_code(add_field("unused", "new")), ErrorCode::invalid_argument);
  EXPECT_EQ(get_error_code(add_field("point", "new")), ErrorCode::invalid_argument);
  nodes[2].machine->cut_power();
  nodes[2].options.allows_fields_after_recovery = true;
  restart_nodes({2});
  EXPECT_OK(add_field("point", "lost"));
}

// A recovery below feature level 3 leaves LogHistory::recoveries empty.
TEST_F(QuorumRecoveryTest, SkippedIdsIdentifyARecoveryThatTheHistoryLacks) {
  const CqlType bigint{TypeKind::bigint};
  const CqlType point{.kind = TypeKind::user_type, .is_frozen = true, .name = "point"};
  ASSERT_OK(create_keyspace(0, "types"));
  ASSERT_OK(cluster.change_schema(nodes[0], make_table("types", "shapes")));
  ASSERT_OK(cluster.change_schema(nodes[0], CreateType{{"types", "point"}, {{"x", bigint}}}));
  ASSERT_OK(cluster.change_schema(nodes[0], AlterTable{{"types", "shapes"}, {{"point", point}}}));
  const Schema lost_schema = lose_schema_change(AlterType{{"types", "point"}, {{"lost", bigint}}});
  const auto schema = std::make_shared<Schema>(
      *deserialize<Schema>(serialize(nodes[0].get_metadata().get_schema()).view()));
  MetadataState state;
  state.schema = schema;
  const AlterType addition{{"types", "point"}, {{"new", bigint}}};
  EXPECT_EQ(get_error_code(check_no_lost_field_is_reused(state, addition)),
            ErrorCode::invalid_argument);
  // Without skipped table ids, the unused column ids are those of dropped columns.
  schema->next_table_id = lost_schema.next_table_id;
  EXPECT_OK(check_no_lost_field_is_reused(state, addition));
}

// Once the lost field of `outer` is added again, the second field of `inner` has the lost values.
TEST_F(QuorumRecoveryTest, TypeThatOnlyALostFieldUsedGetsNoOtherField) {
  const CqlType bigint{TypeKind::bigint};
  const auto make_reference = [](std::string name) {
    return CqlType{.kind = TypeKind::user_type, .is_frozen = true, .name = std::move(name)};
  };
  ASSERT_OK(create_keyspace(0, "types"));
  ASSERT_OK(cluster.change_schema(nodes[0], make_table("types", "shapes")));
  for (const char* name : {"inner", "outer"}) {
    ASSERT_OK(cluster.change_schema(nodes[0], CreateType{{"types", name}, {{"x", bigint}}}));
  }
  ASSERT_OK(cluster.change_schema(
      nodes[0], AlterTable{{"types", "shapes"}, {{"shape", make_reference("outer")}}}));
  lose_schema_change(AlterType{{"types", "outer"}, {{"nested", make_reference("inner")}}},
                     AlterType{{"types", "inner"}, {{"lost", bigint}}});
  EXPECT_EQ(get_error_code(
                cluster.change_schema(nodes[2], AlterType{{"types", "inner"}, {{"new", bigint}}})),
            ErrorCode::invalid_argument);
}

TEST_F(QuorumRecoveryTest, TypeOfAKeyspaceWithoutEarlierUserTypeColumnsGetsAField) {
  lose_schema_change(make_table("first", "lost"));
  const CqlType bigint{TypeKind::bigint};
  const CqlType point{.kind = TypeKind::user_type, .is_frozen = true, .name = "point"};
  ASSERT_OK(cluster.change_schema(nodes[2], CreateType{{"first", "point"}, {{"x", bigint}}}));
  ASSERT_OK(cluster.change_schema(nodes[2], AlterTable{{"first", "users"}, {{"point", point}}}));
  EXPECT_OK(cluster.change_schema(nodes[2], AlterType{{"first", "point"}, {{"y", bigint}}}));
}

TEST_F(QuorumRecoveryTest, LaterColumnDoesNotGetTheStatementIdOfALostOne) {
  const auto make_addition = [](TypeKind kind) {
    return AlterTable{{"types", "shapes"}, {{"size", CqlType{kind}}}};
  };
  const auto compute_id = [](const Schema& schema, std::string_view text) {
    const auto plan = cql::compile_statement(text, "types", schema, {}).value();
    return cql::compute_statement_id(cql::StatementIdKind::stable, plan, text, "types", schema);
  };
  ASSERT_OK(create_keyspace(0, "types"));
  ASSERT_OK(cluster.change_schema(nodes[0], make_table("types", "shapes")));
  ASSERT_OK(cluster.change_schema(
      nodes[0], AlterTable{{"types", "shapes"}, {{"kept", CqlType{TypeKind::bigint}}}}));
  const Schema old_schema = nodes[0].get_metadata().get_schema();
  Schema lost_schema = apply_schema_change(old_schema, make_addition(TypeKind::bigint)).value();
  record_type_changes(old_schema, lost_schema);
  lose_schema_change(make_addition(TypeKind::bigint));
  ASSERT_OK(cluster.change_schema(nodes[2], make_addition(TypeKind::timestamp)));
  const Schema& schema = nodes[2].get_metadata().get_schema();
  EXPECT_NE(compute_id(schema, "SELECT size FROM shapes"),
            compute_id(lost_schema, "SELECT size FROM shapes"));
  EXPECT_EQ(compute_id(schema, "SELECT kept FROM shapes"),
            compute_id(lost_schema, "SELECT kept FROM shapes"));
}

// A known issue: each column added after a recovery has its nonce, and every word of a statement
// with a hint for a user type counts as a column name.
TEST_F(QuorumRecoveryTest, KnownIssueNewColumnChangesTheIdOfAStatementWithAHint) {
  constexpr std::string_view kPlainText = "SELECT * FROM shapes";
  constexpr std::string_view kHintedText = "SELECT (frozen<point>) ? FROM shapes";
  const auto compute_id = [&](std::string_view text) {
    const Schema& schema = nodes[2].get_metadata().get_schema();
    const auto plan = cql::compile_statement(text, "types", schema, {}).value();
    return cql::compute_statement_id(cql::StatementIdKind::stable, plan, text, "types", schema);
  };
  const auto make_addition = [](const std::string& name) {
    return AlterTable{{"types", "shapes"}, {{name, CqlType{TypeKind::bigint}}}};
  };
  ASSERT_OK(create_keyspace(0, "types"));
  ASSERT_OK(cluster.change_schema(nodes[0], make_table("types", "shapes")));
  ASSERT_OK(cluster.change_schema(
      nodes[0], CreateType{{"types", "point"}, {{.name = "x", .type = {TypeKind::int32}}}}));
  lose_schema_change(make_addition("lost"));
  const std::string plain_id = compute_id(kPlainText);
  const std::string hinted_id = compute_id(kHintedText);
  ASSERT_OK(cluster.change_schema(nodes[2], make_addition("other")));
  ASSERT_EQ(compute_id(kHintedText), hinted_id);
  ASSERT_OK(cluster.change_schema(nodes[2], make_addition("shapes")));
  ASSERT_EQ(compute_id(kPlainText), plain_id);
  const bool is_id_kept = compute_id(kHintedText) == hinted_id;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_id_kept), "is_id_kept");
}

TEST_F(QuorumRecoveryTest, NodeThatHasOnlySeenMoreElectionsRejoins) {
  ASSERT_OK(create_keyspace(0, "first"));
  cluster.simulation.run_for(1s);
  ASSERT_EQ(cluster.get_consensus_status(nodes[0]).leader, nodes[0].get_id());
  const MetadataEpoch epoch = nodes[0].get_metadata().get_epoch();
  const std::set<NodeId> lost_nodes = {nodes[1].get_id(), nodes[2].get_id()};
  nodes[0].machine->cut_power();
  cluster.simulation.run_for(10s);
  ASSERT_GT(nodes[2].get_metadata().get_epoch(), epoch);
  for (const size_t index : {1, 2}) nodes[index].machine->cut_power();
  nodes[1].machine->get_disk().wipe_contents();
  restart_nodes({0});
  ASSERT_OK(recover_quorum(0, lost_nodes));
  ASSERT_OK(create_keyspace(0, "recovered"));
  expect_one_log_with_keyspace("recovered");
}

// The recovery adopts a command at an index where node 2 has an empty entry.
TEST_F(QuorumRecoveryTest, UncommittedEntryOfTheSurvivorExpelsNoNode) {
  ASSERT_EQ(cluster.get_consensus_status(nodes[0]).leader, nodes[0].get_id());
  const std::set<NodeId> lost_nodes = {nodes[1].get_id(), nodes[2].get_id()};
  // The leader gets the answers to its barrier after it can no longer send the entry.
  for (const size_t index : {1, 2}) {
    cluster.simulation.set_link_delay(*nodes[index].machine, *nodes[0].machine, 100ms);
  }
  nodes[0].machine->spawn_task([&]() -> Task<> {
    std::ignore = co_await nodes[0].services[0]->change_schema(make_keyspace("uncommitted"));
  });
  cluster.simulation.run_for(50ms);
  for (const size_t index : {1, 2}) {
    cluster.simulation.block_link(*nodes[0].machine, *nodes[index].machine);
  }
  cluster.simulation.run_for(10s);
  for (TestNode& node : nodes) node.machine->cut_power();
  cluster.simulation.heal_network();
  nodes[1].machine->get_disk().wipe_contents();
  restart_nodes({0});
  ASSERT_OK(recover_quorum(0, lost_nodes));
  ASSERT_NE(nodes[0].get_metadata().get_schema().find_keyspace("uncommitted"), nullptr);
  restart_nodes({1});
  expect_one_log_with_keyspace("uncommitted");
}

TEST_F(QuorumRecoveryTest, OnlySurvivorRecoversAtANewAddress) {
  const std::set<NodeId> lost_nodes = {nodes[0].get_id(), nodes[1].get_id()};
  for (TestNode& node : nodes) node.machine->cut_power();
  cluster.simulation.swap_addresses(*nodes[2].machine, cluster.simulation.add_machine());
  MetadataCluster::start_node(nodes[2]);
  ASSERT_EQ(get_error_code(cluster.wait_for_start(nodes[2])), ErrorCode::timeout);
  ASSERT_TRUE(nodes[2].services[0]->get_start_progress().force_takeover());
  ASSERT_OK(cluster.wait_for_start(nodes[2]));
  ASSERT_OK(recover_quorum(2, lost_nodes));
  EXPECT_OK(create_keyspace(2, "recovered"));
}

TEST_F(QuorumRecoveryTest, SurvivorReadmitsTwoEmptyNodes) {
  ASSERT_OK(create_keyspace(0, "first"));
  EXPECT_EQ(get_error_code(recover_quorum(2, {})), ErrorCode::invalid_argument);
  const std::set<NodeId> lost_nodes = {nodes[0].get_id(), nodes[1].get_id()};
  for (const size_t index : {0, 1}) {
    nodes[index].machine->cut_power();
    nodes[index].machine->get_disk().wipe_contents();
    MetadataCluster::start_node(nodes[index]);
  }
  restart_nodes({2});
  EXPECT_EQ(get_error_code(recover_quorum(2, {*lost_nodes.begin()})), ErrorCode::unavailable);
  EXPECT_FALSE(nodes[0].start_result);
  ASSERT_OK(recover_quorum(2, lost_nodes));
  expect_one_log_with_keyspace("first");
}

TEST_F(QuorumRecoveryTest, NodeWithoutRaftStateUsesTheLogOfAnother) {
  nodes[2].machine->cut_power();
  ASSERT_OK(create_keyspace(0, "first"));
  nodes[1].machine->cut_power();
  for (const size_t index : {1, 2}) {
    nodes[index].machine->get_disk().remove_file(
        fmt::format("{}/raft", MetadataCluster::kDirectory));
  }
  restart_nodes({1, 2});
  cluster.simulation.run_for(20s);
  EXPECT_THAT(list_problems(2), Contains(HasSubstr("run recover-metadata-quorum")));
  ASSERT_OK(recover_quorum(2, {}));
  expect_one_log_with_keyspace("first");
}

TEST_F(QuorumRecoveryTest, OldVotersThatReturnTogetherLoseTheirVotes) {
  const std::set<NodeId> lost_nodes = {nodes[0].get_id(), nodes[1].get_id()};
  for (const size_t index : {0, 1}) nodes[index].machine->cut_power();
  restart_nodes({2});
  ASSERT_OK(recover_quorum(2, lost_nodes));
  ASSERT_OK(create_keyspace(2, "recovered"));
  cluster.simulation.isolate_machine(*nodes[2].machine);
  restart_nodes({0, 1});
  EXPECT_EQ(get_error_code(create_keyspace(0, "fork")), ErrorCode::unavailable);
  cluster.simulation.heal_network();
  expect_one_log_with_keyspace("recovered");
}

TEST_F(FiveVoterForkTest, AtMostOneOfTwoConcurrentRecoveriesSucceeds) {
  ASSERT_OK(create_keyspace(0, "first"));
  std::set<NodeId> lost_nodes;
  for (const size_t index : {0, 1, 2}) {
    lost_nodes.insert(nodes[index].get_id());
    nodes[index].machine->cut_power();
  }
  int success_count = 0;
  for (const size_t index : {3, 4}) {
    nodes[index].machine->spawn_task([&, index]() -> Task<> {
      if (co_await nodes[index].services[0]->recover_metadata_quorum(lost_nodes)) ++success_count;
    });
  }
  cluster.simulation.run_for(30s);
  ASSERT_LE(success_count, 1);
  EXPECT_EQ(recover_quorum(3, lost_nodes).has_value(), success_count == 0);
  expect_one_log_with_keyspace("first");
}

// The majority has the same input as after a restart beside a dead node.
TEST_F(FiveVoterForkTest, LostMajorityServesUntilItReachesARecoveredNode) {
  std::set<NodeId> lost_nodes;
  for (const size_t index : {0, 1, 2, 3}) {
    lost_nodes.insert(nodes[index].get_id());
    nodes[index].machine->cut_power();
  }
  cluster.simulation.isolate_machine(*nodes[4].machine);
  ASSERT_OK(recover_quorum(4, lost_nodes));
  restart_nodes({0, 1, 2, 3});
  ASSERT_OK(create_keyspace(0, "diverged"));
  cluster.simulation.heal_network();
  cluster.simulation.run_for(30s);
  for (const size_t index : {0, 1, 2, 3}) EXPECT_FALSE(nodes[index].machine->is_running());
  ASSERT_TRUE(nodes[4].is_serving());
  EXPECT_EQ(nodes[4].get_metadata().get_schema().find_keyspace("diverged"), nullptr);
}

TEST_F(FiveVoterForkTest, RecoveryOnARemovedNodeStopsNoMember) {
  cluster.simulation.isolate_machine(*nodes[4].machine);
  cluster.simulation.run_for(10s);
  ASSERT_OK(change_topology(0, RemoveNodes{{nodes[4].get_id()}}));
  ASSERT_OK(recover_quorum(
      4, {nodes[0].get_id(), nodes[1].get_id(), nodes[2].get_id(), nodes[3].get_id()}));
  cluster.simulation.heal_network();
  cluster.simulation.run_for(20s);
  for (const size_t index : {0, 1, 2, 3}) EXPECT_TRUE(nodes[index].is_serving());
}

// Node 2 keeps connecting to its seed, whose address the other cluster has.
TEST_F(MetadataForkTest, RecoveryStopsNoNodeOfAnotherCluster) {
  const std::set<NodeId> lost_nodes = {nodes[0].get_id(), nodes[1].get_id()};
  for (const size_t index : {0, 1}) nodes[index].machine->cut_power();
  cluster.simulation.isolate_machine(*nodes[0].machine);
  nodes[0].machine->get_disk().wipe_contents();
  nodes[0].options.seeds.clear();
  restart_nodes({0});
  ASSERT_OK(create_keyspace(0, "other"));
  ASSERT_OK(recover_quorum(2, lost_nodes));
  cluster.simulation.heal_network();
  cluster.simulation.run_for(20s);
  EXPECT_TRUE(nodes[0].is_serving());
}

TEST_F(FiveVoterForkTest, DivergedMajorityStopsAfterARecovery) {
  std::set<NodeId> lost_nodes;
  for (const size_t index : {3, 4}) nodes[index].machine->cut_power();
  ASSERT_OK(create_keyspace(0, "lost"));
  cluster.simulation.run_for(1s);
  for (const size_t index : {0, 1, 2}) {
    lost_nodes.insert(nodes[index].get_id());
    nodes[index].machine->cut_power();
  }
  restart_nodes({3, 4});
  ASSERT_OK(recover_quorum(3, lost_nodes));
  ASSERT_OK(create_keyspace(3, "recovered"));
  for (const size_t index : {0, 1, 2}) MetadataCluster::start_node(nodes[index]);
  cluster.simulation.run_for(30s);
  ASSERT_TRUE(nodes[3].is_serving() && nodes[4].is_serving());
  EXPECT_THAT(list_problems(3), Contains(HasSubstr("metadata logs have diverged")));
  for (const size_t index : {0, 1, 2}) {
    ASSERT_FALSE(nodes[index].machine->is_running());
    EXPECT_FALSE(nodes[index].start_result);
    nodes[index].machine->get_disk().wipe_contents();
    nodes[index].options.seeds = {nodes[3].get_address()};
  }
  expect_one_log_with_keyspace("recovered");
}

}  // namespace
}  // namespace widecore::cluster
