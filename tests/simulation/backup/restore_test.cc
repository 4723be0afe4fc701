#include <fmt/format.h>

#include "backup/backup_context.h"
#include "simulation/backup/backup_fixture.h"
#include "support/field_rename.h"

namespace widecore::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::string_view kSelectAll = "SELECT JSON * FROM ks.t";

class RestoreTest : public BackupFixture {
 protected:
  void take_backup(std::string name = "backup") { run_on_all_nodes("snapshot", {{"name", name}}); }
  void restore_backup(std::string name = "backup") {
    run_on_all_nodes("restore", {{"name", name}});
  }
};

TEST_F(RestoreTest, ExpiredVersionDoesNotDeleteOneWithALaterExpiry) {
  create_table(0);
  execute_queries({"INSERT INTO ks.t (k, v) VALUES (1, 'a') USING TIMESTAMP 5 AND TTL 10"});
  take_backup();
  execute_queries({"INSERT INTO ks.t (k, v) VALUES (1, 'a') USING TIMESTAMP 5 AND TTL 1000"});
  simulation_.run_for(20s);
  run_on_all_nodes("restore", {{"name", "backup"}, {"allow_purged_deletions", "true"}});
  EXPECT_THAT(select_rows(kSelectAll), ElementsAre(R"({"k": 1, "v": "a"})"));
}

TEST_F(RestoreTest, FastClockDeletesNothing) {
  create_table(0);
  execute_queries({"INSERT INTO ks.t (k, v) VALUES (1, 'a') USING TTL 3600"});
  take_backup();
  cluster_.get_machine(1).set_clock_skew(2h);
  // The replicas may refuse writes from that clock.
  std::ignore = run_command(1, "restore", {{"name", "backup"}});
  cluster_.get_machine(1).set_clock_skew(0s);
  EXPECT_THAT(select_rows(kSelectAll), ElementsAre(R"({"k": 1, "v": "a"})"));
}

TEST_F(RestoreTest, ExpiredRowIsDeadForAQueryFromBeforeTheRestore) {
  create_table(0);
  execute_queries({"INSERT INTO ks.t (k, v) VALUES (1, 'a') USING TTL 10"});
  take_backup();
  simulation_.run_for(30s);
  cluster_.get_machine(0).set_clock_skew(-2s);
  ASSERT_OK(run_command(1, "restore", {{"name", "backup"}, {"allow_purged_deletions", "true"}}));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
}

TEST_F(RestoreTest, DeadDataHidesOlderValuesAfterARestartAJoinAndAPurge) {
  create_table(2);
  take_backup("older");
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 1000",
                   "INSERT INTO ks.t (k, v) VALUES (0, 'newer') USING TTL 5",
                   "DELETE FROM ks.t WHERE k = 1"});
  take_backup("newer");
  execute_queries({"TRUNCATE ks.t", "ALTER TABLE ks.t WITH gc_grace_seconds = 0"});
  simulation_.run_for(20s);
  restore_backup("newer");
  for (const size_t index : cluster_.list_active_nodes()) {
    cluster_.get_machine(index).cut_power();
    start_node(index);
  }
  start_node(cluster_.add_node({}));
  simulation_.run_for(30s);
  run_on_all_nodes("repair");
  run_on_all_nodes("compact");
  for (const size_t index : {0, 1, 2})
    ASSERT_OK(run_command(index, "restore", {{"name", "older"}}));
  EXPECT_THAT(select_rows(kSelectAll), IsEmpty());
}

