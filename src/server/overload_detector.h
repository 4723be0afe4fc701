#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "runtime/clock.h"

namespace widecore::server {

// Tells how long the bytes at the front of a connection's input have waited.
class ArrivalLog {
 public:
  // Call with the size of the unconsumed input each time that it is polled. New input counts as
  // having arrived just after the previous poll, unless the reader `has_waited` for it.
  void record_input(size_t input_size, MonotonicTime now, bool has_waited) {
    const MonotonicTime previous_poll_time = std::exchange(poll_time_, now);
    const uint64_t end_offset = consumed_bytes_ + input_size;
    if (std::exchange(received_bytes_, end_offset) == end_offset) return;
    arrivals_.push_back({end_offset, has_waited ? now : std::min(previous_poll_time, now)});
  }
  // Consumes a frame of recorded input, and returns when its last byte arrived.
  MonotonicTime consume_frame(size_t frame_size);
  // The recorded frames that are unconsumed, if they have the size of recent ones.
  size_t estimate_frame_count() const {
    return (received_bytes_ - consumed_bytes_) / mean_frame_size_;
  }

 private:
  struct Arrival {
    uint64_t end_offset = 0;
    MonotonicTime time;
  };

  std::vector<Arrival> arrivals_;  // In ascending order.
  MonotonicTime poll_time_ = kNoDeadline;
  uint64_t received_bytes_ = 0;
  uint64_t consumed_bytes_ = 0;
  size_t mean_frame_size_ = 1024;
};

// Decides from the queueing delay of one core's requests which of them to reject. Shedding starts
// late, so that neither a pause nor a client with bounded concurrency causes errors. Once started,
// it keeps the queue short, so that rejections are fast and the other requests are still useful.
class OverloadDetector {
 public:
  // Requests are shed once one has waited for `max_queue_delay`, unless that is 0, and
  // `count_queued_requests` reports thousands.
  OverloadDetector(Duration max_queue_delay, std::function<size_t()> count_queued_requests)
      : max_queue_delay_(max_queue_delay),
        count_queued_requests_(std::move(count_queued_requests)) {}

  void set_max_queue_delay(Duration delay) { max_queue_delay_ = delay; }

  // Call once for each request, with the time for which it has waited. Returns false to reject it.
  bool admit_request(Duration delay, MonotonicTime now) {
    if (delay > kCongestionDelay) [[unlikely]] {
      record_congestion(delay, now);
    } else {
      --congestion_balance_;
    }
    hot_key_rejection_end_ =
        hot_key_shedding_.should_reject(delay, now) ? now + kCongestionDelay : MonotonicTime();
    return !general_shedding_.should_reject(delay, now);
  }
  // Whether a request for a dominant partition should be rejected now. This starts earlier than
  // general shedding and at a shorter delay, so that the other partitions are not affected.
  bool should_shed_hot_key(MonotonicTime now) const { return now < hot_key_rejection_end_; }
  // Whether a request is so likely to be rate-limited that it should be examined before dispatch.
  // That takes a recent rejection: in an overload without a hot key it would waste 8% of the core.
  bool expects_hot_key_rejection(MonotonicTime now) const { return now < rejection_expiry_time_; }
  void record_hot_key_rejection(MonotonicTime now) {
    rejection_expiry_time_ = now + kMaxRejectionGap;
  }

 private:
  static constexpr Duration kCongestionDelay = 2ms;
  static constexpr Duration kMaxRejectionGap = 10ms;

  // While it is active, it rejects the requests that have waited longer than a target. It becomes
  // inactive after a period in which it rejected at most `min_rejected_share` of the requests.
  class Shedding {
   public:
    Shedding(Duration target_delay, double min_rejected_share)
        : target_delay_(target_delay), min_rejected_share_(min_rejected_share) {}

    bool is_active() const { return is_active_; }
    void activate(MonotonicTime now);
    bool should_reject(Duration delay, MonotonicTime now) {
      return is_active_ && count_request(delay > target_delay_, now);
    }

   private:
    bool count_request(bool is_delayed, MonotonicTime now);

    const Duration target_delay_;
    const double min_rejected_share_;
    bool is_active_ = false;
    MonotonicTime period_end_;
    uint32_t request_count_ = 0;
    uint32_t delayed_count_ = 0;
  };

  void record_congestion(Duration delay, MonotonicTime now);
  void start_window(MonotonicTime now, Duration previous_mean_delay);

  Duration max_queue_delay_;
  const std::function<size_t()> count_queued_requests_;
  // A busy core exceeds this target now and then without being overloaded.
  Shedding hot_key_shedding_{400us, 1.0 / 4};
  Shedding general_shedding_{kCongestionDelay, 1.0 / 32};
  // The sum and count of the delays above kCongestionDelay since `window_start_`.
  MonotonicTime window_start_;
  Duration window_delay_sum_{};
  int64_t window_request_count_ = 0;
  Duration previous_mean_delay_{};
  // The consecutive windows whose mean delay was not below that of the previous one.
  int rising_window_count_ = 0;
  MonotonicTime last_congestion_time_;
  MonotonicTime next_count_time_;
  MonotonicTime hot_key_rejection_end_;
  MonotonicTime rejection_expiry_time_;
  // The delayed requests since the congestion started, minus the others.
  int64_t congestion_balance_ = 0;
};

}  // namespace widecore::server
