#include "backup/snapshot_origin.h"

#include <algorithm>

#include "base/checksum.h"
#include "convergence/repair/repair_types.h"
#include "runtime/scheduler.h"

namespace widecore::backup {

const ReplicatedRange* find_range(const KeyspacePlacement& placement, Token token) {
  const auto range = std::ranges::lower_bound(
      placement.ranges, token, {}, [](const ReplicatedRange& each) { return each.span.last; });
  return range == placement.ranges.end() || range->span.first > token ? nullptr : &*range;
}

uint64_t SnapshotOrigin::compute_snapshot_id() const {
  return compute_hash(serialize(std::tie(name, cluster_id, node_id, start_microseconds)));
}

bool SnapshotOrigin::is_foreign_token(std::string_view keyspace, Token token) const {
  const auto placement = placements.find(keyspace);
  return is_intact && placement != placements.end() && !find_range(placement->second, token);
}

bool SnapshotOrigin::is_caught_up_token(std::string_view keyspace, Token token) const {
  const auto placement = placements.find(keyspace);
  const ReplicatedRange* range =
      placement == placements.end() ? nullptr : find_range(placement->second, token);
  return range != nullptr && range->is_caught_up;
}

bool SnapshotOrigin::has_replicated_token(std::string_view keyspace, Token token) const {
  const auto placement = placements.find(keyspace);
  return placement != placements.end() && find_range(placement->second, token) != nullptr;
}

std::vector<const ReplicatedRange*> SnapshotOrigin::list_saved_ranges(std::string_view keyspace,
                                                                      TableId table_id) const {
  std::vector<const ReplicatedRange*> ranges;
  for (const ReplicatedRange& range : placements.find(keyspace)->second.ranges)
    ranges.push_back(&range);
  if (!batch_table_ids.contains(table_id)) return ranges;
  for (const ReplicatedRange& range : batch_ranges) ranges.push_back(&range);
  return ranges;
}

bool SnapshotOrigin::is_damaged_token(std::string_view keyspace, Token token,
                                      uint32_t replication_factor) const {
  const auto has_token = [&](storage::TokenSpan span) {
    return span.first <= token && token <= span.last;
  };
  const auto placement = placements.find(keyspace);
  if (placement == placements.end()) return false;
  if (const ReplicatedRange* range = find_range(placement->second, token)) {
    return range->replicas.size() > 1 && std::ranges::any_of(lost_spans, has_token);
  }
  // Without replication, the node may have the only copy of a range that has left it.
  const std::vector<ReplicatedRange>& ranges = placement->second.ranges;
  if (!ranges.empty()) return ranges.front().replicas.size() > 1;
  return replication_factor > 1 && placement->second.replica_nodes.size() > 1;
}

std::set<NodeId> list_other_replicas(const SnapshotOrigin& origin) {
  std::set<NodeId> replicas;
  for (const auto& [keyspace, placement] : origin.placements) {
    for (const ReplicatedRange& range : placement.ranges) {
      replicas.insert(range.replicas.begin(), range.replicas.end());
    }
  }
  replicas.erase(origin.node_id);
  return replicas;
}

Task<SnapshotOrigin> describe_origin(const cluster::ClusterMetadata& metadata, const Schema& schema,
                                     std::string name, int64_t start_microseconds) {
  const cluster::Topology& topology = metadata.get_topology();
  const NodeId local_id = metadata.get_local_node_id();
  SnapshotOrigin origin{std::move(name), topology.cluster_id, local_id, start_microseconds,
                        topology.is_active(local_id)};
  for (const cluster::NodeInfo& node : topology.nodes)
    origin.node_addresses[node.id] = node.address.ip;
  const auto ring = std::make_shared<const TokenRing>(metadata.get_ring());
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    co_await yield_if_needed();
    const auto replica_map = topology.place_replicas(ring, *keyspace);
    KeyspacePlacement& placement = origin.placements[keyspace_name];
    for (const storage::TokenSpan span :
         convergence::split_at_node_ranges({}, *replica_map, local_id)) {
      const std::span<const NodeId> replicas = replica_map->get_replicas(span.last);
      if (std::ranges::count(replicas, local_id) == 0) continue;  // It is still being gained.
      placement.ranges.push_back({span, {replicas.begin(), replicas.end()}});
    }
    const std::vector<double> ownership = replica_map->compute_ownership();
    for (size_t id = 0; id < ownership.size(); ++id) {
      if (ownership[id] > 0) placement.replica_nodes.push_back(static_cast<NodeId>(id));
    }
  }
  co_return origin;
}

}  // namespace widecore::backup
