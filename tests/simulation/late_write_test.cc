// Late writes through an alias, whose order against earlier writes only other nodes know.
#include <gmock/gmock.h>

#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "cql/execution/batch_log.h"
#include "cql/query_processor.h"
#include "model/alias.h"
#include "model/partition_writer.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "server/node.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

constexpr std::string_view kAddNewTable = "ALTER ALIAS ks.a FOR v1 ALSO WRITE v2";

// Nodes 0 to 2 are the replicas of one datacenter, and node 3 is that of another.
class LateWriteTest : public testing::Test {
 protected:
  static constexpr size_t kRemoteNode = 3;

  void SetUp() override {
    for (SimulatedMachine*& machine : machines_) machine = &simulation_.add_machine({});
    for (size_t index = 0; index < machines_.size(); ++index) {
      server::Configuration configuration;
      configuration.listen_address = machines_[index]->get_address();
      configuration.seeds = {machines_[0]->get_name()};
      configuration.datacenter = index == kRemoteNode ? "west" : "east";
      ASSERT_OK(simulation_.run_task(*machines_[index], [&] {
        nodes_[index] = new server::Node(configuration);
        return nodes_[index]->start();
      }));
    }
    simulation_.run_for(20s);
    for (const std::string_view text :
         {"CREATE KEYSPACE ks WITH replication = "
          "{'class': 'NetworkTopologyStrategy', 'east': 3, 'west': 1}",
          "CREATE TABLE ks.v1 (k int PRIMARY KEY)", "CREATE TABLE ks.v2 (k int PRIMARY KEY)",
          "CREATE ALIAS ks.a FOR v1"}) {
      ASSERT_OK(execute_query(0, text));
    }
  }

  // Call on the machine of `node`.
  Task<Result<ByteBuffer>> send_query(size_t node, std::string text,
                                      ConsistencyLevel level = ConsistencyLevel::local_quorum) {
    cql::Session session;
    cql::Response response;
    CO_RETURN_IF_ERROR(co_await nodes_[node]->get_services().query_processor->execute_request(
        session, protocol::QueryRequest{text, {.consistency = level}}, response));
    co_return ByteBuffer(response.body.view());
  }
  Result<ByteBuffer> execute_query(size_t node, std::string_view text,
                                   ConsistencyLevel level = ConsistencyLevel::local_quorum) {
    return simulation_.run_task(*machines_[node],
                                [&] { return send_query(node, std::string(text), level); });
  }
  void spawn_query(size_t node, std::string text, std::optional<Result<ByteBuffer>>& reply) {
    machines_[node]->spawn_task(
        [this, node, text, &reply]() -> Task<> { reply = co_await send_query(node, text); });
  }
  size_t count_rows(size_t node, std::string_view text) {
    return client::ResultSet::decode(execute_query(node, text).value()).value().get_row_count();
  }
  Timestamp get_missed_timestamp(size_t node) {
    return simulation_.run_task(*machines_[node], [&] {
      const Schema& schema = nodes_[node]->get_services().cluster->get_metadata()->get_schema();
      return schema.find_table("ks", "v2")->max_missed_timestamp;
    });
  }
  size_t find_leader() {
    return simulation_
        .run_task(*machines_[0],
                  [&] { return nodes_[0]->get_services().cluster->get_consensus_status(); })
        .leader.value();
  }
  void delay_remote_link(size_t node, Duration delay) {
    simulation_.set_link_delay(*machines_[node], *machines_[kRemoteNode], delay);
    simulation_.set_link_delay(*machines_[kRemoteNode], *machines_[node], delay);
  }
  void delay_remote_links(Duration delay) {
    for (size_t node = 0; node < kRemoteNode; ++node) delay_remote_link(node, delay);
  }

  Simulation simulation_{1};
  std::array<SimulatedMachine*, 4> machines_{};
  std::array<server::Node*, 4> nodes_{};  // Abandoned with their processes.
};

// The remote node learns of the added table last, and acknowledges deletions without it meanwhile.
TEST_F(LateWriteTest, WaitsUntilNoWriteCanMissTheAddedTable) {
  constexpr int kKeyCount = 200;
  constexpr int kDeletionLag = 7;  // In keys. It is just over the delay of the links.
  delay_remote_links(30ms);
  std::optional<Result<ByteBuffer>> alteration;
  spawn_query(0, std::string(kAddNewTable), alteration);
  std::vector<std::optional<Result<ByteBuffer>>> insertions(kKeyCount);
  std::vector<std::optional<Result<ByteBuffer>>> deletions(kKeyCount);
  for (int key = 0; key < kKeyCount + kDeletionLag; ++key) {
    if (key < kKeyCount) {
      spawn_query(0, fmt::format("INSERT INTO ks.a (k) VALUES ({})", key), insertions[key]);
    }
    if (const int index = key - kDeletionLag; index >= 0) {
      spawn_query(kRemoteNode, fmt::format("DELETE FROM ks.a WHERE k = {}", index),
                  deletions[index]);
    }
    simulation_.run_for(5ms);
  }
  simulation_.run_for(10s);
  ASSERT_OK(alteration.value());
  for (int key = 0; key < kKeyCount; ++key) {
    ASSERT_OK(insertions[key].value());
    ASSERT_OK(deletions[key].value());
  }
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.v1"), 0);
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.v2"), 0);
}

