#include "protocol/request.h"
#include "simulation/backup/backup_fixture.h"
#include "simulation/framework/direct_request.h"

namespace widecore::server {
namespace {

class StorageCommandTest : public BackupFixture {
 protected:
  bool has_secret(size_t index = 0) {
    const SimulatedDisk& disk = cluster_.get_machine(index).get_disk();
    return std::ranges::any_of(disk.list_files("/data"), [&](const std::string& path) {
      return disk.read_file(path)->contains("secret");
    });
  }

  SimulatedDisk& disk_ = cluster_.get_machine(0).get_disk();
};

TEST_F(StorageCommandTest, ScrubCountsASpanThatIsRecoveredBeforeItEnds) {
  create_table(1);
  ASSERT_OK(run_command(0, "compact"));
  const std::vector<std::string> paths = disk_.list_files("/data/core0/sstables");
  execute_queries({"CREATE TABLE ks.large (k int PRIMARY KEY, v text) WITH compression = {}"});
  for (int key = 0; key < 400; ++key) {
    ASSERT_OK(
        send_query(fmt::format("INSERT INTO ks.large (k, v) VALUES ({0}, '{0:100000}')", key)));
  }
  ASSERT_OK(run_command(0, "compact"));
  for (const std::string& path : paths) {
    if (path.ends_with(".sst")) disk_.corrupt_byte(path, 10);
  }
  disk_.get_options().min_latency = disk_.get_options().max_latency = 20ms;
  EXPECT_EQ(run_command(0, "scrub").value().at("lost_span_count"), 1);
  EXPECT_EQ(run_command(0, "scrub").value().at("lost_span_count"), 0);
}

TEST_F(StorageCommandTest, NoStopIsSafeBesideAReplicaWhoseFlushFails) {
  create_table(1);
  ASSERT_OK(run_command(1, "check-safe-to-stop"));
  disk_.get_options().write_error_probability = 1;
  ASSERT_FALSE(run_command(0, "flush"));
  EXPECT_THAT(get_command_error(1, "check-safe-to-stop"), testing::HasSubstr("keyspace ks"));
}

TEST_F(StorageCommandTest, NoStopIsSafeBesideAReplicaWhoseLogStalls) {
  create_table(1);
  disk_.get_options().min_latency = disk_.get_options().max_latency = 300ms;
  for (int write_count = 0; write_count < 20; ++write_count) {
    ASSERT_OK(send_query("DELETE FROM ks.t WHERE k = 0"));
    ASSERT_OK(run_command(1, "check-safe-to-stop"));
  }
  disk_.get_options().min_latency = disk_.get_options().max_latency = 30s;
  ASSERT_FALSE(send_query("DELETE FROM ks.t WHERE k = 0"));
  // Only the requests in flight stay slow, so the node still answers a health query.
  disk_.get_options().min_latency = disk_.get_options().max_latency = 100us;
  simulation_.run_for(10s);
  EXPECT_THAT(get_command_error(1, "check-safe-to-stop"), testing::HasSubstr("keyspace ks"));
  EXPECT_THAT(run_command(1, "status").value().dump(), testing::HasSubstr("its commit log"));
  simulation_.run_for(1min);
  EXPECT_OK(run_command(1, "check-safe-to-stop"));
}

TEST_F(StorageCommandTest, NoStopIsSafeBesideAVoterThatCannotSaveItsMetadata) {
  create_table(0);
  simulation_.run_for(5s);
  SimulatedDisk& disk = cluster_.get_machine(2).get_disk();
  disk.get_options().write_error_probability = 1;
  execute_queries({"ALTER TABLE ks.t WITH comment = 'changed'"});
  for (int check_count = 0; check_count < 10; ++check_count) {
    simulation_.run_for(1300ms);
    ASSERT_THAT(get_command_error(1, "check-safe-to-stop"), testing::HasSubstr("schema and"));
  }
  EXPECT_THAT(run_command(1, "status").value().dump(), testing::HasSubstr("cannot save"));
  EXPECT_OK(run_command(2, "check-safe-to-stop"));
  disk.get_options().write_error_probability = 0;
  simulation_.run_for(5s);
  EXPECT_OK(run_command(1, "check-safe-to-stop"));
}

TEST_F(StorageCommandTest, NoStopIsSafeBesideABrokenLinkBetweenTheOtherReplicas) {
  create_table(1);
  simulation_.partition_machines(cluster_.get_machine(0), cluster_.get_machine(1));
  simulation_.run_for(10s);
  EXPECT_THAT(get_command_error(2, "check-safe-to-stop"),
              testing::AllOf(testing::HasSubstr("keyspace ks"), testing::HasSubstr("schema and")));
  EXPECT_THAT(run_command(2, "status").value().dump(), testing::HasSubstr("does not reach"));
  simulation_.unblock_link(cluster_.get_machine(0), cluster_.get_machine(1));
  simulation_.unblock_link(cluster_.get_machine(1), cluster_.get_machine(0));
  simulation_.run_for(10s);
  EXPECT_OK(run_command(2, "check-safe-to-stop"));
}

class FiveReplicaStopTest : public BackupFixture {
 protected:
  FiveReplicaStopTest() : BackupFixture(5, 5) {}
};

TEST_F(FiveReplicaStopTest, OneBrokenLinkLeavesAQuorum) {
  create_table(1);
  simulation_.run_for(10s);
  simulation_.partition_machines(cluster_.get_machine(0), cluster_.get_machine(1));
  simulation_.run_for(10s);
  EXPECT_OK(run_command(4, "check-safe-to-stop"));
}

TEST_F(StorageCommandTest, NodeKeepsRunningAfterAFailedLogWrite) {
  create_table(1);
  // A fault while a spare segment is being prepared only makes the log refuse writes.
  simulation_.run_for(5s);
  disk_.get_options().write_error_probability = 1;
  ASSERT_FALSE(send_query("DELETE FROM ks.t WHERE k = 0"));
  ASSERT_TRUE(cluster_.get_machine(0).is_running());
  EXPECT_THAT(run_command(1, "status").value().dump(),
              testing::HasSubstr("cannot write its commit log"));
  EXPECT_THAT(get_command_error(0, "check-ready"),
              testing::HasSubstr("cannot write its commit log"));
  EXPECT_OK(send_query("SELECT * FROM ks.t WHERE k = 1"));
  disk_.get_options().write_error_probability = 0;
  simulation_.run_for(5s);
  EXPECT_OK(send_query("DELETE FROM ks.t WHERE k = 0"));
  EXPECT_OK(run_command(0, "check-ready"));
}

TEST_F(StorageCommandTest, ErasureMergesTheSnapshotOfALaterTruncate) {
  execute_queries(
      {"CREATE TABLE ks.t (k int, c int, v text, PRIMARY KEY (k, c)) WITH compression = {}"});
  // Partition 0 is large.
  for (int row = 0; row < 600; ++row) {
    ASSERT_OK(send_query(fmt::format("INSERT INTO ks.t (k, c, v) VALUES ({}, {}, '{:2000}')",
                                     row < 500 ? 0 : row, row, row % 250 < 10 ? "secret" : "")));
  }
  run_on_all_nodes("flush");
  execute_queries(
      {"DELETE FROM ks.t WHERE k = 0 AND c < 10",
       "DELETE FROM ks.t WHERE k = 0 AND c >= 250 AND c < 260",
       "DELETE FROM ks.t WHERE k IN (500, 501, 502, 503, 504, 505, 506, 507, 508, 509)"});
  const std::vector<std::string> expected_rows = select_rows("SELECT JSON k, c FROM ks.t");
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(5s);
  ASSERT_TRUE(has_secret());
  for (int run = 0; run < 2; ++run) run_on_all_nodes("erase-deleted-data");
  EXPECT_FALSE(has_secret());
  run_on_all_nodes("restore", {{"name", "dropped-ks-t-1"}});
  EXPECT_OK(run_command(0, "check-restore"));
  EXPECT_EQ(select_rows("SELECT JSON k, c FROM ks.t"), expected_rows);
}

TEST_F(StorageCommandTest, ErasureKeepsASnapshotWithAReadError) {
  create_table(100);
  execute_queries({"TRUNCATE ks.t"});
  simulation_.run_for(5s);
  std::map<std::string, std::string> contents_by_path;
  for (const std::string& path : disk_.list_files("/data/snapshots")) {
    if (!path.ends_with(".sst")) continue;
    contents_by_path[path] = *disk_.read_file(path);
    disk_.make_sector_unreadable(path, 0);
  }
  EXPECT_THAT(get_command_error(0, "erase-deleted-data"), testing::HasSubstr("delete-snapshot"));
  for (const auto& [path, contents] : contents_by_path) disk_.write_file(path, contents);
  ASSERT_OK(run_command(0, "erase-deleted-data"));
  ASSERT_OK(run_command(0, "restore", {{"name", "dropped-ks-t-1"}}));
  EXPECT_THAT(select_rows("SELECT JSON k FROM ks.t"), testing::SizeIs(100));
}

TEST_F(StorageCommandTest, ErasureFailsBesideAPendingSnapshot) {
  execute_queries({"CREATE TABLE ks.t (k int PRIMARY KEY, kept int, v text) WITH compression = {}",
                   "INSERT INTO ks.t (k, kept, v) VALUES (0, 0, 'secret')"});
  run_on_all_nodes("flush");
  execute_queries({"ALTER TABLE ks.t DROP v"});
  simulation_.run_for(30s);
  run_on_all_nodes("flush");
  cluster_.get_machine(2).cut_power();
  simulation_.run_for(10s);
  ASSERT_OK(send_query("DROP KEYSPACE ks"));
  simulation_.run_for(5s);
  cluster_.get_machine(1).cut_power();
  cluster_.start_node(2);
  simulation_.run_for(30s);
  EXPECT_THAT(get_command_error(2, "erase-deleted-data"), testing::HasSubstr("are pending"));
  start_node(1);
  simulation_.run_for(10s);
  ASSERT_OK(run_command(2, "erase-deleted-data"));
  EXPECT_FALSE(has_secret(2));
}

TEST_F(StorageCommandTest, ErasureFailsBesideAReplicaThatIsDown) {
  create_table(1);
  simulation_.run_for(5s);
  cluster_.get_machine(1).cut_power();
  simulation_.run_for(5s);
  EXPECT_THAT(get_command_error(0, "erase-deleted-data"),
              testing::HasSubstr(format_ip_address(cluster_.get_machine(1).get_address())));
  start_node(1);
  EXPECT_OK(run_command(0, "erase-deleted-data"));
}

TEST_F(StorageCommandTest, ErasureCoversAnUnfinishedLoggedBatch) {
  create_table(0);
  const auto format_batch = [](std::string_view value) {
    return fmt::format(
        "BEGIN BATCH INSERT INTO ks.t (k, v) VALUES (1, '{0}') INSERT INTO ks.t (k, v) VALUES (2, "
        "'{0}') APPLY BATCH",
        value);
  };
  // A purge round would complete the batch.
  execute_queries({format_batch("public")});
  for (const size_t index : {0, 1, 2}) cluster_.get_machine(index).kill_process();
  settings_.has_fast_purging = false;
  cluster_.start_all_nodes();
  for (const size_t index : {0, 1, 2}) start_node(index);
  simulation_.run_for(15s);
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0, protocol::QueryRequest{format_batch("secret"), {}});
  cluster_.get_client_machine().spawn_task([&]() -> Task<> {
    co_await simulation::send_direct_request(cluster_.get_machine(0).get_address(),
                                             std::move(frame), 1s);
  });
  ASSERT_TRUE(simulation_.run_until([&] { return has_secret(1); }, 1s));
  cluster_.get_machine(0).cut_power();
  start_node(0);
  simulation_.run_for(2s);
  execute_queries({"DELETE FROM ks.t WHERE k IN (1, 2)"});
  run_on_all_nodes("erase-deleted-data");
  simulation_.run_for(30s);
  for (const size_t index : {0, 1, 2}) EXPECT_FALSE(has_secret(index)) << index;
}

// No deletion is replayed to a dropped table.
TEST_F(StorageCommandTest, ErasureNamesTheSnapshotOfAReplicaThatMissedADeletion) {
  create_table(0);
  const std::string name =
      fmt::format("dropped-ks-t-{}", get_metadata().get_schema().find_table("ks", "t")->table_id);
  execute_queries({"INSERT INTO ks.t (k, v) VALUES (1, 'secret')"});
  cluster_.isolate_node(2);
  simulation_.run_for(10s);
  ASSERT_OK(send_query("DELETE FROM ks.t WHERE k = 1", ConsistencyLevel::quorum));
  execute_queries({"DROP TABLE ks.t"});
  simulation_.run_for(5s);
  cluster_.end_isolations();
  simulation_.run_for(20s);
  // A snapshot without values has none that were deleted.
  for (const size_t index : {0, 1}) EXPECT_OK(run_command(index, "erase-deleted-data"));
  const std::string error = get_command_error(2, "erase-deleted-data");
  EXPECT_THAT(error, testing::HasSubstr(name));
  EXPECT_THAT(error, testing::HasSubstr("values differ"));
  // The evidence of the deletion is only in the other snapshots.
  for (const size_t index : {0, 1})
    ASSERT_OK(run_command(index, "delete-snapshot", {{"name", name}}));
  EXPECT_THAT(get_command_error(2, "erase-deleted-data"), testing::HasSubstr("has no snapshot"));
  ASSERT_OK(run_command(2, "delete-snapshot", {{"name", name}}));
  run_on_all_nodes("erase-deleted-data");
  for (const size_t index : {0, 1, 2}) EXPECT_FALSE(has_secret(index)) << index;
}

// Each node shares different ranges with each of the others.
class SnapshotErasureTest : public BackupFixture {
 protected:
  SnapshotErasureTest()
      : BackupFixture(/*node_count=*/5, /*replication_factor=*/3, /*storage_memory_percent=*/50,
                      /*core_count=*/2) {}

