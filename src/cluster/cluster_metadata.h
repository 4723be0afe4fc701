#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/uuid.h"
#include "model/placement.h"
#include "model/schema.h"
#include "rpc/endpoint.h"
#include "runtime/task.h"

namespace widecore::cluster {

enum class MemberState : uint8_t {
  normal,
  joining,
  leaving,   // Alive, and a source for the nodes that gain its ranges.
  removing,  // Dead.
  removed,   // The id stays reserved; the address may be used again.
};

// Where a member runs. Only a process with the member's identity makes a claim, and of two claims
// the greater wins. Claims spread by gossip, so they need no metadata quorum.
struct AddressClaim {
  NodeId node = 0;
  uint64_t version = 0;  // 0 for the addresses with which the node joined.
  SocketAddress address;
  SocketAddress client_address;
  WIDECORE_FIELDS(node, version, address, client_address)

  auto operator<=>(const AddressClaim&) const = default;
};

struct NodeInfo {
  NodeId id = 0;
  // Identifies the node to peers and drivers. It outlives the node's address and its disk.
  Uuid host_id;
  // The node's Raft server id. It is random, and replaced whenever the node loses Raft state.
  uint64_t incarnation = 0;
  SocketAddress address;         // The internode listener.
  SocketAddress client_address;  // The CQL listener, as clients address it.
  uint32_t core_count = 0;
  std::string datacenter;
  std::string rack;
  std::vector<Token> tokens;
  // Whether the node has ever returned without its metadata, as it does with an empty disk.
  bool has_rejoined = false;
  MemberState state = MemberState::normal;
  // The addresses are those of the greatest known AddressClaim, so they may differ between two
  // nodes at one epoch. No command of the log may depend on them.
  uint64_t address_version = 0;
  uint64_t machine_fingerprint = 0;  // See read_machine_fingerprint(). 0 until it is recorded.
  WIDECORE_FIELDS(id, host_id, incarnation, address, client_address, core_count, datacenter, rack,
                  tokens, has_rejoined, state, address_version, machine_fingerprint)

  rpc::Endpoint get_endpoint(CoreId core = 0) const { return {address, core, host_id}; }
  AddressClaim get_address_claim() const { return {id, address_version, address, client_address}; }
  void set_address_claim(const AddressClaim& claim) {
    address_version = claim.version;
    address = claim.address;
    client_address = claim.client_address;
  }

  // Whether the node is expected to run.
  bool is_participant() const { return state < MemberState::removing; }
  // Drivers see the current ring. It differs from the next only while ranges are moving.
  bool is_in_current_ring() const { return !tokens.empty() && state != MemberState::joining; }
  bool is_in_next_ring() const { return !tokens.empty() && state <= MemberState::joining; }
};

enum class TransitionStage : uint8_t {
  copy,      // Writes use the current and the next placement; the gaining nodes copy their ranges.
  handover,  // Reads use both as well.
  cleanup,   // Only one placement remains; nodes discard the ranges that they no longer have.
};

// A join, a decommission, a removal, a replacement or a change of replication factor.
struct Transition {
  MetadataEpoch start_epoch;
  // Changes whenever the next placement may give a node a range that it did not give it before.
  MetadataEpoch plan_epoch;
  MetadataEpoch stage_epoch;  // Changes whenever the nodes must perform the stage again.
  TransitionStage stage = TransitionStage::copy;
  // The current settings of a keyspace whose schema already has the next ones.
  NameMap<ReplicationSettings> old_replication;
  WIDECORE_FIELDS(start_epoch, plan_epoch, stage_epoch, stage, old_replication)
};

// A range that got other replicas while one of its new replicas was suspended.
struct MissedRange {
  std::string keyspace;
  Token first_token = 0;
  Token last_token = 0;
  bool is_gained = false;  // The suspended node was no replica before, so it lacks the data.
  WIDECORE_FIELDS(keyspace, first_token, last_token, is_gained)
};

// No node exchanges data with a suspended node until that has resumed. Transitions, and the
// verification of its neighbors' disks, can therefore proceed without it.
struct Suspension {
  std::vector<MissedRange> missed_ranges;
  MetadataEpoch epoch;  // Of the entry that began it, or 0 before Feature::strict_verification.
  WIDECORE_FIELDS(missed_ranges, epoch)
};

// The nodes, and the settings that are fixed when the cluster is founded.
struct Topology {
  MetadataEpoch epoch;  // Of the last change.
  Uuid cluster_id;
  std::string cluster_name;
  uint32_t ignore_msb = 0;
  uint32_t tokens_per_node = 0;
  std::vector<NodeInfo> nodes;  // Indexed by NodeId.
  std::optional<Transition> transition;
  std::map<NodeId, Suspension> suspensions;
  MetadataEpoch placement_epoch;   // Of the last change that may have affected a ReplicaMap.
  uint32_t replica_groupings = 0;  // 0 in a cluster that was founded without replica groups.
  // `regrouping` only while is_moving_data(). It stays `ungrouped` if `replica_groupings` is 0.
  TokenGrouping token_grouping = TokenGrouping::ungrouped;
  WIDECORE_FIELDS(epoch, cluster_id, cluster_name, ignore_msb, tokens_per_node, nodes, transition,
                  suspensions, placement_epoch, replica_groupings, token_grouping)

