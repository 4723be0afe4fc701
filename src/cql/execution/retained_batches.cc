#include "cql/execution/retained_batches.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "cql/execution/batch_log_rows.h"
#include "model/features.h"
#include "model/partition_writer.h"
#include "replication/coordinator.h"
#include "runtime/cross_core.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

// A backup scans all buckets concurrently.
constexpr uint32_t kScanPageBytes = 16_KiB;

constexpr int64_t get_retention_time(uint64_t change_count) {
  return std::numeric_limits<int64_t>::min() + static_cast<int64_t>(change_count);
}

// A hold that `schema` lacks has a greater change count, so an outdated schema is safe.
int64_t get_first_needed_time(const Schema& schema) {
  return get_retention_time(
      find_oldest_hold_change_count(schema.backup_holds).value_or(schema.change_count + 1));
}

}  // namespace

Task<Result<>> RetainedBatches::read_records(BucketRead read, CellHandler handle_cell) {
  ReadCommand command{.key = read.bucket,
                      .slice = {.ranges = read.ranges, .row_limit = read.row_limit},
                      .byte_limit = read.byte_limit,
                      .now = get_wall_seconds(),
                      .bypass_cache = true};
  ByteBuffer unread_ranges;
  while (true) {
    const auto replica_map = cluster_.get_metadata()->find_replica_map(read.keyspace);
    if (replica_map == nullptr) {
      co_return make_error(ErrorCode::stale_metadata, "keyspace {} was dropped", read.keyspace);
    }
    read.options.deadline = get_monotonic_time() + timeout_;
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await coordinator_.read(*replica_map, command, read.options));
    for (EntryCursor entry(parse_partition(result.partition).entries); entry.is_valid();
         entry.advance()) {
      Cell cell;
      if (!entry.is_row() || !entry.get_row().get_cells().read_next(cell)) continue;
      CO_RETURN_IF_ERROR(co_await handle_cell(cell));
      if (read.row_limit != kNoRowLimit) co_return Result<>();
    }
    if (!result.has_more) co_return Result<>();
    unread_ranges.clear();
    intersect_ranges(read.ranges, {.start = result.resume_position}, unread_ranges);
    command.slice.ranges = unread_ranges;
    co_await yield_if_needed();
  }
}

Task<Result<>> RetainedBatches::write_bucket(std::string_view keyspace, PartitionKey bucket,
                                             Bytes partition, replication::RequestOptions options) {
  const auto replica_map = cluster_.get_metadata()->find_replica_map(keyspace);
  if (replica_map == nullptr) {
    co_return make_error(ErrorCode::stale_metadata, "keyspace {} was dropped", keyspace);
  }
  options.deadline = get_monotonic_time() + timeout_;
  options.creation_time = get_wall_seconds();
  options.is_replay = true;  // No size limit applies.
  co_return co_await coordinator_.write(*replica_map, {bucket, partition}, options);
}

// If a hold that `metadata` lacks is not acknowledged by now, its backup reads all the mutations.
Task<Result<>> RetainedBatches::retain_record(std::string keyspace, PartitionKey bucket,
                                              Bytes position, ConsistencyLevel consistency) {
  const MonotonicTime deadline = get_monotonic_time() + timeout_;
  std::shared_ptr<const cluster::ClusterMetadata> metadata;
  while (true) {
    metadata = cluster_.get_metadata();
    const MetadataEpoch epoch = metadata->get_epoch();
    const Result<> status = co_await coordinator_.confirm_definition(
        bucket, {.consistency = consistency, .deadline = deadline, .schema_epoch = epoch});
    if (status) break;
    if (status.error().code != ErrorCode::stale_metadata ||
        !co_await cluster_.wait_for_epoch(epoch + 1, deadline)) {
      co_return status;
    }
  }
  const Schema& schema = metadata->get_schema();
  if (schema.backup_holds.empty()) co_return Result<>();
  ByteBuffer ranges;
  append_row_range(ranges, position);
  // If the record is gone, whoever deleted it has called this function.
  co_return co_await read_records(
      {keyspace, bucket, ranges, {.consistency = consistency, .has_blocking_read_repair = false}},
      [&](Cell cell) -> Task<Result<>> {
        ByteBuffer retained_position;
        append_number_component(retained_position, get_retention_time(schema.change_count));
        append_number_component(retained_position, static_cast<int64_t>(compute_hash(
                                                       position, cell.liveness.timestamp)));
        retained_position.push_back(kRowSuffix);
        // recover-metadata-quorum can repeat a change count whose records were deleted.
        cell.liveness = {get_wall_microseconds()};
        co_return co_await write_bucket(keyspace, bucket,
                                        encode_row(retained_position, {&cell, 1}, {}),
                                        {.consistency = consistency});
      });
}

