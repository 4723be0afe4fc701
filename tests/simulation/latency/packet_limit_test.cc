// Open-loop lookups and writes on a network that limits packets, and on networks that only look
// slow. See journal/design/network-batching.md.
#include "client/session.h"
#include "simulation/fixtures/lookup_fixture.h"
#include "simulation/framework/simulated_cluster.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

constexpr size_t kClusterSize = 3;
constexpr int64_t kUserCount = 2000;
constexpr double kRatePerNode = 2344;
constexpr double kWriteFraction = 0.1;
constexpr std::string_view kPacedSends = "widecore_rpc_paced_sends_total";

struct TrafficPeriod {
  Duration get_read_latency(double quantile) const {
    return read_latencies[static_cast<size_t>(quantile * (read_latencies.size() - 1))];
  }

  std::vector<Duration> read_latencies;
  int operation_count = 0;
  int failure_count = 0;
  // These are per operation. The packets are those that the nodes send.
  double packets = 0;
  double paced_sends = 0;
  double hedges = 0;
  double datagram_requests = 0;
};

class PacketLimitTest : public testing::Test {
 protected:
  void start_traffic(bool prefers_one_replica = true) {
    cluster.start_all_nodes();
    simulation.run_for(60s);
    ASSERT_OK(simulation.run_task(cluster.get_client_machine(),
                                  [&] { return load_table(prefers_one_replica); }));
    cluster.get_client_machine().spawn_task([this] { return generate_requests(); });
    simulation.run_for(1s);
  }

  // 0 removes the limit.
  void limit_packets(double packets_per_operation) {
    for (size_t node = 0; node < kClusterSize; ++node) {
      simulation.set_send_packet_rate(cluster.get_machine(node),
                                      packets_per_operation * kRatePerNode);
    }
  }

  void delay_links(size_t source, Duration delay) {
    for (size_t node = 0; node < kClusterSize; ++node) {
      simulation.set_link_delay(cluster.get_machine(source), cluster.get_machine(node), delay);
    }
  }

  TrafficPeriod run_period(Duration duration) {
    period_ = {};
    const std::array<double, 4> before = read_counters();
    simulation.run_for(duration);
    TrafficPeriod period = std::exchange(period_, {});
    const std::array<double, 4> after = read_counters();
    const auto get_ratio = [&](size_t index) {
      return (after[index] - before[index]) / period.operation_count;
    };
    period.packets = get_ratio(0);
    period.paced_sends = get_ratio(1);
    period.hedges = get_ratio(2);
    period.datagram_requests = get_ratio(3);
    std::ranges::sort(period.read_latencies);
    fmt::print(
        "{} operations, {} failed; reads {} and {} us; each: {:.2f} packets, {:.2f} paced, "
        "{:.3f} hedges, {:.2f} datagram requests\n",
        period.operation_count, period.failure_count, to_microseconds(period.get_read_latency(0.5)),
        to_microseconds(period.get_read_latency(0.99)), period.packets, period.paced_sends,
        period.hedges, period.datagram_requests);
    return period;
  }

  double sum_metric(std::string_view name) {
    double sum = 0;
    for (size_t node = 0; node < kClusterSize; ++node) sum += cluster.read_metric(node, name);
    return sum;
  }

  size_t session_count = 24;
  const Settings settings{.core_counts = std::vector<uint32_t>(kClusterSize, 1),
                          .storage_memory_percent = 50,
                          .network = {.min_latency = 20us, .max_latency = 60us},
                          .max_disk_latency = 200us,
                          .request_timeout = 2s};
  Simulation simulation{1};
  SimulatedCluster cluster{simulation, settings};

 private:
  std::array<double, 4> read_counters() {
    uint64_t packet_count = 0;
    for (size_t node = 0; node < kClusterSize; ++node)
      packet_count += simulation.get_sent_packet_count(cluster.get_machine(node));
    return {static_cast<double>(packet_count), sum_metric(kPacedSends),
            sum_metric("widecore_coordinator_hedges_total"),
            sum_metric("widecore_cql_datagram_requests_total")};
  }

