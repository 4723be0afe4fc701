#pragma once

#include <span>
#include <vector>

#include "cluster/tokens/group_layout.h"

namespace widecore::cluster {

// The racks of one datacenter, including its new nodes.
struct RackAssignment {
  std::vector<uint32_t> rack_indexes;  // By NodeId.
  std::vector<uint32_t> rack_sizes;

  // Whether NetworkTopologyStrategy skips no member of `group`.
  bool has_enough_racks(const ReplicaGroup& group) const;
};

size_t count_vacancies(const ReplicaGroup& group);
void fill_vacancy(ReplicaGroup& group, NodeId node);

// Makes each of `node_ids` a member of `layout.grouping_count` whole groups that have no other
// member in common. It fills vacancies, and appends new groups without ranges.
void add_group_members(GroupLayout& layout, std::span<const NodeId> node_ids,
                       const RackAssignment& racks);

}  // namespace widecore::cluster
