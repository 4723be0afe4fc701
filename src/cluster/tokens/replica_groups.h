#pragma once

#include <set>
#include <span>

#include "model/placement.h"

namespace widecore::cluster {

// Gives each of `member_ids` that has no tokens those of `grouping_count` replica groups.
// `member_ids` are the indexes in `nodes` of one datacenter, with the new nodes in their order of
// joining. Changes nothing if a member has ungrouped tokens, or if a group has too few racks
// because it predates them.
void allocate_group_tokens(std::span<RingNode> nodes, std::span<const NodeId> member_ids,
                           uint32_t grouping_count);

// The other replicas of the ranges of `node`.
std::set<NodeId> list_peers(const ReplicaMap& replica_map, NodeId node);

}  // namespace widecore::cluster
