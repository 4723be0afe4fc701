#pragma once

#include "runtime/synchronization.h"

namespace widecore {

// The mean latency of a core's foreground reads in a report period, and the target for it. Of
// several cores, it is the minimum of each. The default stands for no reads.
struct ReadLatency {
  Duration mean = Duration::max();
  Duration target = Duration::max();
};

// Limits one core's foreground reads in flight to what the device serves without a long queue. The
// excess waits here, where it delays no log sync and occupies no tag of the block layer.
// See journal/design/disk-scheduler.md.
class ReadQueue {
 public:
  // `max_added_latency` is the least queueing delay in the device that lowers the depth.
  explicit ReadQueue(Duration max_added_latency) : max_added_latency_(max_added_latency) {}

  // Hold the permit until the read has completed.
  Semaphore::Awaiter acquire_slot();
  // `latency` starts when the permit was granted.
  void record_latency(Duration latency);
  // The first foreground reads after a bulk load may all find a queue of background requests.
  void record_background_latency(Duration latency) {
    base_latency_ = std::min(base_latency_, latency);
  }
  // Call once in a report period. Returns this core's part of the next `other_cores` of the others.
  ReadLatency adjust_depth(ReadLatency other_cores = {});

  double get_depth() const { return depth_; }

 private:
  static constexpr double kMinDepth = 4;
  static constexpr double kMaxDepth = 32;
  // A read takes this many units divided by the depth.
  static constexpr size_t kUnitCount = 1024;

  struct LatencySum {
    Duration get_mean() const { return latency / read_count; }

    Duration latency{};
    uint32_t read_count = 0;
  };

  Duration get_target_latency() const;
  void update_unavoidable_latency(LatencySum period, bool is_at_min_depth);

  const Duration max_added_latency_;
  Semaphore units_{kUnitCount};
  double depth_ = kMaxDepth;
  // The latency of a read that finds no queue in the device.
  Duration base_latency_ = 1s;
  // The mean of whole periods at the least depth, which this core's reads therefore do not cause.
  Duration unavoidable_latency_{};
  LatencySum min_depth_reads_;  // For its next value.
  uint32_t recovered_read_count_ = 0;
  uint32_t consecutive_slow_read_count_ = 0;
  double initial_used_depth_ = 0;  // When the first of those reads completed.

  // Since the last adjustment.
  LatencySum period_;
  bool was_full_ = false;
};

}  // namespace widecore
