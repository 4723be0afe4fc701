#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/metadata_log/node_storage.h"
#include "cluster/schema/schema_lease.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

using testing::HasSubstr;

const QualifiedName kTable{"features", "users"};

class SchemaBarrierTest : public testing::Test {
 protected:
  void start_cluster(size_t node_count, CreateKeyspace keyspace = make_keyspace("features"),
                     size_t first_datacenter_size = SIZE_MAX) {
    cluster_.emplace(1, node_count);
    for (size_t index = first_datacenter_size; index < node_count; ++index) {
      get_node(index).options.datacenter = "datacenter2";
    }
    ASSERT_TRUE(cluster_->start_all_nodes());
    cluster_->simulation.run_for(10s);  // Until the voters are chosen.
    ASSERT_OK(change_schema(keyspace));
    ASSERT_OK(change_schema(make_users_table()));
  }

  static CreateTable make_users_table() {
    CreateTable table = make_table(kTable.keyspace, kTable.name);
    table.columns.push_back({"score", CqlType{TypeKind::bigint}});
    return table;
  }
  static SchemaChange make_column_drop() {
    return AlterTable{.target = kTable, .dropped_columns = {"score"}, .is_conditional = true};
  }
  static SchemaChange make_redefinition() {
    return AlterTable{.target = kTable, .options = {{"read_repair", "NONE"}}};
  }
  TestNode& get_node(size_t index) { return cluster_->nodes[index]; }
  Result<> change_schema(const SchemaChange& change) {
    return cluster_->change_schema(get_node(0), change);
  }

  // Returns two replicas of one range of `keyspace`, other than node 0.
  std::vector<TestNode*> find_quorum(std::string_view keyspace = "features") {
    const auto placement = get_node(0).get_metadata().find_replica_map(keyspace);
    std::vector<TestNode*> quorum;
    for (const NodeId id : placement->get_range_replicas(0)) {
      if (id != get_node(0).get_id()) quorum.push_back(&cluster_->get_node_by_id(id));
    }
    quorum.resize(2);
    return quorum;
  }
  void isolate_nodes(const std::vector<TestNode*>& nodes) {
    for (TestNode* node : nodes) cluster_->simulation.isolate_machine(*node->machine);
    cluster_->simulation.run_for(10s);
  }
  bool is_table_blocked(const TestNode& node) const {
    return node.services[1]->is_table_blocked(
        node.get_metadata(1).get_schema().find_table(kTable.keyspace, kTable.name)->table_id);
  }
  void restart_nodes(const std::vector<TestNode*>& nodes) {
    for (TestNode* node : nodes) MetadataCluster::start_node(*node);
    for (TestNode* node : nodes) ASSERT_OK(cluster_->wait_for_start(*node));
  }
  void expect_timeout(const SchemaChange& change, const TestNode& awaited_node) {
    expect_error(change, ErrorCode::timeout, awaited_node);
  }
  void expect_error(const SchemaChange& change, ErrorCode code, const TestNode& awaited_node) {
    const Result<> result = change_schema(change);
    ASSERT_EQ(get_error_code(result), code);
    EXPECT_THAT(result.error().message,
                HasSubstr(format_socket_address(awaited_node.get_address())));
  }

  std::optional<MetadataCluster> cluster_;
};

class RemovalKindTest : public SchemaBarrierTest, public testing::WithParamInterface<int> {
 protected:
  static SchemaChange get_removal() {
    const SchemaChange removals[] = {DropTable{kTable}, DropKeyspace{kTable.keyspace},
                                     make_column_drop()};
    return removals[GetParam()];
  }
};

INSTANTIATE_TEST_SUITE_P(Statements, RemovalKindTest, testing::Range(0, 3));

TEST_P(RemovalKindTest, OneAbsentNodeOfThreeCausesNoDelay) {
  start_cluster(3);
  isolate_nodes({&get_node(2)});
  const Duration start_time = cluster_->simulation.get_elapsed_time();
  EXPECT_OK(change_schema(get_removal()));
  EXPECT_LT(cluster_->simulation.get_elapsed_time() - start_time, 100ms);
}

