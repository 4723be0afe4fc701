#include "client/concurrency_limit.h"

#include <gtest/gtest.h>

#include "runtime/simulation.h"

namespace widecore::client {
namespace {

constexpr Duration kTargetLatency = 1ms;
constexpr double kResultsPerSecond = 10'000;  // The initial limit is 10.5.

class ConcurrencyLimitTest : public testing::Test {
 protected:
  // check_admission() draws random numbers, which needs a core.
  template <typename Function>
  void run_on_core(Function function) {
    Simulation simulation(1);
    simulation.run_task(simulation.add_machine({}), function);
  }
  bool admits_request(size_t in_flight_count) {
    return !limit.check_admission(in_flight_count, timeout, call_count += call_count_increment,
                                  now);
  }
  // Each millisecond has a result and a rejection.
  void run_overload(Duration latency, Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 1ms) {
      limit.record_result(now - latency, now);
      std::ignore = admits_request(SIZE_MAX);
    }
  }

  MonotonicTime now = MonotonicTime() + 1h;
  Duration timeout = 1s;
  size_t call_count = 0;
  size_t call_count_increment = 1;
  ConcurrencyLimit limit;
};

TEST_F(ConcurrencyLimitTest, StopsForAWhileIfFewerRequestsAreNoFaster) {
  run_on_core([&] {
    limit.start(kTargetLatency, kResultsPerSecond, now);
    EXPECT_TRUE(admits_request(9));
    EXPECT_FALSE(admits_request(11));
    run_overload(5ms, 900ms);
    EXPECT_TRUE(admits_request(1000));
    limit.start(kTargetLatency, kResultsPerSecond, now);
    EXPECT_TRUE(admits_request(1000));
    now += 1s;
    limit.start(kTargetLatency, kResultsPerSecond, now);
    EXPECT_FALSE(admits_request(1000));
  });
}

TEST_F(ConcurrencyLimitTest, RisesFarAboveAnUnderestimatedCapacity) {
  run_on_core([&] {
    limit.start(kTargetLatency, kResultsPerSecond, now);
    run_overload(kTargetLatency / 4, 400ms);
    EXPECT_TRUE(admits_request(1000));
    EXPECT_TRUE(limit.is_active(now));
  });
}

TEST_F(ConcurrencyLimitTest, ConstantCallCountShowsAClosedLoopUnlessCallsTimeOut) {
  run_on_core([&] {
    call_count_increment = 0;
    timeout = 2ms;
    limit.start(kTargetLatency, kResultsPerSecond, now);
    run_overload(kTargetLatency - 1us, 2s);
    EXPECT_TRUE(limit.is_active(now));
    timeout = 1s;
    run_overload(kTargetLatency - 1us, 1s);
    EXPECT_FALSE(limit.is_active(now));
  });
}

TEST_F(ConcurrencyLimitTest, DoesNotRejectABurstAfterAnIdlePeriod) {
  run_on_core([&] {
    limit.start(kTargetLatency, kResultsPerSecond, now);
    run_overload(kTargetLatency - 1us, 3s);
    EXPECT_FALSE(admits_request(1000));
    now += 2s;
    EXPECT_TRUE(admits_request(1000));
  });
}

}  // namespace
}  // namespace widecore::client
