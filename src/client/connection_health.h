#pragma once

#include <optional>

#include "runtime/clock.h"

namespace widecore::client {

// Decides whether requests should avoid a connection that still responds: its node is draining, is
// cut off from the other nodes, or has a slow disk or link.
class ConnectionHealth {
 public:
  bool is_avoided(MonotonicTime now) const { return now < avoidance_end_; }

  // The node refused a request that another node may accept.
  void record_refusal(MonotonicTime now) {
    avoidance_end_ = refusal_end_ = now + kAvoidanceDuration;
  }
  // The node is catching up, and would only forward reads.
  void record_behind_hint(MonotonicTime now) {
    avoidance_end_ = behind_end_ = now + kAvoidanceDuration;
  }
  bool is_behind(MonotonicTime now) const { return now < behind_end_; }
  bool has_refused(MonotonicTime now) const { return now < refusal_end_; }

  // A single pause of the node or the client does not move its load to the other replicas. After
  // an avoidance, one late read among the next few renews it.
  void record_read(bool is_late, MonotonicTime now) {
    if (is_avoided(now)) return;
    late_share_ += ((is_late ? 1 : 0) - late_share_) * kSampleWeight;
    if (late_share_ < kMaxLateShare) return slow_since_.reset();
    if (!slow_since_) slow_since_ = now;
    if (!is_late || now - *slow_since_ < kMinSlowDuration) return;
    avoidance_end_ = now + kAvoidanceDuration;
    late_share_ = 2 * kMaxLateShare;
  }

 private:
  static constexpr Duration kAvoidanceDuration = 1s;
  static constexpr Duration kMinSlowDuration = 100ms;
  static constexpr double kSampleWeight = 1.0 / 32;
  static constexpr double kMaxLateShare = 0.1;

  double late_share_ = 0;
  std::optional<MonotonicTime> slow_since_;
  MonotonicTime avoidance_end_;
  MonotonicTime refusal_end_;
  MonotonicTime behind_end_;
};

}  // namespace widecore::client
