#include <gtest/gtest-spi.h>

#include "simulation/fixtures/lookup_fixture.h"

namespace widecore::simulation {
namespace {

// In samples of 500 ms and 1 s, the disk reads per read differ by 4% by chance; the limit is 5%.
constexpr Duration kSampleDuration = 5s;

struct OverloadTotals {
  Period healthy;
  Period before;
  Period baseline;  // The sum of those two.
  Period overload;
  Period after;
};

void add_read_counts(Period& total, const Period& period) {
  total.read_count += period.read_count;
  total.cold_read_count += period.cold_read_count;
  total.disk_read_count += period.disk_read_count;
}

void expect_few_added_disk_reads(const OverloadTotals& totals) {
  const auto& [healthy, before, baseline, overload, after] = totals;
  // An excess that starts with the shared device must not raise the other limits.
  EXPECT_LT(before.get_disk_reads_per_cold_read(), 1.05 * healthy.get_disk_reads_per_cold_read());
  EXPECT_LT(overload.get_disk_reads_per_read(), 1.2 * baseline.get_disk_reads_per_read());
  EXPECT_LT(after.get_disk_reads_per_cold_read(), 1.05 * baseline.get_disk_reads_per_cold_read());
}

class ReplicaChoiceTest : public LookupFixture {
 protected:
  using LookupFixture::LookupFixture;

  static double get_faulty_node_share(const Period& period) {
    return period.coordinated_read_counts[kFaultyNode] / period.read_count;
  }
  void delay_faulty_node_output(Duration delay) {
    SimulatedMachine& machine = cluster.get_machine(kFaultyNode);
    simulation.set_link_delay(machine, cluster.get_client_machine(), delay);
    for (size_t node = 0; node < kFaultyNode; ++node) {
      simulation.set_link_delay(machine, cluster.get_machine(node), delay);
    }
  }

  void expect_no_moved_reads() {
    const Period first = run_period(1s);
    const Period later = run_period(kSampleDuration - 1s);
    for (const Period& slow : {first, later}) {
      EXPECT_LT(slow.remote_read_count + slow.server_hedge_count + slow.client_hedge_count,
                0.005 * slow.read_count);
    }
    EXPECT_LT(first.disk_read_count + later.disk_read_count,
              1.05 * healthy.get_disk_reads_per_read() * (first.read_count + later.read_count));
  }
  // All nodes share a device that sustains the load, but has a third of its rate for one second.
  void overload_shared_device(double operations_per_second, OverloadTotals& totals) {
    const auto device = share_device(operations_per_second);
    const Period before = run_period(1s);
    EXPECT_LT(before.max_latency, 20ms);
    add_read_counts(totals.healthy, healthy);
    add_read_counts(totals.before, before);
    add_read_counts(totals.baseline, healthy);
    add_read_counts(totals.baseline, before);

    device->operations_per_second = operations_per_second / 3;
    const Period overload = run_period(1s);
    EXPECT_GT(overload.max_latency, 100ms);
    EXPECT_LT(overload.server_hedge_count, 0.01 * overload.read_count);
    add_read_counts(totals.overload, overload);

    device->operations_per_second = operations_per_second;
    run_period(1500ms);
    const Period after = run_period(1s);
    EXPECT_LT(after.max_latency, 20ms);
    add_read_counts(totals.after, after);
  }
  // `max_onset_late_count` applies to the first 200 ms of a fault, in which 500 reads are for the
  // faulty node.
  void expect_fault_is_avoided(int max_onset_late_count) {
    const Period onset = run_period(200ms);
    EXPECT_LE(onset.late_count, max_onset_late_count);
    const Period rest = run_period(1500ms);
    EXPECT_LT(rest.get_late_share(), 0.005);
    EXPECT_EQ(onset.failure_count + rest.failure_count, 0);
  }
  void expect_reads_return() {
    // The longest ramp, and a client's avoidance of a node that is behind.
    const Period transition = run_period(5s);
    EXPECT_LT(transition.get_late_share(), 0.005);
    EXPECT_EQ(transition.failure_count, 0);
    EXPECT_NEAR(get_faulty_node_share(run_period(500ms)), get_faulty_node_share(healthy), 0.03);
  }
};

class StockRoutingTest : public ReplicaChoiceTest {
 protected:
  explicit StockRoutingTest(uint64_t seed = 1) : ReplicaChoiceTest(1us, seed) {
    options.prefers_one_replica = false;
    options.min_hedge_delay.reset();
    options.limits_concurrency = false;
  }
};

// One of several independent simulations of a test.
class StockOverloadRun : public StockRoutingTest {
 public:
  StockOverloadRun(uint64_t seed, OverloadTotals& totals)
      : StockRoutingTest(seed), totals_(totals) {}

