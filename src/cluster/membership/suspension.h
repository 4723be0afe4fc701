#pragma once

#include <absl/functional/function_ref.h>

#include "cluster/cluster_metadata.h"

// The rules by which a transition proceeds without nodes that are down: see
// docs/internals/topology.md.
namespace widecore::cluster {

// Tells whether every quorum of `token` that includes the replica `absent` also includes one for
// which `has_data` holds, in its datacenter and in total. A datacenter whose other replicas are all
// dead or have the data counts as covered, since no wait could bring more of its writes back.
bool intersects_quorums_of(const Topology& topology, const ReplicaMap& placement, Token token,
                           NodeId absent, absl::FunctionRef<bool(NodeId)> has_data);
// Like intersects_quorums_of(), but exempts only a datacenter in which `node` is the sole replica.
bool intersects_shared_quorums_of(const Topology& topology, const ReplicaMap& placement,
                                  Token token, NodeId node,
                                  absl::FunctionRef<bool(NodeId)> has_data);
// Tells whether every quorum of `token`, in each datacenter and in total, includes a replica for
// which `has_data` holds. No datacenter is exempt, so another replica may discard its copy.
bool intersects_all_quorums(const Topology& topology, const ReplicaMap& placement, Token token,
                            absl::FunctionRef<bool(NodeId)> has_data);

// Tells whether the range of `token` can move while the suspended nodes of `topology` are absent.
// `placement` is a current placement that has a next one.
// Errors: unavailable, with the node that is needed and the reason.
Result<> check_range_can_move(const Topology& topology, const ReplicaMap& placement, Token token);
// The same for all ranges. It succeeds unless a transition is moving data.
Result<> check_ranges_can_move(const Topology& topology, const Schema& schema);
// Tells whether the copy or the handover may end: the active old replicas have every acknowledged
// write, and leave it on a quorum of the new ones although the suspended nodes copy nothing.
// Proposers check this, since older versions apply the log without it. Errors: unavailable.
Result<> check_copies_reach_quorum(const Topology& topology, const Schema& schema);

// Adds the moving ranges of each suspended node to its Suspension. Call it when the copy ends.
void record_missed_ranges(Topology& topology, const Schema& schema);

}  // namespace widecore::cluster
