#include "cql/execution/batch_log.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <ranges>
#include <set>

#include "base/logging.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_service.h"
#include "cql/execution/alias_replay.h"
#include "cql/execution/batch_log_rows.h"
#include "cql/execution/execution_services.h"
#include "cql/execution/late_write.h"
#include "cql/execution/live_rows.h"
#include "cql/parser/parser.h"
#include "model/cql_text.h"
#include "replication/coordinator.h"
#include "runtime/cross_core.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

// Rows ascend by time, so a replay skips the tombstones of the batches that it has seen.
constexpr std::string_view kTableDefinition =
    "(bucket tinyint, time bigint, nonce bigint, mutations blob, PRIMARY KEY (bucket, time, "
    "nonce)) "
    "WITH gc_grace_seconds = 0";
// What admission reserves for a request besides its body, which may have a blob as text.
constexpr size_t kRequestOverheadBytes = 8_KiB;
// For a statement that waits for all buckets.
constexpr size_t kConcurrentBucketCount = 32;
// A replay is background work, so it has only as many concurrent writes as it takes to finish its
// batch in about this many steps.
constexpr size_t kReplayStepCount = 64;
constexpr size_t kMaxConcurrentReplayWrites = 256;
constexpr Duration kReplayInterval = 5s;
// A younger batch is usually still being applied by its coordinator.
constexpr Duration kReplayDelay = 5s;
// A row may arrive this long after its time, and still be found by the next pass.
constexpr Duration kArrivalMargin = 60s;
// Every this many passes reads all rows, which finds those that arrived later still.
constexpr int kPassesPerFullPass = 120;

int draw_bucket() { return static_cast<int>(get_random().draw_below(kBucketCount)); }

// Makes `options` require all of `replicas`. ALL is unavailable in a keyspace that has fewer nodes
// than its replication factor.
void require_replicas(replication::RequestOptions& options, std::span<const NodeId> replicas) {
  constexpr ConsistencyLevel kLevels[] = {ConsistencyLevel::one, ConsistencyLevel::two,
                                          ConsistencyLevel::three};
  options.consistency = !replicas.empty() && replicas.size() <= std::size(kLevels)
                            ? kLevels[replicas.size() - 1]
                            : ConsistencyLevel::all;
  if (replicas.size() > std::numeric_limits<uint64_t>::digits) return;
  for (size_t index = 0; index < replicas.size(); ++index) {
    options.required_replica_mask |= uint64_t{1} << index;
  }
}

bool is_table_retired(const Schema& schema, std::string_view keyspace, std::string_view name,
                      TableId table_id) {
  const auto table = schema.find_table(keyspace, name);
  return table_id < schema.next_table_id && (table == nullptr || table->table_id != table_id);
}

// Whether only snapshots have a use for `batch`.
bool is_batch_reduced(const Schema& schema, const StoredBatch& batch) {
  return std::ranges::all_of(batch.mutations, [&](const StoredMutation& stored) {
    return !stored.alias_uuid &&
           is_table_retired(schema, stored.keyspace, stored.table, stored.table_id);
  });
}

}  // namespace

BatchLog::BatchLog(cluster::ClusterService& cluster, replication::Coordinator& coordinator,
                   const QueryOptions& options)
    : cluster_(cluster),
      coordinator_(coordinator),
      write_timeout_(options.write_timeout),
      purge_margin_(options.purge_margin),
      gate_(options.max_paused_batch_bytes) {}

void BatchLog::start_replay(convergence::PurgeService& purge,
                            DroppedTableCheck check_dropped_table) {
  purge_ = &purge;
  check_dropped_table_ = std::move(check_dropped_table);
  if (get_core_id() == 0)
    purge.set_settle_function(std::bind_front(&BatchLog::settle_batches, this));
  spawn(SchedulingClass::catch_up, replay_periodically());
}

ConsistencyLevel BatchLog::raise_consistency(ConsistencyLevel requested,
                                             const ReplicaMap& replica_map) {
  if (requested == ConsistencyLevel::local_one) return ConsistencyLevel::local_quorum;
  if (requested <= ConsistencyLevel::one) return ConsistencyLevel::quorum;
  if (requested > ConsistencyLevel::three) return requested;
  uint32_t factor = replica_map.get_settings().get_total_factor();
  if (const ReplicaMap* next_placement = replica_map.get_next_placement()) {
    factor = std::max(factor, next_placement->get_settings().get_total_factor());
  }
  return 2 * static_cast<uint32_t>(requested) > factor ? requested : ConsistencyLevel::quorum;
}

replication::RequestOptions BatchLog::make_background_options() const {
  return {.deadline = get_monotonic_time() + write_timeout_, .creation_time = get_wall_seconds()};
}

Task<Result<std::shared_ptr<const TableSchema>>> BatchLog::ensure_table(std::string keyspace) {
  const auto find_table = [&] {
    return cluster_.get_metadata()->get_schema().find_table(keyspace, kBatchLogTableName);
  };
  if (auto table = find_table()) co_return table;
  CO_ASSIGN_OR_RETURN(
      const ParsedStatement create,
      parse_statement(fmt::format("CREATE TABLE {}.{} {}", format_identifier(keyspace),
                                  kBatchLogTableName, kTableDefinition)));
  const Result<> status =
      co_await cluster_.change_schema(std::get<SchemaStatement>(create.statement).change);
  if (auto table = find_table()) co_return table;
  co_return make_error(ErrorCode::unavailable, "cannot create the batch log of keyspace {}: {}",
                       keyspace, status ? "the keyspace was dropped" : status.error().message);
}

