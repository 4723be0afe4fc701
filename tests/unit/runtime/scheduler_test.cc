#include "runtime/scheduler.h"

#include <gmock/gmock.h>

#include "backend_test.h"
#include "runtime/cross_core.h"
#include "runtime/metrics.h"
#include "runtime/metrics_export.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/synchronization.h"

namespace widecore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using SchedulerTest = BackendTest;
INSTANTIATE_FOR_BOTH_BACKENDS(SchedulerTest);

Task<int> return_after(Duration delay, int value) {
  co_await sleep_for(delay);
  co_return value;
}

TEST_P(SchedulerTest, LongChainOfReadyTasksDoesNotGrowTheStack) {
  run_test([]() -> Task<> {
    int64_t sum = 0;
    for (int index = 0; index < 1'000'000; ++index)
      sum += co_await invoke_as_task([] { return 1; });
    EXPECT_EQ(sum, 1'000'000);
  });
}

TEST_P(SchedulerTest, TaskDoesNotQueueBehindAllTasksOfAnotherForegroundClass) {
  run_test([]() -> Task<> {
    constexpr int kReadCount = 100'000;
    int finished_read_count = 0;
    WaitGroup group;
    const auto run_read = [&]() -> Task<> {
      co_await yield_now();
      ++finished_read_count;
    };
    for (int index = 0; index < kReadCount; ++index)
      group.spawn(run_in_class(SchedulingClass::read, run_read()));
    co_await run_in_class(SchedulingClass::write, invoke_as_task([&]() -> Task<> {
                            co_await yield_now();
                            EXPECT_LT(finished_read_count, kReadCount / 2);
                          }));
    co_await group.wait();
  });
}

TEST_P(SchedulerTest, ClassIsInheritedAcrossSuspensionsAndCores) {
  run_test([]() -> Task<> {
    const auto check_class = [](SchedulingClass expected) -> Task<> {
      co_await sleep_for(10us);
      EXPECT_EQ(get_scheduling_class(), expected);
      EXPECT_EQ(co_await run_on_core(1, get_scheduling_class), expected);
      co_await run_on_auxiliary_thread([] {});
      EXPECT_EQ(get_scheduling_class(), expected);
    };
    WaitGroup group;
    for (const auto expected : {SchedulingClass::read, SchedulingClass::compaction}) {
      co_await run_in_class(expected, check_class(expected));
      group.add_pending();
      spawn(expected, invoke_as_task([&, expected]() -> Task<> {
              co_await check_class(expected);
              group.mark_done();
            }));
      EXPECT_EQ(get_scheduling_class(), SchedulingClass::system);
    }
    co_await group.wait();
  });
}

TEST_P(SchedulerTest, BusyClassesDoNotStarveEachOtherOrTimers) {
  run_test([]() -> Task<> {
    std::array<int, kSchedulingClassCount> iteration_counts{};
    bool is_stopped = false;
    WaitGroup group;
    const auto spin = [&]() -> Task<> {
      while (!is_stopped) {
        ++iteration_counts[std::to_underlying(get_scheduling_class())];
        co_await yield_if_needed();
      }
    };
    for (size_t index = 0; index < kSchedulingClassCount; ++index) {
      group.spawn(run_in_class(static_cast<SchedulingClass>(index), invoke_as_task(spin)));
    }
    do {
      co_await sleep_for(1ms);
    } while (std::ranges::min(iteration_counts) < 1000);
    is_stopped = true;
    EXPECT_TRUE(co_await group.wait_until(get_monotonic_time() + 1min));
  });
}

TEST(SchedulingSharesTest, BackgroundClassesRunInProportionToTheirShares) {
  std::array<double, 2> slice_counts{};
  run_in_simulation([&]() -> Task<> {
    const BacklogReporter backlog_reporter(SchedulingClass::flush, 0.463);  // 200 shares.
    const auto count_slices = [](double& count) -> Task<> {
      while (true) {
        while (!should_yield()) {
        }
        ++count;
        co_await yield_now();
      }
    };
    spawn(SchedulingClass::flush, count_slices(slice_counts[0]));
    spawn(SchedulingClass::scan, count_slices(slice_counts[1]));
    co_await sleep_for(100ms);
  });
  EXPECT_NEAR(slice_counts[0] / slice_counts[1], 4, 0.1);
}

