#pragma once

#include <variant>
#include <vector>

#include "cluster/cluster_metadata.h"
#include "model/schema_change.h"

// The commands that move token ranges between nodes. docs/internals/topology.md describes the
// stages.
namespace widecore::cluster {

// Moves the ranges of a live node to the others.
struct DecommissionNode {
  NodeId node = 0;
  WIDECORE_FIELDS(node)
};

// Rebuilds the ranges of dead nodes from their surviving replicas. It extends a running transition.
struct RemoveNodes {
  std::vector<NodeId> nodes;
  WIDECORE_FIELDS(nodes)
};

// Ends the stage that began at `stage_epoch`. Every participant must have completed it.
struct AdvanceTransition {
  MetadataEpoch stage_epoch;
  WIDECORE_FIELDS(stage_epoch)
};

// Returns to the old placement. Joining nodes are removed.
struct CancelTransition {
  MetadataEpoch start_epoch;
  WIDECORE_FIELDS(start_epoch)
};

// Begins a Suspension of each of `nodes`. Without `topology_epoch`, or before
// Feature::blocking_suspensions, it fails if a running transition needs one of them.
struct SuspendNodes {
  std::vector<NodeId> nodes;
  // The Topology::epoch that the command requires. Without one, it requires a transition.
  std::optional<MetadataEpoch> topology_epoch{};
  WIDECORE_FIELDS(nodes, topology_epoch)
};

// Ends the suspension of a node whose cores all use the placement of `placement_epoch`, and that
// has durably recorded its missed ranges.
struct ResumeNode {
  NodeId node = 0;
  MetadataEpoch placement_epoch;
  WIDECORE_FIELDS(node, placement_epoch)
};

// Tells the peers which core of a restarted node owns a token.
struct ChangeCoreCount {
  NodeId node = 0;
  uint32_t core_count = 0;
  WIDECORE_FIELDS(node, core_count)
};

// Adds to a transition that is moving data an operation that is otherwise refused during one.
struct ExtendTransition {
  std::variant<DecommissionNode, AlterKeyspace> operation;
  WIDECORE_FIELDS(operation)
};

// Makes every node learn of `claim` before it applies any later entry, such as a resumption.
struct RecordAddressClaim {
  AddressClaim claim;
  WIDECORE_FIELDS(claim)
};

// Only an empty node with this fingerprint may become `node` by having its address.
struct RecordMachineFingerprint {
  NodeId node = 0;
  uint64_t fingerprint = 0;
  WIDECORE_FIELDS(node, fingerprint)
};

// Starts the transition from TokenGrouping::ungrouped to TokenGrouping::grouped.
struct GroupTokens {
  MetadataEpoch topology_epoch;  // The Topology::epoch at which the proposer found all nodes up.
  WIDECORE_FIELDS(topology_epoch)
};

// The index is stored in the metadata log: append new alternatives at the end.
using TopologyChange =
    std::variant<DecommissionNode, RemoveNodes, AdvanceTransition, CancelTransition, SuspendNodes,
                 ResumeNode, ChangeCoreCount, ExtendTransition, RecordAddressClaim,
                 RecordMachineFingerprint, GroupTokens>;

// The schema and the topology after a change.
struct MetadataVersion {
  std::shared_ptr<const Schema> schema;
  std::shared_ptr<const Topology> topology;
};

// Without tables, a change of the ring moves no data.
bool has_tables(const Schema& schema);

// Applies `change` as the entry `epoch`. The result depends only on the arguments.
// Errors: conflict: another transition is running, or the named one is not.
//         invalid_argument: the change would lose data or replicas, or names no member.
//         unavailable: the transition needs a node that is down.
Result<MetadataVersion> apply_topology_change(const MetadataVersion& current,
                                              const TopologyChange& change, MetadataEpoch epoch);

// Like apply_schema_change(), and starts a transition if tables get other replicas.
// Errors also: invalid_configuration: that is not possible now, or not for this change.
Result<MetadataVersion> apply_schema_change(const MetadataVersion& current,
                                            const SchemaChange& change, MetadataEpoch epoch);

// The rules that a proposer checks before it proposes the change from `current` to `next`. Older
// versions apply the log without them.
// Errors: invalid_configuration: the keyspace has already changed in the running transition, or
//         its new replication class has quorums that miss those of the old one.
//         invalid_argument: too few nodes would remain for the new factor of such a keyspace.
Result<> check_proposal(const MetadataVersion& current, const MetadataVersion& next);

// Whether new nodes can be admitted now. They share a transition that is still copying, and a
// replacement also one that is handing over.
bool can_admit_nodes(const Topology& topology, bool is_replacement);

// Adds `nodes`, or replaces the members with their ids, and starts or extends a transition if that
// moves data or if nodes are `replaced`. Errors: as apply_topology_change().
Result<MetadataVersion> apply_admission(const MetadataVersion& current,
                                        const std::vector<NodeInfo>& nodes,
                                        const std::vector<NodeId>& replaced, MetadataEpoch epoch);

}  // namespace widecore::cluster
