// Load that exceeds the nodes' bandwidth, and delays that the client must not take for it. The
// rates are low to keep the tests cheap. See journal/design/client-limit.md.
#include "client/lookup.h"
#include "replication/replication_options.h"
#include "server/cql_server.h"
#include "simulation/framework/simulated_cluster.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

constexpr int64_t kKeyCount = 300;
constexpr size_t kProfileBytes = 1000;
constexpr Duration kClientTimeout = 500ms;

struct Counts {
  int success_count = 0;
  int failure_count = 0;
  int rejection_count = 0;  // The failures with `overloaded`.
  double hedge_count = 0;
  double frame_count = 0;
};

class NetworkShortageFixture : public testing::Test {
 protected:
  NetworkShortageFixture(size_t node_count, size_t keys_per_request)
      : keys_per_request_(keys_per_request),
        settings_{.core_counts = std::vector<uint32_t>(node_count, 1),
                  .storage_memory_percent = 10,
                  .network = {.min_latency = 20us, .max_latency = 60us},
                  .max_disk_latency = 200us,
                  .request_timeout = 2s} {}

  void SetUp() override {
    cluster_.start_all_nodes();
    simulation_.run_for(60s);
    ASSERT_OK(simulation_.run_task(cluster_.get_client_machine(), [&] { return load_table(); }));
    cluster_.get_client_machine().spawn_task([this] { return generate_requests(); });
    ASSERT_EQ(run_period(100, 2s).failure_count, 0);
  }

