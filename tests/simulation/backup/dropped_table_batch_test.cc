// The snapshots of a dropped or truncated table hold each logged batch whole.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "backup/backup_context.h"
#include "cluster/cluster_metadata.h"
#include "protocol/request.h"
#include "runtime/file.h"
#include "simulation/backup/backup_fixture.h"
#include "simulation/framework/direct_request.h"

namespace widecore::server {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::string_view kKeyspaceDefinition =
    "WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}";

// Each batch writes its number to `part_count_` partitions of ks.a, and to one of `other_table_`.
class DroppedTableBatchTest : public BackupFixture {
 protected:
  static constexpr int kClientCount = 20;

  DroppedTableBatchTest()
      : BackupFixture(/*node_count=*/5, /*replication_factor=*/3, /*storage_memory_percent=*/50,
                      /*core_count=*/2) {}

  void SetUp() override {
    BackupFixture::SetUp();
    create_tables();
    ASSERT_OK(send_query(make_batch()));
  }
  void create_tables() {
    for (const std::string_view name : {"ks", "other", "aux"}) {
      ASSERT_OK(send_query(
          fmt::format("CREATE KEYSPACE IF NOT EXISTS {} {}", name, kKeyspaceDefinition)));
    }
    for (const std::string_view name : {"ks.a", "ks.b", "other.b", "aux.b"}) {
      ASSERT_OK(send_query(
          fmt::format("CREATE TABLE IF NOT EXISTS {} (k int PRIMARY KEY, number int)", name)));
    }
  }

  std::string make_batch() {
    const int number = ++batch_count_;
    std::string text = "BEGIN BATCH ";
    for (int index = 0; index < part_count_; ++index) {
      text += fmt::format("INSERT INTO ks.a (k, number) VALUES ({}, {}); ", 1000 * number + index,
                          number);
    }
    part_counts_[number] = part_count_ + (other_table_.empty() ? 0 : 1);
    if (!other_table_.empty()) {
      text += fmt::format("INSERT INTO {0} (k, number) VALUES ({1}, {1}); ", other_table_, number);
    }
    return text + "APPLY BATCH";
  }
  Task<bool> send_batch(size_t node) {
    const std::string text = make_batch();
    ByteBuffer frame;
    protocol::append_request_frame(
        frame, 0, protocol::QueryRequest{text, {.consistency = ConsistencyLevel::quorum}});
    const simulation::DirectReply reply = co_await simulation::send_direct_request(
        cluster_.get_machine(node).get_address(), std::move(frame), 30s);
    co_return reply.message.has_value();
  }
  // Returns the number of batches that have failed.
  int execute_beside_batches(std::string_view statement) {
    bool is_load_running = true;
    int running_count = kClientCount;
    int failure_count = 0;
    const auto run_client = [&](int client) -> Task<> {
      while (is_load_running) {
        if (!co_await send_batch(client % cluster_.get_node_count())) ++failure_count;
      }
      --running_count;
    };
    for (int client = 0; client < kClientCount; ++client) {
      cluster_.get_client_machine().spawn_task([&, client] { return run_client(client); });
    }
    const int total = batch_count_ + 3 * kClientCount;
    EXPECT_TRUE(simulation_.run_until([&] { return batch_count_ >= total; }, 1min));
    EXPECT_OK(send_query(statement));
    is_load_running = false;
    EXPECT_TRUE(simulation_.run_until([&] { return running_count == 0; }, 1min));
    return failure_count;
  }
  // Kills node 4 between two groups of the writes of a batch that it coordinates.
  void interrupt_batch() {
    part_count_ = 600;
    const double write_count = cluster_.read_metric(0, "widecore_storage_writes_total");
    cluster_.get_client_machine().spawn_task([this]() -> Task<> { co_await send_batch(4); });
    ASSERT_TRUE(simulation_.run_until(
        [&] { return cluster_.read_metric(0, "widecore_storage_writes_total") > write_count + 10; },
        1min));
    cluster_.get_machine(4).kill_process();
  }

