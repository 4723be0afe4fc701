#include "replication/hot_keys/hot_key_limiter.h"

#include <algorithm>
#include <utility>

namespace widecore::replication {
namespace {

// A higher load does not show how much capacity is left, because batches grow with it.
constexpr double kTargetLoad = 0.65;
// Short, so that an interruption of the core does not lower the peak rate.
constexpr Duration kStep = 2ms;
// Factors per step.
constexpr double kRateDecrease = 0.97;
constexpr double kRateIncrease = 1.01;
constexpr double kPeakRateDecay = 0.99;
constexpr double kRejectionRateWeight = 0.1;
constexpr double kMinRate = 4000;
// Relative to an admitted read. Most of it is the kernel's.
constexpr double kRejectionCost = 0.2;
// A connection's requests arrive in batches, so unused admissions are kept for this long.
constexpr Duration kMaxBurstDuration = 1ms;

constexpr Duration kPeriod = 100ms;
constexpr double kMinRejectedShare = 0.25;
// An interruption of the core causes rejections in a step or two. A limit that started then would
// take the key's rate for the capacity, and its own rejections would keep it active.
constexpr uint32_t kMinOverloadedStepCount = 8;

}  // namespace

void HotKeyLimiter::record_request(bool is_rejected, double load, MonotonicTime now) {
  if (is_active_ && now - period_start_ >= kPeriod) {
    is_active_ = period_rejection_count_ >= kMinRejectedShare * period_request_count_ &&
                 now - period_start_ < 2 * kPeriod;
    period_start_ = now;
    period_request_count_ = period_rejection_count_ = 0;
  }
  if (now - step_start_ >= kStep) finish_step(load, now);
  ++(is_rejected ? step_rejection_count_ : step_admission_count_);
  if (!is_active_) {
    if (!is_rejected || step_rejection_count_ > 1 || !record_overloaded_step(now)) return;
    is_active_ = true;
    period_start_ = now;
    rate_ = compute_min_rate();
  }
  ++period_request_count_;
  if (is_rejected) {
    ++period_rejection_count_;
    return;
  }
  next_admission_time_ = std::max(next_admission_time_, now - kMaxBurstDuration) +
                         std::chrono::duration_cast<Duration>(1s / rate_);
}

bool HotKeyLimiter::record_overloaded_step(MonotonicTime now) {
  if (now - overload_start_ >= kPeriod) {
    overload_start_ = now;
    overloaded_step_count_ = 0;
  }
  return ++overloaded_step_count_ >= kMinOverloadedStepCount;
}

double HotKeyLimiter::compute_min_rate() const {
  return std::max(min_capacity_share_ * peak_rate_ - kRejectionCost * rejection_rate_, kMinRate);
}

void HotKeyLimiter::finish_step(double load, MonotonicTime now) {
  const Duration duration = now - std::exchange(step_start_, now);
  const double admitted_rate = std::exchange(step_admission_count_, 0) / to_seconds(duration);
  const double rejected_rate = std::exchange(step_rejection_count_, 0) / to_seconds(duration);
  rejection_rate_ += kRejectionRateWeight * (rejected_rate - rejection_rate_);
  if (duration >= 2 * kPeriod) peak_rate_ = rejection_rate_ = 0;
  // Under the limit, the admitted rate says nothing about the capacity.
  peak_rate_ = std::max(admitted_rate, peak_rate_ * (is_active_ ? 1 : kPeakRateDecay));
  // Other limits may reject requests too, and a rate that is not used must not keep growing.
  const double adjusted_rate =
      std::min(rate_ * (load > kTargetLoad ? kRateDecrease : kRateIncrease), 2 * peak_rate_);
  rate_ = std::max(adjusted_rate, compute_min_rate());
}

}  // namespace widecore::replication
