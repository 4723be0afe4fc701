#pragma once

#include "runtime/synchronization.h"

namespace widecore::cql {

// Lets the single-statement writes of a busy core run back to back. Between reads, each write would
// load its code and its state into the CPU caches again. See journal/design/write-batching.md.
// Ownership: one core.
class WriteBatcher {
 public:
  // A batch of this size starts at once, so the interval does not limit the rate of writes.
  static constexpr size_t kMaxBatchSize = 16;

  // `interval` is the time between two batches at full load. It shrinks with the load, to 0.
  explicit WriteBatcher(Duration interval) : interval_(interval) {}

  // Awaitable, which must be awaited at once. Writes continue in the order of their calls.
  [[nodiscard]] ConditionVariable::Awaiter wait_for_batch();

 private:
  void start_batch();

  const Duration interval_;
  MonotonicTime last_start_time_;
  size_t waiting_count_ = 0;
  ConditionVariable batch_started_;
  Timer timer_{[this] { start_batch(); }};
};

}  // namespace widecore::cql
