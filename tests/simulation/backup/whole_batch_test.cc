#include <fmt/format.h>

#include "backup/snapshot_format.h"
#include "cluster/cluster_service.h"
#include "cql/execution/batch_log.h"
#include "cql/query_processor.h"
#include "model/partition_writer.h"
#include "runtime/unix_time.h"
#include "simulation/backup/cluster_backup_fixture.h"

namespace widecore::server {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

// Each batch writes one key to ks.debits, and another partition of ks.credits. A backup reads ks.t
// between them.
class WholeBatchTest : public ClusterBackupTest {
 protected:
  WholeBatchTest() : ClusterBackupTest(/*node_count=*/5) {}

  void SetUp() override {
    ClusterBackupTest::SetUp();
    create_batch_table("debits");
    create_segmented_table();
    create_batch_table("credits");
  }
  void create_batch_table(std::string_view name) {
    ASSERT_OK(send_query(fmt::format(
        "CREATE TABLE ks.{} (k int PRIMARY KEY, number int) WITH gc_grace_seconds = 0 AND "
        "max_write_age_seconds = 0",
        name)));
  }

  Result<ByteBuffer> send_batch() {
    const int number = ++batch_count_;
    return send_query(
        fmt::format("BEGIN BATCH INSERT INTO ks.debits (k, number) VALUES ({0}, {0}); INSERT INTO "
                    "ks.credits (k, number) VALUES (-{0}, {0}); APPLY BATCH",
                    number),
        ConsistencyLevel::quorum);
  }
  void send_batches(int count) {
    for (int index = 0; index < count; ++index) ASSERT_OK(send_batch());
  }
  void run_command_beside_batches(size_t node, std::string name, AdminArguments arguments) {
    start_command(node, std::move(name), std::move(arguments));
    send_batches_until_result();
  }
  void send_batches_until_result() {
    while (!result_) {
      ASSERT_OK(send_batch());
      simulation_.run_for(5ms);
    }
    ASSERT_OK(*result_);
  }
  // Leaves an incomplete backup that has its hold, and has read nothing.
  void interrupt_backup_at_its_start() {
    start_command(1, "backup-create", get_create_arguments());
    while (get_metadata().get_schema().backup_holds.empty()) simulation_.run_for(100us);
    cluster_.get_machine(1).kill_process();
    ASSERT_FALSE(wait_for_result());
    start_node(1);
    simulation_.run_for(10s);
  }

  std::vector<std::string> select_numbers(std::string_view table) {
    std::vector<std::string> rows =
        select_rows(fmt::format("SELECT JSON number FROM ks.{}", table));
    std::ranges::sort(rows);
    return rows;
  }
  void truncate_tables() {
    execute_queries({"TRUNCATE ks.debits", "TRUNCATE ks.credits", "TRUNCATE ks.t"});
  }
  void restore_backup() {
    truncate_tables();
    ASSERT_OK(run_command(0, "backup-restore", add_location()));
  }
  void expect_whole_batches(size_t min_count) {
    const std::vector<std::string> debits = select_numbers("debits");
    const std::vector<std::string> credits = select_numbers("credits");
    EXPECT_GE(debits.size(), min_count);
    EXPECT_TRUE(debits == credits) << debits.size() << " debits, " << credits.size() << " credits";
  }

