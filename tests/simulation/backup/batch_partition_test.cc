// The partitions that logged batches write during a backup are saved in states that have existed.
#include <fmt/format.h>

#include "backup/batch_pause.h"
#include "backup/held_batch_scanner.h"
#include "cluster/cluster_service.h"
#include "cql/execution/batch_log.h"
#include "cql/query_processor.h"
#include "model/partition_writer.h"
#include "protocol/request.h"
#include "runtime/unix_time.h"
#include "simulation/backup/cluster_backup_fixture.h"
#include "simulation/framework/direct_request.h"

namespace widecore::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each client has a row in a partition of ks.a and in one of ks.b, which it shares with others. For
// ascending numbers, it sets `plain` in the first row, and then `logged` in both with a batch.
class BatchPartitionTest : public ClusterBackupTest {
 protected:
  static constexpr int kClientCount = 8;
  static constexpr int kKeyCount = 3;

  BatchPartitionTest()
      : ClusterBackupTest(/*node_count=*/4, /*replication_factor=*/3, /*core_count=*/2) {
    settings_.has_fast_purging = false;  // Its margin admits no slow clock.
  }

  void SetUp() override {
    ClusterBackupTest::SetUp();
    for (const std::string_view name : {"a", "b"}) {
      ASSERT_OK(
          send_query(fmt::format("CREATE TABLE ks.{} (k int, c int, plain int, logged int, padding "
                                 "text, PRIMARY KEY (k, c))",
                                 name)));
    }
  }
  // Each partition of ks.a then needs a read view.
  void enlarge_partitions() {
    for (int index = 0; index < 40 * kKeyCount; ++index) {
      ASSERT_OK(
          send_query(fmt::format("INSERT INTO ks.a (k, c, padding) VALUES ({}, {}, '{:20000}')",
                                 index % kKeyCount, -1 - index, "")));
    }
  }

  Task<> send_client_query(int client, std::string text) {
    ByteBuffer frame;
    protocol::append_request_frame(
        frame, 0, protocol::QueryRequest{text, {.consistency = ConsistencyLevel::quorum}});
    const MonotonicTime start_time = get_monotonic_time();
    const simulation::DirectReply reply = co_await simulation::send_direct_request(
        cluster_.get_machine(client % cluster_.get_node_count()).get_address(), std::move(frame),
        30s);
    if (batch_options_.empty()) {
      EXPECT_OK(reply.message) << text;
    }
    max_latency_ = std::max(max_latency_, get_monotonic_time() - start_time);
  }
  Task<> run_client(int client) {
    const std::string first_row = fmt::format("k = {} AND c = {}", client % kKeyCount, client);
    const std::string second_row = fmt::format("k = {} AND c = {}", client / kKeyCount, client);
    for (int number = 1; is_load_running_; ++number) {
      co_await send_client_query(
          client, fmt::format("UPDATE ks.a SET plain = {} WHERE {}", number, first_row));
      co_await send_client_query(
          client, fmt::format("BEGIN BATCH {3} UPDATE ks.a SET logged = {0} WHERE {1}; UPDATE ks.b "
                              "SET logged = {0} WHERE {2}; APPLY BATCH",
                              number, first_row, second_row, batch_options_));
      ++batch_count_;
    }
    --running_client_count_;
  }
  void start_load() {
    is_load_running_ = true;
    running_client_count_ = kClientCount;
    for (int client = 0; client < kClientCount; ++client) {
      cluster_.get_client_machine().spawn_task([this, client] { return run_client(client); });
    }
    wait_for_batches(5 * kClientCount);
    max_latency_ = {};
  }
  void start_pause(Duration duration, Duration window, bool is_strict) {
    cluster_.get_machine(1).spawn_task([this, duration, window, is_strict]() -> Task<> {
      const auto wait_for_end = [&]() -> Task<Result<>> {
        co_await sleep_for(duration);
        co_return Result<>();
      };
      EXPECT_OK(co_await backup::run_with_paused_batches(
          cluster_.get_node(1).get_backup_context(), {"ks"}, window, wait_for_end(), is_strict));
    });
    simulation_.run_for(100ms);
  }
  void wait_for_batches(int count) {
    const int total = batch_count_ + count;
    ASSERT_TRUE(simulation_.run_until([&] { return batch_count_ >= total; }, 1min));
  }
  void stop_load_and_truncate() {
    is_load_running_ = false;
    ASSERT_TRUE(simulation_.run_until([&] { return running_client_count_ == 0; }, 1min));
    execute_queries({"TRUNCATE ks.a", "TRUNCATE ks.b"});
  }
  void back_up_and_restore_under_load() {
    start_load();
    const Result<Json> result = run_command(1, "backup-create", add_location());
    stop_load_and_truncate();
    ASSERT_OK(result);
    ASSERT_OK(run_command(0, "backup-restore", add_location()));
  }

