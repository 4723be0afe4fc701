#include "cluster/schema/schema_barrier.h"

#include <fmt/ranges.h>

#include "cluster/schema/schema_lease.h"
#include "model/features.h"
#include "model/quorum_rule.h"

namespace widecore::cluster {
namespace {

constexpr Duration kMinPollPeriod = 1ms;
constexpr Duration kPollPeriod = 50ms;
constexpr Duration kConfirmationPeriod = 200ms;
// The margin covers clocks that run at different rates.
constexpr Duration kLeaseExpiryDelay = kSchemaLeaseDuration * 6 / 5;
constexpr Duration kQueryTimeout = 500ms;
constexpr Duration kReleaseAttemptTimeout = 5s;
constexpr size_t kQueriedPeerCount = 3;

struct PendingSchemaChangesResponse {
  uint64_t change_count = 0;  // Of the responder's schema.
  PendingSchemaChanges pending_changes;
  WIDECORE_FIELDS(change_count, pending_changes)
};

// To any member.
struct PendingSchemaChangesRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(40);
  using Response = PendingSchemaChangesResponse;

  WIDECORE_FIELDS()
};

// Requests may be waiting, so the period starts short.
Task<> sleep_before_next_poll(MonotonicTime start_time) {
  const Duration elapsed_time = get_monotonic_time() - start_time;
  co_await sleep_for(std::clamp(elapsed_time / 8, kMinPollPeriod, kPollPeriod));
}

// Whether `change` only sets table options on which no request depends.
bool sets_only_passive_options(const SchemaChange& change) {
  const auto* table = std::get_if<AlterTable>(&change);
  return table != nullptr && table->added_columns.empty() && table->dropped_columns.empty() &&
         table->renamed_columns.empty() && !table->options.contains("default_time_to_live") &&
         !table->options.contains("read_repair");
}

// Returns what all replicas must save before `change` succeeds, if it sets the names, keys or
// default TTL with which writes are evaluated. `pending` and `version` are from after `change`. A
// repetition changes nothing, so the earlier pending changes of its tables count too.
std::optional<PendingSchemaChange> find_write_redefinition(const SchemaChange& change,
                                                           const PendingSchemaChanges& pending,
                                                           const MetadataVersion& version) {
  const KeyspaceSchema* keyspace = nullptr;
  if (const auto* table = std::get_if<AlterTable>(&change);
      table &&
      (!table->renamed_columns.empty() || table->options.contains("default_time_to_live"))) {
    keyspace = version.schema->find_keyspace(table->target.keyspace);
  } else if (const auto* type = std::get_if<AlterType>(&change);
             type && !type->renamed_fields.empty()) {
    keyspace = version.schema->find_keyspace(type->target.keyspace);
  } else if (const auto* stage = std::get_if<SetLegacyKeyStage>(&change)) {
    keyspace = version.schema->find_keyspace(stage->target.keyspace);
  }
  if (keyspace == nullptr) return std::nullopt;
  PendingSchemaChange redefinition;
  for (const PendingSchemaChange& pending_change : pending.list_changes(change, *version.schema)) {
    redefinition.change_count = std::max(redefinition.change_count, pending_change.change_count);
  }
  if (redefinition.change_count == 0) return std::nullopt;
  add_keyspace_placements(redefinition, *version.topology, *keyspace);
  return redefinition;
}

std::string format_replica(const NodeInfo& node) {
  return format_socket_address(node.address) +
         (node.state == MemberState::removing ? " (until its removal or replacement ends)" : "");
}

std::string format_addresses(const Topology& topology, std::span<const NodeId> ids) {
  std::vector<std::string> addresses;
  for (const NodeId id : ids) addresses.push_back(format_replica(topology.nodes[id]));
  return fmt::format("{}", fmt::join(addresses, ", "));
}

// Includes nodes that are being removed, because a cancellation makes them replicas again.
std::vector<NodeId> select_members(const Topology& topology,
                                   const std::function<bool(NodeId)>& is_selected) {
  std::vector<NodeId> ids;
  for (const NodeInfo& node : topology.nodes) {
    if (node.state != MemberState::removed && is_selected(node.id)) ids.push_back(node.id);
  }
  return ids;
}

// Before Feature::outdated_alias_columns, a column could return to the read table while its other
// tables had the dropped values. Only the read table has evidence of that, so a switch checks all
// tables that remain.
Result<> check_outdated_columns(const MetadataState& state, const AlterAlias& change) {
  const TableSchema& alias =
      *state.schema->keyspaces.at(change.target.keyspace)->aliases.at(change.target.name);
  if (change.tables[0].name == alias.target_tables[0]) return {};
  const MetadataEpoch epoch_limit =
      is_feature_enabled(*state.schema, Feature::outdated_alias_columns)
          ? state.outdated_columns_epoch
          : state.epoch + 1;
  for (const std::string& name : std::span(alias.target_tables).subspan(1)) {
    if (std::ranges::count(change.tables, name, &QualifiedName::name) == 0) continue;
    const ColumnSchema* column =
        state.creations.find_possibly_outdated_column(alias, name, epoch_limit);
    if (column == nullptr) continue;
    return make_error(ErrorCode::invalid_argument,
                      "alias {0}.{1} cannot switch: table {2} got the column {3} before the "
                      "upgrade to 0.5.0, and has lost an older column of unknown name at some "
                      "time, so table {4} may have dropped values in {3}; remove {4} from the "
                      "alias, TRUNCATE it, add it, and load it again",
                      alias.keyspace, alias.name, alias.target_tables[0], column->name, name);
  }
  return {};
}

}  // namespace

