#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "model/partition_format.h"
#include "protocol/request.h"
#include "runtime/unix_time.h"
#include "simulation/framework/direct_request.h"
#include "simulation/framework/simulated_cluster.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

using enum ConsistencyLevel;
using testing::ElementsAre;

size_t count_cells(CellCursor cursor) {
  size_t cell_count = 0;
  for (Cell cell; cursor.read_next(cell);) ++cell_count;
  return cell_count;
}

// One counter on three nodes of one core.
class CounterTest : public testing::Test {
 protected:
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
  // A leader folds only once the purge horizon has passed its start.
  void wait_for_purge_horizon() { simulation.run_for(15min); }
  void restart_node(size_t node) {
    cluster.get_machine(node).kill_process();
    cluster.start_node(node);
  }

  // `clock_offset` gives the request a client timestamp.
  Result<ByteBuffer> execute_query(size_t node, std::string_view text,
                                   ConsistencyLevel consistency = quorum,
                                   std::optional<Duration> clock_offset = {}) {
    const auto send_query = [&] {
      protocol::QueryRequest query{text, {.consistency = consistency}};
      if (clock_offset) {
        query.parameters.default_timestamp =
            get_wall_microseconds() + to_microseconds(*clock_offset);
      }
      ByteBuffer frame;
      protocol::append_request_frame(frame, 0, query);
      return send_direct_request(cluster.get_machine(node).get_address(), std::move(frame), 30s);
    };
    return simulation.run_task(cluster.get_client_machine(), send_query).message;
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
  const Settings settings{.core_counts = {1, 1, 1},
                          .storage_memory_percent = 2,
                          .max_disk_latency = 100us,
                          .request_timeout = 500ms};
  SimulatedCluster cluster{simulation, settings};
};

TEST_F(CounterTest, HasTwoCellsForEachNodeAfterAnyNumberOfRestarts) {
  constexpr int kRestartCount = 30;
  for (int restart = 0; restart < kRestartCount; ++restart) {
    const size_t node = restart % 3;
    // The shards of several processes can await one fold.
    if (restart < 3 || restart >= kRestartCount - 3) wait_for_purge_horizon();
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
  wait_for_purge_horizon();
  ASSERT_OK(add_delta(0, 1));
  simulation.run_for(1s);
  EXPECT_EQ(count_stored_cells(2), 2);
  EXPECT_EQ(read_total(2), 5);
}

TEST_F(CounterTest, IsolatedNodeCountsAtOne) {
  ASSERT_OK(add_delta(0, 1));
  cluster.isolate_node(0);
  simulation.run_for(10s);
  ASSERT_OK(add_delta(0, 10, one));
  ASSERT_OK(add_delta(1, 100));
  EXPECT_EQ(add_delta(0, 1000).error().code, ErrorCode::unavailable);
  cluster.end_isolations();
  wait_for_all_nodes();
  EXPECT_EQ(read_total(2), 111);
}

TEST_F(CounterTest, IncrementFollowsADeletionFromAFastClock) {
  ASSERT_OK(add_delta(0, 1));
  ASSERT_OK(execute_query(1, "DELETE FROM ks.t WHERE k = 'k'", quorum, 1h));
  EXPECT_EQ(read_total(2), std::nullopt);
  ASSERT_OK(add_delta(0, 10, quorum, -1h));
  EXPECT_EQ(read_total(2), 10);
  // The timestamp of the first deletion was limited to about the server's time.
  simulation.run_for(2s);
  ASSERT_OK(execute_query(1, "DELETE total FROM ks.t WHERE k = 'k'"));
  EXPECT_EQ(read_total(2), std::nullopt);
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
  add_delta_beside_slow_disk(100);
  ASSERT_OK(add_delta(0, 10, one));
  EXPECT_EQ(read_total(2), 111);
}

TEST_F(CounterTest, NodeThatHasDiscardedItsShardStartsAnother) {
  ASSERT_OK(add_delta(0, 100, all));
  ASSERT_OK(simulation.run_task(cluster.get_machine(0),
                                [&] { return cluster.get_first_core(0).store->discard_span(); }));
  // This gives node 0 the counter's timestamp, and so its former group.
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

// Counters with a clustering key and a static column.
class CounterBatchTest : public CounterTest {
 protected:
  static constexpr std::nullopt_t kNull = std::nullopt;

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
};

TEST_F(CounterBatchTest, StaticCounterStaysSmallThroughAnOutage) {
  int row_count = 0;
  const auto add_rows = [&](int count) {
    for (; count > 0; --count) {
      ASSERT_OK(execute_query(0, make_update("s += 1, a += 1", row_count++)));
    }
    simulation.run_for(1s);
  };
  wait_for_purge_horizon();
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

// The only copy of a statement is in a stalled log while its leader restarts and folds one row.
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
  EXPECT_EQ(cluster.read_metric(0, "widecore_counter_folds_total"), 1);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(121, 101));
}

// Each counter has the timestamp of its first increment.
TEST_F(CounterBatchTest, DelayedDeletionRemovesOnlyTheOlderCountersOfABatch) {
  ASSERT_OK(execute_query(0, make_update("a += 1", 0)));
  simulation.run_for(2s);
  ASSERT_OK(execute_query(0, make_batch({make_update("a += 10", 0), make_update("a += 10", 1)})));
  ASSERT_OK(execute_query(1, "DELETE FROM ks.r WHERE k = 0", quorum, -1s));
  EXPECT_THAT(read_columns(2, "CAST(c AS bigint), a"), ElementsAre(1, 10));
}

// The only copy of a batch is in an image of the leader's disk. The leader increments one of its
// counters on another disk, and then returns to the image.
class ReturningDiskTest : public CounterBatchTest {
 protected:
  enum class OtherDisk : uint8_t { empty, earlier_image };

  void return_to_image(OtherDisk other_disk, bool has_purge_round) {
    const auto make_statement = [](std::string_view assignment) {
      return make_batch({make_update(assignment, 0), make_update(assignment, 1)});
    };
    SimulatedMachine& leader = cluster.get_machine(0);
    SimulatedDisk& disk = leader.get_disk();
    ASSERT_OK(execute_query(0, make_statement("a += 1"), all));
    simulation.run_for(5s);
    cluster.isolate_node(0);
    for (const size_t node : {1, 2})
      simulation.reset_connections(leader, cluster.get_machine(node));
    // No witness sees a later position, so the rollback to this image is not detectable.
    const SimulatedDisk::Snapshot earlier_image = disk.take_snapshot();
    ASSERT_OK(execute_query(0, make_statement("a += 100"), one));
    leader.cut_power();
    const SimulatedDisk::Snapshot image = disk.take_snapshot();
    if (other_disk == OtherDisk::empty) {
      disk.wipe_contents();
    } else {
      disk.restore_snapshot(earlier_image);
    }
    cluster.end_isolations();
    cluster.start_node(0);
    wait_for_all_nodes();
    for (int count = 0; count < 2; ++count) {
      if (has_purge_round) wait_for_purge_horizon();
      ASSERT_OK(execute_query(0, make_update("a += 10", 0)));
    }
    simulation.run_for(1s);
    EXPECT_EQ(cluster.read_metric(0, "widecore_counter_folds_total"), has_purge_round ? 1 : 0);
    leader.cut_power();
    disk.restore_snapshot(image);
    cluster.start_node(0);
    wait_for_all_nodes();
  }
};

TEST_F(ReturningDiskTest, BatchCountsAfterAnEmptyDisk) {
  return_to_image(OtherDisk::empty, /*has_purge_round=*/false);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(121, 101));
}

TEST_F(ReturningDiskTest, BatchCountsAfterAnUndetectedRollback) {
  return_to_image(OtherDisk::earlier_image, /*has_purge_round=*/false);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(121, 101));
}

