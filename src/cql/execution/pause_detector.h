#pragma once

#include <functional>

#include "runtime/timer.h"

namespace widecore::cql {

// Notices that the core has not run for a while, as after SIGSTOP or a freeze of the machine.
// Ownership: one core.
class PauseDetector {
 public:
  // Requests that were sent during a pause can reach the host this long after it, because TCP
  // retransmits them or the receive window was full.
  static constexpr Duration kDrainTime = 2s;

  PauseDetector() { timer_.arm_after(kTickInterval); }

  // `handler` is called at the end of each pause, with the last time at which the core ran.
  void set_pause_handler(std::function<void(MonotonicTime)> handler) {
    handler_ = std::move(handler);
  }

  // Call before relying on the absence of a pause: the timer may not have run yet.
  void record_activity() {
    const MonotonicTime now = get_cached_time();
    const MonotonicTime previous_time = std::exchange(activity_time_, now);
    if (now - previous_time <= 2 * kTickInterval) [[likely]]
      return;
    // A request may wait through several pauses.
    if (previous_time > end_time_ + kDrainTime) start_time_ = previous_time;
    end_time_ = now;
    if (handler_) handler_(previous_time);
  }

  // Whether a request that reached the host at `time` may have been sent during the last pause.
  bool is_affected_by_pause(MonotonicTime time) const {
    return time >= start_time_ && time <= end_time_ + kDrainTime;
  }
  MonotonicTime get_pause_start_time() const { return start_time_; }

 private:
  static constexpr Duration kTickInterval = 250ms;

  MonotonicTime activity_time_ = get_cached_time();
  MonotonicTime start_time_;
  MonotonicTime end_time_ = MonotonicTime::min();
  std::function<void(MonotonicTime)> handler_;
  Timer timer_{[this] {
    record_activity();
    timer_.arm_after(kTickInterval);
  }};
};

}  // namespace widecore::cql
