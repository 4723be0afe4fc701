#include "client/concurrency_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace widecore::client {
namespace {

constexpr Duration kMinUpdateInterval = 10ms;
constexpr Duration kMaxUpdateInterval = 200ms;
constexpr double kMinUpdateFactor = 0.8;
constexpr double kMaxUpdateFactor = 2;
// The latencies of one update are noisy. With 1/2, the limit varied by a factor of ten.
constexpr double kUpdateExponent = 1.0 / 4;
// Of the target to the latency.
constexpr double kMinRatioWithoutQueue = 4;
// Only rejections raise the limit by more than this factor, and nothing lowers it by more.
constexpr double kLimitRange = 8;
// Random arrivals find the limit reached although its mean use is lower.
constexpr double kInitialLimitMargin = 0.5;

// A limit that misses its target for both of these has no effect: the latency is that of the
// requests themselves, or the queue is that of other clients.
constexpr int kMaxLateUpdateCount = 10;
constexpr Duration kMaxLateDuration = 800ms;
// The update factor at 1.5 times the target latency.
constexpr double kMinConvergingFactor = 0.9;
// The delay doubles while the limit keeps having no effect.
constexpr Duration kMinRestartDelay = 1s;
constexpr Duration kMaxRestartDelay = 30s;
constexpr Duration kMaxRepetitionInterval = 5s;

// After both of these without a result or an admission, one request may exceed the limit.
constexpr int kStallLatencyFactor = 4;
constexpr Duration kMinStallDuration = 200ms;

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kProbeDuration = 60ms;
constexpr int kPeriodLatencyFactor = 3;
constexpr size_t kMinPeriodRequestCount = 32;
constexpr Duration kMaxIdleDuration = 1s;
constexpr size_t kMinRejectionsPerCallCountChange = 16;
constexpr size_t kMaxAdmissionsPerRejection = 32;
// An open loop has several times this share of a period's rejections in the probe.
constexpr size_t kMaxRejectionsPerProbeRejection = 256;
// Delayed rejections raise the calls of an open loop above their peak, which the limit bounds.
constexpr size_t kMinDelayedRejectionCount = 8;
constexpr int kMinRejectionDelayFactor = 2;
constexpr Duration kPeakDuration = 2 * kProbeDuration;
// A caller that retries at once must not keep its thread from receiving responses.
constexpr Duration kMinRejectionDelay = 200us;

}  // namespace

void ConcurrencyLimit::start(Duration target_latency, double results_per_second, MonotonicTime now,
                             MonotonicTime end_time) {
  if (now < next_start_time_) return;
  const double limit = results_per_second * to_seconds(target_latency) + kInitialLimitMargin;
  if (is_active(now) && limit >= state_->limit) return;
  state_ = State{.target_latency = target_latency,
                 .initial_limit = limit,
                 .limit = limit,
                 .update_time = now,
                 .late_start_time = now,
                 .end_time = end_time,
                 .progress_time = now};
  schedule_period_end(now);
}

bool ConcurrencyLimit::keeps_missing_target() const {
  return state_ && state_->late_update_count >= kMaxLateUpdateCount / 2;
}

// In an open loop, each rejection that is not reported yet adds a call.
bool ConcurrencyLimit::Probe::has_constant_call_count(size_t final_count) const {
  const size_t change =
      std::max(final_count, session_call_count) - std::min(final_count, session_call_count);
  return !is_repeated && !has_short_timeout &&
         change < rejection_count / kMinRejectionsPerCallCountChange;
}

void ConcurrencyLimit::record_call_count(size_t session_call_count, MonotonicTime now) {
  Period& period = state_->period;
  const Duration remaining = period.end_time - now;
  if (remaining > kProbeDuration + kPeakDuration) return;
  if (remaining > kProbeDuration) {
    period.peak_call_count = std::max(period.peak_call_count, session_call_count);
  } else {
    period.probe_peak_call_count = std::max(period.probe_peak_call_count, session_call_count);
    period.probe_min_call_count = std::min(period.probe_min_call_count, session_call_count);
  }
}

// All limits of a session probe at the same times, or one would release calls during the probe of
// another.
void ConcurrencyLimit::schedule_period_end(MonotonicTime now) {
  const MonotonicTime min_end_time = now + std::clamp(kPeriodLatencyFactor * state_->target_latency,
                                                      kProbeInterval / 2, 2 * kProbeInterval);
  Period& period = state_->period;
  period.end_time =
      min_end_time + kProbeInterval - min_end_time.time_since_epoch() % kProbeInterval;
  state_->expiry_time = std::min(period.end_time + kMaxIdleDuration, state_->end_time);
}

