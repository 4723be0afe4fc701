#include "client/throttle.h"

#include <gtest/gtest.h>

#include "runtime/simulation.h"

namespace widecore::client {
namespace {

TEST(PathThrottleTest, OverloadOfOneNodeLimitsOnlyNodesWithAnOldAndLongQueue) {
  Simulation simulation(1);
  // check_admission() draws random numbers, which needs a core.
  simulation.run_task(simulation.add_machine({}), [] {
    const auto evidence = std::make_shared<OverloadEvidence>();
    PathThrottle slow_node(evidence);
    PathThrottle silent_node(evidence);
    PathThrottle fast_node(evidence);
    PathThrottle idle_node(evidence);
    const MonotonicTime start_time = MonotonicTime() + 1h;
    MonotonicTime now = start_time;
    size_t call_count = 0;
    const auto send_write = [&](PathThrottle& throttle) {
      if (throttle.check_admission(RequestKind::write, 500ms, ++call_count, now)) return;
      throttle.record_request();
    };
    for (int index = 0; index < 1000; ++index) send_write(fast_node);
    for (; !slow_node.is_active(now) && now < start_time + 5s; now += 10ms) {
      send_write(silent_node);
      EXPECT_FALSE(silent_node.is_active(now));
      fast_node.record_result(RequestKind::write, now - 1ms, now);
      send_write(slow_node);
      slow_node.record_result(RequestKind::write, now - (now - start_time) / 2, now);
    }
    ASSERT_TRUE(slow_node.is_active(now));

    for (PathThrottle* throttle : {&silent_node, &fast_node, &idle_node}) send_write(*throttle);
    EXPECT_TRUE(silent_node.is_active(now));
    EXPECT_FALSE(fast_node.is_active(now));
    EXPECT_FALSE(idle_node.is_active(now));
  });
}

TEST(PathThrottleTest, LimitLastsUntilTheSessionHasNoOtherCall) {
  Simulation simulation(1);
  simulation.run_task(simulation.add_machine({}), [] {
    PathThrottle throttle;
    MonotonicTime now = MonotonicTime() + 1h;
    size_t call_count = 100;
    for (; !throttle.is_active(now); now += 10ms) {
      ASSERT_LT(++call_count, 1000);
      ASSERT_FALSE(throttle.check_admission(RequestKind::write, 1s, call_count, now));
      throttle.record_request();
      throttle.record_result(RequestKind::write, now - 2s, now);
    }
    for (const MonotonicTime end_time = now + 30s; now < end_time; now += 1ms) {
      ASSERT_TRUE(throttle.check_admission(RequestKind::write, 1s, ++call_count, now));
      throttle.record_result(RequestKind::write, now - 375ms, now);
    }
    EXPECT_FALSE(throttle.check_admission(RequestKind::write, 1s, 1, now));
  });
}

TEST(PathThrottleTest, SparseSessionKeepsALimitThatHoldsItsTarget) {
  Simulation simulation(1);
  simulation.run_task(simulation.add_machine({}), [] {
    PathThrottle throttle;
    MonotonicTime now = MonotonicTime() + 1h;
    for (int count = 0; !throttle.is_active(now); now += 10ms) {
      ASSERT_LT(++count, 1000);
      ASSERT_FALSE(throttle.check_admission(RequestKind::write, 1s, 1, now));
      throttle.record_request();
      throttle.record_result(RequestKind::write, now - 2s, now);
    }
    for (const MonotonicTime end_time = now + 30s; now < end_time; now += 10ms) {
      ASSERT_TRUE(throttle.check_admission(RequestKind::write, 1s, 1, now));
      throttle.record_result(RequestKind::write, now - 375ms, now);
    }
  });
}

// Returns whether the throttle starts a limit while the calls grow to `max_call_count`. Each call
// adds 100 ms to the latency.
bool starts_limit(size_t max_call_count, Duration timeout) {
  Simulation simulation(1);
  return simulation.run_task(simulation.add_machine({}), [&] {
    PathThrottle throttle;
    MonotonicTime now = MonotonicTime() + 1h;
    for (size_t call_count = 1; call_count <= max_call_count; ++call_count) {
      if (throttle.check_admission(RequestKind::query, timeout, call_count, now)) return true;
      throttle.record_request();
      for (int count = 0; count < 3; ++count, now += 100ms) {
        throttle.record_result(RequestKind::query, now - call_count * 100ms, now);
      }
      if (throttle.is_active(now)) return true;
    }
    return false;
  });
}

TEST(PathThrottleTest, SmallPoolOfCallersIsLimitedOnlyNearItsTimeout) {
  EXPECT_FALSE(starts_limit(32, 10s));
  EXPECT_TRUE(starts_limit(32, 2s));
  EXPECT_TRUE(starts_limit(200, 60s));
}

}  // namespace
}  // namespace widecore::client
