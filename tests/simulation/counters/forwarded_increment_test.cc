#include <fmt/format.h>
#include <gmock/gmock.h>

#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "protocol/request.h"
#include "simulation/framework/direct_request.h"
#include "simulation/framework/simulated_cluster.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

// Clients keep incrementing through one node of five, which forwards the keys that it lacks.
// Planned operations must fail none of those requests.
class ForwardedIncrementTest : public testing::Test {
 protected:
  static constexpr size_t kCoordinator = 4;
  static constexpr int kClientCount = 16;
  static constexpr int kKeyCount = 100;

  void SetUp() override {
    cluster.start_all_nodes();
    wait_for_all_nodes();
    ASSERT_OK(
        execute_query("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
                      "'replication_factor': 3}"));
    ASSERT_OK(execute_query("CREATE TABLE ks.t (k int PRIMARY KEY, total counter)"));
    simulation.run_for(1s);
  }

  void wait_for_all_nodes() {
    const auto is_ready = [&](size_t node) {
      return cluster.has_recovered(node) && cluster.is_up_everywhere(node);
    };
    ASSERT_TRUE(simulation.run_until(
        [&] { return std::ranges::all_of(cluster.list_active_nodes(), is_ready); }, 2min));
  }

  Task<DirectReply> send_query(size_t node, std::string_view text) {
    ByteBuffer frame;
    protocol::append_request_frame(
        frame, 0, protocol::QueryRequest{text, {.consistency = ConsistencyLevel::quorum}});
    return send_direct_request(cluster.get_machine(node).get_address(), std::move(frame), 30s);
  }
  Result<ByteBuffer> execute_query(std::string_view text) {
    return simulation.run_task(cluster.get_client_machine(), [&] { return send_query(0, text); })
        .message;
  }

  // Each request increments `partition_count` partitions.
  Task<> run_client(int partition_count) {
    ++running_client_count;
    while (!is_stopping) {
      std::string text = "BEGIN COUNTER BATCH ";
      for (int index = 0; index < partition_count; ++index) {
        text += fmt::format("UPDATE ks.t SET total += 1 WHERE k = {}; ", next_key++ % kKeyCount);
      }
      text += "APPLY BATCH";
      const DirectReply reply = co_await send_query(kCoordinator, text);
      if (reply.message) {
        expected_total += partition_count;
      } else {
        errors.push_back(reply.message.error().message);
        unknown_outcome_count += reply.message.error().may_be_applied();
      }
    }
    --running_client_count;
  }

  void start_clients(int partition_count = 1) {
    simulation.run_task(cluster.get_client_machine(), [&] {
      for (int index = 0; index < kClientCount; ++index) spawn(run_client(partition_count));
    });
    simulation.run_for(100ms);
  }

  void stop_clients() {
    is_stopping = true;
    ASSERT_TRUE(simulation.run_until([&] { return running_client_count == 0; }, 1min));
  }

  void TearDown() override {
    ASSERT_NO_FATAL_FAILURE(stop_clients());
    EXPECT_THAT(errors, testing::IsEmpty());
    EXPECT_GT(expected_total, 0);
    Result<ByteBuffer> reply = execute_query("SELECT sum(total) FROM ks.t");
    ASSERT_OK(reply);
    const client::ResultSet rows = client::ResultSet::decode(std::move(*reply)).value();
    const int64_t total = client::decode_integer<int64_t>(rows.get_row(0)[0]).value();
    EXPECT_GE(total, expected_total);
    EXPECT_LE(total, expected_total + static_cast<int64_t>(unknown_outcome_count));
  }

  void add_and_drop_columns() {
    for (int index = 0; index < 5; ++index) {
      ASSERT_OK(execute_query(fmt::format("ALTER TABLE ks.t ADD c{} counter", index)));
      simulation.run_for(50ms);
      ASSERT_OK(execute_query(fmt::format("ALTER TABLE ks.t DROP c{}", index)));
      simulation.run_for(50ms);
    }
  }

  Simulation simulation{1};
  const Settings settings{.core_counts = std::vector<uint32_t>(5, 1),
                          .storage_memory_percent = 2,
                          .max_disk_latency = 2ms,
                          .request_timeout = 2s};
  SimulatedCluster cluster{simulation, settings};
  bool is_stopping = false;
  int running_client_count = 0;
  int next_key = 0;
  int64_t expected_total = 0;
  std::vector<std::string> errors;
  size_t unknown_outcome_count = 0;  // Of `errors`.
};