Task<Result<>> BatchLog::write_row(const RowKey& row, Bytes partition,
                                   replication::RequestOptions options) {
  const auto replica_map = cluster_.get_metadata()->find_replica_map(row.keyspace);
  if (replica_map == nullptr) co_return make_invalid_error("keyspace {} was dropped", row.keyspace);
  const PartitionKey key{row.table_id, compute_token(row.bucket_key), row.bucket_key};
  options.consistency = row.write_consistency;
  co_return co_await coordinator_.write(*replica_map, {key, partition}, options);
}

Task<Result<>> BatchLog::store_row(const RowKey& row, Bytes partition,
                                   std::span<const TableMutation> mutations,
                                   replication::RequestOptions options) {
  const auto has_retired_table = [&](const TableMutation& item) {
    return is_table_retired(cluster_.get_metadata()->get_schema(), item.table->keyspace,
                            item.table->name, item.mutation.key.table_id);
  };
  for (WriteOutcome outcome = WriteOutcome::not_applied;;) {
    Result<> status = co_await write_row(row, partition, options);
    if (status) co_return status;
    Error& error = status.error();
    error.merge_outcome(outcome);
    outcome = error.outcome;
    // The batch precedes any other change, because confirm_schema() has succeeded.
    if (error.code == ErrorCode::stale_metadata && get_monotonic_time() < options.deadline &&
        co_await cluster_.wait_for_epoch(options.schema_epoch + 1, options.deadline) &&
        std::ranges::none_of(mutations, has_retired_table)) {
      options.schema_epoch = cluster_.get_metadata()->get_epoch();
      continue;
    }
    // The row may be replayed, so the statement must not be evaluated again.
    if (error.may_be_applied() && error.code == ErrorCode::stale_metadata) {
      error = {ErrorCode::timeout, error.message, error.replicas};
    }
    co_return status;
  }
}

// A replica that has missed a DROP would store the record although the others refuse it. The replay
// could not tell that batch from one that preceded the DROP, and would apply only a part of it.
Task<Result<>> BatchLog::confirm_schema(const TableSchema& table,
                                        replication::RequestOptions options) {
  const auto replica_map = cluster_.get_metadata()->find_replica_map(table.keyspace);
  if (replica_map == nullptr)
    co_return make_invalid_error("keyspace {} was dropped", table.keyspace);
  options.consistency = raise_consistency(options.consistency, *replica_map);
  // No bucket has a key of this size, so the partition is empty.
  const std::string key = make_bucket_key(0) + make_bucket_key(draw_bucket());
  CO_RETURN_IF_ERROR(co_await coordinator_.read(
      *replica_map, {.key = {table.table_id, compute_token(key), key}, .now = get_wall_seconds()},
      options));
  co_return {};
}

Task<Result<BatchLog::Record>> BatchLog::store_batch(std::span<const TableMutation> mutations,
                                                     replication::RequestOptions options,
                                                     RequestMemory* memory) {
  if (gate_.has_pauses()) [[unlikely]] {
    std::set<std::string_view> keyspaces;
    size_t batch_bytes = kRequestOverheadBytes;
    for (const TableMutation& item : mutations) {
      keyspaces.insert(item.table->keyspace);
      batch_bytes += 2 * (item.mutation.key.bytes.size() + item.mutation.partition.size());
    }
    CO_RETURN_IF_ERROR(co_await gate_.wait_for_resumption(std::move(keyspaces), batch_bytes,
                                                          options.deadline, memory));
  }
  const BatchGate::Admission admission(gate_);
  // The time of a fast clock would let a replay pass the cutoff of a deletion that followed it.
  // The replicas must still refuse one that is beyond the margin.
  if (const cluster::ClockEstimate& clock = cluster_.get_clock_gate().get_estimate();
      clock.is_current_time(options.creation_time)) {
    options.creation_time = std::min(options.creation_time, clock.get_majority_time());
  }
  StoredBatch batch{.creation_time = options.creation_time};
  if (options.consistency == ConsistencyLevel::local_one ||
      options.consistency == ConsistencyLevel::local_quorum) {
    batch.local_datacenter = cluster_.get_metadata()->get_local_node().datacenter;
  }
  // The first row decides whether the batch is applied, so it must be the most durable.
  std::set<std::pair<uint32_t, std::string_view>, std::greater<>> keyspaces_by_factor;
  std::map<std::string_view, const ReplicaMap*> replica_maps;
  for (const TableMutation& item : mutations) {
    replica_maps.emplace(item.table->keyspace, item.replica_map);
    batch.mutations.push_back({item.table->keyspace, item.table->name, item.mutation.key.table_id,
                               item.mutation.key.bytes, item.mutation.partition});
    if (item.alias != nullptr) batch.mutations.back().alias_uuid = item.alias->uuid;
    keyspaces_by_factor.emplace(item.replica_map->get_settings().get_total_factor(),
                                item.table->keyspace);
  }
  std::vector<std::shared_ptr<const TableSchema>> tables;
  for (const auto& [factor, keyspace] : keyspaces_by_factor) {
    CO_ASSIGN_OR_RETURN(tables.emplace_back(), co_await ensure_table(std::string(keyspace)));
    CO_RETURN_IF_ERROR(co_await confirm_schema(*tables.back(), options));
  }
  // A purge round that began before the table existed has set no cutoff on its replicas, and may
  // have purged tombstones that are newer than a batch which has waited for longer than the margin.
  if (get_monotonic_time() >= options.deadline ||
      (int64_t{get_wall_seconds()} - options.creation_time) * 1s > purge_margin_) {
    co_return make_error(ErrorCode::timeout, "the batch timed out before it was stored");
  }
  ByteBuffer position;
  // The replicas look for unfinished batches by their own clocks.
  const int64_t cluster_time =
      get_wall_microseconds() + to_microseconds(cluster_.get_clock_gate().get_clock_correction());
  append_number_component(position,
                          std::max(cluster_time, to_microseconds(options.creation_time * 1s)));
  append_number_component(position, static_cast<int64_t>(get_random()()));
  position.push_back(kRowSuffix);
  const auto metadata = cluster_.get_metadata();
  const ByteBuffer value = co_await encode_batch(std::move(batch), metadata->get_schema());
  // All batch logs have one definition, and so the same column ids.
  Cell cell{
      .column_id = tables[0]->columns.back().id, .liveness = {RowKey().timestamp}, .value = value};
  const ByteBuffer partition = encode_row(position, {&cell, 1}, {});
  const std::string key = make_bucket_key(draw_bucket());
  Record record;
  for (const auto& table : tables) {
    const ReplicaMap& replica_map = *replica_maps.at(table->keyspace);
    record.push_back({table->keyspace, table->table_id, key, std::string(position.view()),
                      raise_consistency(options.consistency, replica_map)});
    CO_RETURN_IF_ERROR(co_await coordinator_.validate_write(
        replica_map, {{table->table_id, compute_token(key), key}, partition}, options.deadline));
  }
  for (const RowKey& row : record) {
    Result<> status = co_await store_row(row, partition, mutations, options);
    // The earlier rows will be replayed.
    if (!status && &row != &record.front()) {
      status.error() = {ErrorCode::timeout, status.error().message, status.error().replicas};
    }
    CO_RETURN_IF_ERROR(std::move(status));
  }
  co_return record;
}

