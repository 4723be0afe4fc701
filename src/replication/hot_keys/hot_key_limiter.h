#pragma once

#include <cstdint>
#include <limits>

#include "runtime/clock.h"

namespace widecore::replication {

// Limits the rate of a core's dominant partitions so that the core has idle time. Shedding by
// queueing delay alone keeps it saturated, and a request of another partition then waits at each of
// its steps. A rejection for any reason starts the limit, which ends when rejections become rare.
class HotKeyLimiter {
 public:
  bool is_exhausted(MonotonicTime now) const { return now < next_admission_time_; }
  // Call for each request of a dominant partition. `load` is the core's foreground load.
  void record_request(bool is_write, bool is_rejected, double load, MonotonicTime now);

 private:
  void adjust_rate(double load, MonotonicTime now);

  bool is_active_ = false;
  double rate_ = std::numeric_limits<double>::infinity();  // Requests per second.
  MonotonicTime next_admission_time_;
  MonotonicTime step_start_;
  uint32_t step_admission_count_ = 0;
  uint32_t step_write_count_ = 0;  // Among the admitted requests.
  MonotonicTime period_start_;
  uint32_t period_request_count_ = 0;
  uint32_t period_rejection_count_ = 0;
};

}  // namespace widecore::replication
