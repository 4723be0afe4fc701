#include "cluster/removal_barrier.h"

#include <fmt/ranges.h>

#include "cluster/schema_lease.h"

namespace widecore::cluster {
namespace {

constexpr Duration kPollPeriod = 50ms;
// The margin covers clocks that run at different rates.
constexpr Duration kLeaseExpiryDelay = kSchemaLeaseDuration * 6 / 5;
constexpr Duration kQueryTimeout = 500ms;

}  // namespace

void RemovalBarrier::start() {
  transport_.register_call_handler<FenceSupportRequest>(
      [](rpc::Endpoint, FenceSupportRequest) -> Task<Result<std::monostate>> {
        co_return std::monostate();
      });
}

Task<Result<>> RemovalBarrier::wait_for_removals(const SchemaChange& change,
                                                 MonotonicTime deadline) {
  const MetadataState& state = replica_.get_state();
  for (const Removal& removal :
       replica_.get_removals().list_removals(change, {state.schema, state.topology})) {
    CO_RETURN_IF_ERROR(co_await wait_for_removal(removal, deadline));
  }
  co_return Result<>();
}

// While ranges move, every request needs a quorum of the current placement, so the next one needs
// no check. It becomes current only after all nodes have passed the barrier of the handover.
Task<Result<>> RemovalBarrier::wait_for_removal(const Removal& removal, MonotonicTime deadline) {
  std::shared_ptr<const Topology> topology;
  std::vector<std::shared_ptr<const ReplicaMap>> placements;
  // Once all nodes have the removal, no coordinator lacks it.
  while (failure_detector_.get_min_change_count() < removal.change_count) {
    co_await query_fence_support(removal.change_count);
    if (topology != replica_.get_state().topology) {
      topology = replica_.get_state().topology;
      const auto ring = std::make_shared<const TokenRing>(topology->list_ring_nodes());
      placements.clear();
      for (const ReplicationSettings& settings : removal.placements) {
        co_await yield_if_needed();
        placements.push_back(topology->place_replicas(ring, {.replication = settings}));
      }
    }
    std::vector<NodeId> quorum;
    for (size_t index = 0; index < placements.size() && quorum.empty(); ++index) {
      co_await yield_if_needed();
      quorum = find_unfenced_quorum(*placements[index], removal.change_count);
    }
    if (quorum.empty()) {
      // A node that lacks the removal can no longer renew its lease.
      co_await sleep_for(kLeaseExpiryDelay);
      break;
    }
    if (get_monotonic_time() >= deadline) {
      co_return std::unexpected(describe_timeout(quorum, removal.change_count));
    }
    co_await sleep_for(kPollPeriod);
  }
  co_return Result<>();
}

Task<Result<>> RemovalBarrier::check_replicas_are_up(const QualifiedName& table) {
  const std::string replicas =
      co_await format_replicas(table, [&](NodeId id) { return !failure_detector_.is_node_up(id); });
  if (replicas.empty()) co_return Result<>();
  co_return make_error(ErrorCode::unavailable,
                       "TRUNCATE needs all replicas of {}.{}, but these are down: {}; start or "
                       "remove them, or drop and create the table",
                       table.keyspace, table.name, replicas);
}

Task<Result<>> RemovalBarrier::wait_for_all_replicas(const QualifiedName& table,
                                                     MonotonicTime deadline) {
  const uint64_t change_count = replica_.get_state().schema->change_count;
  while (true) {
    const std::string replicas = co_await format_replicas(
        table, [&](NodeId id) { return !failure_detector_.uses_schema(id, change_count); });
    if (replicas.empty()) co_return Result<>();
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::timeout,
                           "a TRUNCATE is committed, but these replicas have not confirmed it: {}; "
                           "they truncate the table when they return",
                           replicas);
    }
    co_await sleep_for(kPollPeriod);
  }
}

