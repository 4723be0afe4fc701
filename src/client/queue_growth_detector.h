#pragma once

#include <optional>

#include "client/concurrency_limit.h"

namespace widecore::client {

// Finds a queue that grows because the session sends more than is served, wherever that queue is.
// The latency and the requests in flight must both keep rising. After a pause or a burst the
// requests in flight fall, on a slower path neither keeps rising, and a closed loop only moves its
// requests between nodes. A queue that timeouts keep from growing shows as results that all come
// too late.
class QueueGrowthDetector {
 public:
  struct Observation {
    Duration latency{};
    Duration timeout{};
    // A queue with less latency is no overload.
    Duration min_overload_latency{};
    size_t in_flight_count = 0;
    size_t session_call_count = 0;  // Unfinished, to all nodes.
  };

  // Returns the rate of results per second, if this result completes the evidence.
  std::optional<double> record_result(const Observation& observation, MonotonicTime now);

 private:
  struct Growth {
    Observation first;
    MonotonicTime start_time;
    Duration step_latency{};  // At the last step.
    int step_count = 0;
    size_t result_count = 0;
    // Of the first interval since the latency was last below the timeout.
    std::optional<MonotonicTime> first_late_time{};
  };

  // In these, the latency of `observation` is the mean of an interval.
  bool check_interval(const Observation& observation, MonotonicTime now);
  bool check_late_results(const Observation& observation, MonotonicTime now);
  bool check_growth(const Observation& observation);

  LatencySample sample_;
  MonotonicTime sample_start_time_;
  std::optional<Growth> growth_;
};

}  // namespace widecore::client
