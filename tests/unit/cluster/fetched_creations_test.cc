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

class FetchedCreationsTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.start_all_nodes());
    ASSERT_OK(change_schema(2, make_keyspace("first"), 0s));
    ASSERT_OK(change_schema(2, make_table("first", "users"), 0s));
  }

  Result<> change_schema(size_t node_index, const SchemaChange& change, Duration delay) {
    TestNode& node = cluster_.nodes[node_index];
    return cluster_.simulation.run_task(*node.machine, [&] {
      return node.services[0]->change_schema(
          change, {}, {.client_timestamp = get_wall_microseconds() - to_microseconds(delay)});
    });
  }

  // A restarted node has no recent entries, so it sends its whole state.
  void restart_without_creations(std::initializer_list<size_t> indexes) {
    cluster_.simulation.run_for(5s);
    for (const size_t index : indexes) {
      ASSERT_OK(
          cluster_.simulation.run_task(*cluster_.nodes[index].machine, remove_stored_creations));
      cluster_.nodes[index].machine->cut_power();
    }
    ASSERT_TRUE(cluster_.start_all_nodes());
  }

  void expect_refusals(size_t node_index, Duration delay) {
    for (const SchemaChange& change : std::vector<SchemaChange>{
             TruncateTable{table_}, DropTable{table_}, DropKeyspace{"first"}}) {
      const Result<> delayed = change_schema(node_index, change, delay);
      ASSERT_FALSE(delayed);
      EXPECT_THAT(delayed.error().message, testing::HasSubstr("delayed or repeated"));
    }
  }

  TestCluster cluster_{1, 3};
  const QualifiedName table_{"first", "users"};
};

TEST_F(FetchedCreationsTest, StateWithoutCreationsAdmitsNoDelayedStatement) {
  ASSERT_OK(change_schema(2, TruncateTable{table_}, -20min));
  cluster_.nodes[2].machine->cut_power();
  ASSERT_OK(cluster_.change_schema(cluster_.nodes[0], make_keyspace("missed")));
  ASSERT_NO_FATAL_FAILURE(restart_without_creations({0, 1}));
  expect_refusals(2, 10min);
  expect_refusals(2, -10min);  // Only the known timestamp of the fast clock is later.
  EXPECT_OK(change_schema(2, DropTable{table_}, 0s));
}

TEST_F(FetchedCreationsTest, StateWithoutCreationsProtectsATableThatWasNeverTruncated) {
  cluster_.nodes[2].machine->cut_power();
  ASSERT_OK(cluster_.change_schema(cluster_.nodes[0], make_keyspace("missed")));
  ASSERT_NO_FATAL_FAILURE(restart_without_creations({0, 1}));
  expect_refusals(2, 10min);
  EXPECT_OK(change_schema(2, DropTable{table_}, 0s));
}

TEST_F(FetchedCreationsTest, NodeThatJoinsWithoutCreationsAdmitsNoDelayedStatement) {
  ASSERT_NO_FATAL_FAILURE(restart_without_creations({0, 1, 2}));
  cluster_.add_node();
  ASSERT_TRUE(cluster_.start_all_nodes());
  for (const size_t index : {3, 0}) expect_refusals(index, 10min);
  EXPECT_OK(change_schema(3, DropTable{table_}, 0s));
}

TEST_F(FetchedCreationsTest, MissedTruncationIsDatedAtTheFetch) {
  cluster_.simulation.run_task(*cluster_.nodes[0].machine, [&]() -> Task<> {
    const Schema old_schema = cluster_.nodes[0].services[0]->get_metadata()->get_schema();
    const SchemaChange truncation = TruncateTable{table_};
    const int64_t send_time = get_wall_microseconds() - to_microseconds(1min);
    CreationIndex local;
    local.record_change(old_schema, make_keyspace("first"), {1, send_time - 2});
    local.record_change(old_schema, make_table("first", "users"), {2, send_time - 1});
    for (const bool is_truncated : {false, true}) {
      CreationIndex fetched;
      fetched.add_missing_entries(
          local, old_schema,
          is_truncated ? apply_schema_change(old_schema, truncation).value() : old_schema);
      EXPECT_EQ(fetched.is_superseded(truncation, send_time, get_monotonic_time(), {}),
                is_truncated);
      EXPECT_EQ(fetched.get_contents_epoch(table_), 2U);
    }
    co_return;
  });
}

// A known issue: the estimate is from a node's clock, so it precedes the timestamps of a fast one.
TEST_F(FetchedCreationsTest, KnownIssueEstimateAdmitsADelayedStatementOfAFastClock) {
  ASSERT_OK(change_schema(0, TruncateTable{table_}, -20min));
  ASSERT_NO_FATAL_FAILURE(expect_refusals(0, -10min));
  ASSERT_NO_FATAL_FAILURE(restart_without_creations({0, 1, 2}));
  const bool is_truncated = change_schema(0, TruncateTable{table_}, -10min).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_truncated), "is_truncated");
}

}  // namespace
}  // namespace widecore::cluster
