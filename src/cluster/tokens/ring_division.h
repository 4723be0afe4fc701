#pragma once

#include <span>
#include <vector>

#include "cluster/tokens/first_groups.h"

namespace widecore::cluster {

// Returns the layout of a new ring, in which the shares of `groups` follow their weights.
// `rack_indexes` is indexed by NodeId. The positions are added to `used_positions`, which they
// avoid.
GroupLayout divide_ring(std::span<const WeightedGroup> groups,
                        std::span<const uint32_t> rack_indexes, uint32_t grouping_count,
                        std::set<uint64_t>& used_positions);

}  // namespace widecore::cluster