  void SetUp() override {
    BackupFixture::SetUp();
    execute_queries(
        {"CREATE TABLE ks.t (k int, c int, s text STATIC, v text, m map<int, int>, dropped int, "
         "PRIMARY KEY (k, c))"});
    // The nodes have different SSTables, which divide the large partition 0 at different rows.
    for (int row = 0; row < 200; ++row) {
      ASSERT_OK(
          send_query(fmt::format("INSERT INTO ks.t (k, c, s, v, m, dropped) VALUES ({0}, {1}, 's', "
                                 "'{1:20000}', {{1: 1, 2: 2}}, 1) USING TTL {2}",
                                 row % 2 == 0 ? 0 : row, row, row % 3 * 1000)));
      if (row % 30 == 0) ASSERT_OK(run_command(row / 30 % 5, "flush"));
    }
    execute_queries({"DELETE FROM ks.t WHERE k = 0 AND c > 10 AND c < 90",
                     "DELETE m[1] FROM ks.t WHERE k = 3 AND c = 3", "DELETE FROM ks.t WHERE k = 1",
                     "ALTER TABLE ks.t DROP dropped"});
    ASSERT_OK(run_command(0, "compact"));
  }
};

TEST_F(SnapshotErasureTest, ConcurrentErasuresAcceptEqualSnapshots) {
  execute_queries({"TRUNCATE ks.t"});
  ASSERT_OK(run_command(1, "erase-deleted-data"));
  for (const Result<Json>& result : simulation_.run_task(cluster_.get_client_machine(), [&] {
         std::vector<Task<Result<Json>>> calls;
         for (const size_t index : cluster_.list_active_nodes()) {
           calls.push_back(call_command(index, "erase-deleted-data", {}));
         }
         return when_all(std::move(calls));
       })) {
    EXPECT_OK(result);
  }
}

TEST_F(SnapshotErasureTest, ErasureDetectsAMissedOverwrite) {
  cluster_.isolate_node(4);
  simulation_.run_for(10s);
  for (int key = 5; key < 45; key += 2) {
    ASSERT_OK(send_query(fmt::format("UPDATE ks.t SET s = 'new' WHERE k = {}", key),
                         ConsistencyLevel::quorum));
  }
  execute_queries({"DROP TABLE ks.t"});
  simulation_.run_for(5s);
  cluster_.end_isolations();
  simulation_.run_for(20s);
  EXPECT_THAT(get_command_error(4, "erase-deleted-data"), testing::HasSubstr("values differ"));
}

TEST_F(StorageCommandTest, ErasureAfterThePurgeLeavesNoCachedKey) {
  execute_queries(
      {"CREATE TABLE ks.t (k text PRIMARY KEY) WITH gc_grace_seconds = 0 AND max_write_age_seconds "
       "= 0",
       "INSERT INTO ks.t (k) VALUES ('secret')", "INSERT INTO ks.t (k) VALUES ('public')"});
  run_on_all_nodes("flush");
  const auto read_and_save_keys = [&](std::string_view key) {
    for (int count = 0; count < 10; ++count) {
      select_rows(fmt::format("SELECT k FROM ks.t WHERE k = '{}'", key));
    }
    simulation_.run_for(6min);
  };
  read_and_save_keys("secret");
  execute_queries({"DELETE FROM ks.t WHERE k = 'secret'"});
  run_on_all_nodes("flush");
  simulation_.run_for(5min);
  run_on_all_nodes("erase-deleted-data");
  EXPECT_FALSE(has_secret());
  read_and_save_keys("public");
  EXPECT_FALSE(has_secret());
}

// With little memory, each range of the ring covers several SSTables.
class SmallFileErasureTest : public BackupFixture {
 protected:
  SmallFileErasureTest() : BackupFixture(3, 3, 2) {}

