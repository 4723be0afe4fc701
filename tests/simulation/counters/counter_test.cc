#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <numeric>

#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "model/partition_format.h"
#include "model/partition_writer.h"
#include "protocol/request.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "server/admin/admin_client.h"
#include "simulation/framework/direct_request.h"
#include "simulation/framework/simulated_cluster.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

using enum ConsistencyLevel;
using testing::ElementsAre;

MATCHER(is_unavailable, "") { return !arg && arg.error().code == ErrorCode::unavailable; }

MATCHER(is_outdated_deletion, "") {
  return !arg && arg.error().code == ErrorCode::not_ready &&
         arg.error().message.contains("before that of an increment");
}

size_t count_cells(CellCursor cursor) {
  size_t cell_count = 0;
  for (Cell cell; cursor.read_next(cell);) ++cell_count;
  return cell_count;
}

// One counter with three replicas, on nodes of one core.
class CounterTest : public testing::Test {
 protected:
  explicit CounterTest(size_t node_count = 3)
      : settings{.core_counts = std::vector<uint32_t>(node_count, 1),
                 .storage_memory_percent = 2,
                 .max_disk_latency = 100us,
                 .request_timeout = 500ms} {}

  void SetUp() override {
    cluster.start_all_nodes();
    wait_for_all_nodes();
    ASSERT_OK(execute_query(0,
                            "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
                            "'replication_factor': 3}"));
    ASSERT_OK(execute_query(0, "CREATE TABLE ks.t (k text PRIMARY KEY, total counter)"));
    simulation.run_for(1s);
  }

  void wait_for_all_nodes() {
    const auto is_ready = [&](size_t node) {
      return cluster.has_recovered(node) && cluster.is_up_everywhere(node);
    };
    ASSERT_TRUE(simulation.run_until(
        [&] { return std::ranges::all_of(cluster.list_active_nodes(), is_ready); }, 2min));
    simulation.run_for(1s);
  }
  void wait_for_purge_horizon() { simulation.run_for(15min); }
  void restart_node(size_t node) {
    cluster.get_machine(node).kill_process();
    cluster.start_node(node);
  }

  Timestamp make_client_timestamp(Duration clock_offset) {
    return simulation.run_task(cluster.get_client_machine(), [] {
      return get_wall_microseconds();
    }) + to_microseconds(clock_offset);
  }
  Result<ByteBuffer> execute_with_timestamp(size_t node, std::string_view text,
                                            ConsistencyLevel consistency,
                                            std::optional<Timestamp> timestamp) {
    const auto send_query = [&] {
      protocol::QueryRequest query{text, {.consistency = consistency}};
      query.parameters.default_timestamp = timestamp;
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0, query);
      return send_direct_request(cluster.get_machine(node).get_address(), std::move(frame), 30s);
    };
    return simulation.run_task(cluster.get_client_machine(), send_query).message;
  }
  // `clock_offset` gives the request a client timestamp.
  Result<ByteBuffer> execute_query(size_t node, std::string_view text,
                                   ConsistencyLevel consistency = quorum,
                                   std::optional<Duration> clock_offset = {}) {
    std::optional<Timestamp> timestamp;
    if (clock_offset) timestamp = make_client_timestamp(*clock_offset);
    return execute_with_timestamp(node, text, consistency, timestamp);
  }
  Result<ByteBuffer> add_delta(size_t node, int64_t delta, ConsistencyLevel consistency = quorum,
                               std::optional<Duration> clock_offset = {}) {
    return execute_query(node,
                         fmt::format("UPDATE ks.t SET total = total + {} WHERE k = 'k'", delta),
                         consistency, clock_offset);
  }
  // Returns when the reachable peers have synced the new total, and node 0 has not.
  void add_delta_beside_slow_disk(int64_t delta) {
    DiskOptions& disk = cluster.get_machine(0).get_disk().get_options();
    const DiskOptions original = disk;
    disk.min_latency = disk.max_latency = 200ms;
    const Result<ByteBuffer> reply = execute_query(
        0,
        fmt::format("UPDATE ks.t USING TIMEOUT 20ms SET total = total + {} WHERE k = 'k'", delta));
    disk = original;
    ASSERT_FALSE(reply);
    EXPECT_EQ(reply.error().code, ErrorCode::timeout);
  }
  std::optional<int64_t> read_total(size_t node, ConsistencyLevel consistency = all) {
    const client::ResultSet rows =
        client::ResultSet::decode(
            execute_query(node, "SELECT total FROM ks.t", consistency).value())
            .value();
    if (rows.get_row_count() == 0) return std::nullopt;
    return client::decode_integer<int64_t>(rows.get_row(0)[0]);
  }
  // Includes tombstones.
  size_t count_stored_cells(size_t node) {
    return simulation.run_task(cluster.get_machine(node), [&]() -> Task<size_t> {
      const server::CoreServices& services = cluster.get_first_core(node);
      const auto table = services.cluster->get_metadata()->get_schema().find_table("ks", "t");
      const ReadCommand command{.key = {table->table_id, compute_token("k"), "k"}};
      ReadResult result;
      EXPECT_TRUE(co_await services.store->read_partition(command, result));
      co_return count_cells(
          EntryCursor(parse_partition(result.partition).entries).get_row().get_cells());
    });
  }

  Simulation simulation{1};
  const Settings settings;
  SimulatedCluster cluster{simulation, settings};
};

TEST_F(CounterTest, HasTwoCellsForEachNodeAfterAnyNumberOfRestarts) {
  constexpr int kRestartCount = 30;
  for (int restart = 0; restart < kRestartCount; ++restart) {
    const size_t node = restart % 3;
    ASSERT_OK(add_delta(node, 1));
    simulation.run_for(100ms);
    if (restart % 4 == 0) ASSERT_OK(cluster.run_on_stores(node, &storage::Store::flush_memtables));
    restart_node(node);
    wait_for_all_nodes();
  }
  EXPECT_EQ(read_total(0), kRestartCount);
  for (const size_t node : {0, 1, 2}) EXPECT_EQ(count_stored_cells(node), 6);
}

