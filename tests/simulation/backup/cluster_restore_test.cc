// Which tables a restore accepts, and what it makes of the saved schema.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cluster/cluster_metadata.h"
#include "simulation/backup/cluster_backup_fixture.h"

namespace widecore::server {
namespace {

namespace fs = std::filesystem;

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::string_view kSelectKeys = "SELECT JSON k FROM ks.t";
constexpr int kRowCount = 40;

class ClusterRestoreTest : public ClusterBackupTest {
 protected:
  using ClusterBackupTest::ClusterBackupTest;

  AdminArguments omit_name(AdminArguments arguments = {}) const {
    arguments = add_location(std::move(arguments));
    arguments.erase("name");
    return arguments;
  }

  void save_table() {
    create_table(kRowCount, 1000);
    ASSERT_OK(run_command(0, "backup-create", get_create_arguments()));
  }

  // Leaves ks.t with a part of the only backup, and returns the error.
  std::string interrupt_restore() {
    const fs::path object = list_objects(".data").back();
    execute_queries({"TRUNCATE ks.t"});
    fs::rename(object, directory_ / "moved");
    std::string error = get_command_error(0, "backup-restore", omit_name());
    fs::rename(directory_ / "moved", object);
    EXPECT_THAT(error, HasSubstr("is missing"));
    return error;
  }

  std::string get_query_error(std::string_view text) {
    const Result<ByteBuffer> reply = send_query(text);
    return reply ? "" : reply.error().message;
  }

