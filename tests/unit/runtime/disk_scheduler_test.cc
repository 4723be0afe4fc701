#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "runtime/file.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/scheduling/disk_budget.h"
#include "runtime/scheduling/disk_latency.h"
#include "runtime/scheduling/read_queue.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

constexpr double kOperationsPerSecond = 100'000;
constexpr double kBytesPerSecond = 2000.0 * 1_MiB;
constexpr size_t kFileBytes = 512_KiB;

// Nodes on one simulated device. Foreground reads arrive in an open loop.
class DiskSchedulerTest : public testing::Test {
 protected:
  struct Measurement {
    double late_fraction = 0;  // Of the foreground reads: over 1.5 ms.
    double background_bytes_per_second = 0;
  };

  SimulatedMachine& add_node(uint32_t core_count) {
    SimulatedMachine& machine = simulation.add_machine(
        {.core_count = core_count,
         .disk = {
             .sector_bytes = 4096, .device = device, .min_latency = 50us, .max_latency = 100us}});
    machine.get_disk().write_file("/data", std::string(kFileBytes, 'x'));
    machine.start_process();
    return machine;
  }

  void throttle_device(double factor) {
    device->operations_per_second = factor * kOperationsPerSecond;
    device->bytes_per_second = factor * kBytesPerSecond;
  }

  void start_reads(SimulatedMachine& machine, CoreId core, double reads_per_second) {
    const auto issue_reads = [](DiskSchedulerTest& test, double rate) -> Task<> {
      const File file = (co_await open_file("/data", OpenMode::read_only)).value();
      while (true) {
        co_await sleep_for(Duration(get_random().draw_below(static_cast<uint64_t>(2e9 / rate))));
        const DiskLatency& disk = get_disk_latency();
        if (test.drops_excess_reads && disk.queued_reads.get_in_flight_count() >= disk.read_depth)
          continue;
        spawn(SchedulingClass::read, test.time_read(file));
      }
    };
    machine.spawn_task([=, this] { return issue_reads(*this, reads_per_second); }, core);
  }

  // The tasks transfer as much as they may.
  void start_background_work(SimulatedMachine& machine, CoreId core, double backlog) {
    for (int index = 0; index < 12; ++index) {
      machine.spawn_task(
          [=, this] {
            return run_in_class(SchedulingClass::compaction, read_in_background(backlog));
          },
          core);
    }
  }

  SimulatedMachine& start_busy_node(uint32_t core_count, double reads_per_second, double backlog) {
    SimulatedMachine& machine = add_node(core_count);
    for (CoreId core = 0; core < core_count; ++core) {
      start_reads(machine, core, reads_per_second / core_count);
      start_background_work(machine, core, backlog);
    }
    return machine;
  }

  Measurement measure_after(Duration warm_up, Duration duration = 1s) {
    simulation.run_for(warm_up);
    read_count = late_count = background_bytes = 0;
    simulation.run_for(duration);
    const Measurement result{late_count / std::max(read_count, 1.0),
                             background_bytes / to_seconds(duration)};
    fmt::print("late reads: {:.2f}%, background: {:.0f} MiB/s\n", 100 * result.late_fraction,
               result.background_bytes_per_second / 1_MiB);
    return result;
  }

  Task<> time_read(const File& file) {
    const MonotonicTime start_time = get_monotonic_time();
    EXPECT_OK(co_await file.read_at(0, 4_KiB));
    ++read_count;
    late_count += get_monotonic_time() - start_time > 1500us;
  }

  Task<> read_in_background(double backlog) {
    const File file = (co_await open_file("/data", OpenMode::read_only)).value();
    const BacklogReporter backlog_reporter(get_scheduling_class(), backlog);
    while (true) {
      EXPECT_OK(co_await file.read_at(0, 128_KiB));
      background_bytes += 128_KiB;
    }
  }

