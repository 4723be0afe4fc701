#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "cluster/cluster_metadata.h"
#include "raft/types.h"

namespace widecore::cluster {

enum class NodeHealth : uint8_t {
  up,
  down,
  failed,  // Down for so long that another node should take its vote.
};

// 1, 2, 3 or 5. A fourth voter would tolerate no further failure.
size_t get_target_voter_count(size_t node_count);
// Joining nodes count only up to a total of three, since a cancellation removes them all at once.
size_t count_eligible_nodes(const Topology& topology);

// Returns the next step towards the target number of healthy voters, spread over racks, or nothing
// if there is none to take now. A node is a learner until it has caught up.
std::optional<raft::Configuration> plan_configuration_change(
    const Topology& topology, raft::Configuration configuration,
    absl::FunctionRef<NodeHealth(NodeId)> get_health,
    absl::FunctionRef<bool(raft::ServerId)> is_caught_up);

}  // namespace widecore::cluster
