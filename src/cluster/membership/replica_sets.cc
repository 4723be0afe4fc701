#include "cluster/membership/replica_sets.h"

#include "model/quorum_rule.h"

namespace widecore::cluster {

Task<ReplicaSets> list_replica_sets(const MetadataState& state, NodeId node) {
  ClusterMetadata metadata(state.epoch, state.schema, state.topology, node);
  co_await metadata.compute_placement(nullptr);
  ReplicaSets replica_sets;
  for (const auto& [name, keyspace] : metadata.get_schema().keyspaces) {
    if (keyspace->tables.empty()) continue;
    const std::shared_ptr<const ReplicaMap> replica_map = metadata.find_replica_map(name);
    for (const size_t range : replica_map->list_node_ranges(node)) {
      for (const ReplicaMap* map = replica_map.get(); map; map = map->get_next_placement()) {
        const std::span<const NodeId> replicas = map->get_range_replicas(range);
        if (std::ranges::count(replicas, node) == 0) continue;
        replica_sets.emplace(replicas.begin(), replicas.end());
      }
    }
    co_await yield_if_needed();
  }
  co_return replica_sets;
}

std::set<NodeId> list_unfenced_quorum_peers(const Topology& topology,
                                            const ReplicaSets& replica_sets, NodeId node,
                                            const std::set<NodeId>& fenced_nodes) {
  std::set<NodeId> peers;
  const auto add_unfenced_majority = [&](std::set<NodeId> replicas) {
    const size_t majority = get_quorum_size(replicas.size());
    std::erase_if(replicas, [&](NodeId id) {
      return id == node || fenced_nodes.contains(id) || !topology.nodes[id].is_participant();
    });
    if (replicas.size() + 1 >= majority) peers.merge(replicas);
  };
  for (std::set<NodeId> replicas : replica_sets) {
    add_unfenced_majority(replicas);
    std::erase_if(replicas, [&](NodeId id) {
      return topology.nodes[id].datacenter != topology.nodes[node].datacenter;
    });
    add_unfenced_majority(std::move(replicas));
  }
  return peers;
}

std::string format_node_addresses(const Topology& topology, const std::set<NodeId>& nodes) {
  std::string text;
  for (const NodeId id : nodes) {
    text += (text.empty() ? "" : ", ") + format_socket_address(topology.nodes[id].address);
  }
  return text;
}

}  // namespace widecore::cluster