bool ConcurrencyLimit::end_period(size_t session_call_count, MonotonicTime now) {
  Period& period = state_->period;
  if (!is_active(now)) return false;
  const Probe probe = std::exchange(period.probe, {});
  if (period.admission_count + period.rejection_count < kMinPeriodRequestCount) {
    period = {.admission_count = period.admission_count, .rejection_count = period.rejection_count};
    schedule_period_end(now);
    return true;
  }
  if (period.rejection_count * kMaxAdmissionsPerRejection <= period.admission_count) return false;
  if (probe.has_constant_call_count(session_call_count)) return false;
  // The calls of a closed loop that sends bursts are not constant, but their peak is.
  if (period.delayed_rejection_count >= kMinDelayedRejectionCount &&
      period.probe_peak_call_count <= period.peak_call_count &&
      period.probe_min_call_count < period.peak_call_count / 2) {
    return false;
  }
  if (probe.rejection_count >= period.rejection_count / kMaxRejectionsPerProbeRejection) {
    period = {};
    schedule_period_end(now);
    return true;
  }
  // A stall of this thread also causes a probe without rejections, so the probe is repeated once.
  period.end_time = now + kProbeDuration;
  period.probe.is_repeated = true;
  return !probe.is_repeated;
}

std::optional<MonotonicTime> ConcurrencyLimit::check_admission(size_t in_flight_count,
                                                               Duration timeout,
                                                               size_t session_call_count,
                                                               MonotonicTime now) {
  if (!state_) [[likely]]
    return std::nullopt;
  Period& period = state_->period;
  if (now >= period.end_time && !end_period(session_call_count, now)) {
    state_.reset();
    return std::nullopt;
  }
  record_call_count(session_call_count, now);
  const bool is_within_limit =
      static_cast<double>(in_flight_count) + get_random().draw_fraction() < state_->limit;
  // Requests to a silent server never end, and without results nothing would change the limit.
  const bool is_stalled =
      in_flight_count > 0 &&
      now - state_->progress_time >=
          std::max(kStallLatencyFactor * state_->target_latency, kMinStallDuration);
  if (is_within_limit || is_stalled) {
    state_->progress_time = now;
    state_->trial_time = is_within_limit ? std::nullopt : std::optional(now);
    ++period.admission_count;
    return std::nullopt;
  }
  ++period.rejection_count;
  state_->has_rejected = true;
  const Duration remaining = period.end_time - now;
  if (remaining > kProbeDuration) return now + kMinRejectionDelay;
  if (remaining <= kProbeDuration / 2 && period.probe.rejection_count++ == 0) {
    period.probe.session_call_count = session_call_count;
  }
  period.delayed_rejection_count +=
      std::min(timeout, kProbeDuration) >= kMinRejectionDelayFactor * state_->target_latency;
  period.probe.has_short_timeout |= timeout < kProbeDuration;
  // If all were reported at `end_time`, they would delay the responses of that moment.
  return now + kProbeDuration;
}

void ConcurrencyLimit::record_result(MonotonicTime send_time, MonotonicTime now) {
  if (!state_) [[likely]]
    return;
  state_->progress_time = now;
  const std::optional<MonotonicTime> trial_time = std::exchange(state_->trial_time, std::nullopt);
  if (trial_time && send_time >= *trial_time && now - send_time <= state_->target_latency)
    return state_.reset();
  if (send_time < state_->update_time) return;
  state_->sample.add_latency(now - send_time);
  if (state_->sample.is_complete(now - state_->update_time, kMinUpdateInterval,
                                 kMaxUpdateInterval + state_->target_latency)) {
    update_limit(now);
  }
}

void ConcurrencyLimit::update_limit(MonotonicTime now) {
  State& state = *state_;
  // A session that has lost its share accepts more latency, so that the shares do not drift apart.
  const double target_seconds =
      to_seconds(state.target_latency) * std::pow(state.initial_limit / state.limit, 1.0 / 8);
  const double ratio = target_seconds / to_seconds(state.sample.get_mean());
  const double factor = std::pow(ratio, kUpdateExponent);
  // A sparse session would otherwise need further rejections to raise a limit that has no cause.
  const bool has_no_queue =
      ratio > kMinRatioWithoutQueue && state.limit < state.initial_limit * kLimitRange;
  const double max_factor =
      std::exchange(state.has_rejected, false) || has_no_queue ? kMaxUpdateFactor : 1;
  const double min_limit = state.initial_limit / kLimitRange;
  state.limit = std::max(min_limit, state.limit * std::clamp(factor, kMinUpdateFactor, max_factor));
  state.sample = {};
  state.update_time = now;
  // The latency approaches its target from above, and may take many updates to reach it.
  if (factor >= 1 || (factor > kMinConvergingFactor && state.limit > 2 * min_limit)) {
    state.late_start_time = now;
    state.late_update_count = 0;
  } else if (++state.late_update_count >= kMaxLateUpdateCount &&
             now - state.late_start_time >= kMaxLateDuration) {
    state_.reset();
    const bool is_repeated = now < next_start_time_ + kMaxRepetitionInterval;
    restart_delay_ =
        is_repeated ? std::min(2 * restart_delay_, kMaxRestartDelay) : kMinRestartDelay;
    next_start_time_ = now + restart_delay_;
  }
}

}  // namespace widecore::client
