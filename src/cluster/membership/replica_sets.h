#pragma once

#include <set>
#include <string>

#include "cluster/metadata_log/metadata_state.h"

// What an earlier process of a member may hold, or can still do, without the present one.
namespace widecore::cluster {

using ReplicaSets = std::set<std::set<NodeId>>;

// The replicas of each range of `node`, in the present and the next placement of all tables.
Task<ReplicaSets> list_replica_sets(const MetadataState& state, NodeId node);

// Returns the participants, other than `fenced_nodes`, with which a process of `node` can form a
// majority of one of `replica_sets`, in total or in its datacenter.
std::set<NodeId> list_unfenced_quorum_peers(const Topology& topology,
                                            const ReplicaSets& replica_sets, NodeId node,
                                            const std::set<NodeId>& fenced_nodes);

// Returns the internode addresses of `nodes`, separated by commas.
std::string format_node_addresses(const Topology& topology, const std::set<NodeId>& nodes);

}  // namespace widecore::cluster
