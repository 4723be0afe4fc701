#pragma once

#include <array>
#include <cstdint>

#include "runtime/core/backend.h"
#include "runtime/metrics.h"
#include "runtime/scheduling/backlog_table.h"
#include "runtime/scheduling/device_budget.h"
#include "runtime/scheduling/disk_latency.h"
#include "runtime/scheduling/read_queue.h"

namespace widecore {

// One core's part of the scheduler of the data device. Foreground requests never wait for
// background ones. Each background class has an allowance: the cost that it may have in flight, on
// average. Its rate is that divided by the device's latency, so nothing has to be calibrated.
// See journal/design/disk-scheduler.md.
class DiskScheduler {
 public:
  // Background requests are cut into units of this size, which have a cost of 1.
  static constexpr size_t kUnitBytes = 128_KiB;

  explicit DiskScheduler(const BacklogTable& backlogs);

  // Executes a read or write in the caller's class. The count is short only at the end of a file.
  Task<SystemResult<size_t>> transfer_data(FileHandle& file, DiskRequest request);
  // Executes a sync or an allocation at once. The class's later requests wait for its cost.
  Task<SystemResult<size_t>> execute_command(FileHandle& file, DiskRequest request);
  // See wait_for_disk_budget() and estimate_disk_time().
  Task<> wait_for_budget(SchedulingClass scheduling_class, uint64_t size_bytes);
  Duration estimate_time(uint64_t size_bytes) const;
  const DiskLatency& get_latency() const { return latency_; }

 private:
  struct Admission : ListNode {
    double cost = 0;
    Event is_admitted;
  };
  struct ClassState {
    IntrusiveList<Admission> queue;
    Timer timer;
    double cost_in_flight = 0;
    // The integral of the cost in flight minus the allowance, up to `update_time`.
    double debt_seconds = 0;
    MonotonicTime update_time;
    bool has_waited = false;  // Since the last report.
  };
  struct TransferCounters {
    Counter* requests = nullptr;
    Counter* bytes = nullptr;
  };

  double get_allowance(SchedulingClass scheduling_class) const;
  // Returns the allowance.
  double update_debt(SchedulingClass scheduling_class);
  Task<> acquire_cost(SchedulingClass scheduling_class, double cost);
  void add_cost_in_flight(SchedulingClass scheduling_class, double cost);
  void admit_requests(SchedulingClass scheduling_class);

  void record_foreground_latency(bool is_read, Duration latency);
  void send_report_if_due();
  Task<> exchange_report();
  void register_metrics();
  void count_transfer(SchedulingClass scheduling_class, bool is_read, size_t bytes);

  const BacklogTable& backlogs_;
  std::array<ClassState, kSchedulingClassCount> classes_;
  // The mean latency of background transfers.
  double unit_latency_seconds_ = 0;
  ReadQueue foreground_reads_;
  // A read that waits for a slot keeps the depth of its arrival, so all but the first wait here.
  Semaphore slot_mutex_{1};
  size_t foreground_read_count_ = 0;  // In flight.
  // The least recent latency of foreground writes and reads.
  std::array<Duration, 2> base_latencies_{1s, 1s};

  DiskLatency latency_;

  DiskReport report_;
  MonotonicTime next_report_time_;
  DiskGrant grant_{DeviceBudget::kMaxClassBudget, DeviceBudget::kMaxAllowance};
  DeviceBudget device_budget_;  // Only that of core 0 is used.

  uint64_t late_request_count_ = 0;
  std::array<std::array<TransferCounters, 2>, kSchedulingClassCount> counters_;
};

}  // namespace widecore
