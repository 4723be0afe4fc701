#include "client/queue_growth_detector.h"

#include <utility>

namespace widecore::client {
namespace {

// These divide Observation::min_overload_latency.
constexpr int kMinSampleIntervalDivisor = 16;
constexpr int kMaxSampleIntervalDivisor = 4;
constexpr int kGrowthStartDivisor = 8;
// A step is a rise of the latency by this fraction.
constexpr int kStepDivisor = 8;
constexpr int kMinStepCount = 3;
constexpr size_t kMinAddedRequestCount = 4;

}  // namespace

std::optional<double> QueueGrowthDetector::record_result(const Observation& observation,
                                                         MonotonicTime now) {
  if (growth_) ++growth_->result_count;
  sample_.add_latency(observation.latency);
  if (!sample_.is_complete(now - sample_start_time_,
                           observation.min_overload_latency / kMinSampleIntervalDivisor,
                           observation.min_overload_latency / kMaxSampleIntervalDivisor)) {
    return std::nullopt;
  }
  sample_start_time_ = now;
  Observation mean = observation;
  mean.latency = std::exchange(sample_, {}).get_mean();
  if (!check_interval(mean, now)) return std::nullopt;
  const Growth growth = *std::exchange(growth_, std::nullopt);
  return static_cast<double>(growth.result_count) / to_seconds(now - growth.start_time);
}

bool QueueGrowthDetector::check_interval(const Observation& observation, MonotonicTime now) {
  const Duration latency = observation.latency;
  if (latency < observation.min_overload_latency / kGrowthStartDivisor) {
    growth_.reset();
    return false;
  }
  if (!growth_ || latency < growth_->step_latency / 2) {
    growth_ = Growth{.first = observation, .start_time = now, .step_latency = latency};
    return false;
  }
  const bool is_late = check_late_results(observation, now);
  return (check_growth(observation) || is_late) && latency >= observation.min_overload_latency;
}

// After a pause, only the requests that were sent before the first late result are late.
bool QueueGrowthDetector::check_late_results(const Observation& observation, MonotonicTime now) {
  std::optional<MonotonicTime>& first_late_time = growth_->first_late_time;
  if (observation.latency < observation.timeout) {
    first_late_time.reset();
    return false;
  }
  if (!first_late_time) first_late_time = now;
  return now - observation.latency > *first_late_time;
}

bool QueueGrowthDetector::check_growth(const Observation& observation) {
  const Duration latency = observation.latency;
  if (latency < growth_->step_latency + growth_->step_latency / kStepDivisor) return false;
  growth_->step_latency = latency;
  const Observation& first = growth_->first;
  const size_t min_added_count = std::max(first.in_flight_count / 2, kMinAddedRequestCount);
  if (++growth_->step_count < kMinStepCount || latency < 2 * first.latency ||
      observation.in_flight_count < first.in_flight_count + min_added_count) {
    return false;
  }
  // Calls end at their timeout, so only the growth below it adds calls.
  if (first.latency >= observation.timeout) return true;
  const double awaited_share = to_seconds(std::min(latency, observation.timeout) - first.latency) /
                               to_seconds(latency - first.latency);
  const auto added_count = static_cast<double>(observation.in_flight_count - first.in_flight_count);
  return observation.session_call_count >
         first.session_call_count + static_cast<size_t>(awaited_share * added_count / 2);
}

}  // namespace widecore::client
