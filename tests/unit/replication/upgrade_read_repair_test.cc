#include <gmock/gmock.h>

#include "cluster/metadata_log/node_storage.h"
#include "model/features.h"
#include "replication/catch_up/catch_up_service.h"
#include "replication/messages/repair_hooks.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

using enum ConsistencyLevel;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Bytes kKey = "user";
constexpr uint16_t kPreviousFeatureLevel = 4;

Task<> lower_stored_feature_level() {
  cluster::NodeStorage storage("/cluster");
  Result<cluster::StoredNodeState> stored = co_await storage.load_state();
  CO_ASSERT_OK(stored);
  storage.set_local_node_id(stored->local_node_id.value());
  auto schema = std::make_shared<Schema>(*stored->metadata.value().schema);
  schema->feature_level = kPreviousFeatureLevel;
  stored->metadata->schema = std::move(schema);
  CO_ASSERT_OK(co_await storage.save_metadata(*stored->metadata));
}

// Node 2 is dead, so the cluster stays at the feature level of release 0.3.0.
class UpgradeReadRepairTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.simulation.run_for(5s);
    for (const size_t node : {0, 1, 2}) cluster.get_machine(node).kill_process();
    for (const size_t node : {0, 1}) {
      cluster.simulation.run_task(cluster.get_machine(node), lower_stored_feature_level);
      cluster.get_machine(node).kill_process();
      cluster.start_node(node);
    }
    ASSERT_TRUE(cluster.simulation.run_until(
        [this] { return cluster.get_node(0).is_ready && cluster.get_node(1).is_ready; }, 1min));
    cluster.simulation.run_for(10s);
    ASSERT_EQ(cluster.get_node(0).cluster_services[0]->get_metadata()->get_schema().feature_level,
              kPreviousFeatureLevel);
  }

  // Gives nodes 0 and 1 `row_count` rows of 10 KiB in group 2.
  void write_padding(uint32_t row_count) {
    for (uint32_t row = 0; row < row_count; ++row) {
      const std::string change = make_row_write(2, row, 1, std::string(10_KiB, 'x'));
      for (const size_t node : {0, 1}) cluster.write_to_store(node, kKey, change);
    }
  }
  // Returns the rows of `batch` that `node` stores.
  RowValues list_batch_rows(size_t node) {
    RowValues rows = cluster.read_from_store(node, kKey);
    std::erase_if(rows, [](const std::string& value) { return value.size() == 10_KiB; });
    return rows;
  }
  Result<RowValues> read_last_row() {
    ByteBuffer ranges;
    append_range(ranges, {make_prefix({3}), kMaxPosition});
    return cluster.read_rows(0, kKey, quorum, {.ranges = ranges});
  }
  // Copies then fail with not_ready, as they do if a replica has no handler for their verbs.
  void refuse_copies() {
    cluster.get_node(0).coordinators[0]->get_catch_up().set_repair_hooks(refusing_hooks);
  }

  RepairHooks refusing_hooks;
  ReplicaCluster cluster{
      {{1}, {1}, {1}}, {.replication_factor = 3}, 1, {.uses_tracked_reads = false}};
  const std::string batch =
      merge_changes({make_row_write(1, 1, 3, "first"), make_row_write(3, 1, 3, "last")});
};

TEST_F(UpgradeReadRepairTest, UpgradedReplicasCopyAllRowsOfABatch) {
  write_padding(100);
  cluster.write_to_store(0, kKey, batch);
  const Result<RowValues> rows = read_last_row();
  ASSERT_OK(rows);
  EXPECT_THAT(*rows, ElementsAre("last"));
  EXPECT_THAT(list_batch_rows(1), ElementsAre("first", "last"));
}

TEST_F(UpgradeReadRepairTest, ReplicaThatRefusesACopyGetsNoPartOfABatch) {
  refuse_copies();
  write_padding(100);
  cluster.write_to_store(0, kKey, batch);
  const Result<RowValues> rows = read_last_row();
  EXPECT_THAT(list_batch_rows(1), IsEmpty());
  ASSERT_FALSE(rows.has_value());
  EXPECT_EQ(rows.error().code, ErrorCode::timeout);
}

TEST_F(UpgradeReadRepairTest, ReadBesideARefusedCopySucceedsOnceTheWriteArrives) {
  refuse_copies();
  write_padding(100);
  cluster.write_to_store(0, kKey, batch);
  cluster.simulation.run_task(cluster.get_machine(1), [&] {
    spawn([](storage::Store& store, Bytes partition) -> Task<> {
      co_await sleep_for(300ms);
      EXPECT_OK(co_await store.apply_mutation({make_partition_key(kKey), partition}));
    }(*cluster.get_node(1).stores[0], batch));
  });
  const Result<RowValues> rows = read_last_row();
  ASSERT_OK(rows);
  EXPECT_THAT(*rows, ElementsAre("last"));
  EXPECT_THAT(list_batch_rows(1), ElementsAre("first", "last"));
}

// Without views, a second result could come from a later state of the partition.
TEST_F(UpgradeReadRepairTest, OneResultHasAllRowsBesideLargeOutdatedVersions) {
  const std::string large_value(10_KiB, 'x');
  for (uint32_t row = 0; row < 300; ++row) {
    cluster.write_to_store(row % 2, kKey, make_row_write(2, row, 1, large_value));
    cluster.write_to_store(1 - row % 2, kKey, make_row_deletion(2, row, 2));
  }
  for (const size_t node : {0, 1}) cluster.write_to_store(node, kKey, batch);
  const Result<ReadResult> result =
      cluster.read_page(0, {make_partition_key(kKey), {}, kDefaultByteLimit, kNow});
  ASSERT_OK(result);
  EXPECT_FALSE(result->has_more);
  EXPECT_EQ(result->live_row_count, 2);
}

}  // namespace
}  // namespace widecore::replication
