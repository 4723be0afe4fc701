// Logged batches through an alias whose tables change before they are complete.
#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>

#include "client/result_set.h"
#include "cql/execution/batch_log.h"
#include "model/partition_writer.h"
#include "replication/coordinator.h"
#include "simulation/fixtures/alias_fixture.h"

namespace widecore::simulation {
namespace {

// The keyspace `one` has one replica, so a batch fails on the keys of the node that it cannot
// reach.
class FailedAliasBatchTest : public TwoDatacenterAliasTest {
 protected:
  static constexpr size_t kKeyCount = 20;
  static constexpr std::string_view kAddTable = "ALTER ALIAS one.a FOR v1 ALSO WRITE v2";
  static constexpr std::string_view kSwitch = "ALTER ALIAS one.a FOR v2 ALSO WRITE v1";
  static constexpr std::string_view kRemoveOldTable = "ALTER ALIAS one.a FOR v2";

  void SetUp() override {
    TwoDatacenterAliasTest::SetUp();
    // The tables have different ids for the column `v`.
    execute_statements(
        {"CREATE KEYSPACE one WITH replication = {'class': 'NetworkTopologyStrategy', 'east': 1}",
         "CREATE TABLE one.v1 (k int PRIMARY KEY, v int)",
         "CREATE TABLE one.v2 (k int PRIMARY KEY, extra int)", "ALTER TABLE one.v2 ADD v int",
         "ALTER TABLE one.v2 DROP extra", "CREATE TABLE one.direct (k int PRIMARY KEY, v int)",
         "CREATE ALIAS one.a FOR v1"});
    ASSERT_OK(execute_query(kRemoteNode, format_batch("direct", "DELETE FROM one.{} WHERE k = {}"),
                            ConsistencyLevel::quorum));
    simulation_.run_for(5s);
  }

