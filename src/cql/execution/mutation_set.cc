#include "cql/execution/mutation_set.h"

#include <algorithm>

#include "cluster/cluster_service.h"
#include "model/merge.h"
#include "model/partition_transform.h"
#include "replication/coordinator.h"
#include "replication/routing/quorum.h"
#include "runtime/synchronization.h"

namespace widecore::cql {
namespace {

using protocol::OperationKind;

constexpr size_t kMaxConcurrentWrites = 256;
// The versions of a partition that one call merges, which bounds the time between yields.
constexpr size_t kMergeFanIn = 8;
// The memory of a mutation besides its key and partition.
constexpr size_t kMutationOverheadBytes = 64;

bool is_stale(const Result<>& status) {
  return !status && status.error().code == ErrorCode::stale_metadata;
}

// Returns the column of `target` in which a value of `column` has the same meaning, or null.
const ColumnSchema* find_equivalent_column(const TableSchema& source, const ColumnSchema& column,
                                           const TableSchema& target) {
  const auto same = std::ranges::find(target.columns, column.id, &ColumnSchema::id);
  if (source.uuid == target.uuid && same != target.columns.end()) return &*same;
  const ColumnSchema* match = target.find_column(column.name);
  if (match == nullptr) return nullptr;
  ColumnSchema expected = column;
  expected.id = match->id;
  return *match == expected ? match : nullptr;
}

// Returns nothing unless the same statement would write the same values to `target`.
std::optional<ByteBuffer> convert_partition(Bytes partition, const TableSchema& source,
                                            const TableSchema& target) {
  bool is_equivalent =
      source.uuid == target.uuid ||
      (source.partition_key_count == target.partition_key_count &&
       source.clustering_count == target.clustering_count &&
       source.options.default_ttl_seconds == target.options.default_ttl_seconds &&
       std::ranges::all_of(source.columns, [&](const ColumnSchema& column) {
         return !column.is_primary_key() || find_equivalent_column(source, column, target);
       }));
  const auto convert_cell = [&](Cell& cell) {
    const ColumnSchema* match = find_equivalent_column(
        source, *std::ranges::find(source.columns, cell.column_id, &ColumnSchema::id), target);
    is_equivalent &= match != nullptr;
    if (match != nullptr) cell.column_id = match->id;
    return match != nullptr;
  };
  ByteBuffer converted = transform_partition(
      parse_partition(partition), {convert_cell, [](Tombstone tombstone) { return tombstone; },
                                   [](Liveness marker) { return marker; }});
  if (!is_equivalent) return std::nullopt;
  return converted;
}

}  // namespace

MutationSet::MutationSet(ExecutionServices& services, ValueArena& arena,
                         replication::RequestTrace& trace, OperationKind& operation)
    : services_(services), arena_(arena), trace_(trace), operation_(operation) {
  if (operation == OperationKind::logged_batch) operation = OperationKind::batch_log;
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
  if (!parse_partition(mutation.partition).is_empty()) mutations_.push_back(pending);
  return {};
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

Task<Result<>> MutationSet::apply_mutations(replication::RequestOptions options) {
  options_ = options;
  if (mutations_.size() > 1) {
    co_await merge_mutations();
    for (const TableMutation& pending : mutations_) {
      CO_RETURN_IF_ERROR(services_.coordinator.validate_write(pending.mutation));
    }
  }
  // One mutation is atomic by itself.
  if (operation_ == OperationKind::batch_log && mutations_.size() < 2) {
    operation_ = OperationKind::write;
  }
  while (true) {
    Result<> status =
        co_await (operation_ == OperationKind::batch_log ? write_logged_batch()
                  : mutations_.size() == 1 ? write_mutation(mutations_[0], options_, trace_)
                                           : write_all_mutations(options_));
    if (status) [[likely]]
      co_return status;
    if (is_stale(status)) {
      if (!co_await services_.cluster.wait_for_epoch(options_.schema_epoch + 1,
                                                     options_.deadline)) {
        status.error().code = ErrorCode::timeout;
        co_return status;
      }
      const bool can_replan =
          std::ranges::all_of(mutations_, std::bind_front(&MutationSet::is_table_retired, this));
      may_be_applied_ = true;
      const Result<> conversion = co_await convert_mutations();
      if (conversion) continue;
      if (can_replan) co_return status;
      status.error() = {ErrorCode::replica_failure, conversion.error().message,
                        status.error().replicas};
    }
    if (may_be_applied_ && !replication::is_outcome_unknown(status.error().code)) {
      status.error().code = ErrorCode::replica_failure;
      status.error().message += "; other parts of the request may be applied";
    }
    co_return status;
  }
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
  for (TableMutation& pending : mutations_) {
    const TableSchema& source = *pending.table;
    const auto target = converted_metadata_->get_schema().find_table(source.keyspace, source.name);
    std::optional<ByteBuffer> partition =
        target ? convert_partition(pending.mutation.partition, source, *target) : std::nullopt;
    if (!partition) {
      co_return make_error(ErrorCode::conflict,
                           "table {}.{} or a column that the request writes was dropped; its other "
                           "values may be applied",
                           source.keyspace, source.name);
    }
    pending.table = target.get();
    pending.replica_map = converted_metadata_->find_replica_map(target->keyspace).get();
    pending.mutation.key.table_id = target->table_id;
    pending.mutation.partition = arena_.store_buffer(std::move(*partition));
    co_await yield_if_needed();
  }
  co_return Result<>();
}

Task<Result<>> MutationSet::write_mutation(const TableMutation& pending,
                                           replication::RequestOptions options,
                                           replication::RequestTrace& trace) {
  trace.table_id = pending.mutation.key.table_id;
  trace.token = pending.mutation.key.token;
  options.trace = &trace;
  return services_.coordinator.write(*pending.replica_map, pending.mutation, options);
}

Task<Result<>> MutationSet::write_logged_batch() {
  replication::RequestOptions options = options_;
  options.consistency = BatchLog::raise_consistency(options.consistency);
  CO_ASSIGN_OR_RETURN(BatchLog::Record record,
                      co_await services_.batch_log.store_batch(mutations_, options));
  operation_ = OperationKind::logged_batch;
  // The record's replicas have checked the schema of all tables, so the batch precedes any change.
  options.schema_epoch = 0;
  Result<> status = co_await write_all_mutations(options);
  if (status) {
    spawn(services_.batch_log.delete_record(std::move(record)));
  } else {
    // Only a timeout of type BATCH tells a client that the batch will be completed.
    status.error().code = ErrorCode::timeout;
  }
  co_return status;
}

Task<Result<>> MutationSet::write_all_mutations(replication::RequestOptions options) {
  Result<> status;
  for (std::span<const TableMutation> rest = mutations_; !rest.empty() && status;) {
    std::vector<Task<Result<>>> writes;
    std::vector<replication::RequestTrace> traces(std::min(rest.size(), kMaxConcurrentWrites));
    for (; writes.size() < traces.size(); rest = rest.subspan(1)) {
      writes.push_back(write_mutation(rest[0], options, traces[writes.size()]));
    }
    std::vector<Result<>> results = co_await when_all(std::move(writes));
    trace_.add_concurrent_parts(traces);
    for (Result<>& result : results) {
      may_be_applied_ |= result || replication::is_outcome_unknown(result.error().code);
      if (!result && (status || is_stale(result))) status = std::move(result);
    }
  }
  co_return status;
}

}  // namespace widecore::cql
