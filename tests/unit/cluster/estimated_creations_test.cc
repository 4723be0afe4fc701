#include <gmock/gmock.h>

#include "cluster/node_storage.h"
#include "model/features.h"
#include "runtime/unix_time.h"
#include "test_cluster.h"

namespace widecore::cluster {
namespace {

constexpr uint16_t kOldFeatureLevel = 2;

Task<Result<>> lower_stored_feature_level() {
  NodeStorage storage(TestCluster::kDirectory);
  CO_ASSIGN_OR_RETURN(StoredNodeState stored, co_await storage.load_state());
  storage.set_local_node_id(stored.local_node_id.value());
  auto schema = std::make_shared<Schema>(*stored.metadata.value().schema);
  schema->feature_level = kOldFeatureLevel;
  stored.metadata->schema = schema;
  co_return co_await storage.save_metadata(*stored.metadata);
}

// A stopped non-replica keeps the upgrade unfinished. A change without a client timestamp has the
// log entry that an earlier release proposes for any client.
class EstimatedCreationsTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.nodes.back().options.datacenter = "datacenter2";
    ASSERT_TRUE(cluster_.start_all_nodes());
    ASSERT_OK(propose_without_timestamp(
        CreateKeyspace{"first", {ReplicationStrategy::network_topology, 0, {{"datacenter1", 3}}}}));
    ASSERT_OK(propose_without_timestamp(make_table("first", "users")));
    cluster_.simulation.run_for(5s);
    for (const TestNode& node : cluster_.nodes) {
      ASSERT_OK(cluster_.simulation.run_task(*node.machine, lower_stored_feature_level));
      node.machine->cut_power();
    }
    // The last node witnesses the Raft state of the others, but confirms no feature level.
    for (TestNode& node : cluster_.nodes) TestCluster::start_node(node);
    cluster_.simulation.run_for(500ms);
    cluster_.nodes.back().machine->cut_power();
    cluster_.simulation.run_for(1min);
    ASSERT_EQ(get_feature_level(), kOldFeatureLevel);
  }

  uint16_t get_feature_level() {
    return cluster_.nodes[0].get_metadata().get_schema().feature_level;
  }

  Result<> propose_without_timestamp(const SchemaChange& change) {
    return cluster_.change_schema(cluster_.nodes[1], change);
  }

  Result<> propose_after_delay(const SchemaChange& change, Duration delay) {
    TestNode& node = cluster_.nodes[0];
    return cluster_.simulation.run_task(*node.machine, [&] {
      return node.services[0]->change_schema(
          change, {}, {.client_timestamp = get_wall_microseconds() - to_microseconds(delay)});
    });
  }

  void expect_refusal_during_and_after_upgrade(const SchemaChange& change) {
    for (const bool is_upgraded : {false, true}) {
      if (is_upgraded) {
        cluster_.nodes[0].machine->cut_power();
        ASSERT_TRUE(cluster_.start_all_nodes());
        ASSERT_TRUE(
            cluster_.wait_until([&] { return get_feature_level() == kLatestFeatureLevel; }, 30s));
      }
      const Result<> delayed = propose_after_delay(change, 10min);
      ASSERT_FALSE(delayed);
      EXPECT_THAT(delayed.error().message, testing::HasSubstr("delayed or repeated"));
    }
    EXPECT_OK(propose_after_delay(change, 0s));
  }

  TestCluster cluster_{1, 5};
  const QualifiedName table_{"first", "users"};
};

TEST_F(EstimatedCreationsTest, RefusesADelayedTruncation) {
  ASSERT_OK(propose_without_timestamp(TruncateTable{table_}));
  expect_refusal_during_and_after_upgrade(TruncateTable{table_});
}

TEST_F(EstimatedCreationsTest, RefusesADelayedDrop) {
  ASSERT_OK(propose_without_timestamp(DropTable{table_}));
  ASSERT_OK(propose_without_timestamp(make_table("first", "users")));
  expect_refusal_during_and_after_upgrade(DropTable{table_});
}

TEST_F(EstimatedCreationsTest, AdmitsADropWhoseBarrierAppliesTheCreation) {
  for (size_t index = 1; index < cluster_.nodes.size(); ++index) {
    cluster_.simulation.partition_machines(*cluster_.nodes[0].machine,
                                           *cluster_.nodes[index].machine);
  }
  cluster_.simulation.run_for(10s);
  ASSERT_OK(propose_without_timestamp(make_table("first", "missed")));
  cluster_.simulation.heal_network();
  EXPECT_OK(propose_after_delay(DropTable{{"first", "missed"}}, 0s));
}

}  // namespace
}  // namespace widecore::cluster
