#pragma once

#include <algorithm>
#include <optional>

#include "runtime/clock.h"

namespace widecore::replication {

// Estimates the latency of one replica core from this core's checks, digest reads and forwarded
// reads. Unlike a LatencyTracker, it does not see the answers to requests that lost to a hedge.
class LatencyEstimator {
 public:
  // A replica that was avoided for kProbeInterval appears fast, so that one read measures it again.
  Duration estimate_latency(MonotonicTime now) const {
    if (now - last_request_time_ > kProbeInterval) return {};
    return std::max(average_, get_silence(now));
  }
  Duration get_average() const { return average_; }
  // The time since the first request after the replica's last answer.
  Duration get_silence(MonotonicTime now) const {
    return silence_start_ ? now - *silence_start_ : Duration::zero();
  }

  void record_request(MonotonicTime now) {
    is_probing_ = now - last_request_time_ > kProbeInterval;
    last_request_time_ = now;
    if (!silence_start_) silence_start_ = now;
  }
  void record_answer(Duration latency) {
    silence_start_.reset();
    add_sample(latency);
  }
  // `elapsed` is a lower bound of the latency of a request that was cancelled.
  void record_cancellation(Duration elapsed) {
    if (elapsed > average_) add_sample(2 * elapsed);
  }
  void record_failure() { average_ = kMaxSample; }

 private:
  static constexpr Duration kProbeInterval = 20ms;
  static constexpr Duration kMaxSample = 20ms;

  void add_sample(Duration latency) {
    // Probes are rare, so each has more weight.
    average_ += (std::min(latency, kMaxSample) - average_) / (is_probing_ ? 2 : 16);
  }

  Duration average_{};
  MonotonicTime last_request_time_;
  std::optional<MonotonicTime> silence_start_;
  bool is_probing_ = false;
};

}  // namespace widecore::replication