std::vector<NodeId> find_quorum_among(const std::vector<NodeId>& candidates,
                                      const ReplicaMap& placement, const Topology& topology) {
  const bool has_datacenters =
      placement.get_settings().strategy == ReplicationStrategy::network_topology;
  const auto is_same_group = [&](NodeId left, NodeId right) {
    return !has_datacenters || topology.nodes[left].datacenter == topology.nodes[right].datacenter;
  };
  for (size_t index = 0; index < placement.get_ring().get_tokens().size(); ++index) {
    const std::span<const NodeId> replicas = placement.get_range_replicas(index);
    for (const NodeId first : replicas) {
      if (!std::ranges::binary_search(candidates, first)) continue;
      std::vector<NodeId> members;
      size_t replica_count = 0;
      for (const NodeId id : replicas) {
        if (!is_same_group(first, id)) continue;
        ++replica_count;
        if (std::ranges::binary_search(candidates, id)) members.push_back(id);
      }
      if (is_quorum(members.size(), replica_count)) return members;
    }
  }
  return {};
}

void SchemaBarrier::start() {
  transport_.register_call_handler<PendingSchemaChangesRequest>(
      [this](rpc::Endpoint,
             PendingSchemaChangesRequest) -> Task<Result<PendingSchemaChangesResponse>> {
        co_return PendingSchemaChangesResponse{replica_.get_state().schema->change_count,
                                               replica_.get_pending_changes()};
      });
  spawn(SchedulingClass::system, run_confirmation_loop());
}

Task<> SchemaBarrier::run_confirmation_loop() {
  const PendingSchemaChanges& pending = replica_.get_pending_changes();
  while (true) {
    const MetadataEpoch epoch = replica_.get_epoch();
    replica_.update_pending_changes([&](PendingSchemaChanges& pending_changes) {
      pending_changes.erase_confirmed(failure_detector_.get_min_change_count());
    });
    const std::vector<PendingSchemaChange> redefinitions = pending.list_redefinitions();
    for (const PendingSchemaChange& redefinition : redefinitions)
      spawn(try_release_tables(redefinition));
    if (pending.unexamined_change_count != 0 || !redefinitions.empty()) {
      spawn(fetch_peer_changes());
    }
    const MonotonicTime deadline = pending == PendingSchemaChanges()
                                       ? kNoDeadline
                                       : get_monotonic_time() + kConfirmationPeriod;
    static_cast<void>(co_await replica_.wait_until_applied(epoch + 1, deadline));
  }
}

Task<> SchemaBarrier::try_release_tables(PendingSchemaChange redefinition) {
  if (std::ranges::count(awaited_redefinitions_, redefinition) != 0) co_return;
  awaited_redefinitions_.push_back(redefinition);
  if (co_await wait_for_pending_change(redefinition,
                                       get_monotonic_time() + kReleaseAttemptTimeout)) {
    replica_.update_pending_changes([&](PendingSchemaChanges& pending_changes) {
      pending_changes.release_tables(redefinition);
    });
  }
  std::erase(awaited_redefinitions_, redefinition);
}