  std::string get_snapshot_name(std::string_view keyspace = "ks",
                                std::string_view table = "a") const {
    return fmt::format("dropped-{}-{}-{}", keyspace, table,
                       get_metadata().get_schema().find_table(keyspace, table)->table_id);
  }
  // No node writes a snapshot until resume_snapshots().
  void pause_snapshots() {
    for (const size_t node : cluster_.list_active_nodes()) {
      simulation_.run_task(cluster_.get_machine(node), [&]() -> Task<> {
        snapshot_permits_[node] =
            co_await cluster_.get_node(node).get_backup_context().snapshot_mutex.acquire();
      });
    }
  }
  void resume_snapshots() {
    for (const size_t node : cluster_.list_active_nodes()) {
      simulation_.run_task(cluster_.get_machine(node), [&]() -> Task<> {
        snapshot_permits_.erase(node);
        co_return;
      });
    }
  }
  // Drops both keyspaces of the batches before either has its snapshots.
  void undo_drops_of_both_keyspaces(std::string_view other_keyspace) {
    other_table_ = fmt::format("{}.b", other_keyspace);
    for (int round = 0; round < 3; ++round) {
      ASSERT_OK(send_query(make_batch()));
      const std::string name = get_snapshot_name();
      const std::string other_name = get_snapshot_name(other_keyspace, "b");
      pause_snapshots();
      execute_beside_batches("DROP KEYSPACE ks");
      EXPECT_OK(send_query(fmt::format("DROP KEYSPACE {}", other_keyspace)));
      resume_snapshots();
      restore_table(name);
      run_on_all_nodes("restore", {{"name", other_name}});
      expect_whole_batches();
    }
  }
  // Node 4, which is the only replica of some buckets of `aux`, dies after their batches have
  // confirmed the schema. Their records then have only the row in `ks`.
  void interrupt_records() {
    execute_queries({"DROP KEYSPACE aux",
                     "CREATE KEYSPACE aux WITH replication = {'class': 'SimpleStrategy', "
                     "'replication_factor': 1}"});
    create_tables();
    other_table_ = "aux.b";
    ASSERT_OK(send_query(make_batch()));
    cluster_.get_machine(4).pause_process();
    for (int index = 0; index < 100; ++index) {
      cluster_.get_client_machine().spawn_task([this]() -> Task<> { co_await send_batch(0); });
    }
    simulation_.run_for(1s);
    cluster_.get_machine(4).kill_process();
    simulation_.run_for(40s);
  }
  // The snapshots of the table `aux.b` are written only after those of the keyspace `ks`.
  void undo_drop_beside_pending_snapshots(std::string_view statement, bool should_restart) {
    other_table_ = "aux.b";
    ASSERT_OK(send_query(make_batch()));
    const std::string name = get_snapshot_name();
    const std::string other_name = get_snapshot_name("aux", "b");
    const auto set_snapshot_failure = [&](bool should_fail) {
      for (const size_t node : cluster_.list_active_nodes()) {
        simulation_.run_task(cluster_.get_machine(node), [&]() -> Task<> {
          // A manifest that is a directory can be neither read nor written.
          const std::string path = "/data/snapshots/" + other_name;
          EXPECT_OK(co_await (should_fail ? create_directories(path + "/manifest")
                                          : remove_directory_tree(path)));
        });
      }
    };
    set_snapshot_failure(true);
    EXPECT_GT(execute_beside_batches(statement), 0);
    simulation_.run_for(30s);
    ASSERT_OK(send_query("DROP KEYSPACE ks"));
    simulation_.run_for(10s);
    for (const size_t node : cluster_.list_active_nodes()) {
      ASSERT_EQ(cluster_.read_metric(node, "widecore_pending_snapshots"), 1);
      if (!should_restart) continue;
      cluster_.get_machine(node).kill_process();
      start_node(node);
    }
    set_snapshot_failure(false);
    simulation_.run_for(1min);
    restore_table(name);
    run_on_all_nodes("restore", {{"name", other_name}});
    EXPECT_OK(run_command(0, "check-restore", {{"table", "aux.b"}}));
    expect_whole_batches();
  }
  void restore_table(const std::string& snapshot_name) {
    simulation_.run_for(20s);  // The replay has deleted the records by then.
    create_tables();
    run_on_all_nodes("restore", {{"name", snapshot_name}});
    EXPECT_OK(run_command(0, "check-restore", {{"table", "ks.a"}}));
  }
  double count_deleted_records() {
    double record_count = 0;
    for (const size_t node : cluster_.list_active_nodes()) {
      if (!cluster_.get_machine(node).is_running()) continue;
      record_count += cluster_.read_metric(node, "widecore_cql_replayed_batches_total");
    }
    return record_count;
  }
  // Returns the number of rows of each batch.
  std::map<int, int> count_parts() {
    std::map<int, int> counts;
    for (const std::string_view name : {"ks.a", "ks.b", "other.b", "aux.b"}) {
      for (const std::string& row : select_rows(fmt::format("SELECT JSON number FROM {}", name))) {
        ++counts[Json::parse(row).at("number").get<int>()];
      }
    }
    return counts;
  }
  void expect_whole_batches() {
    std::map<int, int> counts = count_parts();
    EXPECT_THAT(counts, SizeIs(testing::Ge(2)));
    std::erase_if(counts,
                  [&](const auto& entry) { return entry.second == part_counts_.at(entry.first); });
    EXPECT_THAT(counts, IsEmpty());
  }
  void undo_beside_batches(std::string_view statement) {
    for (int round = 0; round < 3; ++round) {
      const std::string name = get_snapshot_name();
      execute_beside_batches(statement);
      restore_table(name);
      expect_whole_batches();
    }
  }