  int batch_count_ = 0;
};

TEST_F(WholeBatchTest, BackupUnderLoadHasNoPartialBatch) {
  send_batches(10);
  run_command_beside_batches(1, "backup-create", get_create_arguments());
  EXPECT_OK(run_command(2, "backup-verify", add_location()));
  restore_backup();
  expect_whole_batches(20);
}

TEST_F(WholeBatchTest, FirstBatchOfAKeyspaceMayFollowTheStartOfABackup) {
  start_command(1, "backup-create", get_create_arguments());
  wait_for_saved_segments(1);
  send_batches_until_result();
  restore_backup();
  expect_whole_batches(1);
}

TEST_F(WholeBatchTest, ResumedBackupHasTheBatchesOfTheInterruption) {
  send_batches(10);
  start_command(1, "backup-create", get_create_arguments());
  wait_for_saved_segments(40);
  cluster_.get_machine(1).kill_process();
  ASSERT_FALSE(wait_for_result());
  start_node(1);
  simulation_.run_for(10s);
  send_batches(50);
  simulation_.run_for(1min);
  ASSERT_OK(run_command(2, "backup-create", get_create_arguments()));
  restore_backup();
  expect_whole_batches(60);
}

TEST_F(WholeBatchTest, RetainedBatchRevivesNoPurgedDeletion) {
  send_batches(1);
  interrupt_backup_at_its_start();
  send_batches(20);
  for (int number = 1; number <= batch_count_; ++number) {
    ASSERT_OK(send_query(fmt::format("DELETE FROM ks.debits WHERE k = {}", number)));
  }
  run_on_all_nodes("flush");
  simulation_.run_for(30s);
  run_on_all_nodes("repair");
  simulation_.run_for(30s);
  run_on_all_nodes("compact");
  ASSERT_OK(run_command(2, "backup-create", get_create_arguments()));
  simulation_.run_for(20s);
  EXPECT_LT(cluster_.read_metric(0, "widecore_purge_horizon_age_seconds"), 15);
  restore_backup();
  EXPECT_THAT(select_numbers("debits"), IsEmpty());
  EXPECT_THAT(select_numbers("credits"), SizeIs(21));
}

TEST_F(WholeBatchTest, ErasureWaitsForTheRetainedBatches) {
  send_batches(1);
  interrupt_backup_at_its_start();
  EXPECT_OK(run_command(0, "erase-deleted-data"));
  send_batches(1);
  simulation_.run_for(1s);
  EXPECT_THAT(get_command_error(0, "erase-deleted-data"), HasSubstr("retains batches"));
  ASSERT_OK(run_command(2, "backup-create", get_create_arguments()));
  EXPECT_OK(run_command(0, "erase-deleted-data"));
}

TEST_F(WholeBatchTest, StatusNamesAHoldUntilItsRelease) {
  const auto get_status_text = [&] {
    return make_status_command().format_result(run_command(3, "status").value());
  };
  interrupt_backup_at_its_start();
  EXPECT_THAT(get_status_text(), Not(HasSubstr("Backup holds")));  // No batch log exists.
  send_batches(1);
  const uint64_t hold_id = get_metadata().get_schema().backup_holds.begin()->first;
  EXPECT_THAT(get_status_text(),
              ContainsRegex(fmt::format("purging and erase-deleted-data wait for these: {:016x} "
                                        "ends when its cluster backup is complete, or expires in "
                                        "71[0-9][0-9] s",
                                        hold_id)));
  ASSERT_OK(run_command(2, "backup-create", get_create_arguments()));
  simulation_.run_for(1s);
  EXPECT_THAT(get_status_text(), Not(HasSubstr("Backup holds")));
}

// The test performs the steps of the coordinator, but applies the mutation only after the backup
// has saved its table. So the restored table has it only if the backup has read the batch's record.
TEST_F(WholeBatchTest, CoordinatorWhoseSchemaPredatesTheHoldRetainsItsBatch) {
  send_batches(1);
  size_t coordinator = 4;
  for (const Json& node : Json(run_command(0, "status")->at("nodes"))) {
    if (node.at("metadata_role") == "leader" &&
        node.at("address") == format_ip_address(cluster_.get_machine(4).get_address())) {
      coordinator = 3;
    }
  }
  SimulatedMachine& machine = cluster_.get_machine(coordinator);
  cql::BatchLog& batch_log = cluster_.get_first_core(coordinator).query_processor->get_batch_log();
  const auto record = simulation_.run_task(machine, [&]() -> Task<Result<cql::BatchLog::Record>> {
    const auto metadata = cluster_.get_first_core(coordinator).cluster->get_metadata();
    const auto table = metadata->get_schema().find_table("ks", "debits");
    const auto replica_map = metadata->find_replica_map("ks");
    const Bytes key("\0\0\0\1", 4);
    ByteBuffer deletion;
    append_header(deletion, {.tombstone = {get_wall_microseconds(), get_wall_seconds()}});
    const cql::TableMutation mutation{
        table.get(), replica_map.get(), {{table->table_id, compute_token(key), key}, deletion}};
    co_return co_await batch_log.store_batch({&mutation, 1},
                                             {.consistency = ConsistencyLevel::quorum,
                                              .deadline = get_monotonic_time() + 2s,
                                              .creation_time = get_wall_seconds()});
  });
  ASSERT_OK(record);

  cluster_.isolate_node(coordinator);
  start_command(1, "backup-create", get_create_arguments());
  // The backup writes its plan only after the barrier of its hold.
  ASSERT_TRUE(simulation_.run_until([&] { return !list_objects("/id").empty(); }, 4s));
  ASSERT_THAT(get_metadata(0).get_schema().backup_holds, SizeIs(1));
  ASSERT_OK(simulation_.run_task(machine, [&]() -> Task<Result<>> {
    EXPECT_THAT(get_metadata(coordinator).get_schema().backup_holds, IsEmpty());
    cluster_.end_isolations();
    co_return co_await batch_log.delete_record(*record);
  }));
  // A table with unflushed data has 8 segments.
  const std::string table_directory =
      fmt::format("/table{}/", get_metadata().get_schema().find_table("ks", "debits")->table_id);
  const auto is_in_table = [&](const auto& path) {
    return path.native().contains(table_directory);
  };
  while (std::ranges::count_if(list_objects("/index"), is_in_table) < 8 && !result_) {
    simulation_.run_for(1ms);
  }
  ASSERT_THAT(select_numbers("debits"), SizeIs(1)) << "a replay has applied the batch";
  ASSERT_OK(send_query("DELETE FROM ks.debits WHERE k = 1"));
  ASSERT_FALSE(result_);
  ASSERT_OK(wait_for_result());
  restore_backup();
  EXPECT_THAT(select_numbers("debits"), IsEmpty());
}

TEST_F(WholeBatchTest, ConsecutiveSnapshotsUnderLoadHaveNoPartialBatch) {
  send_batches(10);
  for (const size_t node : cluster_.list_active_nodes()) {
    run_command_beside_batches(node, "snapshot", {{"name", "monday"}});
    send_batches(30);
  }
  truncate_tables();
  run_on_all_nodes("restore", {{"name", "monday"}});
  EXPECT_OK(run_command(0, "check-restore"));
  expect_whole_batches(100);
}

// A node has no purge horizon for the ranges of others, whose partitions its batch file has.
TEST_F(WholeBatchTest, SnapshotsUnderLoadAfterAPurgeRoundAreComplete) {
  execute_queries(
      {"CREATE TABLE ks.wide (k int PRIMARY KEY, a int, b int) WITH gc_grace_seconds = 20",
       "ALTER TABLE ks.debits WITH gc_grace_seconds = 20",
       "ALTER TABLE ks.credits WITH gc_grace_seconds = 20",
       "INSERT INTO ks.wide (k, a, b) VALUES (1, 1, 1)"});
  send_batches(10);
  simulation_.run_for(1min);
  for (const size_t node : cluster_.list_active_nodes()) {
    run_command_beside_batches(node, "snapshot", {{"name", "monday"}});
  }
  run_on_all_nodes("restore", {{"name", "monday"}});
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  truncate_tables();
  execute_queries({"TRUNCATE ks.wide"});
  run_on_all_nodes("restore", {{"name", "monday"}});
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
  expect_whole_batches(10);
}

TEST_F(WholeBatchTest, SnapshotRecordsTheHorizonsOfOtherNodesForItsBatchFile) {
  send_batches(1);
  simulation_.run_for(1min);
  ASSERT_OK(run_command(1, "snapshot", {{"name", "monday"}}));
  send_batches(30);
  ASSERT_OK(run_command(0, "snapshot", {{"name", "monday"}}));
  const Result<backup::Snapshot> snapshot = simulation_.run_task(
      cluster_.get_machine(0), [] { return backup::load_snapshot("/data", "monday"); });
  ASSERT_OK(snapshot);
  const backup::SnapshotOrigin& origin = *snapshot->manifest.origin;
  const auto get_table_id = [&](std::string_view name) {
    return get_metadata().get_schema().find_table("ks", name)->table_id;
  };
  const auto covers_token = [&](std::string_view table, Token token) {
    return std::ranges::any_of(origin.list_saved_ranges("ks", get_table_id(table)),
                               [&](const backup::ReplicatedRange* range) {
                                 EXPECT_GT(range->delivered_time, 0);
                                 return range->span.overlaps_span({token, token});
                               });
  };
  int foreign_count = 0;
  for (int number = 2; number <= batch_count_; ++number) {
    const Token token = compute_token(std::string{0, 0, 0, static_cast<char>(number)});
    EXPECT_TRUE(covers_token("debits", token));
    if (!covers_token("t", token)) ++foreign_count;
  }
  EXPECT_GT(foreign_count, 0);
}

TEST_F(WholeBatchTest, SnapshotWithOnlyABatchFileRevivesNoPurgedRow) {
  send_batches(1);
  ASSERT_OK(run_command(1, "snapshot", {{"name", "monday"}, {"table", "ks.debits"}}));
  send_batches(30);
  ASSERT_OK(run_command(0, "snapshot", {{"name", "monday"}, {"table", "ks.debits"}}));
  // The snapshot is then like that of a node in a datacenter without replicas.
  ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), []() -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(auto snapshot, co_await backup::load_snapshot("/data", "monday"));
    snapshot.manifest.origin->placements.at("ks").ranges.clear();
    co_return co_await backup::write_snapshot_manifest(snapshot);
  }));
  for (int number = 1; number <= batch_count_; ++number) {
    ASSERT_OK(send_query(fmt::format("DELETE FROM ks.debits WHERE k = {}", number)));
  }
  run_on_all_nodes("flush");
  simulation_.run_for(11min);
  run_on_all_nodes("compact");
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "monday"}}),
              HasSubstr("may have purged deletions"));
  EXPECT_THAT(select_numbers("debits"), IsEmpty());
}