  // Call on machine 0. The names of the tables start with `prefix`.
  Task<Result<>> add_table(const std::string& alias, const std::string& prefix) {
    return nodes_[0]->get_services().cluster->change_schema(
        AlterAlias{{"one", alias}, {{"", prefix + "1"}, {"", prefix + "2"}}});
  }
  // As a statement does that has not found a record, because that was on no quorum yet.
  void add_table_without_replay(const std::string& alias = "a", const std::string& prefix = "v") {
    ASSERT_OK(simulation_.run_task(*machines_[0], [&] { return add_table(alias, prefix); }));
  }
  // Call on the machine of `node`.
  Task<Result<>> replay_batches(size_t node) {
    return nodes_[node]->get_services().query_processor->get_batch_log().complete_stored_batches();
  }
  // The coordinator confirms the alias with the replica of a batch's first key, before any part.
  size_t find_undelayed_key() {
    return simulation_.run_task(*machines_[2], [&] {
      const auto metadata = nodes_[2]->get_services().cluster->get_metadata();
      std::string key(4, '\0');
      while (metadata->find_replica_map("one")->get_replicas(compute_token(key))[0] ==
             metadata->get_local_node_id()) {
        ++key.back();
      }
      return static_cast<size_t>(key.back());
    });
  }
  std::string format_batch(std::string_view table, std::string_view statement =
                                                       "INSERT INTO one.{} (k, v) VALUES ({}, 1)") {
    std::string batch = "BEGIN BATCH ";
    const size_t first_key = find_undelayed_key();
    for (size_t index = 0; index < kKeyCount; ++index) {
      batch += fmt::format(fmt::runtime(statement), table, (first_key + index) % kKeyCount) + "; ";
    }
    return batch + further_statements_ + "APPLY BATCH";
  }
  size_t count_batch_rows(std::string_view table) {
    return count_rows(0, fmt::format("SELECT k FROM one.{} WHERE v = 1 ALLOW FILTERING", table));
  }
  // Call while the link to node 2 is delayed. Returns false if the batch draws a bucket of that
  // node, and so stalls before its first part.
  bool try_start_partial_batch(std::string_view table) {
    machines_[kRemoteNode]->spawn_task([this, batch = format_batch(table)]() -> Task<> {
      std::ignore = co_await send_query(kRemoteNode, batch, ConsistencyLevel::quorum);
    });
    simulation_.run_for(20ms);
    return count_batch_rows("v1") != 0;
  }
  // The coordinator dies while its writes to node 2 are delayed.
  void fail_batch(std::string_view table = "a") {
    delay_remote_link(2, 30s);
    for (int attempt = 0; !try_start_partial_batch(table); ++attempt) ASSERT_LT(attempt, 20);
    machines_[kRemoteNode]->kill_process();
    expect_partial_batch("v1");
  }
  void expect_partial_batch(std::string_view table) {
    EXPECT_THAT(count_batch_rows(table), testing::AllOf(testing::Gt(0), testing::Lt(kKeyCount)));
  }
  // Adds `v2`, and copies the rows of `v1` to it.
  void load_new_table() {
    add_table_without_replay();
    copy_rows();
  }
  void copy_rows() {
    for (size_t key = 0; key < kKeyCount; ++key) {
      for (const int value : {1, 2}) {
        const std::string select =
            fmt::format("SELECT k FROM one.v1 WHERE k = {} AND v = {} ALLOW FILTERING", key, value);
        if (count_rows(0, select) == 0) continue;
        execute_statements({fmt::format(
            "INSERT INTO one.v2 (k, v) VALUES ({}, {}) USING TIMESTAMP 1", key, value)});
      }
    }
  }
  void wait_for_replay() {
    simulation_.run_for(25s);
    EXPECT_EQ(count_records(), 0);
  }
  size_t count_records() {
    return simulation_.run_task(*machines_[0], [&]() -> Task<size_t> {
      const server::CoreServices& services = nodes_[0]->get_services();
      const auto metadata = services.cluster->get_metadata();
      const TableId id = metadata->get_schema().find_table("one", kBatchLogTableName)->table_id;
      size_t record_count = 0;
      for (int bucket = 0; bucket < 256; ++bucket) {
        const std::string key(1, static_cast<char>(bucket));
        const Result<ReadResult> result = co_await services.coordinator->read(
            *metadata->find_replica_map("one"),
            {.key = {id, compute_token(key), key}, .now = get_wall_seconds()},
            {.deadline = get_monotonic_time() + 1s});
        for (EntryCursor entry(parse_partition(result.value().partition).entries); entry.is_valid();
             entry.advance()) {
          Cell cell;
          record_count += entry.is_row() && entry.get_row().get_cells().read_next(cell);
        }
      }
      co_return record_count;
    });
  }
  // Stores a record of a batch through the alias and to `direct`, and applies no part of it. It
  // names only `old_table`, like one that was on a node which has been down since before the
  // refresh.
  void store_outdated_record(const TableSchema& alias, const TableSchema& old_table,
                             uint32_t key_count = 1) {
    ASSERT_OK(simulation_.run_task(*machines_[0], [&]() -> Task<Result<>> {
      const server::CoreServices& services = nodes_[0]->get_services();
      const auto metadata = services.cluster->get_metadata();
      const auto direct_table = metadata->get_schema().find_table("one", "direct");
      Cell cell{.column_id = old_table.find_column("v")->id,
                .liveness = {get_wall_microseconds()},
                .value = Bytes("\0\0\0\1", 4)};
      ByteBuffer partition;
      append_header(partition);
      EntryWriter writer(partition);
      writer.append_row(std::string(1, kRowSuffix), {}, {&cell, 1});
      writer.finish();
      std::vector<ByteBuffer> keys(key_count);
      std::vector<cql::TableMutation> mutations;
      for (uint32_t index = 0; index < key_count; ++index) {
        append_big_endian(keys[index], index);
        const Bytes key = keys[index];
        for (const TableSchema* table : {&old_table, direct_table.get()}) {
          mutations.push_back({table,
                               metadata->find_replica_map("one").get(),
                               {{table->table_id, compute_token(key), key}, partition},
                               table == &old_table ? &alias : nullptr});
        }
      }
      CO_RETURN_IF_ERROR(co_await services.query_processor->get_batch_log().store_batch(
          mutations, {.deadline = get_monotonic_time() + 1s, .creation_time = get_wall_seconds()}));
      co_return Result<>();
    }));
  }
  TableSchema get_definition(std::string_view name) {
    return simulation_.run_task(*machines_[0], [&] {
      const Schema& schema = nodes_[0]->get_services().cluster->get_metadata()->get_schema();
      return *schema.find_table_or_alias("one", name);
    });
  }

