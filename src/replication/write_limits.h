#pragma once

#include "model/placement.h"
#include "runtime/timer.h"

namespace widecore::replication {

// The acknowledgements that complete a write all arrive within this time, whatever its timeout. A
// witness relies on that to tell which records a restarted peer may have acknowledged.
inline constexpr Duration kMaxWriteRoundDuration = 10s;

// How often a write connects to a replica again. A node that copies a range fences each source
// twice, and both sides close their connections. In a topology change, all replicas of a range may
// do that to each other at once.
inline int get_max_reconnect_count(const ReplicaMap& replica_map) {
  return replica_map.get_next_placement() != nullptr ? 32 : 4;
}

// The same within one round, for each replica.
inline constexpr uint8_t kMaxRoundReconnectCount = 8;

}  // namespace widecore::replication