TEST_P(SchedulerTest, TimersFireOnceAndNeverEarlyUnlessCancelled) {
  run_test([]() -> Task<> {
    struct Probe {
      Timer timer;
      int fire_count = 0;
    };
    std::vector<Probe> probes(2000);
    for (Probe& probe : probes) {
      probe.timer.set_callback([&probe] {
        EXPECT_GE(get_monotonic_time(), probe.timer.get_deadline());
        ++probe.fire_count;
      });
      probe.timer.arm_after(1h);
    }
    Random random(1);
    for (size_t index = 0; index < probes.size(); ++index) {
      probes[index].timer.arm_after(Duration(random.draw_below(1 << random.draw_below(24))));
      if (index % 3 == 0) probes[index].timer.cancel();
      if (index % 100 == 0) co_await sleep_for(100us);
    }
    co_await sleep_for(9ms);
    for (size_t index = 0; index < probes.size(); ++index) {
      EXPECT_EQ(probes[index].fire_count, index % 3 == 0 ? 0 : 1) << index;
    }
  });
}

TEST(TimerTest, SleepEndsAtItsDeadline) {
  run_in_simulation([]() -> Task<> {
    for (Duration duration = 1us; duration < 20min; duration *= 3) {
      const MonotonicTime deadline = get_monotonic_time() + duration;
      co_await sleep_until(deadline);
      EXPECT_LE(get_monotonic_time() - deadline, 20us);
    }
  });
}

TEST_P(SchedulerTest, ConditionVariableAndEventReportTimeouts) {
  run_test([]() -> Task<> {
    ConditionVariable condition;
    EXPECT_FALSE(co_await condition.wait_for(100us));
    EXPECT_FALSE(condition.has_waiters());
    Event event;
    EXPECT_FALSE(co_await event.wait_for(100us));
    Timer timer([&] { event.set(); });
    timer.arm_after(100us);
    EXPECT_TRUE(co_await event.wait_for(1min));
    EXPECT_TRUE(co_await event.wait());
  });
}

TEST_P(SchedulerTest, SemaphoreIsFifoAndSkipsExpiredWaiters) {
  run_test([]() -> Task<> {
    Semaphore semaphore(3);
    std::vector<int> order;
    const auto acquire = [&](int id, size_t units, MonotonicTime deadline) -> Task<> {
      const Semaphore::Permit permit = co_await semaphore.acquire(units, deadline);
      order.push_back(permit ? id : -id);
    };
    Semaphore::Permit held = semaphore.try_acquire(2);
    WaitGroup group;
    group.spawn(acquire(1, 3, get_monotonic_time() + 1ms));
    group.spawn(acquire(2, 1, kNoDeadline));
    EXPECT_FALSE(semaphore.try_acquire());
    co_await group.wait();
    EXPECT_THAT(order, ElementsAre(-1, 2));
    held.release();
    EXPECT_EQ(semaphore.get_available_units(), 3);
  });
}

TEST_P(SchedulerTest, WhenAllKeepsTheOrderOfResults) {
  run_test([]() -> Task<> {
    std::vector<Task<int>> tasks;
    tasks.reserve(3);
    for (int index = 0; index < 3; ++index) tasks.push_back(return_after((3 - index) * 1ms, index));
    EXPECT_THAT(co_await when_all(std::move(tasks)), ElementsAre(0, 1, 2));
    std::vector<Task<Result<>>> steps;
    steps.push_back(invoke_as_task([] { return Result<>(); }));
    steps.push_back(invoke_as_task([] { return Result<>(make_error(ErrorCode::conflict, "")); }));
    EXPECT_EQ(get_error_code(co_await when_all_succeed(std::move(steps))), ErrorCode::conflict);
  });
}

