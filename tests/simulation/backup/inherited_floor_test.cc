// No write revives a row whose deletion was purged before a snapshot or before an upgrade.
#include "base/sealed_record.h"
#include "cluster/cluster_service.h"
#include "cluster/metadata_log/node_storage.h"
#include "convergence/purge/purge_gate.h"
#include "model/features.h"
#include "runtime/unix_time.h"
#include "server/data_directory.h"
#include "simulation/backup/backup_fixture.h"

namespace widecore::server {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint16_t kEarlierFeatureLevel = 4;

// ks.t has purged the deletion of key 1, whose timestamp was deletion_timestamp_.
class InheritedFloorTest : public BackupFixture {
 protected:
  void SetUp() override {
    BackupFixture::SetUp();
    create_table(/*row_count=*/3);
    execute_queries({"CREATE TABLE ks.other (k int PRIMARY KEY, v text)"});
    deletion_timestamp_ = get_timestamp();
    execute_queries(
        {fmt::format("DELETE FROM ks.t USING TIMESTAMP {} WHERE k = 1", deletion_timestamp_)});
    for (int pass = 0; pass < 3; ++pass) {
      simulation_.run_for(30s);
      run_on_all_nodes("compact");
    }
    ASSERT_THAT(get_insert_error("t", deletion_timestamp_), HasSubstr("timestamp floor"));
  }

  Timestamp get_timestamp() {
    return simulation_.run_task(cluster_.get_machine(0), get_wall_microseconds);
  }
  // Returns an empty string if the write succeeds.
  std::string get_insert_error(std::string_view table, Timestamp timestamp) {
    const Result<ByteBuffer> reply =
        send_query(fmt::format("INSERT INTO ks.{} (k, v) VALUES (1, 'late') USING TIMESTAMP {}",
                               table, timestamp),
                   ConsistencyLevel::quorum);
    return reply ? "" : reply.error().message;
  }
  void expect_late_write_refusal(std::string_view table) {
    EXPECT_THAT(get_insert_error(table, deletion_timestamp_), HasSubstr("timestamp floor"));
    EXPECT_THAT(select_rows(fmt::format("SELECT JSON * FROM ks.{} WHERE k = 1", table)), IsEmpty());
  }
  bool is_estimation_pending() const {
    return get_metadata().get_schema().timestamp_floors->get_pending_estimation().has_value();
  }

  // Stops the nodes, and leaves the metadata of an earlier release, which has no floors.
  void emulate_earlier_release(uint16_t feature_level = kEarlierFeatureLevel) {
    const auto rewrite_metadata = [&]() -> Task<Result<>> {
      cluster::NodeStorage storage(get_metadata_directory("/data"));
      CO_ASSIGN_OR_RETURN(cluster::StoredNodeState stored, co_await storage.load_state());
      storage.set_local_node_id(stored.local_node_id.value());
      auto schema = std::make_shared<Schema>(*stored.metadata.value().schema);
      schema->feature_level = feature_level;
      schema->timestamp_floors = std::make_shared<TimestampFloors>();
      stored.metadata->schema = std::move(schema);
      co_return co_await storage.save_metadata(*stored.metadata);
    };
    simulation_.run_for(5s);
    for (const size_t index : {0, 1, 2}) {
      ASSERT_OK(simulation_.run_task(cluster_.get_machine(index), rewrite_metadata));
      cluster_.get_machine(index).cut_power();
    }
  }
  void upgrade_cluster(uint16_t feature_level = kEarlierFeatureLevel) {
    ASSERT_NO_FATAL_FAILURE(emulate_earlier_release(feature_level));
    complete_upgrade();
  }
  void complete_upgrade() {
    cluster_.start_all_nodes();
    for (const size_t index : {0, 1, 2}) start_node(index);
    ASSERT_TRUE(simulation_.run_until(
        [&] {
          return get_metadata().get_schema().feature_level == kLatestFeatureLevel &&
                 !is_estimation_pending();
        },
        30s));
  }