  std::string further_statements_;  // Of each format_batch().
};

TEST_F(FailedAliasBatchTest, ReplayCompletesTheAddedTable) {
  fail_batch();
  load_new_table();
  expect_partial_batch("v2");
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("v1"), kKeyCount);
  execute_statements({kSwitch});
  EXPECT_EQ(count_batch_rows("a"), kKeyCount);
}

TEST_F(FailedAliasBatchTest, ReplayFollowsTheSwitch) {
  fail_batch();
  load_new_table();
  execute_statements({kSwitch});
  expect_partial_batch("a");
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("a"), kKeyCount);
}

TEST_F(FailedAliasBatchTest, ReplayFollowsARollback) {
  fail_batch();
  load_new_table();
  execute_statements({kSwitch, kAddTable});
  expect_partial_batch("v2");
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("v1"), kKeyCount);
  EXPECT_EQ(count_batch_rows("v2"), kKeyCount);
}

TEST_F(FailedAliasBatchTest, ReplayIgnoresAnAbandonedTable) {
  fail_batch();
  add_table_without_replay();
  execute_statements({"ALTER ALIAS one.a FOR v1"});
  expect_partial_batch("a");
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("a"), kKeyCount);
  EXPECT_EQ(count_batch_rows("v2"), 0);
}

TEST_F(FailedAliasBatchTest, RemovalOfTheOldTableCompletesTheBatch) {
  fail_batch();
  load_new_table();
  execute_statements({kSwitch});
  expect_partial_batch("a");
  execute_statements({kRemoveOldTable, "DROP TABLE one.v1"});
  EXPECT_EQ(count_batch_rows("a"), kKeyCount);
  EXPECT_EQ(count_records(), 0);
}

TEST_F(FailedAliasBatchTest, DropOfTheAliasCompletesTheBatch) {
  fail_batch();
  load_new_table();
  execute_statements({kSwitch});
  expect_partial_batch("a");
  execute_statements({"DROP ALIAS one.a"});
  EXPECT_EQ(count_batch_rows("v2"), kKeyCount);
}

TEST_F(FailedAliasBatchTest, OldTableStaysWhileABatchMayBeUnfinished) {
  fail_batch();
  load_new_table();
  execute_statements({kSwitch});
  machines_[2]->kill_process();
  const Result<ByteBuffer> reply = execute_query(0, kRemoveOldTable);
  ASSERT_EQ(get_error_code(reply), ErrorCode::unavailable);
  EXPECT_THAT(reply.error().message, testing::HasSubstr("logged batches"));
  EXPECT_THAT(get_definition("a").target_tables, testing::ElementsAre("v2", "v1"));
}

TEST_F(FailedAliasBatchTest, ReplayKeepsLaterDeletionsAndValues) {
  fail_batch();
  for (size_t key = 0; key < kKeyCount; key += 2) {
    execute_statements({fmt::format("DELETE FROM one.a WHERE k = {}", key),
                        fmt::format("UPDATE one.a SET v = 2 WHERE k = {}", key + 1)});
  }
  load_new_table();
  ASSERT_EQ(count_records(), 1);
  wait_for_replay();
  execute_statements({kSwitch});
  EXPECT_EQ(count_batch_rows("a"), 0);
  EXPECT_EQ(count_rows(0, "SELECT k FROM one.a"), kKeyCount / 2);
}

TEST_F(FailedAliasBatchTest, BatchThatNamesTheTableStaysInIt) {
  fail_batch("v1");
  execute_statements({kAddTable});
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("v1"), kKeyCount);
  EXPECT_EQ(count_batch_rows("v2"), 0);
}

