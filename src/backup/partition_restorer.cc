#include "backup/partition_restorer.h"

#include "backup/backup_context.h"
#include "backup/replica_retries.h"
#include "backup/table_selection.h"
#include "cluster/cluster_service.h"
#include "model/legacy_keys.h"
#include "model/merge.h"
#include "model/omitted_cells.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "storage/staged_partition.h"

namespace widecore::backup {
namespace {

// A replica applies a mutation without yielding, but an upload costs it several syncs.
constexpr size_t kMaxMutationBytes = 1_MiB;
// Far below the limit of any node, even if other column ids enlarge the partition.
constexpr size_t kUncheckedMutationBytes = 16_KiB;
// For each core. It is a small part of a replica's commit log queue, which clients share. A larger
// mutation is sent alone.
constexpr size_t kMaxInFlightBytes = 256_KiB;
constexpr size_t kMaxInFlightWriteCount = 64;
constexpr Duration kWriteTimeout = 10s;

Bytes find_largest_value(Bytes partition) {
  Bytes largest_value;
  const auto inspect_cells = [&](CellCursor cursor) {
    for (Cell cell; cursor.read_next(cell);) {
      if (cell.value.size() > largest_value.size()) largest_value = cell.value;
    }
  };
  const PartitionView view = parse_partition(partition);
  inspect_cells(CellCursor(view.header.static_cells));
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    if (entry.is_row()) inspect_cells(entry.get_row().get_cells());
  }
  return largest_value;
}

ByteBuffer merge_parts(const std::vector<ByteBuffer>& parts) {
  ByteBuffer merged;
  merge_partitions(std::vector<Bytes>(parts.begin(), parts.end()), merged);
  return merged;
}

}  // namespace

PartitionRestorer::PartitionRestorer(BackupContext& context, WallSeconds min_expiry)
    : context_(context), min_expiry_(min_expiry), in_flight_bytes_(kMaxInFlightBytes) {}

void PartitionRestorer::begin_partition(const TableSchema& table,
                                        const PartitionConverter& converter, std::string key) {
  partition_.emplace(table, converter, std::move(key));
}

Task<Result<>> PartitionRestorer::add_part(ByteBuffer part) {
  if (!partition_) co_return Result<>();
  if (has_placeholders(part)) {
    omit_partition(kPlaceholderDescription);
    co_return Result<>();
  }
  partition_->byte_count += part.size();
  partition_->buffered_parts.push_back(std::move(part));
  if (partition_->byte_count <= kMaxMutationBytes) co_return Result<>();
  co_return co_await upload_buffered_parts();
}

Task<Result<>> PartitionRestorer::keep_uploads_alive() {
  if (!partition_) co_return Result<>();
  for (PartitionUpload& upload : partition_->uploads) {
    CO_RETURN_IF_ERROR(co_await upload.keep_upload_alive());
  }
  co_return Result<>();
}

Task<Result<>> PartitionRestorer::finish_partition() {
  if (!partition_ || partition_->byte_count == 0) co_return write_status_;
  if (partition_->uploads.empty()) {
    std::vector<ByteBuffer>& parts = partition_->buffered_parts;
    if (parts.size() > 1) {
      ByteBuffer merged = merge_parts(parts);
      parts.clear();
      parts.push_back(std::move(merged));
    }
    bool fits_mutation = parts[0].size() <= kUncheckedMutationBytes;
    if (!fits_mutation) {
      const ByteBuffer converted =
          partition_->converter.convert_partition(parts[0], get_wall_seconds(), min_expiry_);
      fits_mutation = (co_await validate_mutation_size(converted)).has_value();
    }
    if (fits_mutation) {
      Semaphore::Permit permit = co_await in_flight_bytes_.acquire(std::clamp(
          parts[0].size(), kMaxInFlightBytes / kMaxInFlightWriteCount, kMaxInFlightBytes));
      writes_.spawn(write_mutation(partition_->table, partition_->converter, partition_->key,
                                   std::move(parts[0]), std::move(permit)));
      partition_.reset();
      co_return write_status_;
    }
    CO_RETURN_IF_ERROR(co_await upload_buffered_parts());
  }
  co_return co_await install_uploads();
}

Task<Result<>> PartitionRestorer::wait_for_writes() {
  co_await writes_.wait();
  co_return write_status_;
}

void PartitionRestorer::omit_partition(std::string_view reason) {
  oversized_partition_ =
      fmt::format("table {} at token {}: {}", format_table_name(partition_->table),
                  compute_token(partition_->key), reason);
  partition_.reset();
}

