#include <fmt/format.h>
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
      CellCursor cursor =
          EntryCursor(parse_partition(result.partition).entries).get_row().get_cells();
      size_t cell_count = 0;
      for (Cell cell; cursor.read_next(cell);) ++cell_count;
      co_return cell_count;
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

// Only the disk of node 0 has the first statement, and its replay cannot read that.
class MissedIncrementTest : public CounterTest {
 protected:
  // Returns the counters of the partition after `missed`, a later increment, and the loss of node
  // 0.
  std::vector<std::optional<int64_t>> read_after_missed_statement(std::string_view missed) {
    EXPECT_OK(execute_query(
        0, "CREATE TABLE ks.r (k int, c int, a counter, b counter, PRIMARY KEY (k, c))"));
    simulation.run_for(5s);
    SimulatedMachine& leader = cluster.get_machine(0);
    cluster.isolate_node(0);
    for (const size_t node : {1, 2})
      simulation.reset_connections(leader, cluster.get_machine(node));
    EXPECT_OK(execute_query(0, missed, one));
    leader.get_disk().get_options().read_error_probability = 1;
    simulation.run_for(20s);
    cluster.end_isolations();
    simulation.heal_network();
    simulation.run_for(3s);
    EXPECT_OK(execute_query(0, "UPDATE ks.r SET a += 1 WHERE k = 0 AND c = 0", one));
    simulation.run_for(10ms);
    leader.cut_power();
    const client::ResultSet rows =
        client::ResultSet::decode(execute_query(1, "SELECT a, b FROM ks.r WHERE k = 0").value())
            .value();
    std::vector<std::optional<int64_t>> totals;
    for (size_t index = 0; index < rows.get_row_count(); ++index) {
      for (const client::Value& value : rows.get_row(index))
        totals.push_back(client::decode_integer<int64_t>(value));
    }
    return totals;
  }
};

TEST_F(MissedIncrementTest, LaterIncrementBringsTheWholeRow) {
  EXPECT_THAT(read_after_missed_statement("UPDATE ks.r SET a += 10, b += 10 WHERE k = 0 AND c = 0"),
              testing::ElementsAre(11, 10));
}

TEST_F(MissedIncrementTest, LaterIncrementBringsNoOtherRowOfABatch) {
  EXPECT_THAT(read_after_missed_statement(
                  "BEGIN COUNTER BATCH UPDATE ks.r SET a += 10 WHERE k = 0 AND c = 0; "
                  "UPDATE ks.r SET a += 10 WHERE k = 0 AND c = 1; APPLY BATCH"),
              testing::ElementsAre(11, std::nullopt));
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