TEST_F(WholeBatchTest, SnapshotsWithoutACommonHoldAreIncomplete) {
  execute_queries({"ALTER TABLE ks.debits WITH gc_grace_seconds = 86400"});
  send_batches(1);
  ASSERT_OK(run_command(0, "snapshot", {{"name", "monday"}}));
  for (const size_t node : cluster_.list_active_nodes()) {
    cluster_.get_machine(node).set_clock_skew(11min);
  }
  simulation_.run_for(30s);
  ASSERT_THAT(get_metadata().get_schema().backup_holds, IsEmpty());
  for (const size_t node : {1, 2, 3, 4})
    ASSERT_OK(run_command(node, "snapshot", {{"name", "monday"}}));
  truncate_tables();
  run_on_all_nodes("restore", {{"name", "monday"}, {"table", "ks.debits"}});
  EXPECT_THAT(get_command_error(0, "check-restore", {{"table", "ks.debits"}}),
              HasSubstr("only parts of logged batches"));
}

TEST_F(WholeBatchTest, RepeatedSnapshotsShareAHoldWithOneThatHadFailed) {
  send_batches(10);
  for (const size_t node : {0, 1, 2, 3}) {
    ASSERT_OK(run_command(node, "snapshot", {{"name", "monday"}}));
    ASSERT_OK(run_command(node, "delete-snapshot", {{"name", "monday"}}));
  }
  for (const size_t node : {4, 3, 2, 1, 0}) {
    ASSERT_OK(run_command(node, "snapshot", {{"name", "monday"}}));
    send_batches(10);
  }
  truncate_tables();
  run_on_all_nodes("restore", {{"name", "monday"}});
  EXPECT_OK(run_command(0, "check-restore"));
  expect_whole_batches(10);
}

