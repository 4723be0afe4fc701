#include "replication/counters/counter_leader.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "cluster/clock/clock_gate.h"
#include "model/features.h"
#include "model/partition_transform.h"
#include "model/table_change.h"
#include "model/timestamp_floors.h"
#include "runtime/process.h"
#include "runtime/unix_time.h"

namespace widecore::replication {
namespace {

// A request joins a batch only up to this size.
constexpr size_t kMaxBatchBytes = 32_KiB;
// And only up to this many counters in its rows, since a round reads and writes all that are in
// use.
constexpr size_t kMaxBatchCounterCount = 16384;
// With at most this many columns, kMaxBatchBytes keeps a batch far below the limits of a round.
constexpr size_t kMaxUncountedColumnCount = 16;
// Batches outlive the requests that time out, so admission control does not bound them.
constexpr size_t kMaxQueuedBytes = 8_MiB;
constexpr size_t kBatchOverheadBytes = 512;
// About 900 KiB in one counter, which every round reads.
constexpr size_t kMaxRaisedShardCount = 16384;
constexpr size_t kMaxConcurrentFoldCount = 16;
constexpr Duration kFoldTimeout = 2s;
constexpr Duration kMaxLogCommitDuration = 1s;
// A lineage that started further in the future has a time from before a correction of the clocks.
constexpr Duration kMaxLineageLead = 1s;

// Of one round: the counters that have a delta or stored cells.
size_t get_max_counter_count() {
  return std::max<size_t>(get_memory_budget() / 16, 32_MiB) / CounterSet::kCounterBytes;
}

// Each of `partitions` has its size before it.
Task<size_t> count_cells(Bytes partitions) {
  size_t count = 0;
  const auto add_cells = [&](CellCursor cells) {
    for (Cell cell; cells.read_next(cell);) ++count;
  };
  for (ByteReader reader(partitions); !reader.is_at_end();) {
    const PartitionView view = parse_partition(reader.read_sized_bytes());
    add_cells(CellCursor(view.header.static_cells));
    for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
      if (entry.is_row()) add_cells(entry.get_row().get_cells());
      co_await yield_if_needed();
    }
  }
  co_return count;
}

absl::InlinedVector<uint64_t, 1> compute_row_hashes(Bytes partition) {
  absl::InlinedVector<uint64_t, 1> hashes;
  for (EntryCursor entry(parse_partition(partition).entries); entry.is_valid(); entry.advance()) {
    if (entry.is_row()) hashes.push_back(compute_hash(entry.get_position(), 0));
  }
  return hashes;
}

std::unexpected<Error> make_memory_error() {
  return make_error(ErrorCode::overloaded, "other increments hold the memory for counters");
}

// Returns a level at which the read of a round finds every successful deletion. Those reach a
// majority in each datacenter, which includes the leader's.
ConsistencyLevel select_read_level(ConsistencyLevel write_level) {
  const bool counts_replicas =
      write_level <= ConsistencyLevel::three || write_level == ConsistencyLevel::local_one;
  return counts_replicas ? ConsistencyLevel::local_quorum : write_level;
}

// Whether the columns that both definitions have mean the same under `source` and `target`.
bool has_same_meaning(const TableSchema& source, const TableSchema* target) {
  return target != nullptr && classify_table_change(source, *target) < TableChange::redefinition &&
         source.legacy_key_stage == target->legacy_key_stage;
}

ByteBuffer remove_dropped_cells(const TableSchema& table, Bytes partition) {
  return transform_partition(
      parse_partition(partition),
      {[&](Cell& cell) { return find_column_by_id(table, cell.column_id) != nullptr; },
       [](Tombstone tombstone) { return tombstone; }, [](Liveness marker) { return marker; }});
}

}  // namespace