Task<Result<>> BatchLog::delete_row(RowKey row) {
  const replication::RequestOptions options = make_background_options();
  co_return co_await write_row(
      row, encode_row(row.position, {}, {row.timestamp, options.creation_time}), options);
}

Task<Result<>> BatchLog::delete_record(Record record) {
  // The first row remains as long as any other, because a change of an alias may read only that.
  for (const RowKey& row : std::views::reverse(record)) {
    CO_RETURN_IF_ERROR(co_await retained_batches_.retain_record(
        row.keyspace, {row.table_id, compute_token(row.bucket_key), row.bucket_key}, row.position,
        row.write_consistency));
    CO_RETURN_IF_ERROR(co_await delete_row(row));
  }
  co_return Result<>();
}

bool BatchLog::has_round_passed(const convergence::RangePurgeState& state,
                                WallSeconds creation_time, TableId log_table_id) const {
  const int64_t margin_seconds = std::chrono::ceil<std::chrono::seconds>(purge_margin_).count();
  // A refused round may have left its cutoff, so the horizon must be that of a later one too.
  return log_table_id < state.horizon.table_id_limit && creation_time < state.min_replay_time &&
         creation_time < state.horizon.time + margin_seconds;
}

// A settling misses a record that has not reached a quorum, and is only on a disk that it cannot
// read. No part of such a batch has been applied. Before any is, the rounds that rely on that
// settling are stopped, so a batch that has begun never becomes obsolete.
Task<Result<bool>> BatchLog::is_batch_obsolete(const StoredBatch& batch, const RowKey& row,
                                               Bytes record) {
  const auto metadata = cluster_.get_metadata();
  if (unfinished_replays_.contains({row.position, row.timestamp})) co_return false;
  // If a quorum still accepts the record, no settling has passed it, and each later one finds it.
  replication::RequestOptions options = make_background_options();
  options.creation_time = batch.creation_time;
  const Result<> stored = co_await write_row(row, record, options);
  if (stored) co_return false;
  if (stored.error().code == ErrorCode::timeout || stored.error().code == ErrorCode::overloaded) {
    co_return std::unexpected(stored.error());
  }

  std::vector<Token> tokens;
  for (const StoredMutation& mutation : batch.mutations) {
    const auto table = metadata->get_schema().find_table(mutation.keyspace, mutation.table);
    if (mutation.table_id >= metadata->get_schema().next_table_id) {
      co_return make_error(ErrorCode::not_ready, "table id {} is not known yet", mutation.table_id);
    }
    if (table == nullptr || table->table_id != mutation.table_id) continue;
    tokens.push_back(compute_token(mutation.key));
  }
  CO_ASSIGN_OR_RETURN(
      const std::vector<convergence::ReportedRangeState> ranges,
      co_await run_on_core(0, [&] { return purge_->announce_batch_replay(tokens); }));
  Result<bool> is_obsolete = false;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const auto& [state, has_all_replicas] = ranges[index];
    if (has_round_passed(state, batch.creation_time, row.table_id)) co_return true;
    // The round that has raised this cutoff may have raised the horizon of the other replicas.
    if (!has_all_replicas && state.min_replay_time > batch.creation_time) {
      is_obsolete = make_error(ErrorCode::unavailable,
                               "the replay of the batch of time {} needs the purge state of all "
                               "replicas of token {}",
                               batch.creation_time, tokens[index]);
    }
  }
  co_return is_obsolete;
}