TEST_F(CounterTest, FoldsOnlyWhenAllReplicasAreUp) {
  cluster.get_machine(2).kill_process();
  for (int restart = 0; restart < 4; ++restart) {
    restart_node(0);
    simulation.run_for(20s);
    ASSERT_OK(add_delta(0, 1));
    simulation.run_for(1s);
  }
  EXPECT_EQ(count_stored_cells(0), 4);
  cluster.start_node(2);
  wait_for_all_nodes();
  ASSERT_OK(add_delta(0, 1));
  simulation.run_for(1s);
  EXPECT_EQ(count_stored_cells(2), 2);
  EXPECT_EQ(read_total(2), 5);
}

TEST_F(CounterTest, EachRebootAddsOneCell) {
  for (size_t count = 1; count <= 3; ++count) {
    ASSERT_OK(add_delta(0, 1));
    simulation.run_for(1s);
    EXPECT_EQ(count_stored_cells(0), count);
    cluster.get_machine(0).cut_power();
    cluster.start_node(0);
    wait_for_all_nodes();
  }
  EXPECT_EQ(read_total(1), 3);
}

TEST_F(CounterTest, IsolatedNodeNeitherCountsNorDeletes) {
  ASSERT_OK(add_delta(0, 1));
  cluster.isolate_node(0);
  simulation.run_for(10s);
  for (const ConsistencyLevel level : {any, one, local_one, two, local_quorum, quorum}) {
    EXPECT_THAT(add_delta(0, 10, level), is_unavailable());
    EXPECT_THAT(execute_query(0, "DELETE FROM ks.t WHERE k = 'k'", level), is_unavailable());
  }
  ASSERT_OK(add_delta(1, 100, one));
  EXPECT_THAT(execute_query(1, "DELETE FROM ks.t WHERE k = 'k'", three), is_unavailable());
  cluster.end_isolations();
  wait_for_all_nodes();
  EXPECT_EQ(read_total(2), 101);
}

// Node 0 gets each deletion only after the increment that follows it, if it asks no other replica.
TEST_F(CounterTest, IncrementFollowsADeletionAtAnyLevels) {
  for (const size_t node : {0, 2}) {
    simulation.set_link_delay(cluster.get_machine(1), cluster.get_machine(node),
                              node == 0 ? 60ms : 20ms);
  }
  for (const std::string_view deletion :
       {"DELETE FROM ks.t WHERE k = 'k'",
        "BEGIN COUNTER BATCH DELETE total FROM ks.t WHERE k = 'k' APPLY BATCH"}) {
    for (const auto& [deletion_level, increment_level] :
         {std::pair(quorum, local_one), std::pair(one, quorum), std::pair(one, one)}) {
      ASSERT_OK(add_delta(0, 1000, all));
      simulation.run_for(2s);
      ASSERT_OK(execute_query(1, deletion, deletion_level));
      ASSERT_OK(add_delta(0, 1, increment_level));
      simulation.run_for(2s);
      EXPECT_EQ(read_total(2), 1) << deletion << " at "
                                  << get_consistency_level_name(deletion_level);
    }
  }
}

TEST_F(CounterTest, DeletionFromAClockBeyondTheMarginIsRefused) {
  ASSERT_OK(add_delta(0, 1));
  const Result<ByteBuffer> reply = execute_query(1, "DELETE FROM ks.t WHERE k = 'k'", quorum, 1h);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::not_ready);
  ASSERT_OK(add_delta(0, 10, quorum, -1h));
  EXPECT_EQ(read_total(2), 11);
  ASSERT_OK(execute_query(1, "DELETE total FROM ks.t WHERE k = 'k'"));
  EXPECT_EQ(read_total(2), std::nullopt);
}

TEST_F(CounterTest, IncrementFollowsADeletionFromAFastClock) {
  ASSERT_OK(add_delta(0, 1));
  ASSERT_OK(execute_query(1, "DELETE FROM ks.t WHERE k = 'k'", quorum, 4min));
  EXPECT_EQ(read_total(2), std::nullopt);
  ASSERT_OK(add_delta(0, 10, quorum, -1h));
  EXPECT_EQ(read_total(2), 10);
  ASSERT_OK(execute_query(1, "DELETE total FROM ks.t WHERE k = 'k'", quorum, 4min));
  EXPECT_EQ(read_total(2), std::nullopt);
}

// Reads must not omit a tombstone while the horizon is between its arrival and its timestamp.
TEST_F(CounterTest, IncrementFollowsAFutureDeletionAtAnyHorizon) {
  constexpr int kKeyCount = 20;
  for (int key = 0; key < kKeyCount; ++key) {
    ASSERT_OK(
        execute_query(1, fmt::format("DELETE total FROM ks.t WHERE k = '{}'", key), quorum, 299s));
  }
  for (const size_t node : {0, 1, 2}) {
    ASSERT_OK(cluster.run_on_stores(node, &storage::Store::flush_memtables));
  }
  for (int key = 0; key < kKeyCount; ++key) {
    simulation.run_for(1min);
    ASSERT_OK(execute_query(1, fmt::format("UPDATE ks.t SET total += 1 WHERE k = '{}'", key)));
    ByteBuffer rows = execute_query(2, "SELECT total FROM ks.t", all).value();
    EXPECT_EQ(client::ResultSet::decode(std::move(rows)).value().get_row_count(), key + 1);
  }
}

TEST_F(CounterTest, DeletionAfterOneFromAFastClockIsRefusedUntilItCoversTheCounter) {
  ASSERT_OK(execute_query(1, "DELETE FROM ks.t WHERE k = 'k'", quorum, 1min));
  ASSERT_OK(add_delta(0, 10));
  simulation.run_for(2s);
  for (const std::string_view deletion :
       {"DELETE FROM ks.t WHERE k = 'k'", "DELETE total FROM ks.t WHERE k IN ('a', 'k')",
        "BEGIN COUNTER BATCH DELETE FROM ks.t WHERE k = 'k' "
        "UPDATE ks.t SET total += 1 WHERE k = 'k' APPLY BATCH"}) {
    EXPECT_THAT(execute_query(1, deletion), is_outdated_deletion()) << deletion;
    EXPECT_EQ(read_total(2), 10);
  }
  simulation.run_for(1min);
  ASSERT_OK(execute_query(1, "DELETE FROM ks.t WHERE k = 'k'"));
  EXPECT_EQ(read_total(2), std::nullopt);
}

