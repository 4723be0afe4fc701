#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/placement.h"

namespace widecore::cluster {

// Chooses `token_count` tokens for each of `nodes` that has none, and leaves the others
// unchanged. Each datacenter is balanced by itself, for a replication factor of 3 and within each
// rack. The result depends only on the arguments. See journal/token-allocation.md.
void allocate_tokens(std::span<RingNode> nodes, uint32_t token_count);

}  // namespace widecore::cluster
