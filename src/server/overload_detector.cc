#include "server/overload_detector.h"

namespace widecore::server {
namespace {

// Congestion has ended if no request was delayed for this long, or if most were not delayed.
constexpr Duration kMaxCongestionGap = 10ms;
// Longer than a core needs to recover from a usual interruption.
constexpr Duration kHotKeyCongestionDuration = 20ms;

// A shorter queue is back-pressure: its clients probably wait for responses before they send more.
constexpr size_t kMinShedQueueLength = 2048;
constexpr Duration kQueueCountInterval = 10ms;

constexpr Duration kSheddingPeriod = 100ms;

}  // namespace

MonotonicTime ArrivalLog::consume_frame(size_t frame_size) {
  consumed_bytes_ += frame_size;
  mean_frame_size_ = (mean_frame_size_ * 7 + frame_size) / 8;
  auto arrival = arrivals_.begin();
  while (arrival->end_offset < consumed_bytes_) ++arrival;
  const MonotonicTime time = arrival->time;
  arrivals_.erase(arrivals_.begin(), arrival + (arrival->end_offset == consumed_bytes_ ? 1 : 0));
  return time;
}

void OverloadDetector::record_congestion(Duration delay, MonotonicTime now) {
  if (now - last_congestion_time_ > kMaxCongestionGap || congestion_balance_ < 0) {
    congestion_start_ = now;
    congestion_balance_ = 0;
  }
  ++congestion_balance_;
  last_congestion_time_ = now;
  if (!hot_key_shedding_.is_active() && now - congestion_start_ >= kHotKeyCongestionDuration) {
    hot_key_shedding_.activate(now);
  }
  if (general_shedding_.is_active() || max_queue_delay_ == Duration::zero() ||
      delay < max_queue_delay_ || now < next_count_time_) {
    return;
  }
  next_count_time_ = now + kQueueCountInterval;
  if (count_queued_requests_() >= kMinShedQueueLength) general_shedding_.activate(now);
}

void OverloadDetector::Shedding::activate(MonotonicTime now) {
  is_active_ = true;
  period_end_ = now + kSheddingPeriod;
  request_count_ = delayed_count_ = 0;
}

bool OverloadDetector::Shedding::count_request(bool is_delayed, MonotonicTime now) {
  if (now >= period_end_) {
    if (delayed_count_ <= min_rejected_share_ * request_count_ ||
        now >= period_end_ + kSheddingPeriod) {
      is_active_ = false;
      return false;
    }
    activate(now);
  }
  ++request_count_;
  delayed_count_ += is_delayed;
  return is_delayed;
}

}  // namespace widecore::server
