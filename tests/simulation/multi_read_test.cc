#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <ranges>

#include "client/connector.h"
#include "client/lookup.h"
#include "cluster/cluster_service.h"
#include "cql/statement_runner.h"
#include "simulation/framework/simulated_cluster.h"
#include "simulation/framework/statements.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

// IN queries through node 0 of a cluster in which it is a replica of only some keys.
namespace widecore::simulation {
namespace {

using testing::IsEmpty;

constexpr size_t kNodeCount = 7;
constexpr int kKeyCount = 100;
constexpr std::string_view kParts = "widecore_coordinator_multi_read_parts_total";
constexpr std::string_view kSingleKeys = "widecore_coordinator_multi_read_single_keys_total";
constexpr std::string_view kReads = "widecore_coordinator_reads_total";

using Versions = std::map<int, int>;  // By key.

Versions make_versions(int version) {
  Versions versions;
  for (int key = 0; key < kKeyCount; ++key) versions[key] = version;
  return versions;
}

class MultiReadTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(60s);
    connection = simulation.run_task(client, [&]() -> Task<std::shared_ptr<client::Connection>> {
      const auto connector = (co_await client::Connector::create({})).value();
      co_return (co_await connector->open_connection({cluster.get_machine(0).get_address(), 9042}))
          .value();
    });
    ASSERT_OK(
        execute_query("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
                      "'replication_factor': 3}"));
    ASSERT_OK(execute_query(
        "CREATE TABLE ks.t (k int, c int, version int, padding text, PRIMARY KEY (k, c))"));
    simulation.run_for(1s);
    write_all_keys(1);
    // These open the connections, and the last ones also fill the caches.
    for (int count = 0; count < 300; ++count) ASSERT_OK(select_all_keys());
    simulation.run_for(1s);
  }

  Result<client::ResultSet> execute_query(const std::string& text) {
    ByteBuffer frame;
    protocol::append_request_frame(
        frame, 0,
        protocol::QueryRequest{text, {.consistency = ConsistencyLevel::quorum, .page_size = 5000}});
    const Duration start_time = simulation.get_elapsed_time();
    Result<client::Response> response =
        simulation.run_task(client, [&] { return connection->call(frame, kNoDeadline); });
    last_latency = simulation.get_elapsed_time() - start_time;
    if (!response) return std::unexpected(response.error());
    return client::ResultSet::decode(std::move(response->message));
  }
  void write_all_keys(int version) {
    for (int key = 0; key < kKeyCount; ++key) {
      ASSERT_OK(execute_query(
          fmt::format("INSERT INTO ks.t (k, c, version) VALUES ({}, 0, {})", key, version)));
    }
  }
  // Lists some absent keys too. Expects a single page.
  Result<Versions> select_all_keys(std::string_view clauses = "") {
    ASSIGN_OR_RETURN(
        const client::ResultSet rows,
        execute_query(fmt::format("SELECT k, version FROM ks.t WHERE k IN ({}) {}",
                                  fmt::join(std::views::iota(0, listed_count), ", "), clauses)));
    EXPECT_THAT(rows.get_paging_state(), IsEmpty());
    Versions versions;
    for (size_t index = 0; index < rows.get_row_count(); ++index) {
      const std::span<const client::Value> row = rows.get_row(index);
      versions[*client::decode_integer<int32_t>(row[0])] = *client::decode_integer<int32_t>(row[1]);
    }
    last_row_count = rows.get_row_count();
    return versions;
  }
  // Sums a metric over all nodes, which must be running.
  double sum_metric(std::string_view name) {
    double sum = 0;
    for (size_t node = 0; node < kNodeCount; ++node) sum += cluster.read_metric(node, name);
    return sum;
  }
  // The indexes of the nodes that hold `key`.
  std::vector<size_t> list_replicas(int key) {
    const auto metadata = cluster.get_first_core(0).cluster->get_metadata();
    const std::span<const NodeId> ids =
        metadata->find_replica_map("ks")->get_replicas(compute_token(encode_integer(key)));
    std::vector<size_t> nodes;
    for (size_t node = 0; node < kNodeCount; ++node) {
      const auto is_node = [&](NodeId id) {
        return cluster.is_same_node(metadata->get_node(id), node);
      };
      if (std::ranges::any_of(ids, is_node)) nodes.push_back(node);
    }
    return nodes;
  }
  // The replicas of some key that node 0 does not hold.
  std::vector<size_t> list_remote_replicas() {
    int key = 0;
    while (std::ranges::count(list_replicas(key), 0) != 0) ++key;
    return list_replicas(key);
  }
  void set_network_delay(Duration delay) {
    for (size_t source = 0; source < kNodeCount; ++source) {
      for (size_t target = 0; target < kNodeCount; ++target) {
        if (source == target) continue;
        simulation.set_link_delay(cluster.get_machine(source), cluster.get_machine(target), delay);
      }
    }
  }