  void TestBody() override {
    ASSERT_NO_FATAL_FAILURE(SetUp());
    overload_shared_device(4400, totals_);
  }

 private:
  OverloadTotals& totals_;
};

TEST_F(ReplicaChoiceTest, TransientOverloadOfASharedDeviceAddsFewDiskReadsAndEnds) {
  OverloadTotals totals;
  overload_shared_device(3300, totals);
  expect_few_added_disk_reads(totals);
}

// In a single run, each limit on disk reads is within two standard deviations of the mean.
TEST(StockRoutingOverloadTest, TransientOverloadOfASharedDeviceAddsFewDiskReadsAndEnds) {
  OverloadTotals totals;
  for (uint64_t seed = 1; seed <= 4; ++seed) StockOverloadRun(seed, totals).TestBody();
  expect_few_added_disk_reads(totals);
}

TEST_F(StockRoutingTest, NodeWithSlowDiskIsAvoided) {
  get_disk(kFaultyNode).device = std::make_shared<SimulatedDevice>(SimulatedDevice{100, 1e9});
  expect_fault_is_avoided(25);
}

TEST_F(ReplicaChoiceTest, UniformlySlowDisksMoveNoReads) {
  healthy = run_period(kSampleDuration);
  for (size_t node = 0; node < kNodeCount; ++node) get_disk(node).max_latency = 10ms;
  run_period(200ms);
  expect_no_moved_reads();
}

// A known issue: a core seems slower than the others until their tail latencies have risen too.
TEST_F(ReplicaChoiceTest, KnownIssueOnsetOfUniformlySlowDisksMovesReads) {
  for (size_t node = 0; node < kNodeCount; ++node) get_disk(node).max_latency = 10ms;
  const Period onset = run_period(200ms);
  const double moved_count =
      onset.remote_read_count + onset.server_hedge_count + onset.client_hedge_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(moved_count, 0.005 * onset.read_count), "moved_count");
  EXPECT_EQ(onset.failure_count, 0);
}

TEST_F(ReplicaChoiceTest, UniformlySlowLinksMoveNoReads) {
  healthy = run_period(kSampleDuration);
  simulation.set_network_options({.min_latency = 1ms, .max_latency = 3ms});
  run_period(300ms);
  expect_no_moved_reads();
}

// As in a large cluster, a session rarely has a latency of the spare core from the last second.
TEST_F(ReplicaChoiceTest, UniformlySlowLinksMakeSparseSessionsHedgeNoReads) {
  write_fraction = 0;
  for (size_t node = 0; node < kNodeCount; ++node)
    simulation.set_link_delay(cluster.get_machine(node), cluster.get_client_machine(), 5ms);
  run_period(300ms);
  requests_per_second = 3;
  run_period(2s);
  const Period period = run_period(30s);
  ASSERT_EQ(period.failure_count, 0);
  EXPECT_LT(period.client_hedge_count, 0.1 * period.read_count);
}

// Clients that avoid no node overload the faulty one, whose requests wait for its peers.
class RejectingNodeTest : public ReplicaChoiceTest {
 protected:
  RejectingNodeTest() { options.min_hedge_delay.reset(); }

