#include "replication/routing/replica_directory.h"

#include <bit>
#include <bitset>

#include "model/quorum_rule.h"

namespace widecore::replication {
namespace {

// The replicas whose answers count.
enum class Scope : uint8_t { all_datacenters, local_datacenter, each_datacenter };

uint32_t compute_majority(uint32_t replication_factor) {
  return static_cast<uint32_t>(get_quorum_size(replication_factor));
}

// Adds the groups that `consistency` requires. With Scope::each_datacenter they follow the order of
// settings.datacenter_factors.
Result<Scope> add_groups(const ReplicationSettings& settings, std::string_view local_datacenter,
                         ConsistencyLevel consistency, Operation operation, Quorum& groups) {
  using enum ConsistencyLevel;
  const bool has_datacenters = settings.strategy == ReplicationStrategy::network_topology;
  const Scope local_scope = has_datacenters ? Scope::local_datacenter : Scope::all_datacenters;
  const auto require = [&](uint32_t replica_count, Scope scope = Scope::all_datacenters) {
    groups.add_group(std::max(replica_count, 1U));
    return scope;
  };
  groups.reset(consistency);
  switch (consistency) {
    case any:
      if (operation != Operation::write) break;
      return require(1);
    case one:
    case two:
    case three:
      return require(static_cast<uint32_t>(consistency));
    case all:
      return require(settings.get_total_factor());
    case local_one:
      return require(1, local_scope);
    case local_quorum:
      return require(compute_majority(settings.get_datacenter_factor(local_datacenter)),
                     local_scope);
    case each_quorum:
      if (has_datacenters && settings.get_total_factor() != 0) {
        for (const auto& [name, factor] : settings.datacenter_factors) {
          groups.add_group(factor == 0 ? 0 : compute_majority(factor));
        }
        return Scope::each_datacenter;
      }
      [[fallthrough]];
    case quorum:
      return require(compute_majority(settings.get_total_factor()));
    case serial:
    case local_serial:
      return make_error(ErrorCode::invalid_argument,
                        "consistency level {} is not supported: it needs lightweight transactions",
                        get_consistency_level_name(consistency));
  }
  return make_error(ErrorCode::invalid_argument, "consistency level ANY applies only to writes");
}

Quorum::GroupIndex find_group(const cluster::ClusterMetadata& metadata,
                              const ReplicationSettings& settings, Scope scope, NodeId node) {
  if (scope == Scope::all_datacenters) return 0;
  if (scope == Scope::local_datacenter) {
    return metadata.is_in_local_datacenter(node) ? 0 : Quorum::kNoGroup;
  }
  return std::distance(settings.datacenter_factors.begin(),
                       settings.datacenter_factors.find(metadata.get_node(node).datacenter));
}

// Chooses which replicas of a moving range count, and how many of them a request needs, so that any
// sufficient subset satisfies the consistency level in the current and in the next placement.
class JointQuorumPlanner {
 public:
  JointQuorumPlanner(const cluster::ClusterMetadata& metadata, const ReplicaMap& replica_map,
                     Token token)
      : metadata_(metadata),
        placements_{&replica_map, replica_map.get_next_placement()},
        token_(token) {}

  // `plan` has its replicas and its empty groups. Replaces each group by one for each placement.
  void count_placements_separately(ConsistencyLevel consistency, ReplicaPlan& plan) const {
    const Quorum current = plan.quorum;
    Quorum next;
    std::ignore = add_groups(placements_[1]->get_settings(), metadata_.get_local_node().datacenter,
                             consistency, Operation::write, next);
    plan.quorum.reset(consistency);
    for (Quorum::GroupIndex group = 0; group < current.get_group_count(); ++group) {
      plan.quorum.add_group(current.get_missing_count(group));
      plan.quorum.add_group(group < next.get_group_count() ? next.get_missing_count(group) : 0);
    }
    for (PlannedReplica& replica : plan.replicas) {
      if (!replica.is_live) replica.group = Quorum::kNoGroup;
      if (replica.group == Quorum::kNoGroup) continue;
      const auto current_group = static_cast<Quorum::GroupIndex>(2 * replica.group);
      if (is_in_both_placements(replica.node)) {
        replica.group = Quorum::make_group_pair(current_group);
      } else {
        replica.group = current_group + (is_replica(*placements_[0], replica.node) ? 0 : 1);
      }
      replica.is_preferred = plan.quorum.add_member(replica.group, /*is_live=*/true);
    }
  }