  // Runs a refresh up to its switch. Only the earlier table has the deletion of key 2.
  void switch_alias() {
    execute_queries({"CREATE TABLE ks.old (k int PRIMARY KEY)",
                     "CREATE TABLE ks.t (k int PRIMARY KEY)", "CREATE ALIAS ks.a FOR old",
                     "DELETE FROM ks.a USING TIMESTAMP 100 WHERE k = 2",
                     "ALTER ALIAS ks.a FOR old ALSO WRITE t", "INSERT INTO ks.a (k) VALUES (1)",
                     "ALTER ALIAS ks.a FOR t ALSO WRITE old"});
  }
  std::vector<std::string> get_alias_tables() const {
    return get_metadata().get_schema().find_table_or_alias("ks", "a")->target_tables;
  }
};

TEST_F(ClusterRestoreTest, TableWithAnyItemIsRefused) {
  save_table();
  for (const std::string_view write :
       {"INSERT INTO ks.t (k) VALUES (-1)", "DELETE FROM ks.t WHERE k = 1",
        "DELETE v FROM ks.t WHERE k = 1"}) {
    execute_queries({"DROP TABLE ks.t", "CREATE TABLE ks.t (k int PRIMARY KEY, v text)", write});
    const std::vector<std::string> expected_keys = select_rows(kSelectKeys);
    EXPECT_THAT(get_command_error(1, "backup-restore", add_location()), HasSubstr("is in use"));
    EXPECT_EQ(select_rows(kSelectKeys), expected_keys);
  }
  ASSERT_OK(run_command(1, "backup-restore", add_location({{"allow_purged_deletions", "true"}})));
  EXPECT_THAT(select_rows(kSelectKeys), SizeIs(kRowCount));
}

TEST_F(ClusterRestoreTest, RestoredTableIsInUse) {
  save_table();
  execute_queries({"TRUNCATE ks.t", "INSERT INTO ks.t (k) VALUES (-1)"});
  ASSERT_OK(run_command(0, "backup-create", add_location({{"name", "tuesday"}})));
  execute_queries({"DROP TABLE ks.t"});
  ASSERT_OK(run_command(0, "backup-restore", add_location({{"name", "tuesday"}})));
  for (const char* name : {"monday", "tuesday"}) {
    EXPECT_THAT(get_command_error(1, "backup-restore", add_location({{"name", name}})),
                HasSubstr("is in use"));
  }
  EXPECT_THAT(select_rows(kSelectKeys), SizeIs(1));
}

TEST_F(ClusterRestoreTest, RepetitionDoesNotContinueWithALaterBackup) {
  save_table();
  EXPECT_THAT(interrupt_restore(), HasSubstr("--name monday"));
  execute_queries({"INSERT INTO ks.t (k) VALUES (-1)"});
  ASSERT_OK(run_command(0, "backup-create", add_location({{"name", "tuesday"}})));
  for (const AdminArguments& arguments :
       {omit_name(), omit_name({{"allow_purged_deletions", "true"}})}) {
    EXPECT_THAT(get_command_error(0, "backup-restore", arguments), HasSubstr("--name monday"));
  }
  EXPECT_THAT(get_command_error(0, "backup-restore", add_location({{"name", "tuesday"}})),
              HasSubstr("unfinished restore"));
  ASSERT_OK(run_command(2, "backup-restore", add_location()));
  EXPECT_THAT(select_rows(kSelectKeys), SizeIs(kRowCount + 1));
}

TEST_F(ClusterRestoreTest, OnlyOneOfTwoConcurrentRestoresWrites) {
  save_table();
  execute_queries({"TRUNCATE ks.t", "INSERT INTO ks.t (k) VALUES (-1)"});
  ASSERT_OK(run_command(0, "backup-create", add_location({{"name", "tuesday"}})));
  execute_queries({"TRUNCATE ks.t"});
  start_command(0, "backup-restore", add_location());
  const Result<Json> second = run_command(1, "backup-restore", add_location({{"name", "tuesday"}}));
  ASSERT_NE(wait_for_result().has_value(), second.has_value());
  EXPECT_THAT(select_rows(kSelectKeys), SizeIs(second ? 1 : kRowCount));
}

// The backlog reaches the emptied node before it learns of the hold of the restore.
TEST_F(ClusterRestoreTest, RestoreResumesAfterARebuild) {
  save_table();
  interrupt_restore();
  for (int round = 0; round < 4; ++round) {
    SimulatedMachine& machine = cluster_.get_machine(2);
    machine.cut_power();
    ASSERT_OK(send_query("INSERT INTO ks.t (k) VALUES (0)", ConsistencyLevel::quorum));
    machine.get_disk().wipe_contents();
    DiskOptions& options = machine.get_disk().get_options();
    const DiskOptions fast_options = options;
    options.min_latency = options.max_latency = 20ms * (1 << round);
    start_node(2);
    options = fast_options;
  }
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  EXPECT_THAT(select_rows(kSelectKeys), SizeIs(kRowCount));
}

TEST_F(ClusterRestoreTest, AliasOrdersLateWritesButCannotRollBack) {
  switch_alias();
  ASSERT_OK(run_command(0, "backup-create", add_location()));
  execute_queries({"DROP KEYSPACE ks"});
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  execute_queries({"INSERT INTO ks.a (k) VALUES (2) USING TIMESTAMP 50",
                   "INSERT INTO ks.a (k) VALUES (3) USING TIMESTAMP 50"});
  EXPECT_THAT(select_rows("SELECT JSON k FROM ks.a"), ElementsAre(R"({"k": 1})", R"({"k": 3})"));
  EXPECT_THAT(get_query_error("ALTER ALIAS ks.a FOR old ALSO WRITE t"),
              HasSubstr("may lack writes"));
  execute_queries({"ALTER ALIAS ks.a FOR t", "TRUNCATE ks.old",
                   "ALTER ALIAS ks.a FOR t ALSO WRITE old",
                   "ALTER ALIAS ks.a FOR old ALSO WRITE t"});
}

TEST_F(ClusterRestoreTest, AliasOmitsATableThatItCouldOnlySwitchTo) {
  switch_alias();
  execute_queries({"ALTER ALIAS ks.a FOR old ALSO WRITE t"});
  ASSERT_OK(run_command(0, "backup-create", add_location()));
  execute_queries({"DROP KEYSPACE ks"});
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  EXPECT_THAT(get_alias_tables(), ElementsAre("old"));
}

// The schema.cql of release 0.4.0 creates such an alias.
TEST_F(ClusterRestoreTest, TablesBetweenWhichAnAliasCanSwitchAreRefused) {
  switch_alias();
  ASSERT_OK(run_command(0, "backup-create", add_location()));
  run_on_all_nodes("snapshot", {{"name", "monday"}});
  EXPECT_THAT(*cluster_.get_machine(0).get_disk().read_file("/data/snapshots/monday/schema.cql"),
              HasSubstr("CREATE ALIAS ks.a FOR t;"));
  execute_queries({"DROP ALIAS ks.a", "TRUNCATE ks.old", "TRUNCATE ks.t",
                   "CREATE ALIAS ks.a FOR t ALSO WRITE old"});
  const auto has_advice = HasSubstr("first run ALTER ALIAS ks.a FOR t");
  EXPECT_THAT(get_command_error(0, "backup-restore", add_location()), has_advice);
  EXPECT_THAT(get_command_error(0, "restore", {{"name", "monday"}}), has_advice);
  EXPECT_THAT(select_rows(kSelectKeys), IsEmpty());
  execute_queries({"ALTER ALIAS ks.a FOR t"});
  run_on_all_nodes("restore", {{"name", "monday"}});
  EXPECT_THAT(select_rows("SELECT JSON k FROM ks.a"), SizeIs(1));
}

TEST_F(ClusterRestoreTest, ObjectsThatNoSingleStatementCreatesAreRestored) {
  std::string nested_type = "int";
  for (int depth = 0; depth < 16; ++depth) nested_type = fmt::format("tuple<{}>", nested_type);
  execute_queries({"CREATE TYPE ks.z (f vector<float, 2>)", "CREATE TYPE ks.y (f list<frozen<z>>)",
                   fmt::format("CREATE TABLE ks.t (k int, c frozen<y>, s int STATIC, n {}, PRIMARY "
                               "KEY (k, c)) WITH CLUSTERING ORDER BY (c DESC) AND comment = 'text' "
                               "AND read_repair = 'NONE' AND max_write_age_seconds = 77",
                               nested_type),
                   "INSERT INTO ks.t (k, s) VALUES (1, 1)"});
  for (int step = 0; step < 6; ++step) {
    std::vector<std::string> columns(50);
    for (size_t index = 0; index < columns.size(); ++index) {
      columns[index] = fmt::format("c{}_{:01000} int", step, index);
    }
    execute_queries({fmt::format("ALTER TABLE ks.t ADD ({})", fmt::join(columns, ", "))});
  }
  const auto describe_table = [&] {
    TableSchema table = *get_metadata().get_schema().find_table("ks", "t");
    for (ColumnSchema& column : table.columns) column.id = 0;
    return std::pair(table.columns, table.options);
  };
  const auto expected_definition = describe_table();
  ASSERT_OK(run_command(0, "backup-create", add_location()));
  execute_queries({"DROP KEYSPACE ks"});
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  EXPECT_TRUE(describe_table() == expected_definition);
  EXPECT_THAT(select_rows("SELECT JSON s FROM ks.t"), ElementsAre(R"({"s": 1})"));
}

TEST_F(ClusterRestoreTest, SnapshotOfAFastClockReturnsNoPurgedRow) {
  create_table(2);
  cluster_.get_machine(2).set_clock_skew(1h);
  simulation_.run_for(10s);
  EXPECT_THAT(get_command_error(2, "snapshot", {{"name", "monday"}}), HasSubstr("clock"));
  ASSERT_OK(run_command(2, "snapshot", {{"name", "forced"}, {"allow_stale_schema", "true"}}));
  cluster_.get_machine(2).set_clock_skew(0s);
  simulation_.run_for(10s);
  execute_queries({"DELETE FROM ks.t WHERE k = 1"});
  simulation_.run_for(60s);
  run_on_all_nodes("compact");
  EXPECT_THAT(get_command_error(2, "restore", {{"name", "forced"}}), HasSubstr("purged"));
  EXPECT_THAT(select_rows(kSelectKeys), SizeIs(1));
}

class SingleReplicaRestoreTest : public ClusterRestoreTest {
 protected:
  SingleReplicaRestoreTest() : ClusterRestoreTest(3, /*replication_factor=*/1) {}

