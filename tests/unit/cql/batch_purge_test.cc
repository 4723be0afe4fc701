// Logged batches and other writes that stay unfinished while purge rounds run.
#include <gtest/gtest-spi.h>

#include <numeric>
#include <set>

#include "convergence/purge/purge_service.h"
#include "convergence/repair/repair_scheduler.h"
#include "runtime/unix_time.h"
#include "storage/store.h"
#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

using protocol::OperationKind;

constexpr int kNodeCount = 5;
constexpr int kPartitionCount = 100;
constexpr int kBatchCount = 12;
constexpr std::chrono::seconds kMargin = 2s;

// Five nodes with three replicas. Batch b writes row b of each partition.
class BatchPurgeTest : public testing::Test {
 protected:
  BatchPurgeTest() {
    for (auto& machine : machines_) machine = &simulation_.add_machine();
  }

  void SetUp() override {
    start_nodes();
    create_keyspace("k");
    ASSERT_OK(execute_query(format_batch(0)));
    // A later compaction then has two runs to merge, and purges all that it can.
    ASSERT_TRUE(repair_and_compact());
  }

  void start_nodes() {
    for (int index = 0; index < kNodeCount; ++index) {
      machines_[index]->start_process([this, index]() -> Task<> {
        server::Configuration configuration{.seeds = {"machine1", "machine2", "machine3"},
                                            .listen_address = machines_[index]->get_address()};
        configuration.purge_margin_s = kMargin;
        // With groups, every range might include a stopped node, and nothing would be purged.
        configuration.replica_groupings = 0;
        nodes_[index] = new server::Node(configuration);
        EXPECT_OK(co_await nodes_[index]->start());
        if (is_settling_failed_[index]) inject_settle_failure(index);
      });
    }
    simulation_.run_for(60s);
  }

  void create_keyspace(std::string_view name, int replication_factor = 3) {
    ASSERT_OK(execute_query(
        fmt::format("CREATE KEYSPACE {} WITH replication = {{'class': 'SimpleStrategy', "
                    "'replication_factor': {}}}",
                    name, replication_factor)));
    create_table(fmt::format("{}.t", name));
  }
  void create_table(std::string_view name) {
    ASSERT_OK(
        execute_query(fmt::format("CREATE TABLE {} (p int, b int, v int, PRIMARY KEY (p, b)) WITH "
                                  "gc_grace_seconds = 0 AND max_write_age_seconds = 0",
                                  name)));
  }

  static std::string format_batch(int batch_id, std::vector<std::string> tables = {"k.t"}) {
    std::string text = "BEGIN BATCH";
    for (const std::string& table : tables) {
      for (int key = 0; key < kPartitionCount; ++key) {
        text += fmt::format(" INSERT INTO {} (p, b, v) VALUES ({}, {}, 1)", table, key, batch_id);
      }
    }
    return text + " APPLY BATCH";
  }

  Result<> execute_query(const std::string& text, int node = 0) {
    Session session;
    const protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
    return simulation_.run_task(*machines_[node], [&] {
      return nodes_[node]->get_services().query_processor->execute_request(session, request,
                                                                           response_);
    });
  }
  int count_rows(std::string_view condition, std::string_view table = "k.t") {
    EXPECT_OK(execute_query(
        fmt::format("SELECT count(*) FROM {} WHERE {} ALLOW FILTERING", table, condition)));
    return std::stoi(decode_page(response_.body).rows.at(0));
  }
  int count_partition_rows(const std::vector<int>& keys) {
    int row_count = 0;
    for (const int key : keys) row_count += count_rows(fmt::format("p = {}", key));
    return row_count;
  }

