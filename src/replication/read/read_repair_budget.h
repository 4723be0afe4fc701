#pragma once

#include <algorithm>

#include "runtime/clock.h"
#include "runtime/scheduling/disk_budget.h"

namespace widecore::replication {

// Meters the read repairs of one core. Each writes a whole partition to all replicas, so the reads
// of a stale replica could otherwise saturate the disks that its catch-up needs. While the budget
// is exhausted, a read repairs only if too few replicas store its result. See
// journal/design/catch-up.md.
class ReadRepairBudget {
 public:
  bool is_exhausted(MonotonicTime now) const { return refill_time_ > now + kMaxBurstDuration; }

  // Call before a repair reads its partition, so that concurrent repairs count.
  void record_start(MonotonicTime now) { record_bytes(0, now); }
  void record_bytes(size_t size_bytes, MonotonicTime now) {
    const Duration cost = estimate_disk_time(size_bytes) * kDiskTimeDivisor;
    refill_time_ = std::min(std::max(refill_time_, now) + cost, now + 2 * kMaxBurstDuration);
  }

 private:
  // The budget is the disk's time divided by this. Each replica also flushes and compacts a repair.
  static constexpr int kDiskTimeDivisor = 1024;
  static constexpr Duration kMaxBurstDuration = 250ms;

  MonotonicTime refill_time_;  // When all repairs so far are paid for.
};

}  // namespace widecore::replication