TEST_F(CounterTest, RepeatedDeletionRemovesNoLaterIncrement) {
  for (const Duration offset : std::initializer_list<Duration>{-4min, 0s, 5s, 4min}) {
    const Timestamp timestamp = make_client_timestamp(offset);
    ASSERT_OK(execute_with_timestamp(0, "DELETE FROM ks.t WHERE k = 'k'", quorum, timestamp));
    ASSERT_OK(add_delta(0, 10));
    simulation.run_for(3s);
    ASSERT_OK(execute_with_timestamp(1, "DELETE FROM ks.t WHERE k = 'k'", quorum, timestamp));
    EXPECT_THAT(
        execute_with_timestamp(1, "DELETE FROM ks.t WHERE k = 'k'", quorum, timestamp - 100'000),
        is_outdated_deletion());
    EXPECT_EQ(read_total(2), 10) << to_seconds(offset);
  }
}

TEST_F(CounterTest, SlowClientDeletesItsIncrementJustAfterTheLeaderHasBooted) {
  ASSERT_OK(add_delta(0, 1, quorum, -2min));
  ASSERT_OK(execute_query(1, "DELETE FROM ks.t WHERE k = 'k'", quorum, -2min));
  EXPECT_EQ(read_total(2), std::nullopt);
}

TEST_F(CounterTest, DeletionThroughASlowNodeKeepsItsTimestamp) {
  cluster.get_machine(1).set_clock_skew(-3s);
  simulation.run_for(1s);
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(execute_query(0, "DELETE FROM ks.t WHERE k = 'k'", quorum, 0s));
    ASSERT_OK(add_delta(0, 1, quorum, 0s));
    ASSERT_OK(execute_query(1, "DELETE FROM ks.t WHERE k = 'k'", quorum, 0s));
    EXPECT_EQ(read_total(2), std::nullopt);
  }
}

TEST_F(CounterTest, RestartedNodeKeepsATotalThatOnlyAStoppedPeerHas) {
  ASSERT_OK(add_delta(0, 1, all));
  cluster.isolate_node(1);
  simulation.run_for(10s);
  SimulatedDisk& disk = cluster.get_machine(0).get_disk();
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  add_delta_beside_slow_disk(100);
  for (const size_t node : {0, 2}) cluster.get_machine(node).kill_process();
  disk.restore_snapshot(snapshot);  // It lacks only the unsynced write.
  cluster.start_node(0);
  cluster.end_isolations();
  simulation.run_for(30s);
  ASSERT_EQ(read_total(0, quorum), 1);
  ASSERT_OK(add_delta(0, 10));
  cluster.start_node(2);
  wait_for_all_nodes();
  EXPECT_EQ(read_total(2), 111);
}

TEST_F(CounterTest, RoundWaitsForTheSyncOfOneThatTimedOut) {
  ASSERT_OK(add_delta(0, 1));
  // The next round cannot read the total from another replica either.
  for (const size_t node : {1, 2}) {
    DiskOptions& disk = cluster.get_machine(node).get_disk().get_options();
    disk.min_latency = disk.max_latency = 200ms;
  }
  add_delta_beside_slow_disk(100);
  ASSERT_OK(add_delta(0, 10, one));
  simulation.run_for(1s);
  EXPECT_EQ(read_total(2), 111);
}

TEST_F(CounterTest, NodeThatHasDiscardedItsShardStartsAnother) {
  ASSERT_OK(add_delta(0, 100, all));
  ASSERT_OK(simulation.run_task(cluster.get_machine(0),
                                [&] { return cluster.get_first_core(0).store->discard_span(); }));
  ASSERT_OK(add_delta(1, 1, one));
  simulation.run_for(10ms);
  ASSERT_OK(add_delta(0, 10, one));
  EXPECT_EQ(read_total(2), 111);
}

// Its next total would otherwise be based on a version that the other replicas have replaced.
TEST_F(CounterTest, NodeWithAFullDiskLetsAnotherReplicaLead) {
  ASSERT_OK(add_delta(0, 1));
  cluster.get_machine(0).get_disk().get_options().capacity_bytes = 1;
  simulation.run_for(5s);
  for (const int64_t delta : {100, 10}) ASSERT_OK(add_delta(0, delta));
  EXPECT_EQ(read_total(1, quorum), 111);
  EXPECT_EQ(cluster.read_metric(1, "widecore_counter_requests_total") +
                cluster.read_metric(2, "widecore_counter_requests_total"),
            2);
}

TEST_F(CounterTest, NodeWithAStalledLogLetsAnotherReplicaLead) {
  ASSERT_OK(add_delta(0, 1));
  DiskOptions& disk = cluster.get_machine(0).get_disk().get_options();
  const DiskOptions original = disk;
  disk.min_latency = disk.max_latency = 20s;
  ASSERT_FALSE(add_delta(0, 100));
  simulation.run_for(1s);
  ASSERT_OK(add_delta(0, 10));
  disk = original;
  simulation.run_for(1min);
  ASSERT_OK(add_delta(0, 1000));
  EXPECT_EQ(read_total(2), 1111);
}

// Counters with a clustering key and a static column.
class CounterBatchTest : public CounterTest {
 protected:
  static constexpr std::nullopt_t kNull = std::nullopt;

  using CounterTest::CounterTest;

  void SetUp() override {
    CounterTest::SetUp();
    ASSERT_OK(execute_query(0,
                            "CREATE TABLE ks.r (k int, c int, s counter STATIC, a counter, b "
                            "counter, PRIMARY KEY (k, c))"));
    simulation.run_for(5s);
  }