  // As in a large cluster, the session sends each core only a few reads a second.
  Task<> send_sparse_reads() {
    auto session = co_await client::Session::connect({.hosts = options.hosts});
    CO_ASSERT_OK(session);
    WaitGroup reads;
    for (int count = 0; count < kSparseReadCount; ++count) {
      reads.spawn(send_sparse_read(**session, count));
      co_await sleep_for(30ms);
    }
    co_await reads.wait();
    co_await (*session)->close();
  }
  Task<> send_sparse_read(client::Session& session, int64_t id) {
    const client::IntegerValue key(id);
    const std::array<client::Value, 1> values = {key};
    const bool has_failed = !co_await session.execute_prepared(select, values);
    sparse_failure_count += has_failed;
  }

  static constexpr int kSparseReadCount = 500;
  int sparse_failure_count = 0;
};

TEST_F(RejectingNodeTest, AttractsNoReadsFromSlowerNodes) {
  write_fraction = 0;
  requests_per_second = 12'000;
  for (size_t node = 0; node < kFaultyNode; ++node) {
    SimulatedMachine& machine = cluster.get_machine(node);
    simulation.set_link_delay(machine, cluster.get_client_machine(), 100ms);
    simulation.set_link_delay(cluster.get_machine(kFaultyNode), machine, 1500ms);
  }
  run_period(1s);
  const Period overload = run_period(1s);
  ASSERT_GT(overload.failure_count, 0.1 * overload.read_count);

  constexpr int kSparseSessionCount = 8;
  simulation.run_task(cluster.get_client_machine(), [&]() -> Task<> {
    WaitGroup clients;
    for (int count = 0; count < kSparseSessionCount; ++count) clients.spawn(send_sparse_reads());
    co_await clients.wait();
  });
  // The faulty node is the preferred replica of a third of the keys.
  EXPECT_LT(sparse_failure_count, 0.4 * kSparseSessionCount * kSparseReadCount);
}

TEST_F(ReplicaChoiceTest, FrozenNodeIsAvoidedAndThenUsedAgain) {
  cluster.get_machine(kFaultyNode).pause_process();
  is_faulty_node_stopped = true;
  expect_fault_is_avoided(10);
  cluster.get_machine(kFaultyNode).resume_process();
  is_faulty_node_stopped = false;
  expect_reads_return();
}

TEST_F(ReplicaChoiceTest, NodeThatIsCutOffFromItsPeersIsAvoided) {
  cluster.isolate_node(kFaultyNode);
  expect_fault_is_avoided(10);
}

TEST_F(ReplicaChoiceTest, NodeWithSlowDiskIsAvoidedAndThenUsedAgain) {
  get_disk(kFaultyNode).device = std::make_shared<SimulatedDevice>(SimulatedDevice{100, 1e9});
  expect_fault_is_avoided(25);
  get_disk(kFaultyNode).device = nullptr;
  expect_reads_return();
}

TEST_F(ReplicaChoiceTest, NodeWithSlowLinkIsAvoidedAndThenUsedAgain) {
  delay_faulty_node_output(20ms);
  expect_fault_is_avoided(25);
  delay_faulty_node_output(0ms);
  expect_reads_return();
}

TEST_F(ReplicaChoiceTest, KilledNodeIsAvoidedAndGetsItsReadsBackGradually) {
  cluster.get_machine(kFaultyNode).kill_process();
  is_faulty_node_stopped = true;
  expect_fault_is_avoided(5);
  cluster.start_node(kFaultyNode);
  ASSERT_TRUE(simulation.run_until([&] { return cluster.is_serving(kFaultyNode); }, 10s));
  is_faulty_node_stopped = false;
  const double full_share = get_faulty_node_share(healthy);
  double share = 0;
  for (int step = 0; step < 30 && share < 0.9 * full_share; ++step) {
    const Period period = run_period(250ms);
    EXPECT_LT(period.get_late_share(), 0.01);
    EXPECT_LT(get_faulty_node_share(period) - share, 0.4 * full_share);
    share = get_faulty_node_share(period);
  }
  EXPECT_GE(share, 0.9 * full_share);
}

}  // namespace
}  // namespace widecore::simulation
