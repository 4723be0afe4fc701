#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "backup/snapshot_format.h"
#include "protocol/request.h"
#include "runtime/unix_time.h"
#include "simulation/backup/cluster_backup_fixture.h"
#include "simulation/framework/direct_request.h"

namespace widecore::server {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::SizeIs;
using testing::UnorderedElementsAre;

// The snapshots and the cluster backup "early" have counters of 100. Those named "late" have 150,
// from a table that was truncated and restored in between.
class CounterRestoreTest : public ClusterBackupTest {
 protected:
  static constexpr int kKeyCount = 20;
  static constexpr std::string_view kRefusal = "contains restored data itself";

  CounterRestoreTest() : ClusterBackupTest(/*node_count=*/4) {}

  void SetUp() override {
    ClusterBackupTest::SetUp();
    for (const std::string_view name : {"source", "target"}) {
      ASSERT_OK(send_query(fmt::format("CREATE TABLE ks.{} (k int PRIMARY KEY, a counter)", name)));
    }
    save_source("empty");
    execute_queries({"TRUNCATE ks.source"});
    increment_counters("source", 100);
    save_source("early");
    increment_counters("source", 50);
    save_source("middle");
    execute_queries({"TRUNCATE ks.source"});
    run_on_all_nodes("restore", {{"name", "middle"}});
    save_source("late");
  }
  void increment_counters(std::string_view table, int delta) {
    for (int key = 0; key < kKeyCount; ++key) {
      ASSERT_OK(
          send_query(fmt::format("UPDATE ks.{} SET a += {} WHERE k = {}", table, delta, key)));
    }
  }
  void save_source(const std::string& name) {
    const AdminArguments arguments = {{"name", name}, {"table", "ks.source"}};
    run_on_all_nodes("snapshot", arguments);
    ASSERT_OK(run_command(0, "backup-create", add_location(arguments)));
  }

