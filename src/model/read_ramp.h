#pragma once

#include <algorithm>

#include "model/token.h"
#include "runtime/clock.h"

namespace widecore {

// Which of its keys a replica is not asked for: all while it is avoided. They then return over as
// long as the avoidance took, with the square of the time. Its cache thus warms by parts, a short
// stall moves few reads, and few reads probe a replica that is still slow.
class ReadRamp {
 public:
  // Avoids the replica from `start`, which may be in the past, until `end`. Another avoidance
  // during the ramp sets that back by a multiple of its duration. A restart of the ramp would let
  // occasional stalls keep a healthy replica from ever finishing it. `max_penalty` limits that
  // multiple, but not below the duration itself.
  void record_avoidance(MonotonicTime start, MonotonicTime end,
                        Duration max_penalty = kMaxRampDuration) {
    if (end <= avoidance_end_) return;
    const bool is_recurrence = start > avoidance_end_ && start < ramp_end_;
    start = std::max(start, avoidance_end_);
    if (start >= ramp_end_) ramp_duration_ = {};
    Duration penalty = end - start;
    if (is_recurrence) penalty = std::max(penalty, std::min(penalty * kPenaltyFactor, max_penalty));
    const Duration remaining =
        std::min(std::max(ramp_end_ - start, Duration()) + penalty, kMaxRampDuration);
    ramp_duration_ = std::max(ramp_duration_, remaining);
    avoidance_end_ = end;
    ramp_end_ = end + remaining;
  }

  bool excludes_all_keys(MonotonicTime now) const { return now < avoidance_end_; }
  bool excludes_any_key(MonotonicTime now) const { return now < ramp_end_; }
  // The low bits of a token are independent of its replicas and core.
  bool excludes_key(Token token, MonotonicTime now) const {
    if (now >= ramp_end_) [[likely]]
      return false;
    if (now < avoidance_end_) return true;
    const double progress = 1 - to_seconds(ramp_end_ - now) / to_seconds(ramp_duration_);
    return static_cast<double>((token & (kStepCount - 1)) + 1) > progress * progress * kStepCount;
  }
  Duration get_ramp_duration() const { return ramp_duration_; }

 private:
  static constexpr Duration kMaxRampDuration = 4s;
  // A replica gets all its keys back if it is avoided for less than the inverse share of the time.
  static constexpr int kPenaltyFactor = 32;
  static constexpr Token kStepCount = 4096;

  MonotonicTime avoidance_end_;
  MonotonicTime ramp_end_;
  Duration ramp_duration_{};
};

}  // namespace widecore
