#include "cluster/metadata_state.h"

#include <algorithm>

#include "base/assert.h"

namespace widecore::cluster {
namespace {

Result<> check_replicas_unchanged(const Topology& topology, const KeyspaceSchema& keyspace,
                                  const ReplicationSettings& new_settings) {
  if (keyspace.tables.empty() || keyspace.replication == new_settings) return {};
  const auto ring = std::make_shared<const TokenRing>(topology.list_ring_nodes());
  if (ReplicaMap(ring, keyspace.replication).has_same_replicas(ReplicaMap(ring, new_settings))) {
    return {};
  }
  return make_error(ErrorCode::invalid_configuration,
                    "the new replication settings of keyspace {} would move the data of its tables "
                    "to other replicas, which is not supported",
                    keyspace.name);
}

void apply_command(MetadataState& state, const SchemaCommand& command) {
  if (command.base_epoch < state.evicted_epoch || state.find_outcome(command.request_id)) return;
  SchemaOutcome outcome{command.request_id, state.epoch};
  if (Result<Schema> schema = state.evaluate_change(command.change)) {
    state.schema = std::make_shared<const Schema>(std::move(*schema));
  } else {
    outcome.error_code = schema.error().code;
    outcome.error_message = std::move(schema.error().message);
  }
  state.outcomes.push_back(std::move(outcome));
  if (state.outcomes.size() > MetadataState::kMaxOutcomeCount) {
    state.evicted_epoch = state.outcomes.front().epoch;
    state.outcomes.pop_front();
  }
}

void apply_command(MetadataState& state, const AdmissionCommand& command) {
  if (command.topology_epoch != state.topology->epoch) return;
  auto topology = std::make_shared<Topology>(*state.topology);
  topology->epoch = state.epoch;
  for (const NodeInfo& node : command.nodes) {
    if (node.id >= state.topology->nodes.size() && state.has_tables()) return;
    topology->nodes.resize(std::max<size_t>(topology->nodes.size(), node.id + 1));
    topology->nodes[node.id] = node;
  }
  state.topology = std::move(topology);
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

Result<> SchemaOutcome::get_result() const {
  if (!error_code) return {};
  return std::unexpected(Error{*error_code, error_message});
}

Result<> MetadataState::apply_entry(const raft::LogEntry& entry) {
  WIDECORE_ASSERT(entry.index == epoch + 1, "entry.index={} epoch={}", entry.index, epoch);
  std::optional<Command> command;
  if (!entry.command.empty()) {
    ASSIGN_OR_RETURN(command, deserialize<Command>(entry.command));
  }
  epoch = entry.index;
  if (entry.configuration) voters = entry.configuration->voters;
  if (command) std::visit([&](const auto& body) { apply_command(*this, body); }, *command);
  return {};
}

const SchemaOutcome* MetadataState::find_outcome(const Uuid& request_id) const {
  const auto outcome = std::ranges::find(outcomes, request_id, &SchemaOutcome::request_id);
  return outcome == outcomes.end() ? nullptr : &*outcome;
}

bool MetadataState::has_tables() const {
  return std::ranges::any_of(schema->keyspaces,
                             [](const auto& entry) { return !entry.second->tables.empty(); });
}

Result<Schema> MetadataState::evaluate_change(const SchemaChange& change) const {
  ASSIGN_OR_RETURN(Schema result, apply_schema_change(*schema, change));
  if (const auto* alteration = std::get_if<AlterKeyspace>(&change)) {
    RETURN_IF_ERROR(
        check_replicas_unchanged(*topology, *schema->find_keyspace(alteration->keyspace),
                                 result.find_keyspace(alteration->keyspace)->replication));
  }
  return result;
}

}  // namespace widecore::cluster