TEST_F(FailedAliasBatchTest, RecordThatAppearsAfterTheSwitchIsAppliedWhole) {
  execute_statements({kAddTable, kSwitch});
  store_outdated_record(get_definition("a"), get_definition("v1"));
  wait_for_replay();
  for (const std::string_view table : {"v1", "v2", "direct"}) {
    EXPECT_EQ(count_batch_rows(table), 1) << table;
  }
}

TEST_F(FailedAliasBatchTest, RecordThatAppearsAfterTheRemovalIsDiscardedWhole) {
  execute_statements({kAddTable, kSwitch, kRemoveOldTable});
  store_outdated_record(get_definition("a"), get_definition("v1"));
  wait_for_replay();
  for (const std::string_view table : {"v1", "v2", "direct"}) {
    EXPECT_EQ(count_batch_rows(table), 0) << table;
  }
}

TEST_F(FailedAliasBatchTest, RecordOfADroppedAliasIsAppliedToItsTables) {
  const TableSchema alias = get_definition("a");
  execute_statements({"DROP ALIAS one.a"});
  store_outdated_record(alias, get_definition("v1"));
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("v1"), 1);
  EXPECT_EQ(count_batch_rows("direct"), 1);
}

// The coordinator stores its last parts in `v1` after the load, and times out before it has stored
// a record with `v2`.
TEST_F(FailedAliasBatchTest, RecordOutlastsAnUnconfirmedBatch) {
  simulation_.set_link_delay(*machines_[kRemoteNode], *machines_[2], 1200ms);
  for (int attempt = 0; !try_start_partial_batch("a"); ++attempt) {
    ASSERT_LT(attempt, 20);
    wait_for_replay();
    execute_statements({format_batch("a", "DELETE FROM one.{} WHERE k = {}")});
  }
  // The reply could wait for a message on the delayed link.
  machines_[0]->spawn_task([this]() -> Task<> { EXPECT_OK(co_await add_table("a", "v")); });
  while (get_definition("a").target_tables.size() == 1) simulation_.run_for(1ms);
  copy_rows();
  expect_partial_batch("v1");
  simulation_.run_for(3s);
  ASSERT_EQ(count_batch_rows("v1"), kKeyCount);
  expect_partial_batch("v2");
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("v2"), kKeyCount);
}

TEST_F(FailedAliasBatchTest, AdditionOfATableCompletesTheBatchWithoutIt) {
  fail_batch();
  execute_statements({kAddTable});
  EXPECT_EQ(count_batch_rows("v1"), kKeyCount);
  EXPECT_EQ(count_records(), 0);
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("v2"), 0);
}

// The remote node has read the record, and learns of the added table after the record's deletion.
TEST_F(FailedAliasBatchTest, SlowReplayDoesNotRepeatACompletedBatchInTheAddedTable) {
  const TableSchema alias = get_definition("a");
  store_outdated_record(alias, get_definition("v1"));
  delay_remote_links(400ms);
  machines_[kRemoteNode]->spawn_task([&]() -> Task<> {
    cql::BatchLog& log = nodes_[kRemoteNode]->get_services().query_processor->get_batch_log();
    std::ignore = co_await log.complete_alias_batches(alias);
  });
  while (count_batch_rows("v1") == 0) simulation_.run_for(1ms);
  execute_statements({kAddTable});
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("v2"), 0);
}

// The switch refuses the confirmation of the first attempt.
TEST_F(FailedAliasBatchTest, AcknowledgedBatchLeavesNoRecordOfAnEarlierAttempt) {
  execute_statements({kAddTable});
  simulation_.set_link_delay(*machines_[kRemoteNode], *machines_[2], 200ms);
  std::string batch = format_batch("a");
  batch.insert(batch.find("INSERT"), "USING TIMEOUT 4s ");
  std::optional<Result<ByteBuffer>> reply;
  machines_[kRemoteNode]->spawn_task([&]() -> Task<> {
    reply = co_await send_query(kRemoteNode, batch, ConsistencyLevel::quorum);
  });
  while (count_batch_rows("v1") == 0) simulation_.run_for(1ms);
  simulation_.set_link_delay(*machines_[2], *machines_[kRemoteNode], 300ms);
  execute_statements({kSwitch});
  ASSERT_TRUE(simulation_.run_until([&] { return reply.has_value(); }, 5s));
  ASSERT_OK(*reply);
  delay_remote_link(2, 0s);
  simulation_.run_for(1s);
  EXPECT_EQ(count_records(), 0);
}

