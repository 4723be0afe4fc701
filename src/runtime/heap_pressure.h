#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/synchronization.h"

// Compares the measured heap of the process with the memory budgets of its cores. The limits of
// queues and caches rest on estimates and add up to more than the budget, so this closes the gap.
// Without a budget, as in a simulation or a sanitizer build, the heap is never under pressure.
// See journal/design/memory-limit.md.
namespace widecore {

// Call before the cores start. 0: the heap has no budget.
void set_heap_budget(size_t budget_bytes, uint32_t core_count);
// The heap budget of one core, or 0. Any thread may call it.
size_t get_heap_budget_per_core();

// This core's share of the bytes by which caches may still grow. It is negative if they must
// shrink.
int64_t measure_cache_headroom();

// Completes once the process's resident memory is near its limit, and starts to return free memory
// to the kernel. Returns the bytes that this core's caches must free. Requires a budget.
Task<size_t> wait_for_resident_excess();

// Whether work of unknown size must wait for other work to end. It costs a few nanoseconds, and
// takes this core's allocations into account at once.
bool is_heap_exhausted();

// Holds back new operations of one kind while others still run, if the heap is exhausted or their
// buffers exceed a share of the budget. The latter is needed because free memory may be in pieces
// that are too small for large buffers.
// Ownership: one core.
class HeapGate {
 public:
  // Exists while an operation runs.
  class Operation {
   public:
    explicit Operation(HeapGate& gate) : gate_(gate) { ++gate_.operation_count_; }
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;
    ~Operation() {
      --gate_.operation_count_;
      if (gate_.may_have_opened_.has_waiters()) gate_.may_have_opened_.notify_all();
    }

   private:
    HeapGate& gate_;
  };

  // The owner keeps `buffer_bytes` current.
  explicit HeapGate(const uint64_t& buffer_bytes);

  bool is_closed() const { return waiting_continuation_count_ != 0 || lacks_memory(); }
  // The caller of either creates an Operation before it suspends again.
  Task<> wait_until_open();
  // Precedes all new operations. It is for a request that already holds an earlier result.
  Task<> wait_as_continuation();

 private:
  bool lacks_memory() const {
    return operation_count_ != 0 && (buffer_bytes_ > max_buffer_bytes_ || is_heap_exhausted());
  }

  const uint64_t& buffer_bytes_;
  const uint64_t max_buffer_bytes_;
  size_t operation_count_ = 0;
  size_t waiting_continuation_count_ = 0;
  ConditionVariable may_have_opened_;
  Semaphore first_waiter_mutex_{1};
  Semaphore first_continuation_mutex_{1};
};

}  // namespace widecore