TEST_P(SchedulerTest, CrossCoreCallsBeyondTheRingCapacityStartInOrder) {
  run_test([]() -> Task<> {
    EXPECT_THAT(co_await run_on_all_cores(get_core_id), ElementsAre(0, 1));
    int next_index = 0;  // Used on core 1 only.
    std::vector<Task<bool>> calls;
    calls.reserve(20'000);
    for (int index = 0; index < 20'000; ++index) {
      calls.push_back(run_on_core(1, [&, index] { return next_index++ == index; }));
    }
    EXPECT_THAT(co_await when_all(std::move(calls)), testing::Each(true));
    EXPECT_EQ(get_core_id(), 0);
  });
}

TEST_P(SchedulerTest, ManyAuxiliaryJobsReturnTheirResults) {
  run_test([]() -> Task<> {
    std::vector<Task<bool>> jobs;
    jobs.reserve(1000);
    for (int index = 0; index < 1000; ++index) {
      jobs.push_back(invoke_as_task([index]() -> Task<bool> {
        co_return co_await run_on_auxiliary_thread([index] { return index * 2; }) == index * 2;
      }));
    }
    EXPECT_THAT(co_await when_all(std::move(jobs)), testing::Each(true));
  });
}

TEST_P(SchedulerTest, MetricsOfAllCoresAreCollectedAndEscaped) {
  run_test([]() -> Task<> {
    co_await run_on_all_cores([] {
      register_counter("test_total", "Help.", {{"table", "a\"b\\\n"}}).increment(get_core_id() + 1);
    });
    register_gauge("test_depth", "Help.", {{"kind", "x"}}).set_value(-4);
    register_gauge("test_depth", "Help.", {{"kind", "y"}}).set_value(1);
    register_gauge("test_depth", "Help.", {{"kind", "y"}}).add_value(1);
    register_histogram("test_seconds", "Help.").record_value(1200);
    register_metric_function("test_ratio", "Help.", [] { return 0.5; });
    EXPECT_EQ(get_metric_value("test_depth"), -2);
    EXPECT_EQ(get_metric_value("test_depth", {{"kind", "y"}}), 2);

    const std::string text = co_await collect_metrics(MetricDetail::cores);
    EXPECT_THAT(text, HasSubstr(R"(# TYPE test_total counter
test_total{core="0",table="a\"b\\\n"} 1
test_total{core="1",table="a\"b\\\n"} 2
)"));
    EXPECT_THAT(text, HasSubstr(R"(test_seconds_bucket{core="0",le="0.001"} 0
test_seconds_bucket{core="0",le="0.0015"} 1)"));
    EXPECT_THAT(text, HasSubstr(R"(test_seconds_sum{core="0"} 0.0012)"));
    EXPECT_THAT(text, HasSubstr(R"(test_ratio{core="0"} 0.5)"));
  });
}

TEST_P(SchedulerTest, MetricsOfANodeCombineItsCores) {
  run_test([]() -> Task<> {
    co_await run_on_all_cores([] {
      const int number = get_core_id() + 1;
      register_counter("test_total", "Help.", {{"table", "a"}}).increment(number);
      register_gauge("test_bytes", "Help.").set_value(number);
      register_gauge("test_ratio", "Help.").set_value(number);
      register_counter("widecore_core_test_total", "Help.").increment(number);
      register_histogram("test_seconds", "Help.").record_value(number * 1200);
    });
    const size_t count = get_core_count();
    const size_t sum = count * (count + 1) / 2;
    const std::string text = co_await collect_metrics(MetricDetail::node);
    EXPECT_THAT(text, HasSubstr(fmt::format("\ntest_total{{table=\"a\"}} {}\n", sum)));
    EXPECT_THAT(text, HasSubstr(fmt::format("\ntest_bytes {}\n", sum)));
    EXPECT_THAT(text, HasSubstr(fmt::format("\ntest_ratio {}\n", count)));
    EXPECT_THAT(text, HasSubstr("\nwidecore_core_test_total{core=\"1\"} 2\n"));
    EXPECT_THAT(text, HasSubstr("\ntest_seconds_bucket{le=\"0.002\"} 1\n"
                                "test_seconds_bucket{le=\"0.003\"} 2\n"));
    EXPECT_THAT(text, HasSubstr(fmt::format("\ntest_seconds_count {}\n", count)));
  });
}

}  // namespace
}  // namespace widecore