  static std::string make_update(std::string_view assignments, int row) {
    return fmt::format("UPDATE ks.r SET {} WHERE k = 0 AND c = {};", assignments, row);
  }
  static std::string make_batch(std::initializer_list<std::string> statements) {
    return fmt::format("BEGIN COUNTER BATCH {} APPLY BATCH", fmt::join(statements, " "));
  }
  // Returns the values of all rows.
  std::vector<std::optional<int64_t>> read_columns(size_t node, std::string_view columns,
                                                   ConsistencyLevel consistency = quorum) {
    const std::string text = fmt::format("SELECT {} FROM ks.r WHERE k = 0", columns);
    const client::ResultSet rows =
        client::ResultSet::decode(execute_query(node, text, consistency).value()).value();
    std::vector<std::optional<int64_t>> totals;
    for (size_t index = 0; index < rows.get_row_count(); ++index) {
      for (const client::Value& value : rows.get_row(index))
        totals.push_back(client::decode_integer<int64_t>(value));
    }
    return totals;
  }
  // Isolates `leader_node` after it has synced `statements`, which are still on their way to the
  // other nodes.
  void store_only_on_leader(std::initializer_list<std::string> statements) {
    SimulatedMachine& leader = cluster.get_machine(leader_node);
    const storage::Store& store = *cluster.get_first_core(leader_node).store;
    std::vector<size_t> peers = cluster.list_active_nodes();
    std::erase(peers, leader_node);
    // This renews the schema lease, for which a deletion would otherwise wait.
    ASSERT_OK(execute_query(leader_node, "DELETE FROM ks.r WHERE k = 0 AND c = -1", one));
    for (const size_t node : peers)
      simulation.set_link_delay(leader, cluster.get_machine(node), 4ms);
    for (const std::string& statement : statements) {
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0,
                                     protocol::QueryRequest{statement, {.consistency = one}});
      const storage::LogSequence sequence = store.get_durable_sequence();
      cluster.get_client_machine().spawn_task(
          [address = leader.get_address(), bytes = std::string(frame.view())]() -> Task<> {
            co_await send_direct_request(address, ByteBuffer(bytes), 1s);
          });
      ASSERT_TRUE(
          simulation.run_until([&] { return store.get_durable_sequence() > sequence; }, 1s));
      cluster.isolate_node(leader_node);
    }
    for (const size_t node : peers) {
      simulation.reset_connections(leader, cluster.get_machine(node));
      simulation.set_link_delay(leader, cluster.get_machine(node), {});
    }
  }
  size_t count_static_cells(size_t node) {
    return simulation.run_task(cluster.get_machine(node), [&]() -> Task<size_t> {
      const server::CoreServices& services = cluster.get_first_core(node);
      const auto table = services.cluster->get_metadata()->get_schema().find_table("ks", "r");
      const std::string key(sizeof(int32_t), '\0');
      const ReadCommand command{.key = {table->table_id, compute_token(key), key}};
      ReadResult result;
      EXPECT_TRUE(co_await services.store->read_partition(command, result));
      co_return count_cells(CellCursor(parse_partition(result.partition).header.static_cells));
    });
  }

  size_t leader_node = 0;
};

TEST_F(CounterBatchTest, FutureDeletionDoesNotSpreadThroughANewStaticCounter) {
  ASSERT_OK(execute_query(0, "DELETE FROM ks.r WHERE k = 0 AND c = 0", quorum, 20s));
  for (const int row : {0, 1, 0, 2})
    ASSERT_OK(execute_query(0, make_update("s += 1, a += 1", row)));
  ASSERT_OK(execute_query(1, "DELETE FROM ks.r WHERE k = 0 AND c IN (1, 2)"));
  EXPECT_THAT(read_columns(2, "s, a"), ElementsAre(4, 2));
  simulation.run_for(30s);
  ASSERT_OK(execute_query(0, make_update("s += 1, a += 1", 0)));
  EXPECT_THAT(read_columns(2, "s, a"), ElementsAre(5, 3));
}

TEST_F(CounterBatchTest, StaticCounterStaysSmallThroughAnOutage) {
  int row_count = 0;
  const auto add_rows = [&](int count) {
    for (; count > 0; --count) {
      ASSERT_OK(execute_query(0, make_update("s += 1, a += 1", row_count++)));
    }
    simulation.run_for(1s);
  };
  add_rows(200);
  EXPECT_LE(count_static_cells(1), 10);
  cluster.get_machine(2).kill_process();
  add_rows(800);
  EXPECT_LE(count_static_cells(1), 45);
  cluster.start_node(2);
  wait_for_all_nodes();
  add_rows(1);
  add_rows(1);
  EXPECT_EQ(count_static_cells(2), 2);
  EXPECT_THAT(read_columns(2, "max(s), sum(a)", one), ElementsAre(row_count, row_count));
}

// The only copy of a statement is in a stalled log while its leader restarts and changes one row.
TEST_F(CounterBatchTest, FoldDoesNotSplitAStatementThatSyncsLate) {
  const auto make_statement = [](std::string_view timeout, int delta) {
    return fmt::format("UPDATE ks.r USING TIMEOUT {} SET a += {} WHERE k = 0 AND c IN (0, 1)",
                       timeout, delta);
  };
  ASSERT_OK(execute_query(0, make_statement("1s", 1), all));
  simulation.run_for(5s);
  SimulatedDisk& leader_disk = cluster.get_machine(0).get_disk();
  const SimulatedDisk::Snapshot snapshot = leader_disk.take_snapshot();
  DiskOptions& peer_disk = cluster.get_machine(2).get_disk().get_options();
  const DiskOptions original = peer_disk;
  peer_disk.min_latency = peer_disk.max_latency = 30s;
  cluster.isolate_node(1);
  simulation.reset_connections(cluster.get_machine(0), cluster.get_machine(1));
  const DiskOptions leader_options = leader_disk.get_options();
  leader_disk.get_options().min_latency = leader_disk.get_options().max_latency = 1s;
  ASSERT_FALSE(execute_query(0, make_statement("20ms", 100), one));
  peer_disk = original;
  cluster.get_machine(0).kill_process();
  leader_disk.get_options() = leader_options;
  leader_disk.restore_snapshot(snapshot);  // It lacks only the unsynced write.
  simulation.reset_connections(cluster.get_machine(0), cluster.get_machine(1));
  cluster.end_isolations();
  cluster.start_node(0);
  simulation.run_for(29500ms);
  ASSERT_OK(execute_query(0, make_update("a += 10", 0), one));
  wait_for_all_nodes();
  wait_for_purge_horizon();
  ASSERT_OK(execute_query(0, make_update("a += 10", 0)));
  simulation.run_for(1s);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(121, 101));
}