  // Stops two nodes, which leaves some partitions without a quorum. Returns the ids of the batches
  // that then time out with the promise that they will be completed.
  std::vector<int> leave_batches_unfinished(const std::vector<std::string>& tables = {"k.t"},
                                            int coordinator = 0,
                                            std::array<int, 2> stopped_nodes = {3, 4}) {
    for (const int index : stopped_nodes) machines_[index]->kill_process();
    simulation_.run_for(20s);
    std::vector<int> batch_ids;
    // A batch is stored only if two random partitions of each of its keyspaces have a quorum.
    for (int batch_id = 1; batch_id <= (batch_ids.empty() ? 10 : 1) * kBatchCount; ++batch_id) {
      EXPECT_FALSE(execute_query(format_batch(batch_id, tables), coordinator));
      if (response_.error_context.operation == OperationKind::logged_batch) {
        batch_ids.push_back(batch_id);
      }
    }
    EXPECT_FALSE(batch_ids.empty());
    return batch_ids;
  }
  // Stops node 4, whose disk then has the only copy of the records of some batches.
  void store_records_on_stopped_node(int batch_count = kBatchCount) {
    // The reads that precede the records are answered, and nothing later is.
    for (int index = 0; index < 4; ++index) {
      simulation_.set_link_delay(*machines_[index], *machines_[4], 100ms);
    }
    for (int batch_id = 1; batch_id <= batch_count; ++batch_id) {
      machines_[4]->spawn_task([this, batch_id]() -> Task<> {
        Session session;
        Response response;
        const std::string text = format_batch(batch_id);
        const protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
        EXPECT_FALSE(co_await nodes_[4]->get_services().query_processor->execute_request(
            session, request, response));
      });
    }
    simulation_.run_for(50ms);
    simulation_.isolate_machine(*machines_[4]);
    for (int index = 0; index < 4; ++index)
      simulation_.unblock_link(*machines_[index], *machines_[4]);
    simulation_.run_for(20s);
    // Otherwise the healing would deliver the records that the blocked links hold back.
    for (int index = 0; index < 4; ++index)
      simulation_.reset_connections(*machines_[index], *machines_[4]);
    machines_[4]->cut_power();
    simulation_.heal_network();
  }
  // Returns the partitions that have a quorum, and so were deleted.
  std::vector<int> delete_even_partitions() {
    std::vector<int> keys;
    for (int key = 0; key < kPartitionCount; key += 2) {
      if (execute_query(fmt::format("DELETE FROM k.t WHERE p = {}", key))) keys.push_back(key);
    }
    EXPECT_FALSE(keys.empty());
    return keys;
  }

