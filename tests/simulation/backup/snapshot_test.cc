#include <gtest/gtest-spi.h>

#include "convergence/recovery/recovery_service.h"
#include "runtime/file.h"
#include "simulation/backup/backup_fixture.h"

namespace widecore::server {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr const char* kAutomaticName = "dropped-ks-t-1";

class SnapshotTest : public BackupFixture {
 protected:
  std::vector<std::string> list_snapshot_files(size_t index) {
    return cluster_.get_machine(index).get_disk().list_files("/data/snapshots");
  }

  void expect_snapshot_to_fail_during(const std::function<void()>& make_change,
                                      std::string expected_error) {
    run_on_all_nodes("flush");
    DiskOptions& disk = cluster_.get_machine(2).get_disk().get_options();
    disk.min_latency = disk.max_latency = 50ms;
    std::optional<Result<Json>> result;
    cluster_.get_client_machine().spawn_task(
        [&]() -> Task<> { result = co_await call_command(2, "snapshot", {}); });
    ASSERT_TRUE(simulation_.run_until([&] { return !list_snapshot_files(2).empty(); }, 1min));
    make_change();
    ASSERT_TRUE(simulation_.run_until([&] { return result.has_value(); }, 5min));
    ASSERT_FALSE(*result);
    EXPECT_THAT(result->error().message, HasSubstr(expected_error));
    EXPECT_THAT(list_snapshot_files(2), IsEmpty());
  }