// The deletion is from a client whose clock is slow by each offset in turn.
TEST_F(CounterBatchTest, DelayedDeletionRemovesABatchWholeOrNotAtAll) {
  const auto add_batch = [&] {
    return execute_query(0, make_batch({make_update("a += 10", 0), make_update("a += 10", 1)}));
  };
  for (const Duration offset : std::initializer_list<Duration>{1s, 3s, 4min, 14min, 24h}) {
    for (const bool resets_second_row : {false, true}) {
      ASSERT_OK(execute_query(0, "DELETE FROM ks.r WHERE k = 0"));
      wait_for_purge_horizon();
      ASSERT_OK(execute_query(0, make_update("a += 1", 0)));
      simulation.run_for(5min);
      if (resets_second_row) ASSERT_OK(execute_query(2, "DELETE FROM ks.r WHERE k = 0 AND c = 1"));
      simulation.run_for(2s);
      ASSERT_OK(add_batch());
      const Result<ByteBuffer> reply =
          execute_query(1, "DELETE FROM ks.r WHERE k = 0", quorum, -offset);
      // The batch follows the deletion of its row, and so every deletion with a lower timestamp.
      EXPECT_EQ(reply.has_value(), offset < (resets_second_row ? 2s : 5min)) << to_seconds(offset);
      std::vector<std::optional<int64_t>> expected;
      if (!reply) expected = {11, 10};
      EXPECT_EQ(read_columns(2, "a"), expected) << to_seconds(offset);
    }
  }
}

TEST_F(CounterBatchTest, OnlyDeletionsOfCountersWithALaterTimestampAreRefused) {
  // The last row is beyond the first page of the read.
  constexpr int kRowCount = 20'000;
  constexpr int kBatchSize = 400;
  for (int first_row = 0; first_row < kRowCount; first_row += kBatchSize) {
    ASSERT_OK(execute_query(
        0, fmt::format("UPDATE ks.r SET a += 1 WHERE k = 0 AND c IN ({})",
                       fmt::join(std::views::iota(first_row, first_row + kBatchSize), ", "))));
  }
  ASSERT_OK(execute_query(1, "DELETE FROM ks.r WHERE k = 0 AND c = 20001", quorum, 1min));
  ASSERT_OK(execute_query(0, make_update("a += 10", 20001)));
  ASSERT_OK(execute_query(0, make_update("s += 5, b += 5", 20001)));
  ASSERT_OK(execute_query(0, make_update("a += 7", 20002)));
  for (const std::string_view deletion :
       {"DELETE FROM ks.r WHERE k = 0", "DELETE FROM ks.r WHERE k = 0 AND c >= 20001",
        "DELETE FROM ks.r WHERE k = 0 AND c < 20002", "DELETE s FROM ks.r WHERE k = 0",
        "DELETE a FROM ks.r WHERE k = 0 AND c IN (20001, 20002)"}) {
    EXPECT_THAT(execute_query(1, deletion), is_outdated_deletion()) << deletion;
  }
  ASSERT_OK(execute_query(1, "DELETE FROM ks.r WHERE k = 0 AND c < 20001"));
  EXPECT_THAT(read_columns(2, "a"), ElementsAre(10, 7));
  ASSERT_OK(execute_query(
      1, make_batch({"DELETE FROM ks.r WHERE k = 0 AND c > 20001", make_update("a += 1", 20001)})));
  EXPECT_THAT(read_columns(2, "a"), ElementsAre(11));
}

// Each has "{}" for the partition key, and deletes counter `a` of row 1.
constexpr std::string_view kDeletions[] = {
    "DELETE FROM ks.r WHERE k = {}", "DELETE FROM ks.r WHERE k = {} AND c > 0",
    "DELETE FROM ks.r WHERE k = {} AND c < 3", "DELETE FROM ks.r WHERE k = {} AND c = 1",
    "DELETE a FROM ks.r WHERE k = {} AND c = 1"};
constexpr size_t kFirstDeletionWithoutLastRow = 2;

// The parameters are the indexes in kDeletions of a deletion that node 2 has missed, and of one
// that follows it with a timestamp before that of the increment of row 1.
class HiddenIncrementTest : public CounterBatchTest,
                            public testing::WithParamInterface<std::tuple<size_t, size_t>> {
 protected:
  // Stores partition 1 as a part of partition 0, without a backlog for the other nodes.
  void copy_second_partition(size_t node) {
    simulation.run_task(cluster.get_machine(node), [&]() -> Task<> {
      const server::CoreServices& services = cluster.get_first_core(node);
      const TableId table_id =
          services.cluster->get_metadata()->get_schema().find_table("ks", "r")->table_id;
      const std::string target_key(sizeof(int32_t), '\0');
      const std::string source_key = target_key.substr(1) + '\1';
      const ReadCommand command{.key = {table_id, compute_token(source_key), source_key},
                                .bypass_cache = true};
      ReadResult result;
      EXPECT_TRUE(co_await services.store->read_partition(command, result));
      EXPECT_TRUE(co_await services.store->apply_mutation(
          {{table_id, compute_token(target_key), target_key}, result.partition}));
    });
  }
};