Task<Result<>> CounterLeader::apply_deltas(Mutation mutation, RequestOptions options) {
  // The next round of a partition needs the sync of the last, and must not start without it.
  if (const Duration duration = store_.get_log_commit_duration();
      duration > kMaxLogCommitDuration) {
    co_return make_error(ErrorCode::not_ready,
                         "the replica cannot lead an increment: its commit log has been writing "
                         "for {} ms",
                         duration / 1ms);
  }
  if (queued_bytes_ >= kMaxQueuedBytes) {
    co_return make_error(ErrorCode::overloaded, "over {} bytes of counter increments are queued",
                         kMaxQueuedBytes);
  }
  request_count_.increment();
  const auto [queue, is_idle] =
      queues_.try_emplace({mutation.key.table_id, std::string(mutation.key.bytes)});
  auto& batches = queue->second;
  const TableSchema* const table = directory_.find_table(mutation.key.table_id);
  const size_t column_count = table == nullptr ? 0 : table->columns.size();
  absl::InlinedVector<uint64_t, 1> row_hashes;
  if (column_count > kMaxUncountedColumnCount && mutation.partition.size() <= kMaxBatchBytes) {
    row_hashes = compute_row_hashes(mutation.partition);
  }
  const auto has_room_for_rows = [&](const Batch& batch) {
    const size_t new_row_count = std::ranges::count_if(
        row_hashes, [&](uint64_t hash) { return !batch.row_hashes.contains(hash); });
    return new_row_count == 0 ||
           (batch.row_hashes.size() + new_row_count) * column_count <= kMaxBatchCounterCount;
  };
  auto entry = std::ranges::find_if(batches, [&](const std::shared_ptr<Batch>& batch) {
    return batch->options.consistency == options.consistency &&
           batch->options.schema_epoch == options.schema_epoch &&
           batch->partitions.size() + mutation.partition.size() <= kMaxBatchBytes &&
           has_room_for_rows(*batch);
  });
  if (entry == batches.end()) {
    entry = batches.insert(entry, std::make_shared<Batch>());
    (*entry)->options = {.consistency = options.consistency,
                         .deadline = options.deadline,
                         .creation_time = options.creation_time,
                         .schema_epoch = options.schema_epoch};
    queued_bytes_ += kBatchOverheadBytes;
  }
  const std::shared_ptr<Batch> batch = *entry;
  batch->options.deadline = std::max(batch->options.deadline, options.deadline);
  batch->options.creation_time = std::min(batch->options.creation_time, options.creation_time);
  batch->row_hashes.insert(row_hashes.begin(), row_hashes.end());
  queued_bytes_ -= batch->partitions.size();
  append_sized_bytes(batch->partitions, mutation.partition);
  queued_bytes_ += batch->partitions.size();
  if (is_idle) spawn(SchedulingClass::write, run_rounds(queue, mutation.key.token));
  if (co_await batch->is_finished.wait_until(options.deadline)) co_return batch->status;
  co_return std::unexpected(
      Error{ErrorCode::timeout,
            fmt::format("the increment did not reach consistency level {} before the deadline",
                        get_consistency_level_name(options.consistency)),
            {.required = 1}});
}

// A base hides every version of the shards below it. So a leader continues and folds only groups
// whose whole history is in its store, and no snapshot or returning disk can have more of those.
Result<> CounterLeader::update_lineage() {
  lineage_ = find_store_lineage().value_or(lineage_);
  const cluster::ClockGate& clock = cluster_.get_clock_gate();
  const Result<cluster::VerifiedTime> time = clock.get_verified_time();
  if (!time) return lineage_.id == 0 ? Result<>(std::unexpected(time.error())) : Result<>();
  const int64_t now = time->get_microseconds() + to_microseconds(clock.get_clock_correction());
  if (lineage_.id == 0 || lineage_.start_microseconds > now + to_microseconds(kMaxLineageLead)) {
    lineage_ = {get_random()() | 1, now - to_microseconds(get_monotonic_time() - start_time_)};
    record_store_lineage(lineage_);
  }
  return {};
}

// A shard continues from its last version in the local store, so it ends when that may be lost.
Result<CounterWriter> CounterLeader::get_writer(TableId table_id) {
  if (std::exchange(discard_count_, store_.get_discard_count()) != discard_count_) {
    incarnation_ = 0;
    lineage_ = {};  // Only the position file tells whether it continues.
  }
  while (incarnation_ == 0) incarnation_ = get_random()();
  RETURN_IF_ERROR(update_lineage());
  Timestamp min_timestamp = lineage_.start_microseconds;
  if (is_feature_enabled(cluster_.get_metadata()->get_schema(), Feature::counter_restores)) {
    first_increment_times_.clear();
  } else {
    // A restore does not lower timestamps yet, so the groups of a table must be above the
    // tombstones of the one that a TRUNCATE has replaced.
    const Timestamp now = get_wall_microseconds();
    Timestamp& first_time = first_increment_times_.try_emplace(table_id, now).first->second;
    first_time = std::min(first_time, now);
    min_timestamp = std::max(min_timestamp, first_time);
  }
  // With the table id, a restore into another table brings no shards of its writers.
  return CounterWriter{compute_hash(serialize(lineage_.id), table_id.get_value()), incarnation_,
                       min_timestamp};
}

