#include "replication/hot_keys/hot_key_limiter.h"

#include <algorithm>

namespace widecore::replication {
namespace {

// Below this load a core sends smaller batches, so rejections alone could reach a lower target.
constexpr double kReadTargetLoad = 0.8;
// Writes also need time for flushes and compaction.
constexpr double kWriteTargetLoad = 0.65;
// The rate changes once in each step, which is as long as a measurement of the load.
constexpr Duration kStep = 10ms;
constexpr double kRateDecrease = 0.85;
constexpr double kRateIncrease = 1.05;
constexpr double kMinRate = 4000;
// A connection's requests arrive in batches, so unused admissions are kept for this long.
constexpr Duration kMaxBurstDuration = 1ms;

constexpr Duration kPeriod = 100ms;
constexpr double kMinRejectedShare = 0.25;

}  // namespace

void HotKeyLimiter::record_request(bool is_write, bool is_rejected, double load,
                                   MonotonicTime now) {
  if (is_active_ && now - period_start_ >= kPeriod) {
    if (period_rejection_count_ < kMinRejectedShare * period_request_count_ ||
        now - period_start_ >= 2 * kPeriod) {
      *this = {};
    }
    period_start_ = now;
    period_request_count_ = period_rejection_count_ = 0;
  }
  if (!is_active_) {
    if (!is_rejected) return;
    is_active_ = true;
    step_start_ = period_start_ = now;
  }
  if (now - step_start_ >= kStep) adjust_rate(load, now);
  ++period_request_count_;
  if (is_rejected) {
    ++period_rejection_count_;
    return;
  }
  ++step_admission_count_;
  step_write_count_ += is_write;
  next_admission_time_ = std::max(next_admission_time_, now - kMaxBurstDuration) +
                         std::chrono::duration_cast<Duration>(1s / rate_);
}

void HotKeyLimiter::adjust_rate(double load, MonotonicTime now) {
  const double admitted_rate = step_admission_count_ / to_seconds(now - step_start_);
  const double target_load =
      2 * step_write_count_ > step_admission_count_ ? kWriteTargetLoad : kReadTargetLoad;
  rate_ = load > target_load ? std::max(kRateDecrease * std::min(rate_, admitted_rate), kMinRate)
                             : kRateIncrease * rate_;
  step_start_ = now;
  step_admission_count_ = step_write_count_ = 0;
}

}  // namespace widecore::replication
