#include "server/overload_detector.h"

namespace widecore::server {
namespace {

// Congestion has ended if no request was delayed for this long, or if most were not delayed.
constexpr Duration kMaxCongestionGap = 10ms;
// The delay rises or stays in an overload. It falls while the queue of a pause drains.
constexpr Duration kDelayWindow = 5ms;
constexpr int kHotKeyRisingWindowCount = 4;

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
    congestion_balance_ = rising_window_count_ = 0;
    start_window(now, {});
  } else if (now - window_start_ >= kDelayWindow) {
    const Duration mean_delay = window_delay_sum_ / window_request_count_;
    rising_window_count_ = mean_delay >= previous_mean_delay_ ? rising_window_count_ + 1 : 0;
    start_window(now, mean_delay);
  }
  window_delay_sum_ += delay;
  ++window_request_count_;
  ++congestion_balance_;
  last_congestion_time_ = now;
  if (!hot_key_shedding_.is_active() && rising_window_count_ >= kHotKeyRisingWindowCount) {
    hot_key_shedding_.activate(now);
  }
  if (general_shedding_.is_active() || max_queue_delay_ == Duration::zero() ||
      delay < max_queue_delay_ || now < next_count_time_) {
    return;
  }
  next_count_time_ = now + kQueueCountInterval;
  if (count_queued_requests_() >= kMinShedQueueLength) general_shedding_.activate(now);
}

void OverloadDetector::start_window(MonotonicTime now, Duration previous_mean_delay) {
  window_start_ = now;
  window_delay_sum_ = {};
  window_request_count_ = 0;
  previous_mean_delay_ = previous_mean_delay;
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