// A total repeats earlier increments, so it must not arrive after a tombstone that covers them has
// been purged. The timestamp floor ensures that for a shard above it. An older shard may continue
// while every tombstone that can be purged before the cutoff refuses this write is before the
// horizon, because the round has then read it.
CounterSet::TimestampBounds CounterLeader::get_timestamp_bounds(const TableSchema& table,
                                                                Token token,
                                                                WallSeconds creation_time) const {
  const Timestamp floor =
      cluster_.get_metadata()->get_schema().timestamp_floors->get_write_floor(table);
  const int64_t horizon =
      local_replica_.get_purge_hooks().get_cleanup_rule(table.table_id, token).replicated_horizon;
  const bool knows_purgeable_tombstones = horizon + table.options.gc_grace_seconds >= creation_time;
  const Timestamp max_settled = horizon * 1'000'000 + kSettledCounterOffset;
  return {max_settled, std::max(floor + 1, max_settled),
          knows_purgeable_tombstones ? kMissingTimestamp : floor + 1, get_wall_microseconds()};
}

Result<std::shared_ptr<const ReplicaMap>> CounterLeader::find_replica_map(const PartitionKey& key) {
  std::shared_ptr<const ReplicaMap> map = directory_.find_replica_map(key.table_id);
  if (map == nullptr) {
    return make_error(ErrorCode::stale_metadata, "table id {} was dropped or truncated",
                      key.table_id);
  }
  if (!directory_.is_local_node_replica(*map, key.token)) {
    return make_error(ErrorCode::not_ready, "the node is no replica of token {}", key.token);
  }
  return map;
}

Task<> CounterLeader::run_rounds(Queues::iterator queue, Token token) {
  for (auto& batches = queue->second; !batches.empty();) {
    const std::shared_ptr<Batch> batch = std::move(batches.front());
    batches.pop_front();
    round_count_.increment();
    batch->status = co_await run_round(queue->first, token, *batch);
    batch->is_finished.set();
    // The next round must read what this one has sent to any replica.
    if (!batch->status && batch->status.error().may_be_applied()) {
      co_await local_replica_.wait_until_synced();
    }
    if (batch->has_started_write) record_unsynced_lineage_writes(--unsynced_write_count_);
    queued_bytes_ -= kBatchOverheadBytes + batch->partitions.size();
    co_await yield_if_needed();
  }
  queues_.erase(queue);
}

Task<Result<>> CounterLeader::read_counters(const PartitionKey& key, const RequestOptions& options,
                                            bool is_local, CounterSet& counters,
                                            ResultMemory::Reservation* memory) {
  const ByteBuffer ranges = co_await counters.encode_ranges();
  ReadCommand command{.key = key, .slice = {.ranges = ranges}, .now = options.creation_time};
  ByteBuffer unread_ranges;
  for (bool has_more = true; has_more;) {
    CO_ASSIGN_OR_RETURN(const auto map, find_replica_map(key));
    ReadResult result;
    if (!is_local) {
      CO_ASSIGN_OR_RETURN(result, co_await reads_.coordinate_read(*map, command, options));
    } else if (!local_replica_.try_read_cached(command, result)) {
      const ReadRequest request{.command = command,
                                .versions = {map->get_version(), options.schema_epoch}};
      CO_ASSIGN_OR_RETURN(result, co_await local_replica_.read_partition(request));
    }
    if (memory != nullptr &&
        !memory->try_reserve(counters.estimate_memory(result.partition.size()))) {
      co_return make_memory_error();
    }
    co_await counters.add_stored_data(std::move(result.partition));
    if (counters.get_counter_count() > get_max_counter_count()) {
      co_return make_error(ErrorCode::overloaded,
                           "the incremented rows of one partition have over {} counters; increment "
                           "fewer rows at a time",
                           get_max_counter_count());
    }
    unread_ranges.clear();
    has_more = result.has_more &&
               intersect_ranges(ranges, {.start = result.resume_position}, unread_ranges);
    command.slice.ranges = unread_ranges;
  }
  co_return {};
}