Task<Result<>> BatchLog::replay_mutation(const StoredMutation& stored, WallSeconds creation_time,
                                         TableId log_table_id, ConsistencyLevel consistency,
                                         MetadataEpoch schema_epoch) {
  const auto metadata = cluster_.get_metadata();
  const auto table = metadata->get_schema().find_table(stored.keyspace, stored.table);
  if (table == nullptr || table->table_id != stored.table_id) {
    if (stored.table_id < metadata->get_schema().next_table_id) co_return Result<>();
    co_return make_error(ErrorCode::not_ready, "table id {} is not known yet", stored.table_id);
  }
  const auto replica_map = metadata->find_replica_map(stored.keyspace);
  const Mutation mutation{{stored.table_id, compute_token(stored.key), stored.key},
                          stored.partition};
  replication::RequestOptions options = make_background_options();
  options.creation_time = creation_time;
  options.is_replay = true;
  options.consistency = consistency;
  options.schema_epoch = schema_epoch;
  const Result<> status = co_await coordinator_.write(*replica_map, mutation, options);
  if (status || status.error().code != ErrorCode::replica_failure) co_return status;

  // The batch may be from a slow clock, and precede a round that did not know its log. It has been
  // checked against the timestamp floors of that round, so it may pass that cutoff.
  CO_ASSIGN_OR_RETURN(const convergence::RangePurgeState state, co_await run_on_core(0, [&] {
                        return purge_->fetch_range_state(mutation.key.token);
                      }));
  if (state.min_replay_time <= creation_time) co_return status;
  if (!has_round_passed(state, creation_time, log_table_id)) {
    options.deadline = get_monotonic_time() + write_timeout_;
    options.creation_time = state.min_replay_time;
    // The mutation's own tombstones already count as repaired.
    options.consistency = ConsistencyLevel::all;
    if (const auto replicas = replica_map->get_replicas(mutation.key.token);
        replicas.size() < replica_map->get_settings().get_total_factor()) {
      require_replicas(options, replicas);
    }
    co_return co_await coordinator_.write(*replica_map, mutation, options);
  }
  // Only a round of release 0.1.0 can have passed a batch that has begun.
  log_warning("discarding a mutation of table {}.{} from a logged batch of time {}: {}",
              stored.keyspace, stored.table, creation_time, status.error().message);
  discarded_mutation_count_.increment();
  co_return Result<>();
}

Task<Result<>> BatchLog::advance_replay(const StoredMutation& stored, WallSeconds creation_time,
                                        TableId log_table_id, ReplayProgress& progress,
                                        MetadataEpoch schema_epoch) {
  const Result<> status = co_await replay_mutation(stored, creation_time, log_table_id,
                                                   ConsistencyLevel::quorum, schema_epoch);
  if (status) {
    progress = ReplayProgress::quorum;
  } else if (status.error().code == ErrorCode::unavailable && progress == ReplayProgress::none) {
    if (co_await replay_mutation(stored, creation_time, log_table_id,
                                 ConsistencyLevel::local_quorum, schema_epoch)) {
      progress = ReplayProgress::local_quorum;
    }
  }
  co_return status;
}

Task<Result<>> BatchLog::copy_record(const StoredBatch& batch, const RowKey& source,
                                     const RowKey& target, Cell cell, ReplayProgress& progress) {
  const ByteBuffer partition = encode_row(source.position, {&cell, 1}, {});
  const StoredMutation copy{target.keyspace, kBatchLogTableName, target.table_id, source.bucket_key,
                            partition};
  while (true) {
    const auto metadata = cluster_.get_metadata();
    if (is_table_retired(metadata->get_schema(), source.keyspace, kBatchLogTableName,
                         source.table_id)) {
      co_return make_invalid_error("keyspace {} was dropped", source.keyspace);
    }
    const Result<> status = co_await advance_replay(copy, batch.creation_time, source.table_id,
                                                    progress, metadata->get_epoch());
    if (status || cluster_.get_metadata()->get_epoch() == metadata->get_epoch() ||
        status.error().code != ErrorCode::stale_metadata) {
      co_return status;
    }
  }
}

Result<BatchLog::Record> BatchLog::list_record_rows(const StoredBatch& batch,
                                                    const RowKey& row) const {
  const Schema& schema = cluster_.get_metadata()->get_schema();
  std::map<std::pair<uint32_t, Bytes>, RowKey, std::greater<>> rows_by_factor;
  const auto add_row = [&](Bytes keyspace, TableId log_table_id) {
    const KeyspaceSchema* definition = schema.find_keyspace(keyspace);
    const uint32_t factor = definition ? definition->replication.get_total_factor() : 0;
    RowKey& added_row = rows_by_factor.try_emplace({factor, keyspace}, row).first->second;
    added_row.keyspace = keyspace;
    added_row.table_id = log_table_id;
  };
  add_row(row.keyspace, row.table_id);
  std::set<TableId> table_ids;
  for (const StoredMutation& stored : batch.mutations) {
    if (stored.keyspace == row.keyspace || !table_ids.insert(stored.table_id).second) continue;
    const auto table = schema.find_table(stored.keyspace, stored.table);
    const bool is_current = table != nullptr && table->table_id == stored.table_id;
    if (!is_current && stored.table_id < schema.next_table_id) continue;
    const auto log = schema.find_table(stored.keyspace, kBatchLogTableName);
    if (!is_current || log == nullptr) {
      return make_error(ErrorCode::not_ready, "table id {} or its batch log is not known yet",
                        stored.table_id);
    }
    add_row(stored.keyspace, log->table_id);
  }
  const auto rows = std::views::values(rows_by_factor);
  return Record(rows.begin(), rows.end());
}

// The coordinator may have stored only the first row, which a DROP KEYSPACE would remove. So no
// part is applied before each log has the record: the snapshots of that keyspace would keep it.
Task<Result<>> BatchLog::copy_to_other_rows(const StoredBatch& batch, const RowKey& row,
                                            const Record& record, Cell cell,
                                            ReplayProgress& progress) {
  Result<> status;
  progress = ReplayProgress::quorum;
  for (const RowKey& other_row : record) {
    if (other_row.table_id == row.table_id) continue;
    ReplayProgress copy_progress = ReplayProgress::none;
    const Result<> outcome = co_await copy_record(batch, row, other_row, cell, copy_progress);
    if (!outcome) status = outcome;
    progress = std::min(progress, copy_progress);
  }
  co_return status;
}