Task<> SchemaBarrier::fetch_peer_changes() {
  const auto query_node = [this](rpc::Endpoint endpoint) -> Task<> {
    const Result<PendingSchemaChangesResponse> peer =
        co_await transport_.call(endpoint, PendingSchemaChangesRequest(), kQueryTimeout);
    if (!peer) co_return;
    replica_.update_pending_changes([&](PendingSchemaChanges& pending_changes) {
      pending_changes.merge_peer_changes(peer->pending_changes, peer->change_count);
    });
  };
  const std::shared_ptr<const Topology> topology = replica_.get_state().topology;
  std::vector<NodeId> peers = select_members(*topology, [&](NodeId id) {
    return topology->nodes[id].is_participant() && failure_detector_.is_node_up(id) &&
           !transport_.is_local(topology->nodes[id].get_endpoint());
  });
  std::ranges::shuffle(peers, get_random());
  WaitGroup queries;
  for (const NodeId id : peers | std::views::take(kQueriedPeerCount)) {
    queries.spawn(query_node(topology->nodes[id].get_endpoint()));
  }
  co_await queries.wait();
}

Task<Result<>> SchemaBarrier::check_change(const SchemaChange& change) {
  if (replica_.get_pending_changes().unexamined_change_count != 0) co_await fetch_peer_changes();
  const MetadataState& state = replica_.get_state();
  const Result<MetadataVersion> version = state.evaluate_change(change, state.epoch + 1);
  if (!version) co_return Result<>();
  if (const auto* alteration = std::get_if<AlterAlias>(&change)) {
    CO_RETURN_IF_ERROR(check_outdated_columns(state, *alteration));
    co_return co_await wait_for_previous_alias_change(change, *version->schema);
  }
  // A table is also blocked for the placements of its earlier pending changes.
  PendingSchemaChanges pending = replica_.get_pending_changes();
  pending.record_changes({state.schema, state.topology}, *version->schema);
  for (const PendingSchemaChange& drop :
       replica_.get_pending_changes().list_drops_of_created_names(change, *state.schema)) {
    CO_RETURN_IF_ERROR(co_await check_drop_is_saved(drop));
  }
  if (const auto redefinition = find_write_redefinition(change, pending, *version)) {
    const std::string replicas = co_await format_replicas(*redefinition, [&](NodeId id) {
      return !failure_detector_.is_node_up(id) &&
             !failure_detector_.has_schema(id, redefinition->change_count);
    });
    if (!replicas.empty()) {
      co_return make_error(ErrorCode::unavailable,
                           "RENAME and default_time_to_live need all replicas, but these are "
                           "down: {}; start or remove them",
                           replicas);
    }
  }
  for (const PendingSchemaChange& redefinition : pending.list_redefinitions()) {
    if (redefinition.change_count != version->schema->change_count) continue;
    CO_RETURN_IF_ERROR(co_await check_quorums_are_up(redefinition));
  }
  co_return Result<>();
}

// Only consecutive definitions of an alias are sure to write the table that the other reads, so at
// most two may be in use. A change that is committed during the wait is concurrent with `change`,
// which is then checked again.
Task<Result<>> SchemaBarrier::wait_for_previous_alias_change(const SchemaChange& change,
                                                             const Schema& new_schema) {
  const Result<> status =
      co_await wait_for_pending_changes(change, get_monotonic_time() + kQueryTimeout);
  if (!status) {
    co_return make_error(ErrorCode::not_ready,
                         "the statement was not applied, because the previous change of the alias "
                         "is unfinished: {}",
                         status.error().message);
  }
  const std::string& keyspace = std::get<AlterAlias>(change).target.keyspace;
  PendingSchemaChange next_change{new_schema.change_count};
  add_keyspace_placements(next_change, replica_.get_topology(),
                          *new_schema.find_keyspace(keyspace));
  co_return co_await check_quorums_are_up(next_change);
}

// The failure detector needs seconds, and a quorum that has failed meanwhile would leave the tables
// blocked.
Task<Result<>> SchemaBarrier::check_quorums_are_up(const PendingSchemaChange& redefinition) {
  const std::set<NodeId> unreachable_nodes = co_await list_unreachable_nodes();
  if (unreachable_nodes.empty()) co_return Result<>();
  const Placements placements = co_await compute_placements(redefinition);
  const std::vector<NodeId> quorum = co_await find_outdated_quorum(
      placements, [&](NodeId id) { return !unreachable_nodes.contains(id); });
  if (quorum.empty()) co_return Result<>();
  const bool may_be_slow = std::ranges::any_of(quorum, [&](NodeId id) {
    return unreachable_nodes.contains(id) && failure_detector_.is_node_up(id);
  });
  co_return make_error(may_be_slow ? ErrorCode::not_ready : ErrorCode::unavailable,
                       "the change needs a replica in every quorum, but these replicas form one "
                       "and are unreachable: {}; start or remove them",
                       format_addresses(*placements.topology, quorum));
}

