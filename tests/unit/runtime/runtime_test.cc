#include "runtime/runtime.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>

#include <csignal>
#include <cstring>
#include <ctime>
#include <thread>

#include "base/logging.h"
#include "runtime/aligned_buffer.h"
#include "runtime/file.h"
#include "runtime/heap_pressure.h"
#include "runtime/metrics.h"
#include "runtime/process.h"
#include "runtime/resident_memory.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/synchronization.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

Task<int> return_zero() { co_return 0; }

// Makes each loop iteration take 1 ms of foreground time.
Task<> saturate_core(const bool& is_stopped) {
  while (!is_stopped) {
    for (const MonotonicTime end = get_monotonic_time() + 1ms; get_monotonic_time() < end;)
      continue;
    co_await yield_now();
  }
}

// Both checks are lower bounds of durations, which a loaded machine only lengthens.
TEST(RuntimeTest, SaturatedCoreBatchesDiskRequestsAndLengthensBackgroundSlices) {
  const auto measure_slices = []() -> Task<Duration> {
    Duration total{};
    for (int count = 0; count < 20; ++count) {
      co_await yield_now();
      const MonotonicTime start = get_monotonic_time();
      while (!should_yield()) continue;
      total += get_monotonic_time() - start;
    }
    co_return total / 20;
  };
  EXPECT_OK(run_runtime({.disk_batching_interval = 20ms}, [&]() -> Task<int> {
    const Result<File> file = co_await open_file("/proc/self/exe", OpenMode::read_only);
    bool is_stopped = false;
    WaitGroup load;
    load.spawn(saturate_core(is_stopped));
    const BacklogReporter backlog_reporter(SchedulingClass::compaction, 0.54);  // 252 shares.
    EXPECT_GT(co_await run_in_class(SchedulingClass::compaction, measure_slices()), 160us);
    for (int count = 0; count < 100; ++count) co_await yield_now();
    const MonotonicTime start = get_monotonic_time();
    for (int count = 0; count < 6 && file; ++count) {
      const Result<AlignedBuffer> magic = co_await file->read_at(1, 3);
      EXPECT_EQ(magic ? magic->view() : Bytes(), "ELF");
    }
    EXPECT_GT(get_monotonic_time() - start, 50ms);
    is_stopped = true;
    co_await load.wait();
    co_return 0;
  }));
}

