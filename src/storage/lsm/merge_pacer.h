#pragma once

#include <cstdint>

#include "runtime/clock.h"

namespace widecore::storage {

// Finds the urgency at which merges keep up with the flushes. The rate of such merges then follows
// the flush rate, and neither the device's speed nor the data that has accumulated, as after a bulk
// load. See journal/design/merge-pacing.md.
class MergePacer {
 public:
  // Call once for each flush, which requires merging `required_bytes`. `step_bytes` is the size of
  // a flush or of a compaction step, whichever is larger.
  void record_flush(double required_bytes, uint64_t step_bytes, MonotonicTime now);
  void record_merge(uint64_t merged_bytes);
  // From 0 to 1. It is 0 once the flushes have stopped.
  double get_urgency(MonotonicTime now) const;

 private:
  double debt_bytes_ = 0;
  double max_debt_bytes_ = 1;
  MonotonicTime last_flush_time_ = MonotonicTime::min();
  MonotonicTime expiry_time_ = MonotonicTime::min();
};

}  // namespace widecore::storage