  void set_retention(size_t index, std::chrono::seconds retention) {
    Configuration configuration = cluster_.get_node(index).get_configuration();
    configuration.dropped_table_retention_s = retention;
    simulation_.run_task(cluster_.get_machine(index), [&] {
      return cluster_.get_node(index).apply_reloadable_settings(configuration);
    });
  }
};

TEST_F(SnapshotTest, FailsIfAColumnIsDroppedMeanwhile) {
  create_table(100, 50'000);
  expect_snapshot_to_fail_during([&] { execute_queries({"ALTER TABLE ks.t DROP v"}); },
                                 "lost a column");
}

TEST_F(SnapshotTest, FailsIfATypeGainsAFieldMeanwhile) {
  create_table(100, 50'000);
  execute_queries({"CREATE TYPE ks.u (a int)", "ALTER TABLE ks.t ADD w frozen<u>"});
  expect_snapshot_to_fail_during([&] { execute_queries({"ALTER TYPE ks.u ADD b int"}); },
                                 "the type of column ks.t.w changed");
}

TEST_F(SnapshotTest, FailsIfASpanIsLostAndRecoveredMeanwhile) {
  create_table(300, 100'000);
  const auto lose_span = [&] {
    simulation_.run_task(cluster_.get_machine(2), [&]() -> Task<> {
      convergence::RecoveryContext& context = cluster_.get_first_core(2).recovery->get_context();
      context.add_loss({.table_id = TableId(1), .span = {0, 1}, .is_damaged = true});
      EXPECT_OK(co_await context.commit_losses());
    });
  };
  expect_snapshot_to_fail_during(lose_span, "recovering");
  EXPECT_TRUE(cluster_.has_recovered(2));
}

TEST_F(SnapshotTest, NodeThatMayHaveMissedADropSavesNoIntactSnapshot) {
  create_table(1);
  cluster_.isolate_node(2);
  simulation_.run_for(10s);
  execute_queries({"ALTER TABLE ks.t DROP v"});
  ASSERT_THAT(get_command_error(2, "snapshot"), HasSubstr("--allow-stale-schema"));
  EXPECT_THAT(list_snapshot_files(2), IsEmpty());
  run_on_all_nodes("snapshot", {{"name", "backup"}, {"allow_stale_schema", "true"}});
  cluster_.end_isolations();
  simulation_.run_for(10s);
  run_on_all_nodes("restore", {{"name", "backup"}, {"allow_purged_deletions", "true"}});
  EXPECT_THAT(get_command_error(0, "check-restore"),
              testing::EndsWith(": " + format_ip_address(cluster_.get_machine(2).get_address())));
}

TEST_F(SnapshotTest, TruncateKeepsItsSnapshotBesideOthersOfThatName) {
  create_table(0);
  run_on_all_nodes("snapshot", {{"name", kAutomaticName}});
  execute_queries({"INSERT INTO ks.t (k) VALUES (1)", "TRUNCATE ks.t"});
  simulation_.run_for(5s);
  run_on_all_nodes("restore", {{"name", kAutomaticName}});
  EXPECT_THAT(select_rows("SELECT k FROM ks.t"), SizeIs(1));
  EXPECT_THAT(run_command(0, "list-snapshots").value(), SizeIs(2));
}

TEST_F(SnapshotTest, ExpiryKeepsTheSnapshotOfAnotherNode) {
  create_table(1);
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(5s);
  for (const std::string& path : list_snapshot_files(1)) {
    cluster_.get_machine(0).get_disk().write_file(
        path, *cluster_.get_machine(1).get_disk().read_file(path));
  }
  for (const size_t index : {0, 1}) set_retention(index, 1s);
  simulation_.run_for(70s);
  EXPECT_THAT(run_command(0, "list-snapshots").value(), SizeIs(1));
  EXPECT_THAT(list_snapshot_files(1), IsEmpty());
}

TEST_F(SnapshotTest, LongestRetentionKeepsTheSnapshot) {
  create_table(1);
  set_retention(0, std::chrono::seconds(UINT32_MAX));
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(5s);
  EXPECT_OK(run_command(0, "restore", {{"name", kAutomaticName}}));
}

TEST_F(SnapshotTest, SlowClocksShortenNoRetention) {
  const auto set_clock_errors = [&](Duration error) {
    for (const size_t index : {0, 1, 2}) cluster_.get_machine(index).set_clock_skew(error);
    simulation_.run_for(10s);
  };
  create_table(1);
  ASSERT_OK(run_command(0, "repair"));
  set_clock_errors(-48h);
  execute_queries({"DROP TABLE ks.t"});
  simulation_.run_for(5s);
  set_clock_errors(0h);
  simulation_.run_for(70s);
  for (const size_t index : {0, 1, 2})
    EXPECT_THAT(run_command(index, "list-snapshots").value(), SizeIs(1));
  set_retention(0, 60s);
  simulation_.run_for(70s);
  EXPECT_THAT(list_snapshot_files(0), IsEmpty());
}

// Without a purge round, nothing keeps the purge time from following the slow clocks.
TEST_F(SnapshotTest, ConfirmationAfterSlowClocksShortensNoRetention) {
  const auto set_clock_errors = [&](Duration error) {
    for (const size_t index : {0, 1, 2}) cluster_.get_machine(index).set_clock_skew(error);
    simulation_.run_for(10s);
  };
  create_table(1);
  set_clock_errors(-48h);
  execute_queries({"DROP TABLE ks.t"});
  simulation_.run_for(5s);
  set_clock_errors(0h);
  simulation_.run_for(70s);
  ASSERT_THAT(run_command(0, "list-snapshots").value(), SizeIs(1));
  // Node 2 misses the command, and all nodes then have only their files.
  cluster_.get_machine(2).kill_process();
  ASSERT_OK(run_command(0, "confirm-clock"));
  simulation_.run_for(70s);
  for (const size_t index : {0, 1}) cluster_.get_machine(index).kill_process();
  cluster_.start_all_nodes();
  simulation_.run_for(70s);
  for (const size_t index : {0, 1, 2})
    EXPECT_THAT(run_command(index, "list-snapshots").value(), SizeIs(1));
  // The time before the command still counts.
  set_retention(0, 240s);
  simulation_.run_for(90s);
  EXPECT_THAT(list_snapshot_files(0), IsEmpty());
}

TEST_F(SnapshotTest, BaseAndDependentAreFoundUnderNamesWithDots) {
  const auto rename_snapshot = [&](std::string old_name, std::string new_name) {
    ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), [&] {
      return rename_file("/data/snapshots/" + old_name, "/data/snapshots/" + new_name);
    }));
  };
  create_table(1);
  ASSERT_OK(run_command(0, "snapshot", {{"name", "monday"}}));
  ASSERT_OK(run_command(0, "snapshot", {{"name", "tuesday"}, {"base", "monday"}}));
  execute_queries({"TRUNCATE ks.t"});
  rename_snapshot("monday", "monday.1");
  EXPECT_OK(run_command(0, "restore", {{"name", "tuesday"}}));
  rename_snapshot("monday.1", "monday");
  rename_snapshot("tuesday", "tuesday.1");
  EXPECT_THAT(get_command_error(0, "delete-snapshot", {{"name", "monday"}}),
              HasSubstr("tuesday.1"));
}

class UnreplicatedSnapshotTest : public BackupFixture {
 protected:
  UnreplicatedSnapshotTest() : BackupFixture(3, 1) {}
};

TEST_F(UnreplicatedSnapshotTest, TruncateInTheCleanupOfAJoinCanBeUndone) {
  create_table(100);
  const size_t new_node = cluster_.add_node({});
  const auto is_cleaning_up = [&] {
    const cluster::Topology& topology = get_metadata().get_topology();
    return topology.transition && !topology.is_moving_data();
  };
  ASSERT_TRUE(simulation_.run_until(is_cleaning_up, 1min));
  DiskOptions& disk = cluster_.get_machine(2).get_disk().get_options();
  const DiskOptions original_disk = disk;
  disk.min_latency = disk.max_latency = 200ms;
  simulation_.run_for(100ms);
  ASSERT_FALSE(cluster_.is_serving(new_node));
  execute_queries({"TRUNCATE ks.t"});
  disk = original_disk;
  start_node(new_node);
  simulation_.run_for(10s);
  run_on_all_nodes("restore", {{"name", kAutomaticName}});
  EXPECT_THAT(select_rows("SELECT k FROM ks.t"), SizeIs(100));
}

}  // namespace
}  // namespace widecore::server