  int select_number(std::string_view table, std::string_view column, int key, int client) {
    const std::vector<std::string> rows = select_rows(fmt::format(
        "SELECT JSON {} FROM ks.{} WHERE k = {} AND c = {}", column, table, key, client));
    return rows.empty() ? 0 : Json::parse(rows[0]).at(column).get<int>();
  }
  void expect_states_that_existed() {
    for (int client = 0; client < kClientCount; ++client) {
      const int logged = select_number("a", "logged", client % kKeyCount, client);
      EXPECT_GT(logged, 0);
      EXPECT_EQ(select_number("b", "logged", client / kKeyCount, client), logged);
      EXPECT_THAT(select_number("a", "plain", client % kKeyCount, client),
                  testing::AnyOf(logged, logged + 1));
    }
  }

  // Stores the record of a batch that deletes all rows of partition 0 of `tables`,
  // and does not apply it.
  void store_unfinished_batch(std::vector<std::string> tables) {
    const CoreServices& services = cluster_.get_first_core(0);
    ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), [&]() -> Task<Result<>> {
      const auto metadata = services.cluster->get_metadata();
      const auto replica_map = metadata->find_replica_map("ks");
      const Bytes key("\0\0\0\0", 4);
      ByteBuffer deletion;
      append_header(deletion);
      EntryWriter writer(deletion);
      writer.append_range_tombstone({}, {get_wall_microseconds(), get_wall_seconds()});
      writer.finish();
      std::vector<cql::TableMutation> mutations;
      for (const std::string& name : tables) {
        const TableSchema* table = metadata->get_schema().find_table("ks", name).get();
        mutations.push_back(
            {table, replica_map.get(), {{table->table_id, compute_token(key), key}, deletion}});
      }
      CO_RETURN_IF_ERROR(co_await services.query_processor->get_batch_log().store_batch(
          mutations, {.consistency = ConsistencyLevel::quorum,
                      .deadline = get_monotonic_time() + 2s,
                      .creation_time = get_wall_seconds()}));
      co_return Result<>();
    }));
  }

  std::string batch_options_;  // If set, requests may fail.
  bool is_load_running_ = false;
  int running_client_count_ = 0;
  int batch_count_ = 0;
  Duration max_latency_{};
};

TEST_F(BatchPartitionTest, BackupUnderLoadHasTheWritesThatPrecededItsBatches) {
  back_up_and_restore_under_load();
  expect_states_that_existed();
  EXPECT_LT(max_latency_, 600ms);
}

TEST_F(BatchPartitionTest, BackupUnderLoadHasLargePartitions) {
  enlarge_partitions();
  back_up_and_restore_under_load();
  expect_states_that_existed();
  EXPECT_THAT(select_rows("SELECT JSON count(padding) AS count FROM ks.a"),
              ElementsAre("{\"count\": 120}"));
}

TEST_F(BatchPartitionTest, BackupUnderLoadEndsWithDistantNodes) {
  for (const size_t source : cluster_.list_active_nodes()) {
    for (const size_t destination : cluster_.list_active_nodes()) {
      if (source == destination) continue;
      simulation_.set_link_delay(cluster_.get_machine(source), cluster_.get_machine(destination),
                                 40ms);
    }
  }
  back_up_and_restore_under_load();
  expect_states_that_existed();
}