  static AdminArguments make_restore_arguments(const std::string& name) {
    return {{"name", name}, {"into", "ks.target"}};
  }
  std::string merge_cluster_backup(const std::string& name) {
    AdminArguments arguments = add_location(make_restore_arguments(name));
    arguments.emplace("allow_purged_deletions", "true");
    return get_command_error(1, "backup-restore", arguments);
  }
  void expect_totals(int total) {
    const std::vector<std::string> rows = select_rows("SELECT JSON a FROM ks.target");
    EXPECT_THAT(rows, SizeIs(kKeyCount));
    EXPECT_THAT(rows, Each(fmt::format("{{\"a\": {}}}", total)));
  }
};

TEST_F(CounterRestoreTest, OneOfTwoConcurrentRestoresOfDifferentDepthsIsRefused) {
  start_command(0, "restore", make_restore_arguments("early"));
  const std::string late_error = get_command_error(1, "restore", make_restore_arguments("late"));
  EXPECT_THAT((std::vector{wait_for_error(), late_error}),
              UnorderedElementsAre("", HasSubstr(kRefusal)));
}

TEST_F(CounterRestoreTest, ConcurrentRestoresOfOneBackupSucceed) {
  start_command(0, "restore", make_restore_arguments("late"));
  EXPECT_OK(run_command(1, "restore", make_restore_arguments("late")));
  EXPECT_OK(wait_for_result());
  expect_totals(150);
}

TEST_F(CounterRestoreTest, ClusterBackupWithRestoredDataIsRefusedAfterASnapshot) {
  run_on_all_nodes("restore", make_restore_arguments("early"));
  EXPECT_THAT(merge_cluster_backup("late"), HasSubstr(kRefusal));
  EXPECT_EQ(merge_cluster_backup("middle"), "");
  expect_totals(150);
}

TEST_F(CounterRestoreTest, ClusterBackupIsRefusedAfterOneWithRestoredData) {
  ASSERT_EQ(merge_cluster_backup("late"), "");
  EXPECT_THAT(merge_cluster_backup("early"), HasSubstr(kRefusal));
  expect_totals(150);
}

TEST_F(CounterRestoreTest, SnapshotsMayFollowAClusterBackupOfTheSameTable) {
  ASSERT_EQ(merge_cluster_backup("late"), "");
  increment_counters("target", 1);
  run_on_all_nodes("restore", make_restore_arguments("late"));
  EXPECT_OK(run_command(0, "check-restore", {{"table", "ks.target"}}));
  expect_totals(151);
}

TEST_F(CounterRestoreTest, RestoreThatAddedNothingDoesNotCountAsAnotherSource) {
  run_on_all_nodes("restore", make_restore_arguments("empty"));
  run_on_all_nodes("restore", make_restore_arguments("late"));
  expect_totals(150);
  EXPECT_THAT(get_command_error(0, "restore", make_restore_arguments("early")),
              HasSubstr(kRefusal));
}

TEST_F(CounterRestoreTest, RestoreOfItsOwnSnapshotDoesNotCloseATableToOthers) {
  increment_counters("target", 1);
  simulation_.run_for(30s);
  run_on_all_nodes("snapshot", {{"name", "own"}, {"table", "ks.target"}});
  run_on_all_nodes("restore", {{"name", "own"}});
  run_on_all_nodes("restore", make_restore_arguments("early"));
  expect_totals(101);
}

TEST_F(CounterRestoreTest, DeletedColumnOfAClusterBackupHidesNoIncrementOfItsSuccessor) {
  execute_queries({"CREATE TABLE ks.original (k int PRIMARY KEY, a counter, b counter)",
                   "ALTER TABLE ks.target ADD b counter",
                   "UPDATE ks.original SET b += 1 WHERE k = 1",
                   "DELETE a FROM ks.original WHERE k = 1"});
  ASSERT_OK(
      run_command(0, "backup-create", add_location({{"name", "old"}, {"table", "ks.original"}})));
  execute_queries({"ALTER TABLE ks.original DROP a", "ALTER TABLE ks.original ADD a counter",
                   "UPDATE ks.original SET a += 100 WHERE k = 1"});
  run_on_all_nodes("snapshot", {{"name", "new"}, {"table", "ks.original"}});
  ASSERT_OK(run_command(0, "backup-restore", add_location(make_restore_arguments("old"))));
  std::vector<std::string> errors;
  for (const size_t node : cluster_.list_active_nodes()) {
    errors.push_back(get_command_error(node, "restore", make_restore_arguments("new")));
  }
  EXPECT_THAT(errors, testing::Contains(HasSubstr("DROP of a column")).Times(3));
}

TEST_F(CounterRestoreTest, SnapshotIsNotCaughtUpIfItsOwnWritesMayBeUndelivered) {
  SimulatedMachine& machine = cluster_.get_machine(0);
  const auto count_caught_up_ranges = [&](const std::string& name) {
    const auto snapshot =
        simulation_.run_task(machine, [&] { return backup::load_snapshot("/data", name); });
    return std::ranges::count_if(snapshot.value().manifest.origin->placements.at("ks").ranges,
                                 &backup::ReplicatedRange::is_caught_up);
  };
  EXPECT_GT(count_caught_up_ranges("late"), 0);

  start_command(0, "snapshot", {{"name", "last"}, {"allow_stale_schema", "true"}});
  while (machine.get_disk().list_files("/data/snapshots/last").empty()) simulation_.run_for(10us);
  cluster_.isolate_node(0);
  ASSERT_OK(wait_for_result());
  EXPECT_EQ(count_caught_up_ranges("last"), 0);
}

// No purge round passes the start of the lineage, so all new groups of a leader have one timestamp.
class CounterGenerationTest : public BackupFixture {
 protected:
  void SetUp() override {
    settings_.has_fast_purging = false;
    BackupFixture::SetUp();
    execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY, x counter, other counter)"});
  }
  void increment_counter(int delta, int count = 1) {
    for (int index = 0; index < count; ++index) {
      ASSERT_OK(send_query(fmt::format("UPDATE ks.t SET x += {} WHERE k = 1", delta)));
    }
  }
  // Returns the name of the snapshot.
  std::string truncate_table() {
    const TableId table_id = get_metadata().get_schema().find_table("ks", "t")->table_id;
    execute_queries({"TRUNCATE ks.t"});
    simulation_.run_for(3s);
    return fmt::format("dropped-ks-t-{}", table_id);
  }
  // Returns the snapshots of two generations. The first has 5 after a deletion, and the second 100.
  std::array<std::string, 2> write_generations() {
    increment_counter(1000);
    execute_queries({"DELETE FROM ks.t WHERE k = 1"});
    increment_counter(5);
    const std::string first_name = truncate_table();
    increment_counter(100);
    return {first_name, truncate_table()};
  }
  void delete_with_fast_clock() {
    const auto send_deletion = [&] {
      protocol::QueryRequest query{"DELETE FROM ks.t WHERE k = 1",
                                   {.consistency = ConsistencyLevel::all}};
      query.parameters.default_timestamp = get_wall_microseconds() + to_microseconds(4min);
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0, query);
      return simulation::send_direct_request(cluster_.get_machine(0).get_address(),
                                             std::move(frame), 30s);
    };
    ASSERT_OK(simulation_.run_task(cluster_.get_client_machine(), send_deletion).message);
  }
  void add_column_again() {
    run_on_all_nodes("snapshot", {{"name", "backup"}});
    execute_queries({"ALTER TABLE ks.t DROP x", "ALTER TABLE ks.t ADD x counter"});
  }
  void expect_refusal(const std::string& name, std::string_view reason) {
    for (const size_t node : cluster_.list_active_nodes()) {
      EXPECT_THAT(get_command_error(node, "restore", {{"name", name}}), HasSubstr(reason));
    }
  }
  void expect_total(int total) {
    EXPECT_THAT(select_rows("SELECT JSON x FROM ks.t"),
                testing::ElementsAre(fmt::format("{{\"x\": {}}}", total)));
  }
};

