#include <gmock/gmock.h>

#include "cluster/cluster_service.h"
#include "model/legacy_keys.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "server/legacy_key_mover.h"
#include "simulation/backup/backup_fixture.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

using testing::ElementsAre;

// The table ks.t has one row under the legacy key of (null, 1).
class LegacyKeyRestoreTest : public BackupFixture {
 protected:
  static constexpr std::string_view kRow = R"({"v": 7})";
  static constexpr Bytes kLegacyKey{"\xff\xff\xff\xfe\0\0\0\4\0\0\0\1", 12};
  static constexpr Bytes kNormalizedKey{"\xff\xff\xff\xff\0\0\0\4\0\0\0\1", 12};

  void SetUp() override {
    BackupFixture::SetUp();
    execute_queries({"CREATE TABLE ks.t (k tuple<int, int> PRIMARY KEY, v int)",
                     "CREATE TABLE ks.other (k tuple<int, int> PRIMARY KEY, v int)",
                     "INSERT INTO ks.other (k, v) VALUES ((null, 1), 7)"});
    ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), [this] { return store_legacy_row(); }));
    execute_queries({"TRUNCATE ks.other"});
  }

  const TableSchema& get_table(std::string_view name = "t") const {
    return *get_metadata().get_schema().find_table("ks", name);
  }
  void start_mover() {
    cluster_.get_machine(0).spawn_task([this]() -> Task<> {
      mover_ = new LegacyKeyMover(cluster_.get_node(0).get_services(),
                                  cluster_.get_node(0).get_backup_context());
      co_return;
    });
  }
  bool wait_for_stage(LegacyKeyStage stage) {
    return simulation_.run_until([&] { return get_table().legacy_key_stage == stage; }, 2min);
  }
  void restore_into_other_table() {
    run_on_all_nodes("restore", {{"name", "backup"}, {"table", "ks.t"}, {"into", "ks.other"}});
  }

  LegacyKeyMover* mover_ = nullptr;  // It lives as long as its process.

 private:
  Task<Result<>> store_legacy_row() {
    const CoreServices& services = cluster_.get_first_core(0);
    CO_RETURN_IF_ERROR(co_await services.cluster->change_schema(SetLegacyKeyStage{
        {"ks", "t"}, get_table().table_id, LegacyKeyStage::absent, LegacyKeyStage::stored}));
    const auto replica_map = get_metadata().find_replica_map("ks");
    const replication::RequestOptions options{.consistency = ConsistencyLevel::all,
                                              .deadline = get_monotonic_time() + 1s,
                                              .creation_time = get_wall_seconds()};
    const ReadCommand command{
        .key = {get_table("other").table_id, compute_token(kNormalizedKey), kNormalizedKey}};
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await services.coordinator->read(*replica_map, command, options));
    co_return co_await services.coordinator->write(
        *replica_map,
        {{get_table().table_id, compute_token(kLegacyKey), kLegacyKey}, result.partition}, options);
  }
};

TEST_F(LegacyKeyRestoreTest, RestoreNormalizesTheKey) {
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  restore_into_other_table();
  EXPECT_THAT(select_rows("SELECT JSON v FROM ks.other WHERE k = (null, 1)"), ElementsAre(kRow));
  EXPECT_THAT(select_rows("SELECT JSON v FROM ks.other"), ElementsAre(kRow));
}

TEST_F(LegacyKeyRestoreTest, TombstoneOfAMovedPartitionDeletesNoRestoredRow) {
  start_mover();
  ASSERT_TRUE(wait_for_stage(LegacyKeyStage::deleted));
  run_on_all_nodes("snapshot", {{"name", "backup"}});
  restore_into_other_table();
  EXPECT_THAT(select_rows("SELECT JSON v FROM ks.other"), ElementsAre(kRow));
}

TEST_F(LegacyKeyRestoreTest, TombstoneOfAMovedPartitionIsPurgedAndRaisesNoFloor) {
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 0 AND max_write_age_seconds = 0"});
  start_mover();
  ASSERT_TRUE(wait_for_stage(LegacyKeyStage::deleted));
  for (const size_t index : {0, 1, 2}) {
    cluster_.get_machine(index).set_clock_skew(kMaxTimestampLead + 1h);
  }
  simulation_.run_for(10s);
  run_on_all_nodes("confirm-clock");
  for (int pass = 0; pass < 3; ++pass) {
    simulation_.run_for(30s);
    run_on_all_nodes("compact");
  }
  const ReadCommand command{.key = {get_table().table_id, compute_token(kLegacyKey), kLegacyKey}};
  ReadResult result;
  ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), [&] {
    return cluster_.get_first_core(0).store->read_partition(command, result);
  }));
  EXPECT_TRUE(parse_partition(result.partition).is_empty());
  execute_queries({"INSERT INTO ks.t (k, v) VALUES ((2, 2), 8) USING TIMESTAMP 1"});
  EXPECT_THAT(select_rows("SELECT JSON v FROM ks.t WHERE k = (null, 1)"), ElementsAre(kRow));
}

TEST_F(LegacyKeyRestoreTest, BackupThatSpansTheMoveIsIncomplete) {
  ASSERT_OK(run_command(0, "snapshot", {{"name", "backup"}}));
  start_mover();
  ASSERT_TRUE(wait_for_stage(LegacyKeyStage::deleted));
  for (const size_t index : {1, 2}) ASSERT_OK(run_command(index, "snapshot", {{"name", "backup"}}));
  restore_into_other_table();
  EXPECT_THAT(get_command_error(0, "check-restore"), testing::HasSubstr("moved partition keys"));
}

TEST_F(LegacyKeyRestoreTest, MoveWaitsForAReplicaAndResumesAfterAPowerLossInEachStage) {
  cluster_.get_machine(2).kill_process();
  simulation_.run_for(10s);
  start_mover();
  simulation_.run_for(30s);
  EXPECT_THAT(mover_->describe_progress().value_or(""), testing::HasSubstr("needs all replicas"));
  EXPECT_EQ(get_table().legacy_key_stage, LegacyKeyStage::stored);
  cluster_.start_node(2);
  for (const LegacyKeyStage stage : {LegacyKeyStage::copying, LegacyKeyStage::copied}) {
    ASSERT_TRUE(wait_for_stage(stage));
    cluster_.get_machine(0).cut_power();
    cluster_.start_node(0);
    ASSERT_TRUE(simulation_.run_until([&] { return cluster_.is_serving(0); }, 1min));
  }
  ASSERT_TRUE(wait_for_stage(LegacyKeyStage::deleted));
  EXPECT_THAT(select_rows("SELECT JSON v FROM ks.t WHERE k = (null, 1)"), ElementsAre(kRow));
  EXPECT_THAT(select_rows("SELECT JSON v FROM ks.t"), ElementsAre(kRow));
}

}  // namespace
}  // namespace widecore::server
