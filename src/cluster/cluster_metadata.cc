#include "cluster/cluster_metadata.h"

#include <algorithm>

namespace widecore::cluster {
namespace {

std::shared_ptr<const ReplicaMap> find_map_by_settings(
    const NameMap<std::shared_ptr<const ReplicaMap>>& maps, const ReplicationSettings& settings) {
  for (const auto& [keyspace, map] : maps) {
    if (map->get_settings() == settings) return map;
  }
  return nullptr;
}

}  // namespace

const NodeInfo* Topology::find_node_by_address(const SocketAddress& address) const {
  const auto node = std::ranges::find(nodes, address, &NodeInfo::address);
  return node == nodes.end() ? nullptr : &*node;
}

const NodeInfo* Topology::find_node_by_incarnation(uint64_t incarnation) const {
  const auto node = std::ranges::find(nodes, incarnation, &NodeInfo::incarnation);
  return node == nodes.end() ? nullptr : &*node;
}

std::vector<RingNode> Topology::list_ring_nodes() const {
  std::vector<RingNode> ring_nodes;
  ring_nodes.reserve(nodes.size());
  for (const NodeInfo& node : nodes)
    ring_nodes.push_back({node.datacenter, node.rack, node.tokens});
  return ring_nodes;
}

ClusterMetadata::ClusterMetadata(Epoch epoch, std::shared_ptr<const Schema> schema,
                                 std::shared_ptr<const Topology> topology, NodeId local_node_id,
                                 const ClusterMetadata* previous)
    : epoch_(epoch),
      schema_(std::move(schema)),
      topology_(std::move(topology)),
      local_node_id_(local_node_id) {
  const bool has_same_ring = previous != nullptr && previous->topology_ == topology_;
  ring_ = has_same_ring ? previous->ring_
                        : std::make_shared<const TokenRing>(topology_->list_ring_nodes());
  for (const auto& [name, keyspace] : schema_->keyspaces) {
    auto map = find_map_by_settings(replica_maps_, keyspace->replication);
    if (!map && has_same_ring) {
      map = find_map_by_settings(previous->replica_maps_, keyspace->replication);
    }
    if (!map) map = std::make_shared<const ReplicaMap>(ring_, keyspace->replication);
    replica_maps_.emplace(name, std::move(map));
  }
  for (const NodeInfo& node : get_nodes()) {
    is_in_local_datacenter_.push_back(node.datacenter == get_local_node().datacenter);
  }
}

std::shared_ptr<const ReplicaMap> ClusterMetadata::find_replica_map(
    std::string_view keyspace) const {
  const auto entry = replica_maps_.find(keyspace);
  return entry == replica_maps_.end() ? nullptr : entry->second;
}

}  // namespace widecore::cluster