TEST_F(CounterGenerationTest, IncrementsThatARestoredDeletionWouldHideAreRefused) {
  const auto [first_name, second_name] = write_generations();
  run_on_all_nodes("restore", {{"name", first_name}});
  expect_refusal(second_name, "restored from another table");
  run_on_all_nodes("restore", {{"name", first_name}});
  expect_total(5);
}

TEST_F(CounterGenerationTest, DeletionThatWouldHideRestoredIncrementsIsRefused) {
  const auto [first_name, second_name] = write_generations();
  run_on_all_nodes("restore", {{"name", second_name}});
  expect_refusal(first_name, "restored from another table");
  expect_total(100);
}

TEST_F(CounterGenerationTest, DeletionFromAFastClockHidesNoLaterGeneration) {
  delete_with_fast_clock();
  increment_counter(5);
  const std::string first_name = truncate_table();
  increment_counter(100);
  const std::string second_name = truncate_table();
  for (const auto& names : {std::array{first_name, second_name}, {second_name, first_name}}) {
    run_on_all_nodes("restore", {{"name", names[0]}});
    expect_refusal(names[1], "restored from another table");
    truncate_table();
  }
}

TEST_F(CounterGenerationTest, DeletionFromAFastClockHidesNoLaterSnapshotOfAnotherTable) {
  delete_with_fast_clock();
  execute_queries({"CREATE TABLE ks.source (k int PRIMARY KEY, x counter)",
                   "UPDATE ks.source SET x += 100 WHERE k = 1"});
  run_on_all_nodes("snapshot", {{"name", "backup"}, {"table", "ks.source"}});
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "backup"}, {"into", "ks.t"}}),
              HasSubstr("has deletions from before the snapshot"));
}