TEST_P(HiddenIncrementTest, DeletionBringsTheLaterTombstonesOfItsOwnRows) {
  const auto [missed_index, index] = GetParam();
  ASSERT_OK(execute_query(0, make_update("a += 5", 5), all));
  const Timestamp timestamp = make_client_timestamp(0s);
  ASSERT_OK(execute_query(0, "DELETE FROM ks.r WHERE k = 0 AND c = 1", all));
  ASSERT_OK(execute_query(0, make_update("a += 1", 1), all));
  ASSERT_OK(execute_query(0, fmt::format(fmt::runtime(kDeletions[missed_index]), 1), all));
  for (const size_t node : {0, 1}) copy_second_partition(node);
  // The read of the deletion does not include node 2, and so cannot repair it.
  simulation.set_link_delay(cluster.get_machine(0), cluster.get_machine(2), 50ms);
  simulation.run_for(2s);
  ASSERT_THAT(read_columns(2, "a", one), ElementsAre(1, 5));

  ASSERT_OK(
      execute_with_timestamp(0, fmt::format(fmt::runtime(kDeletions[index]), 0), all, timestamp));
  using Values = std::vector<std::optional<int64_t>>;
  EXPECT_EQ(read_columns(2, "a", one), index < kFirstDeletionWithoutLastRow ? Values() : Values{5});
}

INSTANTIATE_TEST_SUITE_P(Deletions, HiddenIncrementTest,
                         testing::Combine(testing::Range<size_t>(0, std::size(kDeletions)),
                                          testing::Range<size_t>(0, std::size(kDeletions))));

TEST_F(CounterBatchTest, StaticCounterStaysSmallWhileItsRowsAreDeleted) {
  for (int row = 0; row < 200; ++row) {
    ASSERT_OK(execute_query(0, make_update("s += 1, a += 1", row)));
    ASSERT_OK(execute_query(0, fmt::format("DELETE FROM ks.r WHERE k = 0 AND c = {}", row)));
  }
  simulation.run_for(1s);
  EXPECT_LE(count_static_cells(1), 10);
  EXPECT_THAT(read_columns(2, "s"), ElementsAre(200));
}

TEST_F(CounterBatchTest, StaticCounterBecomesSmallAgainAfterResetsOfARow) {
  for (int count = 0; count < 30; ++count) {
    ASSERT_OK(execute_query(0, make_update("s += 1, a += 1", 0)));
    ASSERT_OK(execute_query(1, "DELETE FROM ks.r WHERE k = 0 AND c = 0"));
  }
  wait_for_purge_horizon();
  ASSERT_OK(execute_query(0, make_update("s += 1, a += 1", 0)));
  simulation.run_for(1s);
  EXPECT_LE(count_static_cells(1), 3);
  EXPECT_THAT(read_columns(2, "s, a"), ElementsAre(31, 1));
}

// The only copy of a timed-out deletion is in a snapshot, which is restored after the horizon has
// passed the deletion. It would remove only the first row of the batch.
TEST_F(CounterBatchTest, RestoredDeletionThatNoReplicaHadSplitsNoLaterBatch) {
  SimulatedMachine& machine = cluster.get_machine(0);
  const auto run_command = [&](std::string name, server::AdminArguments arguments) {
    return simulation.run_task(cluster.get_client_machine(), [&] {
      return server::call_admin_command({machine.get_address(), server::Configuration().http_port},
                                        name, arguments);
    });
  };
  ASSERT_OK(execute_query(1, make_update("a += 1", 0), all));
  wait_for_purge_horizon();
  store_only_on_leader({"DELETE FROM ks.r WHERE k = 0"});
  ASSERT_OK(run_command("snapshot", {{"name", "last"}, {"allow_stale_schema", "true"}}));
  machine.cut_power();
  SimulatedDisk& disk = machine.get_disk();
  std::map<std::string, std::string> files;
  for (const std::string& path : disk.list_files("/data/snapshots")) {
    files[path] = disk.read_file(path).value();
  }
  disk.wipe_contents();
  cluster.end_isolations();
  cluster.start_node(0);
  wait_for_all_nodes();
  wait_for_purge_horizon();
  ASSERT_OK(execute_query(1, make_batch({make_update("a += 10", 0), make_update("a += 10", 1)})));
  for (const auto& [path, contents] : files) disk.write_file(path, contents);
  const auto result = run_command("restore", {{"name", "last"}, {"table", "ks.r"}});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("a part of a later batch"));
  EXPECT_THAT(read_columns(2, "CAST(c AS bigint), a"), ElementsAre(0, 11, 1, 10));

  // The deletion is harmless once the table has a later one.
  ASSERT_OK(execute_query(1, "DELETE FROM ks.r WHERE k = 0"));
  ASSERT_OK(execute_query(1, make_batch({make_update("a += 5", 0), make_update("a += 5", 1)})));
  EXPECT_OK(run_command("restore", {{"name", "last"}, {"table", "ks.r"}}));
  EXPECT_THAT(read_columns(2, "CAST(c AS bigint), a"), ElementsAre(0, 5, 1, 5));
}

// The only copy of a batch is in an image of the leader's disk. The leader increments one of its
// counters on another disk, and then returns to the image.
class ReturningDiskTest : public CounterBatchTest {
 protected:
  enum class OtherDisk : uint8_t { empty, earlier_image };

  using CounterBatchTest::CounterBatchTest;

