#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/node_storage.h"
#include "runtime/unix_time.h"
#include "test_cluster.h"

namespace widecore::cluster {
namespace {

// Leaves the metadata file as an earlier release saves it.
Task<Result<>> remove_stored_creations() {
  NodeStorage storage(TestCluster::kDirectory);
  CO_ASSIGN_OR_RETURN(StoredNodeState stored, co_await storage.load_state());
  storage.set_local_node_id(stored.local_node_id.value());
  stored.metadata.value().creations = {};
  co_return co_await storage.save_metadata(*stored.metadata);
}

TEST(FetchedCreationsTest, StateWithoutCreationsAdmitsNoDelayedStatement) {
  TestCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& upgraded = cluster.nodes[2];
  const auto change_schema = [&](const SchemaChange& change, Duration delay) {
    return cluster.simulation.run_task(*upgraded.machine, [&] {
      return upgraded.services[0]->change_schema(
          change, {}, {.client_timestamp = get_wall_microseconds() - to_microseconds(delay)});
    });
  };
  ASSERT_OK(change_schema(make_keyspace("first"), 0s));
  ASSERT_OK(change_schema(make_table("first", "users"), 0s));
  upgraded.machine->cut_power();
  ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("missed")));
  cluster.simulation.run_for(1s);
  // A restarted node has no recent entries, so it sends its whole state.
  for (const size_t index : {0, 1}) {
    ASSERT_OK(cluster.simulation.run_task(*cluster.nodes[index].machine, remove_stored_creations));
    cluster.nodes[index].machine->cut_power();
  }
  ASSERT_TRUE(cluster.start_all_nodes());
  const QualifiedName table{"first", "users"};
  for (const SchemaChange& change :
       std::vector<SchemaChange>{TruncateTable{table}, DropTable{table}, DropKeyspace{"first"}}) {
    const Result<> delayed = change_schema(change, 10min);
    ASSERT_FALSE(delayed);
    EXPECT_THAT(delayed.error().message, testing::HasSubstr("delayed or repeated"));
  }
  EXPECT_OK(change_schema(DropTable{table}, 0s));
}

// A known issue: a node fetches the creations only as a part of the whole state.
TEST(FetchedCreationsTest, KnownIssueNodeThatJoinsWithoutCreationsAdmitsADelayedStatement) {
  TestCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  const auto change_schema = [&](TestNode& node, const SchemaChange& change, Duration delay) {
    return cluster.simulation.run_task(*node.machine, [&] {
      return node.services[0]->change_schema(
          change, {}, {.client_timestamp = get_wall_microseconds() - to_microseconds(delay)});
    });
  };
  ASSERT_OK(change_schema(cluster.nodes[0], make_keyspace("first"), 0s));
  ASSERT_OK(change_schema(cluster.nodes[0], make_table("first", "users"), 0s));
  const SchemaChange drop = DropTable{{"first", "users"}};
  ASSERT_FALSE(change_schema(cluster.nodes[0], drop, 10min));
  cluster.simulation.run_for(5s);
  for (const TestNode& node : cluster.nodes) {
    ASSERT_OK(cluster.simulation.run_task(*node.machine, remove_stored_creations));
    node.machine->cut_power();
  }
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& new_node = cluster.add_node();
  ASSERT_TRUE(cluster.start_all_nodes());
  const bool is_dropped = change_schema(new_node, drop, 10min).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_dropped), "is_dropped");
}

}  // namespace
}  // namespace widecore::cluster