TEST_P(RemovalKindTest, StaleQuorumFailsTheStatementAndItsRetriesUntilItReturns) {
  start_cluster(5);
  const std::vector<TestNode*> quorum = find_quorum();
  isolate_nodes(quorum);
  expect_timeout(get_removal(), *quorum[0]);
  expect_timeout(get_removal(), *quorum[1]);
  MetadataCluster::start_node(get_node(0));
  ASSERT_OK(cluster_->wait_for_start(get_node(0)));
  cluster_->confirm_disk(get_node(0));
  expect_timeout(get_removal(), *quorum[0]);
  const bool is_creation_valid = std::holds_alternative<DropTable>(get_removal());
  expect_error(make_users_table(), is_creation_valid ? ErrorCode::unavailable : ErrorCode::timeout,
               *quorum[0]);
  cluster_->simulation.heal_network();
  EXPECT_NE(get_error_code(change_schema(get_removal())), ErrorCode::timeout);
}

TEST_F(SchemaBarrierTest, TruncationNeedsAllReplicas) {
  start_cluster(3);
  const auto get_table_id = [&] {
    return get_node(0).get_metadata().get_schema().find_table("features", "users")->table_id;
  };
  const TableId original_id = get_table_id();
  cluster_->simulation.isolate_machine(*get_node(2).machine);
  expect_timeout(TruncateTable{kTable}, get_node(2));
  EXPECT_EQ(get_error_code(change_schema(TruncateTable{kTable})), ErrorCode::unavailable);
  EXPECT_EQ(get_table_id(), original_id + 1);
  cluster_->simulation.heal_network();
  cluster_->simulation.run_for(10s);
  EXPECT_OK(change_schema(TruncateTable{kTable}));
}

TEST_F(SchemaBarrierTest, TruncationNeedsNoOtherNode) {
  start_cluster(6, {"features", {ReplicationStrategy::network_topology, 0, {{"datacenter1", 3}}}},
                3);
  isolate_nodes({&get_node(5)});
  EXPECT_OK(change_schema(TruncateTable{kTable}));
}

TEST_F(SchemaBarrierTest, RemovalOutlastsTheLeaseOfAnAbsentNode) {
  start_cluster(3);
  isolate_nodes({&get_node(2)});
  const auto& simulation = cluster_->simulation;
  ASSERT_OK(change_schema(make_column_drop()));
  // The repetition has nothing else to wait for.
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_OK(change_schema(make_column_drop()));
  EXPECT_GT(simulation.get_elapsed_time() - start_time, kSchemaLeaseDuration);
}

TEST_F(SchemaBarrierTest, OtherChangesDoNotWaitForAStaleQuorum) {
  start_cluster(5);
  const std::vector<TestNode*> quorum = find_quorum();
  isolate_nodes(quorum);
  EXPECT_OK(change_schema(AlterTable{.target = kTable, .options = {{"comment", "text"}}}));
  EXPECT_OK(change_schema(RoleChange{.kind = RoleChange::Kind::create, .role = "reader"}));
  expect_timeout(DropTable{kTable}, *quorum[0]);
  EXPECT_OK(change_schema(make_table("features", "items")));
  EXPECT_EQ(get_error_code(change_schema(DropKeyspace{"other"})), ErrorCode::not_found);
}

TEST_F(SchemaBarrierTest, CommentDoesNotWaitForTheNodesOfALostMetadataQuorum) {
  start_cluster(3);
  const std::set<NodeId> lost_nodes = {get_node(1).get_id(), get_node(2).get_id()};
  for (const size_t index : {1, 2}) get_node(index).machine->cut_power();
  cluster_->simulation.run_for(10s);
  ASSERT_OK(cluster_->simulation.run_task(*get_node(0).machine, [&] {
    return get_node(0).services[0]->recover_metadata_quorum(lost_nodes);
  }));
  EXPECT_OK(change_schema(AlterTable{.target = kTable, .options = {{"comment", "text"}}}));
  EXPECT_EQ(get_error_code(change_schema(make_column_drop())), ErrorCode::timeout);
}