// Neither an unavailable range nor another datacenter that is down delays the other parts. The
// record then stays, and later passes repeat only what is missing.
Task<Result<BatchLog::Record>> BatchLog::replay_mutations(const StoredBatch& batch,
                                                          const RowKey& row, Cell cell) {
  CO_ASSIGN_OR_RETURN(Record record, list_record_rows(batch, row));
  ReplayProgress copy_progress = ReplayProgress::none;
  Result<> status = co_await copy_to_other_rows(batch, row, record, cell, copy_progress);
  const bool has_all_rows = copy_progress != ReplayProgress::none;
  std::vector<ReplayProgress> progress;
  if (auto entry = unfinished_replays_.extract({row.position, row.timestamp})) {
    progress = std::move(entry.mapped());
  }
  progress.resize(batch.mutations.size());
  const size_t concurrency =
      std::clamp<size_t>(progress.size() / kReplayStepCount, 1, kMaxConcurrentReplayWrites);
  // After a timeout, each further group of mutations might wait as long.
  bool has_timed_out = false;
  for (size_t index = 0; has_all_rows && index < progress.size() && !has_timed_out;) {
    co_await yield_if_needed();
    std::vector<Task<Result<>>> writes;
    for (; index < progress.size() && writes.size() < concurrency; ++index) {
      if (progress[index] == ReplayProgress::quorum) continue;
      writes.push_back(advance_replay(batch.mutations[index], batch.creation_time, row.table_id,
                                      progress[index]));
    }
    for (const Result<>& outcome : co_await when_all(std::move(writes))) {
      if (outcome) continue;
      status = outcome;
      has_timed_out |= outcome.error().code == ErrorCode::timeout;
    }
  }
  if (status) co_return record;
  unfinished_replays_[{row.position, row.timestamp}] = std::move(progress);
  co_return std::unexpected(status.error());
}

Task<Result<>> BatchLog::check_dropped_tables(const StoredBatch& batch, const Record& record) {
  std::set<TableId> table_ids;
  for (const StoredMutation& stored : batch.mutations) {
    if (table_ids.insert(stored.table_id).second &&
        is_table_retired(cluster_.get_metadata()->get_schema(), stored.keyspace, stored.table,
                         stored.table_id)) {
      for (const RowKey& deleted_row : record) {
        CO_RETURN_IF_ERROR(co_await check_dropped_table_(stored.table_id, deleted_row));
      }
    }
  }
  co_return Result<>();
}

Task<Result<>> BatchLog::reduce_record(const StoredBatch& batch, const Record& record, Cell cell) {
  const auto metadata = cluster_.get_metadata();
  const Schema& schema = metadata->get_schema();
  if (is_batch_reduced(schema, batch)) co_return Result<>();
  StoredBatch reduced_batch{.creation_time = batch.creation_time,
                            .local_datacenter = batch.local_datacenter};
  for (const StoredMutation& stored : batch.mutations) {
    co_await yield_if_needed();
    if (!is_table_retired(schema, stored.keyspace, stored.table, stored.table_id)) continue;
    reduced_batch.mutations.push_back(
        {stored.keyspace, stored.table, stored.table_id, stored.key, stored.partition});
  }
  const ByteBuffer value = co_await encode_batch(std::move(reduced_batch), schema);
  cell.value = value;
  for (const RowKey& row : std::views::reverse(record)) {
    CO_RETURN_IF_ERROR(co_await retained_batches_.retain_record(
        row.keyspace, {row.table_id, compute_token(row.bucket_key), row.bucket_key}, row.position,
        row.write_consistency));
    cell.liveness = {row.timestamp + 1};
    replication::RequestOptions options = make_background_options();
    options.is_replay = true;  // No size limit applies.
    CO_RETURN_IF_ERROR(co_await write_row(row, encode_row(row.position, {&cell, 1}, {}), options));
  }
  co_return Result<>();
}

Task<Result<>> BatchLog::finish_replay(const StoredBatch& batch, Record record, Cell cell,
                                       ReplayGoal goal) {
  if (const Result<> status = co_await check_dropped_tables(batch, record); !status) {
    CO_RETURN_IF_ERROR(co_await reduce_record(batch, record, cell));
    co_return goal == ReplayGoal::deleted_record ? status : Result<>();
  }
  replayed_batch_count_.increment();
  co_return co_await delete_record(std::move(record));
}

Task<Result<>> BatchLog::discard_batch(const StoredBatch& batch, const RowKey& row,
                                       std::string_view reason) {
  log_warning("discarding a logged batch of time {} in keyspace {}: {}", batch.creation_time,
              row.keyspace, reason);
  discarded_mutation_count_.increment(batch.mutations.size());
  return delete_row(row);
}

Task<Result<bool>> BatchLog::check_record_exists(const RowKey& row) {
  const auto replica_map = cluster_.get_metadata()->find_replica_map(row.keyspace);
  if (replica_map == nullptr) co_return make_invalid_error("keyspace {} was dropped", row.keyspace);
  ByteBuffer ranges;
  append_row_range(ranges, row.position);
  const ReadCommand command{.key = {row.table_id, compute_token(row.bucket_key), row.bucket_key},
                            .slice = {.ranges = ranges},
                            .now = get_wall_seconds(),
                            .bypass_cache = true};
  replication::RequestOptions options = make_background_options();
  options.consistency = row.write_consistency;
  CO_ASSIGN_OR_RETURN(const ReadResult result,
                      co_await coordinator_.read(*replica_map, command, options));
  for (EntryCursor entry(parse_partition(result.partition).entries); entry.is_valid();
       entry.advance()) {
    Cell cell;
    if (!entry.is_row() || !entry.get_row().get_cells().read_next(cell)) continue;
    CO_ASSIGN_OR_RETURN(const StoredBatch batch, co_await decode_batch(cell.value));
    co_return has_alias_mutation(batch);
  }
  co_return false;
}

