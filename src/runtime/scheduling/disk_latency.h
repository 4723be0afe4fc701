#pragma once

#include "runtime/scheduling/latency_tracker.h"

namespace widecore {

// The latencies of one core's foreground disk requests.
struct DiskLatency {
  // From their submission, so they are alike on all cores that share a device.
  LatencyTracker reads;
  LatencyTracker writes;
  // These include the wait in the core's own queue.
  LatencyTracker queued_reads;
  // The reads that the core may have in flight before one waits in that queue.
  size_t read_depth = 0;
};

// Of the current core. The reference is valid as long as the core.
const DiskLatency& get_disk_latency();

}  // namespace widecore