TEST_F(LateWriteTest, NeedsAQuorumOfEachDatacenterUnlikeOtherWrites) {
  ASSERT_OK(execute_query(kRemoteNode, "DELETE FROM ks.a WHERE k = 1"));
  ASSERT_OK(execute_query(0, kAddNewTable));
  machines_[kRemoteNode]->kill_process();
  simulation_.run_for(10s);
  EXPECT_OK(execute_query(0, "INSERT INTO ks.a (k) VALUES (2)"));
  const Result<ByteBuffer> reply =
      execute_query(0, "INSERT INTO ks.a (k) VALUES (3) USING TIMESTAMP 1", ConsistencyLevel::one);
  ASSERT_EQ(get_error_code(reply), ErrorCode::unavailable);
  EXPECT_FALSE(reply.error().may_be_applied());
  EXPECT_EQ(count_rows(0, "SELECT k FROM ks.v1"), 1);
}

// The first query of the remote node times out, and only that node has the deletion.
TEST_F(LateWriteTest, MeasurementWaitsForAQuorumOfEachDatacenter) {
  const Timestamp future_time =
      simulation_.run_task(*machines_[0], get_wall_microseconds) + to_microseconds(1h);
  const size_t leader = find_leader();
  ASSERT_NE(leader, kRemoteNode);
  const size_t coordinator = (leader + 1) % kRemoteNode;
  ASSERT_OK(simulation_.run_task(*machines_[kRemoteNode], [&]() -> Task<Result<>> {
    const server::CoreServices& services = nodes_[kRemoteNode]->get_services();
    const TableId id =
        services.cluster->get_metadata()->get_schema().find_table("ks", "v1")->table_id;
    ByteBuffer partition;
    append_header(partition, {Tombstone{future_time, get_wall_seconds()}});
    co_return co_await services.store->apply_mutation(
        {{id, compute_token("key"), "key"}, partition});
  }));
  delay_remote_link(leader, 150ms);
  ASSERT_OK(execute_query(coordinator, kAddNewTable));
  simulation_.run_for(10s);
  EXPECT_EQ(get_missed_timestamp(coordinator), future_time);
}

TEST_F(LateWriteTest, NextLeaderCompletesTheMeasurement) {
  ASSERT_OK(execute_query(0, "DELETE FROM ks.a USING TIMESTAMP 30 WHERE k = 1"));
  const size_t leader = find_leader();
  ASSERT_NE(leader, kRemoteNode);
  const size_t survivor = (leader + 1) % kRemoteNode;
  delay_remote_links(30ms);
  std::optional<Result<ByteBuffer>> alteration;
  spawn_query(leader, std::string(kAddNewTable), alteration);
  while (get_missed_timestamp(survivor) == kMissingTimestamp) simulation_.run_for(1ms);
  machines_[leader]->kill_process();

  ASSERT_OK(execute_query(survivor, "INSERT INTO ks.a (k) VALUES (1) USING TIMESTAMP 20"));
  ASSERT_EQ(get_missed_timestamp(survivor), kUnmeasuredTimestamp);
  EXPECT_EQ(count_rows(survivor, "SELECT k FROM ks.v2"), 0);
  simulation_.run_for(30s);
  EXPECT_EQ(get_missed_timestamp(survivor), 30);
}

// The keyspace `one` has one replica, so a batch fails on the keys of the node that it cannot
// reach.
class FailedAliasBatchTest : public LateWriteTest {
 protected:
  static constexpr size_t kKeyCount = 20;
  static constexpr std::string_view kAddTable = "ALTER ALIAS one.a FOR v1 ALSO WRITE v2";
  static constexpr std::string_view kSwitch = "ALTER ALIAS one.a FOR v2 ALSO WRITE v1";
  static constexpr std::string_view kRemoveOldTable = "ALTER ALIAS one.a FOR v2";

  void SetUp() override {
    LateWriteTest::SetUp();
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

  void execute_statements(std::initializer_list<std::string_view> statements) {
    for (const std::string_view text : statements) ASSERT_OK(execute_query(0, text)) << text;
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
    return batch + "APPLY BATCH";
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
    execute_statements({kAddTable});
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
  void store_outdated_record(const TableSchema& alias, const TableSchema& old_table) {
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
      const std::string key(4, '\0');
      std::vector<cql::TableMutation> mutations;
      for (const TableSchema* table : {&old_table, direct_table.get()}) {
        mutations.push_back({table,
                             metadata->find_replica_map("one").get(),
                             {{table->table_id, compute_token(key), key}, partition},
                             table == &old_table ? &alias : nullptr});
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
  execute_statements({kAddTable, "ALTER ALIAS one.a FOR v1"});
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
  load_new_table();
  expect_partial_batch("v1");
  simulation_.run_for(3s);
  ASSERT_EQ(count_batch_rows("v1"), kKeyCount);
  expect_partial_batch("v2");
  wait_for_replay();
  EXPECT_EQ(count_batch_rows("v2"), kKeyCount);
}

TEST_F(LateWriteTest, OldTableIsRemovedBesideADeadReplicaOfTheBatchLog) {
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
