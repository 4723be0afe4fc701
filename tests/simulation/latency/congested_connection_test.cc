// Clients without any limit of their own, like stock drivers, on nodes with little bandwidth. The
// rates are low to keep the tests cheap. See journal/design/lookup-throttle.md.
#include "client/session.h"
#include "simulation/framework/simulated_cluster.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

constexpr size_t kNodeCount = 3;
constexpr int64_t kKeyCount = 300;
constexpr size_t kProfileBytes = 1000;
// A core serves about 90 lookups a second with the first, which takes 20 s to fill its throttles.
constexpr double kLowBytesPerSecond = 210e3;
constexpr double kBytesPerSecond = 4.2e6;

struct Counts {
  int success_count = 0;
  int rejection_count = 0;
  int timeout_count = 0;
  int throttle_rejection_count = 0;  // Part of `rejection_count`.

  int get_failure_count() const { return rejection_count + timeout_count; }
};

// One session and its load.
struct Client {
  SimulatedMachine* machine = nullptr;
  client::Session* session = nullptr;
  client::PreparedStatement select;
  bool is_prepared = true;
  Duration timeout = 500ms;
  double requests_per_second = 0;  // Of the open loop.
  int concurrency = 0;             // Of the closed loop.
  Counts counts;
};

Task<> send_request(Client& client) {
  const auto id = static_cast<int64_t>(get_random().draw_below(kKeyCount));
  const client::IntegerValue key(id);
  const std::array<client::Value, 1> values = {key};
  const client::RequestOptions options{.timeout = client.timeout};
  const std::string text = fmt::format("SELECT profile FROM test.users WHERE id = {}", id);
  Result<client::ResultSet> result;
  if (client.is_prepared) {
    result = co_await client.session->execute_prepared(client.select, values, options);
  } else {
    result = co_await client.session->execute_query(text, {}, options);
  }
  if (result) EXPECT_EQ(result->get_row_count(), 1);
  Counts& counts = client.counts;
  if (!result && result.error().message.contains("network is congested"))
    ++counts.throttle_rejection_count;
  ++(result                                         ? counts.success_count
     : result.error().code == ErrorCode::overloaded ? counts.rejection_count
                                                    : counts.timeout_count);
}

Task<> run_open_loop(Client& client) {
  while (true) {
    const double rate = client.requests_per_second;
    co_await sleep_for(
        rate == 0 ? 10ms : Duration(get_random().draw_below(static_cast<uint64_t>(2e9 / rate))));
    if (rate != 0) spawn(send_request(client));
  }
}

Task<> run_closed_loop(Client& client, int index) {
  while (index < client.concurrency) co_await send_request(client);
}

class CongestedConnectionTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(60s);
    ASSERT_OK(simulation.run_task(cluster.get_client_machine(), [&] { return load_table(); }));
  }

  Client& add_client(uint32_t connections_per_core = 1) {
    Client& client = clients_.emplace_back();
    client.machine = &simulation.add_machine(
        {.address = make_ipv4_address(10, 0, 9, static_cast<uint8_t>(clients_.size()))});
    EXPECT_OK(simulation.run_task(*client.machine,
                                  [&] { return connect_client(client, connections_per_core); }));
    client.machine->spawn_task([&client] { return run_open_loop(client); });
    client.requests_per_second = 100;
    run_period(2s);
    client.requests_per_second = 0;
    return client;
  }

  static void set_concurrency(Client& client, int concurrency) {
    for (int index = std::exchange(client.concurrency, concurrency); index < concurrency; ++index) {
      client.machine->spawn_task([&client, index] { return run_closed_loop(client, index); });
    }
  }

  void limit_bandwidth(double bytes_per_second) {
    for (size_t node = 0; node < kNodeCount; ++node) {
      simulation.set_send_bandwidth(cluster.get_machine(node), bytes_per_second);
    }
  }

  // Returns the requests per second of a closed loop whose delay is too short to be throttled.
  double measure_capacity(Client& client) {
    set_concurrency(client, 24);
    run_period(1s);
    run_period(2s);
    const double capacity = client.counts.success_count / 2.0;
    set_concurrency(client, 0);
    run_period(1s);
    return capacity;
  }

  // A request counts in the period in which it ends.
  void run_period(Duration duration) {
    for (Client& client : clients_) client.counts = {};
    simulation.run_for(duration);
    for (const Client& client : clients_) {
      fmt::print("{} ms at {:.0f}/s and {} in flight: {} succeeded, {} rejected, {} timed out\n",
                 duration / 1ms, client.requests_per_second, client.concurrency,
                 client.counts.success_count, client.counts.rejection_count,
                 client.counts.timeout_count);
    }
  }

  void expect_capacity_under_overload(Client& client, double factor, double bytes_per_second,
                                      Duration settling_time = 2s) {
    limit_bandwidth(bytes_per_second);
    const double capacity = measure_capacity(client);
    client.requests_per_second = factor * capacity;
    run_period(settling_time);
    for (int count = 0; count < 3; ++count) {
      run_period(2s);
      EXPECT_GE(client.counts.success_count, 0.8 * capacity * 2);
    }
  }

  void expect_recovery(Client& client, double overload_factor) {
    EXPECT_GT(client.counts.rejection_count, 0);
    client.requests_per_second /= 2 * overload_factor;
    run_period(2s);
    run_period(3s);
    EXPECT_EQ(client.counts.get_failure_count(), 0);
    EXPECT_EQ(cluster.read_metric(0, "widecore_cql_congested_connections"), 0);
  }

  const Settings settings{.core_counts = std::vector<uint32_t>(kNodeCount, 1),
                          .storage_memory_percent = 10,
                          .network = {.min_latency = 20us, .max_latency = 60us},
                          .max_disk_latency = 200us,
                          .request_timeout = 2s};
  Simulation simulation{1};
  SimulatedCluster cluster{simulation, settings};

 private:
  client::SessionOptions make_options(uint32_t connections_per_core) const {
    client::SessionOptions options{.hosts = cluster.list_hosts()};
    options.connections_per_core = connections_per_core;
    options.prefers_one_replica = options.spreads_hot_keys = options.uses_datagrams = false;
    options.min_hedge_delay.reset();
    options.limits_concurrency = false;
    return options;
  }

  Task<Result<>> load_table() {
    CO_ASSIGN_OR_RETURN(auto connected, co_await client::Session::connect(make_options(1)));
    client::Session& session = *connected.release();
    CO_RETURN_IF_ERROR(co_await session.execute_query(
        "CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', "
        "'replication_factor': 3}"));
    CO_RETURN_IF_ERROR(co_await session.execute_query(
        "CREATE TABLE test.users (id bigint PRIMARY KEY, profile text)"));
    for (int64_t id = 0; id < kKeyCount; ++id) {
      CO_RETURN_IF_ERROR(co_await session.execute_query(
          fmt::format("INSERT INTO test.users (id, profile) VALUES ({}, '{}')", id,
                      std::string(kProfileBytes, 'x'))));
    }
    co_return {};
  }

  Task<Result<>> connect_client(Client& client, uint32_t connections_per_core) {
    CO_ASSIGN_OR_RETURN(auto connected,
                        co_await client::Session::connect(make_options(connections_per_core)));
    client.session = connected.release();
    CO_ASSIGN_OR_RETURN(client.select, co_await client.session->prepare_statement(
                                           "SELECT profile FROM test.users WHERE id = ?"));
    co_return {};
  }

  std::deque<Client> clients_;
};

TEST_F(CongestedConnectionTest, TwiceTheCapacityCostsOnlyTheExcess) {
  Client& client = add_client();
  expect_capacity_under_overload(client, 2, kBytesPerSecond);
  expect_recovery(client, 2);
}

TEST_F(CongestedConnectionTest, NewestLookupsAreServedBeforeAnyIsRejected) {
  Client& client = add_client();
  expect_capacity_under_overload(client, 2, kLowBytesPerSecond);
  EXPECT_EQ(client.counts.rejection_count, 0);
  limit_bandwidth(1e9);
  run_period(2s);
  run_period(3s);
  EXPECT_EQ(client.counts.get_failure_count(), 0);
}

// Each connection needs several responses to find its window, and has only five in a second.
TEST_F(CongestedConnectionTest, SparseConnectionsKeepTheirThroughput) {
  expect_capacity_under_overload(add_client(/*connections_per_core=*/16), 2, kLowBytesPerSecond,
                                 4s);
}

// One lookup on each connection takes longer than the target delay.
TEST_F(CongestedConnectionTest, QueueOfManyConnectionsIsNoBaseDelay) {
  expect_capacity_under_overload(add_client(/*connections_per_core=*/28), 2, kLowBytesPerSecond,
                                 10s);
}

TEST_F(CongestedConnectionTest, UnpreparedLookupsAreShedToo) {
  Client& client = add_client();
  client.is_prepared = false;
  expect_capacity_under_overload(client, 2, kBytesPerSecond);
  expect_recovery(client, 2);
}