  Simulation simulation{1};
  const Settings settings{.core_counts = {2, 2, 1, 3, 2, 1, 2},
                          .replication_factor = 3,
                          .storage_memory_percent = 10,
                          .network = {.min_latency = 20us, .max_latency = 40us},
                          .max_disk_latency = 100us,
                          .request_timeout = 2s};
  SimulatedCluster cluster{simulation, settings};
  SimulatedMachine& client = cluster.get_client_machine();
  std::shared_ptr<client::Connection> connection;
  int listed_count = kKeyCount + 10;
  Duration last_latency{};
  size_t last_row_count = 0;
};

TEST_F(MultiReadTest, ReadsEachKeyOnceThroughFewNodes) {
  const double part_count = sum_metric(kParts);
  const double single_key_count = sum_metric(kSingleKeys);
  const double read_count = sum_metric(kReads);
  EXPECT_EQ(select_all_keys().value(), make_versions(1));
  // Any four of the six other nodes hold all keys.
  EXPECT_THAT(sum_metric(kParts) - part_count, testing::AllOf(testing::Ge(1), testing::Le(4)));
  EXPECT_EQ(sum_metric(kSingleKeys), single_key_count);
  EXPECT_EQ(sum_metric(kReads) - read_count, listed_count);
}

TEST_F(MultiReadTest, FrozenNodeDelaysOnlyTheFirstReads) {
  for (size_t node = 1; node < kNodeCount; ++node) {
    cluster.get_machine(node).pause_process();
    Duration total_latency{};
    for (int count = 0; count < 100; ++count) {
      ASSERT_EQ(select_all_keys().value(), make_versions(1));
      EXPECT_LT(last_latency, 10ms) << "node " << node << ", read " << count;
      total_latency += last_latency;
    }
    EXPECT_LT(total_latency / 100, 1500us) << "node " << node;
    cluster.get_machine(node).resume_process();
    simulation.run_for(2s);
  }
}

TEST_F(MultiReadTest, ReplicaThatMissedWritesCausesNoStaleRead) {
  for (size_t node = 1; node < kNodeCount; ++node) {
    const int version = static_cast<int>(node) + 1;
    cluster.get_machine(node).kill_process();
    EXPECT_EQ(select_all_keys().value(), make_versions(version - 1));
    write_all_keys(version);
    cluster.start_node(node);
    while (!cluster.has_recovered(node)) {
      ASSERT_EQ(select_all_keys().value(), make_versions(version));
      simulation.run_for(20ms);
    }
    EXPECT_EQ(select_all_keys().value(), make_versions(version));
    simulation.run_for(5s);
  }
}

TEST_F(MultiReadTest, KeyWithoutAQuorumFailsTheQuery) {
  const std::vector<size_t> replicas = list_remote_replicas();
  for (const size_t index : {0, 1}) cluster.get_machine(replicas[index]).pause_process();
  const Result<Versions> late = select_all_keys("USING TIMEOUT 20ms");
  ASSERT_EQ(get_error_code(late), ErrorCode::timeout);
  EXPECT_LT(last_latency, 21ms);
  for (const size_t index : {0, 1}) cluster.get_machine(replicas[index]).kill_process();
  simulation.run_for(10s);
  EXPECT_EQ(get_error_code(select_all_keys()), ErrorCode::unavailable);
}