TEST_F(SchemaBarrierTest, ClassChangeIsRefusedIfOldAndNewLocalQuorumsCanBeDisjoint) {
  for (const uint32_t factor : {2, 3}) {
    const ReplicationSettings simple{ReplicationStrategy::simple, 2 * factor};
    const ReplicationSettings by_datacenter{ReplicationStrategy::network_topology,
                                            0,
                                            {{"datacenter1", factor}, {"datacenter2", factor}}};
    for (const auto& [old_settings, new_settings] :
         {std::pair(simple, by_datacenter), std::pair(by_datacenter, simple)}) {
      start_cluster(2 * factor, {"features", old_settings}, factor);
      const Result<> outcome = change_schema(AlterKeyspace{"features", new_settings});
      // Three of four replicas include one of each datacenter. Four of six can omit two of three.
      if (factor == 2) {
        EXPECT_OK(outcome);
      } else {
        EXPECT_EQ(get_error_code(outcome), ErrorCode::invalid_configuration);
      }
    }
  }
}

// The only node of datacenter2 would be a LOCAL_QUORUM after a decrease of its factor to 1.
TEST_F(SchemaBarrierTest, ClassChangeIsRefusedDespiteAFactorAboveTheNodeCount) {
  start_cluster(4, {"features", {ReplicationStrategy::simple, 4}}, 3);
  const ReplicationSettings settings{
      ReplicationStrategy::network_topology, 0, {{"datacenter1", 3}, {"datacenter2", 3}}};
  EXPECT_EQ(get_error_code(change_schema(AlterKeyspace{"features", settings})),
            ErrorCode::invalid_configuration);
}

TEST_F(SchemaBarrierTest, ReplicaThatCannotSaveTheRemovalDoesNotCount) {
  start_cluster(5);
  const std::vector<TestNode*> quorum = find_quorum();
  isolate_nodes({quorum[0]});
  quorum[1]->machine->get_disk().get_options().write_error_probability = 1;
  expect_timeout(make_column_drop(), *quorum[1]);
  quorum[1]->machine->get_disk().get_options().write_error_probability = 0;
  EXPECT_OK(change_schema(make_column_drop()));
}

TEST_F(SchemaBarrierTest, LocalQuorumOfEachDatacenterCounts) {
  start_cluster(
      6,
      {"features",
       {ReplicationStrategy::network_topology, 0, {{"datacenter1", 3}, {"datacenter2", 3}}}},
      3);
  isolate_nodes({&get_node(5)});
  EXPECT_OK(change_schema(make_column_drop()));
  isolate_nodes({&get_node(4)});
  expect_timeout(DropTable{kTable}, get_node(4));
}

TEST_F(SchemaBarrierTest, KeyspaceOfABatchLogCounts) {
  start_cluster(6, {"features", {ReplicationStrategy::network_topology, 0, {{"datacenter1", 3}}}},
                3);
  isolate_nodes({&get_node(4), &get_node(5)});
  ASSERT_OK(change_schema(
      CreateKeyspace{"other", {ReplicationStrategy::network_topology, 0, {{"datacenter2", 3}}}}));
  EXPECT_OK(change_schema(make_column_drop()));
  ASSERT_OK(change_schema(make_table("other", std::string(kBatchLogTableName))));
  expect_timeout(DropTable{kTable}, get_node(4));
}

TEST_F(SchemaBarrierTest, OldReplicationFactorCountsWhileRangesMove) {
  start_cluster(5);
  const std::vector<TestNode*> quorum = find_quorum();
  ASSERT_OK(change_schema(AlterKeyspace{"features", ReplicationSettings{.replication_factor = 5}}));
  isolate_nodes(quorum);
  expect_timeout(DropKeyspace{"features"}, *quorum[0]);
}

TEST_F(SchemaBarrierTest, NodeThatMissedTheRemovalInASnapshotStillWaits) {
  start_cluster(7);
  const std::vector<TestNode*> quorum = find_quorum();
  cluster_->simulation.run_for(1s);
  const std::vector<NodeId> voters = cluster_->get_consensus_status(get_node(0)).voters;
  const auto is_spare = [&](const TestNode& node) {
    return &node != &get_node(0) && std::ranges::count(quorum, &node) == 0 &&
           std::ranges::count(voters, node.get_id()) == 0;
  };
  const auto spare = std::ranges::find_if(cluster_->nodes, is_spare);
  ASSERT_NE(spare, cluster_->nodes.end());
  spare->machine->cut_power();
  ASSERT_OK(change_schema(make_table("features", "items")));
  isolate_nodes(quorum);
  expect_timeout(DropTable{{"features", "items"}}, *quorum[0]);
  for (int index = 0; index < 70; ++index) {
    ASSERT_OK(change_schema(make_keyspace(fmt::format("k{}", index))));
  }
  MetadataCluster::start_node(*spare);
  ASSERT_OK(cluster_->wait_for_start(*spare));
  EXPECT_EQ(get_error_code(cluster_->change_schema(*spare, make_table("features", "items"))),
            ErrorCode::unavailable);
}