TEST(RuntimeTest, RejectsInvalidOptions) {
  for (const RuntimeOptions& options : std::vector<RuntimeOptions>{{.core_count = 0},
                                                                   {.core_count = 2, .cpus = {0}},
                                                                   {.cpus = {-1}},
                                                                   {.cpus = {100'000}}}) {
    EXPECT_EQ(get_error_code(run_runtime(options, return_zero)), ErrorCode::invalid_configuration);
  }
}

TEST(RuntimeTest, PinsCores) {
  const int cpu = get_available_cpus().back();
  EXPECT_EQ(run_runtime({.cpus = {cpu}},
                        []() -> Task<int> {
                          EXPECT_EQ(get_available_cpus().size(), 1);
                          co_return sched_getcpu();
                        }),
            cpu);
}

TEST(RuntimeTest, AnyCoreEndsTheProcessAndItsLogIsWritten) {
  testing::internal::CaptureStderr();
  const Result<int> status = run_runtime({.core_count = 3}, []() -> Task<int> {
    co_await run_on_core(2, []() -> Task<> {
      for (int index = 0; index < 600; ++index) log_error("message {}", index);
      co_await exit_process(7);
    });
    co_return 0;
  });
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::EndsWith("Z ERROR [core 2] message 599\n"));
  EXPECT_EQ(status, 7);
}

TEST(RuntimeTest, DeliversTerminationSignal) {
  EXPECT_EQ(run_runtime({.core_count = 2, .handles_signals = true},
                        []() -> Task<int> {
                          co_await run_on_core(1, [] { kill(getpid(), SIGTERM); });
                          co_await wait_for_termination_signal();
                          co_return 5;
                        }),
            5);
}

TEST(RuntimeTest, MessagesWakeSleepingCores) {
  EXPECT_EQ(run_runtime({.core_count = 2, .idle_poll_duration = 0us},
                        []() -> Task<int> {
                          int sum = 0;
                          for (int round = 0; round < 5000; ++round) {
                            sum += co_await run_on_core(1, get_core_id);
                          }
                          EXPECT_GT(get_metric_value("widecore_loop_sleeps_total"), 0);
                          co_return sum;
                        }),
            5000);
}

TEST(RuntimeTest, StallDetectorSeparatesCpuTimeFromBlockedTime) {
  testing::internal::CaptureStderr();
  EXPECT_OK(run_runtime({.stall_threshold = 20ms}, []() -> Task<int> {
    std::this_thread::sleep_for(50ms);
    co_await sleep_for(1ms);
    EXPECT_EQ(get_metric_value("widecore_stalls_total"), 0);
    EXPECT_GE(get_metric_value("widecore_core_interruptions_total"), 1);
    const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 20;
    while (std::clock() < end) {
    }
    co_await sleep_for(1ms);
    EXPECT_EQ(get_metric_value("widecore_stalls_total"), 1);
    co_return 0;
  }));
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::ContainsRegex("stall: a task of class system .* backtrace: 0x"));
}

#ifndef WIDECORE_SANITIZE
long count_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

// Writes 160,000 pages of heap. Returns 0 if only code and stack pages faulted.
Task<int> fill_heap_repeatedly() {
  const size_t bytes_before = get_allocated_bytes();
  const long faults_before = count_page_faults();
  for (const size_t size : {64_KiB, 1_KiB, 4_MiB, 256_KiB}) {
    const std::vector<std::string> blocks(160_MiB / size, std::string(size - 1, 'x'));
    const size_t used_bytes = get_allocated_bytes() - bytes_before;
    if (used_bytes < 160_MiB || used_bytes > 170_MiB) co_return 1;
  }
  co_return count_page_faults() - faults_before < 100 ? 0 : 2;
}

// Frees every second block of a full heap, and then needs blocks that fit into none of the gaps.
// Returns 0 if they are all intact and resident memory is within the limit.
Task<int> replace_small_blocks_by_large_ones() {
  spawn([]() -> Task<> {
    while (true) {
      co_await wait_for_resident_excess();
      co_await sleep_for(1ms);
    }
  }());
  std::vector<std::string> blocks(800);
  for (std::string& block : blocks) block.assign(256_KiB - 1, 'a');
  for (size_t index = 0; index < blocks.size(); index += 2) std::string().swap(blocks[index]);
  const MonotonicTime deadline = get_monotonic_time() + 60s;
  for (size_t count = 0; count < 100; ++count) {
    while ((is_heap_exhausted() || measure_resident_excess() > 0) &&
           get_monotonic_time() < deadline) {
      co_await sleep_for(1ms);
    }
    blocks[2 * count].assign(1_MiB - 1, 'b');
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (blocks[index].find_first_not_of(index % 2 == 0 ? 'b' : 'a') != std::string::npos)
      co_return 1;
  }
  co_return measure_resident_excess() < get_resident_margin() ? 0 : 2;
}

TEST(RuntimeTest, FreeSpansReturnToTheKernelNearTheMemoryLimit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const RuntimeOptions options{.memory_bytes_per_core = 256_MiB};
  EXPECT_EXIT(_exit(run_runtime(options, replace_small_blocks_by_large_ones).value()),
              testing::ExitedWithCode(0), "near its limit");
}

TEST(RuntimeTest, AllocationWithinTheBudgetIsCountedAndCausesNoPageFaults) {
  // In a new process, because the allocator would reuse the memory of earlier tests.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(run_runtime({.memory_bytes_per_core = 256_MiB}, fill_heap_repeatedly).value()),
              testing::ExitedWithCode(0), "");
}

// Fills 92% of the budget with pages like the cache's, half of them at the addresses of freed
// buffers like the commit log's. Returns 0 if all are in the arena.
Task<int> fill_heap_between_io_buffers() {
  constexpr size_t kPageBytes = 256_KiB;
  constexpr size_t kBufferCount = 8;
  const long faults_before = count_page_faults();
  std::vector<std::vector<char>> pages;
  while (pages.size() * kPageBytes < 236_MiB) {
    std::vector<AlignedBuffer> buffers;
    for (size_t index = 0; index < kBufferCount; ++index) {
      buffers.emplace_back(256_KiB);
      pages.emplace_back(kPageBytes);
    }
    buffers.clear();
    for (size_t index = 0; index < kBufferCount; ++index) pages.emplace_back(kPageBytes);
  }
  co_return count_page_faults() - faults_before < 100 ? 0 : 1;
}

TEST(RuntimeTest, FreedIoBuffersLeaveNoUnusableMemory) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(
      _exit(run_runtime({.memory_bytes_per_core = 256_MiB}, fill_heap_between_io_buffers).value()),
      testing::ExitedWithCode(0), "");
}
#endif

}  // namespace
}  // namespace widecore
