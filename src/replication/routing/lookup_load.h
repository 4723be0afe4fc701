#pragma once

#include <cstdint>

#include "runtime/clock.h"

namespace widecore::replication {

struct ReplicationMetrics;

// Tells whether bulk requests would delay the lookups of a core. A write's acknowledgement has it.
enum class LookupLoad : uint8_t {
  none,      // The core serves almost no lookups.
  moderate,  // It serves lookups, and has CPU time left.
  high,      // It serves lookups, and they are late, or it has little CPU time left.
};

// Tracks the LookupLoad of this core and of the replicas to which it sends writes.
// Ownership: one core.
class LookupLoadMonitor {
 public:
  explicit LookupLoadMonitor(const ReplicationMetrics& metrics) : metrics_(metrics) {}

  LookupLoad get_local_load();
  // Call for each ordinary lookup of a client, with the time from its arrival to its response.
  void record_lookup_latency(Duration latency);
  // Call for each acknowledgement of a write whose load is not `none`.
  void record_replica_load(LookupLoad load);
  // Returns the maximum of the local load and of the loads that replicas have recently reported.
  LookupLoad get_max_load();

 private:
  const ReplicationMetrics& metrics_;
  MonotonicTime window_start_time_;
  uint64_t window_start_lookup_count_ = 0;
  bool has_local_lookups_ = false;
  Duration window_min_latency_ = Duration::max();
  Duration late_latency_ = Duration::max();  // It follows from the previous window.
  double late_share_ = 0;                    // A moving average.
  // Until these times, a replica counts as having at least that load.
  MonotonicTime moderate_load_end_time_;
  MonotonicTime high_load_end_time_;
};

}  // namespace widecore::replication