TEST_F(MultiReadTest, ShortTimeoutGivesOnePageOrATimeout) {
  listed_count = 600;  // Three waves, between which a page could end.
  set_network_delay(500us);
  int timeout_count = 0;
  int success_count = 0;
  for (Duration timeout = 500us; timeout < 40ms; timeout += 500us) {
    const Result<Versions> versions =
        select_all_keys(fmt::format("USING TIMEOUT {}us", timeout / 1us));
    EXPECT_LT(last_latency, timeout + 500us);
    if (versions) {
      EXPECT_EQ(*versions, make_versions(1));
    } else {
      EXPECT_EQ(versions.error().code, ErrorCode::timeout);
    }
    ++(versions ? success_count : timeout_count);
  }
  EXPECT_GT(timeout_count, 0);
  EXPECT_GT(success_count, 0);
}

TEST_F(MultiReadTest, ExplicitTimeoutOfALookupCountsFromItsArrival) {
  for (size_t node = 1; node < kNodeCount; ++node) cluster.get_machine(node).pause_process();
  for (const std::string_view restriction : {"k = 1", "k IN (1, 2, 3)"}) {
    const std::string text =
        fmt::format("SELECT k FROM ks.t WHERE {} USING TIMEOUT 40ms", restriction);
    const protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
    cql::Session session;
    cql::Response response;
    const Duration start_time = simulation.get_elapsed_time();
    const Result<> status = simulation.run_task(cluster.get_machine(0), [&] {
      const MonotonicTime arrival_time = get_monotonic_time() - 30ms;
      return cluster.get_first_core(0).query_processor->execute_request(
          session, request, response, {{arrival_time, arrival_time}});
    });
    EXPECT_EQ(get_error_code(status), ErrorCode::timeout) << restriction;
    EXPECT_THAT(simulation.get_elapsed_time() - start_time,
                testing::AllOf(testing::Gt(9ms), testing::Lt(11ms)))
        << restriction;
  }
}

TEST_F(MultiReadTest, DeadlineOfALookupEndsItsWaitForNewMetadata) {
  const protocol::QueryRequest request{"SELECT k FROM ks.t WHERE k IN (1, 2, 3) USING TIMEOUT 5ms",
                                       {.consistency = ConsistencyLevel::quorum}};
  const server::CoreServices& services = cluster.get_first_core(0);
  cql::StatementRunner runner(*services.cluster, *services.query_processor);
  const Duration start_time = simulation.get_elapsed_time();
  const Result<> status = simulation.run_task(cluster.get_machine(0), [&]() -> Task<Result<>> {
    const cql::ArrivalInterval arrival{get_monotonic_time(), get_monotonic_time()};
    cql::Session session;
    cql::Response response;
    EXPECT_OK(
        co_await services.query_processor->execute_request(session, request, response, {arrival}));
    // As if a replica had refused that execution, because of metadata that this node never gets.
    Error refusal(ErrorCode::stale_metadata, "the table has changed");
    refusal.retry_action = RetryAction::replan;
    co_return co_await runner.replan_request(
        session, request, {refusal, services.cluster->get_metadata()->get_epoch(), arrival},
        response);
  });
  EXPECT_EQ(get_error_code(status), ErrorCode::timeout);
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 6ms);
}

// The first exceeds the memory that is reserved for it, and the second also its byte limit.
TEST_F(MultiReadTest, OnlyUnexpectedlyLargePartitionsAreReadAgain) {
  const std::string padding(10'000, 'p');
  for (const auto [key, row_count] : {std::pair(17, 5), std::pair(60, 15)}) {
    for (int row = 1; row <= row_count; ++row) {
      ASSERT_OK(execute_query(
          fmt::format("INSERT INTO ks.t (k, c, version, padding) VALUES ({}, {}, 1, '{}')", key,
                      row, padding)));
    }
  }
  simulation.run_for(1s);
  const double read_count = sum_metric(kReads);
  EXPECT_EQ(select_all_keys().value(), make_versions(1));
  EXPECT_EQ(last_row_count, kKeyCount + 20);
  EXPECT_EQ(sum_metric(kReads) - read_count, listed_count + 2);
}

TEST_F(MultiReadTest, PartialResultHasAllKeysWithAQuorumWithinTheTimeout) {
  const std::vector<size_t> replicas = list_remote_replicas();
  Versions expected = make_versions(1);
  std::erase_if(expected, [&](const auto& entry) {
    const std::vector<size_t> nodes = list_replicas(entry.first);
    return std::ranges::count(nodes, replicas[0]) != 0 &&
           std::ranges::count(nodes, replicas[1]) != 0;
  });
  for (const size_t index : {0, 1}) cluster.get_machine(replicas[index]).pause_process();
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(select_all_keys("USING TIMEOUT 10ms ALLOW PARTIAL RESULTS").value(), expected);
    EXPECT_LT(last_latency, 10500us);
  }
}

