#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/clock.h"

namespace widecore {

// The recent latency of one disk or server core. Reads leave their preferred replica only if its
// estimate_latency() exceeds the estimate_cold_latency() of another one. Both grow alike when all
// are slow, so that moves nothing. See journal/design/replica-score.md.
class LatencyTracker {
 public:
  // A replica that does not prefer a key has not cached it, and reads about two runs for it. The
  // rest is a margin for the variance of the estimates.
  static constexpr int kColdFactor = 3;

  // What a typical request takes now. Neither a few slow requests nor an ended stall raise it.
  Duration estimate_latency(MonotonicTime now) const {
    return std::max(get_time_without_response(now), get_typical_latency(now));
  }
  // What a request that is moved here may take.
  Duration estimate_cold_latency(MonotonicTime now) const {
    return kColdFactor * std::max(get_time_without_response(now), get_tail_latency(now));
  }

  // Zero unless a request is in flight.
  Duration get_time_without_response(MonotonicTime now) const {
    return in_flight_count_ == 0 ? Duration() : now - progress_time_;
  }
  // It expires, because an avoided replica gets no new samples.
  Duration get_typical_latency(MonotonicTime now) const {
    const Duration latency = std::min(typical_, last_sample_);
    const Duration max_age = std::min(kMaxSampleAge / kSampleAgeFactor, kSampleAgeFactor * latency);
    return now - sample_time_ < max_age ? latency : Duration();
  }
  // Unlike get_typical_latency(), it does not expire, and one fast response does not lower it.
  Duration get_smoothed_latency() const { return typical_; }
  uint32_t get_in_flight_count() const { return in_flight_count_; }
  Duration get_last_latency() const { return last_sample_; }
  // About the 93rd percentile.
  Duration get_tail_latency(MonotonicTime now) const {
    return now - sample_time_ < kMaxSampleAge + tail_ ? tail_ : Duration();
  }

  // Each request is followed by one call of record_response() or record_failure().
  void record_request(MonotonicTime now) {
    if (in_flight_count_++ == 0) progress_time_ = now;
  }
  void record_response(MonotonicTime request_time, MonotonicTime now) {
    --in_flight_count_;
    progress_time_ = now;
    record_sample(now - request_time, now);
  }
  // For a request that was not recorded.
  void record_sample(Duration latency, MonotonicTime now) {
    sample_time_ = now;
    last_sample_ = std::max(latency, kMinSample);
    typical_ += (std::min(last_sample_, 2 * typical_) - typical_) / kTypicalSampleCount;
    tail_ = last_sample_ > tail_ ? std::min(last_sample_, tail_ + tail_ / 2)
                                 : tail_ - tail_ / kTailSampleCount;
  }
  // The latency of an error says nothing about that of a result.
  void record_failure(MonotonicTime now) {
    --in_flight_count_;
    progress_time_ = now;
  }

 private:
  static constexpr Duration kMinSample = 100us;
  static constexpr int kTypicalSampleCount = 8;
  static constexpr int kTailSampleCount = 32;
  static constexpr int kSampleAgeFactor = 4;
  static constexpr Duration kMaxSampleAge = 1s;

  uint32_t in_flight_count_ = 0;
  MonotonicTime progress_time_;
  MonotonicTime sample_time_;
  Duration last_sample_{};
  Duration typical_ = kMinSample;
  Duration tail_ = kMinSample;
};

}  // namespace widecore