  void lose_disk() {
    cluster_.get_machine(2).cut_power();
    cluster_.get_machine(2).get_disk().wipe_contents();
    cluster_.start_node(2);
    simulation_.run_for(15s);
    ASSERT_OK(run_command(2, "accept-data-loss"));
    start_node(2);
  }
};

TEST_F(SingleReplicaRestoreTest, ResumptionRepeatsTheSegmentsOfALostDisk) {
  save_table();
  interrupt_restore();
  lose_disk();
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  EXPECT_THAT(select_rows(kSelectKeys), SizeIs(kRowCount));
}

TEST_F(SingleReplicaRestoreTest, DiskLossDuringTheRestoreFailsIt) {
  create_segmented_table();
  const size_t expected_count = select_rows(kSelectKeys).size();
  ASSERT_OK(run_command(0, "backup-create", get_create_arguments()));
  execute_queries({"TRUNCATE ks.t"});
  start_command(0, "backup-restore", add_location());
  while (!result_ && select_rows(kSelectKeys).size() < expected_count / 2) simulation_.run_for(1ms);
  ASSERT_FALSE(result_);
  lose_disk();
  EXPECT_THAT(wait_for_error(), HasSubstr("has lost its data"));
  execute_queries({"TRUNCATE ks.t"});
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  EXPECT_THAT(select_rows(kSelectKeys), SizeIs(expected_count));
}

}  // namespace
}  // namespace widecore::server