  Task<Result<>> load_table(bool prefers_one_replica) {
    const client::SessionOptions options{.hosts = cluster.list_hosts(),
                                         .prefers_one_replica = prefers_one_replica};
    while (sessions_.size() < session_count) {
      CO_ASSIGN_OR_RETURN(auto connected, co_await client::Session::connect(options));
      sessions_.push_back(connected.release());
      CO_RETURN_IF_ERROR(co_await sessions_.back()->execute_query(
          "CREATE KEYSPACE IF NOT EXISTS test WITH replication = {'class': 'SimpleStrategy', "
          "'replication_factor': 3}"));
    }
    client::Session& session = *sessions_[0];
    CO_RETURN_IF_ERROR(co_await session.execute_query(
        "CREATE TABLE test.users (id bigint PRIMARY KEY, profile blob)"));
    CO_ASSIGN_OR_RETURN(insert_, co_await session.prepare_statement(
                                     "INSERT INTO test.users (id, profile) VALUES (?, ?)"));
    CO_ASSIGN_OR_RETURN(
        select_, co_await session.prepare_statement("SELECT profile FROM test.users WHERE id = ?"));
    for (int64_t id = 0; id < kUserCount; ++id) co_await send_request(id, /*is_write=*/true);
    co_return {};
  }

  Task<> generate_requests() {
    constexpr auto kMaxGapNanoseconds = static_cast<uint64_t>(2e9 / kRatePerNode / kClusterSize);
    for (MonotonicTime time = get_monotonic_time();;) {
      time += Duration(get_random().draw_below(kMaxGapNanoseconds));
      co_await sleep_until(time);
      spawn(send_request(get_random().draw_between(0, kUserCount - 1),
                         get_random().draw_bool(kWriteFraction)));
    }
  }

  Task<> send_request(int64_t id, bool is_write) {
    const client::IntegerValue key(id);
    const std::string profile(200, static_cast<char>(id));
    const std::array<client::Value, 2> values = {key, Bytes(profile)};
    client::Session& session = *sessions_[get_random().draw_below(session_count)];
    const MonotonicTime start_time = get_monotonic_time();
    const Result<client::ResultSet> result = co_await session.execute_prepared(
        is_write ? insert_ : select_, std::span(values).first(is_write ? 2 : 1), {.timeout = 1s});
    ++period_.operation_count;
    period_.failure_count += result ? 0 : 1;
    if (is_write) co_return;
    period_.read_latencies.push_back(get_monotonic_time() - start_time);
    if (!result) co_return;
    EXPECT_TRUE(result->get_row_count() == 1 && result->get_row(0)[0].get_bytes() == profile);
  }

  std::vector<client::Session*> sessions_;  // Abandoned with the client process.
  client::PreparedStatement insert_;
  client::PreparedStatement select_;
  TrafficPeriod period_;
};

class PacketLimitRoutingTest : public PacketLimitTest, public testing::WithParamInterface<bool> {};

// The responses to the client take 1 packet per operation.
TEST_P(PacketLimitRoutingTest, BatchingFitsTheLimitAndEndsWithIt) {
  constexpr double kPacketLimit = 1.7;
  start_traffic(/*prefers_one_replica=*/GetParam());
  const TrafficPeriod before = run_period(1s);
  ASSERT_GT(before.packets, 1.5 * kPacketLimit);
  EXPECT_EQ(sum_metric(kPacedSends), 0);

  limit_packets(kPacketLimit);
  EXPECT_EQ(run_period(2s).failure_count, 0);
  const TrafficPeriod limited = run_period(2s);
  EXPECT_EQ(limited.failure_count, 0);
  EXPECT_LT(limited.get_read_latency(0.99), 30ms);
  EXPECT_LT(limited.hedges, 0.01);

  limit_packets(0);
  run_period(2s);
  const TrafficPeriod after = run_period(1s);
  EXPECT_EQ(after.paced_sends, 0);
  EXPECT_LT(after.get_read_latency(0.99), 1ms);
}

INSTANTIATE_TEST_SUITE_P(PrefersOneReplica, PacketLimitRoutingTest, testing::Bool());