  // The same for a read, whose round needs each replica in one group. A replica that only one
  // placement has raises the required count, so it is better left out if another replica is down.
  void require_both_quorums(ConsistencyLevel consistency, Operation operation,
                            ReplicaPlan& plan) const {
    ReplicaPlan common_plan = plan;
    for (size_t index = 0; index < plan.replicas.size(); ++index) {
      const PlannedReplica& replica = plan.replicas[index];
      if (!replica.is_live) plan.replicas[index].group = Quorum::kNoGroup;
      if (!replica.is_live ||
          (!replica.replica->is_local() && !is_in_both_placements(replica.node))) {
        common_plan.replicas[index].group = Quorum::kNoGroup;
      }
    }
    const int spare_count = raise_required_counts(consistency, operation, plan);
    if (raise_required_counts(consistency, operation, common_plan) >= spare_count ||
        operation == Operation::common_replica_read) {
      plan = std::move(common_plan);
    }
    // Replicas that do not count remain in the plan, because a read repair must reach them too.
    for (PlannedReplica& replica : plan.replicas) {
      replica.is_preferred = plan.quorum.add_member(replica.group, replica.is_live);
    }
  }

 private:
  bool is_replica(const ReplicaMap& placement, NodeId node) const {
    return std::ranges::count(placement.get_replicas(token_), node) != 0;
  }
  bool is_in_both_placements(NodeId node) const {
    return is_replica(*placements_[0], node) && is_replica(*placements_[1], node);
  }

  // Returns how many of the counted replicas may fail, which is negative if too few are counted.
  int raise_required_counts(ConsistencyLevel consistency, Operation operation,
                            ReplicaPlan& plan) const {
    for (const ReplicaMap* placement : placements_) {
      Quorum part;
      std::ignore = add_groups(placement->get_settings(), metadata_.get_local_node().datacenter,
                               consistency, operation, part);
      for (const PlannedReplica& replica : plan.replicas) {
        if (replica.group == Quorum::kNoGroup || is_replica(*placement, replica.node)) continue;
        part.raise_required_count(replica.group, part.get_missing_count(replica.group) + 1);
      }
      for (Quorum::GroupIndex group = 0; group < part.get_group_count(); ++group) {
        plan.quorum.raise_required_count(group, part.get_missing_count(group));
      }
    }
    int spare_count = std::numeric_limits<int>::max();
    for (Quorum::GroupIndex group = 0; group < plan.quorum.get_group_count(); ++group) {
      const auto member_count =
          static_cast<int>(std::ranges::count(plan.replicas, group, &PlannedReplica::group));
      spare_count = std::min(spare_count, member_count - plan.quorum.get_missing_count(group));
    }
    return spare_count;
  }