  // Purges what the running nodes can purge. Returns whether all ranges were repaired.
  bool repair_and_compact(int compacted_node_count = kNodeCount) {
    simulation_.run_for(3 * kMargin);
    // Tombstones in SSTables raise the timestamp floor, which later rounds confirm.
    compact_nodes(compacted_node_count);
    simulation_.run_for(7 * kMargin);
    const auto summary = simulation_.run_task(
        *machines_[0], [&] { return nodes_[0]->get_repair_scheduler().synchronize_ring({}); });
    compact_nodes(compacted_node_count);
    return summary.has_value();
  }
  void compact_nodes(int node_count = kNodeCount) {
    for (int index = 0; index < node_count; ++index) {
      if (!machines_[index]->is_running()) continue;
      storage::Store& store = *simulation_.run_task(
          *machines_[index], [&] { return nodes_[index]->get_services().store.get(); });
      EXPECT_OK(simulation_.run_task(*machines_[index], [&] { return store.flush_memtables(); }));
      EXPECT_OK(simulation_.run_task(*machines_[index], [&] { return store.compact_sstables(); }));
    }
  }
  void restart_stopped_nodes(Duration delay = 30s) {
    for (SimulatedMachine* machine : machines_) {
      if (!machine->is_running()) machine->restart_process();
    }
    simulation_.run_for(delay);
  }
  // Makes node 0 lead rounds without regard to batches, as release 0.1.0 did.
  void ignore_batches_in_rounds(WallSeconds lag_seconds = 0) {
    simulation_.run_task(*machines_[0], [&] {
      nodes_[0]->get_services().purge->set_settle_function(
          [=](WallSeconds time) -> Task<Result<WallSeconds>> { co_return time - lag_seconds; });
    });
  }
  void inject_settle_failure(int node, Duration delay = 0s) {
    nodes_[node]->get_services().purge->set_settle_function(
        [delay](WallSeconds /*time*/) -> Task<Result<WallSeconds>> {
          co_await sleep_for(delay);
          co_return make_error(ErrorCode::unavailable, "injected failure");
        });
  }
  // It lasts across restarts.
  void fail_settling(std::initializer_list<int> indexes) {
    for (const int node : indexes) {
      is_settling_failed_[node] = true;
      simulation_.run_task(*machines_[node], [&] { inject_settle_failure(node); });
    }
  }
  // Calls `use_copy` while node 4 is stopped and has a copy of its disk that lacks the only records
  // of some batches. Node 4 is then stopped, and has the original disk again.
  void hide_records_during(absl::FunctionRef<void()> use_copy, int batch_count = kBatchCount) {
    SimulatedMachine& machine = *machines_[4];
    const auto disk_without_records = machine.get_disk().take_snapshot();
    store_records_on_stopped_node(batch_count);
    const auto disk_with_records = machine.get_disk().take_snapshot();
    machine.get_disk().restore_snapshot(disk_without_records);
    use_copy();
    machine.cut_power();
    machine.get_disk().restore_snapshot(disk_with_records);
  }
  // A replay writes the partitions in token order. It could finish its batch during a table scan.
  bool is_replay_in_first_half() {
    std::array<int32_t, kPartitionCount> keys{};
    std::iota(keys.begin(), keys.end(), 0);
    std::ranges::sort(keys, {}, get_key_token);
    const int started_batch_count = count_rows(fmt::format("p = {}", keys[0]));
    return count_rows(fmt::format("p = {}", keys[kPartitionCount / 2])) < started_batch_count;
  }
  // Starts node 4, and cuts its power once it has replayed a part of a batch.
  void interrupt_replay() {
    restart_stopped_nodes(0s);
    for (int attempt = 0; !is_replay_in_first_half(); ++attempt) {
      ASSERT_LT(attempt, 3000);
      simulation_.run_for(10ms);
    }
    machines_[4]->cut_power();
  }
  // Rounds of node 0 begin while the records are hidden, and end after a part is replayed. The next
  // settling of node 0 fails after `settle_delay`.
  void run_rounds_across_disk_return(Duration settle_delay) {
    fail_settling({0, 1, 2, 3, 4});
    std::vector<convergence::PurgeRound> rounds;
    hide_records_during([&] {
      restart_stopped_nodes(70s);
      // No scheduled round may use the next settling: it lies between two, and before their times.
      const double delay_count = get_metric("widecore_purge_batch_delays_total");
      while (get_metric("widecore_purge_batch_delays_total") == delay_count)
        simulation_.run_for(10ms);
      simulation_.run_for(200ms);
      ignore_batches_in_rounds(/*lag_seconds=*/10);
      for (int key = kPartitionCount - 10; key < kPartitionCount; ++key) {
        rounds.push_back(simulation_
                             .run_task(*machines_[0],
                                       [&] {
                                         return nodes_[0]->get_services().purge->begin_round(
                                             get_key_token(key), get_key_token(key));
                                       })
                             .value());
      }
      simulation_.run_task(*machines_[0], [&] { inject_settle_failure(0, settle_delay); });
    });
    ASSERT_NO_FATAL_FAILURE(interrupt_replay());
    for (const convergence::PurgeRound& round : rounds) {
      // It fails if node 4 is a replica.
      std::ignore = simulation_.run_task(
          *machines_[0], [&] { return nodes_[0]->get_services().purge->complete_round(round); });
    }
    restart_stopped_nodes();
  }
  int count_partial_batches() {
    int batch_count = 0;
    for (int batch_id = 1; batch_id <= kBatchCount; ++batch_id) {
      batch_count += count_rows(fmt::format("b = {}", batch_id)) % kPartitionCount != 0;
    }
    return batch_count;
  }
  static Token get_key_token(int32_t key) {
    char bytes[sizeof(key)];
    store_big_endian(bytes, key);
    return compute_token({bytes, sizeof(bytes)});
  }
  // Deletes and purges partitions while node 4 is paused. `timestamp` is from before that.
  void purge_during_pause(Timestamp& timestamp, std::vector<int>& deleted_keys) {
    // Without a batch log, the ranges of the other nodes are purged.
    ASSERT_OK(execute_query("DROP KEYSPACE k"));
    create_keyspace("k");
    for (int key = 0; key < kPartitionCount; ++key) {
      ASSERT_OK(execute_query(fmt::format("INSERT INTO k.t (p, b) VALUES ({}, 1)", key)));
    }
    ASSERT_TRUE(repair_and_compact());
    machines_[4]->pause_process();
    timestamp = simulation_.run_task(*machines_[0], get_wall_microseconds);
    simulation_.run_for(20s);
    deleted_keys = delete_even_partitions();
    EXPECT_FALSE(repair_and_compact(4));
    machines_[4]->resume_process();
  }
  // In at least one range of node 0.
  void expect_horizon_to_advance() {
    const WallSeconds start_time = simulation_.run_task(*machines_[0], get_wall_seconds);
    simulation_.run_for(30s);
    WallSeconds horizon_time = 0;
    simulation_.run_task(*machines_[0], [&] {
      const convergence::PurgeState& state = nodes_[0]->get_services().purge->get_state();
      for (int key = 0; key < kPartitionCount; ++key) {
        horizon_time =
            std::max(horizon_time, state.get_range_state(get_key_token(key)).horizon.time);
      }
    });
    EXPECT_GT(horizon_time, start_time);
  }
  double get_metric(std::string_view name, int node = 0) {
    return simulation_.run_task(*machines_[node], [&] { return get_metric_value(name); });
  }
  double count_discarded_mutations() {
    double discarded_count = 0;
    for (int node = 0; node < kNodeCount; ++node) {
      discarded_count += get_metric("widecore_cql_discarded_batch_mutations_total", node);
    }
    return discarded_count;
  }
  void expect_row_counts(const std::vector<int>& batch_ids, size_t expected_count,
                         std::string_view table = "k.t") {
    for (const int batch_id : batch_ids) {
      EXPECT_EQ(count_rows(fmt::format("b = {}", batch_id), table), expected_count) << batch_id;
    }
  }

