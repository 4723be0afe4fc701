#pragma once

#include <cmath>

#include "base/histogram.h"
#include "client/session.h"
#include "simulation/framework/test_cluster.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

// Open-loop lookups of widecore clients on three nodes whose caches hold only the hot keys that
// they prefer. All times are virtual.
namespace widecore::simulation {

inline constexpr size_t kNodeCount = 3;
inline constexpr size_t kFaultyNode = 2;
inline constexpr size_t kSessionCount = 3;
inline constexpr int64_t kKeyCount = 9000;
inline constexpr int64_t kHotKeyCount = 1500;
inline constexpr double kHotFraction = 0.7;
inline constexpr Duration kLateLatency = 2ms;

struct Period {
  double get_late_share() const { return static_cast<double>(late_count) / read_count; }
  double get_disk_reads_per_read() const { return disk_read_count / read_count; }
  // The random share of hot keys in a sample does not affect this ratio.
  double get_disk_reads_per_cold_read() const { return disk_read_count / cold_read_count; }

  int read_count = 0;
  // Reads of keys that are not hot.
  int cold_read_count = 0;
  int late_count = 0;
  int failure_count = 0;
  Duration max_latency{};
  double disk_read_count = 0;
  // Requests that the servers executed, beyond one for each request of the application. Those that
  // are queued or shed lower it.
  double client_hedge_count = 0;
  double server_hedge_count = 0;
  // Reads whose coordinator was not the preferred replica, and missed its cache.
  double remote_read_count = 0;
  std::array<double, kNodeCount> coordinated_read_counts{};
};

class LookupFixture : public testing::Test {
 protected:
  explicit LookupFixture(Duration cost = 1us, uint64_t seed = 1)
      : task_cost(cost), simulation(seed) {}

  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    ASSERT_OK(simulation.run_task(cluster.get_client_machine(), [&] { return load_table(); }));
    simulation.run_for(1s);
    for (size_t node = 0; node < kNodeCount; ++node) {
      ASSERT_OK(cluster.run_on_stores(node, &storage::Store::compact_sstables));
    }
    cluster.get_client_machine().spawn_task([this] { return generate_requests(); });
    run_period(1500ms);
    healthy = run_period(500ms);
    ASSERT_LT(healthy.get_late_share(), 0.002);
  }

  Task<Result<>> load_table() {
    options.hosts = cluster.list_hosts();
    for (client::Session*& session : sessions) {
      CO_ASSIGN_OR_RETURN(auto connected, co_await client::Session::connect(options));
      session = connected.release();
    }
    client::Session& session = *sessions[0];
    CO_RETURN_IF_ERROR(co_await session.execute_query(
        "CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', "
        "'replication_factor': 3}"));
    CO_RETURN_IF_ERROR(co_await session.execute_query(
        "CREATE TABLE test.users (id bigint PRIMARY KEY, profile blob, visit bigint)"));
    CO_ASSIGN_OR_RETURN(
        select, co_await session.prepare_statement("SELECT profile FROM test.users WHERE id = ?"));
    CO_ASSIGN_OR_RETURN(
        update, co_await session.prepare_statement("UPDATE test.users SET visit = 1 WHERE id = ?"));
    co_return co_await insert_profiles();
  }

  Task<Result<>> insert_profiles() {
    client::Session& session = *sessions[0];
    CO_ASSIGN_OR_RETURN(
        const client::PreparedStatement insert,
        co_await session.prepare_statement("INSERT INTO test.users (id, profile) VALUES (?, ?)"));
    int64_t next_key = 0;
    const auto insert_rows = [&]() -> Task<> {
      while (next_key < kKeyCount) {
        const client::IntegerValue key(next_key++);
        std::array<uint64_t, 256> profile{};
        std::ranges::generate(profile, std::ref(get_random()));
        const std::array<client::Value, 2> values = {
            key, Bytes(reinterpret_cast<const char*>(profile.data()), sizeof(profile))};
        EXPECT_OK(co_await session.execute_prepared(insert, values));
      }
    };
    WaitGroup writers;
    for (int count = 0; count < 32; ++count) writers.spawn(insert_rows());
    co_await writers.wait();
    co_return {};
  }

  static double draw_fraction() { return static_cast<double>(get_random()() >> 11) * 0x1p-53; }

