#pragma once

#include <cstdint>
#include <vector>

#include "runtime/cross_core.h"

namespace widecore {

// What one core has observed since its previous report.
struct DiskReport {
  uint32_t foreground_request_count = 0;
  uint32_t late_request_count = 0;
  // The background classes that had to wait for their budget.
  uint32_t waiting_class_count = 0;
  MonotonicTime last_foreground_time = MonotonicTime::min();
};

struct DiskGrant {
  // The mean cost in flight for each background class without a backlog.
  double class_budget = 0;
  // Of all cores.
  MonotonicTime last_foreground_time = MonotonicTime::min();
};

// The background budget of a device, in the cost units of DiskScheduler. It follows the latency of
// foreground requests, and is divided among the cores and classes that wait for it.
// Ownership: core 0. See journal/design/disk-scheduler.md.
class DeviceBudget {
 public:
  static constexpr Duration kReportPeriod = 20ms;
  // Bounds the wait of a class for one request, before jitter. A device without a foreground
  // request for this long is idle.
  static constexpr Duration kMaxDelay = 100ms;
  // Work without a backlog is spread out even on a fast device, so that it causes no CPU bursts.
  static constexpr double kMaxClassBudget = 1.0 / 8;

  DiskGrant handle_report(CoreId core, const DiskReport& report, MonotonicTime now);

 private:
  struct Demand {
    uint32_t class_count = 0;
    MonotonicTime expiry_time;
  };

  void adjust_budget(uint32_t class_count);

  double budget_ = kMaxClassBudget;
  std::vector<Demand> demands_;  // By core.
  DiskReport total_;             // The request counts are those since the last adjustment.
  MonotonicTime next_adjustment_time_;
};

}  // namespace widecore
