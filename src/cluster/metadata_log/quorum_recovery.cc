#include "cluster/metadata_log/quorum_recovery.h"

#include "base/assert.h"
#include "base/logging.h"
#include "model/alias.h"
#include "model/features.h"
#include "runtime/unix_time.h"

namespace widecore::cluster {
namespace {

// A lost node that returns after at most this many elections, and no change, has not diverged.
constexpr int kEmptyEntryCount = 1000;
constexpr uint64_t kMinSkippedTableIdCount = 1'000'000;
// Column ids index arrays, so fewer are skipped.
constexpr ColumnId kSkippedColumnIdCount = 1024;

struct SurvivingState {
  raft::PersistentState newest_log;
  raft::Term max_term = 0;
};

Task<Result<>> pause_member(const NodeInfo& node, bool is_lost, NodeId requester,
                            Transport& transport, MetadataReplica& replica,
                            SurvivingState& survivors) {
  Result<RaftPauseResponse> response = co_await transport.call(
      node.get_endpoint(), RaftPauseRequest{requester}, RaftDriver::kRequestTimeout);
  if (!response) {
    const Error& error = response.error();
    if (error.code == ErrorCode::conflict) co_return std::unexpected(error);
    if (is_lost) co_return Result<>();
    if (error.code == ErrorCode::not_ready) {
      co_return make_error(ErrorCode::unavailable,
                           "host id {} is not ready for a recovery; upgrade it if it runs an "
                           "earlier release, or retry if it is starting: {}",
                           format_uuid(node.host_id), error.message);
    }
    co_return make_error(ErrorCode::unavailable,
                         "host id {} does not answer; start it, or name it as a lost node: {}",
                         format_uuid(node.host_id), error.message);
  }
  survivors.max_term = std::max(survivors.max_term, response->state.term);
  if (response->state.get_log_end() > survivors.newest_log.get_log_end()) {
    survivors.newest_log = std::move(response->state);
  }
  co_return co_await replica.fetch_epoch(node.get_endpoint(), response->epoch);
}

// The stores may have rows of tables, and cells of columns, that only the lost log had, and
// clients may have statement ids for them.
std::shared_ptr<const Schema> skip_lost_ids(const Schema& old_schema) {
  auto schema = std::make_shared<Schema>(old_schema);
  // The random part separates two recoveries from one state.
  schema->next_table_id +=
      kMinSkippedTableIdCount + get_random().draw_below(kMinSkippedTableIdCount);
  if (schema->type_history != nullptr && is_feature_enabled(*schema, Feature::recovery_nonces)) {
    auto history = std::make_shared<TypeHistory>(*schema->type_history);
    history->recovery_nonce = get_random()() | 1;
    schema->type_history = std::move(history);
  }
  // A lost entry may have released a hold, whose records are then gone.
  schema->backup_holds.clear();
  if (!has_tables(*schema)) return schema;
  ++schema->change_count;
  schema->version = generate_uuid(get_random());
  for (auto& [keyspace_name, keyspace] : schema->keyspaces) {
    auto new_keyspace = std::make_shared<KeyspaceSchema>(*keyspace);
    for (auto& [name, table] : new_keyspace->tables) {
      if (name == kBatchLogTableName) continue;
      auto new_table = std::make_shared<TableSchema>(*table);
      new_table->next_column_id += kSkippedColumnIdCount;
      new_table->version = schema->change_count;
      table = std::move(new_table);
    }
    const Result<> status = refresh_aliases(*new_keyspace);
    WIDECORE_ASSERT(status, "{}", status.error().message);
    keyspace = std::move(new_keyspace);
  }
  return schema;
}

// Returns the id below which the columns of `table` are older than a call of skip_lost_ids().
ColumnId find_last_skipped_id(const TableSchema& table) {
  std::set<ColumnId> ids = {table.next_column_id};
  for (const ColumnSchema& column : table.columns) ids.insert(column.id);
  ColumnId skipped_id = 0;
  ColumnId expected_id = 0;
  for (const ColumnId id : ids) {
    if (id - expected_id >= kSkippedColumnIdCount) skipped_id = id - 1;
    expected_id = id + 1;
  }
  return skipped_id;
}

// The lost voters may have committed any entry of the newest log, or an empty one in its place.
Result<RaftRecord> make_successor_record(MetadataState state, const SurvivingState& survivors,
                                         NodeId local_node_id) {
  const raft::PersistentState& log = survivors.newest_log;
  std::set<raft::ServerId> old_ids(state.voters.begin(), state.voters.end());
  if (MetadataEpoch(log.snapshot.index) > state.epoch) {
    ASSIGN_OR_RETURN(state, deserialize<MetadataState>(log.snapshot.data));
  }
  rpc::LogHistory::Recovery recovery;
  for (const raft::LogEntry& entry : log.entries) {
    if (entry.index != state.get_next_index()) continue;
    if (!state.history.segments.empty()) {
      MetadataState overwritten = state;
      RETURN_IF_ERROR(overwritten.apply_entry({entry.index, entry.term}));
      recovery.prefix_hashes.push_back(overwritten.history.segments.back().hash);
    }
    RETURN_IF_ERROR(state.apply_entry(entry));
  }
  old_ids.insert(state.voters.begin(), state.voters.end());

  RaftRecord record = generate_raft_record();
  const raft::Configuration configuration{.voters = {record.incarnation}};
  const raft::Term term = survivors.max_term + 1;
  const uint64_t leader_nonce = get_random()();
  for (int count = 0; count < kEmptyEntryCount; ++count) {
    RETURN_IF_ERROR(state.apply_entry({state.get_next_index(), term}));
  }
  state.schema = skip_lost_ids(*state.schema);
  const std::shared_ptr<const Topology> topology = state.topology;
  for (const NodeInfo& node : topology->nodes) {
    const bool is_local = node.id == local_node_id;
    if (!is_local && !old_ids.contains(node.incarnation)) continue;
    // A node that finds an unknown id for itself discards its Raft state, and registers another.
    const IncarnationCommand command{
        node.id, node.incarnation,
        is_local ? record.incarnation : generate_raft_record().incarnation};
    RETURN_IF_ERROR(state.apply_entry(
        {state.get_next_index(), term, encode_command(command), configuration, leader_nonce}));
  }
  if (is_feature_enabled(*state.schema, Feature::recovery_history)) {
    recovery.epoch = state.epoch;
    state.history.recoveries.push_back(std::move(recovery));
  }
  record.state = {.term = term,
                  .snapshot = {state.epoch.get_value(), term, configuration,
                               std::string(serialize(state).view())}};
  return record;
}

}  // namespace

Result<> check_no_lost_field_is_reused(const MetadataState& state, const SchemaChange& change) {
  const auto* alteration = std::get_if<AlterType>(&change);
  // Each recovery skips table ids, including one that LogHistory::recoveries does not record.
  if (alteration == nullptr || state.schema->next_table_id < TableId(kMinSkippedTableIdCount)) {
    return {};
  }
  const auto& [keyspace_name, type_name] = alteration->target;
  const auto keyspace = state.schema->find_keyspace(keyspace_name);
  if (keyspace == nullptr || !keyspace->user_types.contains(type_name)) return {};
  const auto is_present = [&](const ColumnDefinition& field) {
    return keyspace->user_types.at(type_name).find_field(field.name).has_value();
  };
  if (std::ranges::all_of(alteration->added_fields, is_present)) return {};
  for (const auto& [table_name, table] : keyspace->tables) {
    const ColumnId skipped_id = find_last_skipped_id(*table);
    for (const ColumnSchema& column : table->columns) {
      // A lost field of any user type in the column may have had the altered type.
      if (column.id >= skipped_id || !column.type.contains_kind(TypeKind::user_type)) continue;
      return make_error(
          ErrorCode::invalid_argument,
          "recover-metadata-quorum may have lost an added field of type {}, whose values in column "
          "{}.{} the new field would return; if none was lost, or this statement repeats the first "
          "lost one, send it to a node with the setting allow_fields_after_recovery",
          type_name, table_name, column.name);
    }
  }
  return {};
}

Task<Result<>> replace_raft_group(std::set<NodeId> lost_nodes, Transport& transport,
                                  RaftDriver& raft, MetadataReplica& replica) {
  const MonotonicTime deadline = get_monotonic_time() + RaftDriver::kPauseDuration;
  const NodeId local_node_id = raft.get_local_node_id();
  SurvivingState survivors;
  // The metadata of a member may name further ones.
  for (size_t id = 0; id < replica.get_topology().nodes.size();) {
    const std::shared_ptr<const Topology> topology = replica.get_state().topology;
    std::vector<Task<Result<>>> pauses;
    for (; id < topology->nodes.size(); ++id) {
      if (!topology->nodes[id].is_participant()) continue;
      pauses.push_back(pause_member(topology->nodes[id], lost_nodes.contains(id), local_node_id,
                                    transport, replica, survivors));
    }
    CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(pauses)));
  }
  if (!replica.get_topology().nodes[local_node_id].is_participant()) {
    co_return make_error(ErrorCode::invalid_argument, "this node has been removed");
  }
  CO_ASSIGN_OR_RETURN(RaftRecord record,
                      make_successor_record(replica.get_state(), survivors, local_node_id));
  const MetadataEpoch epoch(record.state.snapshot.index);
  log_warning("replacing the metadata group at epoch {}, with this node as its first voter", epoch);
  raft.adopt_record(std::move(record));
  co_return co_await replica.wait_until_published(epoch, deadline);
}

}  // namespace widecore::cluster
