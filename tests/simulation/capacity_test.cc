// Known issues of capacity and latency. Each expected failure is a target that is missed.
#include <gtest/gtest-spi.h>

#include "simulation/fixtures/lookup_fixture.h"

namespace widecore::simulation {
namespace {

// The target of docs/internals/failure-scenarios.md.
constexpr double kMaxLateShare = 0.01;
// The healthy cluster meets the target with this.
constexpr double kDeviceOperationsPerSecond = 4500;

class CapacityTest : public LookupFixture {
 protected:
  using LookupFixture::LookupFixture;

  void expect_sustained_load() {
    run_period(500ms);
    const Period control = run_period(500ms);
    EXPECT_LT(control.get_late_share(), kMaxLateShare);
    EXPECT_EQ(control.failure_count, 0);
  }
  void restart_node(size_t node) {
    cluster.terminate_node(node);
    ASSERT_TRUE(
        simulation.run_until([&] { return !cluster.get_machine(node).is_running(); }, 1min));
    cluster.start_node(node);
    ASSERT_TRUE(simulation.run_until(
        [&] { return cluster.has_recovered(node) && cluster.is_up_everywhere(node); }, 1min));
  }
  static void expect_late_reads(const Period& period) {
    ASSERT_GT(period.read_count, 0);
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(period.get_late_share(), kMaxLateShare), "get_late_share");
  }
};

// All nodes share one device, as in the failure scenarios.
class DiskCapacityTest : public CapacityTest {
 protected:
  void SetUp() override {
    CapacityTest::SetUp();
    share_device(kDeviceOperationsPerSecond);
    expect_sustained_load();
  }
};

TEST_F(DiskCapacityTest, KilledNodeMakesReadsLate) {
  cluster.get_machine(kFaultyNode).kill_process();
  is_faulty_node_stopped = true;
  expect_late_reads(run_period(1s));
}

TEST_F(DiskCapacityTest, RollingRestartMakesReadsLate) {
  current = {};
  for (size_t node = 0; node < kNodeCount; ++node) restart_node(node);
  expect_late_reads(current);
}

TEST_F(DiskCapacityTest, ColdCacheMakesReadsLate) {
  for (size_t node = 0; node < kNodeCount; ++node) cluster.evict_cached_rows(node);
  expect_late_reads(run_period(1s));
}

TEST_F(CapacityTest, ReplayAfterAnOutageMakesReadsLate) {
  cluster.isolate_node(kFaultyNode);
  run_period(3s);
  // The isolated node still accepts inserts, which time out unless the client may hedge them.
  ASSERT_OK(simulation.run_task(cluster.get_client_machine(),
                                [&] { return insert_profiles({.is_idempotent = true}); }));
  run_period(3s);
  share_device(kDeviceOperationsPerSecond);
  expect_sustained_load();
  cluster.end_isolations();
  simulation.heal_network();
  expect_late_reads(run_period(3s));
}

class ViralKeyCapacityTest : public CapacityTest {
 protected:
  ViralKeyCapacityTest() : CapacityTest(5us) {}

  Task<> read_viral_key() {
    const client::IntegerValue key(int64_t{0});
    const std::array<client::Value, 1> values = {key};
    while (true) std::ignore = co_await viral_session->execute_prepared(select, values);
  }

  client::Session* viral_session = nullptr;
};

TEST_F(ViralKeyCapacityTest, KeyPastItsCapacityMakesOtherReadsLate) {
  viral_session =
      simulation
          .run_task(cluster.get_client_machine(), [&] { return client::Session::connect(options); })
          .value()
          .release();
  for (int count = 0; count < 4000; ++count) {
    cluster.get_client_machine().spawn_task([this] { return read_viral_key(); });
  }
  run_period(200ms);
  expect_late_reads(run_period(300ms));
}

class CpuCapacityTest : public CapacityTest {
 protected:
  CpuCapacityTest() : CapacityTest(20us) { options.limits_concurrency = false; }
};

TEST_F(CpuCapacityTest, ReadsThatAreServedUnderOverloadAreLate) {
  requests_per_second = 50'000;
  run_period(700ms);
  Period served = run_period(300ms);
  ASSERT_GT(served.failure_count, 0) << "nothing was shed";
  served.read_count -= served.failure_count;
  served.late_count -= served.failure_count;
  expect_late_reads(served);
}

}  // namespace
}  // namespace widecore::simulation