Task<std::string> RemovalBarrier::format_replicas(const QualifiedName& table,
                                                  std::function<bool(NodeId)> is_selected) {
  const std::shared_ptr<const Topology> topology = replica_.get_state().topology;
  const Schema& schema = *replica_.get_state().schema;
  std::set<NodeId> candidates;
  for (const NodeInfo& node : topology->nodes) {
    if (node.is_participant() && is_selected(node.id)) candidates.insert(node.id);
  }
  if (candidates.empty() || !schema.find_table(table.keyspace, table.name)) co_return "";
  Removal removal;
  add_keyspace_placements(removal, *topology, *schema.find_keyspace(table.keyspace));
  const auto ring = std::make_shared<const TokenRing>(topology->list_ring_nodes());
  std::vector<std::string> addresses;
  for (const ReplicationSettings& settings : removal.placements) {
    co_await yield_if_needed();
    const auto placement = topology->place_replicas(ring, {.replication = settings});
    for (size_t index = 0; index < ring->get_tokens().size(); ++index) {
      for (const NodeId id : placement->get_range_replicas(index)) {
        if (candidates.erase(id) == 0) continue;
        addresses.push_back(format_socket_address(topology->nodes[id].address));
      }
    }
  }
  co_return fmt::format("{}", fmt::join(addresses, ", "));
}

Task<> RemovalBarrier::query_fence_support(uint64_t change_count) {
  const auto query_node = [this](NodeId id, rpc::Endpoint endpoint) -> Task<> {
    if (co_await transport_.call(endpoint, FenceSupportRequest{}, kQueryTimeout)) {
      nodes_with_fence_support_.insert(id);
    }
  };
  const std::shared_ptr<const Topology> topology = replica_.get_state().topology;
  WaitGroup queries;
  for (const NodeInfo& node : topology->nodes) {
    if (node.is_participant() && failure_detector_.has_schema(node.id, change_count) &&
        failure_detector_.is_node_up(node.id) && !nodes_with_fence_support_.contains(node.id)) {
      queries.spawn(query_node(node.id, node.get_endpoint()));
    }
    co_await yield_if_needed();
  }
  co_await queries.wait();
}

// A QUORUM includes the LOCAL_QUORUM of some datacenter.
std::vector<NodeId> RemovalBarrier::find_unfenced_quorum(const ReplicaMap& placement,
                                                         uint64_t change_count) const {
  const std::vector<NodeInfo>& nodes = replica_.get_topology().nodes;
  const bool has_datacenters =
      placement.get_settings().strategy == ReplicationStrategy::network_topology;
  const auto is_same_group = [&](NodeId left, NodeId right) {
    return !has_datacenters || nodes[left].datacenter == nodes[right].datacenter;
  };
  std::vector<uint8_t> is_unfenced(nodes.size());
  for (const NodeInfo& node : nodes) {
    is_unfenced[node.id] =
        node.is_participant() && (!failure_detector_.has_schema(node.id, change_count) ||
                                  !nodes_with_fence_support_.contains(node.id));
  }
  for (size_t index = 0; index < placement.get_ring().get_tokens().size(); ++index) {
    const std::span<const NodeId> replicas = placement.get_range_replicas(index);
    for (const NodeId first : replicas) {
      if (!is_unfenced[first]) continue;
      std::vector<NodeId> unfenced_replicas;
      size_t replica_count = 0;
      for (const NodeId id : replicas) {
        if (!is_same_group(first, id)) continue;
        ++replica_count;
        if (is_unfenced[id]) unfenced_replicas.push_back(id);
      }
      if (2 * unfenced_replicas.size() > replica_count) return unfenced_replicas;
    }
  }
  return {};
}

Error RemovalBarrier::describe_timeout(std::span<const NodeId> quorum,
                                       uint64_t change_count) const {
  std::vector<std::string> replicas;
  for (const NodeId id : quorum) {
    replicas.push_back(fmt::format("{} ({})",
                                   format_socket_address(replica_.get_topology().nodes[id].address),
                                   failure_detector_.has_schema(id, change_count)
                                       ? "is unreachable, or runs a version that needs all nodes "
                                         "to confirm it"
                                       : "has not confirmed it"));
  }
  return {
      ErrorCode::timeout,
      fmt::format("a DROP or TRUNCATE is committed, but these replicas form a quorum that could "
                  "still serve the removed data: {}; repeat the statement when they are up and "
                  "have free disk space",
                  fmt::join(replicas, ", "))};
}

}  // namespace widecore::cluster