  void limit_bandwidth(double bytes_per_second) {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      simulation_.set_send_bandwidth(cluster_.get_machine(node), bytes_per_second);
    }
  }
  void start_closed_loop(int concurrency, Duration duration) {
    for (int index = 0; index < concurrency; ++index) {
      cluster_.get_client_machine().spawn_task(
          [this, duration] { return repeat_requests(duration); });
    }
  }
  Counts run_closed_loop(int concurrency, Duration duration) {
    start_closed_loop(concurrency, duration);
    return run_period(1, duration);
  }
  // One caller waits for each burst of `request_count` lookups. Returns its counts.
  std::shared_ptr<Counts> start_sequential_bursts(size_t request_count, Duration timeout) {
    auto counts = std::make_shared<Counts>();
    cluster_.get_client_machine().spawn_task(
        [=, this] { return repeat_bursts(request_count, timeout, *counts); });
    return counts;
  }
  void send_burst(int request_count) {
    for (int index = 0; index < request_count; ++index) {
      cluster_.get_client_machine().spawn_task([this] { return send_request(); });
    }
  }

  // A request counts in the period in which it ends.
  Counts run_period(double requests_per_second, Duration duration) {
    constexpr std::string_view kHedges = "widecore_coordinator_hedges_total";
    constexpr std::string_view kFrames = "widecore_rpc_sent_frames_total";
    requests_per_second_ = requests_per_second;
    counts_ = {.hedge_count = -sum_metric(kHedges), .frame_count = -sum_metric(kFrames)};
    simulation_.run_for(duration);
    counts_.hedge_count += sum_metric(kHedges);
    counts_.frame_count += sum_metric(kFrames);
    fmt::print(
        "{} requests/s for {} ms: {} succeeded, {} failed, {} rejected; {} hedges, {} frames\n",
        requests_per_second, duration / 1ms, counts_.success_count, counts_.failure_count,
        counts_.rejection_count, counts_.hedge_count, counts_.frame_count);
    return counts_;
  }

  // The nodes would otherwise shed the lookups of congested connections themselves.
  void disable_server_shedding() {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      simulation_.run_task(cluster_.get_machine(node), [&] {
        cluster_.get_first_core(node).cql_server->get_admission_queue().set_max_queue_delay({});
      });
    }
  }
  Counts pause_nodes(size_t node_count, Duration duration) {
    counts_ = {};
    for (size_t node = 0; node < node_count; ++node) cluster_.get_machine(node).pause_process();
    simulation_.run_for(duration);
    for (size_t node = 0; node < node_count; ++node) cluster_.get_machine(node).resume_process();
    simulation_.run_for(100ms);
    return counts_;
  }
  // The responses of the first `node_count` nodes do not reach the client.
  void silence_nodes(size_t node_count) {
    for (size_t node = 0; node < node_count; ++node) {
      simulation_.block_link(cluster_.get_machine(node), cluster_.get_client_machine());
    }
  }
  void delay_responses(Duration delay) {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      simulation_.set_link_delay(cluster_.get_machine(node), cluster_.get_client_machine(), delay);
    }
  }

  // Set these in a constructor.
  client::SessionOptions session_options;
  size_t session_count = 1;
  bool sends_writes = false;
  Duration open_loop_timeout = kClientTimeout;

 private:
  Task<Result<>> load_table() {
    session_options.hosts = cluster_.list_hosts();
    while (sessions_.size() < session_count) {
      CO_ASSIGN_OR_RETURN(auto connected, co_await client::Session::connect(session_options));
      sessions_.push_back(connected.release());
    }
    client::Session& session = *sessions_[0];
    CO_RETURN_IF_ERROR(co_await session.execute_query(
        "CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', "
        "'replication_factor': 3}"));
    CO_RETURN_IF_ERROR(co_await session.execute_query(
        "CREATE TABLE test.users (id bigint PRIMARY KEY, profile blob)"));
    CO_ASSIGN_OR_RETURN(insert_, co_await session.prepare_statement(
                                     "INSERT INTO test.users (id, profile) VALUES (?, ?)"));
    for (int64_t id = 0; id < kKeyCount; ++id) {
      CO_RETURN_IF_ERROR(co_await write_profile(id, {}));
    }
    const client::LookupQuery query{"profile", "test.users", "id"};
    CO_ASSIGN_OR_RETURN(lookup_, co_await client::prepare_lookup(session, query));
    co_return {};
  }

  Task<Result<client::ResultSet>> write_profile(int64_t id, client::RequestOptions options) {
    const client::IntegerValue key(id);
    const std::string profile(kProfileBytes, 'x');
    const std::array<client::Value, 2> values = {key, Bytes(profile)};
    co_return co_await sessions_[0]->execute_prepared(insert_, values, options);
  }

  Task<> send_write() {
    const auto id = static_cast<int64_t>(get_random().draw_below(kKeyCount));
    const Result<client::ResultSet> result =
        co_await write_profile(id, {.timeout = kClientTimeout});
    ++(result ? counts_.success_count : counts_.failure_count);
  }

  Task<> generate_requests() {
    for (MonotonicTime time = get_monotonic_time();;) {
      time += Duration(get_random().draw_below(static_cast<uint64_t>(2e9 / requests_per_second_)));
      co_await sleep_until(time);
      spawn(send_request(open_loop_timeout));
    }
  }

  Task<> repeat_requests(Duration duration) {
    const MonotonicTime end_time = get_monotonic_time() + duration;
    while (get_monotonic_time() < end_time) co_await send_request();
  }

  Task<> repeat_bursts(size_t request_count, Duration timeout, Counts& counts) {
    std::deque<client::IntegerValue<int64_t>> ids;
    std::deque<client::Value> keys;
    std::vector<client::Lookup> lookups;
    while (lookups.size() < request_count) {
      keys.emplace_back(ids.emplace_back(static_cast<int64_t>(lookups.size()) % kKeyCount));
      lookups.push_back({&lookup_, {&keys.back(), 1}});
    }
    while (true) {
      for (const client::LookupResult& result :
           co_await client::execute_lookups(*sessions_[0], lookups, {.timeout = timeout})) {
        ++(result[0] ? counts.success_count : counts.failure_count);
      }
      co_await sleep_for(1ms);
    }
  }

  Task<> send_request(Duration timeout = kClientTimeout) {
    return sends_writes ? send_write() : send_read(timeout);
  }

  Task<> send_read(Duration timeout) {
    std::deque<client::IntegerValue<int64_t>> ids;
    std::vector<client::Value> keys;
    while (keys.size() < keys_per_request_) {
      keys.push_back(ids.emplace_back(get_random().draw_below(kKeyCount)));
    }
    const client::Lookup lookup{&lookup_, keys};
    client::Session& session = *sessions_[request_count_++ % sessions_.size()];
    const std::vector<client::LookupResult> results =
        co_await client::execute_lookups(session, {&lookup, 1}, {.timeout = timeout});
    if (timeout != kClientTimeout) co_return;  // Only the other calls are counted.
    const bool is_complete =
        std::ranges::all_of(results[0], [](const auto& rows) { return rows.has_value(); });
    ++(is_complete ? counts_.success_count : counts_.failure_count);
    counts_.rejection_count +=
        !results[0][0] && results[0][0].error().code == ErrorCode::overloaded;
  }

  double sum_metric(std::string_view name) {
    double sum = 0;
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      sum += cluster_.read_metric(node, name);
    }
    return sum;
  }

  const size_t keys_per_request_;
  const Settings settings_;
  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_, settings_};
  std::vector<client::Session*> sessions_;
  size_t request_count_ = 0;
  client::PreparedLookup lookup_;
  client::PreparedStatement insert_;
  double requests_per_second_ = 100;
  Counts counts_;
};