TEST_F(CongestedConnectionTest, FastLinkIsShedBeforeTheThrottleLacksMemory) {
  Client& client = add_client(/*connections_per_core=*/4);
  expect_capacity_under_overload(client, 3, kBytesPerSecond / 2);
  expect_recovery(client, 3);
}

TEST_F(CongestedConnectionTest, SaturatingClosedLoopIsNotShed) {
  Client& client = add_client();
  client.timeout = 10s;
  limit_bandwidth(kLowBytesPerSecond);
  const double capacity = measure_capacity(client);
  for (const int concurrency : {100, 300, 1000}) {
    set_concurrency(client, concurrency);
    run_period(20s);
    EXPECT_EQ(client.counts.get_failure_count(), 0);
    EXPECT_GE(client.counts.success_count, 0.9 * capacity * 20);
    set_concurrency(client, 0);
    run_period(10s);
  }
}

TEST_F(CongestedConnectionTest, GrowingClosedLoopIsServedInOrder) {
  Client& client = add_client();
  client.timeout = 2s;
  limit_bandwidth(kLowBytesPerSecond / 2);
  for (int concurrency = 3; concurrency <= 120; concurrency += 3) {
    set_concurrency(client, concurrency);
    run_period(500ms);
    ASSERT_EQ(client.counts.get_failure_count(), 0);
  }
  EXPECT_GT(cluster.read_metric(0, "widecore_cql_congested_connections"), 0);
  run_period(10s);
  EXPECT_EQ(client.counts.get_failure_count(), 0);
}

TEST_F(CongestedConnectionTest, ClosedLoopIsNotShedAfterABurstOnItsConnection) {
  Client& client = add_client();
  client.timeout = 10s;
  limit_bandwidth(kBytesPerSecond / 2);
  set_concurrency(client, 2000);
  client.requests_per_second = 10'000;
  run_period(3s);
  ASSERT_GT(client.counts.rejection_count, 0);
  client.requests_per_second = 0;
  run_period(3s);
  run_period(10s);
  EXPECT_EQ(client.counts.get_failure_count(), 0);
}

TEST_F(CongestedConnectionTest, ClosedLoopsAreNotShedBesideAnOpenLoop) {
  Client& open_loop = add_client();
  const std::array closed_loops = {&add_client(), &add_client(), &add_client()};
  limit_bandwidth(kBytesPerSecond / 4);
  for (Client* client : closed_loops) {
    client->timeout = 10s;
    set_concurrency(*client, client == closed_loops[0] ? 16 : 64);
  }
  open_loop.requests_per_second = 6000;
  run_period(15s);  // A starved lookup would time out.
  ASSERT_GT(open_loop.counts.throttle_rejection_count, 0);
  for (const Client* client : closed_loops) {
    // The links between nodes share the limit, so the admission queue may reject a few requests.
    EXPECT_EQ(client->counts.throttle_rejection_count, 0);
    EXPECT_EQ(client->counts.timeout_count, 0);
    EXPECT_GT(client->counts.success_count, 100 * client->counts.rejection_count);
  }
}

TEST_F(CongestedConnectionTest, DistantClientIsNotThrottled) {
  Client& client = add_client();
  client.timeout = 2s;
  simulation.set_link_delay(cluster.get_machine(0), *client.machine, 300ms);
  client.requests_per_second = 1000;
  for (int count = 0; count < 10; ++count) {
    run_period(300ms);
    EXPECT_EQ(client.counts.get_failure_count(), 0);
    EXPECT_EQ(cluster.read_metric(0, "widecore_cql_congested_connections"), 0);
  }
}

TEST_F(CongestedConnectionTest, DelayThatTheLookupsDoNotCauseFailsNoneForLong) {
  Client& client = add_client();
  client.timeout = 2s;
  client.requests_per_second = 300;
  for (const Duration delay : {250ms, 0ms, 400ms}) {
    for (size_t node = 0; node < kNodeCount; ++node) {
      simulation.set_link_queue_delay(cluster.get_machine(node), *client.machine, delay);
    }
    run_period(8s);
    run_period(20s);
    EXPECT_EQ(client.counts.get_failure_count(), 0);
  }
}

TEST_F(CongestedConnectionTest, ClientWithoutAReturnPathGetsNoOtherShed) {
  Client& stalled = add_client();
  Client& healthy = add_client();
  simulation.block_link(cluster.get_machine(0), *stalled.machine);
  stalled.requests_per_second = 6000;
  healthy.requests_per_second = 1000;
  run_period(3s);
  EXPECT_GT(cluster.read_metric(0, "widecore_cql_shed_requests_total"), 0);
  EXPECT_EQ(healthy.counts.get_failure_count(), 0);
}

}  // namespace
}  // namespace widecore::simulation
