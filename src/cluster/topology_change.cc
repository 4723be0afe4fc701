#include "cluster/topology_change.h"

#include <algorithm>

namespace widecore::cluster {
namespace {

bool has_tables(const Schema& schema) {
  return std::ranges::any_of(schema.keyspaces,
                             [](const auto& entry) { return !entry.second->tables.empty(); });
}

Result<> start_transition(Topology& topology) {
  if (topology.transition) {
    return make_error(ErrorCode::conflict, "another topology change is in progress");
  }
  topology.transition = {.start_epoch = topology.epoch, .stage_epoch = topology.epoch};
  return {};
}

Result<> set_departing_state(Topology& topology, NodeId id, MemberState state) {
  if (id >= topology.nodes.size() || topology.nodes[id].state != MemberState::normal) {
    return make_error(ErrorCode::invalid_argument, "node {} is not a member of the ring", id);
  }
  topology.nodes[id].state = state;
  return {};
}

// Every quorum of a range must keep a live replica, and the range must keep its number of replicas.
Result<> check_keyspace_is_safe(const Topology& topology, const KeyspaceSchema& keyspace,
                                const ReplicaMap& old_map) {
  const ReplicaMap& new_map = *old_map.get_next_placement();
  const uint32_t factor = keyspace.replication.get_total_factor();
  const auto is_dead = [&](NodeId id) { return topology.nodes[id].state == MemberState::removing; };
  for (size_t index = 0; index < old_map.get_ring().get_tokens().size(); ++index) {
    const std::span<const NodeId> replicas = old_map.get_range_replicas(index);
    if (new_map.get_range_replicas(index).size() < replicas.size()) {
      return make_error(ErrorCode::invalid_argument,
                        "too few nodes would remain for the replication factor {} of keyspace {}",
                        factor, keyspace.name);
    }
    const size_t dead_count = std::ranges::count_if(replicas, is_dead);
    if (dead_count != 0 && (dead_count > factor / 2 || dead_count == replicas.size())) {
      return make_error(ErrorCode::invalid_argument,
                        "acknowledged writes of keyspace {} may exist only on the dead nodes",
                        keyspace.name);
    }
  }
  return {};
}

Result<> check_transition_is_safe(const Topology& topology, const Schema& schema) {
  if (std::ranges::none_of(topology.nodes, &NodeInfo::is_in_next_ring)) {
    return make_error(ErrorCode::invalid_argument, "the last node cannot leave the cluster");
  }
  const auto ring = std::make_shared<const TokenRing>(topology.list_ring_nodes());
  for (const auto& [name, keyspace] : schema.keyspaces) {
    if (keyspace->tables.empty()) continue;
    RETURN_IF_ERROR(
        check_keyspace_is_safe(topology, *keyspace, *topology.place_replicas(ring, *keyspace)));
  }
  return {};
}

// Leaves only the nodes that `is_kept` in the ring. A leaving node still takes part in the cleanup.
void start_cleanup(Topology& topology, bool (NodeInfo::*is_kept)() const) {
  for (NodeInfo& node : topology.nodes) {
    if ((node.*is_kept)()) {
      node.state = MemberState::normal;
      continue;
    }
    node.tokens.clear();
    if (node.state != MemberState::leaving) node.state = MemberState::removed;
  }
  topology.transition->stage = TransitionStage::cleanup;
  topology.transition->stage_epoch = topology.epoch;
  topology.transition->old_replication.clear();
}

Result<> apply_change(Topology& topology, MetadataVersion& version,
                      const DecommissionNode& change) {
  RETURN_IF_ERROR(start_transition(topology));
  RETURN_IF_ERROR(set_departing_state(topology, change.node, MemberState::leaving));
  return check_transition_is_safe(topology, *version.schema);
}

Result<> apply_change(Topology& topology, MetadataVersion& version, const RemoveNodes& change) {
  // A node that died during a cleanup would otherwise block it, and so its own removal.
  if (topology.transition && topology.transition->stage == TransitionStage::cleanup) {
    topology.transition.reset();
    for (NodeInfo& node : topology.nodes) {
      if (node.state == MemberState::leaving) node.state = MemberState::removed;
    }
  }
  RETURN_IF_ERROR(start_transition(topology));
  for (const NodeId id : change.nodes) {
    RETURN_IF_ERROR(set_departing_state(topology, id, MemberState::removing));
  }
  return check_transition_is_safe(topology, *version.schema);
}

Result<> apply_change(Topology& topology, MetadataVersion& /*version*/,
                      const AdvanceTransition& change) {
  if (!topology.transition || topology.transition->stage_epoch != change.stage_epoch) {
    return make_error(ErrorCode::conflict, "the stage of epoch {} has ended", change.stage_epoch);
  }
  Transition& transition = *topology.transition;
  if (transition.stage == TransitionStage::copy) {
    transition.stage = TransitionStage::handover;
    transition.stage_epoch = topology.epoch;
  } else if (transition.stage == TransitionStage::handover) {
    start_cleanup(topology, &NodeInfo::is_in_next_ring);
  } else {
    topology.transition.reset();
    for (NodeInfo& node : topology.nodes) {
      if (node.state == MemberState::leaving) node.state = MemberState::removed;
    }
  }
  return {};
}

// Before the cleanup, every write has also reached a quorum of the old replicas.
Result<> apply_change(Topology& topology, MetadataVersion& version,
                      const CancelTransition& change) {
  if (!topology.is_moving_data() || topology.transition->start_epoch != change.start_epoch) {
    return make_error(ErrorCode::conflict, "no topology change is moving data");
  }
  for (const auto& [keyspace, settings] : topology.transition->old_replication) {
    ASSIGN_OR_RETURN(Schema schema,
                     apply_schema_change(*version.schema, AlterKeyspace{keyspace, settings}));
    version.schema = std::make_shared<const Schema>(std::move(schema));
  }
  start_cleanup(topology, &NodeInfo::is_in_current_ring);
  return {};
}

std::shared_ptr<Topology> copy_topology(const MetadataVersion& current, Epoch epoch) {
  auto topology = std::make_shared<Topology>(*current.topology);
  topology->epoch = epoch;
  return topology;
}

// Returns the topology after the replication of `keyspace` has changed to `settings`.
Result<std::shared_ptr<const Topology>> change_replication(const MetadataVersion& current,
                                                           const KeyspaceSchema& keyspace,
                                                           const ReplicationSettings& settings,
                                                           Epoch epoch) {
  if (keyspace.tables.empty() || keyspace.replication == settings) return current.topology;
  if (current.topology->transition) {
    return make_error(ErrorCode::invalid_configuration,
                      "the replication of keyspace {} cannot change during a topology change",
                      keyspace.name);
  }
  const auto ring = std::make_shared<const TokenRing>(current.topology->list_ring_nodes());
  const ReplicaMap new_map(ring, settings);
  if (ReplicaMap(ring, keyspace.replication).has_same_replicas(new_map)) return current.topology;
  if (settings.strategy != keyspace.replication.strategy) {
    return make_error(ErrorCode::invalid_configuration,
                      "a new replication class must keep the replicas of keyspace {}: change the "
                      "class and the replication factor in separate statements",
                      keyspace.name);
  }
  if (new_map.get_range_replicas(0).empty()) {
    return make_error(ErrorCode::invalid_configuration,
                      "the new replication settings leave keyspace {} without replicas",
                      keyspace.name);
  }
  std::shared_ptr<Topology> topology = copy_topology(current, epoch);
  RETURN_IF_ERROR(start_transition(*topology));
  topology->transition->old_replication[keyspace.name] = keyspace.replication;
  return topology;
}

}  // namespace

Result<MetadataVersion> apply_topology_change(const MetadataVersion& current,
                                              const TopologyChange& change, Epoch epoch) {
  const std::shared_ptr<Topology> topology = copy_topology(current, epoch);
  MetadataVersion version{current.schema, topology};
  RETURN_IF_ERROR(
      std::visit([&](const auto& body) { return apply_change(*topology, version, body); }, change));
  return version;
}

Result<MetadataVersion> apply_schema_change(const MetadataVersion& current,
                                            const SchemaChange& change, Epoch epoch) {
  ASSIGN_OR_RETURN(Schema schema, apply_schema_change(*current.schema, change));
  MetadataVersion version{std::make_shared<const Schema>(std::move(schema)), current.topology};
  const auto* removal = std::get_if<DropKeyspace>(&change);
  const auto* alteration = std::get_if<AlterKeyspace>(&change);
  const std::optional<Transition>& transition = current.topology->transition;
  if (alteration != nullptr) {
    const std::string& name = alteration->keyspace;
    ASSIGN_OR_RETURN(version.topology,
                     change_replication(current, *current.schema->find_keyspace(name),
                                        version.schema->find_keyspace(name)->replication, epoch));
  } else if (removal && transition && transition->old_replication.contains(removal->keyspace)) {
    const std::shared_ptr<Topology> topology = copy_topology(current, epoch);
    topology->transition->old_replication.erase(removal->keyspace);
    version.topology = topology;
  }
  return version;
}

Result<MetadataVersion> apply_admission(const MetadataVersion& current,
                                        const std::vector<NodeInfo>& nodes,
                                        const std::vector<NodeId>& replaced, Epoch epoch) {
  const std::shared_ptr<Topology> topology = copy_topology(current, epoch);
  const size_t member_count = topology->nodes.size();
  const bool is_growing =
      std::ranges::any_of(nodes, [&](const NodeInfo& node) { return node.id >= member_count; });
  const bool needs_transition =
      is_growing && (has_tables(*current.schema) || topology->transition || !replaced.empty());
  for (const NodeInfo& node : nodes) {
    topology->nodes.resize(std::max<size_t>(topology->nodes.size(), node.id + 1));
    topology->nodes[node.id] = node;
    if (needs_transition && node.id >= member_count) {
      topology->nodes[node.id].state = MemberState::joining;
    }
  }
  if (needs_transition) {
    RETURN_IF_ERROR(start_transition(*topology));
    for (const NodeId id : replaced) {
      RETURN_IF_ERROR(set_departing_state(*topology, id, MemberState::removing));
    }
    if (!replaced.empty()) RETURN_IF_ERROR(check_transition_is_safe(*topology, *current.schema));
  }
  return MetadataVersion{current.schema, topology};
}

}  // namespace widecore::cluster
