#pragma once

#include <string>

#include "cluster/cluster_service.h"

// Moves a cluster of an earlier release to TokenGrouping::grouped. See docs/internals/cluster.md.
namespace widecore::cluster {

// Starts the transition when the local node leads the metadata log and all nodes can take part.
// Completes when the cluster needs no such transition. Call on core 0.
Task<> run_token_regrouping_loop(ClusterService& cluster);

// What the grouped placement is waiting for, or an empty string if the cluster needs no change.
std::string describe_token_regrouping(const ClusterService& cluster);

}  // namespace widecore::cluster
