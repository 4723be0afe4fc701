// Changes of keyspaces that meet a transition, a dead node or a suspended one.

#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

class SharedTransitionTest : public SafetyFixture {
 protected:
  // A broken link stands for a long copy.
  void start_stalled_change(ReplicationSettings settings) {
    simulation_.partition_machines(*machines_[1], *machines_.back());
    ASSERT_OK(alter_replication(std::move(settings)));
    simulation_.run_for(5s);
    ASSERT_TRUE(get_topology().is_moving_data());
  }
};

TEST_F(SharedTransitionTest, KeyspaceWithoutTablesDoesNotChangeTwice) {
  start_datacenters(2, 2, {.replication_factor = 2});
  ASSERT_OK(change_schema(CreateKeyspace{"other", {.replication_factor = 2}}));
  create_table("other");
  start_stalled_change({.replication_factor = 4});
  ASSERT_OK(change_schema(AlterKeyspace{"other", ReplicationSettings{.replication_factor = 4}}));
  ASSERT_OK(change_schema(DropTable{{"ks", "rows"}}));
  ASSERT_EQ(get_error_code(alter_replication(make_settings(2, 2))),
            ErrorCode::invalid_configuration);
  create_table();
  simulation_.heal_network();
  EXPECT_OK(write_partition(0, 0, make_partition(0, 1), ConsistencyLevel::each_quorum));
}

// A node of an earlier version can still propose such a change.
TEST_F(SharedTransitionTest, PlacementsOfTwoClassesRefuseEachQuorum) {
  start_datacenters(2, 2, make_settings(2, 2));
  cluster::Topology topology = get_topology();
  topology.transition.emplace().old_replication["ks"] = {.replication_factor = 2};
  const auto map = topology.place_replicas(topology.make_ring(),
                                           *get_metadata()->get_schema().find_keyspace("ks"));
  const std::string partition = make_partition(0, 1);
  const Result<> outcome = run_on_node(0, 0, [&](server::CoreServices& node) {
    return node.coordinator->write(*map, {{table_id_, compute_token("0"), "0"}, partition},
                                   {ConsistencyLevel::each_quorum, get_monotonic_time() + 2s});
  });
  EXPECT_EQ(get_error_code(outcome), ErrorCode::unavailable);
}

TEST_F(SharedTransitionTest, HigherFactorDoesNotAdmitADecommissionBelowTheFactor) {
  start_datacenters(3, 3, make_settings(3, 0));
  start_stalled_change(make_settings(3, 2));
  EXPECT_EQ(get_error_code(start_change(0, cluster::DecommissionNode{get_node_id(2)})),
            ErrorCode::invalid_argument);
  EXPECT_OK(start_change(0, cluster::DecommissionNode{get_node_id(3)}));
}

TEST_F(SharedTransitionTest, JoinAndHigherFactorProceedWithoutASuspendedNode) {
  start_datacenters(3, 3, make_settings(3, 2));
  write_all_keys(1);
  stop_node(2);
  start_stalled_change(make_settings(3, 3));
  locations_.resize(8, {"west", "rack1"});
  const size_t joining_nodes[] = {add_node(), add_node()};
  ASSERT_TRUE(simulation_.run_until([&] { return get_topology().nodes.size() == 8; }, 1min));
  simulation_.heal_network();
  ASSERT_NO_FATAL_FAILURE(wait_for_transition());
  for (const size_t index : joining_nodes) expect_stored_keys(index, 1);
}

TEST_F(SharedTransitionTest, DeadDatacenterOfTwoKeyspacesIsRemoved) {
  start_datacenters(3, 2, make_settings(3, 2));
  ASSERT_OK(change_schema(CreateKeyspace{"other", make_settings(3, 2)}));
  create_table("other");
  write_all_keys(1);
  const cluster::RemoveNodes removal{{get_node_id(3), get_node_id(4)}};
  stop_node(3);
  stop_node(4);
  ASSERT_OK(alter_replication(make_settings(3, 0)));
  ASSERT_OK(change_schema(AlterKeyspace{"other", make_settings(3, 0)}));
  ASSERT_OK(execute_change(0, removal));
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::all, 1), 0);
}

TEST_F(SharedTransitionTest, KeyspaceWithoutReplicasGetsNewOnes) {
  start_datacenters(3, 1, make_settings(0, 1));
  ASSERT_OK(change_schema(DropTable{{"ks", "rows"}}));
  ASSERT_OK(execute_change(3, cluster::DecommissionNode{get_node_id(3)}));
  create_table();
  ASSERT_OK(alter_replication(make_settings(3, 0)));
  ASSERT_NO_FATAL_FAILURE(wait_for_transition());
  write_all_keys(1);
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::all, 1), 0);
}

TEST_F(SharedTransitionTest, MissedRangesAreNoLossInANewTableWithOneReplica) {
  start_datacenters(5, 0, {.replication_factor = 3});
  stop_node(3);
  ASSERT_OK(execute_change(4, cluster::DecommissionNode{get_node_id(4)}));
  ASSERT_OK(change_schema(DropTable{{"ks", "rows"}}));
  ASSERT_OK(alter_replication({.replication_factor = 1}));
  ASSERT_OK(change_schema(CreateTable{{"ks", "new"}, {{"key", CqlType(TypeKind::blob)}}, {"key"}}));
  start_node(3);
  wait_for_recovery(3);
  EXPECT_TRUE(simulation_.run_until([&] { return get_topology().suspensions.empty(); }, 1min));
}

}  // namespace
}  // namespace widecore::replication