  Simulation simulation_{1};
  std::array<SimulatedMachine*, kNodeCount> machines_{};
  std::array<server::Node*, kNodeCount> nodes_{};
  std::array<bool, kNodeCount> is_settling_failed_{};
  Response response_;
};

TEST_F(BatchPurgeTest, BatchesCompleteAfterAnOutageAndResurrectNothing) {
  const std::vector<int> batch_ids = leave_batches_unfinished();
  const std::vector<int> deleted_keys = delete_even_partitions();
  EXPECT_FALSE(repair_and_compact());
  restart_stopped_nodes();
  EXPECT_TRUE(repair_and_compact());
  expect_row_counts(batch_ids, kPartitionCount - deleted_keys.size());
  for (const int key : deleted_keys) EXPECT_EQ(count_rows(fmt::format("p = {}", key)), 0);
  EXPECT_LT(get_metric("widecore_purge_horizon_age_seconds"), 30);
}

// The batches are applied nowhere when the ranges of the other nodes have their rounds.
TEST_F(BatchPurgeTest, RecordThatOnlyAStoppedNodeHasIsAppliedWholeOrNotAtAll) {
  store_records_on_stopped_node();
  const std::vector<int> deleted_keys = delete_even_partitions();
  EXPECT_FALSE(repair_and_compact());
  restart_stopped_nodes();
  EXPECT_TRUE(repair_and_compact());
  std::set<size_t> counts;
  for (int batch_id = 1; batch_id <= kBatchCount; ++batch_id) {
    counts.insert(count_rows(fmt::format("b = {}", batch_id)));
  }
  counts.erase(0);
  EXPECT_EQ(counts, std::set{kPartitionCount - deleted_keys.size()});
  for (const int key : deleted_keys) EXPECT_EQ(count_rows(fmt::format("p = {}", key)), 0);
}

TEST_F(BatchPurgeTest, RecordOnAStoppedNodeResurrectsNothingAfterTheGracePeriodIsRaised) {
  store_records_on_stopped_node();
  const std::vector<int> deleted_keys = delete_even_partitions();
  EXPECT_FALSE(repair_and_compact());
  ASSERT_OK(execute_query("ALTER TABLE k.t WITH gc_grace_seconds = 3600"));
  restart_stopped_nodes();
  EXPECT_GT(count_rows("b > 0"), 0);
  EXPECT_EQ(count_partition_rows(deleted_keys), 0);
}