  // `increment_first_row` is called twice.
  void return_to_image(OtherDisk other_disk, const std::function<void()>& increment_first_row) {
    const auto make_statement = [](std::string_view assignment) {
      return make_batch({make_update(assignment, 0), make_update(assignment, 1)});
    };
    SimulatedMachine& leader = cluster.get_machine(leader_node);
    SimulatedDisk& disk = leader.get_disk();
    ASSERT_OK(execute_query(leader_node, make_statement("a += 1"), all));
    simulation.run_for(5s);
    const SimulatedDisk::Snapshot earlier_image = disk.take_snapshot();
    store_only_on_leader({make_statement("a += 100")});
    leader.cut_power();
    const SimulatedDisk::Snapshot image = disk.take_snapshot();
    if (other_disk == OtherDisk::empty) {
      disk.wipe_contents();
    } else {
      disk.restore_snapshot(earlier_image);
    }
    cluster.end_isolations();
    cluster.start_node(leader_node);
    wait_for_all_nodes();
    increment_first_row();
    increment_first_row();
    simulation.run_for(1s);
    EXPECT_THAT(read_columns(leader_node, "a"), ElementsAre(21, 1));
    leader.cut_power();
    leader.set_clock_skew({});
    disk.restore_snapshot(image);
    cluster.start_node(leader_node);
    wait_for_all_nodes();
  }
  void return_to_image(OtherDisk other_disk, bool has_purge_round) {
    return_to_image(other_disk, [&] {
      if (has_purge_round) wait_for_purge_horizon();
      ASSERT_OK(execute_query(leader_node, make_update("a += 10", 0)));
    });
  }
};

TEST_F(ReturningDiskTest, BatchCountsAfterAnEmptyDisk) {
  return_to_image(OtherDisk::empty, /*has_purge_round=*/false);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(121, 101));
}

TEST_F(ReturningDiskTest, BatchCountsAfterAnEarlierImage) {
  return_to_image(OtherDisk::earlier_image, /*has_purge_round=*/false);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(121, 101));
}

TEST_F(ReturningDiskTest, BatchIsLostWholeAfterAPurgeRoundOnAnEmptyDisk) {
  return_to_image(OtherDisk::empty, /*has_purge_round=*/true);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(21, 1));
}

TEST_F(ReturningDiskTest, BatchIsLostWholeAfterAPurgeRoundOnAnEarlierImage) {
  return_to_image(OtherDisk::earlier_image, /*has_purge_round=*/true);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(21, 1));
}

// One of four nodes is no replica, and passes its increments to a leader whose clock is slow.
class SlowLeaderTest : public ReturningDiskTest {
 protected:
  SlowLeaderTest() : ReturningDiskTest(4) {}

  double count_led_requests(size_t node) {
    return cluster.read_metric(node, "widecore_counter_requests_total");
  }
};

TEST_F(SlowLeaderTest, BatchCountsAfterIncrementsBesideASlowClock) {
  wait_for_purge_horizon();
  const std::vector<size_t> nodes = cluster.list_active_nodes();
  for (const size_t node : nodes) ASSERT_OK(execute_query(node, make_update("b += 0", 0)));
  const auto count_requests = [&](size_t node) { return count_led_requests(node); };
  const size_t forwarder = std::ranges::min(nodes, {}, count_requests);
  leader_node = std::ranges::max(nodes, {}, count_requests);
  return_to_image(OtherDisk::empty, [&] {
    cluster.get_machine(leader_node).set_clock_skew(-1h);
    simulation.run_for(5s);
    ASSERT_OK(execute_query(forwarder, make_update("a += 10", 0)));
    EXPECT_GT(count_led_requests(leader_node), 0);
  });
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(121, 101));
}

class MissedIncrementTest : public CounterBatchTest {
 protected:
  // Only the disk of node 0 gets `missed`, and its replay cannot read that. The other nodes get
  // `later`, and then node 0 is lost.
  void miss_statements(std::initializer_list<std::string> missed, std::string_view later) {
    store_only_on_leader(missed);
    send_and_lose_leader(later);
  }
  void send_and_lose_leader(std::string_view later) {
    SimulatedMachine& leader = cluster.get_machine(0);
    leader.get_disk().get_options().read_error_probability = 1;
    simulation.run_for(20s);
    cluster.end_isolations();
    simulation.heal_network();
    simulation.run_for(3s);
    // The round's read starts a repair, which must not complete.
    for (const size_t node : {1, 2})
      simulation.set_link_delay(cluster.get_machine(node), leader, 40ms);
    EXPECT_OK(execute_query(0, later, one));
    simulation.run_for(10ms);
    leader.cut_power();
  }

  // Writes like a DELETE whose read has preceded the isolation of node 0. The partition has one
  // row.
  void delete_column_on_leader(std::string_view column_name) {
    simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
      const server::CoreServices& services = cluster.get_first_core(0);
      const auto metadata = services.cluster->get_metadata();
      const auto table = metadata->get_schema().find_table("ks", "r");
      const std::string key(sizeof(int32_t), '\0');
      const ReadCommand command{.key = {table->table_id, compute_token(key), key}};
      ReadResult stored;
      EXPECT_TRUE(co_await services.store->read_partition(command, stored));
      EntryCursor entry(parse_partition(stored.partition).entries);
      while (!entry.is_row() || entry.get_row().cells.empty()) entry.advance();
      std::array cells{
          Cell{.column_id = std::ranges::find(table->columns, column_name, &ColumnSchema::name)->id,
               .is_deleted = true,
               .liveness = {get_wall_microseconds(), get_wall_seconds()}}};
      ByteBuffer partition;
      append_header(partition, {}, {});
      EntryWriter writer(partition);
      writer.append_row(entry.get_position(), {}, cells);
      writer.finish();
      EXPECT_OK(co_await services.coordinator->write(
          *metadata->find_replica_map("ks"), {command.key, partition},
          {.consistency = one, .creation_time = get_wall_seconds()}));
    });
  }

  const std::string increment = make_update("a += 1", 0);
};

TEST_F(MissedIncrementTest, LaterIncrementBringsTheWholeRow) {
  miss_statements({make_update("a += 10, b += 10", 0)}, increment);
  EXPECT_THAT(read_columns(1, "a, b"), ElementsAre(11, 10));
}

TEST_F(MissedIncrementTest, LaterIncrementBringsNoPartOfABatch) {
  miss_statements({make_batch({make_update("a += 10", 0), make_update("a += 10", 1)})}, increment);
  EXPECT_THAT(read_columns(1, "a"), ElementsAre(1));
}

