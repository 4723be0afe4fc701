#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <set>

#include "cluster/cluster_metadata.h"
#include "raft/types.h"

namespace widecore::cluster {

enum class NodeHealth : uint8_t {
  up,
  down,
  failed,  // Down for so long that another node should take its vote.
};

// 1, 2, 3 or 5. A fourth voter would tolerate no further failure. With three or more racks, it is 5
// only if no rack then needs three votes.
size_t get_target_voter_count(const Topology& topology);
// How many nodes of the next ring must vote before a transition ends: three, or all of fewer.
size_t get_min_voter_count(const Topology& topology);

// Returns the next step towards the target number of healthy voters, spread over racks, or nothing
// if there is none to take now. A node is a learner until it has caught up, unless the cleanup of
// a transition needs its vote. `drained_nodes` are the suspended nodes that have announced a stop.
std::optional<raft::Configuration> plan_configuration_change(
    const Topology& topology, raft::Configuration configuration,
    absl::FunctionRef<NodeHealth(NodeId)> get_health,
    absl::FunctionRef<bool(raft::ServerId)> is_caught_up,
    const std::set<NodeId>& drained_nodes = {});

}  // namespace widecore::cluster
