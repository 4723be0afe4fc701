#pragma once

#include "cluster/tokens/group_layout.h"
#include "cluster/tokens/group_membership.h"

namespace widecore::cluster {

// Gives `node` the vacancies that a departed node has left in fractional groups. Returns false, and
// changes nothing, if those that it can fill are much less than a node's share of the ring.
bool fill_fractional_groups(GroupLayout& layout, NodeId node, const RackAssignment& racks);

}  // namespace widecore::cluster