TEST_F(PacketLimitTest, DenseClientConnectionsShareSendsToo) {
  session_count = 3;
  start_traffic();
  const SimulatedMachine& client_machine = cluster.get_client_machine();
  const auto measure_client_packets = [&] {
    const uint64_t packet_count = simulation.get_sent_packet_count(client_machine);
    const TrafficPeriod period = run_period(1s);
    EXPECT_EQ(period.failure_count, 0);
    return static_cast<double>(simulation.get_sent_packet_count(client_machine) - packet_count) /
           period.operation_count;
  };
  limit_packets(1.8);
  run_period(1s);
  limit_packets(0.9);
  run_period(2s);
  EXPECT_LT(measure_client_packets(), 0.5);

  limit_packets(0);
  run_period(2500ms);
  EXPECT_GT(measure_client_packets(), 0.95);
}

TEST_F(PacketLimitTest, SlowResponsesStayDatagrams) {
  start_traffic();
  for (size_t node = 0; node < kClusterSize; ++node)
    simulation.set_link_delay(cluster.get_machine(node), cluster.get_client_machine(), 30ms);
  run_period(1s);
  EXPECT_GT(run_period(1s).datagram_requests, 0.95 * (1 - kWriteFraction));
}

TEST_F(PacketLimitTest, SparseLookupsStayDatagramsBeyondTheSilenceLimit) {
  session_count = 200;
  start_traffic();
  run_period(2s);
  for (size_t node = 0; node < kClusterSize; ++node)
    simulation.set_link_delay(cluster.get_machine(node), cluster.get_client_machine(), 300ms);
  run_period(4s);
  EXPECT_GT(run_period(1s).datagram_requests, 0.9 * (1 - kWriteFraction));
}

TEST_F(PacketLimitTest, DistanceAndJitterPaceNoSend) {
  for (size_t node = 0; node < kClusterSize; ++node) delay_links(node, 5ms);
  simulation.set_network_options({.min_latency = 20us, .max_latency = 3ms});
  start_traffic();
  run_period(2s);
  EXPECT_EQ(sum_metric(kPacedSends), 0);
}

TEST_F(PacketLimitTest, LongerRouteAddsOnlyItsOwnDelay) {
  start_traffic();
  for (size_t node = 0; node < kClusterSize; ++node) delay_links(node, 2ms);
  run_period(1s);
  EXPECT_LT(run_period(1s).get_read_latency(0.9), 4500us);
}

TEST_F(PacketLimitTest, SlowDiskAndPausesPaceNoSend) {
  start_traffic();
  SimulatedMachine& machine = cluster.get_machine(0);
  machine.get_disk().get_options().max_latency = 30ms;
  for (const Duration pause : {3ms, 20ms, 100ms, 3ms, 700ms, 20ms}) {
    simulation.run_for(100ms);
    machine.pause_process();
    simulation.run_for(pause);
    machine.resume_process();
  }
  run_period(1s);
  EXPECT_EQ(sum_metric(kPacedSends), 0);
}

TEST_F(PacketLimitTest, CongestedNodeDelaysFewReadsOfOthers) {
  start_traffic();
  simulation.set_send_packet_rate(cluster.get_machine(0), 2 * kRatePerNode);
  run_period(1s);
  const TrafficPeriod period = run_period(1s);
  EXPECT_GT(period.paced_sends, 0);
  EXPECT_LT(period.get_read_latency(0.6), 1ms);
}

class BusyCorePacingTest : public LookupFixture {
 protected:
  BusyCorePacingTest() : LookupFixture(8us, /*seed=*/1, /*memory_factor=*/5) {}
};

TEST_F(BusyCorePacingTest, CpuOverloadPacesNoSend) {
  for (const int rate : {30'000, 60'000, 120'000}) {
    requests_per_second = rate;
    const double late_share = run_period(500ms).get_late_share();
    EXPECT_TRUE(rate < 120'000 || late_share > 0.1) << "the cores are not overloaded";
    for (size_t node = 0; node < cluster.get_node_count(); ++node)
      EXPECT_EQ(cluster.read_metric(node, kPacedSends), 0) << rate;
  }
}

}  // namespace
}  // namespace widecore::simulation
