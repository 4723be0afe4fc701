#pragma once

#include <span>
#include <vector>

#include "model/group_tokens.h"

namespace widecore::cluster {

// The racks of one datacenter, including its new nodes.
struct RackAssignment {
  std::vector<uint32_t> rack_indexes;  // By NodeId.
  std::vector<uint32_t> rack_sizes;

  // Whether NetworkTopologyStrategy skips no member of `group`.
  bool has_enough_racks(const ReplicaGroup& group) const;
};

// Makes each of `node_ids` a member of `grouping_count` groups that have no other member in common.
// It fills vacancies of `groups` and appends new ones.
void add_group_members(std::vector<ReplicaGroup>& groups, std::span<const NodeId> node_ids,
                       const RackAssignment& racks, uint32_t grouping_count);

}  // namespace widecore::cluster