Task<std::set<NodeId>> SchemaBarrier::list_unreachable_nodes() {
  std::set<NodeId> ids;
  const auto query_node = [&](NodeId id, rpc::Endpoint endpoint) -> Task<> {
    const Result<uint16_t> level =
        co_await transport_.call(endpoint, FeatureLevelRequest(), kQueryTimeout);
    if (level) co_return;
    const ErrorCode code = level.error().code;
    if (code == ErrorCode::timeout || code == ErrorCode::connection_failed) ids.insert(id);
  };
  const std::shared_ptr<const Topology> topology = replica_.get_state().topology;
  WaitGroup queries;
  for (const NodeInfo& node : topology->nodes) {
    if (node.state == MemberState::removed) continue;
    if (failure_detector_.is_node_up(node.id)) {
      queries.spawn(query_node(node.id, node.get_endpoint()));
    } else {
      ids.insert(node.id);
    }
    co_await yield_if_needed();
  }
  co_await queries.wait();
  co_return ids;
}

Task<Result<>> SchemaBarrier::check_drop_is_saved(const PendingSchemaChange& drop) {
  for (const bool is_up : {false, true}) {
    const std::string replicas = co_await format_replicas(drop, [&](NodeId id) {
      return failure_detector_.is_node_up(id) == is_up &&
             !failure_detector_.has_schema(id, drop.change_count);
    });
    if (replicas.empty()) continue;
    co_return make_error(is_up ? ErrorCode::not_ready : ErrorCode::unavailable,
                         "a dropped name can be created again only when all of its replicas have "
                         "saved the DROP, but these may not have: {}; {}, or use another name",
                         replicas, is_up ? "check their disks" : "start or remove them");
  }
  co_return Result<>();
}

Task<Result<>> SchemaBarrier::wait_for_pending_changes(const SchemaChange& change,
                                                       MonotonicTime deadline) {
  if (sets_only_passive_options(change)) co_return Result<>();
  for (const PendingSchemaChange& pending_change :
       replica_.get_pending_changes().list_changes(change, *replica_.get_state().schema)) {
    CO_RETURN_IF_ERROR(co_await wait_for_pending_change(pending_change, deadline));
  }
  const MetadataState& state = replica_.get_state();
  if (const auto redefinition = find_write_redefinition(change, replica_.get_pending_changes(),
                                                        {state.schema, state.topology})) {
    co_return co_await wait_for_all_replicas(*redefinition, "schema change", deadline);
  }
  co_return Result<>();
}

// While ranges move, every request needs a quorum of the current placement, so the next one needs
// no check. It becomes current only after all nodes have passed the barrier of the handover.
Task<Result<>> SchemaBarrier::wait_for_pending_change(const PendingSchemaChange& pending_change,
                                                      MonotonicTime deadline) {
  const MonotonicTime start_time = get_monotonic_time();
  // No coordinator lacks the pending change then.
  const auto is_on_all_nodes = [&] {
    return failure_detector_.get_min_change_count() >= pending_change.change_count;
  };
  Placements placements;
  while (!is_on_all_nodes()) {
    if (placements.topology != replica_.get_state().topology) {
      placements = co_await compute_placements(pending_change);
    }
    const std::vector<NodeId> quorum = co_await find_outdated_quorum(placements, [&](NodeId id) {
      return failure_detector_.has_schema(id, pending_change.change_count);
    });
    if (quorum.empty()) break;
    if (get_monotonic_time() >= deadline) {
      co_return std::unexpected(describe_timeout(quorum));
    }
    co_await sleep_before_next_poll(start_time);
  }
  // A node that lacks the pending change can no longer renew its lease.
  const MonotonicTime expiry_time = get_monotonic_time() + kLeaseExpiryDelay;
  while (!is_on_all_nodes() && get_monotonic_time() < expiry_time) {
    co_await sleep_for(kMinPollPeriod);
  }
  co_return Result<>();
}

Task<Result<>> SchemaBarrier::check_replicas_are_up(const QualifiedName& table) {
  const std::optional<PendingSchemaChange> truncation = describe_truncation(table);
  if (!truncation) co_return Result<>();
  const std::string replicas = co_await format_replicas(
      *truncation, [&](NodeId id) { return !failure_detector_.is_node_up(id); });
  if (replicas.empty()) co_return Result<>();
  co_return make_error(ErrorCode::unavailable,
                       "TRUNCATE needs all replicas of {}.{}, but these are down: {}; start or "
                       "remove them, or drop and create the table",
                       table.keyspace, table.name, replicas);
}

