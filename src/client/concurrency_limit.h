#pragma once

#include <algorithm>
#include <optional>

#include "runtime/clock.h"

namespace widecore::client {

// The harmonic mean of latencies. It is high only if almost all are, as they are behind a queue.
class LatencySample {
 public:
  void add_latency(Duration latency) {
    ++count_;
    inverse_sum_ += 1 / to_seconds(std::max(latency, Duration(1)));
  }
  // A sparse session does not wait for several latencies after `max_duration`.
  bool is_complete(Duration duration, Duration min_duration, Duration max_duration) const {
    return duration >= (count_ >= kMinCount ? min_duration : max_duration);
  }
  // Requires a latency.
  Duration get_mean() const { return Duration(static_cast<int64_t>(1e9 * count_ / inverse_sum_)); }

 private:
  static constexpr uint32_t kMinCount = 4;

  uint32_t count_ = 0;
  double inverse_sum_ = 0;
};

// Limits one session's requests in flight to an overloaded core or node, so that their latency
// stays at a target. It admits everything until start(), and stops by itself when the demand fits,
// when the demand has bounded concurrency, when fewer requests are no faster, or when those in
// flight wait for a silent server and not in a queue. See journal/design/client-limit.md.
class ConcurrencyLimit {
 public:
  // `results_per_second` is what the session got under overload. It never raises an active limit,
  // and does nothing for a while after a limit has had no effect.
  void start(Duration target_latency, double results_per_second, MonotonicTime now,
             MonotonicTime end_time = kNoDeadline);
  void stop() { state_.reset(); }
  bool keeps_missing_target() const;
  bool is_active(MonotonicTime now) const { return state_ && now < state_->expiry_time; }

  // Returns nothing if a request may be sent, or else the time at which to report its rejection.
  // `session_call_count` is the number of the session's unfinished calls.
  std::optional<MonotonicTime> check_admission(size_t in_flight_count, Duration timeout,
                                               size_t session_call_count, MonotonicTime now);
  void record_result(MonotonicTime send_time, MonotonicTime now);

 private:
  // The last rejections of a period are reported after its end. A closed loop then stops sending,
  // or at least adds no calls. These values are from the second half of that time.
  struct Probe {
    bool has_constant_call_count(size_t final_count) const;

    size_t rejection_count = 0;
    size_t session_call_count = 0;  // At the first rejection.
    bool is_repeated = false;
    bool has_short_timeout = false;  // Such a call ends during the probe.
  };

  // The counts from which the limit decides whether it is still needed.
  struct Period {
    MonotonicTime end_time;
    size_t admission_count = 0;
    size_t rejection_count = 0;
    Probe probe{};
    // Of the session's calls, just before the probe and during it.
    size_t peak_call_count = 0;
    size_t probe_peak_call_count = 0;
    size_t probe_min_call_count = SIZE_MAX;
    // Of the rejections in the whole probe, if they were delayed for several target latencies.
    size_t delayed_rejection_count = 0;
  };

  struct State {
    Duration target_latency{};
    double initial_limit = 0;
    // Its fraction is the probability of one more request, so that it suits sparse sessions.
    double limit = 0;
    MonotonicTime update_time;
    LatencySample sample{};     // Of the requests that were sent after `update_time`.
    bool has_rejected = false;  // Since `update_time`.
    // Since the target was last met.
    MonotonicTime late_start_time;
    int late_update_count = 0;
    MonotonicTime end_time;
    // Of the last result or admission.
    MonotonicTime progress_time;
    // Set if that was the admission of a request above the limit.
    std::optional<MonotonicTime> trial_time{};
    Period period{};
    MonotonicTime expiry_time{};  // Before `end_time` if the session is idle.
  };

  void record_call_count(size_t session_call_count, MonotonicTime now);
  void schedule_period_end(MonotonicTime now);
  // Returns whether the limit is still needed.
  bool end_period(size_t session_call_count, MonotonicTime now);
  void update_limit(MonotonicTime now);

  std::optional<State> state_;
  MonotonicTime next_start_time_ = MonotonicTime::min();
  Duration restart_delay_{};
};

}  // namespace widecore::client
