#include "cluster/membership/topology_change.h"

#include <algorithm>

#include "cluster/membership/suspension.h"
#include "model/features.h"
#include "model/quorum_rule.h"

namespace widecore::cluster {
namespace {

Result<> start_transition(Topology& topology) {
  if (topology.transition) {
    return make_error(ErrorCode::conflict, "another topology change is in progress");
  }
  topology.transition = {topology.epoch, topology.epoch, topology.epoch};
  return {};
}

// Every write has reached a quorum of the current replicas, so a transition can always copy again.
Result<> start_or_extend_transition(Topology& topology) {
  if (!topology.is_moving_data()) return start_transition(topology);
  topology.transition->stage = TransitionStage::copy;
  topology.transition->stage_epoch = topology.epoch;
  return {};
}

void mark_node_removed(Topology& topology, NodeInfo& node) {
  node.state = MemberState::removed;
  node.tokens.clear();
  topology.suspensions.erase(node.id);
}

void end_transition(Topology& topology) {
  topology.transition.reset();
  for (NodeInfo& node : topology.nodes) {
    if (node.state == MemberState::leaving) mark_node_removed(topology, node);
  }
}

Result<> check_is_participant(const Topology& topology, NodeId id) {
  if (id < topology.nodes.size() && topology.nodes[id].is_participant()) return {};
  return make_error(ErrorCode::invalid_argument, "node {} is not a member of the ring", id);
}

Result<> mark_node_dead(Topology& topology, NodeId id) {
  RETURN_IF_ERROR(check_is_participant(topology, id));
  NodeInfo& node = topology.nodes[id];
  if (node.state == MemberState::joining) {
    mark_node_removed(topology, node);
  } else {
    node.state = MemberState::removing;
  }
  return {};
}

std::unexpected<Error> refuse_node_count(uint32_t factor, std::string_view keyspace) {
  return make_error(ErrorCode::invalid_argument,
                    "too few nodes would remain for the replication factor {} of keyspace {}",
                    factor, keyspace);
}

// The replicas that a new factor adds must not hide those that depart with a node.
Result<> check_departures(const Topology& current, const Topology& next,
                          const KeyspaceSchema& keyspace) {
  const ReplicationSettings& settings = keyspace.replication;
  for (const NodeInfo& node : current.nodes) {
    if (node.state != MemberState::normal || next.nodes[node.id].is_in_next_ring()) continue;
    const auto can_succeed_node = [&](const NodeInfo& other) {
      return other.is_in_next_ring() && (settings.strategy == ReplicationStrategy::simple ||
                                         other.datacenter == node.datacenter);
    };
    const uint32_t factor = settings.get_datacenter_factor(node.datacenter);
    if (std::ranges::count_if(next.nodes, can_succeed_node) < factor) {
      return refuse_node_count(factor, keyspace.name);
    }
  }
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
    if (new_map.get_range_replicas(index).size() < std::min<size_t>(replicas.size(), factor)) {
      return refuse_node_count(factor, keyspace.name);
    }
    const size_t dead_count = std::ranges::count_if(replicas, is_dead);
    if (dead_count != 0 && (is_quorum(dead_count, old_map.get_settings().get_total_factor()) ||
                            dead_count == replicas.size())) {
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
  const auto ring = topology.make_ring();
  for (const auto& [name, keyspace] : schema.keyspaces) {
    if (keyspace->tables.empty()) continue;
    RETURN_IF_ERROR(
        check_keyspace_is_safe(topology, *keyspace, *topology.place_replicas(ring, *keyspace)));
  }
  return {};
}

// Leaves only the nodes that `is_kept` in the ring. A leaving node still takes part in the cleanup.
void start_cleanup(Topology& topology, bool (NodeInfo::*is_kept)() const,
                   TokenGrouping kept_grouping) {
  if (topology.token_grouping == TokenGrouping::regrouping) topology.token_grouping = kept_grouping;
  for (NodeInfo& node : topology.nodes) {
    if ((node.*is_kept)()) {
      node.state = MemberState::normal;
    } else if (node.state == MemberState::leaving) {
      node.tokens.clear();
    } else {
      mark_node_removed(topology, node);
    }
  }
  topology.transition->stage = TransitionStage::cleanup;
  topology.transition->stage_epoch = topology.epoch;
  topology.transition->old_replication.clear();
}

Result<> apply_change(Topology& topology, MetadataVersion& version,
                      const DecommissionNode& change) {
  RETURN_IF_ERROR(start_transition(topology));
  RETURN_IF_ERROR(check_is_participant(topology, change.node));
  topology.nodes[change.node].state = MemberState::leaving;
  return check_transition_is_safe(topology, *version.schema);
}

Result<> apply_change(Topology& topology, MetadataVersion& version, const RemoveNodes& change) {
  RETURN_IF_ERROR(start_or_extend_transition(topology));
  topology.transition->plan_epoch = topology.epoch;
  for (const NodeId id : change.nodes) RETURN_IF_ERROR(mark_node_dead(topology, id));
  return check_transition_is_safe(topology, *version.schema);
}

Result<> apply_change(Topology& topology, MetadataVersion& version,
                      const AdvanceTransition& change) {
  if (!topology.transition || topology.transition->stage_epoch != change.stage_epoch) {
    return make_error(ErrorCode::conflict, "the stage of epoch {} has ended", change.stage_epoch);
  }
  RETURN_IF_ERROR(check_ranges_can_move(topology, *version.schema));
  Transition& transition = *topology.transition;
  if (transition.stage == TransitionStage::copy) {
    record_missed_ranges(topology, *version.schema);
    transition.stage = TransitionStage::handover;
    transition.stage_epoch = topology.epoch;
  } else if (transition.stage == TransitionStage::handover) {
    start_cleanup(topology, &NodeInfo::is_in_next_ring, TokenGrouping::grouped);
  } else {
    end_transition(topology);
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
  start_cleanup(topology, &NodeInfo::is_in_current_ring, TokenGrouping::ungrouped);
  return {};
}

Result<> apply_change(Topology& topology, MetadataVersion& version, const SuspendNodes& change) {
  if (!change.topology_epoch && !topology.transition) {
    return make_error(ErrorCode::conflict, "no topology change is running");
  }
  const bool records_epoch = is_feature_enabled(*version.schema, Feature::strict_verification);
  for (const NodeId id : change.nodes) {
    RETURN_IF_ERROR(check_is_participant(topology, id));
    topology.suspensions.try_emplace(
        id, Suspension{.epoch = records_epoch ? topology.epoch : MetadataEpoch()});
  }
  if (topology.transition) topology.transition->stage_epoch = topology.epoch;
  // AdvanceTransition repeats the check, so the transition waits for a suspended node that it
  // needs.
  if (change.topology_epoch && is_feature_enabled(*version.schema, Feature::blocking_suspensions)) {
    return {};
  }
  return check_ranges_can_move(topology, *version.schema);
}

Result<> apply_change(Topology& topology, MetadataVersion& /*version*/, const ResumeNode& change) {
  if (change.placement_epoch != topology.placement_epoch) {
    return make_error(ErrorCode::conflict, "the placement of epoch {} is outdated",
                      change.placement_epoch);
  }
  if (topology.suspensions.erase(change.node) != 0 && topology.transition) {
    topology.transition->stage_epoch = topology.epoch;
  }
  return {};
}

Result<> apply_change(Topology& topology, MetadataVersion& /*version*/,
                      const ChangeCoreCount& change) {
  RETURN_IF_ERROR(check_is_participant(topology, change.node));
  if (change.core_count == 0) return make_error(ErrorCode::invalid_argument, "core_count is 0");
  topology.nodes[change.node].core_count = change.core_count;
  return {};
}

Result<> apply_change(Topology& topology, MetadataVersion& /*version*/,
                      const RecordAddressClaim& change) {
  if (change.claim.node >= topology.nodes.size()) {
    return make_error(ErrorCode::invalid_argument, "node {} does not exist", change.claim.node);
  }
  NodeInfo& node = topology.nodes[change.claim.node];
  node.set_address_claim(std::max(node.get_address_claim(), change.claim));
  return {};
}

Result<> apply_change(Topology& topology, MetadataVersion& /*version*/,
                      const RecordMachineFingerprint& change) {
  RETURN_IF_ERROR(check_is_participant(topology, change.node));
  topology.nodes[change.node].machine_fingerprint = change.fingerprint;
  return {};
}

Result<> apply_change(Topology& topology, MetadataVersion& version, const GroupTokens& /*change*/) {
  if (!is_feature_enabled(*version.schema, Feature::grouped_tokens) ||
      topology.token_grouping != TokenGrouping::ungrouped) {
    return make_error(ErrorCode::conflict,
                      "tokens cannot be grouped with feature_level={} token_grouping={}",
                      version.schema->feature_level, std::to_underlying(topology.token_grouping));
  }
  topology.token_grouping = TokenGrouping::regrouping;
  return start_transition(topology);
}

std::optional<MetadataEpoch> find_required_topology_epoch(const TopologyChange& change) {
  if (const auto* suspension = std::get_if<SuspendNodes>(&change))
    return suspension->topology_epoch;
  if (const auto* grouping = std::get_if<GroupTokens>(&change)) return grouping->topology_epoch;
  return std::nullopt;
}

bool affects_placement(const TopologyChange& change) {
  return !std::holds_alternative<SuspendNodes>(change) &&
         !std::holds_alternative<ResumeNode>(change) &&
         !std::holds_alternative<ChangeCoreCount>(change) &&
         !std::holds_alternative<RecordMachineFingerprint>(change) &&
         !std::holds_alternative<RecordAddressClaim>(change);
}

std::shared_ptr<Topology> copy_topology(const MetadataVersion& current, MetadataEpoch epoch,
                                        bool changes_placement = true) {
  auto topology = std::make_shared<Topology>(*current.topology);
  topology->epoch = epoch;
  if (changes_placement) topology->placement_epoch = epoch;
  return topology;
}

Result<> check_settings_can_move_data(const KeyspaceSchema& keyspace, const ReplicaMap& new_map) {
  if (new_map.get_settings().strategy != keyspace.replication.strategy) {
    return make_error(ErrorCode::invalid_configuration,
                      "a new replication class must keep the replicas of keyspace {}: change the "
                      "class and the replication factor in separate statements",
                      keyspace.name);
  }
  if (!new_map.get_range_replicas(0).empty()) return {};
  return make_error(ErrorCode::invalid_configuration,
                    "the new replication settings leave keyspace {} without replicas",
                    keyspace.name);
}

std::unexpected<Error> refuse_replication_change(std::string_view keyspace) {
  return make_error(ErrorCode::invalid_configuration,
                    "the replication of keyspace {} cannot change during a topology change",
                    keyspace);
}

// Returns the topology after the replication of `keyspace` has changed to `settings`.
Result<std::shared_ptr<const Topology>> change_replication(const MetadataVersion& current,
                                                           const KeyspaceSchema& keyspace,
                                                           const ReplicationSettings& settings,
                                                           MetadataEpoch epoch) {
  if (keyspace.tables.empty() || keyspace.replication == settings) return current.topology;
  if (current.topology->transition) return refuse_replication_change(keyspace.name);
  const auto ring = current.topology->make_ring();
  const ReplicaMap new_map(ring, settings);
  if (ReplicaMap(ring, keyspace.replication).has_same_replicas(new_map)) return current.topology;
  RETURN_IF_ERROR(check_settings_can_move_data(keyspace, new_map));
  std::shared_ptr<Topology> topology = copy_topology(current, epoch);
  RETURN_IF_ERROR(start_transition(*topology));
  topology->transition->old_replication[keyspace.name] = keyspace.replication;
  return topology;
}

// A new class takes effect without a transition. LOCAL_QUORUM is a majority of all replicas with
// SimpleStrategy, which must intersect the majority of each datacenter.
Result<> check_class_change(const Topology& topology, const KeyspaceSchema& keyspace,
                            const ReplicationSettings& settings) {
  if (keyspace.tables.empty() || keyspace.replication.strategy == settings.strategy) return {};
  const bool is_simple = settings.strategy == ReplicationStrategy::simple;
  const ReplicationSettings& simple = is_simple ? settings : keyspace.replication;
  const ReplicationSettings& by_datacenter = is_simple ? keyspace.replication : settings;
  const ReplicaMap placement(topology.make_ring(), settings);
  // Every range has the same number of replicas in each datacenter.
  const std::span<const NodeId> replicas = placement.get_range_replicas(0);
  for (const NodeId id : replicas) {
    const std::string& datacenter = topology.nodes[id].datacenter;
    const size_t local_replica_count = std::ranges::count_if(
        replicas, [&](NodeId other) { return topology.nodes[other].datacenter == datacenter; });
    // A factor above the replica count can later decrease to that count without a transition.
    const size_t quorum_size =
        get_quorum_size(std::min<size_t>(simple.replication_factor, replicas.size()));
    const size_t local_factor = by_datacenter.get_datacenter_factor(datacenter);
    const size_t local_quorum_size = get_quorum_size(std::min(local_factor, local_replica_count));
    if (do_quorums_intersect(quorum_size, local_quorum_size, replicas.size())) continue;
    return make_error(ErrorCode::invalid_configuration,
                      "the replication class of keyspace {} cannot change, because LOCAL_QUORUM "
                      "reads could miss earlier writes: {} of its {} replicas need not include one "
                      "of {} in datacenter {}; copy its tables to a new keyspace",
                      keyspace.name, quorum_size, replicas.size(), local_quorum_size, datacenter);
  }
  return {};
}

Result<> add_operation(Topology& topology, MetadataVersion& /*version*/,
                       const DecommissionNode& change) {
  RETURN_IF_ERROR(check_is_participant(topology, change.node));
  if (std::exchange(topology.nodes[change.node].state, MemberState::leaving) == MemberState::normal)
    return {};
  return make_error(ErrorCode::conflict, "node {} is already joining or leaving", change.node);
}

Result<> add_operation(Topology& topology, MetadataVersion& version, const AlterKeyspace& change) {
  ASSIGN_OR_RETURN(Schema schema, apply_schema_change(*version.schema, change));
  const std::shared_ptr<const Schema> old_schema =
      std::exchange(version.schema, std::make_shared<const Schema>(std::move(schema)));
  const auto old_keyspace = old_schema->find_keyspace(change.keyspace);
  const auto keyspace = version.schema->find_keyspace(change.keyspace);
  if (keyspace->replication.strategy != old_keyspace->replication.strategy ||
      !topology.transition->old_replication.emplace(change.keyspace, old_keyspace->replication)
           .second) {
    return refuse_replication_change(change.keyspace);
  }
  const auto ring = topology.make_ring();
  return check_settings_can_move_data(
      *old_keyspace, *topology.place_replicas(ring, *keyspace)->get_next_placement());
}

Result<> apply_change(Topology& topology, MetadataVersion& version,
                      const ExtendTransition& change) {
  RETURN_IF_ERROR(start_or_extend_transition(topology));
  topology.transition->plan_epoch = topology.epoch;
  RETURN_IF_ERROR(
      std::visit([&](const auto& operation) { return add_operation(topology, version, operation); },
                 change.operation));
  return check_transition_is_safe(topology, *version.schema);
}

}  // namespace

bool has_tables(const Schema& schema) {
  return std::ranges::any_of(schema.keyspaces,
                             [](const auto& entry) { return !entry.second->tables.empty(); });
}

Result<MetadataVersion> apply_topology_change(const MetadataVersion& current,
                                              const TopologyChange& change, MetadataEpoch epoch) {
  if (const std::optional<MetadataEpoch> required_epoch = find_required_topology_epoch(change);
      required_epoch && required_epoch != current.topology->epoch) {
    return make_error(ErrorCode::conflict, "the topology of epoch {} is outdated", *required_epoch);
  }
  const std::shared_ptr<Topology> topology =
      copy_topology(current, epoch, affects_placement(change));
  MetadataVersion version{current.schema, topology};
  RETURN_IF_ERROR(
      std::visit([&](const auto& body) { return apply_change(*topology, version, body); }, change));
  return version;
}

Result<MetadataVersion> apply_schema_change(const MetadataVersion& current,
                                            const SchemaChange& change, MetadataEpoch epoch) {
  ASSIGN_OR_RETURN(Schema schema, apply_schema_change(*current.schema, change));
  record_type_changes(*current.schema, schema);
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

Result<> check_proposal(const MetadataVersion& current, const MetadataVersion& next) {
  for (const auto& [name, keyspace] : current.schema->keyspaces) {
    if (const KeyspaceSchema* altered = next.schema->find_keyspace(name)) {
      RETURN_IF_ERROR(check_class_change(*current.topology, *keyspace, altered->replication));
    }
  }
  if (!current.topology->is_moving_data() || !next.topology->is_moving_data()) return {};
  for (const auto& [name, old_settings] : current.topology->transition->old_replication) {
    const auto keyspace = next.schema->find_keyspace(name);
    if (keyspace == nullptr) continue;
    if (keyspace->replication != current.schema->find_keyspace(name)->replication) {
      return refuse_replication_change(name);
    }
    if (keyspace->tables.empty()) continue;
    RETURN_IF_ERROR(check_departures(*current.topology, *next.topology, *keyspace));
  }
  return {};
}

bool can_admit_nodes(const Topology& topology, bool is_replacement) {
  return !topology.transition || topology.transition->stage == TransitionStage::copy ||
         (is_replacement && topology.is_moving_data());
}

// A further node in the next ring only takes ranges from the others, so their plan stays valid.
Result<MetadataVersion> apply_admission(const MetadataVersion& current,
                                        const std::vector<NodeInfo>& nodes,
                                        const std::vector<NodeId>& replaced, MetadataEpoch epoch) {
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
    RETURN_IF_ERROR(start_or_extend_transition(*topology));
    for (const NodeId id : replaced) RETURN_IF_ERROR(mark_node_dead(*topology, id));
    if (!replaced.empty()) RETURN_IF_ERROR(check_transition_is_safe(*topology, *current.schema));
  }
  return MetadataVersion{current.schema, topology};
}

}  // namespace widecore::cluster
