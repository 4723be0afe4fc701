#pragma once

#include <array>
#include <cstdint>

#include "runtime/synchronization.h"

namespace widecore::storage {

// Decides when the commit log syncs. Each sync costs CPU time and a padded disk block, so while
// records arrive steadily they are collected until the next multiple of an interval on the wall
// clock. Replicas thus make a write visible at the same moment. Clients that wait for each
// acknowledgement would only be slowed, and get immediate syncs. See journal/design/commit-log.md.
class SyncPacer {
 public:
  // No record is deferred for more than `max_interval`. `block_bytes` is the unit of padding.
  SyncPacer(Duration max_interval, size_t block_bytes)
      : max_interval_(max_interval), block_bytes_(block_bytes) {}

  // Call for each record that is queued.
  void record_arrival(size_t record_bytes);
  // Ends the deferral of the records that are queued now.
  void expedite_sync();
  // Call when other replicas have synced a record that is not durable here.
  void record_sync_by_peers();
  // Whether queued records wait for the pacer, and not for the disk.
  bool is_sync_deferred() const { return is_waiting_; }

  // Completes when the queued records are due.
  Task<> wait_for_sync_time();
  // Call when all queued records go to the disk.
  void record_sync_start();
  void record_sync_duration(Duration duration);

 private:
  void finish_interval(MonotonicTime now);
  void start_interval(MonotonicTime now);

  const Duration max_interval_;
  const size_t block_bytes_;

  bool is_pacing_ = false;
  Duration interval_ = max_interval_;
  MonotonicTime interval_end_;
  std::array<uint32_t, 2> arrival_counts_{};  // In the two halves of the interval.
  size_t arrived_bytes_ = 0;
  bool is_pacing_alone_ = false;  // In this interval.

  // Moving averages.
  double evenness_ = 0;  // The share of an interval's records in its emptier half.
  double bytes_per_second_ = 0;
  Duration sync_duration_{};

  size_t queued_bytes_ = 0;
  MonotonicTime sync_time_;  // Of the oldest queued record.
  Event is_sync_due_;
  bool is_waiting_ = false;
};

}  // namespace widecore::storage
