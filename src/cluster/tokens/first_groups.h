#pragma once

#include <span>
#include <vector>

#include "cluster/tokens/group_membership.h"

namespace widecore::cluster {

struct WeightedGroup {
  ReplicaGroup members;
  double weight = 1;  // The weights of one node's groups add up to about `grouping_count`.
};

// Chooses the groups of a new ring of `node_ids`. The nodes of a rack get equal total weights, and
// each has at most 2 * grouping_count + 2 peers if the racks' sizes differ by at most one. Only a
// ring of few nodes, or of very different racks, has vacancies.
std::vector<WeightedGroup> form_first_groups(std::span<const NodeId> node_ids,
                                             const RackAssignment& racks, uint32_t grouping_count);

}  // namespace widecore::cluster