// The local replica has the totals of `writer`, and the others may have deletions that it lacks.
Task<Result<>> CounterLeader::read_all_versions(const PartitionKey& key, RequestOptions options,
                                                CounterSet& counters, CounterWriter& writer,
                                                ResultMemory::Reservation& memory) {
  CO_ASSIGN_OR_RETURN(const auto map, find_replica_map(key));
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(planner_.plan_request(*map, key, options, Operation::write, plan));
  if (counters.is_empty()) co_return {};
  if (lineage_.id == 0) std::ignore = co_await cluster_.get_clock_gate().wait_for_verified_time();
  CO_RETURN_IF_ERROR(co_await read_counters(key, options, /*is_local=*/true, counters, &memory));
  // If the store has discarded data during the read, this is a new incarnation, without shards.
  CO_ASSIGN_OR_RETURN(writer, get_writer(key.table_id));
  options.consistency = select_read_level(options.consistency);
  options.has_blocking_read_repair = false;
  co_return co_await read_counters(key, options, /*is_local=*/false, counters, &memory);
}

Task<Result<>> CounterLeader::run_round(const PartitionId& partition_id, Token token,
                                        Batch& batch) {
  // The plan only selects the memory pool. try_round() reports an unavailable level.
  CO_ASSIGN_OR_RETURN(const auto map,
                      find_replica_map({partition_id.first, token, partition_id.second}));
  ReplicaPlan plan;
  std::ignore = directory_.plan_request(*map, token, select_read_level(batch.options.consistency),
                                        Operation::read, plan);
  ResultMemory::Reservation memory(round_memory_, plan);
  while (true) {
    Result<> status = co_await try_round(partition_id, token, batch, memory);
    if (!memory.has_failed()) [[likely]]
      co_return status;
    CO_RETURN_IF_ERROR(co_await memory.wait_for_memory(batch.options.deadline));
  }
}

Task<Result<>> CounterLeader::try_round(const PartitionId& partition_id, Token token, Batch& batch,
                                        ResultMemory::Reservation& memory) {
  const PartitionKey key{partition_id.first, token, partition_id.second};
  const size_t cell_count = co_await count_cells(batch.partitions);
  if (cell_count > get_max_counter_count()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the request changes {} counters of one partition, and the limit is {}; "
                         "increment fewer rows at a time",
                         cell_count, get_max_counter_count());
  }
  if (!memory.try_reserve(cell_count * CounterSet::kCounterBytes)) co_return make_memory_error();
  // A failed round discards the shared row set, which may have deletions that were not applied.
  CounterSet counters(shared_row_sets_.take_row_set(partition_id));
  for (ByteReader reader(batch.partitions); !reader.is_at_end();) {
    co_await counters.add_deltas(reader.read_sized_bytes());
  }
  RequestOptions options = batch.options;
  // The horizon must be from before the read.
  CO_RETURN_IF_ERROR(find_replica_map(key));
  const auto metadata = cluster_.get_metadata();  // It owns `table`.
  const TableSchema* const table = directory_.find_table(key.table_id);
  const CounterSet::TimestampBounds bounds =
      get_timestamp_bounds(*table, key.token, options.creation_time);
  co_await counters.complete_row_sets(*table);
  CounterWriter writer;
  if (Result<> status = co_await read_all_versions(key, options, counters, writer, memory);
      !status) {
    Error& error = status.error();
    if (error.code == ErrorCode::corruption || error.code == ErrorCode::io_error) {
      error = {ErrorCode::replica_failure, std::move(error.message), {.required = 1, .failed = 1}};
    }
    error.outcome = WriteOutcome::not_applied;
    co_return status;
  }
  const ByteBuffer partition = co_await counters.encode_totals(writer, bounds);
  if (counters.get_max_raised_shard_count() > kMaxRaisedShardCount) {
    co_return make_error(ErrorCode::overloaded,
                         "a counter was incremented together with over {} counters that were "
                         "deleted after the purge horizon; increment it in a separate request, or "
                         "retry once the horizon has passed those deletions",
                         kMaxRaisedShardCount);
  }
  CO_ASSIGN_OR_RETURN(const auto map, find_replica_map(key));
  options.requires_local_replica = true;
  batch.has_started_write = true;
  record_unsynced_lineage_writes(++unsynced_write_count_);
  if (Result<> status = co_await writes_.coordinate_write(*map, {key, partition}, options);
      !status) {
    CO_RETURN_IF_ERROR(
        co_await resend_totals(*table, {key, partition}, options, std::move(status.error())));
  }
  if (std::optional<SharedRowSet> row_set = counters.take_shared_row_set()) {
    shared_row_sets_.store_row_set(partition_id, std::move(*row_set));
  }
  if (counters.needs_fold() && can_start_fold(*map, key)) {
    CounterSet keys = co_await counters.copy_foldable_counters();
    spawn(run_fold(partition_id, token, std::move(keys), writer, options));
  }
  co_return {};
}