  Simulation simulation{1};
  const std::shared_ptr<SimulatedDevice> device =
      std::make_shared<SimulatedDevice>(SimulatedDevice{kOperationsPerSecond, kBytesPerSecond});
  // Like a MissQueue that refuses the reads for which the core's queue has no room.
  bool drops_excess_reads = false;
  double read_count = 0;
  double late_count = 0;
  double background_bytes = 0;
};

TEST_F(DiskSchedulerTest, BackgroundWorkUsesAnIdleDevice) {
  start_background_work(add_node(1), 0, 0);
  EXPECT_GT(measure_after(10ms, 100ms).background_bytes_per_second, 0.7 * kBytesPerSecond);
}

TEST_F(DiskSchedulerTest, BudgetFallsWhenTheDeviceIsThrottledAndRisesAfterwards) {
  start_busy_node(32, 16'000, 0);
  const Measurement healthy = measure_after(4s);
  EXPECT_LT(healthy.late_fraction, 0.01);
  EXPECT_GT(healthy.background_bytes_per_second, 0.3 * kBytesPerSecond);

  throttle_device(0.25);
  const Measurement throttled = measure_after(200ms, 2s);
  EXPECT_LT(throttled.late_fraction, 0.01);
  // The reads leave 23% of the device's time.
  EXPECT_GT(throttled.background_bytes_per_second, 0.02 * device->bytes_per_second);

  throttle_device(1);
  EXPECT_GT(measure_after(4s).background_bytes_per_second, 0.3 * kBytesPerSecond);
}

TEST_F(DiskSchedulerTest, NodesOnOneThrottledDeviceHoldTheTarget) {
  throttle_device(0.25);
  for (int index = 0; index < 6; ++index) start_busy_node(4, 2000, 0);
  const Measurement measurement = measure_after(2s, 3s);
  EXPECT_LT(measurement.late_fraction, 0.01);
  EXPECT_GT(measurement.background_bytes_per_second, 0.1 * device->bytes_per_second);
}

TEST_F(DiskSchedulerTest, BackgroundWorkYieldsToTheReadsOfAnotherCore) {
  throttle_device(0.05);
  SimulatedMachine& machine = add_node(3);
  start_reads(machine, 1, 2000);
  start_background_work(machine, 2, 0);
  EXPECT_LT(measure_after(1s, 3s).background_bytes_per_second, 0.1 * device->bytes_per_second);
}

TEST_F(DiskSchedulerTest, FullBacklogKeepsItsShareOfAnOverloadedDevice) {
  throttle_device(0.25);
  start_busy_node(2, 30'000, 1);
  const Measurement measurement = measure_after(200ms, 300ms);
  EXPECT_GT(measurement.late_fraction, 0.9);
  EXPECT_GT(measurement.background_bytes_per_second, 0.4 * device->bytes_per_second);
}

TEST_F(DiskSchedulerTest, BacklogsOfManyCoresShareOneLimit) {
  for (const double backlog : {0.8, 1.0}) {
    SimulatedMachine& machine = start_busy_node(32, 16'000, backlog);
    const Measurement measurement = measure_after(200ms, 2s);
    EXPECT_LT(measurement.late_fraction, 0.01) << "backlog=" << backlog;
    EXPECT_GT(measurement.background_bytes_per_second, 0.6 * kBytesPerSecond);
    machine.kill_process();
  }
}

TEST_F(DiskSchedulerTest, ManyCoresFillADeviceThatNeedsADeepQueue) {
  throttle_device(10);
  DiskOptions& options = start_busy_node(32, 4000, 1).get_disk().get_options();
  options.min_latency = 2ms;
  options.max_latency = 2500us;
  // 8 units in flight would transfer 450 MiB/s.
  EXPECT_GT(measure_after(3s).background_bytes_per_second, 2000_MiB);
}

TEST_F(DiskSchedulerTest, WorkWithoutBacklogProgressesOnAnOverloadedDevice) {
  throttle_device(0.25);
  start_busy_node(2, 30'000, 0);
  EXPECT_GT(measure_after(500ms, 500ms).background_bytes_per_second, 2 * 9 * 128_KiB);
}

TEST_F(DiskSchedulerTest, ExcessReadsWaitOutsideTheDevice) {
  constexpr int kNodeCount = 12;
  for (int index = 0; index < kNodeCount; ++index) {
    start_reads(add_node(1), 0, 1.05 * kOperationsPerSecond / kNodeCount);
  }
  measure_after(2s, 500ms);
  const double capacity = 1 / (1 / kOperationsPerSecond + 4_KiB / kBytesPerSecond);
  EXPECT_GT(read_count, 0.95 * capacity * 0.5);
  // With 32 reads of each node in the device, this takes 4.6 ms.
  simulation.run_task(add_node(1), []() -> Task<> {
    const File file = (co_await open_file("/data", OpenMode::read_only)).value();
    const MonotonicTime start_time = get_monotonic_time();
    EXPECT_OK(co_await file.read_at(0, 4_KiB));
    EXPECT_LT(get_monotonic_time() - start_time, 2ms);
  });
}

// Each core that joins finds the queue of the others, and takes it for unavoidable.
TEST_F(DiskSchedulerTest, CoresThatOverloadADeviceInTurnKeepItsQueueShort) {
  constexpr int kCoreCount = 32;
  throttle_device(0.25);
  SimulatedMachine& machine = add_node(kCoreCount);
  for (CoreId core = 0; core < kCoreCount; ++core) start_reads(machine, core, 100);
  for (CoreId core = 0; core < kCoreCount; ++core) {
    simulation.run_for(100ms);
    start_reads(machine, core, 1000);
  }
  simulation.run_for(4s);
  const double request_seconds =
      1 / device->operations_per_second + 4_KiB / device->bytes_per_second;
  simulation.run_task(add_node(1), [&]() -> Task<> {
    const File file = (co_await open_file("/data", OpenMode::read_only)).value();
    const MonotonicTime start_time = get_monotonic_time();
    EXPECT_OK(co_await file.read_at(0, 4_KiB));
    const double queue_length = to_seconds(get_monotonic_time() - start_time) / request_seconds;
    fmt::print("requests in the device: {:.0f}\n", queue_length);
    EXPECT_LT(queue_length, 256) << "the block layer has 256 tags";
  });
}

// A core sleeps in its submission once the requests exceed the tags of the block layer, often 256.
// Its cache hits are then late too.
class ManyCoreDiskTest : public DiskSchedulerTest {
 protected:
  static constexpr uint32_t kCoreCount = 32;
  static constexpr size_t kTagCount = 256;

  void start_on_all_cores(double reads_per_second) {
    drops_excess_reads = true;
    for (CoreId core = 0; core < kCoreCount; ++core)
      start_reads(machine, core, reads_per_second / kCoreCount);
  }

  void expect_short_queue_and_busy_device() {
    simulation.run_for(500ms);
    size_t max_in_flight_count = 0;
    read_count = 0;
    for (int sample = 0; sample < 40; ++sample) {
      size_t in_flight_count = 0;
      const auto count_reads = [&]() -> Task<> {
        in_flight_count += get_disk_latency().reads.get_in_flight_count();
        co_return;
      };
      for (CoreId core = 0; core < kCoreCount; ++core) machine.spawn_task(count_reads, core);
      simulation.run_for(100ms);
      max_in_flight_count = std::max(max_in_flight_count, in_flight_count);
    }
    fmt::print("at most {} reads in flight, {} reads/s\n", max_in_flight_count, read_count / 4);
    EXPECT_LT(max_in_flight_count, kTagCount);
    EXPECT_GT(read_count / 4, 0.6 * device->operations_per_second);
  }

  SimulatedMachine& machine = add_node(kCoreCount);
};

TEST_F(ManyCoreDiskTest, QueueIsShortWhenReadsSaturateTheDeviceAfterABulkLoad) {
  throttle_device(0.75);
  for (CoreId core = 0; core < kCoreCount; ++core) start_background_work(machine, core, 0.25);
  simulation.run_for(100ms);
  start_on_all_cores(110'000);
  expect_short_queue_and_busy_device();
}

TEST_F(ManyCoreDiskTest, QueueIsShortWhenTheDeviceBecomesSlower) {
  start_on_all_cores(60'000);
  for (const double factor : {0.6, 0.25, 0.1}) {
    throttle_device(1);
    simulation.run_for(1s);
    throttle_device(factor);
    expect_short_queue_and_busy_device();
  }
}

TEST_F(DiskSchedulerTest, ReadDepthRecoversOnADeviceWhoseLatencyHasGrown) {
  SimulatedMachine& machine = add_node(1);
  start_reads(machine, 0, 4000);
  simulation.run_for(200ms);
  DiskOptions& options = machine.get_disk().get_options();
  options.min_latency = 3ms;
  options.max_latency = 6ms;
  measure_after(4s);
  // A depth of 4 would serve 900 reads.
  EXPECT_GT(read_count, 3800);
}

TEST(ReadQueueTest, BurstOfSlowReadsDoesNotBecomeTheBaseLatency) {
  ReadQueue queue(/*max_added_latency=*/1ms);
  const auto run_period = [&](Duration latency) {
    queue.record_latency(latency);
    queue.adjust_depth();
  };
  run_period(100us);
  while (queue.get_depth() > 4) run_period(6ms);
  run_period(6ms);
  // The device is saturated, so each read in flight adds to the latency.
  for (int count = 0; count < 10; ++count) run_period(std::lround(queue.get_depth()) * 220us);
  EXPECT_LT(queue.get_depth(), 10);
}

// Runs the periods of a core whose queue is always full. `get_latency` takes the depth.
double saturate_queue(ReadQueue& queue, int period_count,
                      const std::function<Duration(double)>& get_latency) {
  for (int period = 0; period < period_count; ++period) {
    std::vector<Semaphore::Permit> permits;
    while (permits.size() < static_cast<size_t>(queue.get_depth())) {
      Semaphore::Awaiter slot = queue.acquire_slot();
      if (!slot.await_ready()) break;
      permits.push_back(slot.await_resume());
    }
    const Duration latency = get_latency(queue.get_depth());
    const double read_count = queue.get_depth() * 20ms / latency;
    for (int count = 0; count < read_count; ++count) queue.record_latency(latency);
    queue.adjust_depth();
  }
  return queue.get_depth();
}

TEST(ReadQueueTest, FullQueueRegainsItsDepthOnASlowerDevice) {
  for (Duration latency = 2500us; latency < 50ms; latency += latency / 8) {
    ReadQueue queue(/*max_added_latency=*/1ms);
    saturate_queue(queue, 5, [](double) { return 100us; });
    EXPECT_EQ(saturate_queue(queue, 200, [&](double) { return latency; }), 32) << latency / 1us;
  }
}

TEST(ReadQueueTest, ManyCoresKeepALowDepthOnASaturatedDevice) {
  for (const int core_count : {24, 32, 48, 64}) {
    ReadQueue queue(/*max_added_latency=*/1ms);
    saturate_queue(queue, 5, [](double) { return 100us; });
    const auto get_latency = [&](double depth) { return std::lround(core_count * depth) * 13us; };
    EXPECT_LT(saturate_queue(queue, 500, get_latency), 6.5) << core_count;
  }
}

TEST(ReadQueueTest, LongBurstOfSlowReadsDoesNotRaiseTheDepth) {
  ReadQueue queue(/*max_added_latency=*/1ms);
  saturate_queue(queue, 5, [](double) { return 100us; });
  saturate_queue(queue, 8, [](double) { return 6ms; });
  EXPECT_LT(saturate_queue(queue, 50, [](double depth) { return std::lround(depth) * 220us; }), 8);
}

TEST_F(DiskSchedulerTest, BacklogSettlesWhereTheWorkKeepsUp) {
  throttle_device(0.25);
  constexpr double kArrivalBytesPerSecond = 150_MiB;
  constexpr double kLimitBytes = 100_MiB;
  double max_backlog = 0;
  SimulatedMachine& machine = add_node(1);
  start_reads(machine, 0, 8000);
  const auto work_off_arrivals = [&]() -> Task<> {
    const File file = (co_await open_file("/data", OpenMode::read_only)).value();
    BacklogReporter backlog_reporter(SchedulingClass::compaction);
    for (double done_bytes = 0;; done_bytes += 128_KiB) {
      const double backlog =
          (to_seconds(simulation.get_elapsed_time()) * kArrivalBytesPerSecond - done_bytes) /
          kLimitBytes;
      max_backlog = std::max(max_backlog, backlog);
      backlog_reporter.set_backlog(backlog);
      EXPECT_OK(co_await file.read_at(0, 128_KiB));
      background_bytes += 128_KiB;
    }
  };
  machine.spawn_task(
      [&] { return run_in_class(SchedulingClass::compaction, work_off_arrivals()); });
  const Measurement measurement = measure_after(3s);
  EXPECT_NEAR(measurement.background_bytes_per_second / kArrivalBytesPerSecond, 1, 0.1);
  EXPECT_LT(max_backlog, 0.9);
  EXPECT_LT(measurement.late_fraction, 0.01);
}

TEST_F(DiskSchedulerTest, SyncsAndDiscardsAreCharged) {
  SimulatedMachine& machine = add_node(1);
  start_reads(machine, 0, 1000);
  simulation.run_for(100ms);
  const auto run_background_work = []() -> Task<> {
    File file = (co_await open_file("/data", OpenMode::read_write)).value();
    EXPECT_OK(co_await file.read_at(0, 128_KiB));
    MonotonicTime start_time = get_monotonic_time();
    co_await wait_for_discard_budget(100 * 128_KiB);
    EXPECT_GT(get_monotonic_time() - start_time, 5 * 100 * estimate_disk_time(128_KiB));

    for (int index = 0; index < 100; ++index) EXPECT_OK(co_await file.sync_data());
    start_time = get_monotonic_time();
    EXPECT_OK(co_await file.read_at(0, 4_KiB));
    EXPECT_GT(get_monotonic_time() - start_time, 30ms);
  };
  simulation.run_task(machine,
                      [&] { return run_in_class(SchedulingClass::scan, run_background_work()); });
}

// Returns the fraction of a saturated core that a background class gets.
double measure_cpu_share(double backlog) {
  double background_count = 0;
  double total_count = 0;
  const auto count_checks = [&](bool is_counted) -> Task<> {
    while (true) {
      ++total_count;
      background_count += is_counted;
      co_await yield_if_needed();
    }
  };
  run_in_simulation(
      [&]() -> Task<> {
        const BacklogReporter other_reporter(SchedulingClass::flush, backlog / 2);
        const BacklogReporter backlog_reporter(SchedulingClass::flush, backlog);
        {
          const BacklogReporter withdrawn_reporter(SchedulingClass::flush, 1);
        }
        spawn(SchedulingClass::flush, count_checks(true));
        spawn(SchedulingClass::read, count_checks(false));
        co_await sleep_for(200ms);
        EXPECT_GT(get_foreground_load(), 0.45);
      },
      {.task_cost = 8us});
  return background_count / total_count;
}

TEST(BacklogTest, CpuShareFollowsTheLargestReportedBacklog) {
  EXPECT_NEAR(measure_cpu_share(0), 50.0 / 1050, 0.01);
  EXPECT_NEAR(measure_cpu_share(0.5), 224.0 / 1224, 0.03);
  EXPECT_GT(measure_cpu_share(1), 0.35);
}

}  // namespace
}  // namespace widecore
