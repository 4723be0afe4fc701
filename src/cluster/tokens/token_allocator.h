#pragma once

#include <cstdint>
#include <span>

#include "model/placement.h"

namespace widecore::cluster {

struct AllocationOptions {
  // The number of replica groups of a node. With 0, all tokens are ungrouped.
  uint32_t grouping_count = 0;
  // The number of tokens of a node in a datacenter without replica groups.
  uint32_t ungrouped_token_count = 0;
};

// Chooses tokens for each of `nodes` that has none. Each datacenter is balanced by itself. It gets
// replica groups, unless it has ungrouped tokens or groups that predate its racks. The result
// depends only on the arguments. See journal/design/token-allocation.md.
void allocate_tokens(std::span<RingNode> nodes, const AllocationOptions& options);

}  // namespace widecore::cluster