TEST_F(BatchPartitionTest, BackupUnderLoadEndsBesideABrokenLink) {
  start_load();
  simulation_.partition_machines(cluster_.get_machine(1), cluster_.get_machine(2));
  const Result<Json> result = run_command(1, "backup-create", add_location());
  simulation_.heal_network();
  stop_load_and_truncate();
  ASSERT_OK(result);
  simulation_.run_for(10s);
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  expect_states_that_existed();
}

TEST_F(BatchPartitionTest, PauseThatExceedsTheTimeoutFailsNoBatch) {
  start_load();
  const auto wait_for_timeouts = []() -> Task<Result<>> {
    co_await sleep_for(10s);
    co_return Result<>();
  };
  ASSERT_OK(simulation_.run_task(cluster_.get_machine(1), [&] {
    return backup::run_with_paused_batches(cluster_.get_node(1).get_backup_context(), {"ks"}, 4s,
                                           wait_for_timeouts());
  }));
  stop_load_and_truncate();
  EXPECT_GT(max_latency_, 900ms);
}

TEST_F(BatchPartitionTest, BackupEndsBesideBatchesWithShortTimeouts) {
  enlarge_partitions();
  start_load();
  batch_options_ = "USING TIMEOUT 10ms";
  const std::string error = get_command_error(1, "backup-create", add_location());
  stop_load_and_truncate();
  ASSERT_EQ(error, "");
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  for (int client = 0; client < kClientCount; ++client) {
    const int logged = select_number("a", "logged", client % kKeyCount, client);
    EXPECT_GT(logged, 0);
    EXPECT_EQ(select_number("b", "logged", client / kKeyCount, client), logged);
    // A refused batch is not applied.
    EXPECT_GE(select_number("a", "plain", client % kKeyCount, client), logged);
  }
}

TEST_F(BatchPartitionTest, StrictPauseRefusesBatchesOnlyInItsFirstWindow) {
  const auto send_batch = [&](int key) {
    return send_query(
        fmt::format("BEGIN BATCH UPDATE ks.a SET logged = 1 WHERE k = {0} AND c = 0; "
                    "UPDATE ks.b SET logged = 1 WHERE k = {0} AND c = 0; APPLY BATCH",
                    key));
  };
  start_pause(10s, 4s, /*is_strict=*/true);
  const Result<ByteBuffer> refusal = send_batch(1);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("was not applied"));
  simulation_.run_for(4s);
  EXPECT_OK(send_batch(2));
  simulation_.run_for(20s);
  EXPECT_THAT(select_rows("SELECT JSON k FROM ks.a"), ElementsAre("{\"k\": 2}"));
}

TEST_F(BatchPartitionTest, PausedBatchesLeaveMemoryForOtherRequests) {
  constexpr int kBatchCount = 1000;
  constexpr int kWriteCount = 100;
  const auto format_batch = [](int key) {
    return fmt::format(
        "BEGIN BATCH UPDATE ks.a SET logged = 1 WHERE k = {0} AND c = 0; UPDATE ks.b "
        "SET logged = 1 WHERE k = {0} AND c = 0; APPLY BATCH",
        key);
  };
  ASSERT_OK(send_query(format_batch(0)));
  start_pause(800ms, 800ms, /*is_strict=*/false);
  int finished_count = 0;
  const auto start_query = [&](std::string text) {
    cluster_.get_client_machine().spawn_task([&, text]() -> Task<> {
      co_await send_client_query(0, text);
      ++finished_count;
    });
  };
  for (int key = 0; key < kBatchCount; ++key) start_query(format_batch(key));
  simulation_.run_for(300ms);
  for (int key = 0; key < kWriteCount; ++key) {
    start_query(fmt::format("UPDATE ks.b SET plain = 1 WHERE k = {} AND c = 0", key));
  }
  simulation_.run_for(300ms);
  EXPECT_EQ(finished_count, kWriteCount);
  EXPECT_LT(max_latency_, 20ms);
  ASSERT_TRUE(
      simulation_.run_until([&] { return finished_count == kBatchCount + kWriteCount; }, 1min));
}