// The sender cannot repeat deltas that may be applied, but totals are idempotent. They keep their
// creation time, so the cutoffs of a raised floor treat them like the copy that catch-up delivers.
Task<Result<>> CounterLeader::resend_totals(const TableSchema& table, Mutation totals,
                                            RequestOptions options, Error error) {
  while (error.code == ErrorCode::stale_metadata && error.may_be_applied() &&
         co_await cluster_.wait_for_epoch(options.schema_epoch + 1, options.deadline) &&
         co_await cluster_.wait_for_table_release(table.table_id, options.deadline)) {
    const auto map = find_replica_map(totals.key);
    const TableSchema* const new_table = directory_.find_table(table.table_id);
    if (!map || !has_same_meaning(table, new_table)) break;
    // The totals include the other counters of their rows, which the change may have dropped.
    const ByteBuffer partition = remove_dropped_cells(*new_table, totals.partition);
    if (parse_partition(partition).is_empty()) break;
    options.schema_epoch = cluster_.get_metadata()->get_epoch();
    Result<> status = co_await writes_.coordinate_write(**map, {totals.key, partition}, options);
    if (status) co_return status;
    status.error().merge_outcome(error.outcome);
    error = std::move(status.error());
  }
  co_return std::unexpected(std::move(error));
}

bool CounterLeader::can_start_fold(const ReplicaMap& replica_map, const PartitionKey& key) {
  ReplicaPlan plan;
  return folding_partitions_.size() < kMaxConcurrentFoldCount &&
         !folding_partitions_.contains({key.table_id, std::string(key.bytes)}) &&
         replica_map.get_next_placement() == nullptr &&
         directory_.plan_request(replica_map, key.token, ConsistencyLevel::all, Operation::read,
                                 plan);
}

Task<> CounterLeader::run_fold(PartitionId partition, Token token, CounterSet counters,
                               CounterWriter writer, RequestOptions options) {
  folding_partitions_.insert(partition);
  options.consistency = ConsistencyLevel::all;
  options.deadline = get_monotonic_time() + kFoldTimeout;
  const Result<> status =
      co_await fold_shards({partition.first, token, partition.second}, counters, writer, options);
  // A later increment tries again.
  if (!status) log_debug("the fold of token {} has failed: {}", token, status.error().message);
  folding_partitions_.erase(partition);
}

// The blocking read repair leaves the current shards of `writer` on all replicas.
Task<Result<>> CounterLeader::fold_shards(PartitionKey key, CounterSet& counters,
                                          CounterWriter writer, RequestOptions options) {
  CO_RETURN_IF_ERROR(co_await read_counters(key, options, /*is_local=*/false, counters, nullptr));
  // A later incarnation may have chosen its generation before the repair.
  if (get_writer(key.table_id) != writer) co_return {};
  const ByteBuffer partition = co_await counters.encode_fold(writer);
  if (parse_partition(partition).is_empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto map, find_replica_map(key));
  fold_count_.increment();
  co_return co_await writes_.coordinate_write(*map, {key, partition}, options);
}

}  // namespace widecore::replication
