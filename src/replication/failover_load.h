#pragma once

#include <functional>

#include "cluster/cluster_service.h"

// Predicts the load of this node after the failure of a peer. See docs/manual/capacity.md.
namespace widecore::replication {

// Returns the largest ratio by which the failure of one peer raises the lookups of `node`, if they
// are uniform over the tokens. Only the replicas for which `is_eligible` is true serve lookups.
double compute_failover_lookup_ratio(const ReplicaMap& replica_map, NodeId node,
                                     const std::function<bool(NodeId)>& is_eligible);

// Call once on each core. `cluster` must have metadata.
void register_failover_metrics(const cluster::ClusterService& cluster);

}  // namespace widecore::replication