TEST_F(SchemaBarrierTest, NodeWithAnEmptyDiskWaitsForADroppedKeyspace) {
  start_cluster(7, make_keyspace("features", 1));
  isolate_nodes({&get_node(6)});
  expect_timeout(DropKeyspace{"features"}, get_node(6));
  get_node(0).machine->cut_power();
  get_node(0).machine->get_disk().wipe_contents();
  restart_nodes({&get_node(0)});
  cluster_->simulation.run_for(5s);
  expect_timeout(DropKeyspace{"features"}, get_node(6));
  expect_error(make_keyspace("features"), ErrorCode::unavailable, get_node(6));
  EXPECT_OK(change_schema(make_keyspace("other")));
}

TEST_F(SchemaBarrierTest, AddedColumnsAndFieldsWaitForAStaleQuorum) {
  start_cluster(5);
  const ColumnDefinition number{"number", CqlType{TypeKind::bigint}};
  CreateTable table = make_table("features", "items");
  table.columns.push_back({"value", CqlType{.kind = TypeKind::user_type, .name = "used"}});
  for (const std::string name : {"used", "unused"}) {
    ASSERT_OK(change_schema(CreateType{{"features", name}, {{"first", number.type}}}));
  }
  ASSERT_OK(change_schema(table));
  const std::vector<TestNode*> quorum = find_quorum();
  isolate_nodes(quorum);
  expect_timeout(AlterTable{kTable, {number}}, *quorum[0]);
  EXPECT_FALSE(is_table_blocked(get_node(0)));
  expect_timeout(AlterType{{"features", "used"}, {number}}, *quorum[0]);
  EXPECT_OK(change_schema(AlterType{{"features", "unused"}, {number}}));
}

TEST_F(SchemaBarrierTest, TruncationNeedsAllReplicasToSaveIt) {
  start_cluster(3);
  const NodeId leader = cluster_->get_consensus_status(get_node(0)).leader.value();
  const TestNode& follower = get_node(get_node(1).get_id() == leader ? 2 : 1);
  follower.machine->get_disk().get_options().write_error_probability = 1;
  expect_timeout(TruncateTable{kTable}, follower);
  ASSERT_OK(change_schema(DropTable{kTable}));
  expect_error(make_users_table(), ErrorCode::unavailable, follower);
  follower.machine->get_disk().get_options().write_error_probability = 0;
  EXPECT_OK(change_schema(make_users_table()));
}

TEST_F(SchemaBarrierTest, PowerLossRevertsNoSuccessfulChangeOnAMajority) {
  start_cluster(3);
  const std::vector<TestNode*> slow_nodes = {&get_node(1), &get_node(2)};
  const auto set_disk_latency = [&](Duration latency) {
    for (const TestNode* node : slow_nodes) {
      DiskOptions& options = node->machine->get_disk().get_options();
      options.min_latency = options.max_latency = latency;
    }
  };
  for (const SchemaChange& change : {make_redefinition(), SchemaChange(make_keyspace("other"))}) {
    set_disk_latency(60ms);
    ASSERT_OK(change_schema(change));
    const Uuid version = get_node(0).get_metadata().get_schema().version;
    for (const TestNode& node : cluster_->nodes) node.machine->cut_power();
    set_disk_latency(100us);
    restart_nodes(slow_nodes);
    cluster_->simulation.run_for(500ms);  // Shorter than an election timeout.
    for (const TestNode* node : slow_nodes) {
      EXPECT_EQ(node->get_metadata().get_schema().version, version);
    }
    ASSERT_TRUE(cluster_->start_all_nodes());
    cluster_->simulation.run_for(10s);
  }
}

TEST_F(SchemaBarrierTest, RedefinitionIsRefusedWhileAQuorumIsDown) {
  start_cluster(5);
  const std::vector<TestNode*> quorum = find_quorum();
  isolate_nodes(quorum);
  expect_error(make_redefinition(), ErrorCode::unavailable, *quorum[0]);
  EXPECT_FALSE(is_table_blocked(get_node(0)));
}

