// Known issues of open-loop load that exceeds the nodes' bandwidth. The rates are low to keep the
// tests cheap. See journal/bugs/overload/saturated-network.md.
#include <gtest/gtest-spi.h>

#include "client/lookup.h"
#include "replication/replication_options.h"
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

  // A request counts in the period in which it ends.
  Counts run_period(double requests_per_second, Duration duration) {
    constexpr std::string_view kHedges = "widecore_coordinator_hedges_total";
    constexpr std::string_view kFrames = "widecore_rpc_sent_frames_total";
    requests_per_second_ = requests_per_second;
    counts_ = {.hedge_count = -sum_metric(kHedges), .frame_count = -sum_metric(kFrames)};
    simulation_.run_for(duration);
    counts_.hedge_count += sum_metric(kHedges);
    counts_.frame_count += sum_metric(kFrames);
    fmt::print("{} requests/s for {} ms: {} succeeded, {} failed; {} hedges, {} frames\n",
               requests_per_second, duration / 1ms, counts_.success_count, counts_.failure_count,
               counts_.hedge_count, counts_.frame_count);
    return counts_;
  }

 private:
  Task<Result<>> load_table() {
    const client::SessionOptions options{.hosts = cluster_.list_hosts()};
    CO_ASSIGN_OR_RETURN(auto connected, co_await client::Session::connect(options));
    session_ = connected.release();
    CO_RETURN_IF_ERROR(co_await session_->execute_query(
        "CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', "
        "'replication_factor': 3}"));
    CO_RETURN_IF_ERROR(co_await session_->execute_query(
        "CREATE TABLE test.users (id bigint PRIMARY KEY, profile blob)"));
    CO_ASSIGN_OR_RETURN(
        const client::PreparedStatement insert,
        co_await session_->prepare_statement("INSERT INTO test.users (id, profile) VALUES (?, ?)"));
    const std::string profile(kProfileBytes, 'x');
    for (int64_t id = 0; id < kKeyCount; ++id) {
      const client::IntegerValue key(id);
      const std::array<client::Value, 2> values = {key, Bytes(profile)};
      CO_RETURN_IF_ERROR(co_await session_->execute_prepared(insert, values));
    }
    const client::LookupQuery query{"profile", "test.users", "id"};
    CO_ASSIGN_OR_RETURN(lookup_, co_await client::prepare_lookup(*session_, query));
    co_return {};
  }

  Task<> generate_requests() {
    for (MonotonicTime time = get_monotonic_time();;) {
      time += Duration(get_random().draw_below(static_cast<uint64_t>(2e9 / requests_per_second_)));
      co_await sleep_until(time);
      spawn(send_request());
    }
  }

  Task<> send_request() {
    std::deque<client::IntegerValue<int64_t>> ids;
    std::vector<client::Value> keys;
    while (keys.size() < keys_per_request_) {
      keys.push_back(ids.emplace_back(get_random().draw_below(kKeyCount)));
    }
    const client::Lookup lookup{&lookup_, keys};
    const std::vector<client::LookupResult> results =
        co_await client::execute_lookups(*session_, {&lookup, 1}, {.timeout = kClientTimeout});
    const bool is_complete =
        std::ranges::all_of(results[0], [](const auto& rows) { return rows.has_value(); });
    ++(is_complete ? counts_.success_count : counts_.failure_count);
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
  client::Session* session_ = nullptr;
  client::PreparedLookup lookup_;
  double requests_per_second_ = 100;
  Counts counts_;
};

class NetworkShortageTest : public NetworkShortageFixture {
 protected:
  // The requests per second whose mean traffic fits the limited bandwidth.
  static constexpr double kFeasibleRate = 400;

  NetworkShortageTest() : NetworkShortageFixture(/*node_count=*/3, /*keys_per_request=*/1) {}
};

TEST_F(NetworkShortageTest, OverloadCostsOnlyTheExcess) {
  limit_bandwidth(210e3);
  ASSERT_EQ(run_period(300, 2s).failure_count, 0);

  run_period(1000, 2s);  // The queues fill.
  const Counts overloaded = run_period(1000, 2s);
  ASSERT_GT(overloaded.failure_count, 0);
  // The target of the scenario `bandwidth-shortage`.
  EXPECT_GE(overloaded.success_count, 0.8 * kFeasibleRate * 2);
}

// Only some reductions start a collapse, depending on the random sequence, so there are many.
TEST_F(NetworkShortageTest, KnownIssueBandwidthReductionFailsAFeasibleRate) {
  constexpr int kMaxReductionCount = 200;
  int failure_count = 0;
  for (int index = 0; index < kMaxReductionCount && failure_count == 0; ++index) {
    ASSERT_EQ(run_period(100, 20s).failure_count, 0);
    limit_bandwidth(210e3);
    failure_count = run_period(kFeasibleRate, 2s).failure_count;
    limit_bandwidth(1e9);
    failure_count += run_period(100, 2 * kClientTimeout).failure_count;  // The queued requests end.
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

class MultiReadShortageTest : public NetworkShortageFixture {
 protected:
  static constexpr size_t kNodeCount = 6;

  MultiReadShortageTest() : NetworkShortageFixture(kNodeCount, /*keys_per_request=*/50) {}
};

TEST_F(MultiReadShortageTest, HedgesStayWithinTheirBudget) {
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