class NetworkShortageTest : public NetworkShortageFixture {
 protected:
  // The requests per second whose mean traffic fits the limited bandwidth.
  static constexpr double kFeasibleRate = 400;

  NetworkShortageTest() : NetworkShortageFixture(/*node_count=*/3, /*keys_per_request=*/1) {}
};

TEST_F(NetworkShortageTest, ThroughputHoldsAtTwiceTheCapacity) {
  limit_bandwidth(210e3);
  ASSERT_EQ(run_period(300, 2s).failure_count, 0);

  run_period(1000, 2s);  // The queues fill.
  const Counts overloaded = run_period(1000, 2s);
  ASSERT_GT(overloaded.failure_count, 0);
  // The target of the scenario `bandwidth-shortage`.
  EXPECT_GE(overloaded.success_count, 0.8 * kFeasibleRate * 2);

  run_period(300, 2s);
  EXPECT_EQ(run_period(300, 2s).failure_count, 0);
}

// The server's throttle serves the newest lookup first, so that older ones can time out.
TEST_F(NetworkShortageTest, ClientRejectsTheExcessBeforeItTimesOut) {
  disable_server_shedding();
  limit_bandwidth(210e3);
  run_period(1000, 2s);
  const Counts overloaded = run_period(1000, 2s);
  EXPECT_GE(overloaded.success_count, 0.8 * kFeasibleRate * 2);
  EXPECT_EQ(overloaded.rejection_count, overloaded.failure_count);
}

TEST_F(NetworkShortageTest, LimitFollowsTheCapacity) {
  limit_bandwidth(420e3);
  run_period(2000, 3s);
  limit_bandwidth(210e3);
  run_period(2000, 3s);
  EXPECT_GE(run_period(2000, 2s).success_count, kFeasibleRate * 2);
  limit_bandwidth(1e9);
  run_period(2000, 1s);
  EXPECT_EQ(run_period(2000, 1s).failure_count, 0);
}

// Its requests collect at the slowest node, where they take more than half of their timeout.
TEST_F(NetworkShortageTest, ClosedLoopIsNotLimited) {
  limit_bandwidth(210e3);
  run_period(100, 1s);
  EXPECT_EQ(run_closed_loop(55, 30s).rejection_count, 0);
}

// Only some of these periods have a queue that outgrows the timeout, while hedges end its calls.
TEST_F(NetworkShortageTest, ClosedLoopIsNotLimitedByAbandonedRequests) {
  limit_bandwidth(210e3);
  EXPECT_EQ(run_closed_loop(55, 300s).rejection_count, 0);
}

TEST_F(NetworkShortageTest, BurstsAreNotLimited) {
  limit_bandwidth(210e3);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(run_period(100, 1s).rejection_count, 0);
    send_burst(150);
  }
}

struct BurstCase {
  Duration timeout;
  Duration recovery_duration;
};

class SequentialBurstTest : public NetworkShortageTest,
                            public testing::WithParamInterface<BurstCase> {};

