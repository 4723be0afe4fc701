#pragma once

#include <cstdint>
#include <span>

#include "model/placement.h"

namespace widecore::cluster {

// Chooses `token_count` independent tokens for each of `nodes` that has none, in the order of
// `ids`, which has those with tokens first. Each datacenter is balanced by itself, for a
// replication factor of 3 and within each rack.
void allocate_ungrouped_tokens(std::span<RingNode> nodes, std::span<const NodeId> ids,
                               uint32_t token_count);

}  // namespace widecore::cluster