TEST_F(BatchPartitionTest, BackupUnderLoadEndsBesideASlowClock) {
  cluster_.get_machine(2).set_clock_skew(-4s);
  back_up_and_restore_under_load();
  expect_states_that_existed();
}

// The second snapshot has too many batches to read them again in each scan.
TEST_F(BatchPartitionTest, SnapshotsUnderLoadHaveTheWritesThatPrecededTheirBatches) {
  enlarge_partitions();
  start_load();
  for (const size_t node : cluster_.list_active_nodes()) {
    EXPECT_OK(run_command(node, "snapshot", {{"name", "monday"}}));
    wait_for_batches(node == 0 ? 2500 : 20);
  }
  stop_load_and_truncate();
  for (const size_t node : cluster_.list_active_nodes()) {
    ASSERT_OK(run_command(node, "restore", {{"name", "monday"}}));
    if (node != 0) expect_states_that_existed();
  }
  EXPECT_OK(run_command(0, "check-restore"));
}

TEST_F(BatchPartitionTest, ConcurrentSnapshotsUnderLoadEnd) {
  start_load();
  int finished_count = 0;
  for (const size_t node : cluster_.list_active_nodes()) {
    cluster_.get_client_machine().spawn_task([&, node]() -> Task<> {
      EXPECT_OK(co_await call_command(node, "snapshot", {{"name", "monday"}}));
      ++finished_count;
    });
  }
  ASSERT_TRUE(simulation_.run_until([&] { return finished_count == 4; }, 1min));
  stop_load_and_truncate();
  run_on_all_nodes("restore", {{"name", "monday"}});
  expect_states_that_existed();
  EXPECT_LT(max_latency_, 600ms);
}

TEST_F(BatchPartitionTest, UnfinishedBatchIsMergedIntoSmallAndLargePartitions) {
  enlarge_partitions();
  execute_queries({"INSERT INTO ks.b (k, c) VALUES (0, 0)"});
  store_unfinished_batch({"a", "b"});
  ASSERT_OK(run_command(1, "backup-create", add_location()));
  ASSERT_EQ(select_rows("SELECT JSON c FROM ks.b").size(), 1) << "a replay has applied the batch";
  stop_load_and_truncate();
  ASSERT_OK(run_command(0, "backup-restore", add_location()));
  EXPECT_THAT(select_rows("SELECT JSON c FROM ks.a WHERE k = 0"), IsEmpty());
  EXPECT_THAT(select_rows("SELECT JSON c FROM ks.b"), IsEmpty());
  EXPECT_EQ(select_rows("SELECT JSON c FROM ks.a").size(), 80);
}

TEST_F(BatchPartitionTest, RecordThatIsDatedBeforeItsRoundIsFoundAsALateBatch) {
  store_unfinished_batch({"a"});
  backup::BackupContext& context = cluster_.get_node(1).get_backup_context();
  const auto run_step = [&](auto step) {
    ASSERT_OK(simulation_.run_task(cluster_.get_machine(1), step));
  };
  std::optional<backup::HeldBatchScanner> scanner;
  std::vector<bool> late_flags;
  run_step([&]() -> Task<Result<>> {
    backup::BackupHoldKeeper hold(context, 1, 1h, {"ks"});
    CO_RETURN_IF_ERROR(co_await hold.acquire_hold());
    scanner.emplace(context, std::set<std::string>{"ks"}, hold.get_change_count(),
                    [&](const cql::HeldBatch&, bool is_late) -> Task<Result<>> {
                      late_flags.push_back(is_late);
                      co_return Result<>();
                    });
    co_return co_await scanner->scan_new_batches();
  });
  late_flags.clear();
  store_unfinished_batch({"b"});
  simulation_.run_for(4s);
  run_step([&] {
    scanner->begin_round();
    return scanner->scan_new_batches();
  });
  EXPECT_THAT(late_flags, IsEmpty());
  run_step([&] { return scanner->scan_late_batches(); });
  EXPECT_THAT(late_flags, ElementsAre(true));
}

}  // namespace
}  // namespace widecore::server
