#pragma once

#include <span>
#include <vector>

#include "model/group_tokens.h"

namespace widecore::cluster {

// Returns the sorted ranges of a new ring, in which `groups` have equal shares. Each has
// `range_count` ranges, which must be a multiple of kGroupSize and greater than it. `rack_indexes`
// is indexed by NodeId. The positions are added to `used_positions`, which they avoid.
std::vector<GroupRange> divide_ring(std::span<const ReplicaGroup> groups,
                                    std::span<const uint32_t> rack_indexes, uint32_t range_count,
                                    std::set<uint64_t>& used_positions);

}  // namespace widecore::cluster
