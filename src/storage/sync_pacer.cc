#include "storage/sync_pacer.h"

#include <algorithm>
#include <cmath>

namespace widecore::storage {
namespace {

// Independent arrivals have an evenness near 0.5. Clients that wait for acknowledgements send in
// one burst after each sync, and have 0.
constexpr double kMinEvenness = 0.15;
constexpr double kEvennessWeight = 0.125;
// Only deferred syncs tell the two apart, so one interval in this many is paced as a probe. All
// replicas probe together, because a quorum of the others would hide the deferral from clients.
constexpr int64_t kProbePeriod = 64;
// A probe fails after one interval with an empty half.
constexpr double kProbeEvenness = 0.99 * kMinEvenness / (1 - kEvennessWeight);
constexpr int kAverageLength = 16;
// The padding and the CPU time of a sync are negligible for a batch of this many blocks.
constexpr size_t kMaxDeferredBlockCount = 16;

}  // namespace

void SyncPacer::record_arrival(size_t record_bytes) {
  if (max_interval_ == Duration::zero()) return;
  const MonotonicTime now = get_cached_time();
  if (now >= interval_end_) {
    finish_interval(now);
    start_interval(now);
  }
  ++arrival_counts_[interval_end_ - now < interval_ / 2];
  arrived_bytes_ += record_bytes;
  if (queued_bytes_ == 0) sync_time_ = interval_end_;
  queued_bytes_ += record_bytes;
  if (!is_pacing_ || queued_bytes_ >= kMaxDeferredBlockCount * block_bytes_) expedite_sync();
}

void SyncPacer::finish_interval(MonotonicTime now) {
  const auto [early_count, late_count] = std::exchange(arrival_counts_, {});
  const double evenness = static_cast<double>(std::min(early_count, late_count)) /
                          std::max(early_count + late_count, 1U);
  evenness_ =
      std::lerp(evenness_, std::exchange(is_pacing_alone_, false) ? 0 : evenness, kEvennessWeight);
  is_pacing_ &= evenness_ >= kMinEvenness;
  const int64_t empty_interval_count = (now - interval_end_) / interval_;
  const double byte_rate = static_cast<double>(std::exchange(arrived_bytes_, 0)) /
                           to_seconds(interval_ * (1 + empty_interval_count));
  bytes_per_second_ = std::lerp(bytes_per_second_, byte_rate, 1.0 / kAverageLength);
}

void SyncPacer::start_interval(MonotonicTime now) {
  // Half of the interval is enough once it fills half of a block, and leaves more of the write
  // budget to a busy core or a slow disk.
  const bool is_halved = bytes_per_second_ * to_seconds(max_interval_) >= block_bytes_ ||
                         sync_duration_ > max_interval_ / 3;
  interval_ = is_halved ? max_interval_ / 2 : max_interval_;
  const Duration wall_time = get_wall_time().time_since_epoch() - (get_monotonic_time() - now);
  interval_end_ = now + interval_ - wall_time % interval_;
  if (!is_pacing_ && wall_time % (kProbePeriod * max_interval_) < interval_) {
    is_pacing_ = true;
    evenness_ = kProbeEvenness;
  }
}

// Beside peers that do not pace, a closed-loop client's writes arrive evenly. In the second half of
// an interval, the cause may be a peer's clock.
void SyncPacer::record_sync_by_peers() {
  is_pacing_alone_ |= is_sync_deferred() && interval_end_ - get_cached_time() > interval_ / 2;
}

void SyncPacer::expedite_sync() {
  if (queued_bytes_ != 0) is_sync_due_.set();
}

Task<> SyncPacer::wait_for_sync_time() {
  if (queued_bytes_ == 0 || get_cached_time() >= sync_time_) co_return;
  is_waiting_ = true;
  co_await is_sync_due_.wait_until(sync_time_);
  is_waiting_ = false;
}

void SyncPacer::record_sync_start() {
  queued_bytes_ = 0;
  is_sync_due_.reset();
}

void SyncPacer::record_sync_duration(Duration duration) {
  sync_duration_ += (duration - sync_duration_) / kAverageLength;
}

}  // namespace widecore::storage