  bool is_moving_data() const {
    return transition && transition->stage != TransitionStage::cleanup;
  }
  size_t count_participants() const;
  // Whether the node exchanges data with the others, and performs the stages of transitions.
  bool is_active(NodeId id) const {
    return nodes[id].is_participant() && !suspensions.contains(id);
  }

  // These search linearly, and return nullptr if there is no such node or it is removed. A node
  // that is down may still have the address that another has claimed since: the latter is returned.
  const NodeInfo* find_node_by_host_id(const Uuid& host_id) const;
  const NodeInfo* find_node_by_address(const SocketAddress& address) const;
  const NodeInfo* find_node_by_incarnation(uint64_t incarnation) const;
  // Whether `node` is the one that clients reach at its IP address.
  bool owns_client_address(const NodeInfo& node) const;
  std::vector<RingNode> list_ring_nodes() const;
  std::shared_ptr<const TokenRing> make_ring() const;
  // `ring` is a result of make_ring().
  std::shared_ptr<const ReplicaMap> place_replicas(const std::shared_ptr<const TokenRing>& ring,
                                                   const KeyspaceSchema& keyspace) const;
};

// The schema and the ring at one epoch. It is immutable, and belongs to one core.
class ClusterMetadata {
 public:
  ClusterMetadata(MetadataEpoch epoch, std::shared_ptr<const Schema> schema,
                  std::shared_ptr<const Topology> topology, NodeId local_node_id);
  // Completes the construction, and yields between the ring and each replica map. It shares those
  // of `previous`, which may be null, if that has the same topology.
  Task<> compute_placement(const ClusterMetadata* previous);

  MetadataEpoch get_epoch() const { return epoch_; }
  const Schema& get_schema() const { return *schema_; }
  const Topology& get_topology() const { return *topology_; }
  const std::shared_ptr<const Schema>& share_schema() const { return schema_; }
  const std::shared_ptr<const Topology>& share_topology() const { return topology_; }
  const TokenRing& get_ring() const { return *ring_; }
  const std::string& get_cluster_name() const { return topology_->cluster_name; }
  uint32_t get_ignore_msb() const { return topology_->ignore_msb; }

  // Indexed by NodeId. Ids are the same on all nodes and never change, so removed nodes remain.
  std::span<const NodeInfo> get_nodes() const { return topology_->nodes; }
  const NodeInfo& get_node(NodeId id) const { return topology_->nodes[id]; }
  NodeId get_local_node_id() const { return local_node_id_; }
  const NodeInfo& get_local_node() const { return get_node(local_node_id_); }
  bool is_in_local_datacenter(NodeId id) const { return is_in_local_datacenter_[id] != 0; }
  uint32_t get_owning_core(NodeId id, Token token) const {
    return widecore::get_owning_core(token, get_node(id).core_count, get_ignore_msb());
  }

  // Returns nullptr if there is no such keyspace. This is a lookup by string: hot paths keep the
  // result for as long as the epoch is unchanged.
  std::shared_ptr<const ReplicaMap> find_replica_map(std::string_view keyspace) const;

 private:
  MetadataEpoch epoch_;
  std::shared_ptr<const Schema> schema_;
  std::shared_ptr<const Topology> topology_;
  NodeId local_node_id_;
  std::shared_ptr<const TokenRing> ring_;
  NameMap<std::shared_ptr<const ReplicaMap>> replica_maps_;
  std::vector<uint8_t> is_in_local_datacenter_;
};

}  // namespace widecore::cluster
