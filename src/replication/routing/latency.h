#pragma once

#include <algorithm>
#include <optional>

#include "replication/replication_options.h"

namespace widecore::replication {

// Estimates the read latency of one replica core from this core's reads.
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

// Notices a replica whose storage reads are slow. Its read latency does not show that, because it
// answers checks and cache hits from memory. It ignores a short stall: the other replicas have not
// cached this one's keys, so their extra disk reads would prolong it. See journal/cache-miss.md.
class SlowDiskDetector {
 public:
  bool is_slow(MonotonicTime now) const { return now < avoidance_end_; }

  // A saturated disk is slow too, but it completes reads at a high rate.
  bool is_making_progress(MonotonicTime now) const {
    return now < last_answer_time_ + kMaxAnswerInterval;
  }

  void record_answer(MonotonicTime now, bool has_timed_out) {
    last_answer_time_ = now;
    if (has_timed_out) return;
    timeout_share_ -= timeout_share_ * kSampleWeight;
    if (timeout_share_ < kMaxTimeoutShare) slow_since_.reset();
  }
  // The replica is avoided for twice as long each time that it is still slow afterwards.
  void record_timeout(MonotonicTime now) {
    if (is_slow(now)) return;
    const bool was_slow = now < avoidance_end_ + kRecurrenceInterval;
    timeout_share_ += (1 - timeout_share_) * kSampleWeight;
    if (timeout_share_ < kMaxTimeoutShare) return;
    if (!slow_since_) slow_since_ = now;
    if (now - *slow_since_ < kMinSlowDuration) return;
    avoidance_ = was_slow ? std::min(2 * avoidance_, kMaxAvoidance) : kMinAvoidance;
    avoidance_end_ = now + avoidance_;
  }

 private:
  static constexpr double kSampleWeight = 1.0 / 32;
  static constexpr double kMaxTimeoutShare = 0.2;
  static constexpr Duration kMinSlowDuration = 50ms;
  static constexpr Duration kMaxAnswerInterval = 5ms;
  static constexpr Duration kMinAvoidance = 5ms;
  static constexpr Duration kMaxAvoidance = 320ms;
  static constexpr Duration kRecurrenceInterval = 50ms;

  double timeout_share_ = 0;
  std::optional<MonotonicTime> slow_since_;
  MonotonicTime last_answer_time_;
  Duration avoidance_ = kMinAvoidance;
  MonotonicTime avoidance_end_;
};

// Decides when a read is also sent to a spare replica, and limits how often.
class HedgePolicy {
 public:
  explicit HedgePolicy(const ReplicationOptions& options)
      : options_(options), quantile_(options.max_hedge_delay) {}

  // The upper bound does not depend on the slow replica, so the delay cannot grow with its own
  // timeouts.
  Duration get_hedge_delay(Duration spare_latency) const {
    return std::min(quantile_, std::max(options_.max_hedge_delay, 2 * spare_latency));
  }
  // Moves the estimate up 32 times as far as down, so it settles where 1 in 33 samples exceeds it.
  void record_latency(Duration latency) {
    quantile_ += latency > quantile_ ? quantile_ / 32 : -quantile_ / 1024;
    quantile_ = std::max(std::min(quantile_, kMaxQuantile), options_.min_hedge_delay);
  }

  void record_read() { budget_ = std::min(budget_ + options_.max_hedge_ratio, kMaxBurst); }
  bool try_spend_budget() {
    if (budget_ < 1) return false;
    budget_ -= 1;
    return true;
  }

 private:
  static constexpr Duration kMaxQuantile = 200ms;
  static constexpr double kMaxBurst = 256;

  const ReplicationOptions& options_;
  Duration quantile_;
  double budget_ = kMaxBurst;
};

}  // namespace widecore::replication