Task<Result<>> SchemaBarrier::wait_for_all_replicas(const QualifiedName& table,
                                                    MonotonicTime deadline) {
  const std::optional<PendingSchemaChange> truncation = describe_truncation(table);
  if (!truncation) co_return Result<>();
  co_return co_await wait_for_all_replicas(*truncation, "TRUNCATE", deadline);
}

Task<Result<>> SchemaBarrier::wait_for_all_replicas(PendingSchemaChange pending_change,
                                                    std::string_view change_name,
                                                    MonotonicTime deadline) {
  const std::string replicas = co_await wait_for_confirmations(std::move(pending_change), deadline);
  if (replicas.empty()) co_return Result<>();
  co_return make_error(ErrorCode::timeout,
                       "a {} is committed, but these replicas have not confirmed it: {}; "
                       "they apply it when they return",
                       change_name, replicas);
}

Task<Result<>> SchemaBarrier::wait_for_revocation(uint64_t change_count, MonotonicTime deadline) {
  const std::string members = co_await wait_for_confirmations({change_count}, deadline);
  if (members.empty()) co_return Result<>();
  co_return make_error(
      ErrorCode::timeout,
      "the revocation is committed, but these nodes have not confirmed it, and may "
      "still serve the role: {}; the others enforce it; repeat the statement when "
      "they are up or removed",
      members);
}

Task<std::string> SchemaBarrier::wait_for_confirmations(PendingSchemaChange pending_change,
                                                        MonotonicTime deadline) {
  const MonotonicTime start_time = get_monotonic_time();
  while (true) {
    std::string replicas = co_await format_replicas(pending_change, [&](NodeId id) {
      return !failure_detector_.has_schema(id, pending_change.change_count);
    });
    if (replicas.empty() || get_monotonic_time() >= deadline) co_return replicas;
    co_await sleep_before_next_poll(start_time);
  }
}

Task<SchemaBarrier::Placements> SchemaBarrier::compute_placements(
    const PendingSchemaChange& pending_change) const {
  Placements placements{replica_.get_state().topology};
  const auto ring = placements.topology->make_ring();
  for (const ReplicationSettings& settings : pending_change.placements) {
    co_await yield_if_needed();
    placements.replica_maps.push_back(
        placements.topology->place_replicas(ring, {.replication = settings}));
  }
  co_return placements;
}

std::optional<PendingSchemaChange> SchemaBarrier::describe_truncation(
    const QualifiedName& table) const {
  const Schema& schema = *replica_.get_state().schema;
  if (!schema.find_table(table.keyspace, table.name)) return std::nullopt;
  PendingSchemaChange pending_change{schema.change_count};
  add_keyspace_placements(pending_change, replica_.get_topology(),
                          *schema.find_keyspace(table.keyspace));
  return pending_change;
}

Task<std::string> SchemaBarrier::format_replicas(const PendingSchemaChange& pending_change,
                                                 NodePredicate is_selected) {
  std::vector<NodeId> ids = select_members(replica_.get_topology(), is_selected);
  if (!ids.empty() && !pending_change.placements.empty()) {
    const Placements placements = co_await compute_placements(pending_change);
    std::vector<uint8_t> is_replica(placements.topology->nodes.size());
    for (const auto& placement : placements.replica_maps) {
      for (size_t index = 0; index < placement->get_ring().get_tokens().size(); ++index) {
        for (const NodeId id : placement->get_range_replicas(index)) is_replica[id] = 1;
      }
    }
    std::erase_if(ids, [&](NodeId id) { return is_replica[id] == 0; });
  }
  co_return format_addresses(replica_.get_topology(), ids);
}

Task<std::vector<NodeId>> SchemaBarrier::find_outdated_quorum(const Placements& placements,
                                                              NodePredicate has_change) {
  std::vector<NodeId> outdated_nodes =
      select_members(*placements.topology, std::not_fn(has_change));
  if (placements.replica_maps.empty()) co_return outdated_nodes;
  for (const auto& placement : placements.replica_maps) {
    co_await yield_if_needed();
    std::vector<NodeId> quorum =
        find_quorum_among(outdated_nodes, *placement, *placements.topology);
    if (!quorum.empty()) co_return quorum;
  }
  co_return std::vector<NodeId>();
}

Error SchemaBarrier::describe_timeout(std::span<const NodeId> quorum) const {
  return {ErrorCode::timeout,
          fmt::format("a schema change is committed, but these replicas have not confirmed it, "
                      "and form a quorum that could still use the old definition: {}; repeat the "
                      "statement when they are up and "
                      "have free disk space",
                      format_addresses(replica_.get_topology(), quorum))};
}

}  // namespace widecore::cluster
