#include "cluster/membership/suspension.h"

#include <algorithm>
#include <array>

#include "model/quorum_rule.h"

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

// The sets of replicas of which a quorum may include `node`: its datacenter's, and all.
std::array<std::vector<NodeId>, 2> list_quorum_groups(const Topology& topology,
                                                      const ReplicaMap& placement, Token token,
                                                      NodeId node) {
  const std::span<const NodeId> replicas = placement.get_replicas(token);
  return {list_nearby_replicas(topology, placement, token, topology.nodes[node]),
          std::vector<NodeId>(replicas.begin(), replicas.end())};
}

// Whether the replicas that take part intersect every quorum of the datacenter of `suspended`. The
// metadata log applies this rule, so it cannot change; proposers add intersects_quorums_of().
bool has_enough_active_replicas(const Topology& topology, const ReplicaMap& placement, Token token,
                                const NodeInfo& suspended) {
  const std::vector<NodeId> replicas = list_nearby_replicas(topology, placement, token, suspended);
  const auto is_active = [&](NodeId id) { return topology.is_active(id); };
  return intersects_every_quorum(std::ranges::count_if(replicas, is_active), replicas.size());
}

constexpr std::string_view kTooFewReplicas = "too few other replicas of a moving range are up";

std::unexpected<Error> make_needed_node_error(const NodeInfo& node, std::string_view reason) {
  return make_error(ErrorCode::unavailable, "{} is down, and is needed because {}",
                    format_socket_address(node.address), reason);
}

// Whether every write of an old quorum ends on a new one although `suspended` copies nothing. The
// active new replicas get all writes. They need not be a quorum if each replica that gives up the
// range has an active successor.
bool reaches_quorum_without(const Topology& topology, const ReplicaMap& placement, Token token,
                            NodeId suspended) {
  const bool is_gaining = !contains_node(placement.get_replicas(token), suspended);
  const auto is_active = [&](NodeId id) { return topology.is_active(id); };
  return std::ranges::equal(
      list_quorum_groups(topology, placement, token, suspended),
      list_quorum_groups(topology, *placement.get_next_placement(), token, suspended),
      [&](const std::vector<NodeId>& current, const std::vector<NodeId>& next) {
        return (!is_gaining && next.size() >= current.size()) ||
               is_quorum(std::ranges::count_if(next, is_active), next.size());
      });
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
  if (!has_enough_active_replicas(topology, placement, token, node) ||
      !has_enough_active_replicas(topology, next_placement, token, node)) {
    return kTooFewReplicas;
  }
  return {};
}

// Calls `visit_range(keyspace name, placement, range index)` for each moving range, until it fails.
template <typename Visitor>
Result<> visit_moving_ranges(const Topology& topology, const Schema& schema, Visitor visit_range) {
  if (!topology.is_moving_data() || topology.suspensions.empty()) return {};
  const auto ring = topology.make_ring();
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

bool intersects_quorums_of(const Topology& topology, const ReplicaMap& placement, Token token,
                           NodeId absent, absl::FunctionRef<bool(NodeId)> has_data) {
  const auto is_awaited = [&](NodeId id) {
    return topology.nodes[id].is_participant() && !has_data(id);
  };
  return std::ranges::all_of(list_quorum_groups(topology, placement, token, absent),
                             [&](const std::vector<NodeId>& group) {
                               return intersects_every_quorum(
                                          std::ranges::count_if(group, has_data), group.size()) ||
                                      std::ranges::none_of(group, is_awaited);
                             });
}

bool intersects_shared_quorums_of(const Topology& topology, const ReplicaMap& placement,
                                  Token token, NodeId node,
                                  absl::FunctionRef<bool(NodeId)> has_data) {
  return std::ranges::all_of(
      list_quorum_groups(topology, placement, token, node), [&](const std::vector<NodeId>& group) {
        return group.size() == 1 ||
               intersects_every_quorum(std::ranges::count_if(group, has_data), group.size());
      });
}

// Half of the replicas of each datacenter are also half of all.
bool intersects_all_quorums(const Topology& topology, const ReplicaMap& placement, Token token,
                            absl::FunctionRef<bool(NodeId)> has_data) {
  return std::ranges::all_of(placement.get_replicas(token), [&](NodeId id) {
    const std::vector<NodeId> group =
        list_nearby_replicas(topology, placement, token, topology.nodes[id]);
    return intersects_every_quorum(std::ranges::count_if(group, has_data), group.size());
  });
}

Result<> check_range_can_move(const Topology& topology, const ReplicaMap& placement, Token token) {
  for (const NodeId id : placement.list_joint_replicas(token)) {
    const NodeInfo& node = topology.nodes[id];
    if (!node.is_participant() || topology.is_active(id)) continue;
    const std::string_view reason = find_reason_to_wait(topology, placement, token, node);
    if (!reason.empty()) return make_needed_node_error(node, reason);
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
    const Token token = placement.get_ring().get_tokens()[index];
    const auto is_active = [&](NodeId id) { return topology.is_active(id); };
    for (const NodeId id : placement.get_replicas(token)) {
      const NodeInfo& node = topology.nodes[id];
      if (!node.is_participant() || is_active(id)) continue;
      if (!intersects_quorums_of(topology, placement, token, id, is_active)) {
        return make_needed_node_error(node, kTooFewReplicas);
      }
    }
    for (const NodeId id : placement.get_next_placement()->get_replicas(token)) {
      if (is_active(id) || reaches_quorum_without(topology, placement, token, id)) continue;
      return make_needed_node_error(
          topology.nodes[id], fmt::format("without its copy a range of keyspace {} would not be "
                                          "on a quorum of its new replicas",
                                          keyspace));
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
