#pragma once

#include <cstdint>

#include "runtime/clock.h"

namespace widecore::replication {

// Limits the reads or the writes of a core's dominant partitions so that the core has idle time.
// Shedding by queueing delay alone keeps it saturated, and a request of another partition then
// waits at each of its steps. Sustained rejections for any reason start the limit, which ends when
// rejections become rare.
class HotKeyLimiter {
 public:
  // The capacity is the highest rate that was admitted shortly before the limit started, while the
  // core was saturated. Admissions and rejections together get `min_capacity_share` of it, and more
  // only while the core's load is low.
  explicit HotKeyLimiter(double min_capacity_share) : min_capacity_share_(min_capacity_share) {}

  bool is_exhausted(MonotonicTime now) const { return now < next_admission_time_; }
  // Call for each request of a dominant partition. `load` is the core's foreground load.
  void record_request(bool is_rejected, double load, MonotonicTime now);

 private:
  // Returns whether the overload has lasted long enough to start the limit.
  bool record_overloaded_step(MonotonicTime now);
  double compute_min_rate() const;
  void finish_step(double load, MonotonicTime now);

  double min_capacity_share_;
  bool is_active_ = false;
  // In requests per second.
  double peak_rate_ = 0;
  double rejection_rate_ = 0;
  double rate_ = 0;
  MonotonicTime next_admission_time_;
  MonotonicTime step_start_;
  uint32_t step_admission_count_ = 0;
  uint32_t step_rejection_count_ = 0;
  MonotonicTime overload_start_;
  uint32_t overloaded_step_count_ = 0;
  MonotonicTime period_start_;
  uint32_t period_request_count_ = 0;
  uint32_t period_rejection_count_ = 0;
};

}  // namespace widecore::replication
