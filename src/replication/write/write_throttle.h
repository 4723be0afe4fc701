#pragma once

#include "replication/routing/replica_directory.h"

namespace widecore::replication {

// Back-pressure for bulk loads. A client that waits only for a quorum outruns the slowest replica
// until that replica's log queue overflows, and the rest of the load becomes replay. One instance
// per core.
class WriteThrottle {
 public:
  // The longest delay of one write.
  static constexpr Duration kMaxDelay = 250ms;

  explicit WriteThrottle(rpc::RpcService& rpc) : rpc_(rpc) {}

  // Call for each write that this core coordinates.
  void record_write(size_t size_bytes);
  // Writes at a lower rate are never delayed, so a slow node does not affect their latency.
  bool is_bulk_load_active() const { return get_cached_time() < bulk_load_deadline_; }
  // Tells whether writes should wait for `replica`, while the fastest replica of the same write has
  // `baseline_bytes` unacknowledged. A frozen process, or one whose disk hangs, is not waited for.
  bool should_wait_for(Replica& replica, size_t baseline_bytes);

 private:
  Task<> probe_replica(Replica& replica);

  rpc::RpcService& rpc_;
  MonotonicTime window_end_;
  size_t window_bytes_ = 0;
  MonotonicTime bulk_load_deadline_;
};

}  // namespace widecore::replication