TEST_F(WholeBatchTest, FrequentSnapshotsDoNotStopPurging) {
  send_batches(1);
  for (int round = 0; round < 16; ++round) {
    run_on_all_nodes("snapshot", {{"table", "ks.debits"}});
    simulation_.run_for(1min);
  }
  EXPECT_LT(cluster_.read_metric(0, "widecore_purge_horizon_age_seconds"), 14 * 60);
}

// A hold serves three sets of snapshots, and lasts for up to 10 minutes after the last.
TEST_F(WholeBatchTest, SnapshotsEveryFourMinutesDelayPurgingByAtMost18Minutes) {
  send_batches(1);
  for (int minute = 0; minute < 32; ++minute) {
    if (minute % 4 == 0) run_on_all_nodes("snapshot", {{"table", "ks.debits"}});
    simulation_.run_for(1min);
    EXPECT_LT(cluster_.read_metric(0, "widecore_purge_horizon_age_seconds"), 19 * 60) << minute;
  }
}

TEST_F(WholeBatchTest, SnapshotHasAColumnThatIsAddedDuringIt) {
  // The node waits for the deliveries of a replica that does not answer.
  cluster_.get_machine(4).pause_process();
  start_command(1, "snapshot", {{"name", "monday"}});
  simulation_.run_for(100ms);
  cluster_.get_machine(1).pause_process();
  cluster_.get_machine(4).resume_process();
  ASSERT_OK(send_query("ALTER TABLE ks.t ADD w int"));
  cluster_.get_machine(1).resume_process();
  ASSERT_OK(wait_for_result());
  execute_queries({"DROP TABLE ks.t", "CREATE TABLE ks.narrow (k int PRIMARY KEY, v text)"});
  EXPECT_THAT(get_command_error(1, "restore",
                                {{"name", "monday"}, {"table", "ks.t"}, {"into", "ks.narrow"}}),
              HasSubstr("column w"));
}

