#pragma once

#include <array>

#include "runtime/clock.h"

namespace widecore::rpc {

// Derives from the round trips of one link how long its packets queue in the network, and how far
// apart its sends must be to relieve the network. See journal/design/network-batching.md.
class LinkDelay {
 public:
  static constexpr Duration kMaxCongestionInterval = 8ms;

  // `round_trip` must exclude the time for which either side held its frame back.
  void record_round_trip(Duration round_trip, MonotonicTime now);

  bool has_recent_sample(MonotonicTime now) const { return now - sample_time_ < kSampleLifetime; }
  // The standing round trip minus its minimum of the last minutes, or zero without a recent sample.
  Duration get_queueing_delay(MonotonicTime now) const {
    return has_recent_sample(now) ? queueing_delay_ : Duration::zero();
  }
  // The least time between two sends. It is zero unless the network has recently queued.
  Duration get_congestion_interval(MonotonicTime now) const;

 private:
  static constexpr Duration kSampleLifetime = 1s;
  static constexpr size_t kWindowSize = 6;

  Duration get_base_round_trip() const { return std::min(period_minimum_, previous_minimum_); }

  std::array<Duration, kWindowSize> samples_{};
  size_t last_sample_index_ = 0;
  MonotonicTime sample_time_ = MonotonicTime() - kSampleLifetime;
  // Of the standing round trip, in the current period and in the one before it.
  Duration period_minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  MonotonicTime period_end_time_;
  Duration queueing_delay_{};
  Duration congestion_interval_{};  // At `sample_time_`.
};

}  // namespace widecore::rpc