TEST_F(BatchPurgeTest, RecordOnAReturningDiskResurrectsNothingAfterTheGracePeriodIsRaised) {
  std::vector<int> deleted_keys;
  hide_records_during(
      [&] {
        fail_settling({1, 2, 3});
        restart_stopped_nodes();
        deleted_keys = delete_even_partitions();
        compact_nodes();
        simulation_.run_for(30s);
        compact_nodes();
        ASSERT_OK(execute_query("ALTER TABLE k.t WITH gc_grace_seconds = 3600"));
      },
      /*batch_count=*/24);
  restart_stopped_nodes();
  EXPECT_EQ(count_partition_rows(deleted_keys), 0);
  EXPECT_EQ(count_rows("b > 0"), 0);
  EXPECT_GE(count_discarded_mutations(), kPartitionCount);
}

TEST_F(BatchPurgeTest, RecordWithOldTimestampsOnAReturningDiskResurrectsNothing) {
  ASSERT_OK(execute_query("ALTER TABLE k.t WITH gc_grace_seconds = 90"));
  const Timestamp timestamp =
      simulation_.run_task(*machines_[0], get_wall_microseconds) + to_microseconds(1h);
  for (int key = 0; key < kPartitionCount; ++key) {
    ASSERT_OK(execute_query(
        fmt::format("DELETE FROM k.t USING TIMESTAMP {} WHERE p = {}", timestamp, key)));
  }
  simulation_.run_for(70s);
  hide_records_during(
      [&] {
        fail_settling({1, 2, 3});
        restart_stopped_nodes();
        compact_nodes();
      },
      /*batch_count=*/24);
  restart_stopped_nodes();
  EXPECT_EQ(count_rows("b > 0"), 0);
  EXPECT_GE(count_discarded_mutations(), kPartitionCount);
}

// The rounds read the batch logs from a copy of the data directory that lacks the records.
TEST_F(BatchPurgeTest, RecordOnADiskThatReturnsAfterSomeRoundsIsAppliedNowhere) {
  // The returned disk is rebuilt in the ranges that the rounds have passed. A record reaches the
  // replay only if its random bucket is in another range of node 4, as about 30% are.
  constexpr int kRecordCount = 96;
  hide_records_during(
      [&] {
        // Only the rounds of nodes 0 and 4 pass the batches.
        fail_settling({1, 2, 3});
        restart_stopped_nodes();
      },
      kRecordCount);
  restart_stopped_nodes();
  EXPECT_EQ(count_rows("b > 0"), 0);
  EXPECT_GE(count_discarded_mutations(), kPartitionCount);
}

TEST_F(BatchPurgeTest, BatchThatARoundHasPassedIsDroppedWholeWhateverTheGracePeriod) {
  ASSERT_OK(execute_query("ALTER TABLE k.t WITH gc_grace_seconds = 180"));
  // A round in the range of a record would fence that record.
  fail_settling({1, 2, 3, 4});
  hide_records_during([&] { restart_stopped_nodes(70s); });
  restart_stopped_nodes(0s);
  for (int step = 0; step < 300; ++step) {
    ASSERT_FALSE(is_replay_in_first_half());
    simulation_.run_for(100ms);
  }
  ASSERT_OK(execute_query("ALTER TABLE k.t WITH gc_grace_seconds = 0"));
  simulation_.run_for(30s);
  EXPECT_EQ(count_rows("b > 0"), 0);
  EXPECT_GE(count_discarded_mutations(), kPartitionCount);
}

TEST_F(BatchPurgeTest, FailedSettlingHoldsBackTheRoundsInProgress) {
  run_rounds_across_disk_return(0s);
  EXPECT_EQ(count_partial_batches(), 0);
}

TEST_F(BatchPurgeTest, DiskThatReturnsBetweenTwoSettlingsLeavesNoPartialBatch) {
  run_rounds_across_disk_return(1h);
  EXPECT_EQ(count_partial_batches(), 0);
}