TEST_F(ReturningDiskTest, BatchIsLostWholeAfterAFoldOnAnEmptyDisk) {
  return_to_image(OtherDisk::empty, /*has_purge_round=*/true);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(21, 1));
}

TEST_F(ReturningDiskTest, BatchIsLostWholeAfterAFoldOnAnEarlierImage) {
  return_to_image(OtherDisk::earlier_image, /*has_purge_round=*/true);
  EXPECT_THAT(read_columns(1, "a", all), ElementsAre(21, 1));
}

class MissedIncrementTest : public CounterBatchTest {
 protected:
  // Only the disk of node 0 gets `missed`, and its replay cannot read that. The other nodes get
  // `later`, and then node 0 is lost.
  void miss_statements(std::initializer_list<std::string> missed, std::string_view later) {
    SimulatedMachine& leader = cluster.get_machine(0);
    cluster.isolate_node(0);
    for (const size_t node : {1, 2})
      simulation.reset_connections(leader, cluster.get_machine(node));
    for (const std::string& statement : missed) EXPECT_OK(execute_query(0, statement, one));
    leader.get_disk().get_options().read_error_probability = 1;
    simulation.run_for(20s);
    cluster.end_isolations();
    simulation.heal_network();
    simulation.run_for(3s);
    EXPECT_OK(execute_query(0, later, one));
    simulation.run_for(10ms);
    leader.cut_power();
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
  miss_statements({make_update("a += 10, b += 10", 0), "DELETE b FROM ks.r WHERE k = 0 AND c = 0"},
                  increment);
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

}  // namespace
}  // namespace widecore::simulation