// One lookup takes nearly the target latency of a limit, and a burst most of the timeout.
TEST_P(SequentialBurstTest, LimitEndsAfterLateResults) {
  const Duration timeout = GetParam().timeout;
  limit_bandwidth(100e3 / to_seconds(timeout));
  delay_responses(timeout / 6);
  const std::shared_ptr<Counts> counts = start_sequential_bursts(60, timeout);
  run_period(1, 2s);
  ASSERT_EQ(counts->failure_count, 0);
  delay_responses(2 * timeout);
  run_period(1, 20 * timeout);
  delay_responses(timeout / 6);
  run_period(1, GetParam().recovery_duration);
  ASSERT_GT(counts->failure_count, 0);
  *counts = {};
  run_period(1, 5s);
  EXPECT_GT(counts->success_count, 0);
  EXPECT_EQ(counts->failure_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Timeouts, SequentialBurstTest,
                         testing::Values(BurstCase{20ms, 2s}, BurstCase{50ms, 2s},
                                         BurstCase{100ms, 2s}, BurstCase{300ms, 3s}));

TEST_F(NetworkShortageTest, PausesCauseNoRejection) {
  run_period(1000, 1s);
  for (const Duration pause : {100ms, 300ms, 600ms, 300ms, 1500ms, 400ms}) {
    for (const size_t node_count : {1, 3}) {
      EXPECT_EQ(pause_nodes(node_count, pause).rejection_count, 0);
      EXPECT_EQ(run_period(1000, 1s).rejection_count, 0);
    }
  }
}

TEST_F(NetworkShortageTest, LongerRoundTripCausesNoRejection) {
  run_period(1000, 1s);
  delay_responses(350ms);
  EXPECT_EQ(run_period(1000, 10s).failure_count, 0);
}

TEST_F(NetworkShortageTest, LateCallsWithAShortTimeoutLimitNoOthers) {
  delay_responses(30ms);
  open_loop_timeout = 20ms;
  start_closed_loop(20, 10s);
  const Counts counts = run_period(1000, 10s);
  EXPECT_GT(counts.success_count, 0);
  EXPECT_EQ(counts.failure_count, 0);
}

// A session sends each node about 17 requests in the time of one timeout.
class SparseSessionShortageTest : public NetworkShortageTest {
 protected:
  SparseSessionShortageTest() { session_count = 10; }
};

TEST_F(SparseSessionShortageTest, ThroughputHoldsAtTwiceTheCapacity) {
  disable_server_shedding();
  limit_bandwidth(210e3);
  run_period(1000, 4s);
  EXPECT_GE(run_period(1000, 4s).success_count, kFeasibleRate * 4);
  run_period(300, 2s);
  EXPECT_EQ(run_period(300, 2s).failure_count, 0);
}

class WriteShortageTest : public NetworkShortageTest {
 protected:
  WriteShortageTest() { sends_writes = true; }
};

TEST_F(WriteShortageTest, ThroughputHoldsAtTwiceTheCapacity) {
  limit_bandwidth(210e3);
  const int capacity = run_closed_loop(20, 10s).success_count;
  ASSERT_LT(capacity, 300 * 10);
  run_period(600, 5s);
  EXPECT_GE(run_period(600, 10s).success_count, 0.8 * capacity);
}

// Only some reductions start a collapse, depending on the random sequence, so there are many.
TEST_F(NetworkShortageTest, BandwidthReductionFailsNoRequestOfAFeasibleRate) {
  constexpr int kMaxReductionCount = 200;
  int failure_count = 0;
  for (int index = 0; index < kMaxReductionCount && failure_count == 0; ++index) {
    ASSERT_EQ(run_period(100, 20s).failure_count, 0);
    limit_bandwidth(210e3);
    failure_count = run_period(kFeasibleRate, 2s).failure_count;
    limit_bandwidth(1e9);
    failure_count += run_period(100, 2 * kClientTimeout).failure_count;  // The queued requests end.
  }
  EXPECT_EQ(failure_count, 0);
}

class MultiReadShortageTest : public NetworkShortageFixture {
 protected:
  static constexpr size_t kNodeCount = 6;

  MultiReadShortageTest() : NetworkShortageFixture(kNodeCount, /*keys_per_request=*/50) {}
};

TEST_F(MultiReadShortageTest, ThroughputHoldsAtThreeTimesTheCapacity) {
  disable_server_shedding();
  limit_bandwidth(2e6);
  const int capacity = run_closed_loop(8, 10s).success_count;
  ASSERT_LT(capacity, 100 * 10);
  run_period(300, 5s);
  EXPECT_GE(run_period(300, 10s).success_count, 0.8 * capacity);
}

TEST_F(MultiReadShortageTest, SilentNodeDoesNotKeepTheLimitFull) {
  disable_server_shedding();
  limit_bandwidth(2e6);
  ASSERT_GT(run_period(300, 5s).rejection_count, 0);
  // The requests that the limit admits collect at the silent nodes.
  silence_nodes(kNodeCount / 2);
  run_period(300, 3s);
  limit_bandwidth(1e9);
  run_period(300, 3s);
  EXPECT_EQ(run_period(300, 2s).rejection_count, 0);
}

class UnlimitedMultiReadShortageTest : public MultiReadShortageTest {
 protected:
  UnlimitedMultiReadShortageTest() { session_options.limits_concurrency = false; }
};

TEST_F(UnlimitedMultiReadShortageTest, HedgesStayWithinTheirBudget) {
  disable_server_shedding();
  limit_bandwidth(500e3);
  run_period(100, 3s);  // The queues fill.
  const Counts overloaded = run_period(100, 2s);
  ASSERT_GT(overloaded.failure_count, 0);
  // Each round that adds to the budget sends at least one frame, so this is an upper bound.
  constexpr double kMaxBurstPerCore = 256;
  const double budget = replication::ReplicationOptions().max_hedge_ratio * overloaded.frame_count +
                        kNodeCount * kMaxBurstPerCore;
  EXPECT_LE(overloaded.hedge_count, budget);
}

}  // namespace
}  // namespace widecore::simulation