TEST_F(MissedIncrementTest, LaterBatchOfTheSameRowsBringsTheWholeBatch) {
  miss_statements({make_batch({make_update("a += 10", 0), make_update("b += 10", 1)})},
                  make_batch({increment, make_update("a += 1", 1)}));
  EXPECT_THAT(read_columns(1, "a, b"), ElementsAre(11, kNull, 1, 10));
}

TEST_F(MissedIncrementTest, LaterStatementBringsNoStaticCounterWithoutItsRow) {
  miss_statements({make_update("s += 10, a += 10", 1)}, make_update("s += 1, a += 1", 0));
  EXPECT_THAT(read_columns(1, "s, a"), ElementsAre(1, 1));
}

TEST_F(MissedIncrementTest, LaterIncrementBringsNoBatchWithoutItsDeletion) {
  ASSERT_OK(execute_query(0, make_update("a += 100", 1), all));
  miss_statements(
      {make_batch({make_update("a += 10", 0), "DELETE FROM ks.r WHERE k = 0 AND c = 1;"})},
      increment);
  EXPECT_THAT(read_columns(1, "a"), ElementsAre(1, 100));
}

TEST_F(MissedIncrementTest, LaterIncrementBringsNoStatementWithoutItsDeletedColumn) {
  ASSERT_OK(execute_query(0, make_update("a += 100, b += 100", 0), all));
  store_only_on_leader({make_update("a += 10, b += 10", 0)});
  delete_column_on_leader("b");
  send_and_lose_leader(increment);
  EXPECT_THAT(read_columns(1, "a, b"), ElementsAre(101, 100));
}

TEST_F(CounterTest, IncrementThatNoLeaderCanReadIsAReplicaFailure) {
  ASSERT_OK(add_delta(0, 1, all));
  for (const size_t node : cluster.list_active_nodes()) {
    SimulatedMachine& machine = cluster.get_machine(node);
    ASSERT_OK(simulation.run_task(
        machine, [&] { return cluster.get_first_core(node).store->compact_sstables(); }));
  }
  for (const size_t node : cluster.list_active_nodes()) {
    cluster.get_machine(node).kill_process();
    cluster.start_node(node);
  }
  wait_for_all_nodes();
  for (const size_t node : cluster.list_active_nodes()) {
    cluster.evict_cached_rows(node);
    SimulatedDisk& disk = cluster.get_machine(node).get_disk();
    for (const std::string& path : disk.list_files()) {
      if (path.ends_with(".sst")) disk.corrupt_byte(path, 10);
    }
  }
  const Result<ByteBuffer> reply = add_delta(0, 1);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::replica_failure) << reply.error().message;
}

// A table with many counters in each row. All requests go to node 0.
class WideCounterTest : public CounterTest {
 protected:
  static constexpr int kColumnCount = 200;

  void SetUp() override {
    CounterTest::SetUp();
    std::string columns;
    for (int index = 0; index < kColumnCount; ++index) {
      columns += fmt::format("n{} counter, ", index);
      all_assignments += fmt::format("{}n{} += 1", index == 0 ? "" : ", ", index);
    }
    ASSERT_OK(execute_query(
        0, fmt::format("CREATE TABLE ks.wide (k int, c int, {} PRIMARY KEY (k, c))", columns)));
    simulation.run_for(1s);
  }
  // Returns at once. `errors` receives the message of a failure.
  void start_query(std::string text, ConsistencyLevel consistency) {
    ++pending_count;
    cluster.get_client_machine().spawn_task([this, text = std::move(text),
                                             consistency]() -> Task<> {
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0,
                                     protocol::QueryRequest{text, {.consistency = consistency}});
      const DirectReply reply =
          co_await send_direct_request(cluster.get_machine(0).get_address(), std::move(frame), 30s);
      if (!reply.message) errors.push_back(reply.message.error().message);
      --pending_count;
    });
  }
  void wait_for_queries() {
    ASSERT_TRUE(simulation.run_until([&] { return pending_count == 0; }, 1min));
  }

  std::string all_assignments;
  int pending_count = 0;
  std::vector<std::string> errors;
};

// Together, the rows have more counters than one round may read.
TEST_F(WideCounterTest, CoalescedIncrementsStayWithinTheLimitOfARound) {
  constexpr int kRowCount = 360;
  for (int row = 0; row < kRowCount; ++row) {
    ASSERT_OK(execute_query(
        0, fmt::format("UPDATE ks.wide SET {} WHERE k = 0 AND c = {}", all_assignments, row)));
  }
  for (size_t node = 0; node < 3; ++node) {
    DiskOptions& disk = cluster.get_machine(node).get_disk().get_options();
    disk.min_latency = disk.max_latency = 20ms;
  }
  for (int first_row = 0; first_row < kRowCount; first_row += 10) {
    std::vector<int> rows(10);
    std::iota(rows.begin(), rows.end(), first_row);
    start_query(
        fmt::format("UPDATE ks.wide USING TIMEOUT 10s SET n0 += 1 WHERE k = 0 AND c IN ({})",
                    fmt::join(rows, ",")),
        quorum);
  }
  wait_for_queries();
  EXPECT_THAT(errors, testing::IsEmpty());
}

TEST_F(WideCounterTest, RoundsThatWaitForAPausedReplicaDoNotDelayQuorumIncrements) {
  constexpr int kBlockedCount = 12;
  cluster.get_machine(2).pause_process();
  for (int key = 1; key <= kBlockedCount; ++key) {
    start_query(
        fmt::format(
            "UPDATE ks.wide USING TIMEOUT 2s SET {} WHERE k = {} AND c IN (0, 1, 2, 3, 4, 5, 6, 7)",
            all_assignments, key),
        all);
  }
  simulation.run_for(100ms);
  for (int key = 100; key < 110; ++key) {
    EXPECT_OK(execute_query(
        0, fmt::format("UPDATE ks.wide SET {} WHERE k = {} AND c = 0", all_assignments, key)));
  }
  EXPECT_EQ(pending_count, kBlockedCount);
  wait_for_queries();
}

}  // namespace
}  // namespace widecore::simulation
