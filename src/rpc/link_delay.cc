#include "rpc/link_delay.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace widecore::rpc {
namespace {

// A longer route becomes the base after one to two periods, and so does a queue that never drains.
constexpr Duration kBasePeriod = 5min;
// A round trip includes the wait for the loops of two busy cores. A link also tolerates a queueing
// delay of its base round trip, so the jitter of a long path starts no batching.
constexpr Duration kMinToleratedDelay = 1ms;
// A request passes the queue in two round trips, but waits for only half an interval on average.
constexpr int kIntervalPerDelay = 2;
// A delay that does not vary is a longer route, which batching cannot shorten. If it is a queue
// after all, it grows as the interval decays, and so varies again.
constexpr int kIntervalPerSpread = 8;
// A queue integrates the excess of packets, so an interval that fell as fast as the delay would
// oscillate. It rises by this part of the difference with each sample, and decays slowly.
constexpr int kIncreaseDivisor = 4;
constexpr Duration kIntervalHalfLife = 350ms;
constexpr Duration kMinCongestionInterval = 200us;

}  // namespace

void LinkDelay::record_round_trip(Duration round_trip, MonotonicTime now) {
  if (!has_recent_sample(now)) samples_.fill(std::min(round_trip, get_base_round_trip()));
  // The backlog of a pause yields many samples, which overlap in time and fall. They count as one.
  // Those of a growing queue overlap too, but rise, and must not wait for each other.
  if (now - round_trip < sample_time_ && round_trip <= samples_[last_sample_index_]) return;
  last_sample_index_ = (last_sample_index_ + 1) % kWindowSize;
  samples_[last_sample_index_] = round_trip;
  // The second smallest sample is high only if the queue stands, and one error cannot lower it.
  auto sorted_samples = samples_;
  std::ranges::sort(sorted_samples);
  const Duration standing_round_trip = sorted_samples[1];

  if (now >= period_end_time_) {
    previous_minimum_ = std::exchange(period_minimum_, Duration::max());
    period_end_time_ = now + kBasePeriod;
  }
  period_minimum_ = std::min(period_minimum_, standing_round_trip);
  const Duration base_round_trip = get_base_round_trip();
  queueing_delay_ = standing_round_trip - base_round_trip;

  const Duration excess_delay = queueing_delay_ - std::max(base_round_trip, kMinToleratedDelay);
  const Duration spread = sorted_samples[kWindowSize - 2] - standing_round_trip;
  const Duration target = std::min(kIntervalPerDelay * excess_delay, kIntervalPerSpread * spread);
  const Duration interval = get_congestion_interval(now);
  const Duration increase = std::max(target - interval, Duration::zero()) / kIncreaseDivisor;
  congestion_interval_ = std::min(interval + increase, kMaxCongestionInterval);
  sample_time_ = now;
}

Duration LinkDelay::get_congestion_interval(MonotonicTime now) const {
  if (congestion_interval_ == Duration::zero()) [[likely]]
    return {};
  const auto interval = std::chrono::duration_cast<Duration>(
      congestion_interval_ *
      std::exp2(to_seconds(sample_time_ - now) / to_seconds(kIntervalHalfLife)));
  return interval < kMinCongestionInterval ? Duration::zero() : interval;
}

}  // namespace widecore::rpc