  Timestamp deletion_timestamp_ = 0;
};

TEST_F(InheritedFloorTest, RestoreIntoAnotherTableRaisesItsFloor) {
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  run_on_all_nodes("restore", {{"name", "backup"}, {"table", "ks.t"}, {"into", "ks.other"}});
  expect_late_write_refusal("other");
  EXPECT_EQ(get_insert_error("other", deletion_timestamp_ + 1), "");
}

TEST_F(InheritedFloorTest, RestoreOfTheSnapshotOfATruncationRaisesTheFloor) {
  const TableId table_id = get_metadata().get_schema().find_table("ks", "t")->table_id;
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(10s);
  run_on_all_nodes("restore", {{"name", fmt::format("dropped-ks-t-{}", table_id)}});
  expect_late_write_refusal("t");
  EXPECT_EQ(get_insert_error("t", deletion_timestamp_ + 1), "");
}

TEST_F(InheritedFloorTest, RestoreOfATableWithoutDeletionsRaisesNoFloor) {
  EXPECT_EQ(get_insert_error("other", 1), "");
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  execute_queries({"TRUNCATE ks.t"});
  run_on_all_nodes("restore", {{"name", "backup"}, {"table", "ks.other"}, {"into", "ks.t"}});
  EXPECT_EQ(get_insert_error("t", 1), "");
}

TEST_F(InheritedFloorTest, UpgradeEstimatesAFloorFromTheGracePeriod) {
  ASSERT_NO_FATAL_FAILURE(upgrade_cluster());
  expect_late_write_refusal("t");
  EXPECT_EQ(get_insert_error("t", get_timestamp()), "");
  // With the default grace period, a purged deletion is 10 days old, and may have led by 3 days.
  EXPECT_EQ(get_insert_error("other", get_timestamp() - to_microseconds(7 * 24h)), "");
  EXPECT_THAT(get_insert_error("other", get_timestamp() - to_microseconds(7 * 24h + 1h)),
              HasSubstr("estimated timestamp floor"));
  execute_queries({"CREATE TABLE ks.later (k int PRIMARY KEY, v text)", "TRUNCATE ks.t"});
  EXPECT_EQ(get_insert_error("later", 1), "");
  EXPECT_EQ(get_insert_error("t", 1), "");
}

// The parameter is the feature level before the upgrade.
class RaisedGracePeriodTest : public InheritedFloorTest,
                              public testing::WithParamInterface<uint16_t> {};

TEST_P(RaisedGracePeriodTest, EstimateCoversThePurgesBeforeTheRaise) {
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 864000"});
  ASSERT_NO_FATAL_FAILURE(upgrade_cluster(GetParam()));
  expect_late_write_refusal("t");
}

INSTANTIATE_TEST_SUITE_P(FeatureLevels, RaisedGracePeriodTest, testing::Values(3, 4));

// Release 0.2.0 may have purged it with a lower gc_grace_seconds, of which 0.3.0 has no record.
TEST_F(InheritedFloorTest, EstimateIgnoresTheGracePeriodOfATableWithoutAHistory) {
  const TableId table_id = get_metadata().get_schema().find_table("ks", "other")->table_id;
  convergence::PurgeState state = cluster_.get_first_core(0).purge_gate->get_state();
  state.lower_first_write_time(table_id, 0);
  ASSERT_NO_FATAL_FAILURE(emulate_earlier_release());
  cluster_.get_machine(0).get_disk().write_file("/data/purge_state",
                                                seal_record({"WCPURGES", 4}, state));
  ASSERT_NO_FATAL_FAILURE(complete_upgrade());
  expect_late_write_refusal("other");
}

TEST_F(InheritedFloorTest, EstimateCoversARestoreBeforeTheUpgrade) {
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  run_on_all_nodes("restore", {{"name", "backup"}, {"table", "ks.t"}, {"into", "ks.other"}});
  ASSERT_NO_FATAL_FAILURE(upgrade_cluster());
  expect_late_write_refusal("other");
}

TEST_F(InheritedFloorTest, RestoreCopiesAnEstimatedFloor) {
  ASSERT_NO_FATAL_FAILURE(upgrade_cluster());
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  execute_queries({"TRUNCATE ks.other"});
  run_on_all_nodes("restore", {{"name", "backup"}, {"table", "ks.t"}, {"into", "ks.other"}});
  expect_late_write_refusal("other");
}

TEST_F(InheritedFloorTest, TableOptionDisablesTheEstimatedFloorUntilItIsRemoved) {
  execute_queries({"ALTER TABLE ks.other WITH tombstone_gc = {'ignore_estimated_floor': true}"});
  ASSERT_NO_FATAL_FAILURE(upgrade_cluster());
  EXPECT_EQ(get_insert_error("other", 1), "");
  execute_queries({"ALTER TABLE ks.other WITH tombstone_gc = {}"});
  EXPECT_THAT(get_insert_error("other", 1), HasSubstr("ignore_estimated_floor"));
}

TEST_F(InheritedFloorTest, NodeThatStopsBeforeTheEstimationBlocksOnlyOldTimestamps) {
  ASSERT_NO_FATAL_FAILURE(emulate_earlier_release());
  cluster_.start_all_nodes();
  ASSERT_TRUE(simulation_.run_until(
      [&] { return cluster_.is_serving(0) && is_estimation_pending(); }, 2min));
  cluster_.get_machine(2).kill_process();
  simulation_.run_for(30s);
  ASSERT_TRUE(is_estimation_pending());
  EXPECT_THAT(get_insert_error("t", deletion_timestamp_), HasSubstr("needs all nodes"));
  EXPECT_EQ(get_insert_error("other", get_timestamp()), "");
  start_node(2);
  ASSERT_TRUE(simulation_.run_until([&] { return !is_estimation_pending(); }, 1min));
  expect_late_write_refusal("t");
}

}  // namespace
}  // namespace widecore::server
