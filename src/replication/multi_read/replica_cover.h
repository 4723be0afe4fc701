#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/random.h"
#include "replication/messages/replicated_write.h"

namespace widecore::replication {

// A key, and the nodes that may coordinate it.
struct CoverKey {
  uint32_t index = 0;
  NodeList candidates;
  NodeId preferred_node = 0;  // Its cache is the most likely one to hold the key.
};

struct CoverPart {
  NodeId node = 0;
  std::vector<uint32_t> indexes;  // In the order of the input.
};

// Assigns each key to one of its candidates, so that few nodes get any: a greedy set cover. Among
// similar nodes it favours preferred replicas, and otherwise chooses at random to spread the load.
// Each key needs a candidate, and all of these must be below `node_count`.
std::vector<CoverPart> compute_replica_cover(std::span<const CoverKey> keys, size_t node_count,
                                             Random& random);

}  // namespace widecore::replication
