#include "cluster/metadata_log/metadata_state.h"

#include <algorithm>

#include "base/assert.h"
#include "base/checksum.h"
#include "model/alias.h"
#include "model/features.h"

namespace widecore::cluster {
namespace {

Result<MetadataVersion> evaluate_command(const MetadataState& state,
                                         const ChangeCommand<TopologyChange>& command,
                                         ChangeOutcome& /*outcome*/) {
  return state.evaluate_change(command.change, state.epoch);
}

// From Feature::role_outcomes on, the outcome of a revocation names its role as a target without a
// keyspace, and a command that the network has delayed past it is checked again.
bool has_concurrent_revocation(const MetadataState& state, const std::string& role,
                               MetadataEpoch base_epoch) {
  return std::ranges::any_of(state.outcomes, [&](const ChangeOutcome& other) {
    return other.epoch > base_epoch && other.target && other.target->keyspace.empty() &&
           other.target->name == role;
  });
}

// The network may have delayed `command` until its client repeated the statement and wrote data. A
// proposer that is still waiting checks the statement again.
Result<MetadataVersion> evaluate_command(const MetadataState& state, const SchemaCommand& command,
                                         ChangeOutcome& outcome) {
  Result<MetadataVersion> version = state.evaluate_change(command.change, state.epoch);
  if (!version || !is_feature_enabled(*state.schema, Feature::outcome_targets)) return version;
  for (const ChangeOutcome& other : state.outcomes) {
    if (other.epoch > command.base_epoch && other.is_discarded_by(command.change)) {
      return make_error(
          ErrorCode::not_ready,
          "the statement was not applied, because of concurrent changes of its target");
    }
  }
  outcome.target = find_change_target(command.change);
  if (const auto* change = std::get_if<RoleChange>(&command.change);
      change != nullptr && is_feature_enabled(*state.schema, Feature::role_outcomes)) {
    if (change->kind != RoleChange::Kind::revoke &&
        has_concurrent_revocation(state, change->role, command.base_epoch)) {
      return make_error(ErrorCode::not_ready,
                        "the statement was not applied, because of concurrent changes of role {}",
                        change->role);
    }
    if (is_revocation(*change)) outcome.target = QualifiedName{"", change->role};
  }
  outcome.client_timestamp = command.client_timestamp;
  return version;
}

template <typename Change>
void apply_command(MetadataState& state, const ChangeCommand<Change>& command) {
  if (command.base_epoch < state.evicted_epoch || state.find_outcome(command.request_id)) return;
  ChangeOutcome outcome{command.request_id, state.epoch};
  if (Result<MetadataVersion> version = evaluate_command(state, command, outcome)) {
    if constexpr (std::is_same_v<Change, SchemaChange>) {
      state.creations.record_change(*state.schema, command.change,
                                    {state.epoch, command.client_timestamp});
    }
    state.schema = std::move(version->schema);
    state.topology = std::move(version->topology);
  } else {
    if constexpr (std::is_same_v<Change, SchemaChange>) {
      if (version.error().code == ErrorCode::not_found && discards_data(command.change)) {
        state.creations.record_statement(command.change, command.client_timestamp);
      }
    }
    outcome.error_code = version.error().code;
    outcome.error_message = std::move(version.error().message);
  }
  if constexpr (std::is_same_v<Change, SchemaChange>) {
    if (!outcome.error_code || outcome.error_code == ErrorCode::not_found) {
      if (const auto* change = std::get_if<RoleChange>(&command.change)) {
        state.discards.record_revocation(*change, command.connection_id, state.epoch,
                                         command.client_timestamp);
        if (!outcome.error_code && command.client_timestamp)
          state.discards.record_grant(*change, *command.client_timestamp);
      } else if (needs_statement_order(command.change)) {
        state.discards.record_statement(command.change, command.connection_id, state.epoch,
                                        command.client_timestamp);
      }
    }
  }
  state.outcomes.push_back(std::move(outcome));
  if (state.outcomes.size() > MetadataState::kMaxOutcomeCount) {
    state.evicted_epoch = state.outcomes.front().epoch;
    state.outcomes.pop_front();
  }
}

void apply_command(MetadataState& state, const AdmissionCommand& command) {
  if (command.type_history_change_count == state.schema->change_count) {
    auto schema = std::make_shared<Schema>(*state.schema);
    schema->type_history = std::make_shared<TypeHistory>();
    state.schema = std::move(schema);
  }
  if (const auto& confirmed = command.confirmed_feature_level;
      confirmed && confirmed->first == state.topology->epoch &&
      confirmed->second > state.schema->feature_level) {
    auto schema = std::make_shared<Schema>(*state.schema);
    schema->feature_level = confirmed->second;
    if (is_feature_enabled(*schema, Feature::timestamp_floors) &&
        !is_feature_enabled(*state.schema, Feature::timestamp_floors)) {
      auto floors = std::make_shared<TimestampFloors>();
      floors->start_estimation(
          {.table_id_limit = schema->next_table_id,
           .has_former_horizons = is_feature_enabled(*state.schema, Feature::first_write_times)});
      schema->timestamp_floors = std::move(floors);
    }
    if (is_feature_enabled(*schema, Feature::outdated_alias_columns) &&
        !is_feature_enabled(*state.schema, Feature::outdated_alias_columns)) {
      mark_earlier_dropped_columns(*schema);
      state.outdated_columns_epoch = state.epoch;
    }
    if (is_feature_enabled(*schema, Feature::log_history) && state.history.segments.empty()) {
      state.start_history();
    }
    state.schema = std::move(schema);
  }
  if (command.topology_epoch != state.topology->epoch) return;
  const Result<MetadataVersion> version = apply_admission(
      {state.schema, state.topology}, command.nodes, command.replaced_nodes, state.epoch);
  if (version) state.topology = version->topology;
}

void apply_command(MetadataState& state, const IncarnationCommand& command) {
  const NodeInfo* node = state.topology->find_node_by_incarnation(command.old_incarnation);
  if (node == nullptr || node->id != command.node) return;
  auto topology = std::make_shared<Topology>(*state.topology);
  topology->epoch = state.epoch;
  topology->nodes[command.node].incarnation = command.new_incarnation;
  state.topology = std::move(topology);
}

}  // namespace

Result<> ChangeOutcome::get_result() const {
  if (!error_code) return {};
  return std::unexpected(Error{*error_code, error_message});
}

bool ChangeOutcome::is_discarded_by(const SchemaChange& change) const {
  if (!target || !discards_data(change)) return false;
  const QualifiedName discarded = find_change_target(change).value();
  return discarded.keyspace == target->keyspace &&
         (discarded.name.empty() || discarded.name == target->name);
}

Result<> MetadataState::apply_entry(const raft::LogEntry& entry) {
  WIDECORE_ASSERT(entry.index == get_next_index(), "entry.index={} epoch={}", entry.index, epoch);
  std::optional<Command> command;
  if (!entry.command.empty()) {
    ASSIGN_OR_RETURN(command, deserialize<Command>(entry.command));
  }
  epoch = MetadataEpoch(entry.index);
  // An empty entry has the same effect whichever leader wrote it.
  const uint64_t nonce = command || entry.configuration ? entry.leader_nonce : 0;
  if (!history.segments.empty()) {
    history.epoch = epoch;
    if (nonce != leader_nonce) history.start_segment(epoch, nonce);
  }
  leader_nonce = nonce;
  if (entry.configuration) voters = entry.configuration->voters;
  if (command) {
    std::visit([&](const auto& body) { apply_command(*this, body); }, *command);
  }
  return {};
}

void MetadataState::start_history() {
  uint64_t hash = leader_nonce;
  for (const auto& [keyspace_name, keyspace] : schema->keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      hash = compute_hash(serialize(std::tie(hash, keyspace_name, name, table->table_id)));
    }
  }
  history.start_segment(epoch, hash);
}

std::set<NodeId> MetadataState::list_voter_nodes() const {
  std::set<NodeId> ids;
  for (const raft::ServerId voter : voters) {
    if (const NodeInfo* node = topology->find_node_by_incarnation(voter)) ids.insert(node->id);
  }
  return ids;
}

const ChangeOutcome* MetadataState::find_outcome(const Uuid& request_id) const {
  const auto outcome = std::ranges::find(outcomes, request_id, &ChangeOutcome::request_id);
  return outcome == outcomes.end() ? nullptr : &*outcome;
}

Result<MetadataVersion> MetadataState::evaluate_change(const SchemaChange& change,
                                                       MetadataEpoch entry_epoch) const {
  return apply_schema_change(MetadataVersion{schema, topology}, change, entry_epoch);
}

Result<MetadataVersion> MetadataState::evaluate_change(const TopologyChange& change,
                                                       MetadataEpoch entry_epoch) const {
  return apply_topology_change({schema, topology}, change, entry_epoch);
}

}  // namespace widecore::cluster