  const cluster::ClusterMetadata& metadata_;
  const std::array<const ReplicaMap*, 2> placements_;
  const Token token_;
};

// `target` is a remote replica of a read.
void apply_liveness(cluster::Liveness liveness, PlannedReplica& target) {
  if (liveness == cluster::Liveness::serving) [[likely]]
    return;
  if (liveness == cluster::Liveness::down) {
    // A draining node is still connected, but unverified, so it could confirm no check.
    target.is_behind = true;
  } else {
    // A starting node is loading its cache. As for a slow one, this core prefers its own copies.
    target.replica->slow_start_time = std::min(target.replica->slow_start_time, get_cached_time());
  }
}

}  // namespace

bool ReplicaDirectory::is_current(const ReplicaMap& replica_map) const {
  return replica_map.get_version() >= cluster_.get_metadata()->get_topology().epoch;
}

bool ReplicaDirectory::is_local_node_replica(const ReplicaMap& replica_map, Token token) const {
  const std::span<const NodeId> nodes = replica_map.get_replicas(token);
  return std::ranges::find(nodes, cluster_.get_metadata()->get_local_node_id()) != nodes.end();
}

CoreId ReplicaDirectory::get_local_owning_core(Token token) const {
  return get_owning_core(token, get_core_count(), cluster_.get_metadata()->get_ignore_msb());
}

Result<> ReplicaDirectory::plan_request(const ReplicaMap& replica_map, Token token,
                                        ConsistencyLevel consistency, Operation operation,
                                        ReplicaPlan& plan) {
  const cluster::ClusterMetadata& metadata = *cluster_.get_metadata();
  const ReplicationSettings& settings = replica_map.get_settings();
  ASSIGN_OR_RETURN(const Scope scope, add_groups(settings, metadata.get_local_node().datacenter,
                                                 consistency, operation, plan.quorum));

  const std::span<const NodeId> replicas = replica_map.get_replicas(token);
  NodeList nodes(replicas.begin(), replicas.end());
  const bool is_joint = replica_map.get_next_placement() != nullptr &&
                        (operation == Operation::write || replica_map.are_reads_joint()) &&
                        replica_map.is_range_moving(replica_map.get_ring().find_range_index(token));
  if (is_joint) [[unlikely]] {
    // An older version can have proposed this. The quorum groups of two classes do not correspond.
    if (settings.strategy != replica_map.get_next_placement()->get_settings().strategy &&
        (consistency == ConsistencyLevel::each_quorum ||
         consistency == ConsistencyLevel::local_quorum)) {
      return make_error(ErrorCode::unavailable,
                        "consistency level {} is unavailable until the change of the replication "
                        "class has ended",
                        get_consistency_level_name(consistency));
    }
    nodes = replica_map.list_joint_replicas(token);
    if (!nodes.empty() && std::ranges::max(nodes) >= metadata.get_nodes().size()) {
      return make_error(ErrorCode::unavailable, "this core does not know a joining node yet");
    }
  }
  // `replica_map` may come from a core that has newer metadata.
  nodes.erase(
      std::ranges::remove_if(nodes, [&](NodeId id) { return id >= metadata.get_nodes().size(); })
          .begin(),
      nodes.end());
  std::ranges::sort(nodes, {}, [&](NodeId id) {
    return std::pair(!metadata.is_in_local_datacenter(id),
                     static_cast<NodeId>(id - metadata.get_local_node_id()));
  });
  for (const NodeId node_id : nodes) {
    const cluster::NodeInfo& node = metadata.get_node(node_id);

    PlannedReplica& target = plan.replicas.emplace_back();
    target.node = node_id;
    if (node_id == metadata.get_local_node_id()) {
      target.replica = &local_replica_;
    } else {
      // Any core serves a scan, so use the one to which this core is probably connected.
      target.replica = &get_remote_replica(node_id, operation == Operation::scan
                                                        ? get_core_id() % node.core_count
                                                        : metadata.get_owning_core(node_id, token));
    }
    target.is_live = is_replica_live(node_id, *target.replica);
    if (node_id < node_lags_.size()) {
      target.is_behind = node_lags_[node_id].is_behind;
      target.is_far_behind = node_lags_[node_id].is_far_behind;
    }
    if (operation == Operation::read && !target.replica->is_local()) {
      apply_liveness(cluster_.get_liveness(node_id), target);
    }
    target.is_in_local_datacenter = metadata.is_in_local_datacenter(node_id);
    target.group = find_group(metadata, settings, scope, node_id);
    if (!is_joint) target.is_preferred = plan.quorum.add_member(target.group, target.is_live);
  }
  if (is_joint) [[unlikely]] {
    const JointQuorumPlanner planner(metadata, replica_map, token);
    if (operation == Operation::write) {
      planner.count_placements_separately(consistency, plan);
    } else {
      planner.require_both_quorums(consistency, operation, plan);
    }
  }
  if (!plan.quorum.is_available()) return std::unexpected(plan.quorum.describe_unavailability());
  return {};
}

Result<> ReplicaDirectory::plan_required_replicas(const ReplicaMap& replica_map, Token token,
                                                  uint64_t replica_mask, Operation operation,
                                                  ReplicaPlan& plan) {
  RETURN_IF_ERROR(plan_request(replica_map, token, ConsistencyLevel::one, operation, plan));
  plan.quorum.reset(ConsistencyLevel::all);
  plan.quorum.add_group(std::popcount(replica_mask));
  const std::span<const NodeId> replicas = replica_map.get_replicas(token);
  const std::bitset<64> is_required(replica_mask);
  for (PlannedReplica& target : plan.replicas) {
    const size_t index = std::ranges::find(replicas, target.node) - replicas.begin();
    target.group = index < is_required.size() && is_required[index] ? 0 : Quorum::kNoGroup;
    target.is_preferred = plan.quorum.add_member(target.group, target.is_live);
  }
  if (!plan.quorum.is_available()) return std::unexpected(plan.quorum.describe_unavailability());
  return {};
}

void ReplicaDirectory::set_node_lag(NodeId node, NodeLag lag) {
  if (node >= node_lags_.size()) node_lags_.resize(node + 1);
  node_lags_[node] = lag;
}

std::vector<NodeId> ReplicaDirectory::list_remote_replicas(const PartitionKey& key) {
  const auto map = cluster_.get_metadata() ? find_replica_map(key.table_id) : nullptr;
  if (map == nullptr) return {};
  const std::span<const NodeId> replicas = map->get_replicas(key.token);
  std::vector<NodeId> nodes(replicas.begin(), replicas.end());
  std::erase(nodes, cluster_.get_metadata()->get_local_node_id());
  return nodes;
}

std::vector<rpc::Endpoint> ReplicaDirectory::list_connected_peers() const {
  std::vector<rpc::Endpoint> peers;
  for (size_t node = 0; node < replica_index_.size(); ++node) {
    for (const Replica* replica : replica_index_[node]) {
      if (replica != nullptr && replica->peer->is_connected() &&
          cluster_.get_metadata()->is_in_local_datacenter(static_cast<NodeId>(node))) {
        peers.push_back(replica->peer->get_endpoint());
      }
    }
  }
  return peers;
}

NodeList ReplicaDirectory::list_gaining_replicas(const PartitionKey& key) {
  const auto& metadata = cluster_.get_metadata();
  if (metadata == nullptr || !metadata->get_topology().is_moving_data()) [[likely]]
    return {};
  const auto map = find_replica_map(key.table_id);
  if (!map || !map->get_next_placement() || !is_local_node_replica(*map, key.token)) return {};
  const std::span<const NodeId> current = map->get_replicas(key.token);
  NodeList nodes;
  std::ranges::copy_if(map->get_next_placement()->get_replicas(key.token),
                       std::back_inserter(nodes),
                       [&](NodeId node) { return std::ranges::count(current, node) == 0; });
  return nodes;
}

const ReplicaDirectory::TableEntry& ReplicaDirectory::look_up_table(TableId table_id) {
  const auto& metadata = cluster_.get_metadata();
  if (metadata == nullptr || table_id >= metadata->get_schema().next_table_id)
    return unknown_table_;
  if (std::exchange(tables_epoch_, metadata->get_epoch()) != metadata->get_epoch()) tables_.clear();
  const auto [entry, is_new] = tables_.try_emplace(table_id);
  if (!is_new) return entry->second;
  for (const auto& [keyspace_name, keyspace] : metadata->get_schema().keyspaces) {
    for (const auto& [table_name, table] : keyspace->tables) {
      if (table->table_id != table_id) continue;
      return entry->second = {table.get(), metadata->find_replica_map(keyspace_name)};
    }
  }
  return entry->second;
}

Replica& ReplicaDirectory::get_remote_replica(NodeId node_id, CoreId core) {
  const cluster::Topology& topology = cluster_.get_metadata()->get_topology();
  if (indexed_epoch_ != topology.epoch || replica_index_.empty()) [[unlikely]] {
    indexed_epoch_ = topology.epoch;
    replica_index_.assign(topology.nodes.size(), {});
  }
  const cluster::NodeInfo& node = topology.nodes[node_id];
  std::vector<Replica*>& replicas_by_core = replica_index_[node.id];
  if (core >= replicas_by_core.size()) replicas_by_core.resize(core + 1);
  Replica*& replica = replicas_by_core[core];
  if (replica == nullptr) [[unlikely]] {
    const rpc::Endpoint endpoint = node.get_endpoint(core);
    replica = &remote_replicas_[endpoint];
    replica->peer = &rpc_.get_peer(endpoint, rpc::Lane::foreground);
    replica->is_in_local_datacenter = cluster_.get_metadata()->is_in_local_datacenter(node_id);
  }
  return *replica;
}

// The state of this core's own connection is more recent than the failure detector's.
bool ReplicaDirectory::is_replica_live(NodeId node, const Replica& replica) const {
  if (replica.is_local() || replica.peer->is_connected()) return true;
  return cluster_.is_node_up(node) && !replica.peer->is_backing_off() && !replica.peer->is_banned();
}

}  // namespace widecore::replication