TEST_F(ForwardedIncrementTest, SurvivesPlannedRestarts) {
  start_clients();
  for (const size_t node : {0, 1, 2}) {
    cluster.terminate_node(node);
    ASSERT_TRUE(
        simulation.run_until([&] { return !cluster.get_machine(node).is_running(); }, 1min));
    simulation.run_for(200ms);
    cluster.start_node(node);
    ASSERT_NO_FATAL_FAILURE(wait_for_all_nodes());
  }
}

TEST_F(ForwardedIncrementTest, SurvivesTheFencesOfATopologyChange) {
  start_clients();
  ASSERT_OK(
      execute_query("ALTER KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
                    "'replication_factor': 4}"));
  ASSERT_TRUE(simulation.run_until(
      [&] { return !cluster.get_first_core(0).cluster->get_metadata()->get_topology().transition; },
      1min));
}

TEST_F(ForwardedIncrementTest, AvoidsALeaderBehindABrokenLink) {
  start_clients();
  is_stopping = true;
  ASSERT_TRUE(simulation.run_until([&] { return running_client_count == 0; }, 1min));
  is_stopping = false;
  // Node 0 stays up for the other nodes, so it is never marked down.
  simulation.partition_machines(cluster.get_machine(kCoordinator), cluster.get_machine(0));
  simulation.run_for(500ms);
  start_clients();
  simulation.run_for(8s);
}

// The only replica of a key gets its deltas without a probe.
TEST_F(ForwardedIncrementTest, CoreThatARestartHasRemovedIsUnavailable) {
  ASSERT_OK(
      execute_query("CREATE KEYSPACE single WITH replication = {'class': 'SimpleStrategy', "
                    "'replication_factor': 1}"));
  ASSERT_OK(execute_query("CREATE TABLE single.t (k int PRIMARY KEY, total counter)"));
  auto& machine = cluster.get_machine(0);
  const auto restart_with_cores = [&](uint32_t core_count) {
    machine.kill_process();
    machine.set_core_count(core_count);
    cluster.start_node(0);
  };
  restart_with_cores(2);
  ASSERT_NO_FATAL_FAILURE(wait_for_all_nodes());
  simulation.run_for(5s);
  restart_with_cores(1);
  // The node cannot report its new count.
  for (const size_t node : {1, 2, 3})
    simulation.partition_machines(machine, cluster.get_machine(node));
  simulation.run_for(500ms);
  size_t rejection_count = 0;
  for (int key = 0; key < kKeyCount; ++key) {
    const std::string text = fmt::format("UPDATE single.t SET total += 1 WHERE k = {}", key);
    const DirectReply reply = simulation.run_task(cluster.get_client_machine(),
                                                  [&] { return send_query(kCoordinator, text); });
    if (reply.message || !reply.message.error().message.contains("core 1 was requested")) continue;
    ++rejection_count;
    EXPECT_EQ(reply.message.error().code, ErrorCode::unavailable);
  }
  EXPECT_GT(rejection_count, 0U);
  for (const size_t node : {1, 2, 3}) {
    simulation.unblock_link(machine, cluster.get_machine(node));
    simulation.unblock_link(cluster.get_machine(node), machine);
  }
  ASSERT_NO_FATAL_FAILURE(wait_for_all_nodes());
  start_clients();
}

// The totals that a leader replicates include its shards of the row's other counters.
TEST_F(ForwardedIncrementTest, SurvivesTheDropOfAnIncrementedColumn) {
  for (int index = 0; index < 5; ++index) {
    ASSERT_OK(execute_query(fmt::format("ALTER TABLE ks.t ADD c{} counter", index)));
    if (index == 0) start_clients();
    for (int key = 0; key < kKeyCount; ++key) {
      const std::string text = fmt::format("UPDATE ks.t SET c{} += 1 WHERE k = {}", index, key);
      ASSERT_OK(simulation
                    .run_task(cluster.get_client_machine(),
                              [&] { return send_query(kCoordinator, text); })
                    .message);
    }
    ASSERT_OK(execute_query(fmt::format("ALTER TABLE ks.t DROP c{}", index)));
    simulation.run_for(50ms);
  }
}

TEST_F(ForwardedIncrementTest, SurvivesChangesOfOtherColumns) {
  start_clients();
  add_and_drop_columns();
}

TEST_F(ForwardedIncrementTest, BatchSurvivesChangesOfOtherColumns) {
  start_clients(/*partition_count=*/7);
  add_and_drop_columns();
}

}  // namespace
}  // namespace widecore::simulation
