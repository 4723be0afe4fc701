#pragma once

#include "cluster/cluster_metadata.h"

// The rules by which a transition proceeds without nodes that are down: see docs/topology.md.
namespace widecore::cluster {

// Tells whether the range of `token` can move while the suspended nodes of `topology` are absent.
// `placement` is a current placement that has a next one.
// Errors: unavailable, with the node that is needed and the reason.
Result<> check_range_can_move(const Topology& topology, const ReplicaMap& placement, Token token);
// The same for all ranges. It succeeds unless a transition is moving data.
Result<> check_ranges_can_move(const Topology& topology, const Schema& schema);
// Tells whether the copy may end, although the suspended nodes have not copied what they gain.
// Proposers check this, since older versions apply the log without it. Errors: unavailable.
Result<> check_copies_reach_quorum(const Topology& topology, const Schema& schema);

// Adds the moving ranges of each suspended node to its Suspension. Call it when the copy ends.
void record_missed_ranges(Topology& topology, const Schema& schema);

}  // namespace widecore::cluster