// That node would copy the new value as an expired one.
TEST_F(FailedAliasBatchTest, NodeWithAWrongClockReplaysOnlyTheRecordedParts) {
  fail_batch();
  execute_statements({"UPDATE one.a USING TTL 3600 SET v = 1 WHERE k = 0"});
  add_table_without_replay();
  machines_[1]->set_clock_skew(48h);
  EXPECT_FALSE(simulation_.run_task(*machines_[1], [&] { return replay_batches(1); }));
  machines_[1]->set_clock_skew({});
  EXPECT_EQ(count_batch_rows("v1"), kKeyCount);
  EXPECT_EQ(count_batch_rows("v2"), 0);
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("v2"), kKeyCount);
}

TEST_F(FailedAliasBatchTest, ReplayWritesManyPartitionsAtOnce) {
  constexpr uint32_t kLargeKeyCount = 1000;
  const TableSchema alias = get_definition("a");
  store_outdated_record(alias, get_definition("v1"), kLargeKeyCount);
  delay_remote_links(10ms);
  const Duration start_time = simulation_.get_elapsed_time();
  ASSERT_OK(simulation_.run_task(*machines_[kRemoteNode], [&] {
    cql::BatchLog& log = nodes_[kRemoteNode]->get_services().query_processor->get_batch_log();
    return log.complete_alias_batches(alias);
  }));
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 5s);
  EXPECT_EQ(count_batch_rows("v1"), kLargeKeyCount);
}

// The failed batch also has a late deletion of a partition of the alias `wide`.
class LateBatchReplayTest : public FailedAliasBatchTest {
 protected:
  void SetUp() override {
    FailedAliasBatchTest::SetUp();
    for (const std::string_view name : {"wide1", "wide2"}) {
      execute_statements(
          {fmt::format("CREATE TABLE one.{} (k int, c int, v int, l list<int>, padding text, "
                       "PRIMARY KEY (k, c))",
                       name)});
    }
    execute_statements({"CREATE ALIAS one.wide FOR wide1"});
    key_ = find_undelayed_key();
    further_statements_ =
        fmt::format("DELETE FROM one.wide USING TIMESTAMP 5 WHERE k = {}; ", key_);
  }

  void write_rows(int row_count, size_t padding_bytes) {
    for (int row = 0; row < row_count; ++row) {
      execute_statements({fmt::format(
          "UPDATE one.wide SET v = 1, l = l + [7], padding = '{}' WHERE k = {} AND c = {}",
          std::string(padding_bytes, 'p'), key_, row)});
    }
  }
  void load_row(int row) {
    execute_statements({fmt::format(
        "INSERT INTO one.wide2 (k, c, v, l) VALUES ({}, {}, 2, [7]) USING TIMESTAMP 10", key_,
        row)});
  }
  size_t count_matches(int row, std::string_view condition) {
    return count_rows(
        0, fmt::format("SELECT c FROM one.wide2 WHERE k = {} AND c = {} AND {} ALLOW FILTERING",
                       key_, row, condition));
  }
  // Checks `expect_rows` again and again during the replay.
  void observe_replay(const std::function<void()>& expect_rows) {
    std::optional<Result<>> status;
    machines_[0]->spawn_task([&]() -> Task<> { status = co_await replay_batches(0); });
    while (!status) expect_rows();
    EXPECT_OK(*status);
    expect_rows();
  }