  Task<> generate_requests() {
    for (MonotonicTime time = get_monotonic_time();;) {
      time += Duration(std::llround(-std::log1p(-draw_fraction()) * 1e9 / requests_per_second));
      co_await sleep_until(time);
      spawn(send_request());
    }
  }

  // A request counts in the period in which it ends.
  Task<> send_request() {
    const bool is_write = draw_fraction() < write_fraction;
    const bool is_hot = !is_write && draw_fraction() < kHotFraction;
    const auto id =
        static_cast<int64_t>(get_random().draw_below(is_hot ? kHotKeyCount : kKeyCount));
    const client::IntegerValue key(id);
    const std::array<client::Value, 1> values = {key};
    client::Session& session = *sessions[get_random().draw_below(kSessionCount)];
    const MonotonicTime start_time = get_monotonic_time();
    ++sent_count;
    const Result<client::ResultSet> result = co_await session.execute_prepared(
        is_write ? update : select, values, {.is_idempotent = true});
    if (is_write) co_return;
    const Duration latency = get_monotonic_time() - start_time;
    ++current.read_count;
    current.cold_read_count += id >= kHotKeyCount;
    current.failure_count += !result;
    current.late_count += !result || latency > kLateLatency;
    current.max_latency = std::max(current.max_latency, latency);
    if (result) EXPECT_EQ(result->get_row_count(), 1);
  }

  // Adds the counters of the nodes that respond, times `sign`.
  void add_counters(Period& period, int sign) {
    period.client_hedge_count -= sign * sent_count;
    for (size_t node = 0; node < kNodeCount; ++node) {
      if (node == kFaultyNode && is_faulty_node_stopped) continue;
      const auto read_counter = [&](std::string_view name, const MetricLabels& labels = {}) {
        return sign * cluster.read_metric(node, name, labels);
      };
      period.disk_read_count += read_counter("widecore_sstable_disk_reads_total");
      period.client_hedge_count += read_counter("widecore_coordinator_requests_total");
      period.server_hedge_count += read_counter("widecore_coordinator_hedges_total");
      period.remote_read_count +=
          read_counter("widecore_coordinator_reads_total", {{"protocol", "tracked_remote"}});
      period.coordinated_read_counts[node] += read_counter("widecore_coordinator_reads_total");
    }
  }

  Period run_period(Duration duration) {
    current = {};
    add_counters(current, -1);
    simulation.run_for(duration);
    add_counters(current, 1);
    fmt::print(
        "{} ms: {} reads, {} late, {} failed, max {} us; {:.3f} disk reads per read; hedges {} by "
        "clients, {} by servers; {} remote; by node {} {} {}\n",
        duration / 1ms, current.read_count, current.late_count, current.failure_count,
        current.max_latency / 1us, current.get_disk_reads_per_read(), current.client_hedge_count,
        current.server_hedge_count, current.remote_read_count, current.coordinated_read_counts[0],
        current.coordinated_read_counts[1], current.coordinated_read_counts[2]);
    return current;
  }

  DiskOptions& get_disk(size_t node) { return cluster.get_machine(node).get_disk().get_options(); }
  std::shared_ptr<SimulatedDevice> share_device(double operations_per_second) {
    auto device = std::make_shared<SimulatedDevice>(SimulatedDevice{operations_per_second, 1e9});
    for (size_t node = 0; node < kNodeCount; ++node) get_disk(node).device = device;
    return device;
  }

  const Duration task_cost;
  const Settings settings{.core_counts = std::vector<uint32_t>(kNodeCount, 1),
                          .storage_memory_percent = 10,
                          .network = {.min_latency = 20us, .max_latency = 60us},
                          .max_disk_latency = 200us,
                          .task_cost = task_cost,
                          .request_timeout = 2s};
  Simulation simulation;
  TestCluster cluster{simulation, settings};
  client::SessionOptions options{.connections_per_core = 16};
  std::array<client::Session*, kSessionCount> sessions{};
  client::PreparedStatement select;
  client::PreparedStatement update;
  double requests_per_second = 8000;
  double write_fraction = 0.05;
  int sent_count = 0;
  bool is_faulty_node_stopped = false;
  Period current;
  Period healthy;
};

}  // namespace widecore::simulation