TEST_F(MultiReadTest, LateKeyOmitsNoLargePartition) {
  constexpr size_t kAddedRowCount = 60;
  const std::vector<size_t> late_nodes = list_remote_replicas();
  int late_key = 0;
  while (list_replicas(late_key) != late_nodes) ++late_key;
  int large_key = 0;
  const auto is_healthy = [&](int key) {
    const std::vector<size_t> nodes = list_replicas(key);
    return std::ranges::find_first_of(nodes, late_nodes) == nodes.end();
  };
  while (!is_healthy(large_key)) ++large_key;
  const std::string padding(10'000, 'p');
  for (size_t row = 0; row < kAddedRowCount; ++row) {
    ASSERT_OK(execute_query(fmt::format("INSERT INTO ks.t (k, c, padding) VALUES ({}, {}, '{}')",
                                        large_key, row, padding)));
  }
  for (const size_t node : late_nodes) cluster.get_machine(node).pause_process();
  for (int count = 0; count < 5; ++count) {
    const Result<client::ResultSet> rows = execute_query(fmt::format(
        "SELECT c FROM ks.t WHERE k IN ({}, {}) USING TIMEOUT 100ms ALLOW PARTIAL RESULTS",
        large_key, late_key));
    ASSERT_OK(rows);
    EXPECT_EQ(rows->get_row_count(), kAddedRowCount);
    EXPECT_GT(last_latency, 90ms);
  }
}

// After the slow reads, twice the tail latency exceeds the timeout of the last read.
TEST_F(MultiReadTest, ReadIsHedgedWithinItsTimeoutAfterSlowReads) {
  int key = 0;
  while (std::ranges::count(list_replicas(key), 0) != 0) ++key;
  // Without the clause, the key is forwarded as a single read, and otherwise in a part.
  for (const std::string_view clause : {"", "ALLOW PARTIAL RESULTS"}) {
    for (const size_t node : list_replicas(key)) {
      SCOPED_TRACE(fmt::format("clause='{}' paused_node={}", clause, node));
      const auto select_key = [&](std::string_view timeout) {
        return execute_query(fmt::format("SELECT k FROM ks.t WHERE k = {} USING TIMEOUT {} {}", key,
                                         timeout, clause));
      };
      for (int count = 0; count < 300; ++count) ASSERT_OK(select_key("2s"));
      set_network_delay(25ms);
      for (int count = 0; count < 40; ++count) ASSERT_OK(select_key("2s"));
      set_network_delay(0ms);
      simulation.run_for(60ms);
      cluster.get_machine(node).pause_process();
      const Result<client::ResultSet> rows = select_key("40ms");
      EXPECT_TRUE(rows && rows->get_row_count() == 1);
      cluster.get_machine(node).resume_process();
      simulation.run_for(5s);
    }
  }
}

// The timeouts end before, between and after the reads of the large partition.
TEST_F(MultiReadTest, PartialResultHasNoPartOfAPartition) {
  const std::string padding(10'000, 'p');
  size_t added_row_count = 0;
  // Only the first size can be read again in one step.
  for (const size_t row_count : {60, 120}) {
    while (added_row_count < row_count) {
      ASSERT_OK(execute_query(
          fmt::format("INSERT INTO ks.t (k, c, version, padding) VALUES (17, {}, 1, '{}')",
                      ++added_row_count, padding)));
    }
    set_network_delay(500us);
    std::set<bool> outcomes;
    for (Duration timeout = 1ms; timeout < 40ms; timeout += 500us) {
      const Versions versions =
          select_all_keys(fmt::format("USING TIMEOUT {}us ALLOW PARTIAL RESULTS", timeout / 1us))
              .value();
      EXPECT_EQ(last_row_count, versions.size() + (versions.contains(17) ? row_count : 0));
      outcomes.insert(versions.contains(17));
    }
    EXPECT_EQ(outcomes.size(), 2) << "row_count=" << row_count;
  }
}

TEST_F(MultiReadTest, ClientLookupHasRowsOrAnErrorForEachKey) {
  // The session is abandoned with the client process.
  client::Session& session =
      *simulation.run_task(client, [&] { return client::Session::connect({.hosts = {"node0"}}); })
           .value()
           .release();
  const auto prepare_lookup = [&](const client::LookupQuery& query) {
    return simulation.run_task(client, [&] { return client::prepare_lookup(session, query); });
  };
  EXPECT_EQ(get_error_code(prepare_lookup({"version", "ks.t", "c", "AND k = 1"})),
            ErrorCode::invalid_argument);
  const client::PreparedLookup statement =
      prepare_lookup({"c, version", "ks.t", "k", "AND c <= ?"}).value();
  for (const int row : {1, 2}) {
    ASSERT_OK(
        execute_query(fmt::format("INSERT INTO ks.t (k, c, version) VALUES (7, {}, 1)", row)));
  }
  std::vector<int> numbers = {7};
  for (int key = listed_count - 1; key >= 0; --key) numbers.push_back(key);
  const std::vector<client::IntegerValue<int32_t>> encoded(numbers.begin(), numbers.end());
  const std::vector<client::Value> keys(encoded.begin(), encoded.end());
  const client::IntegerValue<int32_t> max_row(1);
  const client::Value values[] = {max_row};
  const client::Lookup lookups[] = {{&statement, keys, values},
                                    {&statement, std::span(keys).first(1), values},
                                    {&statement, {}, values}};
  const auto expect_results = [&](const std::function<bool(int)>& is_lost) {
    const Duration start_time = simulation.get_elapsed_time();
    const auto results = simulation.run_task(
        client, [&] { return client::execute_lookups(session, lookups, {.timeout = 50ms}); });
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 51ms);
    for (size_t lookup = 0; lookup < std::size(lookups); ++lookup) {
      ASSERT_EQ(results[lookup].size(), lookups[lookup].keys.size());
      for (size_t index = 0; index < results[lookup].size(); ++index) {
        const int key = numbers[index];
        const Result<client::PartitionRows>& rows = results[lookup][index];
        ASSERT_EQ(rows.has_value(), !is_lost(key)) << "key " << key;
        if (!rows) continue;
        ASSERT_EQ(rows->get_row_count(), key == 7 ? 2 : key < kKeyCount ? 1 : 0) << "key " << key;
        for (size_t row = 0; row < rows->get_row_count(); ++row) {
          EXPECT_EQ(client::decode_integer<int32_t>(rows->get_row(row)[0]), row);
        }
      }
    }
  };
  expect_results([](int) { return false; });
  const std::vector<size_t> replicas = list_remote_replicas();
  for (const size_t index : {0, 1}) cluster.get_machine(replicas[index]).kill_process();
  simulation.run_for(10s);
  expect_results([&](int key) {
    const std::vector<size_t> nodes = list_replicas(key);
    return std::ranges::count(nodes, replicas[0]) != 0 &&
           std::ranges::count(nodes, replicas[1]) != 0;
  });
}

TEST_F(MultiReadTest, SucceedsThroughoutAJoin) {
  const size_t node = cluster.add_node(std::nullopt);
  const auto is_moving = [&] {
    return cluster.get_first_core(0).cluster->get_metadata()->get_topology().transition.has_value();
  };
  ASSERT_TRUE(simulation.run_until(is_moving, 1min));
  while (is_moving() || !cluster.is_serving(node)) {
    ASSERT_EQ(select_all_keys().value(), make_versions(1));
    simulation.run_for(5ms);
  }
  EXPECT_EQ(select_all_keys().value(), make_versions(1));
}

}  // namespace
}  // namespace widecore::simulation
