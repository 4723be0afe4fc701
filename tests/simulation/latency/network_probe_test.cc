// An experiment with a saturated network. Environment variables set its parameters.
#include "client/lookup.h"
#include "runtime/process.h"
#include "simulation/framework/simulated_cluster.h"
#include "support/coroutine_test.h"

namespace widecore { void start_heap_profile(); void write_heap_profile(const char* path); }
namespace widecore::rpc { std::pair<size_t, size_t> probe_unsent_bytes(const IpAddress& address); }
namespace widecore::replication { extern std::map<std::string, double> probe_counts; }
namespace widecore::simulation {
namespace {

double get_parameter(const char* name, double fallback) { return std::getenv(name) ? std::atof(std::getenv(name)) : fallback; }

class NetworkProbe : public testing::Test {
 protected:
  Task<Result<>> load_table() {
    CO_ASSIGN_OR_RETURN(auto connected, co_await client::Session::connect({.hosts = cluster.list_hosts(), .uses_datagrams = get_parameter("UDP", 1) != 0}));
    session = connected.release();
    CO_RETURN_IF_ERROR(co_await session->execute_query(
        "CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', "
        "'replication_factor': 3}"));
    CO_RETURN_IF_ERROR(co_await session->execute_query(
        "CREATE TABLE test.users (id bigint PRIMARY KEY, profile blob)"));
    CO_ASSIGN_OR_RETURN(const client::PreparedStatement insert,
        co_await session->prepare_statement("INSERT INTO test.users (id, profile) VALUES (?, ?)"));
    const std::string profile(get_parameter("BYTES", 1000), 'x');
    for (int64_t id = 0; id < kKeyCount; ++id) {
      const client::IntegerValue key(id);
      const std::array<client::Value, 2> values = {key, Bytes(profile)};
      CO_RETURN_IF_ERROR(co_await session->execute_prepared(insert, values));
    }
    CO_ASSIGN_OR_RETURN(lookup, co_await client::prepare_lookup(*session, {"profile", "test.users", "id"}));
    co_return {};
  }
  Task<> generate_requests() {
    for (MonotonicTime time = get_monotonic_time();;) {
      time += Duration(get_random().draw_below(2e9 / rate));
      co_await sleep_until(time);
      spawn(send_request());
    }
  }
  Task<> send_request() {
    std::deque<client::IntegerValue<int64_t>> ids;
    std::vector<client::Value> keys;
    while (keys.size() < key_count) keys.push_back(ids.emplace_back(get_random().draw_below(kKeyCount)));
    const client::Lookup request{&lookup, keys};
    const MonotonicTime start_time = get_monotonic_time();
    const auto results = co_await client::execute_lookups(*session, {&request, 1}, {.timeout = timeout});
    const auto failure = std::ranges::find_if(results[0], [](const auto& result) { return !result; });
    if (failure == results[0].end()) latencies.push_back(to_seconds(get_monotonic_time() - start_time) * 1e3);
    else ++(failure->error().code == ErrorCode::overloaded ? rejected_count : failed_count);
  }
  double sum_metric(std::string_view name, size_t count) {
    double sum = 0;
    for (size_t node = 0; node < count; ++node) if (!(is_paused && node == node_count - 1)) sum += cluster.read_metric(node, name);
    return sum;
  }
  void run_period(std::string_view name, double seconds) {
    const auto read_counters = [&] {
      return std::array{sum_metric("widecore_coordinator_hedges_total", limited_count), sum_metric("widecore_coordinator_reads_total", limited_count),
        sum_metric("widecore_coordinator_multi_read_parts_total", limited_count), sum_metric("widecore_rpc_sent_frames_total", limited_count),
        sum_metric("widecore_rpc_received_bytes_total", node_count), sum_metric("widecore_coordinator_hedges_total", node_count)};
    };
    const auto before = read_counters();
    latencies.clear(); rejected_count = failed_count = 0; replication::probe_counts.clear();
    simulation.run_for(Duration(int64_t(seconds * 1e9)));
    const auto after = read_counters();
    std::ranges::sort(latencies);
    const auto get_quantile = [&](double share) { return latencies.empty() ? 0 : latencies[latencies.size() * share]; };
    const auto [unsent, largest] = rpc::probe_unsent_bytes(cluster.get_machine(0).get_address());
    fmt::print("{:8} ok={} rej={} fail={} p50={:.1f} p99={:.1f} | limited: hedges={} reads={} parts={} frames={} | timeouts={} rpcMB={:.1f} hedges={} unsent={:.1f}/{:.1f} heap={} |", name, latencies.size(), rejected_count, failed_count,
      get_quantile(0.5), get_quantile(0.99), after[0] - before[0], after[1] - before[1], after[2] - before[2], after[3] - before[3], sum_metric("widecore_rpc_silence_timeouts_total", node_count), (after[4] - before[4]) / 1e6, after[5] - before[5], unsent / 1048576., largest / 1048576., get_allocated_bytes() >> 20);
    for (const auto& [key, count] : replication::probe_counts) fmt::print(" {}={}", key, count);
    fmt::print("\n");
  }

  static constexpr int64_t kKeyCount = 300;
  const size_t node_count = get_parameter("NODES", 3);
  const size_t limited_count = get_parameter("LIMITED", node_count);
  const size_t key_count = get_parameter("KEYS", 1);
  const double rate = get_parameter("RATE", 1000);
  const Duration timeout = int(get_parameter("TIMEOUT", 500)) * 1ms;
  const Settings settings{.core_counts = std::vector<uint32_t>(node_count, get_parameter("CORES", 1)),
                          .storage_memory_percent = 10,
                          .network = {.min_latency = 20us, .max_latency = 60us},
                          .max_disk_latency = 200us,
                          .request_timeout = 2s};
  Simulation simulation{static_cast<uint64_t>(get_parameter("SEED", 1))};
  SimulatedCluster cluster{simulation, settings};
  client::Session* session = nullptr;
  client::PreparedLookup lookup;
  std::vector<double> latencies;
  int rejected_count = 0, failed_count = 0;
  bool is_paused = false;
};

TEST_F(NetworkProbe, Run) {
  cluster.start_all_nodes();
  simulation.run_for(node_count > 3 ? 60s : 3s);
  ASSERT_OK(simulation.run_task(cluster.get_client_machine(), [&] { return load_table(); }));
  cluster.get_client_machine().spawn_task([this] { return generate_requests(); });
  simulation.run_for(2s);
  const double seconds = get_parameter("PERIOD", 2);
  run_period("healthy", seconds);
  if (std::getenv("PROFILE")) start_heap_profile();
  if (get_parameter("PAUSE", 0) == 2) {
    for (size_t node = 0; node < node_count; ++node) cluster.get_machine(node).pause_process();
    simulation.run_for(300ms);
    for (size_t node = 0; node < node_count; ++node) cluster.get_machine(node).resume_process();
  }
  if (get_parameter("PAUSE", 0) == 1) { cluster.get_machine(node_count - 1).pause_process(); is_paused = true; }
  for (size_t node = 0; node < limited_count; ++node) simulation.set_send_bandwidth(cluster.get_machine(node), get_parameter("KBPS", 0) * 1e3);
  for (int index = 0; index < get_parameter("PERIODS", 3); ++index) run_period("limited", seconds);
  if (std::getenv("PROFILE")) write_heap_profile(std::getenv("PROFILE"));
  for (size_t node = 0; node < limited_count; ++node) simulation.set_send_bandwidth(cluster.get_machine(node), 0);
  run_period("restored", 1);
}

}  // namespace
}  // namespace widecore::simulation
