#include "storage/lsm/merge_pacer.h"

#include <algorithm>

namespace widecore::storage {
namespace {

// The debt at an urgency of 1. One step then changes the rate by less than a factor of 2.
constexpr double kMaxDebtStepCount = 8;
// The debt expires after this many intervals between flushes without one, within these limits.
constexpr int kExpiryIntervalCount = 2;
constexpr Duration kMinExpiryDelay = 2s;
constexpr Duration kMaxExpiryDelay = 1h;

}  // namespace

void MergePacer::record_flush(double required_bytes, uint64_t step_bytes, MonotonicTime now) {
  if (now >= expiry_time_) debt_bytes_ = 0;
  max_debt_bytes_ = kMaxDebtStepCount * std::max<double>(step_bytes, 1);
  debt_bytes_ = std::min(debt_bytes_ + required_bytes, max_debt_bytes_);
  const Duration interval = now - std::max(last_flush_time_, now - kMaxExpiryDelay);
  expiry_time_ =
      now + std::clamp(kExpiryIntervalCount * interval, kMinExpiryDelay, kMaxExpiryDelay);
  last_flush_time_ = now;
}

void MergePacer::record_merge(uint64_t merged_bytes) {
  debt_bytes_ = std::max(debt_bytes_ - merged_bytes, 0.0);
}

double MergePacer::get_urgency(MonotonicTime now) const {
  return now < expiry_time_ ? debt_bytes_ / max_debt_bytes_ : 0;
}

}  // namespace widecore::storage
