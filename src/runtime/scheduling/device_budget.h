#pragma once

#include <cstdint>
#include <vector>

#include "runtime/cross_core.h"
#include "runtime/scheduling/read_queue.h"

namespace widecore {

// What one core has observed since its previous report.
struct DiskReport {
  uint32_t foreground_request_count = 0;
  uint32_t late_request_count = 0;
  // The background classes that had to wait for their budget.
  uint32_t waiting_class_count = 0;
  // The cost of each completed background transfer times its latency.
  double background_cost_seconds = 0;
  MonotonicTime last_foreground_time = MonotonicTime::min();
  ReadLatency read_latency;
};

struct DiskGrant {
  // The mean cost in flight for each background class without a backlog.
  double class_budget = 0;
  // The same with a full backlog.
  double full_backlog_budget = 0;
  // Of all cores.
  MonotonicTime last_foreground_time = MonotonicTime::min();
  // Of the other cores that have reported reads recently.
  ReadLatency read_latency{};
};

// The background budget of a device, in the cost units of DiskScheduler. It follows the latency of
// foreground requests, and is divided among the cores and classes that wait for it. The same
// latency limits the work with a backlog, so that its total does not grow with the core count.
// Ownership: core 0. See journal/design/disk-scheduler.md.
class DeviceBudget {
 public:
  static constexpr Duration kReportPeriod = 20ms;
  // Bounds the wait of a class for one request, before jitter. A device without a foreground
  // request for this long is idle.
  static constexpr Duration kMaxDelay = 100ms;
  // Work without a backlog is spread out even on a fast device, so that it causes no CPU bursts.
  static constexpr double kMaxClassBudget = 1.0 / 8;
  // The budget of a class on an idle device, and the most with a full backlog: one unit is executed
  // while the next is queued.
  static constexpr double kMaxAllowance = 2;

  DiskGrant handle_report(CoreId core, const DiskReport& report, MonotonicTime now);

 private:
  struct Demand {
    uint32_t class_count = 0;
    MonotonicTime expiry_time;
  };
  struct ReadSample {
    ReadLatency latency;
    MonotonicTime expiry_time;
  };

  ReadLatency exchange_read_latency(CoreId core, ReadLatency latency, MonotonicTime now);
  void adjust_budgets(uint32_t class_count, Duration elapsed);

  double budget_ = kMaxClassBudget;
  double full_backlog_budget_ = kMaxAllowance;  // Of each class on each core.
  std::vector<Demand> demands_;                 // By core.
  std::vector<ReadSample> read_samples_;        // By core.
  DiskReport total_;                            // The sums are those since the last adjustment.
  MonotonicTime adjustment_time_;
};

}  // namespace widecore