// A known issue.
TEST_F(BatchPurgeTest, RangesWhoseReplicasAreUpArePurgedWhileANodeIsDown) {
  machines_[4]->kill_process();
  EXPECT_NONFATAL_FAILURE(expect_horizon_to_advance(), "horizon_time");
}

TEST_F(BatchPurgeTest, PurgingContinuesWithMoreReplicasThanNodes) {
  ASSERT_OK(execute_query("DROP KEYSPACE k"));
  create_keyspace("k", kNodeCount + 1);
  ASSERT_OK(execute_query(format_batch(0)));
  simulation_.run_for(10s);
  expect_horizon_to_advance();
}

// Some records are only on node 4, which stays down, and on one other replica.
TEST_F(BatchPurgeTest, BatchesCompleteAfterRoundsBesideADownNode) {
  const std::vector<int> batch_ids = leave_batches_unfinished({"k.t"}, 0, {2, 3});
  machines_[4]->cut_power();
  for (const int index : {2, 3}) machines_[index]->restart_process();
  simulation_.run_for(30s);
  restart_stopped_nodes();
  expect_row_counts(batch_ids, kPartitionCount);
  EXPECT_EQ(count_discarded_mutations(), 0);
}

// Node 4 is down before it begins the replay of its records, and again in the middle of it.
TEST_F(BatchPurgeTest, InterruptedReplayCompletesAfterTheGracePeriod) {
  ASSERT_OK(execute_query("ALTER TABLE k.t WITH gc_grace_seconds = 180"));
  store_records_on_stopped_node();
  simulation_.run_for(70s);
  ASSERT_NO_FATAL_FAILURE(interrupt_replay());
  simulation_.run_for(150s);
  restart_stopped_nodes();
  EXPECT_GT(count_rows("b > 0"), 0);
  EXPECT_EQ(count_partial_batches(), 0);
}

// Some batches have stored only their first row, which is in the dropped keyspace.
TEST_F(BatchPurgeTest, DropOfAKeyspaceLeavesTheOtherPartsWhole) {
  create_keyspace("audit", kNodeCount);
  ASSERT_OK(execute_query(format_batch(0, {"audit.t"})));
  leave_batches_unfinished({"audit.t", "k.t"});
  simulation_.run_for(100s);
  ASSERT_GT(count_rows("b > 0", "audit.t"), 0);
  // It is committed, even if it times out.
  std::ignore = execute_query("DROP KEYSPACE audit");
  ASSERT_FALSE(execute_query("SELECT * FROM audit.t"));
  restart_stopped_nodes();
  EXPECT_EQ(count_partial_batches(), 0);
}

TEST_F(BatchPurgeTest, SchemaChangesLeaveTheOtherPartsWhole) {
  create_table("k.truncated");
  create_table("k.dropped");
  const std::vector<int> batch_ids = leave_batches_unfinished({"k.truncated", "k.dropped", "k.t"});
  // These may time out, because some ranges have no quorum.
  for (const char* text : {"DROP TABLE k.dropped", "ALTER TABLE k.t DROP v"}) {
    std::ignore = execute_query(text);
  }
  EXPECT_FALSE(repair_and_compact());
  restart_stopped_nodes(0s);
  // TRUNCATE is refused until all replicas are up.
  for (int attempt = 1; !execute_query("TRUNCATE k.truncated"); ++attempt) {
    ASSERT_LT(attempt, 1000);
    simulation_.run_for(20ms);
  }
  ASSERT_OK(execute_query("ALTER TABLE k.t ADD v int"));
  simulation_.run_for(30s);
  EXPECT_TRUE(repair_and_compact());
  expect_row_counts(batch_ids, kPartitionCount);
  expect_row_counts(batch_ids, 0, "k.truncated");
  EXPECT_EQ(count_rows("v = 1"), 0);
}

TEST_F(BatchPurgeTest, DroppedKeyspaceLeavesTheOtherOneWhole) {
  create_keyspace("a");
  ASSERT_OK(execute_query(format_batch(0, {"a.t", "k.t"})));
  const std::vector<int> batch_ids = leave_batches_unfinished({"a.t", "k.t"});
  std::ignore = execute_query("DROP KEYSPACE a");
  restart_stopped_nodes();
  expect_row_counts(batch_ids, kPartitionCount);
}