  SimulatedDisk& disk_ = cluster_.get_machine(0).get_disk();
};

TEST_F(SmallFileErasureTest, ErasureSucceedsAfterAnInterruptedJoin) {
  create_table(1000, 10'000);
  run_on_all_nodes("compact");
  const size_t new_node = cluster_.add_node({});
  SimulatedMachine& machine = cluster_.get_machine(new_node);
  const auto get_sent_bytes = [&] {
    return cluster_.read_metric(0, "widecore_streaming_sent_bytes_total");
  };
  ASSERT_TRUE(simulation_.run_until([&] { return get_sent_bytes() > 0; }, 1min));
  machine.cut_power();
  start_node(new_node);
  ASSERT_TRUE(
      simulation_.run_until([&] { return !get_metadata().get_topology().transition; }, 1min));
  run_on_all_nodes("erase-deleted-data");
}

TEST_F(SmallFileErasureTest, RebuildDuringAnErasureCopiesNoDeletedValue) {
  create_table(2000, 10'000);
  for (int key = 0; key < 2000; key += 20) {
    ASSERT_OK(send_query(fmt::format("UPDATE ks.t SET v = 'secret' WHERE k = {}", key)));
  }
  run_on_all_nodes("compact");
  for (int key = 0; key < 2000; key += 20) {
    ASSERT_OK(send_query(fmt::format("DELETE FROM ks.t WHERE k = {}", key)));
  }
  ASSERT_OK(run_command(0, "erase-deleted-data"));
  cluster_.get_machine(0).cut_power();
  disk_.wipe_contents();
  start_node(0);
  simulation_.run_for(5s);
  for (const size_t index : {1, 2}) ASSERT_OK(run_command(index, "erase-deleted-data"));
  const auto has_secret = [&](const auto& path) {
    return disk_.read_file(path)->contains("secret");
  };
  EXPECT_TRUE(std::ranges::none_of(disk_.list_files("/data"), has_secret));
}

// No two nodes share a range.
class UnreplicatedErasureTest : public BackupFixture {
 protected:
  UnreplicatedErasureTest() : BackupFixture(3, 1, 2) {}
};

TEST_F(UnreplicatedErasureTest, NodeThatMissedTheNoticeStreamsNoDeletedValue) {
  constexpr int kRowCount = 3000;
  create_table(kRowCount, 10'000);
  for (int key = 0; key < kRowCount; key += 10) {
    ASSERT_OK(send_query(fmt::format("UPDATE ks.t SET v = 'secret' WHERE k = {}", key)));
  }
  run_on_all_nodes("compact");
  execute_queries({"ALTER TABLE ks.t WITH gc_grace_seconds = 864000"});
  for (int key = 0; key < kRowCount; key += 10) {
    ASSERT_OK(send_query(fmt::format("DELETE v FROM ks.t WHERE k = {}", key)));
  }
  cluster_.get_machine(2).cut_power();
  simulation_.run_for(10s);
  ASSERT_OK(run_command(0, "erase-deleted-data"));
  start_node(2);
  simulation_.run_for(5s);
  ASSERT_OK(run_command(2, "decommission"));
  const SimulatedDisk& disk = cluster_.get_machine(0).get_disk();
  for (const std::string& path : disk.list_files("/data")) {
    EXPECT_FALSE(disk.read_file(path)->contains("secret")) << path;
  }
}

TEST_F(StorageCommandTest, ErasureLeavesNoKeyOfADeletedRow) {
  constexpr int kRowCount = 900;
  execute_queries(
      {"CREATE TABLE ks.t (k int, c int, d text, v text, PRIMARY KEY (k, c, d)) WITH "
       "gc_grace_seconds = 0 AND max_write_age_seconds = 0 AND compression = {}"});
  const auto make_key = [](int row) {
    return fmt::format("{:04}{}", row, row % 3 == 0 ? "secret" : "public");
  };
  for (int row = 0; row < kRowCount; ++row) {
    ASSERT_OK(send_query(fmt::format("INSERT INTO ks.t (k, c, d, v) VALUES (0, 0, '{}', '{:{}}')",
                                     make_key(row), row, 100 + row % 70)));
  }
  ASSERT_OK(run_command(0, "compact"));
  for (int row = 0; row < kRowCount; row += 3) {
    ASSERT_OK(send_query(
        fmt::format("DELETE FROM ks.t WHERE k = 0 AND c = 0 AND d = '{}'", make_key(row))));
  }
  execute_queries({"DELETE FROM ks.t USING TIMESTAMP 1 WHERE k = 0 AND c = 0"});
  for (int run = 0; run < 2; ++run) {
    ASSERT_OK(run_command(0, "erase-deleted-data"));
    EXPECT_THAT(select_rows("SELECT d FROM ks.t WHERE k = 0 BYPASS CACHE"),
                testing::SizeIs(kRowCount / 3 * 2));
    simulation_.run_for(30s);
  }
  for (const std::string& path : disk_.list_files("/data")) {
    EXPECT_FALSE(disk_.read_file(path)->contains("secret")) << path;
  }
}

}  // namespace
}  // namespace widecore::server