TEST_F(RestoreTest, ColumnsSurviveChangesOfTheirUserType) {
  execute_queries(
      {"CREATE TYPE ks.u (a int)",
       "CREATE TABLE ks.t (k int, c frozen<u>, n u, s set<frozen<u>>, m map<frozen<u>, int>, "
       "PRIMARY KEY (k, c))",
       "INSERT INTO ks.t (k, c, n, s, m) VALUES (0, {a: 1}, {a: 2}, {{a: 3}}, {{a: 4}: 5})"});
  take_backup();
  execute_queries({"ALTER TYPE ks.u ADD added int",
                   "CREATE TABLE ks.other (k int, c frozen<u>, n u, s set<frozen<u>>, m "
                   "map<frozen<u>, int>, PRIMARY KEY (k, c))"});
  run_on_all_nodes("restore", {{"name", "backup"}, {"into", "ks.other"}});
  EXPECT_EQ(select_rows("SELECT JSON * FROM ks.other WHERE k = 0 AND c = {a: 1}"),
            select_rows(kSelectAll));

  ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), [&] {
    return propose_field_rename(*cluster_.get_first_core(0).cluster, "ALTER TYPE u RENAME a TO b",
                                "ks");
  }));
  const std::vector<std::string> expected_rows = select_rows(kSelectAll);
  ASSERT_THAT(expected_rows, ElementsAre(HasSubstr(R"("b": 3)")));
  execute_queries({"TRUNCATE ks.t"});
  restore_backup();
  EXPECT_EQ(select_rows(kSelectAll), expected_rows);
  EXPECT_OK(run_command(0, "check-restore"));
}

TEST_F(RestoreTest, VectorOfAnotherDimensionIsOmittedAndNamed) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY, v vector<float, 2>)",
                   "INSERT INTO ks.t (k, v) VALUES (0, [1, 2])"});
  take_backup();
  execute_queries({"ALTER TABLE ks.t DROP v", "ALTER TABLE ks.t ADD v vector<float, 3>"});
  EXPECT_EQ(run_command(0, "restore", {{"name", "backup"}}).value().at("skipped_columns"),
            Json::array({"ks.t.v"}));
  EXPECT_THAT(select_rows(kSelectAll), ElementsAre(R"({"k": 0, "v": null})"));
}

TEST_F(RestoreTest, ValueAtTheSizeLimitIsRestoredBesideARowMarker) {
  create_table(20);
  execute_queries({"INSERT INTO ks.t (k) VALUES (1) USING TTL 86400"});
  size_t value_size = 0;
  for (size_t step = 1_MiB; step > 0; step /= 2) {
    const std::string value(value_size + step, 'x');
    if (send_query(fmt::format("UPDATE ks.t SET v = '{}' WHERE k = 1", value))) value_size += step;
  }
  ASSERT_GT(value_size, 64_KiB);
  const std::vector<std::string> expected_rows = select_rows("SELECT v FROM ks.t");
  take_backup();
  execute_queries({"TRUNCATE ks.t"});
  restore_backup();
  EXPECT_TRUE(select_rows("SELECT v FROM ks.t") == expected_rows);
  execute_queries({"DELETE v FROM ks.t WHERE k = 1"});
  EXPECT_THAT(select_rows(kSelectAll), SizeIs(20));
}

