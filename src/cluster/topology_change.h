#pragma once

#include <variant>
#include <vector>

#include "cluster/cluster_metadata.h"
#include "model/schema_change.h"

// The commands that move token ranges between nodes. docs/topology.md describes the stages.
namespace widecore::cluster {

// Moves the ranges of a live node to the others.
struct DecommissionNode {
  NodeId node = 0;
  WIDECORE_FIELDS(node)
};

// Rebuilds the ranges of dead nodes from their surviving replicas.
struct RemoveNodes {
  std::vector<NodeId> nodes;
  WIDECORE_FIELDS(nodes)
};

// Ends the stage that began at `stage_epoch`. Every participant must have completed it.
struct AdvanceTransition {
  Epoch stage_epoch = 0;
  WIDECORE_FIELDS(stage_epoch)
};

// Returns to the old placement. Joining nodes are removed.
struct CancelTransition {
  Epoch start_epoch = 0;
  WIDECORE_FIELDS(start_epoch)
};

// The index is stored in the metadata log: append new alternatives at the end.
using TopologyChange =
    std::variant<DecommissionNode, RemoveNodes, AdvanceTransition, CancelTransition>;

// The schema and the topology after a change.
struct MetadataVersion {
  std::shared_ptr<const Schema> schema;
  std::shared_ptr<const Topology> topology;
};

// Applies `change` as the entry `epoch`. The result depends only on the arguments.
// Errors: conflict: another transition is running, or the named one is not.
//         invalid_argument: the change would lose data or replicas, or names no member.
Result<MetadataVersion> apply_topology_change(const MetadataVersion& current,
                                              const TopologyChange& change, Epoch epoch);

// Like apply_schema_change(), and starts a transition if tables get other replicas.
// Errors also: invalid_configuration: that is not possible now, or not for this change.
Result<MetadataVersion> apply_schema_change(const MetadataVersion& current,
                                            const SchemaChange& change, Epoch epoch);

// Adds `nodes`, or replaces the members with their ids, and starts a transition if that moves data
// or if nodes are `replaced`. Errors: as apply_topology_change().
Result<MetadataVersion> apply_admission(const MetadataVersion& current,
                                        const std::vector<NodeInfo>& nodes,
                                        const std::vector<NodeId>& replaced, Epoch epoch);

}  // namespace widecore::cluster