TEST_F(BatchPurgeTest, BatchOfACoordinatorWithAFastClockIsCompletedSoon) {
  for (SimulatedMachine* machine : machines_) machine->set_clock_skew(10h);
  simulation_.run_for(2s);
  const std::vector<int> batch_ids = leave_batches_unfinished({"k.t"}, 1);
  for (SimulatedMachine* machine : machines_) machine->set_clock_skew(0s);
  restart_stopped_nodes();
  expect_row_counts(batch_ids, kPartitionCount);
}

TEST_F(BatchPurgeTest, BatchThatAnEarlierReleasePurgedPastResurrectsNothing) {
  ignore_batches_in_rounds();
  leave_batches_unfinished();
  const std::vector<int> deleted_keys = delete_even_partitions();
  EXPECT_FALSE(repair_and_compact());
  restart_stopped_nodes();
  for (const int key : deleted_keys) EXPECT_EQ(count_rows(fmt::format("p = {}", key)), 0);
  EXPECT_GT(count_discarded_mutations(), 0);
}

TEST_F(BatchPurgeTest, WriteThatWaitedAtAPausedNodePastThePurgeResurrectsNothing) {
  Timestamp timestamp = 0;
  std::vector<int> deleted_keys;
  ASSERT_NO_FATAL_FAILURE(purge_during_pause(timestamp, deleted_keys));
  for (const int key : deleted_keys) {
    machines_[4]->spawn_task([=, this]() -> Task<> {
      Session session;
      Response response;
      const std::string text = fmt::format("INSERT INTO k.t (p, b) VALUES ({}, 0)", key);
      const protocol::QueryRequest request{
          text, {.consistency = ConsistencyLevel::quorum, .default_timestamp = timestamp}};
      std::ignore = co_await nodes_[4]->get_services().query_processor->execute_request(
          session, request, response);
    });
  }
  simulation_.run_for(30s);
  EXPECT_EQ(count_rows("b = 0"), 0);
}

TEST_F(BatchPurgeTest, FirstBatchThatWaitedAtAPausedNodePastThePurgeResurrectsNothing) {
  Timestamp timestamp = 0;
  std::vector<int> deleted_keys;
  ASSERT_NO_FATAL_FAILURE(purge_during_pause(timestamp, deleted_keys));
  for (int count = 0; count < kBatchCount; ++count) {
    machines_[4]->spawn_task([=, this]() -> Task<> {
      Session session;
      Response response;
      const std::string text = format_batch(0);
      const protocol::QueryRequest request{
          text, {.consistency = ConsistencyLevel::quorum, .default_timestamp = timestamp}};
      std::ignore = co_await nodes_[4]->get_services().query_processor->execute_request(
          session, request, response);
    });
  }
  simulation_.run_for(30s);
  EXPECT_EQ(count_rows("b = 0"), 0);
}

// The clocks of nodes 0 and 1 have always been slow, so no round has fenced their writes on them.
// They are a quorum of some buckets of a new batch log.
class SlowClockBatchTest : public BatchPurgeTest {
 protected:
  void SetUp() override {
    for (const int index : {0, 1}) machines_[index]->set_clock_skew(-30 * 24h);
    start_nodes();
    create_keyspace("k");
    ASSERT_OK(execute_query("ALTER TABLE k.t WITH gc_grace_seconds = 864000"));
    simulation_.run_for(10s);
  }
};

TEST_F(SlowClockBatchTest, FirstBatchesAreAppliedWholeOrNotAtAll) {
  for (int batch_id = 1; batch_id < kBatchCount; ++batch_id) {
    EXPECT_FALSE(execute_query(format_batch(batch_id)));
  }
  EXPECT_OK(execute_query(format_batch(kBatchCount), 2));
  simulation_.run_for(30s);
  EXPECT_EQ(count_rows(fmt::format("b < {}", kBatchCount)), 0);
  expect_row_counts({kBatchCount}, kPartitionCount);
}

}  // namespace
}  // namespace widecore::cql