// A record is retained before it is deleted, so the stored records must be read first.
Task<Result<>> RetainedBatches::scan_bucket(const TableSchema& log, int bucket,
                                            HeldBatchRange range, BatchHandler handle_batch) {
  const std::string key = make_bucket_key(bucket);
  ByteBuffer stored_ranges;
  append_time_range(stored_ranges, to_microseconds(range.min_stored_time * 1s));
  ByteBuffer retained_ranges;
  append_time_range(retained_ranges, get_retention_time(range.min_change_count), 0);
  for (const bool is_finished : {false, true}) {
    bool continues = true;
    const auto handle_cell = [&](Cell cell) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(const StoredBatch batch, co_await decode_batch(cell.value));
      CO_ASSIGN_OR_RETURN(continues, co_await handle_batch({batch, compute_hash(cell.value),
                                                            cell.value.size(), is_finished}));
      if (continues) co_return Result<>();
      co_return make_error(ErrorCode::conflict, "the handler has ended the scan");
    };
    Result<> status =
        co_await read_records({.keyspace = log.keyspace,
                               .bucket = {log.table_id, compute_token(key), key},
                               .ranges = is_finished ? retained_ranges : stored_ranges,
                               .options = {.consistency = ConsistencyLevel::each_quorum,
                                           .has_blocking_read_repair = false},
                               .byte_limit = kScanPageBytes},
                              handle_cell);
    if (!continues) break;
    CO_RETURN_IF_ERROR(std::move(status));
  }
  co_return Result<>();
}

Task<Result<>> RetainedBatches::remove_released_from_bucket(const TableSchema& log, int bucket,
                                                            replication::RequestOptions options) {
  const std::string key = make_bucket_key(bucket);
  const PartitionKey partition_key{log.table_id, compute_token(key), key};
  ByteBuffer ranges;
  append_time_range(ranges, get_retention_time(0),
                    get_first_needed_time(cluster_.get_metadata()->get_schema()));
  // A record from a faster clock survives the first deletion.
  for (bool has_record = true; std::exchange(has_record, false);) {
    CO_RETURN_IF_ERROR(co_await read_records(
        {log.keyspace, partition_key, ranges, options, /*row_limit=*/1},
        [&](Cell cell) -> Task<Result<>> {
          has_record = true;
          ByteBuffer partition;
          append_header(partition);
          EntryWriter writer(partition);
          ByteReader reader(ranges);
          writer.append_range_tombstone(
              read_range(reader),
              {std::max(cell.liveness.timestamp, get_wall_microseconds()), get_wall_seconds()});
          writer.finish();
          co_return co_await write_bucket(log.keyspace, partition_key, partition, options);
        }));
  }
  co_return Result<>();
}

Task<> RetainedBatches::remove_released_records(bool is_forced) {
  const auto metadata = cluster_.get_metadata();
  const Schema& schema = metadata->get_schema();
  // A hold may have come and gone between two calls, and then has changed the logs' versions.
  uint64_t log_version = 0;
  const auto logs = list_batch_logs(schema);
  for (const auto& log : logs) log_version = std::max(log_version, log->version);
  const RemovalState state(log_version, find_oldest_hold_change_count(schema.backup_holds));
  if (!is_feature_enabled(schema, Feature::backup_holds) || (!is_forced && state == last_removal_))
    co_return;
  last_removal_ = state;
  const NodeId node = metadata->get_local_node_id();
  for (const auto& log : logs) {
    const auto replica_map = metadata->find_replica_map(log->keyspace);
    for (int bucket = 0; bucket < kBucketCount; ++bucket) {
      co_await yield_if_needed();
      const Token token = compute_token(make_bucket_key(bucket));
      if (std::ranges::count(replica_map->get_replicas(token), node) == 0 ||
          metadata->get_owning_core(node, token) != get_core_id()) {
        continue;
      }
      const Result<> status = co_await remove_released_from_bucket(
          *log, bucket, {.consistency = ConsistencyLevel::quorum});
      if (status) continue;
      log_debug("removal of the retained batches of keyspace {}: {}", log->keyspace,
                status.error().message);
      last_removal_.reset();
      break;
    }
  }
}

Task<Result<>> RetainedBatches::remove_all_records(const TableSchema& log, int bucket,
                                                   replication::RequestOptions options) {
  CO_RETURN_IF_ERROR(co_await remove_released_from_bucket(log, bucket, options));
  const std::string key = make_bucket_key(bucket);
  ByteBuffer ranges;
  append_time_range(ranges, get_retention_time(0), 0);
  co_return co_await read_records(
      {log.keyspace, {log.table_id, compute_token(key), key}, ranges, options, /*row_limit=*/1},
      [&](Cell) -> Task<Result<>> {
        co_return make_error(ErrorCode::not_ready,
                             "a backup or snapshot retains batches of keyspace {}; repeat the "
                             "command after the end of the backup, two hours after its failure, or "
                             "10 minutes after the snapshot; `status` shows the remaining time",
                             log.keyspace);
      });
}

WallSeconds RetainedBatches::limit_settled_time(const Schema& schema, WallSeconds time) {
  settled_times_[schema.change_count] = time;
  const std::optional<uint64_t> hold = find_oldest_hold_change_count(schema.backup_holds);
  auto entry = settled_times_.lower_bound(hold.value_or(UINT64_MAX));
  WallSeconds limit = 0;
  if (entry != settled_times_.begin()) {
    limit = (--entry)->second;
    settled_times_.erase(settled_times_.begin(), entry);
  }
  return hold ? std::min(time, limit) : time;
}

}  // namespace widecore::cql