  // The deletion of each of `keys` removes one row, and the element 6 of the lists [6, 7] in
  // `row_count` others. It outranks the load.
  void fail_batch_and_load_lists(std::span<const size_t> keys, int row_count) {
    const std::string padding(100_KiB, 'p');
    const auto write_partition = [&](size_t key, std::string_view table, int old_timestamp,
                                     int new_timestamp, std::string_view new_padding) {
      const auto append_element = [&](int row, int element, int timestamp) {
        execute_statements(
            {fmt::format("UPDATE one.{} USING TIMESTAMP {} SET l = l + [{}], padding = '{}' WHERE "
                         "k = {} AND c = {}",
                         table, timestamp, element, new_padding, key, row)});
      };
      for (int row = -1; row < row_count; ++row) append_element(row, 6, old_timestamp);
      for (int row = 0; row < row_count; ++row) append_element(row, 7, new_timestamp);
    };
    for (const size_t key : keys) write_partition(key, "wide", 3, 8, padding);
    fail_batch();
    add_table_without_replay("wide", "wide");
    for (const size_t key : keys) write_partition(key, "wide2", 1, 2, "");
  }
  // Returns the results of count_lists() during the replay.
  std::set<std::array<size_t, 3>> observe_lists(std::span<const size_t> keys, int row_count) {
    fail_batch_and_load_lists(keys, row_count);
    std::set<std::array<size_t, 3>> states;
    observe_replay([&] {
      for (const size_t key : keys) states.insert(count_lists(key));
    });
    return states;
  }
  // Returns the numbers of rows with the loaded list, with its final value, and in total.
  std::array<size_t, 3> count_lists(size_t key) {
    const auto result = client::ResultSet::decode(
        execute_query(0, fmt::format("SELECT to_json(l) FROM one.wide2 WHERE k = {}", key))
            .value());
    std::array<size_t, 3> counts{0, 0, result.value().get_row_count()};
    for (size_t index = 0; index < counts[2]; ++index) {
      const Bytes list = result->get_row(index)[0].get_bytes();
      EXPECT_THAT(list, testing::AnyOf("[6]", "[6, 7]", "[7]"));
      counts[0] += list == "[6, 7]";
      counts[1] += list == "[7]";
    }
    return counts;
  }

  size_t key_ = 0;
};

TEST_F(LateBatchReplayTest, PresentStatementDoesNotRaiseTheCopiedItemsAboveTheLoad) {
  write_rows(1, 0);
  further_statements_ += fmt::format("INSERT INTO one.wide (k, c, v) VALUES ({}, -1, 5); ", key_);
  fail_batch();
  add_table_without_replay("wide", "wide");
  load_row(0);
  wait_for_replay();
  EXPECT_EQ(count_matches(0, "v = 2"), 1);
  EXPECT_EQ(count_matches(-1, "v = 5"), 1);
}

TEST_F(LateBatchReplayTest, CopiedTombstoneFollowsTheRowsThatOutliveIt) {
  constexpr int kRowCount = 30;
  execute_statements({fmt::format("DELETE FROM one.wide WHERE k = {}", key_)});
  write_rows(kRowCount, 100_KiB);
  fail_batch();
  add_table_without_replay("wide", "wide");
  for (const int row : {0, kRowCount - 1}) load_row(row);
  size_t miss_count = 0;
  observe_replay([&] {
    for (const int row : {0, kRowCount - 1}) miss_count += count_matches(row, "v > 0") == 0;
  });
  EXPECT_EQ(miss_count, 0);
  EXPECT_EQ(count_rows(0, "SELECT c FROM one.wide2"), kRowCount);
}

TEST_F(LateBatchReplayTest, CopyOfALargePartitionDoublesNoListElement) {
  constexpr size_t kRowCount = 30;
  EXPECT_THAT(observe_lists(std::array{key_}, kRowCount),
              testing::IsSupersetOf({std::array<size_t, 3>{kRowCount, 0, kRowCount + 1},
                                     std::array<size_t, 3>{0, kRowCount, kRowCount}}));
}

// The partitions together exceed the size that a record retains.
TEST_F(LateBatchReplayTest, SmallPartitionsWithListsChangeAtomically) {
  constexpr size_t kRowCount = 4;
  const std::vector<size_t> keys{100, 101, 102, 103, 104, 105};
  further_statements_ = fmt::format("DELETE FROM one.wide USING TIMESTAMP 5 WHERE k IN ({}); ",
                                    fmt::join(keys, ", "));
  EXPECT_THAT(observe_lists(keys, kRowCount),
              testing::ElementsAre(std::array<size_t, 3>{0, kRowCount, kRowCount},
                                   std::array<size_t, 3>{kRowCount, 0, kRowCount + 1}));
}

