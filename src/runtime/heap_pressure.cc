#include "runtime/heap_pressure.h"

#include "base/bytes.h"
#include "base/logging.h"
#include "runtime/clock.h"
#include "runtime/process.h"
#include "runtime/resident_memory.h"
#include "runtime/scheduler.h"
#include "runtime/timer.h"
#include "runtime/uring/memory.h"

namespace widecore {
namespace {

// Fractions of the budget. The difference absorbs a burst of requests, and the remainder is for the
// allocator's unused memory and for the requests that still run while the heap is exhausted.
constexpr double kCacheTargetFraction = 0.90;
constexpr double kExhaustionFraction = 0.935;
// A smaller heap is not the cause of high resident memory, so shrinking it would not help.
constexpr double kMinReducibleFraction = 0.5;
// What a process allocates whatever its budget is.
constexpr size_t kFixedHeapBytes = 8_MiB;
constexpr size_t kGateBufferDivisor = 32;
// A measurement reads the counters of all threads.
constexpr Duration kMeasurementInterval = 10ms;
// For a core that receives no requests.
constexpr Duration kIdleMeasurementInterval = 1s;
// A sweep of the free spans ends so many margins below the threshold of resident memory, or after
// this share of a core's budget.
constexpr int64_t kSweepMarginCount = 4;
constexpr size_t kSweepDivisor = 2;
constexpr size_t kSweepStepBytes = 1_MiB;
// After a sweep that has freed too little, the next waits this many times as long as it took.
constexpr int kSweepPauseFactor = 50;
constexpr Duration kMaxSweepPause = 10s;

// Constant while the cores run.
constinit size_t heap_budget_bytes = 0;
constinit int64_t heap_core_count = 1;

// The last measurement is valid until this time, or until the thread has used up its headroom.
constinit thread_local MonotonicTime next_measurement_time{};
constinit thread_local int64_t max_thread_bytes = 0;
constinit thread_local MonotonicTime next_sweep_time{};  // kNoDeadline during a sweep.
thread_local ConditionVariable resident_level_is_high;

int64_t measure_headroom(double fraction) {
  const double limit = fraction * static_cast<double>(heap_budget_bytes) + kFixedHeapBytes;
  return (static_cast<int64_t>(limit) - static_cast<int64_t>(get_allocated_bytes())) /
         heap_core_count;
}

// Returns the pages of free memory to the kernel. The allocator reuses the spans without pages as
// readily as those with them, so otherwise the cache would have to make up for the latter.
Task<> sweep_free_spans() {
  const MonotonicTime start_time = get_monotonic_time();
  if (std::exchange(next_sweep_time, kNoDeadline) == MonotonicTime{}) {
    log_warning(
        "resident memory is near its limit, so this core returns free pages to the kernel and may "
        "shrink its row cache");
  }
  FreeSpanStack spans;
  bool has_reached_target = false;
  for (size_t size = 0; !has_reached_target && size < get_heap_budget_per_core() / kSweepDivisor;) {
    void* const span = spans.take_span();
    if (span == nullptr) break;
    discard_block_pages(span, FreeSpanStack::kSpanBytes);
    size += FreeSpanStack::kSpanBytes;
    has_reached_target = size % kSweepStepBytes == 0 &&
                         measure_resident_excess() < -kSweepMarginCount * get_resident_margin();
    co_await yield_if_needed();
  }
  while (!spans.is_empty()) {
    spans.release_span();
    co_await yield_if_needed();
  }
  const MonotonicTime now = get_monotonic_time();
  next_sweep_time = now;
  if (!has_reached_target)
    next_sweep_time += std::min(kSweepPauseFactor * (now - start_time), kMaxSweepPause);
}

}  // namespace

void set_heap_budget(size_t budget_bytes, uint32_t core_count) {
  heap_budget_bytes = budget_bytes;
  heap_core_count = core_count;
  set_resident_memory_budget(budget_bytes, core_count);
}

size_t get_heap_budget_per_core() { return heap_budget_bytes / heap_core_count; }

int64_t measure_cache_headroom() {
  return heap_budget_bytes == 0 ? INT64_MAX / 2 : measure_headroom(kCacheTargetFraction);
}

Task<size_t> wait_for_resident_excess() {
  while (true) {
    if (const int64_t excess_bytes = measure_resident_excess(); excess_bytes > 0) {
      if (get_monotonic_time() >= next_sweep_time) spawn(sweep_free_spans());
      const int64_t reducible_bytes = -measure_headroom(kMinReducibleFraction);
      if (reducible_bytes > 0) co_return std::min(excess_bytes / heap_core_count, reducible_bytes);
      co_await sleep_for(kMeasurementInterval);
    }
    co_await resident_level_is_high.wait_until(get_monotonic_time() + kIdleMeasurementInterval);
  }
}

bool is_heap_exhausted() {
  if (heap_budget_bytes == 0) return false;
  if (const ResidentLevel level = get_resident_level(); level != ResidentLevel::normal)
      [[unlikely]] {
    resident_level_is_high.notify_all();
    if (level == ResidentLevel::critical && measure_headroom(kMinReducibleFraction) < 0)
      return true;
  }
  const int64_t thread_bytes = get_thread_allocated_bytes();
  if (thread_bytes <= max_thread_bytes && get_cached_time() < next_measurement_time) [[likely]]
    return false;
  // The allocator reports only large blocks.
  if (get_cached_time() >= next_measurement_time) measure_resident_excess();
  const int64_t headroom = measure_headroom(kExhaustionFraction);
  max_thread_bytes = thread_bytes + headroom;
  next_measurement_time = get_cached_time() + kMeasurementInterval;
  return headroom < 0;
}

HeapGate::HeapGate(const uint64_t& buffer_bytes)
    : buffer_bytes_(buffer_bytes),
      max_buffer_bytes_(heap_budget_bytes == 0 ? UINT64_MAX
                                               : get_heap_budget_per_core() / kGateBufferDivisor) {}

Task<> HeapGate::wait_until_open() {
  const Semaphore::Permit permit = co_await first_waiter_mutex_.acquire();
  while (is_closed()) co_await may_have_opened_.wait();
}

Task<> HeapGate::wait_as_continuation() {
  ++waiting_continuation_count_;
  const Semaphore::Permit permit = co_await first_continuation_mutex_.acquire();
  while (lacks_memory()) co_await may_have_opened_.wait();
  --waiting_continuation_count_;
}

}  // namespace widecore