Task<Result<>> PartitionRestorer::upload_buffered_parts() {
  Partition& partition = *partition_;
  if (partition.uploads.empty()) {
    for (std::string& key : list_current_keys(partition.table, partition.key)) {
      partition.uploads.emplace_back(context_, partition.table, std::move(key));
    }
  }
  for (ByteBuffer& part : std::exchange(partition.buffered_parts, {})) {
    if (const Result<> valid = co_await validate_mutation_size(find_largest_value(part)); !valid) {
      omit_partition(valid.error().message);
      co_return Result<>();
    }
    if (partition.is_header_complete) {
      part = detach_late_header(part);
    } else {
      const Tombstone tombstone = parse_partition(part).header.tombstone;
      if (tombstone) partition.tombstone = tombstone;
      partition.is_header_complete = storage::find_first_boundary(part) != kMinPosition;
    }
    part = partition.converter.convert_partition(part, get_wall_seconds(), min_expiry_);
    for (PartitionUpload& upload : partition.uploads) {
      CO_RETURN_IF_ERROR(co_await upload.add_part(part));
    }
  }
  co_return write_status_;
}

ByteBuffer PartitionRestorer::detach_late_header(Bytes part) {
  const PartitionView view = parse_partition(part);
  if (!view.header.static_cells.empty() ||
      (view.header.tombstone && view.header.tombstone != partition_->tombstone)) {
    std::vector<PartitionHeader> headers = {view.header};
    const ByteBuffer previous = std::exchange(partition_->late_header, {});
    if (!previous.empty()) headers.push_back(parse_partition(previous).header);
    merge_headers(headers, partition_->late_header);
  }
  ByteBuffer entries;
  append_header(entries);
  entries.append(view.entries);
  return entries;
}

Task<Result<>> PartitionRestorer::install_uploads() {
  if (!partition_) co_return Result<>();
  Partition partition = std::move(*partition_);
  partition_.reset();
  for (PartitionUpload& upload : partition.uploads) {
    CO_RETURN_IF_ERROR(co_await upload.install_partition());
  }
  if (partition.late_header.empty()) co_return Result<>();
  begin_partition(partition.table, partition.converter, partition.key);
  CO_RETURN_IF_ERROR(co_await add_part(std::move(partition.late_header)));
  co_return co_await finish_partition();
}

Task<Result<>> PartitionRestorer::validate_mutation_size(Bytes content) {
  const TableSchema& table = partition_->table;
  const BackupServices& services = context_.get_services();
  const auto replica_map = services.cluster.get_metadata()->find_replica_map(table.keyspace);
  if (replica_map == nullptr) co_return Result<>();  // The write reports the dropped keyspace.
  for (const std::string& key : list_current_keys(table, partition_->key)) {
    CO_RETURN_IF_ERROR(co_await services.coordinator.validate_write(
        *replica_map, {{table.table_id, compute_token(key), key}, content},
        get_monotonic_time() + kWriteTimeout));
  }
  co_return Result<>();
}

// After one write has failed for good, the others end too.
Task<> PartitionRestorer::write_mutation(const TableSchema& table,
                                         const PartitionConverter& converter, std::string key,
                                         ByteBuffer partition, Semaphore::Permit /*permit*/) {
  const MonotonicTime start_time = get_monotonic_time();
  while (write_status_) {
    const Result<> result = co_await attempt_write(table, converter, key, partition);
    if (result) co_return;
    if (should_retry_request(result.error(), start_time)) {
      co_await sleep_for(kReplicaRetryDelay);
    } else if (write_status_) {
      write_status_ = result;
    }
  }
}

Task<Result<>> PartitionRestorer::attempt_write(const TableSchema& table,
                                                const PartitionConverter& converter, Bytes key,
                                                Bytes partition) {
  const BackupServices& services = context_.get_services();
  const auto replica_map = services.cluster.get_metadata()->find_replica_map(table.keyspace);
  if (replica_map == nullptr) {
    co_return make_error(ErrorCode::conflict, "keyspace {} was dropped", table.keyspace);
  }
  const WallSeconds now = get_wall_seconds();
  const ByteBuffer converted = converter.convert_partition(partition, now, min_expiry_);
  for (const std::string& current_key : list_current_keys(table, key)) {
    CO_RETURN_IF_ERROR(co_await services.coordinator.write(
        *replica_map, {{table.table_id, compute_token(current_key), current_key}, converted},
        {.consistency = ConsistencyLevel::all,
         .deadline = get_monotonic_time() + kWriteTimeout,
         .creation_time = now}));
  }
  co_return Result<>();
}

std::unexpected<Error> make_oversized_value_error(std::string_view oversized_partition) {
  return make_error(
      ErrorCode::invalid_argument,
      "all was restored but the partitions with a value that is too large, such as in {}",
      oversized_partition);
}

}  // namespace widecore::backup
