#include "cql/execution/mutation_set.h"

#include <algorithm>
#include <map>

#include "cluster/cluster_service.h"
#include "cql/execution/counter_deletion.h"
#include "model/legacy_keys.h"
#include "model/merge.h"
#include "model/table_change.h"
#include "model/table_options.h"
#include "replication/coordinator.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"
#include "storage/data_item.h"

namespace widecore::cql {
namespace {

using protocol::OperationKind;

constexpr size_t kMaxConcurrentWrites = 256;
// The versions of a partition that one call merges, which bounds the time between yields.
constexpr size_t kMergeFanIn = 8;
// The memory of a mutation besides its key and partition.
constexpr size_t kMutationOverheadBytes = 64;

const TimestampFloors& get_floors(const ExecutionServices& services) {
  return *services.cluster.get_metadata()->get_schema().timestamp_floors;
}

// `min_timestamp` is a lower bound of the timestamps in `partition`.
Result<> check_timestamp_floor(const ExecutionServices& services, const TableSchema& table,
                               Bytes partition, Timestamp min_timestamp) {
  const TimestampFloors& floors = get_floors(services);
  const Timestamp floor = floors.get_write_floor(table);
  const Timestamp max_pending_floor =
      floors.is_estimate_pending(table.table_id) && !ignores_estimated_floor(table.options)
          ? get_wall_microseconds() - to_microseconds(services.options.purge_margin)
          : kMissingTimestamp;
  if (min_timestamp > std::max(floor, max_pending_floor)) return {};
  const Timestamp timestamp = storage::find_min_value_timestamp(partition);
  if (timestamp <= floors.get_floor(table.table_id)) {
    return make_invalid_error(
        "timestamp {} is not above the timestamp floor {} of table {}.{}, so the write could "
        "revive purged rows; use a later timestamp, or raise max_write_age_seconds={} before the "
        "next such write becomes that old",
        timestamp, floor, table.keyspace, table.name, get_max_write_age_seconds(table.options));
  }
  if (timestamp <= floor) {
    return make_invalid_error(
        "timestamp {} is not above the estimated timestamp floor {} of table {}.{}, so the write "
        "could revive rows that a release before 0.4.0 has purged; use a later timestamp, or, if "
        "the table had no such deletions, set {} = {{'{}': true}}",
        timestamp, floor, table.keyspace, table.name, kTombstoneGcOption, kIgnoreEstimatedFloorKey);
  }
  if (timestamp > max_pending_floor) return {};
  return make_error(ErrorCode::unavailable,
                    "timestamp {} is older than purge_margin_s, and the upgrade needs all nodes to "
                    "estimate the timestamp floor of table {}.{}",
                    timestamp, table.keyspace, table.name);
}

// Returns a level that implies both `requested` and EACH_QUORUM.
ConsistencyLevel raise_to_each_quorum(ConsistencyLevel requested, const ReplicaMap& replica_map) {
  using enum ConsistencyLevel;
  const bool needs_all_replicas =
      requested == all ||
      ((requested == two || requested == three) &&
       std::to_underlying(requested) >= replica_map.get_settings().get_total_factor());
  if (requested == serial || requested == local_serial) return requested;
  if (!needs_all_replicas) return each_quorum;
  return replica_map.get_next_placement() == nullptr ? requested : all;
}

// The move of legacy keys may have copied that partition, and then discards its later writes. So a
// read must not find a write there unless the normalized key has it too.
bool has_normalized_key(const TableMutation& pending) {
  return !normalize_legacy_key(*pending.table, pending.mutation.key.bytes);
}

bool needs_new_plan(const Result<>& status) {
  return !status && status.error().retry_action == RetryAction::replan;
}

// Whether a statement that is evaluated with `target`, a later version of `source`, may write other
// values to the columns that both have, or values to further columns.
bool may_evaluate_differently(TableSchema source, const TableSchema& target,
                              bool writes_all_columns) {
  source.table_id = target.table_id;
  return classify_table_change(source, target) == TableChange::redefinition ||
         (writes_all_columns && source.next_column_id != target.next_column_id);
}

Task<Result<>> skip_write() { co_return {}; }

}  // namespace

MutationSet::MutationSet(ExecutionServices& services, ValueArena& arena, Response& response)
    : services_(services),
      arena_(arena),
      memory_(response.memory),
      trace_(response.trace),
      operation_(response.error_context.operation),
      applied_tables_(response.applied_tables) {
  if (operation_ == OperationKind::logged_batch) operation_ = OperationKind::batch_log;
}

Result<> MutationSet::add_mutation(const TableMutation& pending) {
  const Mutation& mutation = pending.mutation;
  const size_t size =
      kMutationOverheadBytes + mutation.key.bytes.size() + mutation.partition.size();
  if (size > remaining_bytes_) {
    return make_invalid_error("the write exceeds the size limit of {} bytes",
                              services_.options.max_write_bytes);
  }
  remaining_bytes_ -= size;
  if (parse_partition(mutation.partition).is_empty()) return {};
  if (pending.table->is_alias()) {
    if (aliases_ == nullptr) aliases_ = std::make_unique<AliasState>();
    aliases_->writes.add_mutation(pending);
  } else {
    mutations_.push_back(pending);
  }
  return {};
}

Task<Result<>> MutationSet::expand_aliases() {
  aliases_->direct_mutations = mutations_;
  progress_.clear();
  return aliases_->writes.append_copies(*converted_metadata_, has_json_insert_, min_timestamp_,
                                        arena_, mutations_);
}

Task<Result<>> MutationSet::complete_late_writes() {
  CO_ASSIGN_OR_RETURN(const std::vector<TableMutation> additions,
                      co_await read_overriding_items(services_, aliases_->writes.get_late_writes(),
                                                     options_, remaining_bytes_, arena_));
  if (additions.empty()) co_return Result<>();
  mutations_.insert(mutations_.end(), additions.begin(), additions.end());
  co_await merge_mutations();
  co_return co_await validate_mutations();
}

Task<Result<>> MutationSet::confirm_aliases() {
  outcome_ = WriteOutcome::unknown;
  for (const TableMutation& pending : mutations_) {
    if (pending.alias != nullptr) aliases_->writes.record_lease(*pending.alias);
  }
  return aliases_->writes.confirm_definitions(services_, options_);
}

Task<Result<>> MutationSet::validate_mutations() const {
  for (const TableMutation& pending : mutations_) {
    CO_RETURN_IF_ERROR(co_await services_.coordinator.validate_write(
        *pending.replica_map, pending.mutation, options_.deadline));
  }
  co_return Result<>();
}

// Leaves one mutation for each partition.
Task<> MutationSet::merge_mutations() {
  std::ranges::sort(mutations_, {},
                    [](const TableMutation& pending) { return pending.mutation.key; });
  for (size_t previous_count = 0; previous_count != mutations_.size();) {
    previous_count = mutations_.size();
    size_t merged_count = 0;
    for (size_t index = 0; index < previous_count;) {
      TableMutation merged = mutations_[index];
      absl::InlinedVector<Bytes, kMergeFanIn> versions;
      while (index < previous_count && versions.size() < kMergeFanIn &&
             mutations_[index].mutation.key == merged.mutation.key) {
        if (merged.alias == nullptr) merged.alias = mutations_[index].alias;
        versions.push_back(mutations_[index++].mutation.partition);
      }
      if (versions.size() > 1) {
        ByteBuffer partition;
        merge_partitions(versions, partition);
        merged.mutation.partition = arena_.store_buffer(std::move(partition));
        co_await yield_if_needed();
      }
      mutations_[merged_count++] = merged;
    }
    mutations_.resize(merged_count);
  }
}

bool MutationSet::order_key_forms() {
  if (mutations_.size() != 2 || key_forms_.empty()) return false;
  const Mutation& first = mutations_[0].mutation;
  const Mutation& second = mutations_[1].mutation;
  if (first.key.table_id != second.key.table_id ||
      !std::ranges::is_permutation(key_forms_, std::array{first.key.bytes, second.key.bytes})) {
    return false;
  }
  ByteBuffer merged;
  merge_partitions(std::array{first.partition, second.partition}, merged);
  if (merged.view() != first.partition && merged.view() == second.partition)
    std::swap(mutations_[0], mutations_[1]);
  return merged.view() == mutations_[0].mutation.partition;
}

Task<Result<>> MutationSet::check_timestamp_floors() const {
  for (const TableMutation& pending : mutations_) {
    co_await yield_if_needed();
    CO_RETURN_IF_ERROR(check_timestamp_floor(services_, *pending.table, pending.mutation.partition,
                                             min_timestamp_));
  }
  co_return Result<>();
}

Task<Result<>> MutationSet::apply_mutations(replication::RequestOptions options) {
  options_ = options;
  bool is_one_alias_partition = false;
  if (aliases_ != nullptr) {
    is_one_alias_partition = mutations_.empty() && aliases_->writes.has_one_partition();
    converted_metadata_ = services_.cluster.get_metadata();
    if (Result<> status = co_await expand_aliases(); !status) {
      co_return make_error(ErrorCode::stale_metadata, "an alias has changed since epoch {}",
                           options_.schema_epoch);
    }
  }
  if (mutations_.size() > 1) {
    co_await merge_mutations();
    CO_RETURN_IF_ERROR(co_await validate_mutations());
    if (!key_forms_.empty()) std::ranges::partition(mutations_, has_normalized_key);
  }
  if (has_counter_deletion_) [[unlikely]] {
    if (Result<> status = co_await complete_counter_deletions(services_.coordinator, mutations_,
                                                              options_, arena_);
        !status) {
      co_return co_await recover_from_failure(std::move(status.error()));
    }
  }
  // One mutation is atomic by itself, and so is one that is followed by a copy of a part of it.
  writes_in_order_ = operation_ == OperationKind::batch_log && order_key_forms();
  if (writes_in_order_ || (operation_ == OperationKind::batch_log &&
                           (mutations_.size() < 2 || is_one_alias_partition))) {
    operation_ = OperationKind::write;
  }
  while (true) {
    Result<> status;
    if (aliases_ != nullptr && !aliases_->writes.get_late_writes().empty()) [[unlikely]] {
      status = co_await complete_late_writes();
    }
    if (const TimestampFloors& floors = get_floors(services_);
        status && (min_timestamp_ <= floors.get_max_floor() || floors.get_pending_estimation()))
        [[unlikely]] {
      status = co_await check_timestamp_floors();
    }
    if (status) [[likely]] {
      status = co_await (operation_ == OperationKind::batch_log ? write_logged_batch()
                         : mutations_.size() == 1 ? write_mutation(mutations_[0], options_, trace_)
                                                  : write_all_mutations(options_));
    }
    // Whoever loads a newly written table may have read its input before this write was stored.
    if (status && aliases_ != nullptr && operation_ != OperationKind::logged_batch) {
      status = co_await confirm_aliases();
    }
    if (status) [[likely]]
      co_return status;
    if (operation_ == OperationKind::batch_log || mutations_.size() == 1) {
      for (const TableMutation& pending : mutations_) record_outcome(pending, status);
    }
    CO_RETURN_IF_ERROR(co_await recover_from_failure(std::move(status.error())));
  }
}

Task<Result<>> MutationSet::recover_from_failure(Error error) {
  if (outcome_ != WriteOutcome::not_applied && !error.may_be_applied()) {
    error.message += "; other parts of the request may be applied";
  }
  error.merge_outcome(outcome_);
  const bool has_applied_deltas = options_.is_increment && error.may_be_applied();
  // Only the partitions whose deltas were certainly not applied can be written again, and only
  // here: every other action executes the whole request again.
  if (has_applied_deltas && (error.retry_action != RetryAction::replan || progress_.empty() ||
                             std::ranges::count(progress_, Progress::unknown) != 0)) {
    error.retry_action = RetryAction::none;
  }
  if (error.retry_action != RetryAction::replan) co_return std::unexpected(std::move(error));
  if (!co_await services_.cluster.wait_for_epoch(options_.schema_epoch + 1, options_.deadline)) {
    co_return std::unexpected(
        Error{ErrorCode::timeout, std::move(error.message), error.replicas, error.outcome});
  }
  if (!error.may_be_applied()) co_return std::unexpected(std::move(error));
  const auto is_retired = std::bind_front(&MutationSet::is_table_retired, this);
  if (has_applied_deltas) {
    if (std::ranges::none_of(mutations_, is_retired) && co_await convert_mutations()) co_return {};
    error.retry_action = RetryAction::none;
    co_return std::unexpected(std::move(error));
  }
  const bool can_replan = std::ranges::all_of(mutations_, is_retired);
  const Result<> conversion = co_await convert_mutations();
  if (conversion) co_return conversion;
  if (can_replan || try_list_applied_tables()) co_return std::unexpected(std::move(error));
  co_return std::unexpected(
      Error{ErrorCode::replica_failure, conversion.error().message, error.replicas, error.outcome});
}

MutationSet::Progress MutationSet::record_outcome(const TableMutation& pending,
                                                  const Result<>& status) {
  const WriteOutcome outcome = status ? WriteOutcome::unknown_under_lease : status.error().outcome;
  // A lease covers only its own table.
  if (outcome == WriteOutcome::unknown_under_lease && !has_lease(*pending.table)) {
    leased_tables_.push_back(pending.table->uuid);
    if (pending.alias != nullptr && pending.alias->table_id == pending.table->table_id) {
      aliases_->writes.record_lease(*pending.alias);
    }
  }
  if (outcome == WriteOutcome::not_applied) return Progress::not_stored;
  outcome_ = WriteOutcome::unknown;
  return status ? Progress::applied : Progress::unknown;
}

bool MutationSet::try_list_applied_tables() {
  if (operation_ != OperationKind::unlogged_batch || progress_.empty() || aliases_ != nullptr) {
    return false;
  }
  std::map<Uuid, Progress> progress_by_table;
  for (size_t index = 0; index < mutations_.size(); ++index) {
    const Progress progress = progress_[index];
    const auto entry = progress_by_table.try_emplace(mutations_[index].table->uuid, progress).first;
    if (progress == Progress::unknown || entry->second != progress) return false;
  }
  for (const auto& [uuid, progress] : progress_by_table) {
    if (progress == Progress::applied) applied_tables_.push_back(uuid);
  }
  return true;
}

bool MutationSet::has_lease(const TableSchema& table) const {
  return std::ranges::find(leased_tables_, table.uuid) != leased_tables_.end();
}

bool MutationSet::is_table_retired(const TableMutation& pending) const {
  const auto table = services_.cluster.get_metadata()->get_schema().find_table(
      pending.table->keyspace, pending.table->name);
  return table == nullptr || table->table_id != pending.table->table_id;
}

// Evaluating the statements again could give other timestamps, list positions and generated keys,
// whereas a mutation can be applied any number of times.
Task<Result<>> MutationSet::convert_mutations() {
  const auto previous_metadata =
      std::exchange(converted_metadata_, services_.cluster.get_metadata());
  options_.schema_epoch = converted_metadata_->get_epoch();
  if (aliases_ != nullptr) mutations_ = aliases_->direct_mutations;
  for (TableMutation& pending : mutations_) {
    const TableSchema& source = *pending.table;
    const auto target = converted_metadata_->get_schema().find_table(source.keyspace, source.name);
    if (target == nullptr || target->uuid != source.uuid ||
        !has_written_columns(*target, pending.mutation.partition)) {
      co_return make_error(ErrorCode::conflict,
                           "table {}.{} or a column that the request writes was dropped; its other "
                           "values may be applied",
                           source.keyspace, source.name);
    }
    if (!has_lease(source) && may_evaluate_differently(source, *target, has_json_insert_)) {
      co_return make_error(ErrorCode::conflict,
                           "table {}.{} was altered during the request, which may be applied",
                           source.keyspace, source.name);
    }
    pending.table = target.get();
    pending.replica_map = converted_metadata_->find_replica_map(target->keyspace).get();
    pending.mutation.key.table_id = target->table_id;
    co_await yield_if_needed();
  }
  if (aliases_ == nullptr) co_return Result<>();
  CO_RETURN_IF_ERROR(co_await expand_aliases());
  co_await merge_mutations();
  // The copies for a newly written table must be atomic too.
  if (operation_ == OperationKind::logged_batch) operation_ = OperationKind::batch_log;
  co_return Result<>();
}

Task<Result<>> MutationSet::write_mutation(const TableMutation& pending,
                                           replication::RequestOptions options,
                                           replication::RequestTrace& trace) {
  trace.table_id = pending.mutation.key.table_id;
  trace.token = pending.mutation.key.token;
  options.trace = &trace;
  if (operation_ == OperationKind::logged_batch) {
    options.consistency = BatchLog::raise_consistency(options.consistency, *pending.replica_map);
  }
  if (pending.alias != nullptr) {
    options.consistency =
        raise_alias_consistency(options.consistency, *pending.replica_map, *converted_metadata_);
  }
  if (has_counter_deletion_) [[unlikely]] {
    options.consistency = raise_to_each_quorum(options.consistency, *pending.replica_map);
  }
  return services_.coordinator.write(*pending.replica_map, pending.mutation, options);
}

Task<Result<>> MutationSet::write_logged_batch() {
  replication::RequestOptions options = options_;
  CO_ASSIGN_OR_RETURN(
      BatchLog::Record record,
      co_await services_.batch_log.store_batch(
          mutations_, options, outcome_ == WriteOutcome::not_applied ? &memory_ : nullptr));
  if (aliases_ != nullptr) {
    // The attempt that succeeds deletes the records of all attempts.
    aliases_->stored_rows.insert(aliases_->stored_rows.end(), record.begin(), record.end());
    record = aliases_->stored_rows;
    // No part is applied unless a statement that removes a table of an alias will find the record.
    CO_RETURN_IF_ERROR(co_await confirm_aliases());
  }
  operation_ = OperationKind::logged_batch;
  // A quorum has checked the schema of all tables, so the batch precedes any change.
  options.schema_epoch = MetadataEpoch();
  Result<> status = co_await write_all_mutations(options);
  // The record stays while a newly written table may lack the batch.
  if (aliases_ != nullptr && status) CO_RETURN_IF_ERROR(co_await confirm_aliases());
  if (status) {
    spawn(services_.batch_log.delete_record(std::move(record)));
  } else {
    // The replay of the record completes the batch.
    status.error().merge_outcome(WriteOutcome::unknown);
    status.error().retry_action = RetryAction::none;
  }
  co_return status;
}

Task<Result<>> MutationSet::write_all_mutations(replication::RequestOptions options) {
  Result<> status;
  progress_.resize(mutations_.size(), Progress::not_stored);
  for (std::span<const TableMutation> rest = mutations_; !rest.empty() && status;) {
    std::vector<Task<Result<>>> writes;
    auto group = rest.first(writes_in_order_ ? 1 : std::min(rest.size(), kMaxConcurrentWrites));
    if (!key_forms_.empty() && has_normalized_key(group.front())) {
      group = {group.begin(), std::ranges::find_if_not(group, has_normalized_key)};
    }
    std::vector<replication::RequestTrace> traces(group.size());
    writes.reserve(traces.size());
    for (size_t index = 0; index < traces.size(); ++index) {
      const bool has_applied_deltas =
          options.is_increment &&
          progress_[mutations_.size() - rest.size() + index] == Progress::applied;
      writes.push_back(has_applied_deltas ? skip_write()
                                          : write_mutation(rest[index], options, traces[index]));
    }
    std::vector<Result<>> results = co_await when_all(std::move(writes));
    trace_.add_concurrent_parts(traces);
    for (Result<>& result : results) {
      Progress& progress = progress_[mutations_.size() - rest.size()];
      progress = std::max(progress, record_outcome(rest.front(), result));
      rest = rest.subspan(1);
      if (!result && (status || needs_new_plan(result))) status = std::move(result);
    }
  }
  co_return status;
}

}  // namespace widecore::cql
