#include "runtime/scheduling/device_budget.h"

#include <algorithm>
#include <cmath>

namespace widecore {
namespace {

// Half of what a 99th percentile allows.
constexpr double kTargetLateFraction = 0.005;
// In a period without a late request, the budget grows by this fraction.
constexpr double kGain = 0.02;
// Other users of the device, or busy cores, may keep the latency above the target. A daily repair
// must still end within the day, whatever the number of cores.
constexpr double kMinBudget = 1.0 / 16;
constexpr double kMinClassBudget = 1.0 / 256;
// Work with a backlog may have this total cost in flight whatever the foreground latency, so it
// cannot starve. A device of 3.4 GB/s transfers it in 0.3 ms.
constexpr double kGuaranteedCost = 8;
constexpr double kMaxGuaranteeGrowth = 2;  // In one period.

}  // namespace

DiskGrant DeviceBudget::handle_report(CoreId core, const DiskReport& report, MonotonicTime now) {
  if (core >= demands_.size()) demands_.resize(core + 1);
  if (report.waiting_class_count != 0) {
    demands_[core] = {report.waiting_class_count, now + 2 * kMaxDelay};
  }
  uint32_t class_count = 0;
  for (const Demand& demand : demands_) {
    if (demand.expiry_time > now) class_count += demand.class_count;
  }
  class_count = std::max(class_count, 1U);

  total_.foreground_request_count += report.foreground_request_count;
  total_.late_request_count += report.late_request_count;
  total_.background_cost_seconds += report.background_cost_seconds;
  total_.last_foreground_time = std::max(total_.last_foreground_time, report.last_foreground_time);
  if (now >= adjustment_time_ + kReportPeriod) {
    adjust_budgets(class_count, now - std::exchange(adjustment_time_, now));
  }
  return {std::min(budget_ / class_count, kMaxClassBudget), full_backlog_budget_,
          total_.last_foreground_time, exchange_read_latency(core, report.read_latency, now)};
}

ReadLatency DeviceBudget::exchange_read_latency(CoreId core, ReadLatency latency,
                                                MonotonicTime now) {
  if (core >= read_samples_.size()) read_samples_.resize(core + 1);
  read_samples_[core] = {};
  ReadLatency others;
  for (const ReadSample& sample : read_samples_) {
    if (sample.expiry_time <= now) continue;
    others.mean = std::min(others.mean, sample.latency.mean);
    others.target = std::min(others.target, sample.latency.target);
  }
  read_samples_[core] = {latency, now + 2 * kReportPeriod};
  return others;
}

// The logarithm of the budget integrates the error, so the mean late fraction settles at the target
// whether late requests are spread out or come in stalls.
void DeviceBudget::adjust_budgets(uint32_t class_count, Duration elapsed) {
  const double late_fraction = static_cast<double>(std::exchange(total_.late_request_count, 0)) /
                               std::max(std::exchange(total_.foreground_request_count, 0), 1U);
  const double factor = std::exp(kGain * (1 - late_fraction / kTargetLateFraction));
  budget_ = std::clamp(budget_ * factor, std::max(kMinBudget, class_count * kMinClassBudget),
                       class_count * kMaxClassBudget);

  const double mean_cost = std::exchange(total_.background_cost_seconds, 0) / to_seconds(elapsed);
  const double min_factor =
      kGuaranteedCost / std::max(mean_cost, kGuaranteedCost / kMaxGuaranteeGrowth);
  full_backlog_budget_ = std::clamp(full_backlog_budget_ * std::max(factor, min_factor),
                                    kMaxClassBudget, kMaxAllowance);
}

}  // namespace widecore