// A part is applied only once the stored record has the read table of each alias. The removal of
// that table follows a later switch, and first completes the record. So a batch that has begun is
// never discarded.
Task<Result<>> BatchLog::replay_alias_batch(RowKey row, Cell cell, StoredBatch batch,
                                            ConsistencyLevel record_consistency, ReplayGoal goal) {
  ByteBuffer value;
  std::optional<Record> applied_record;
  while (true) {
    CO_RETURN_IF_ERROR(co_await cluster_.catch_up_with_log());
    const auto metadata = cluster_.get_metadata();
    const Schema& schema = metadata->get_schema();
    const auto missing_tables = list_missing_tables(schema, batch);
    if (!missing_tables) {
      co_return co_await discard_batch(batch, row, "an alias has removed its tables");
    }
    if (missing_tables->empty()) {
      if (applied_record) break;
      // The next iteration finds a table whose load may have read its input meanwhile.
      CO_ASSIGN_OR_RETURN(applied_record, co_await replay_mutations(batch, row, cell));
      continue;
    }
    RowKey extended_row = row;
    extended_row.write_consistency = record_consistency;
    // A batch that was completed before the table was added is in the input of its load.
    CO_ASSIGN_OR_RETURN(const bool has_record, co_await check_record_exists(extended_row));
    if (!has_record) co_return Result<>();
    // The extension may apply a part.
    CO_ASSIGN_OR_RETURN(const Record record, list_record_rows(batch, row));
    ReplayProgress copy_progress = ReplayProgress::none;
    const Result<> copied = co_await copy_to_other_rows(batch, row, record, cell, copy_progress);
    if (copy_progress == ReplayProgress::none) co_return copied;
    LateWriteReplay late_writes(coordinator_, write_timeout_, purge_margin_,
                                co_await cluster_.get_clock_gate().wait_for_verified_time(),
                                batch.creation_time);
    const Result<StoredBatch> extended_batch =
        co_await extend_batch(late_writes, *metadata, batch, *missing_tables);
    if (!extended_batch) {
      if (!applied_record && has_read_tables(schema, batch)) {
        CO_RETURN_IF_ERROR(co_await replay_mutations(batch, row, cell));
      }
      co_return std::unexpected(extended_batch.error());
    }
    value = co_await encode_batch(*extended_batch, schema);
    CO_ASSIGN_OR_RETURN(batch, co_await decode_batch(value));
    row.timestamp = static_cast<Timestamp>(schema.change_count);
    cell.liveness = {row.timestamp};
    cell.value = value;
    replication::RequestOptions options = make_background_options();
    options.is_replay = true;  // No size limit applies.
    CO_RETURN_IF_ERROR(
        co_await write_row(extended_row, encode_row(row.position, {&cell, 1}, {}), options));
    applied_record.reset();
  }
  co_return co_await finish_replay(batch, std::move(*applied_record), cell, goal);
}

Task<Result<>> BatchLog::replay_batch(RowKey row, Cell cell, const StoredBatch& batch,
                                      ConsistencyLevel read_consistency, ReplayGoal goal) {
  // It has nothing to apply, so purge rounds may pass it.
  if (is_batch_reduced(cluster_.get_metadata()->get_schema(), batch)) {
    if (goal == ReplayGoal::applied_mutations) co_return Result<>();
    co_return co_await finish_replay(batch, Record(1, row), cell, goal);
  }
  // No part is applied before the record is as durable as the batch's own level requires. A local
  // quorum may be one disk, whose loss would leave the batch partial.
  if (read_consistency == ConsistencyLevel::local_quorum &&
      batch.local_datacenter != cluster_.get_metadata()->get_local_node().datacenter) {
    co_return make_error(ErrorCode::unavailable, "the replay of the batch of time {} needs QUORUM",
                         batch.creation_time);
  }
  RowKey read_row = row;
  if (read_consistency == ConsistencyLevel::local_quorum) {
    read_row.write_consistency = read_consistency;
  }
  CO_ASSIGN_OR_RETURN(
      const bool is_obsolete,
      co_await is_batch_obsolete(batch, read_row, encode_row(row.position, {&cell, 1}, {})));
  if (is_obsolete) co_return co_await discard_batch(batch, row, "a purge round has passed it");
  if (has_alias_mutation(batch)) {
    co_return co_await replay_alias_batch(row, cell, batch, read_row.write_consistency, goal);
  }
  CO_ASSIGN_OR_RETURN(Record record, co_await replay_mutations(batch, row, cell));
  co_return co_await finish_replay(batch, std::move(record), cell, goal);
}

