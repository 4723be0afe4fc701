#include "runtime/heap_pressure.h"

#include "base/bytes.h"
#include "runtime/clock.h"
#include "runtime/process.h"

namespace widecore {
namespace {

// Fractions of the budget. The difference absorbs a burst of requests, and the remainder is for the
// allocator's unused memory and for the requests that still run while the heap is exhausted.
constexpr double kCacheTargetFraction = 0.90;
constexpr double kExhaustionFraction = 0.935;
// What a process allocates whatever its budget is.
constexpr size_t kFixedHeapBytes = 8_MiB;
constexpr size_t kGateBufferDivisor = 32;
// A measurement reads the counters of all threads.
constexpr Duration kMeasurementInterval = 10ms;

// Constant while the cores run.
constinit size_t heap_budget_bytes = 0;
constinit int64_t heap_core_count = 1;

// The last measurement is valid until this time, or until the thread has used up its headroom.
constinit thread_local MonotonicTime next_measurement_time{};
constinit thread_local int64_t max_thread_bytes = 0;

int64_t measure_headroom(double fraction) {
  const double limit = fraction * static_cast<double>(heap_budget_bytes) + kFixedHeapBytes;
  return (static_cast<int64_t>(limit) - static_cast<int64_t>(get_allocated_bytes())) /
         heap_core_count;
}

}  // namespace

void set_heap_budget(size_t budget_bytes, uint32_t core_count) {
  heap_budget_bytes = budget_bytes;
  heap_core_count = core_count;
}

size_t get_heap_budget_per_core() { return heap_budget_bytes / heap_core_count; }

int64_t measure_cache_headroom() {
  return heap_budget_bytes == 0 ? INT64_MAX / 2 : measure_headroom(kCacheTargetFraction);
}

bool is_heap_exhausted() {
  if (heap_budget_bytes == 0) return false;
  const int64_t thread_bytes = get_thread_allocated_bytes();
  if (thread_bytes <= max_thread_bytes && get_cached_time() < next_measurement_time) [[likely]]
    return false;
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
