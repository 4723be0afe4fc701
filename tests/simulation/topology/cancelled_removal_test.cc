#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

// Schema changes during the removal of a node that is isolated, and still accepts writes at ONE.
class CancelledRemovalTest : public SafetyFixture {
 protected:
  static constexpr size_t kIsolatedNode = 3;

  void SetUp() override {
    start_datacenters(4, 0, {.replication_factor = 3});
    simulation_.run_for(20s);
    const NodeId id = get_node_id(kIsolatedNode);
    for (size_t index = 0; index < kIsolatedNode; ++index) {
      simulation_.partition_machines(*machines_[index], *machines_[kIsolatedNode]);
    }
    ASSERT_TRUE(
        simulation_.run_until([&] { return !first_cores_[0]->cluster->is_node_up(id); }, 1min));
    // A broken link stands for a long copy.
    simulation_.partition_machines(*machines_[1], *machines_[2]);
    ASSERT_OK(start_change(0, cluster::RemoveNodes{{id}}));
  }

  void expect_refusal(const SchemaChange& change) {
    const Result<> outcome = change_schema(change);
    ASSERT_TRUE(get_topology().is_moving_data());
    ASSERT_EQ(get_error_code(outcome), ErrorCode::unavailable);
    EXPECT_THAT(outcome.error().message,
                testing::HasSubstr("10.0.0.4:7000 (until its removal or replacement ends)"));
  }
};

TEST_F(CancelledRemovalTest, TruncationDiscardsNoWriteAfterTheCancellation) {
  expect_refusal(TruncateTable{{"ks", "rows"}});
  ASSERT_OK(start_change(0, cluster::CancelTransition{get_topology().transition->start_epoch}));
  int key = 0;
  while (!is_replica(kIsolatedNode, std::to_string(key))) ++key;
  ASSERT_OK(write_partition(kIsolatedNode, key, make_partition(key, 1), ConsistencyLevel::one));
  simulation_.heal_network();
  wait_for_transition();
  ASSERT_TRUE(simulation_.run_until([&] { return get_topology().suspensions.empty(); }, 1min));
  simulation_.run_for(10s);
  table_id_ = get_metadata()->get_schema().find_table("ks", "rows")->table_id;
  const Result<std::string> partition = read_partition(0, key, ConsistencyLevel::all);
  ASSERT_OK(partition);
  EXPECT_TRUE(*partition == make_partition(key, 1));
}

TEST_F(CancelledRemovalTest, DefaultTtlIsRefusedDuringTheRemoval) {
  AlterTable change{.target = {"ks", "rows"}};
  change.options["default_time_to_live"] = "5";
  expect_refusal(change);
}

TEST_F(CancelledRemovalTest, DroppedNameIsCreatedOnlyAfterTheRemoval) {
  const CreateTable creation{{"ks", "rows"}, {{"key", CqlType(TypeKind::blob)}}, {"key"}};
  ASSERT_OK(change_schema(DropTable{{"ks", "rows"}}));
  expect_refusal(creation);
  simulation_.heal_network();
  wait_for_transition();
  EXPECT_OK(change_schema(creation));
  EXPECT_OK(change_schema(TruncateTable{{"ks", "rows"}}));
}

}  // namespace
}  // namespace widecore::replication
