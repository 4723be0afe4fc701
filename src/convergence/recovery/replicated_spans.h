#pragma once

#include <set>
#include <span>
#include <vector>

#include "cluster/cluster_metadata.h"
#include "convergence/recovery/recovery_state.h"

namespace widecore::convergence {

// Tokens of one table and one ring range that the local node replicates, in the current placement
// or the next.
struct ReplicatedSpan {
  TableId table_id;
  TokenSpan span;
  std::shared_ptr<const ReplicaMap> placement;
  std::vector<NodeId> other_replicas;    // Without dead nodes that are being removed.
  std::vector<NodeId> gaining_replicas;  // Those of them that only the next placement has.
  std::vector<NodeId> dead_replicas;     // Being removed, unless that is cancelled.
  size_t current_replica_count = 0;
  bool is_gained = false;     // Only the next placement has the local node.
  bool is_shrinking = false;  // Both placements have the local node, but another replica leaves.
  bool is_moving = false;     // The two placements differ.
};

// Ordered by table id, then by token.
std::vector<ReplicatedSpan> list_replicated_spans(const cluster::ClusterMetadata& metadata);
// The tokens of each table that the local node does not replicate.
SpansByTable list_foreign_spans(const cluster::ClusterMetadata& metadata);
// The nodes with which the local node shares a range of any keyspace that has a table.
std::set<NodeId> list_replica_neighbors(const cluster::ClusterMetadata& metadata);
// The fraction of the local node's tokens, summed over all tables, that `peer` replicates too.
double compute_shared_fraction(const cluster::ClusterMetadata& metadata, NodeId peer);

// The members of `spans`, a result of list_replicated_spans(), that `loss` may overlap.
std::span<const ReplicatedSpan> find_overlapping_spans(std::span<const ReplicatedSpan> spans,
                                                       const Loss& loss);
// Returns the parts of `losses` that lie in `spans`, each within one of them. Equal parts are
// merged, and are damaged if any was, and redundant if all were.
std::vector<Loss> split_losses(std::span<const Loss> losses, std::span<const ReplicatedSpan> spans);

}  // namespace widecore::convergence