// The read repairs the row to a quorum first, so a replay that has begun is always completed.
Task<Result<>> BatchLog::replay_bucket(RowKey row, const ReplicaMap& replica_map, Bytes ranges,
                                       replication::RequestOptions options, ReplayGoal goal,
                                       std::optional<Uuid> alias_uuid) {
  ReadCommand command{.key = {row.table_id, compute_token(row.bucket_key), row.bucket_key},
                      .slice = {.ranges = ranges},
                      .now = get_wall_seconds(),
                      .bypass_cache = true};
  Result<> status;
  ByteBuffer unread_ranges;
  while (true) {
    options.deadline = get_monotonic_time() + write_timeout_;
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await coordinator_.read(replica_map, command, options));
    for (EntryCursor entry(parse_partition(result.partition).entries); entry.is_valid();
         entry.advance()) {
      Cell cell;
      if (!entry.is_row() || !entry.get_row().get_cells().read_next(cell)) continue;
      row.position = entry.get_position();
      row.timestamp = cell.liveness.timestamp;
      const Result<StoredBatch> batch = co_await decode_batch(cell.value);
      if (!batch) {
        status = std::unexpected(batch.error());
        continue;
      }
      if (alias_uuid &&
          std::ranges::count(batch->mutations, alias_uuid, &StoredMutation::alias_uuid) == 0) {
        continue;
      }
      const Result<> outcome = co_await replay_batch(row, cell, *batch, options.consistency, goal);
      if (!outcome) status = outcome;
    }
    if (!result.has_more) co_return status;
    unread_ranges.clear();
    intersect_ranges(ranges, {.start = result.resume_position}, unread_ranges);
    command.slice.ranges = unread_ranges;
    co_await yield_if_needed();
  }
}

Task<Result<>> BatchLog::replay_table(const TableSchema& table, ByteBuffer ranges) {
  Result<> status;
  for (int bucket = 0; bucket < kBucketCount; ++bucket) {
    const auto metadata = cluster_.get_metadata();
    const auto replica_map = metadata->find_replica_map(table.keyspace);
    if (replica_map == nullptr) break;
    RowKey row{table.keyspace, table.table_id, make_bucket_key(bucket)};
    const Token token = compute_token(row.bucket_key);
    const NodeId node = metadata->get_local_node_id();
    if (std::ranges::count(replica_map->get_replicas(token), node) == 0 ||
        metadata->get_owning_core(node, token) != get_core_id()) {
      continue;
    }
    Result<> outcome =
        co_await replay_bucket(row, *replica_map, ranges, {.consistency = ConsistencyLevel::quorum},
                               ReplayGoal::attempted_deletion);
    if (!outcome && outcome.error().code == ErrorCode::unavailable &&
        replica_map->get_settings().datacenter_factors.size() > 1) {
      outcome = co_await replay_bucket(row, *replica_map, ranges,
                                       {.consistency = ConsistencyLevel::local_quorum},
                                       ReplayGoal::attempted_deletion);
    }
    if (!outcome) status = outcome;
    co_await yield_if_needed();
  }
  co_return status;
}

Task<Result<>> BatchLog::replay_from_all_replicas(const TableSchema& table,
                                                  const ReplicaMap& replica_map, Bytes ranges,
                                                  ReplayGoal goal) {
  for (int bucket = 0; bucket < kBucketCount; ++bucket) {
    RowKey row{table.keyspace, table.table_id, make_bucket_key(bucket)};
    const auto replicas = replica_map.get_replicas(compute_token(row.bucket_key));
    if (replicas.empty()) continue;
    replication::RequestOptions options;
    require_replicas(options, replicas);
    CO_RETURN_IF_ERROR(co_await replay_bucket(std::move(row), replica_map, ranges, options, goal));
  }
  co_return Result<>();
}

Task<Result<>> BatchLog::complete_stored_batches() {
  const auto metadata = cluster_.get_metadata();
  ByteBuffer ranges;
  append_time_range(ranges, 0);
  for (const auto& table : list_batch_logs(metadata->get_schema())) {
    const auto replica_map = metadata->find_replica_map(table->keyspace);
    CO_RETURN_IF_ERROR(co_await replay_from_all_replicas(*table, *replica_map, ranges,
                                                         ReplayGoal::deleted_record));
    for (int bucket = 0; bucket < kBucketCount; ++bucket) {
      const auto replicas = replica_map->get_replicas(compute_token(make_bucket_key(bucket)));
      if (replicas.empty()) continue;
      replication::RequestOptions options;
      require_replicas(options, replicas);
      CO_RETURN_IF_ERROR(co_await retained_batches_.remove_all_records(*table, bucket, options));
    }
  }
  co_return Result<>();
}

// The tombstones of completed batches can be too many to transfer, above all beside a dead node.
Task<std::map<std::string, ByteBuffer>> BatchLog::list_record_ranges(const TableSchema& table) {
  std::vector<std::string> keys;
  keys.reserve(kBucketCount);
  for (int bucket = 0; bucket < kBucketCount; ++bucket) keys.push_back(make_bucket_key(bucket));
  std::map<std::string, ByteBuffer> ranges_by_bucket;
  // The rows before these are completed batches that a backup retains.
  ByteBuffer ranges;
  append_time_range(ranges, 0);
  const Result<RowPositions> rows =
      co_await list_live_rows(cluster_, coordinator_, table, keys, ranges);
  if (!rows) {
    log_info("reading the whole batch log of keyspace {}: {}", table.keyspace,
             rows.error().message);
    for (const std::string& key : keys) ranges_by_bucket[key] = ByteBuffer(ranges.view());
    co_return ranges_by_bucket;
  }
  for (const auto& [key, positions] : *rows) {
    for (const std::string& position : positions) append_row_range(ranges_by_bucket[key], position);
  }
  co_return ranges_by_bucket;
}

