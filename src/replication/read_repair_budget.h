#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "runtime/clock.h"

namespace widecore::replication {

// Meters the read repairs of one core. Each writes a whole partition to all replicas, so the reads
// of a stale replica could otherwise saturate the disks that its catch-up needs. While the budget
// is exhausted, a read repairs only if too few replicas store its result. See journal/catch-up.md.
class ReadRepairBudget {
 public:
  bool is_exhausted(MonotonicTime now) const { return refill_time_ > now + kMaxBurstDuration; }

  // Call before a repair reads its partition, so that concurrent repairs count.
  void record_start(MonotonicTime now) { record_bytes(kStartCostBytes, now); }
  void record_bytes(size_t size_bytes, MonotonicTime now) {
    const std::chrono::microseconds cost(size_bytes * 1'000'000 / kBytesPerSecond);
    refill_time_ = std::min(std::max(refill_time_, now) + cost, now + 2 * kMaxBurstDuration);
  }

 private:
  static constexpr size_t kBytesPerSecond = 1_MiB;
  static constexpr size_t kStartCostBytes = 16_KiB;
  static constexpr Duration kMaxBurstDuration = 250ms;

  MonotonicTime refill_time_;  // When all repairs so far are paid for.
};

}  // namespace widecore::replication
