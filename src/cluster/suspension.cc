#include "cluster/suspension.h"

#include <algorithm>

namespace widecore::cluster {
namespace {

bool contains_node(std::span<const NodeId> nodes, NodeId id) {
  return std::ranges::find(nodes, id) != nodes.end();
}

// The replicas of `token` in the datacenter of `node`, or all if the strategy ignores datacenters.
std::vector<NodeId> list_nearby_replicas(const Topology& topology, const ReplicaMap& placement,
                                         Token token, const NodeInfo& node) {
  const bool has_datacenters =
      placement.get_settings().strategy == ReplicationStrategy::network_topology;
  std::vector<NodeId> replicas;
  for (const NodeId id : placement.get_replicas(token)) {
    if (!has_datacenters || topology.nodes[id].datacenter == node.datacenter)
      replicas.push_back(id);
  }
  return replicas;
}

// Whether the replicas that take part intersect every quorum that includes `suspended`. With
// datacenters this holds for all of them if it holds for each.
bool intersects_every_quorum(const Topology& topology, const ReplicaMap& placement, Token token,
                             const NodeInfo& suspended) {
  const std::vector<NodeId> replicas = list_nearby_replicas(topology, placement, token, suspended);
  const auto is_active = [&](NodeId id) { return topology.is_active(id); };
  return 2 * std::ranges::count_if(replicas, is_active) >= std::ssize(replicas);
}

// Returns why the range cannot move without its replica `node`, or an empty string.
std::string_view find_reason_to_wait(const Topology& topology, const ReplicaMap& placement,
                                     Token token, const NodeInfo& node) {
  const ReplicaMap& next_placement = *placement.get_next_placement();
  const std::span<const NodeId> next_replicas = next_placement.get_replicas(token);
  if (node.state == MemberState::joining) return "it is joining";
  if (!contains_node(next_replicas, node.id)) {
    return "it gives up a range, and may have the only copy of a write at consistency level ONE";
  }
  if (next_placement.get_settings().get_datacenter_factor(node.datacenter) <
      placement.get_settings().get_datacenter_factor(node.datacenter)) {
    return "it must copy from the replicas that give up a range";
  }
  if (!intersects_every_quorum(topology, placement, token, node) ||
      !intersects_every_quorum(topology, next_placement, token, node)) {
    return "too few other replicas of a moving range are up";
  }
  return {};
}

// Calls `visit_range(keyspace name, placement, range index)` for each moving range, until it fails.
template <typename Visitor>
Result<> visit_moving_ranges(const Topology& topology, const Schema& schema, Visitor visit_range) {
  if (!topology.is_moving_data() || topology.suspensions.empty()) return {};
  const auto ring = std::make_shared<const TokenRing>(topology.list_ring_nodes());
  for (const auto& [name, keyspace] : schema.keyspaces) {
    if (keyspace->tables.empty()) continue;
    const std::shared_ptr<const ReplicaMap> placement = topology.place_replicas(ring, *keyspace);
    const std::span<const Token> tokens = ring->get_tokens();
    for (size_t index = 0; index < tokens.size(); ++index) {
      // A replacement repeats the tokens of its predecessor, which makes empty ranges.
      if (index != 0 && tokens[index] == tokens[index - 1]) continue;
      if (placement->is_range_moving(index)) RETURN_IF_ERROR(visit_range(name, *placement, index));
    }
  }
  return {};
}

}  // namespace

Result<> check_range_can_move(const Topology& topology, const ReplicaMap& placement, Token token) {
  for (const NodeId id : placement.list_joint_replicas(token)) {
    const NodeInfo& node = topology.nodes[id];
    if (!node.is_participant() || topology.is_active(id)) continue;
    const std::string_view reason = find_reason_to_wait(topology, placement, token, node);
    if (reason.empty()) continue;
    return make_error(ErrorCode::unavailable, "{} is down, and is needed because {}",
                      format_socket_address(node.address), reason);
  }
  return {};
}

Result<> check_ranges_can_move(const Topology& topology, const Schema& schema) {
  return visit_moving_ranges(
      topology, schema, [&](const std::string&, const ReplicaMap& placement, size_t index) {
        return check_range_can_move(topology, placement, placement.get_ring().get_tokens()[index]);
      });
}

Result<> check_copies_reach_quorum(const Topology& topology, const Schema& schema) {
  const auto check_range = [&](const std::string& keyspace, const ReplicaMap& placement,
                               size_t index) -> Result<> {
    const ReplicaMap& next_placement = *placement.get_next_placement();
    const Token token = placement.get_ring().get_tokens()[index];
    const auto lacks_copy = [&](NodeId id) {
      return !topology.is_active(id) && !contains_node(placement.get_replicas(token), id);
    };
    for (const NodeId id : next_placement.get_replicas(token)) {
      if (!lacks_copy(id)) continue;
      const NodeInfo& node = topology.nodes[id];
      const auto replicas = list_nearby_replicas(topology, next_placement, token, node);
      if (2 * std::ranges::count_if(replicas, lacks_copy) < std::ssize(replicas)) continue;
      return make_error(ErrorCode::unavailable,
                        "{} is down, and is needed because without its copy a range of keyspace {} "
                        "would not be on a quorum of its new replicas",
                        format_socket_address(node.address), keyspace);
    }
    return {};
  };
  return visit_moving_ranges(topology, schema, check_range);
}

void record_missed_ranges(Topology& topology, const Schema& schema) {
  const auto record_range = [&](const std::string& keyspace, const ReplicaMap& placement,
                                size_t index) {
    const std::span<const Token> tokens = placement.get_ring().get_tokens();
    for (const NodeId id : placement.get_next_placement()->get_range_replicas(index)) {
      const auto suspension = topology.suspensions.find(id);
      if (suspension == topology.suspensions.end()) continue;
      const bool is_gained = !contains_node(placement.get_range_replicas(index), id);
      std::vector<MissedRange>& ranges = suspension->second.missed_ranges;
      const Token first = index == 0 ? kMinToken : tokens[index - 1] + 1;
      ranges.push_back({keyspace, first, tokens[index], is_gained});
      if (index == 0 && tokens.back() != kMaxToken) {
        ranges.push_back({keyspace, tokens.back() + 1, kMaxToken, is_gained});
      }
    }
    return Result<>();
  };
  std::ignore = visit_moving_ranges(topology, schema, record_range);
}

}  // namespace widecore::cluster
