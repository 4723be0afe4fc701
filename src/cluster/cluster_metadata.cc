#include "cluster/cluster_metadata.h"

#include <algorithm>

#include "base/assert.h"
#include "runtime/scheduler.h"

namespace widecore::cluster {
namespace {

std::shared_ptr<const ReplicaMap> find_map_by_settings(
    const NameMap<std::shared_ptr<const ReplicaMap>>& maps, const ReplicationSettings& settings) {
  for (const auto& [keyspace, map] : maps) {
    if (map->get_settings() == settings) return map;
  }
  return nullptr;
}

template <typename T>
const NodeInfo* find_member(const std::vector<NodeInfo>& nodes, T NodeInfo::* field,
                            const T& value) {
  const NodeInfo* member = nullptr;
  for (const NodeInfo& node : nodes) {
    if (node.*field != value || node.state == MemberState::removed) continue;
    if (member == nullptr || node.address_version > member->address_version) member = &node;
  }
  return member;
}

}  // namespace

size_t Topology::count_participants() const {
  return std::ranges::count_if(nodes, &NodeInfo::is_participant);
}

const NodeInfo* Topology::find_node_by_host_id(const Uuid& host_id) const {
  return find_member(nodes, &NodeInfo::host_id, host_id);
}

const NodeInfo* Topology::find_node_by_address(const SocketAddress& address) const {
  return find_member(nodes, &NodeInfo::address, address);
}

const NodeInfo* Topology::find_node_by_incarnation(uint64_t incarnation) const {
  return find_member(nodes, &NodeInfo::incarnation, incarnation);
}

bool Topology::owns_client_address(const NodeInfo& node) const {
  const NodeInfo* owner = find_member(nodes, &NodeInfo::client_address, node.client_address);
  return owner == nullptr || owner->address_version <= node.address_version;
}

std::vector<RingNode> Topology::list_ring_nodes() const {
  std::vector<RingNode> ring_nodes;
  ring_nodes.reserve(nodes.size());
  for (const NodeInfo& node : nodes)
    ring_nodes.push_back({node.datacenter, node.rack, node.tokens});
  return ring_nodes;
}

std::shared_ptr<const TokenRing> Topology::make_ring() const {
  return std::make_shared<const TokenRing>(list_ring_nodes(), token_grouping);
}

std::shared_ptr<const ReplicaMap> Topology::place_replicas(
    const std::shared_ptr<const TokenRing>& ring, const KeyspaceSchema& keyspace) const {
  WIDECORE_ASSERT(ring->get_grouping() == token_grouping, "the ring is not that of epoch={}",
                  epoch);
  ReplicaMapOptions options{.version = epoch};
  if (!is_moving_data()) return std::make_shared<ReplicaMap>(ring, keyspace.replication, options);
  ReplicaMapOptions next_options = options;
  next_options.groups_tokens = token_grouping == TokenGrouping::regrouping;
  for (const NodeInfo& node : nodes) {
    if (node.tokens.empty()) continue;
    if (!node.is_in_current_ring()) options.excluded_nodes.push_back(node.id);
    if (!node.is_in_next_ring()) next_options.excluded_nodes.push_back(node.id);
  }
  ReplicationSettings next_settings = keyspace.replication;
  const auto old_entry = transition->old_replication.find(keyspace.name);
  ReplicationSettings settings =
      old_entry == transition->old_replication.end() ? next_settings : old_entry->second;
  // Both list the same datacenters, so that their quorum groups correspond.
  for (const auto& [name, factor] : settings.datacenter_factors) {
    next_settings.datacenter_factors.try_emplace(name, 0);
  }
  for (const auto& [name, factor] : next_settings.datacenter_factors) {
    settings.datacenter_factors.try_emplace(name, 0);
  }
  options.next_placement = std::make_shared<ReplicaMap>(ring, next_settings, next_options);
  options.are_reads_joint = transition->stage == TransitionStage::handover;
  return std::make_shared<ReplicaMap>(ring, settings, options);
}

ClusterMetadata::ClusterMetadata(MetadataEpoch epoch, std::shared_ptr<const Schema> schema,
                                 std::shared_ptr<const Topology> topology, NodeId local_node_id)
    : epoch_(epoch),
      schema_(std::move(schema)),
      topology_(std::move(topology)),
      local_node_id_(local_node_id) {
  for (const NodeInfo& node : get_nodes()) {
    is_in_local_datacenter_.push_back(node.datacenter == get_local_node().datacenter);
  }
}

Task<> ClusterMetadata::compute_placement(const ClusterMetadata* previous) {
  const bool has_same_ring = previous != nullptr && previous->topology_ == topology_;
  co_await yield_if_needed();
  ring_ = has_same_ring ? previous->ring_ : topology_->make_ring();
  for (const auto& [name, keyspace] : schema_->keyspaces) {
    co_await yield_if_needed();
    std::shared_ptr<const ReplicaMap> map;
    if (!topology_->transition || topology_->transition->old_replication.empty()) {
      map = find_map_by_settings(replica_maps_, keyspace->replication);
      if (!map && has_same_ring) {
        map = find_map_by_settings(previous->replica_maps_, keyspace->replication);
      }
    }
    if (!map) map = topology_->place_replicas(ring_, *keyspace);
    replica_maps_.emplace(name, std::move(map));
  }
}

std::shared_ptr<const ReplicaMap> ClusterMetadata::find_replica_map(
    std::string_view keyspace) const {
  const auto entry = replica_maps_.find(keyspace);
  return entry == replica_maps_.end() ? nullptr : entry->second;
}

}  // namespace widecore::cluster