TEST_F(WholeBatchTest, SnapshotsWithANameForEachNodeHaveNoPartialBatch) {
  send_batches(10);
  for (const size_t node : cluster_.list_active_nodes()) {
    ASSERT_OK(run_command(node, "snapshot", {{"name", fmt::format("monday-{}", node)}}));
    send_batches(10);
  }
  truncate_tables();
  for (const size_t node : cluster_.list_active_nodes()) {
    ASSERT_OK(run_command(node, "restore", {{"name", fmt::format("monday-{}", node)}}));
  }
  EXPECT_OK(run_command(0, "check-restore"));
  expect_whole_batches(20);
}

TEST_F(WholeBatchTest, RoundOfHoldsMayEndBetweenTheSnapshotsOfABackup) {
  send_batches(10);
  for (int index = 0; index < 2; ++index) {
    ASSERT_OK(run_command(2, "snapshot", {{"name", "monday"}, {"table", "ks.debits"}}));
    ASSERT_OK(run_command(2, "delete-snapshot", {{"name", "monday"}}));
  }
  for (const size_t node : cluster_.list_active_nodes()) {
    ASSERT_OK(run_command(node, "snapshot", {{"name", "monday"}}));
    send_batches(10);
  }
  truncate_tables();
  run_on_all_nodes("restore", {{"name", "monday"}});
  EXPECT_OK(run_command(0, "check-restore"));
  expect_whole_batches(20);
}

TEST_F(WholeBatchTest, BackupFailsIfAnAliasStopsWritingItsSavedTable) {
  create_batch_table("next_credits");
  execute_queries({"CREATE ALIAS ks.live FOR credits ALSO WRITE next_credits"});
  send_batches(1);
  interrupt_backup_at_its_start();
  execute_queries({"ALTER ALIAS ks.live FOR next_credits ALSO WRITE credits",
                   "ALTER ALIAS ks.live FOR next_credits"});
  EXPECT_THAT(get_command_error(2, "backup-create", get_create_arguments()),
              HasSubstr("alias ks.live stopped writing table credits"));
  EXPECT_OK(run_command(2, "backup-create", get_create_arguments()));
}

TEST_F(WholeBatchTest, SnapshotHasNoDeletedValueOfARetainedBatch) {
  ASSERT_OK(run_command(0, "snapshot", {{"name", "monday"}}));
  std::string batch = "BEGIN BATCH ";
  for (int key = 0; key < 20; ++key) {
    batch += fmt::format("INSERT INTO ks.t (k, v) VALUES ({}, 'erased-value'); ", key);
  }
  ASSERT_OK(send_query(batch + "APPLY BATCH"));
  for (int key = 0; key < 20; ++key) {
    ASSERT_OK(send_query(fmt::format("DELETE FROM ks.t WHERE k = {}", key)));
  }
  ASSERT_OK(run_command(0, "snapshot", {{"name", "tuesday"}}));
  const std::string content =
      cluster_.get_machine(0).get_disk().read_file("/data/snapshots/tuesday/core0.batches").value();
  EXPECT_FALSE(content.contains("erased-value"));
}

}  // namespace
}  // namespace widecore::server