  int part_count_ = 4;
  std::string other_table_;
  int batch_count_ = 0;
  std::map<int, int> part_counts_;                        // By batch number.
  std::map<size_t, Semaphore::Permit> snapshot_permits_;  // By node index.
};

TEST_F(DroppedTableBatchTest, UndoneTruncateHasWholeBatches) {
  undo_beside_batches("TRUNCATE ks.a");
}

TEST_F(DroppedTableBatchTest, UndoneDropHasTheBatchesOfASurvivingTable) {
  other_table_ = "ks.b";
  undo_beside_batches("DROP TABLE ks.a");
}

TEST_F(DroppedTableBatchTest, UndoneDropOfAKeyspaceHasWholeBatches) {
  undo_beside_batches("DROP KEYSPACE ks");
}

TEST_F(DroppedTableBatchTest, UndoneDropOfAKeyspaceHasTheBatchesOfASurvivingOne) {
  other_table_ = "other.b";
  undo_beside_batches("DROP KEYSPACE ks");
}

// With equal replication factors, the keyspace with the greater name has a record's first row.
TEST_F(DroppedTableBatchTest, UndoneDropOfAKeyspaceOmitsTheBatchesThatASurvivingOneRefused) {
  other_table_ = "aux.b";
  undo_beside_batches("DROP KEYSPACE ks");
}

TEST_F(DroppedTableBatchTest,
       UndoneDropsOfTwoKeyspacesHaveWholeBatchesIfTheFirstRowIsDroppedFirst) {
  undo_drops_of_both_keyspaces("aux");
}

TEST_F(DroppedTableBatchTest, UndoneDropsOfTwoKeyspacesHaveWholeBatchesIfTheFirstRowIsDroppedLast) {
  undo_drops_of_both_keyspaces("other");
}

TEST_F(DroppedTableBatchTest, UndoneDropOfAKeyspaceBesideADownNodeHasWholeBatches) {
  const std::string name = get_snapshot_name();
  ASSERT_NO_FATAL_FAILURE(interrupt_records());
  ASSERT_OK(send_query("DROP KEYSPACE ks"));
  start_node(4);
  restore_table(name);
  expect_whole_batches();
}

// The snapshots have the parts of `ks`, and the second statement removes the only record.
TEST_F(DroppedTableBatchTest, DropOfTheOnlyRecordMakesAnEarlierSnapshotIncomplete) {
  const std::string name = get_snapshot_name();
  ASSERT_NO_FATAL_FAILURE(interrupt_records());
  execute_queries({"DROP TABLE ks.a", "DROP TABLE ks.b"});
  simulation_.run_for(10s);
  ASSERT_OK(send_query("DROP KEYSPACE ks"));
  start_node(4);
  simulation_.run_for(20s);
  create_tables();
  run_on_all_nodes("restore", {{"name", name}});
  EXPECT_THAT(get_command_error(0, "check-restore", {{"table", "ks.a"}}),
              HasSubstr("parts of logged batches"));
}

// The log of `aux` has each record that the second statement removes from the log of `ks`.
TEST_F(DroppedTableBatchTest, KnownIssueDropOfOneOfTwoLogsMakesAnEarlierSnapshotIncomplete) {
  other_table_ = "aux.b";
  ASSERT_OK(send_query(make_batch()));
  const std::string name = get_snapshot_name();
  ASSERT_NO_FATAL_FAILURE(interrupt_batch());
  execute_queries({"DROP TABLE ks.a", "DROP KEYSPACE ks"});
  start_node(4);
  simulation_.run_for(20s);
  create_tables();
  run_on_all_nodes("restore", {{"name", name}});
  expect_whole_batches();
  const std::string error = get_command_error(0, "check-restore", {{"table", "ks.a"}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "parts of logged batches");
}

TEST_F(DroppedTableBatchTest, DropOfALogWithCompletedBatchesKeepsAnEarlierSnapshotComplete) {
  other_table_ = "aux.b";
  ASSERT_OK(send_query(make_batch()));
  const std::string name = get_snapshot_name();
  EXPECT_GT(execute_beside_batches("DROP TABLE ks.a"), 0);
  simulation_.run_for(20s);
  ASSERT_OK(send_query("DROP KEYSPACE ks"));
  restore_table(name);
  expect_whole_batches();
}

TEST_F(DroppedTableBatchTest, DroppedLogOutlastsTheEarlierPendingSnapshots) {
  undo_drop_beside_pending_snapshots("TRUNCATE aux.b", /*should_restart=*/false);
}

TEST_F(DroppedTableBatchTest, DroppedLogOutlastsTheEarlierPendingSnapshotsOverARestart) {
  undo_drop_beside_pending_snapshots("DROP KEYSPACE aux", /*should_restart=*/true);
}

// The coordinator dies between the rows of its records. Slow links then make the replays last, so
// that some read a record before the drop, and copy it to `aux` after the snapshots.
TEST_F(DroppedTableBatchTest, ReplayThatRunsDuringTheDropOfAKeyspaceLeavesNoPartialBatch) {
  other_table_ = "aux.b";
  ASSERT_OK(send_query(make_batch()));
  const std::string name = get_snapshot_name();
  const auto delay_links_from = [&](size_t sender, Duration delay) {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      if (node == sender) continue;
      simulation_.set_link_delay(cluster_.get_machine(sender), cluster_.get_machine(node), delay);
    }
  };
  delay_links_from(4, 300ms);
  for (int index = 0; index < 500; ++index) {
    cluster_.get_client_machine().spawn_task([this]() -> Task<> { co_await send_batch(4); });
  }
  simulation_.run_for(950ms);
  cluster_.get_machine(4).kill_process();
  delay_links_from(4, 0ms);
  for (size_t node = 0; node < 4; ++node) delay_links_from(node, 50ms);
  simulation_.run_for(12s);
  ASSERT_OK(send_query("DROP KEYSPACE ks"));
  simulation_.run_for(5s);
  for (size_t node = 0; node < 4; ++node) delay_links_from(node, 0ms);
  start_node(4);
  restore_table(name);
  expect_whole_batches();
}

// The replicas confirm the schema of the batches before the drop, and get their records after it.
TEST_F(DroppedTableBatchTest, RecordThatFollowsTheDropLeavesNoPartialBatch) {
  other_table_ = "ks.b";
  ASSERT_OK(send_query(make_batch()));
  const std::string name = get_snapshot_name();
  const auto delay_links = [&](Duration delay) {
    for (size_t node = 0; node < 4; ++node) {
      simulation_.set_link_delay(cluster_.get_machine(4), cluster_.get_machine(node), delay);
    }
  };
  delay_links(300ms);
  for (int index = 0; index < kClientCount; ++index) {
    cluster_.get_client_machine().spawn_task([this]() -> Task<> { co_await send_batch(4); });
  }
  simulation_.run_for(350ms);
  ASSERT_OK(send_query("DROP TABLE ks.a"));
  simulation_.run_for(2s);
  delay_links(0ms);
  restore_table(name);
  expect_whole_batches();
}

// Node 4 stores the records before it learns of the drop, and the others get them by catch-up after
// their snapshots. So only the snapshot of node 4, which is late, can have those batches.
TEST_F(DroppedTableBatchTest, RecordOutlastsTheLateSnapshotOfItsOnlyReplicaAtTheDrop) {
  other_table_ = "ks.b";
  ASSERT_OK(send_query(make_batch()));
  const std::string name = get_snapshot_name();
  const auto delay_links = [&](Duration delay) {
    for (size_t node = 0; node < 4; ++node) {
      simulation_.set_link_delay(cluster_.get_machine(4), cluster_.get_machine(node), delay);
    }
  };
  simulation_.run_task(cluster_.get_machine(4), [&]() -> Task<> {
    snapshot_permits_[4] =
        co_await cluster_.get_node(4).get_backup_context().snapshot_mutex.acquire();
  });
  delay_links(300ms);
  for (int index = 0; index < kClientCount; ++index) {
    cluster_.get_client_machine().spawn_task([this]() -> Task<> { co_await send_batch(4); });
  }
  simulation_.run_for(350ms);
  ASSERT_OK(send_query("DROP TABLE ks.a"));
  simulation_.run_for(2s);
  delay_links(0ms);
  simulation_.run_for(30s);
  cluster_.isolate_node(4);
  simulation_.run_for(30s);
  cluster_.end_isolations();
  simulation_.run_for(20s);
  const double earlier_count = count_deleted_records();
  resume_snapshots();
  restore_table(name);
  expect_whole_batches();
  EXPECT_TRUE(
      simulation_.run_until([&] { return count_deleted_records() > earlier_count; }, 11min));
}

TEST_F(DroppedTableBatchTest, UndoneDropHasTheBatchOfADeadCoordinator) {
  const std::string name = get_snapshot_name();
  ASSERT_NO_FATAL_FAILURE(interrupt_batch());
  ASSERT_OK(send_query("DROP TABLE ks.a"));
  simulation_.run_for(20s);
  start_node(4);
  restore_table(name);
  expect_whole_batches();
}

TEST_F(DroppedTableBatchTest, RecordOutlastsTheDelayOfTheSnapshots) {
  const std::string name = get_snapshot_name();
  std::vector<Semaphore::Permit> permits(4);
  for (size_t node = 0; node < permits.size(); ++node) {
    simulation_.run_task(cluster_.get_machine(node), [&]() -> Task<> {
      permits[node] =
          co_await cluster_.get_node(node).get_backup_context().snapshot_mutex.acquire();
    });
  }
  ASSERT_NO_FATAL_FAILURE(interrupt_batch());
  ASSERT_OK(send_query("DROP TABLE ks.a"));
  simulation_.run_for(40s);
  for (size_t node = 0; node < permits.size(); ++node) {
    simulation_.run_task(cluster_.get_machine(node), [&]() -> Task<> {
      permits[node].release();
      co_return;
    });
  }
  simulation_.run_for(20s);
  // The deletion needs the snapshots of all replicas of the record.
  EXPECT_EQ(count_deleted_records(), 0);
  start_node(4);
  EXPECT_TRUE(simulation_.run_until([&] { return count_deleted_records() > 0; }, 11min));
  restore_table(name);
  expect_whole_batches();
}

TEST_F(DroppedTableBatchTest, PendingSnapshotsDelayNoChangeOfAnAlias) {
  execute_queries(
      {"CREATE TABLE ks.c (k int PRIMARY KEY, number int)", "CREATE ALIAS ks.features FOR b"});
  other_table_ = "ks.features";
  const std::string name = get_snapshot_name();
  pause_snapshots();
  EXPECT_GT(execute_beside_batches("TRUNCATE ks.a"), 0);
  simulation_.run_for(20s);
  EXPECT_OK(send_query("ALTER ALIAS ks.features FOR b ALSO WRITE c"));
  simulation_.run_for(20s);
  resume_snapshots();
  restore_table(name);
  expect_whole_batches();
  // The batches were complete before the alias added the table.
  EXPECT_THAT(select_rows("SELECT k FROM ks.c"), IsEmpty());
}

TEST_F(DroppedTableBatchTest, PendingSnapshotsDelayNoPurging) {
  other_table_ = "other.b";
  const std::string name = get_snapshot_name();
  pause_snapshots();
  EXPECT_GT(execute_beside_batches("TRUNCATE ks.a"), 0);
  constexpr Duration kPendingTime = 1min;
  simulation_.run_for(kPendingTime);
  EXPECT_LT(cluster_.read_metric(0, "widecore_purge_horizon_age_seconds") * 1s, kPendingTime / 2);
  resume_snapshots();
  restore_table(name);
  expect_whole_batches();
  // Only the snapshots still have the values of the unfinished batches.
  run_on_all_nodes("delete-snapshot", {{"name", name}});
  run_on_all_nodes("erase-deleted-data");
}

TEST_F(DroppedTableBatchTest, CompletedBatchRevivesNoDeletedRowAndDelaysNoErasure) {
  const std::string name = get_snapshot_name();
  execute_queries({"DELETE FROM ks.a WHERE k IN (1000, 1001, 1002, 1003)"});
  simulation_.run_for(20s);
  run_on_all_nodes("compact");
  execute_queries({"TRUNCATE ks.a"});
  run_on_all_nodes("erase-deleted-data");
  restore_table(name);
  EXPECT_THAT(count_parts(), IsEmpty());
}

TEST_F(DroppedTableBatchTest, ErasureNamesTheSnapshotWithAnUnfinishedBatch) {
  const std::string name = get_snapshot_name();
  ASSERT_NO_FATAL_FAILURE(interrupt_batch());
  ASSERT_OK(send_query("DROP TABLE ks.a"));
  start_node(4);
  simulation_.run_for(20s);
  std::string errors;
  for (const size_t node : cluster_.list_active_nodes()) {
    errors += get_command_error(node, "erase-deleted-data");
  }
  EXPECT_THAT(errors, HasSubstr("logged batches that were unfinished"));
  run_on_all_nodes("delete-snapshot", {{"name", name}});
  run_on_all_nodes("erase-deleted-data");
}

TEST_F(DroppedTableBatchTest, ChangesOfOtherTablesFailNoBatch) {
  EXPECT_EQ(execute_beside_batches("TRUNCATE ks.b"), 0);
  EXPECT_EQ(execute_beside_batches("ALTER TABLE ks.a ADD extra int"), 0);
  expect_whole_batches();
}

}  // namespace
}  // namespace widecore::server