TEST_F(SchemaBarrierTest, QuorumThatHasJustFailedLeavesNoTableHeld) {
  start_cluster(5);
  const std::vector<TestNode*> quorum = find_quorum();
  for (TestNode* node : quorum) cluster_->simulation.isolate_machine(*node->machine);
  expect_error(TruncateTable{kTable}, ErrorCode::unavailable, *quorum[0]);
  EXPECT_FALSE(is_table_blocked(get_node(0)));
}

TEST_F(SchemaBarrierTest, RedefinitionIsRefusedWhileAQuorumOfAnEarlierPlacementIsDown) {
  start_cluster(6, {"features", {ReplicationStrategy::network_topology, 0, {{"datacenter1", 3}}}},
                3);
  ASSERT_OK(change_schema(
      CreateKeyspace{"other", {ReplicationStrategy::network_topology, 0, {{"datacenter2", 3}}}}));
  ASSERT_OK(change_schema(make_table("other", std::string(kBatchLogTableName))));
  isolate_nodes({&get_node(4), &get_node(5)});
  expect_timeout(make_column_drop(), get_node(4));
  expect_timeout(DropKeyspace{"other"}, get_node(4));
  expect_error(make_redefinition(), ErrorCode::unavailable, get_node(4));
  EXPECT_FALSE(is_table_blocked(get_node(0)));
}

TEST_F(SchemaBarrierTest, TableIsHeldAcrossARestartUntilEveryQuorumHasItsRedefinition) {
  start_cluster(7, make_keyspace("features", 1));
  const NodeId leader = cluster_->get_consensus_status(get_node(0)).leader.value();
  const TestNode& follower = get_node(get_node(6).get_id() == leader ? 5 : 6);
  follower.machine->get_disk().get_options().write_error_probability = 1;
  expect_timeout(make_redefinition(), follower);
  cluster_->simulation.isolate_machine(*follower.machine);
  follower.machine->get_disk().get_options().write_error_probability = 0;
  restart_nodes({&get_node(0)});
  EXPECT_TRUE(is_table_blocked(get_node(0)));
  cluster_->simulation.run_for(10s);
  EXPECT_TRUE(is_table_blocked(get_node(0)));
  EXPECT_TRUE(is_table_blocked(get_node(1)));
  get_node(0).machine->cut_power();
  cluster_->simulation.heal_network();
  cluster_->simulation.run_for(10s);
  EXPECT_FALSE(is_table_blocked(get_node(1)));

  // Only the file of node 1 now tells that the follower has saved the change.
  for (size_t index = 1; index < 7; ++index) get_node(index).machine->cut_power();
  restart_nodes({&get_node(0), &get_node(1)});
  EXPECT_FALSE(is_table_blocked(get_node(1)));
  EXPECT_TRUE(cluster_->wait_until([&] { return !is_table_blocked(get_node(0)); }, 10s));
}

// A known issue: the replica may only be isolated, and a cancellation would keep it.
TEST_F(SchemaBarrierTest, KnownIssueTableIsHeldUntilTheRemovalOfItsReplicaEnds) {
  CreateKeyspace keyspace = make_keyspace("features");
  keyspace.replication = {
      ReplicationStrategy::network_topology, 0, {{"datacenter1", 3}, {"datacenter2", 1}}};
  start_cluster(5, keyspace, 3);
  const TestNode& replica = get_node(4);
  const RemoveNodes removal{{replica.get_id()}};
  replica.machine->get_disk().get_options().write_error_probability = 1;
  expect_timeout(make_redefinition(), replica);
  replica.machine->cut_power();
  const auto change_topology = [&](const TopologyChange& change) {
    return cluster_->simulation.run_task(
        *get_node(0).machine, [&] { return get_node(0).services[0]->change_topology(change); });
  };
  const auto wait_for_release = [&] {
    return cluster_->wait_until([&] { return !is_table_blocked(get_node(0)); }, 20s);
  };
  ASSERT_OK(change_topology(removal));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_for_release()), "wait_for_release");
  while (get_node(0).get_metadata().get_topology().is_moving_data()) {
    ASSERT_OK(change_topology(
        AdvanceTransition{get_node(0).get_metadata().get_topology().transition->stage_epoch}));
  }
  EXPECT_TRUE(wait_for_release());
}

}  // namespace
}  // namespace widecore::cluster