TEST_F(CounterGenerationTest, DeletionFromAFastClockHidesNoIncrementOfAnOlderTable) {
  execute_queries({"CREATE TABLE ks.older (k int PRIMARY KEY, x counter, other counter)"});
  truncate_table();
  delete_with_fast_clock();
  execute_queries({"UPDATE ks.older SET x += 100 WHERE k = 1"});
  run_on_all_nodes("snapshot", {{"name", "older"}, {"table", "ks.older"}});
  const std::array<AdminArguments, 2> restores = {
      AdminArguments{{"name", "older"}, {"into", "ks.t"}},
      AdminArguments{{"name", truncate_table()}}};
  for (const size_t first : {0, 1}) {
    run_on_all_nodes("restore", restores[first]);
    EXPECT_THAT(get_command_error(0, "restore", restores[1 - first]),
                HasSubstr("restored from another table"));
    truncate_table();
  }
}

// A known issue: the coordinator's clock agrees with the timestamp, so it marks no deletion time.
TEST_F(CounterGenerationTest, KnownIssueDeletionFromAFastCoordinatorHidesALaterSnapshot) {
  execute_queries({"CREATE TABLE ks.source (k int PRIMARY KEY, x counter)"});
  cluster_.get_machine(0).set_clock_skew(4min);
  delete_with_fast_clock();
  cluster_.get_machine(0).set_clock_skew(0s);
  simulation_.run_for(10s);
  execute_queries({"UPDATE ks.source SET x += 100 WHERE k = 1"});
  run_on_all_nodes("snapshot", {{"name", "backup"}, {"table", "ks.source"}});
  run_on_all_nodes("restore", {{"name", "backup"}, {"into", "ks.t"}});
  const size_t row_count = select_rows("SELECT JSON x FROM ks.t").size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, 1), "row_count");
}

TEST_F(CounterGenerationTest, DeletionOfALaterGenerationRemovesTheEarlierIncrements) {
  increment_counter(1000);
  const std::string first_name = truncate_table();
  simulation_.run_for(301s);  // Beyond the largest accepted lead of a clock.
  execute_queries({"DELETE FROM ks.t WHERE k = 1", "DELETE FROM ks.t WHERE k = 2"});
  increment_counter(5);
  const std::string second_name = truncate_table();
  for (const auto& names : {std::array{first_name, second_name}, {second_name, first_name}}) {
    for (const std::string& name : names) run_on_all_nodes("restore", {{"name", name}});
    expect_total(5);
    truncate_table();
  }
}

TEST_F(CounterGenerationTest, RestoreOfADroppedColumnKeepsItsLaterIncrements) {
  increment_counter(1000, 10);
  add_column_again();
  increment_counter(1, 3);
  run_on_all_nodes("restore", {{"name", "backup"}});
  expect_total(10003);
  increment_counter(1, 20);
  run_on_all_nodes("restore", {{"name", "backup"}});
  expect_total(10023);
}

TEST_F(CounterGenerationTest, LaterIncrementsHideNoRestoredTotalOfADroppedColumn) {
  increment_counter(1000, 3);
  add_column_again();
  increment_counter(1, 10);
  run_on_all_nodes("restore", {{"name", "backup"}});
  expect_total(3010);
}

TEST_F(CounterGenerationTest, KnownIssueDeletionOfADroppedColumnIsRefusedWithoutLaterIncrements) {
  increment_counter(1000);
  execute_queries({"DELETE x FROM ks.t WHERE k = 1"});
  add_column_again();
  const std::string error = get_command_error(0, "restore", {{"name", "backup"}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "added again");
}

TEST_F(CounterGenerationTest, DeletionOfADroppedColumnThatWouldHideLaterIncrementsIsRefused) {
  increment_counter(1000);
  execute_queries({"DELETE x FROM ks.t WHERE k = 1"});
  add_column_again();
  increment_counter(1);
  expect_refusal("backup", "added again");
  expect_total(1);
  run_on_all_nodes("restore", {{"name", truncate_table()}});
  expect_refusal("backup", "restored from another table");
  expect_total(1);
}

}  // namespace
}  // namespace widecore::server