Task<Result<>> BatchLog::complete_alias_batches(const TableSchema& alias) {
  const auto metadata = cluster_.get_metadata();
  const auto alias_replica_map = metadata->find_replica_map(alias.keyspace);
  if (alias_replica_map == nullptr) co_return Result<>();
  for (const auto& table : list_batch_logs(metadata->get_schema())) {
    const auto replica_map = metadata->find_replica_map(table->keyspace);
    // A replay may have begun with only the first row, which is in the most replicated keyspace.
    if (replica_map->get_settings().get_total_factor() <
        alias_replica_map->get_settings().get_total_factor()) {
      continue;
    }
    const auto ranges_by_bucket = co_await list_record_ranges(*table);
    for (auto bucket = ranges_by_bucket.begin(); bucket != ranges_by_bucket.end();) {
      std::vector<Task<Result<>>> replays;
      for (; bucket != ranges_by_bucket.end() && replays.size() < kConcurrentBucketCount;
           ++bucket) {
        replays.push_back(replay_bucket({table->keyspace, table->table_id, bucket->first},
                                        *replica_map, bucket->second,
                                        {.consistency = ConsistencyLevel::each_quorum},
                                        ReplayGoal::applied_mutations, alias.uuid));
      }
      for (const Result<>& status : co_await when_all(std::move(replays))) {
        CO_RETURN_IF_ERROR(status);
      }
    }
  }
  co_return Result<>();
}

Task<> BatchLog::replay_periodically() {
  MetadataEpoch topology_epoch;
  int64_t pass_time = 0;
  for (int pass_count = 0;; ++pass_count) {
    co_await sleep_for(kReplayInterval);
    const auto metadata = cluster_.get_metadata();
    const bool has_new_buckets = std::exchange(topology_epoch, metadata->get_topology().epoch) !=
                                 metadata->get_topology().epoch;
    const int64_t previous_time = std::exchange(pass_time, get_wall_microseconds());
    const auto tables = list_batch_logs(metadata->get_schema());
    // A replay from a dropped log may have copied an old record to another one.
    const bool has_dropped_log = std::ranges::any_of(
        std::views::keys(replayed_times_),
        [&](TableId id) { return std::ranges::count(tables, id, &TableSchema::table_id) == 0; });
    if (has_new_buckets || has_dropped_log || pass_time < previous_time ||
        pass_count % kPassesPerFullPass == 0) {
      replayed_times_.clear();
      unfinished_replays_.clear();
    }
    for (const auto& table : tables) {
      int64_t& replayed_time = replayed_times_[table->table_id];
      const int64_t now = get_wall_microseconds();
      const int64_t end_time = now - to_microseconds(kReplayDelay);
      ByteBuffer ranges;
      if (replayed_time < end_time) append_time_range(ranges, replayed_time, end_time);
      // These rows are from a coordinator whose clock is ahead.
      append_time_range(ranges, now + to_microseconds(kArrivalMargin));
      if (const Result<> status = co_await replay_table(*table, std::move(ranges))) {
        replayed_time = end_time - to_microseconds(kArrivalMargin);
      } else {
        log_debug("replay of the batch log of keyspace {}: {}", table->keyspace,
                  status.error().message);
      }
    }
    co_await retained_batches_.remove_released_records(
        /*is_forced=*/pass_count % kPassesPerFullPass == 0);
  }
}

// A row that only one replica has may still be replayed, so every replica gets a cutoff and is
// read.
Task<Result<WallSeconds>> BatchLog::settle_batches(WallSeconds time) {
  CO_RETURN_IF_ERROR(co_await cluster_.catch_up_with_log());
  const auto metadata = cluster_.get_metadata();
  const MetadataEpoch topology_epoch = metadata->get_topology().epoch;
  const auto tables = list_batch_logs(metadata->get_schema());
  std::set<NodeId> nodes;
  for (const auto& table : tables) {
    const auto replica_map = metadata->find_replica_map(table->keyspace);
    for (int bucket = 0; bucket < kBucketCount; ++bucket) {
      const auto replicas = replica_map->get_replicas(compute_token(make_bucket_key(bucket)));
      nodes.insert(replicas.begin(), replicas.end());
    }
    co_await yield_if_needed();
  }
  CO_ASSIGN_OR_RETURN(time,
                      co_await purge_->raise_write_cutoff(std::move(nodes), time, topology_epoch));
  // A record that no settling has read may have appeared. After a topology change, the replicas
  // that know of its replay may no longer be probed.
  const std::pair changes(purge_->get_probe_change_count(), topology_epoch);
  if (std::exchange(settled_changes_, changes) != changes) settled_times_.clear();

  std::map<TableId, WallSeconds> settled_times;
  for (const auto& table : tables) {
    // Later rows are replayed too, because their coordinator's clock may be ahead. A new log is
    // read whole, because it had no cutoff against a slow clock, and so is one whose cutoff was
    // lowered.
    ByteBuffer ranges;
    const WallSeconds settled_time = settled_times_[table->table_id];
    append_time_range(ranges, settled_time <= time ? to_microseconds(settled_time * 1s) : 0);
    settled_times[table->table_id] = time;
    const auto replica_map = metadata->find_replica_map(table->keyspace);
    CO_RETURN_IF_ERROR(co_await replay_from_all_replicas(*table, *replica_map, ranges,
                                                         ReplayGoal::applied_mutations));
  }
  if (!tables.empty()) CO_RETURN_IF_ERROR(co_await cluster_.catch_up_with_log());
  if (cluster_.get_metadata()->get_topology().epoch != topology_epoch) {
    co_return make_error(ErrorCode::conflict, "the topology changed while batch logs were read");
  }
  settled_times_ = std::move(settled_times);
  const WallSeconds held_time =
      retained_batches_.limit_settled_time(cluster_.get_metadata()->get_schema(), time);
  co_return tables.empty() ? time : held_time;
}

}  // namespace widecore::cql