// The range between the bounds of two deletions does not fit one mutation.
class LargeBoundRestoreTest : public RestoreTest {
 protected:
  void create_wide_table() {
    execute_queries(
        {"CREATE TABLE ks.t (k int, a text, b text, c text, d text, e text, PRIMARY KEY (k, a, b, "
         "c, d, e))"});
  }
  static std::string format_large_bound(char last_character, size_t last_size = 60'000) {
    return fmt::format("('{0}', '{0}', '{0}', '{0}', '{1}')", std::string(60'000, 'b'),
                       std::string(last_size, last_character));
  }
  void delete_range(int timestamp, std::string_view condition) {
    EXPECT_OK(send_query(fmt::format("DELETE FROM ks.t USING TIMESTAMP {} WHERE k = 0 AND ({}) {}",
                                     timestamp, condition.size() < 10 ? "a" : "a, b, c, d, e",
                                     condition)));
  }
  // Returns the highest timestamp that is deleted at five ascending positions. The middle one is
  // between the large bounds 'b' and 'd'.
  std::vector<int> probe_deletion_timestamps() {
    std::vector<int> timestamps;
    for (const std::string& row : {std::string("('a', '', '', '', '')"), format_large_bound('a', 1),
                                   format_large_bound('c', 1), format_large_bound('e', 1),
                                   std::string("('z', '', '', '', '')")}) {
      const size_t row_count = select_rows("SELECT JSON k FROM ks.t WHERE k = 0").size();
      int& deleted_timestamp = timestamps.emplace_back(0);
      for (const int timestamp : {5, 7, 10, 20, 30, 40}) {
        EXPECT_OK(send_query(
            fmt::format("INSERT INTO ks.t (k, a, b, c, d, e) VALUES (0, {} USING TIMESTAMP {}",
                        row.substr(1), timestamp)));
        if (select_rows("SELECT JSON k FROM ks.t WHERE k = 0").size() > row_count) break;
        deleted_timestamp = timestamp;
      }
    }
    return timestamps;
  }
  // The two bounds differ only after `common_count` components.
  Result<Json> restore_deletions(int common_count) {
    create_wide_table();
    for (const int timestamp : {10, 20}) {
      std::vector<std::string> bound(5, std::string(60'000, timestamp == 10 ? 'b' : 'd'));
      std::fill_n(bound.begin(), common_count, std::string(60'000, 'b'));
      EXPECT_OK(send_query(fmt::format(
          "DELETE FROM ks.t USING TIMESTAMP {} WHERE k = 0 AND (a, b, c, d, e) > ('{}')", timestamp,
          fmt::join(bound, "', '"))));
    }
    for (int key = 1; key <= 20; ++key) insert_row(key, "c", 1);
    take_backup();
    execute_queries({"TRUNCATE ks.t"});
    const Result<Json> result = run_command(0, "restore", {{"name", "backup"}});
    EXPECT_THAT(select_rows(kSelectAll), SizeIs(20));
    return result;
  }
  void insert_row(int key, std::string_view first_component, int timestamp) {
    EXPECT_OK(send_query(fmt::format(
        "INSERT INTO ks.t (k, a, b, c, d, e) VALUES ({}, '{}', 'z', '', '', '') USING TIMESTAMP {}",
        key, first_component, timestamp)));
  }
};

TEST_F(LargeBoundRestoreTest, RangeDeletionsAreRestored) {
  EXPECT_OK(restore_deletions(0));
  insert_row(0, "a", 10);
  insert_row(0, std::string(60'000, 'b'), 10);
  insert_row(0, "c", 10);
  insert_row(0, "cc", 11);
  insert_row(0, "e", 20);
  EXPECT_THAT(select_rows("SELECT JSON a FROM ks.t WHERE k = 0"),
              ElementsAre(R"({"a": "a"})", R"({"a": "cc"})"));
}

// Every boundary between the two bounds has their common prefix.
TEST_F(LargeBoundRestoreTest, BoundsWithALargeCommonPrefixAreRestored) {
  EXPECT_OK(restore_deletions(4));
  EXPECT_THAT(probe_deletion_timestamps(), ElementsAre(0, 0, 10, 20, 20));
}

TEST_F(LargeBoundRestoreTest, RangeIsExtendedOnlyUnderAdjacentNewerDeletions) {
  create_wide_table();
  delete_range(5, "> ('')");
  delete_range(10, "< " + format_large_bound('d'));
  delete_range(20, "< " + format_large_bound('b'));
  delete_range(7, "< ('b')");
  delete_range(30, "> ('y')");
  take_backup();
  execute_queries({"TRUNCATE ks.t"});
  EXPECT_OK(run_command(0, "restore", {{"name", "backup"}}));
  EXPECT_THAT(probe_deletion_timestamps(), ElementsAre(20, 20, 10, 5, 30));
}

TEST_F(LargeBoundRestoreTest, RangeIsExtendedUnderADeletionOfTheBaseSnapshot) {
  create_wide_table();
  delete_range(20, "> " + format_large_bound('d'));
  take_backup("base");
  delete_range(10, "> " + format_large_bound('b'));
  ASSERT_OK(run_command(0, "snapshot", {{"name", "later"}, {"base", "base"}}));
  execute_queries({"TRUNCATE ks.t"});
  EXPECT_OK(run_command(0, "restore", {{"name", "later"}}));
  EXPECT_THAT(probe_deletion_timestamps(), ElementsAre(0, 0, 10, 20, 20));
}

TEST_F(RestoreTest, ColumnThatIsAddedAgainNeedsAllRestoresAgain) {
  create_table(1);
  take_backup();
  restore_backup();
  execute_queries({"ALTER TABLE ks.t DROP v"});
  EXPECT_OK(run_command(0, "check-restore"));
  execute_queries({"ALTER TABLE ks.t ADD v text"});
  ASSERT_OK(run_command(0, "restore", {{"name", "backup"}}));
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr("INCOMPLETE"));
  restore_backup();
  EXPECT_OK(run_command(0, "check-restore"));
}

TEST_F(RestoreTest, ColumnThatWasDroppedBetweenSnapshotsIsNotComplete) {
  create_table(1);
  ASSERT_OK(run_command(0, "snapshot", {{"name", "backup"}}));
  execute_queries({"ALTER TABLE ks.t DROP v", "ALTER TABLE ks.t ADD v text"});
  for (const size_t index : {1, 2}) ASSERT_OK(run_command(index, "snapshot", {{"name", "backup"}}));
  restore_backup();
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr("some of the snapshots: v"));
  execute_queries({"ALTER TABLE ks.t DROP v"});
  EXPECT_OK(run_command(0, "check-restore"));
}

TEST_F(RestoreTest, NodeThatMissedAColumnDropRevivesNoValueOfADroppedTable) {
  create_table(1);
  cluster_.get_machine(2).cut_power();
  simulation_.run_for(10s);
  execute_queries({"ALTER TABLE ks.t DROP v", "DROP TABLE ks.t"});
  start_node(2);
  simulation_.run_for(10s);
  create_table(0);
  restore_backup("dropped-ks-t-1");
  const std::vector<std::string> rows = select_rows(kSelectAll);
  ASSERT_THAT(rows, SizeIs(1));
  EXPECT_EQ(rows[0], R"({"k": 0, "v": null})");
}

TEST_F(RestoreTest, DefaultNamesFormOneBackupIfSomeAreEqual) {
  create_table(1);
  simulation_.run_for(
      1s - simulation_.run_task(cluster_.get_machine(0), get_wall_time).time_since_epoch() % 1s);
  std::vector<std::string> names;
  for (const size_t index : {0, 1, 2}) {
    if (index == 2) simulation_.run_for(2s);
    ASSERT_OK(run_command(index, "snapshot"));
    names.push_back(run_command(index, "list-snapshots").value().begin().key());
    ASSERT_OK(run_command(index, "restore", {{"name", names.back()}}));
  }
  ASSERT_EQ(names[0], names[1]);
  EXPECT_OK(run_command(0, "check-restore"));
}

TEST_F(RestoreTest, DefaultNamesFormOneBackupIfSomeSnapshotsStartLate) {
  create_table(1);
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 864000"});
  int finished_count = 0;
  for (const size_t index : {0, 1}) {
    cluster_.get_machine(index).spawn_task([&, index]() -> Task<> {
      const auto permit =
          co_await cluster_.get_node(index).get_backup_context().snapshot_mutex.acquire();
      co_await sleep_for(3s);
    });
    cluster_.get_client_machine().spawn_task([&, index]() -> Task<> {
      EXPECT_OK(co_await call_command(index, "snapshot", {}));
      ++finished_count;
    });
  }
  ASSERT_TRUE(simulation_.run_until([&] { return finished_count == 2; }, 1min));
  ASSERT_OK(run_command(2, "snapshot"));
  for (const size_t index : {0, 1, 2}) {
    const std::string name = run_command(index, "list-snapshots").value().begin().key();
    ASSERT_OK(run_command(index, "restore", {{"name", name}}));
  }
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
}

TEST_F(RestoreTest, EarlierBackupOfTheSameNameDoesNotCompleteATable) {
  create_table(1);
  // A purge between the two backups would make the earlier one outdated.
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 864000"});
  take_backup();
  restore_backup();
  run_on_all_nodes("delete-snapshot", {{"name", "backup"}});
  simulation_.run_for(10s);
  take_backup();
  ASSERT_OK(run_command(0, "restore", {{"name", "backup"}}));
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr("INCOMPLETE"));
  restore_backup();
  EXPECT_OK(run_command(0, "check-restore"));
}

TEST_F(RestoreTest, IncrementalSnapshotNeedsItsIndexAndOneCompleteCopyOfItsBase) {
  create_table(1);
  take_backup("base");
  ASSERT_OK(run_command(0, "snapshot", {{"name", "later"}, {"base", "base"}}));
  SimulatedDisk& disk = cluster_.get_machine(0).get_disk();
  for (const std::string name : {"manifest", "core0.data"}) {
    disk.write_file("/data/snapshots/copy/" + name,
                    *disk.read_file("/data/snapshots/base/" + name));
  }
  disk.remove_file("/data/snapshots/base/core0.data");
  EXPECT_OK(run_command(0, "restore", {{"name", "later"}}));
  disk.remove_file("/data/snapshots/later/core0.index");
  EXPECT_EQ(run_command(0, "list-snapshots").value().at("later").at("state"), "incomplete");
}

TEST_F(RestoreTest, NodeThatLostItsTombstonesRevivesNoRowOfADroppedTable) {
  create_table(100, 2000);
  run_on_all_nodes("compact");
  SimulatedDisk& disk = cluster_.get_machine(2).get_disk();
  const SimulatedDisk::Snapshot old_disk = disk.take_snapshot();
  execute_queries({"DELETE FROM ks.t WHERE k = 0"});
  run_on_all_nodes("flush");
  simulation_.run_for(20s);
  run_on_all_nodes("compact");
  cluster_.get_machine(2).cut_power();
  disk.restore_snapshot(old_disk);
  simulation_.run_for(10s);
  execute_queries({"DROP TABLE ks.t"});
  start_node(2);
  simulation_.run_for(10s);
  create_table(0);
  restore_backup("dropped-ks-t-1");
  EXPECT_THAT(select_rows("SELECT k FROM ks.t"), SizeIs(99));
  EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr("every QUORUM write"));
  ASSERT_OK(
      run_command(2, "restore", {{"name", "dropped-ks-t-1"}, {"include_damaged_spans", "true"}}));
  EXPECT_THAT(select_rows("SELECT k FROM ks.t"), SizeIs(100));
}

class FiveReplicaRestoreTest : public BackupFixture {
 protected:
  FiveReplicaRestoreTest() : BackupFixture(5, 5) {}

  // Node 2 learns of the drop from node 1, which has forgotten the later states of its disk.
  void SetUp() override {
    BackupFixture::SetUp();
    create_table(100, 2000);
    run_on_all_nodes("compact");
    SimulatedDisk& disk = cluster_.get_machine(2).get_disk();
    const SimulatedDisk::Snapshot old_disk = disk.take_snapshot();
    execute_queries({"DELETE FROM ks.t WHERE k = 0"});
    simulation_.run_for(20s);
    run_on_all_nodes("compact");
    cluster_.get_machine(2).cut_power();
    disk.restore_snapshot(old_disk);
    simulation_.run_for(10s);
    execute_queries({"DROP TABLE ks.t"});
    simulation_.run_for(5s);
    cluster_.get_machine(1).cut_power();
    cluster_.get_machine(1).get_disk().wipe_contents();
    cluster_.start_node(1);
    simulation_.run_for(20s);
    for (const size_t index : {0, 3, 4}) cluster_.get_machine(index).cut_power();
    cluster_.start_node(2);
    simulation_.run_for(30s);
  }
};

TEST_F(FiveReplicaRestoreTest, RollbackThatIsNoticedLateRevivesNoRowOfADroppedTable) {
  SimulatedDisk& disk = cluster_.get_machine(2).get_disk();
  const Json snapshots = run_command(2, "list-snapshots").value();
  EXPECT_EQ(snapshots.at("dropped-ks-t-1").at("state"), "pending");
  EXPECT_TRUE(disk.read_file("/data/snapshots/dropped-ks-t-1/manifest"));
  EXPECT_THAT(run_command(2, "status").value().dump(), HasSubstr("has checked its disk"));
  cluster_.start_all_nodes();
  simulation_.run_for(30s);
  create_table(0);
  simulation_.run_for(30s);
  for (const size_t index : {0, 2}) {
    ASSERT_OK(run_command(index, "restore", {{"name", "dropped-ks-t-1"}}));
  }
  EXPECT_EQ(select_rows("SELECT k FROM ks.t").size(), 99U);
}

TEST_F(FiveReplicaRestoreTest, CopyOfAPendingSnapshotRevivesNoDeletedRow) {
  SimulatedDisk& disk = cluster_.get_machine(2).get_disk();
  const std::string directory = "/data/snapshots/dropped-ks-t-1";
  for (const std::string& path : disk.list_files(directory)) {
    disk.write_file("/data/snapshots/copy" + path.substr(directory.size()), *disk.read_file(path));
  }
  cluster_.start_all_nodes();
  simulation_.run_for(30s);
  create_table(0);
  simulation_.run_for(30s);
  const Result<Json> result = run_command(2, "restore", {{"name", "copy"}});
  ASSERT_OK(result);
  EXPECT_EQ(result->at("has_skipped_damaged_spans"), true);
  EXPECT_THAT(result->at("tables").at(0).at("damaged_nodes"), SizeIs(1));
  EXPECT_THAT(select_rows("SELECT k FROM ks.t WHERE k = 0"), IsEmpty());
  ASSERT_OK(run_command(2, "restore", {{"name", "copy"}, {"include_damaged_spans", "true"}}));
  EXPECT_THAT(select_rows("SELECT k FROM ks.t"), SizeIs(100));
}

// Node 3 misses the drop of ks.t, and returns after node 4 has stopped.
class DeadWitnessRestoreTest : public BackupFixture {
 protected:
  explicit DeadWitnessRestoreTest(int replication_factor = 3)
      : BackupFixture(5, replication_factor) {}

  virtual void create_tables() { create_table(100); }

  void SetUp() override {
    BackupFixture::SetUp();
    create_tables();
    cluster_.get_machine(3).cut_power();
    simulation_.run_for(10s);
    // Without a sole replica the statement fails, although it is committed.
    ASSERT_EQ(send_query("DROP TABLE ks.t").has_value(), settings_.replication_factor > 1);
    simulation_.run_for(5s);
    cluster_.get_machine(4).cut_power();
    cluster_.start_node(3);
    simulation_.run_for(30s);
  }

  void remove_witness_and_check_restore() {
    ASSERT_OK(run_command(0, "remove-node",
                          {{"node", format_ip_address(cluster_.get_machine(4).get_address())}}));
    simulation_.run_for(30s);
    create_table(0);
    for (const size_t index : {0, 1, 2, 3}) {
      ASSERT_OK(run_command(index, "restore", {{"name", "dropped-ks-t-1"}}));
    }
    EXPECT_THAT(select_rows("SELECT k FROM ks.t"), SizeIs(100));
    EXPECT_THAT(get_command_error(0, "check-restore"), HasSubstr("every QUORUM write"));
  }
};

TEST_F(DeadWitnessRestoreTest, SnapshotIsWrittenButNotRestoredWhileItIsPending) {
  EXPECT_TRUE(
      cluster_.get_machine(3).get_disk().read_file("/data/snapshots/dropped-ks-t-1/manifest"));
  EXPECT_THAT(get_command_error(3, "restore", {{"name", "dropped-ks-t-1"}}),
              HasSubstr("is pending"));
}

TEST_F(DeadWitnessRestoreTest, RemovalOfTheWitnessLeavesTheSnapshotIntact) {
  remove_witness_and_check_restore();
}

// Node 3 cannot verify the ranges of another keyspace that it shares only with node 4.
class UnverifiedKeyspaceRestoreTest : public DeadWitnessRestoreTest {
 protected:
  explicit UnverifiedKeyspaceRestoreTest(int replication_factor = 3)
      : DeadWitnessRestoreTest(replication_factor) {
    settings_.replica_groupings = 0;  // With groups, the two nodes share no range of two replicas.
  }

  void create_tables() override {
    create_table(100);
    execute_queries(
        {"CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', "
         "'replication_factor': 2}",
         "CREATE TABLE other.t (k int PRIMARY KEY)"});
    simulation_.run_for(5s);
  }
};

TEST_F(UnverifiedKeyspaceRestoreTest, SnapshotOfAnotherKeyspaceStaysIntact) {
  ASSERT_FALSE(cluster_.has_recovered(3));
  ASSERT_OK(run_command(0, "confirm-disks"));
  remove_witness_and_check_restore();
}

class UnverifiedSoleReplicaRestoreTest : public UnverifiedKeyspaceRestoreTest {
 protected:
  UnverifiedSoleReplicaRestoreTest() : UnverifiedKeyspaceRestoreTest(1) {}

  std::string get_snapshot_state() {
    return run_command(3, "list-snapshots").value().at("dropped-ks-t-1").at("state");
  }
};

TEST_F(UnverifiedSoleReplicaRestoreTest, SnapshotWaitsForTheWitnessOfAnotherKeyspace) {
  EXPECT_EQ(get_snapshot_state(), "pending");
  start_node(4);
  simulation_.run_for(10s);
  create_table(0);
  run_on_all_nodes("restore", {{"name", "dropped-ks-t-1"}});
  EXPECT_EQ(get_command_error(0, "check-restore", {{"keyspace", "ks"}}), "");
}

TEST_F(UnverifiedSoleReplicaRestoreTest, AcceptedDataLossEndsTheWait) {
  ASSERT_OK(run_command(3, "accept-data-loss"));
  simulation_.run_for(5s);
  EXPECT_EQ(get_snapshot_state(), "complete");
}

TEST_F(RestoreTest, IntactCopyInAnotherTableDoesNotCompleteADamagedRestore) {
  create_table(50, 1000);
  execute_queries({"TRUNCATE ks.t", "CREATE TABLE ks.other (k int PRIMARY KEY, v text)"});
  simulation_.run_for(5s);
  SimulatedDisk& disk = cluster_.get_machine(1).get_disk();
  const std::string directory = "/data/snapshots/dropped-ks-t-1";
  for (const std::string& path : disk.list_files(directory)) {
    disk.write_file("/data/snapshots/copy" + path.substr(directory.size()), *disk.read_file(path));
    if (path.ends_with(".sst")) disk.corrupt_byte(path, 100);
  }
  restore_backup("dropped-ks-t-1");
  ASSERT_OK(run_command(1, "restore", {{"name", "copy"}, {"into", "ks.other"}}));
  EXPECT_THAT(get_command_error(0, "check-restore", {{"table", "ks.t"}}),
              HasSubstr("every QUORUM write"));
  ASSERT_OK(run_command(1, "restore", {{"name", "copy"}}));
  EXPECT_EQ(get_command_error(0, "check-restore", {{"table", "ks.t"}}), "");
}

TEST_F(RestoreTest, JoiningNodeMakesNoTableIncomplete) {
  create_table(1);
  take_backup();
  restore_backup();
  const size_t new_node = cluster_.add_node({});
  ASSERT_TRUE(
      simulation_.run_until([&] { return get_metadata().get_topology().is_moving_data(); }, 1min));
  cluster_.get_machine(new_node).cut_power();
  EXPECT_EQ(get_command_error(0, "check-restore"), "");
}

TEST_F(RestoreTest, CorruptSnapshotOfOneReplicaIsNotComplete) {
  create_table(50, 1000);
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(5s);
  SimulatedDisk& disk = cluster_.get_machine(1).get_disk();
  for (const std::string& path : disk.list_files("/data/snapshots")) {
    if (path.ends_with(".sst")) disk.corrupt_byte(path, 100);
  }
  restore_backup("dropped-ks-t-1");
  EXPECT_THAT(get_command_error(0, "check-restore"),
              testing::AllOf(HasSubstr("every QUORUM write"),
                             HasSubstr(format_ip_address(cluster_.get_machine(1).get_address()))));
}

}  // namespace
}  // namespace widecore::server