TEST_F(LateBatchReplayTest, KnownIssueRemovalOfTheOldTableDuringALargeReplayLeavesAPart) {
  std::vector<size_t> keys;
  for (size_t key = 100; key < 112; ++key) keys.push_back(key);
  further_statements_ = fmt::format("DELETE FROM one.wide USING TIMESTAMP 5 WHERE k IN ({}); ",
                                    fmt::join(keys, ", "));
  fail_batch_and_load_lists(keys, /*row_count=*/4);
  execute_statements({"ALTER ALIAS one.wide FOR wide2 ALSO WRITE wide1"});
  const auto count_applied_deletions = [&] {
    return count_rows(0, fmt::format("SELECT k FROM one.wide WHERE k IN ({}) AND c = 0",
                                     fmt::join(keys, ", "))) -
           count_rows(0, fmt::format("SELECT k FROM one.wide WHERE k IN ({}) AND c = -1",
                                     fmt::join(keys, ", ")));
  };
  ASSERT_EQ(count_applied_deletions(), 0);
  std::optional<Result<>> status;
  machines_[0]->spawn_task([&]() -> Task<> { status = co_await replay_batches(0); });
  while (count_applied_deletions() == 0) ASSERT_FALSE(status);
  // A replay that is not interrupted completes its copy despite the removal.
  simulation_.isolate_machine(*machines_[0]);
  ASSERT_TRUE(simulation_.run_until([&] { return status.has_value(); }, 1min));
  ASSERT_FALSE(*status);
  simulation_.heal_network();
  // As a statement does that has not found the record, because that was on no quorum yet.
  ASSERT_OK(simulation_.run_task(*machines_[0], [&] {
    return nodes_[0]->get_services().cluster->change_schema(
        AlterAlias{{"one", "wide"}, {{"", "wide2"}}});
  }));
  wait_for_replay();
  const size_t deletion_count = count_applied_deletions();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(deletion_count, keys.size()), "deletion_count");
}

TEST_F(TwoDatacenterAliasTest, DeadReplicaOfAnotherBatchLogRefusesTheAdditionOfATable) {
  execute_statements(
      {"BEGIN BATCH DELETE FROM ks.a WHERE k IN (1, 2); APPLY BATCH",
       "CREATE KEYSPACE east WITH replication = {'class': 'NetworkTopologyStrategy', 'east': 3}",
       "CREATE TABLE east.v1 (k int PRIMARY KEY)", "CREATE TABLE east.v2 (k int PRIMARY KEY)",
       "CREATE ALIAS east.a FOR v1"});
  machines_[kRemoteNode]->kill_process();
  simulation_.run_for(10s);
  EXPECT_EQ(get_error_code(execute_query(0, "ALTER ALIAS east.a FOR v1 ALSO WRITE v2")),
            ErrorCode::unavailable);
  EXPECT_OK(execute_query(0, "INSERT INTO east.a (k) VALUES (1)"));
  EXPECT_EQ(count_rows(0, "SELECT k FROM east.v2"), 0);
}

TEST_F(TwoDatacenterAliasTest, OldTableIsRemovedBesideADeadReplicaOfTheBatchLog) {
  ASSERT_OK(execute_query(0,
                          "BEGIN BATCH INSERT INTO ks.a (k) VALUES (1); "
                          "INSERT INTO ks.a (k) VALUES (2); APPLY BATCH"));
  machines_[2]->kill_process();
  simulation_.run_for(10s);
  ASSERT_OK(execute_query(0, kAddNewTable));
  ASSERT_OK(execute_query(0, "ALTER ALIAS ks.a FOR v2 ALSO WRITE v1"));
  EXPECT_OK(execute_query(0, "ALTER ALIAS ks.a FOR v2"));
}

}  // namespace
}  // namespace widecore::simulation
