#pragma once

#include "model/read_ramp.h"
#include "replication/routing/miss_queue.h"
#include "replication/routing/replica_directory.h"
#include "runtime/scheduling/disk_latency.h"

namespace widecore::replication {

// Decides which reads this core leaves to other replicas, because it lacks writes or because its
// disk is much slower than those of its peers. It asks the peers for their disk latencies only
// while its own is high. One instance per core. See journal/design/replica-score.md.
class LocalScore {
 public:
  // A disk read that takes less is not worth moving.
  static constexpr Duration kMinSlowLatency = 1500us;
  // A disk read that takes more is moved also if no faster disk is known.
  static constexpr Duration kMinStalledLatency = 40ms;

  // Registers the handler of kDiskLatencyVerb.
  LocalScore(rpc::RpcService& rpc, ReplicaDirectory& directory, const MissQueue& miss_queue);

  // The reads that another replica should coordinate.
  const ReadRamp& get_read_ramp() const { return read_ramp_; }
  // The cache misses for which another replica should read its storage.
  const ReadRamp& get_miss_ramp() const { return miss_ramp_; }
  // What a storage read of a replica that does not prefer its key may take, if its disk is as busy
  // as this one.
  Duration estimate_cold_read_latency(MonotonicTime now) const {
    return miss_ramp_.excludes_any_key(now) ? Duration() : estimate_moved_miss_latency(now);
  }
  // What a cache miss that is moved to this core may take.
  Duration estimate_moved_miss_latency(MonotonicTime now) const {
    return disk_.queued_reads.estimate_cold_latency(now) +
           LatencyTracker::kColdFactor * miss_queue_.get_longest_wait(now);
  }

  // Before a planned stop: moves the reads of frequently read keys to other replicas, one part of
  // the keys after another, so that their caches warm up without a surge of disk reads. It is not
  // undone. See journal/design/rolling-restart.md.
  Task<> hand_over_reads(Duration duration);
  bool is_handing_over() const { return handover_step_ != 0; }
  // Call once for each read. Returns whether another replica should serve it.
  bool should_hand_over_read(Token token) {
    return is_handing_over() && record_handover_read(token);
  }

  // Call while this core lacks many writes.
  void record_lag();
  // Call when a request starts to use the disk, or has waited for it.
  void check_disk() {
    if (!is_comparing_ && is_disk_suspect()) [[unlikely]]
      spawn(SchedulingClass::read, compare_disks());
  }

 private:
  static constexpr int kHandoverStepCount = 256;

  // What the disk adds to the latency of a read.
  struct DiskDelays {
    Duration miss{};
    // A read of a partition with a recent write waits for its sync.
    Duration any_read{};
  };

  bool record_handover_read(Token token);
  DiskDelays estimate_local_delays() const;
  bool is_disk_suspect() const;
  Task<> compare_disks();
  // These return the delays above which a read is better moved to the peers.
  Task<DiskDelays> fetch_limits(MonotonicTime deadline);
  Task<DiskDelays> fetch_peer_limits(rpc::Endpoint peer, MonotonicTime deadline);

  rpc::RpcService& rpc_;
  ReplicaDirectory& directory_;
  const MissQueue& miss_queue_;
  const DiskLatency& disk_ = get_disk_latency();
  ReadRamp read_ramp_;
  ReadRamp miss_ramp_;
  // Until `limits_expiry_time_`, lower delays need no new comparison.
  DiskDelays limits_;
  MonotonicTime limits_expiry_time_;
  bool is_comparing_ = false;
  int handover_step_ = 0;
  std::vector<bool> was_read_in_handover_;  // By the low bits of a token.
  Counter& slow_comparisons_ =
      register_counter("widecore_replica_slow_disk_comparisons_total",
                       "Comparisons in which the core's disk was much slower than its peers'.");
};

}  // namespace widecore::replication
