#include "backup/snapshot.h"

#include "backup/backup_context.h"
#include "backup/dropped_tables.h"
#include "backup/snapshot_batches.h"
#include "backup/snapshot_format.h"
#include "backup/snapshot_horizons.h"
#include "backup/unfinished_batches.h"
#include "base/logging.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "convergence/recovery/recovery_service.h"
#include "model/features.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/unix_time.h"
#include "storage/partition_snapshot.h"
#include "storage/store.h"
#include "storage/table_archive.h"

namespace widecore::backup {
namespace {

using storage::LostSpanPolicy;

constexpr size_t kRecordBytes = 128_KiB;
constexpr size_t kIndexRecordEntryCount = 4096;
constexpr size_t kRowPartBytes = 64_MiB;
// The read that discovers a corrupt block fails, and the store then quarantines it in the
// background.
constexpr Duration kQuarantinePollInterval = 50ms;
constexpr Duration kQuarantineTimeout = 30s;
// Other readers may have used up the memory budget of partition snapshots.
constexpr Duration kPartitionSnapshotPollInterval = 50ms;
constexpr Duration kPartitionSnapshotTimeout = 2min;
constexpr Duration kPendingSnapshotPollInterval = 100ms;
constexpr Duration kPendingSnapshotTimeout = 10s;
// An automatic snapshot waits until the disk has this multiple of its table's size available.
constexpr uint64_t kRequiredSpaceFactor = 3;
constexpr uint64_t kSpaceCheckIntervalBytes = 256_KiB;
constexpr int64_t kMicrosecondsPerSecond = 1'000'000;

ByteBuffer remove_dropped_cells(Bytes partition, const CleanupRule& rule) {
  return rule.dropped_columns ? clean_partition(parse_partition(partition), rule)
                              : ByteBuffer(partition);
}

// Reads a table in chunks. Each partition is in a state that it had at one moment, also if its
// parts are in several chunks.
class TableReader {
 public:
  TableReader(const BackupServices& services, TableId table_id, LostSpanPolicy policy)
      : services_(services), table_id_(table_id), policy_(policy) {}

  bool is_at_end() const { return !start_; }

  Task<Result<convergence::ChunkData>> read_next_chunk() {
    convergence::ChunkBounds bounds{.table_id = table_id_, .start = *start_};
    if (partition_snapshot_ != nullptr) bounds.end = {start_->token, start_->key};
    CO_ASSIGN_OR_RETURN(convergence::DataChunk chunk, co_await load_intact_chunk(bounds));
    start_ = chunk.cut ? chunk.cut : bounds.end;
    if (partition_snapshot_ != nullptr) {
      if (!chunk.cut) partition_snapshot_.reset();
    } else if (!chunk.large_partitions.empty() && policy_ == LostSpanPolicy::fail) {
      // The other policy is for a dropped table, which has no writes. A partition snapshot would
      // retain its corrupt blocks.
      const auto& [token, key] = *chunk.large_partitions.begin();
      std::erase_if(chunk.partitions, [&](const convergence::ChunkPartition& partition) {
        return std::tie(partition.token, partition.key) >= std::tie(token, key);
      });
      start_ = {token, key, std::string(kMinPosition)};
      CO_ASSIGN_OR_RETURN(partition_snapshot_,
                          co_await open_partition_snapshot({table_id_, token, key}));
    }
    co_return std::move(chunk.partitions);
  }

 private:
  Task<Result<convergence::DataChunk>> load_intact_chunk(const convergence::ChunkBounds& bounds) {
    const MonotonicTime deadline = get_monotonic_time() + kQuarantineTimeout;
    while (true) {
      auto chunk =
          co_await load_chunk(services_.store, services_.purge_gate.get_frozen_gate(), bounds,
                              kRecordBytes, policy_, kRowPartBytes, partition_snapshot_.get());
      if (chunk || chunk.error().code != ErrorCode::corruption || policy_ == LostSpanPolicy::fail ||
          get_monotonic_time() >= deadline) {
        co_return chunk;
      }
      co_await sleep_for(kQuarantinePollInterval);
    }
  }

  Task<Result<std::unique_ptr<storage::PartitionSnapshot>>> open_partition_snapshot(
      PartitionKey key) {
    const MonotonicTime deadline = get_monotonic_time() + kPartitionSnapshotTimeout;
    while (true) {
      auto snapshot = services_.store.open_partition_snapshot(key);
      if (snapshot || snapshot.error().code != ErrorCode::overloaded ||
          get_monotonic_time() >= deadline) {
        co_return snapshot;
      }
      co_await sleep_for(kPartitionSnapshotPollInterval);
    }
  }

  const BackupServices& services_;
  const TableId table_id_;
  const LostSpanPolicy policy_;
  std::optional<convergence::DataBoundary> start_ = convergence::DataBoundary();
  // Of the large partition that `start_` is in.
  std::unique_ptr<storage::PartitionSnapshot> partition_snapshot_;
};

// Writes the data file and the index file of the current core.
class CoreSnapshotWriter {
 public:
  CoreSnapshotWriter(const BackupServices& services, LostSpanPolicy policy,
                     ProgressCounter& progress)
      : services_(services), policy_(policy), progress_(progress) {}

  // Returns the sizes of the two files. `base` may be null.
  Task<Result<std::pair<uint64_t, uint64_t>>> write_files(const Snapshot& snapshot,
                                                          const Snapshot* base) {
    const BacklogReporter backlog_reporter(get_scheduling_class(), kAwaitedWorkBacklog);
    CO_ASSIGN_OR_RETURN(data_file_, co_await data_file_.create(snapshot, get_core_id()));
    CO_ASSIGN_OR_RETURN(index_file_, co_await index_file_.create(snapshot, get_core_id()));
    directory_ = snapshot.directory;
    if (base != nullptr) {
      CO_ASSIGN_OR_RETURN(base_index_, co_await SnapshotIndexCursor::open(*base, get_core_id()));
    }
    for (const auto& table : list_tables(snapshot.manifest.schema)) {
      CO_RETURN_IF_ERROR(co_await write_table(*table, *snapshot.manifest.origin));
    }
    CO_RETURN_IF_ERROR(co_await data_file_.sync_data());
    CO_RETURN_IF_ERROR(co_await index_file_.sync_data());
    co_return std::pair(data_file_.get_offset(), index_file_.get_offset());
  }

 private:
  Task<Result<>> write_table(const TableSchema& table, const SnapshotOrigin& origin) {
    const TableId table_id = table.table_id;
    // The purge gate does not know the columns of a dropped table.
    CleanupRule rule;
    if (origin.is_automatic()) rule.dropped_columns = convergence::list_dropped_columns(table);
    SnapshotIndexRecord index{table_id};
    SnapshotRecord record{table_id};
    size_t record_bytes = 0;
    for (TableReader reader(services_, table_id, policy_); !reader.is_at_end();) {
      const uint64_t previous_size = data_file_.get_offset() + index_file_.get_offset();
      CO_ASSIGN_OR_RETURN(convergence::ChunkData partitions, co_await reader.read_next_chunk());
      for (convergence::ChunkPartition& partition : partitions) {
        co_await yield_if_needed();
        if (rule.dropped_columns) partition.data = remove_dropped_cells(partition.data, rule);
        if (parse_partition(partition.data).is_empty() ||
            origin.is_foreign_token(table.keyspace, partition.token)) {
          continue;
        }
        index.partition_hashes.emplace_back(partition.token, compute_partition_hash(partition));
        if (base_index_) {
          CO_ASSIGN_OR_RETURN(const bool is_in_base,
                              co_await base_index_->check_is_listed(table_id, partition));
          if (is_in_base) continue;
        }
        record_bytes += sizeof(Token) + partition.key.size() + partition.data.size();
        record.partitions.push_back(std::move(partition));
      }
      if (record_bytes >= (reader.is_at_end() ? 1 : kRecordBytes / 4)) {
        CO_RETURN_IF_ERROR(co_await data_file_.append_record(std::exchange(record, {table_id})));
        record_bytes = 0;
      }
      if (index.partition_hashes.size() >= (reader.is_at_end() ? 1 : kIndexRecordEntryCount)) {
        CO_RETURN_IF_ERROR(co_await index_file_.append_record(std::exchange(index, {table_id})));
      }
      const uint64_t size = data_file_.get_offset() + index_file_.get_offset();
      co_await progress_.add_bytes(size - previous_size);
      // The size of a snapshot is not known in advance.
      if (size / kSpaceCheckIntervalBytes != previous_size / kSpaceCheckIntervalBytes) {
        CO_RETURN_IF_ERROR(co_await services_.store.check_snapshot_space(directory_));
      }
    }
    co_return Result<>();
  }

  const BackupServices& services_;
  const LostSpanPolicy policy_;
  ProgressCounter& progress_;
  std::string directory_;
  SnapshotFile<SnapshotRecord> data_file_;
  SnapshotFile<SnapshotIndexRecord> index_file_;
  std::optional<SnapshotIndexCursor> base_index_;
};

Task<Result<>> write_schema_script(const Snapshot& snapshot) {
  CO_ASSIGN_OR_RETURN(const std::string script, format_schema_script(snapshot.manifest.schema));
  co_return co_await replace_file(snapshot.directory + "/schema.cql", script);
}

// A range that moves or is lost leaves holes too, even if it has been recovered since.
Task<Result<>> check_data_was_stable(BackupContext& context,
                                     const DroppedTableService& dropped_tables,
                                     const cluster::ClusterMetadata& original,
                                     uint64_t original_loss_count, const Schema& selected_schema) {
  const BackupServices& services = context.get_services();
  if (context.recovery.get_status().is_recovering() ||
      dropped_tables.get_loss_count() != original_loss_count) {
    co_return make_error(ErrorCode::not_ready, "the node is recovering data");
  }
  if (services.cluster.get_metadata()->get_topology().epoch != original.get_topology().epoch) {
    co_return make_error(ErrorCode::conflict, "the ring changed during the snapshot");
  }
  // Each core omits the columns that are dropped in its own metadata.
  for (const Result<>& result : co_await run_on_all_cores([&] {
         return check_schema_was_stable(context.get_services().cluster.get_metadata()->get_schema(),
                                        selected_schema, "the snapshot");
       })) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return Result<>();
}

// Writes the data files and the index files, and sets their sizes in the manifest.
Task<Result<>> write_content_files(BackupContext& context, Snapshot& snapshot, const Snapshot* base,
                                   LostSpanPolicy policy, ProgressCounter& progress) {
  SnapshotManifest& manifest = snapshot.manifest;
  CO_RETURN_IF_ERROR(co_await create_directories(snapshot.directory));
  manifest.data_file_sizes.clear();
  manifest.index_file_sizes.clear();
  for (const auto& sizes :
       co_await run_on_all_cores([&]() -> Task<Result<std::pair<uint64_t, uint64_t>>> {
         CoreSnapshotWriter writer(context.get_services(), policy, progress);
         co_return co_await writer.write_files(snapshot, base);
       })) {
    CO_RETURN_IF_ERROR(sizes);
    manifest.data_file_sizes.push_back(sizes->first);
    manifest.index_file_sizes.push_back(sizes->second);
  }
  co_return Result<>();
}

// Writes everything but the manifest, and sets its archives.
Task<Result<>> link_table_files(BackupContext& context, Snapshot& snapshot, TableId table_id) {
  CO_RETURN_IF_ERROR(co_await create_directories(snapshot.directory));
  std::vector<storage::ManifestTable> archives;
  std::vector<storage::TokenSpan>& lost_spans = snapshot.manifest.origin->lost_spans;
  for (auto& archive : co_await run_on_all_cores([&] {
         return storage::create_table_archive(context.get_services().store, table_id,
                                              snapshot.get_archive_prefix(get_core_id()));
       })) {
    CO_RETURN_IF_ERROR(archive);
    std::ranges::copy(archive->lost_spans, std::back_inserter(lost_spans));
    archives.push_back(std::move(*archive));
  }
  for (const bool has_lost_data :
       co_await run_on_all_cores([&] { return context.get_services().store.has_lost_data(); })) {
    if (has_lost_data) lost_spans = {storage::TokenSpan{}};
  }
  // This also makes the links durable.
  CO_RETURN_IF_ERROR(co_await write_schema_script(snapshot));
  snapshot.manifest.archives = std::move(archives);
  snapshot.manifest.origin->is_intact &= lost_spans.empty();
  co_return Result<>();
}

// Makes `manifest` refer to the snapshot `name`, and returns that snapshot.
Task<Result<Snapshot>> attach_base(BackupContext& context, std::string name,
                                   const SnapshotOrigin& origin, SnapshotManifest& manifest) {
  CO_ASSIGN_OR_RETURN(Snapshot base, co_await load_snapshot(context.data_directory, name));
  const std::optional<SnapshotOrigin>& base_origin = base.manifest.origin;
  if (!base_origin || base_origin->cluster_id != origin.cluster_id ||
      base_origin->node_id != origin.node_id ||
      base.manifest.index_file_sizes.size() != get_core_count()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the base {} is from another node, core count or format version; take a "
                         "full snapshot",
                         name);
  }
  manifest.base_id = base_origin->compute_snapshot_id();
  manifest.base_name = base_origin->name;
  co_return base;
}

Task<Result<>> remove_if_failed(Result<> result, const std::string& directory) {
  if (!result) std::ignore = co_await remove_directory_tree(directory);
  co_return result;
}

Task<Result<>> check_space_for_copy(const std::string& directory, uint64_t sstable_bytes) {
  const uint64_t required_bytes = kRequiredSpaceFactor * sstable_bytes;
  CO_RETURN_IF_ERROR(co_await create_directories(directory));
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await get_disk_space(directory));
  if (space.available_bytes >= required_bytes) co_return Result<>();
  co_return make_error(ErrorCode::disk_full,
                       "{} has {} bytes available, and needs {}; the admin command "
                       "delete-snapshot discards the data instead",
                       directory, space.available_bytes, required_bytes);
}

// For a directory that cannot have links to the table's files, as on another filesystem.
Task<Result<>> copy_table_rows(BackupContext& context, Snapshot& snapshot, TableId table_id) {
  CO_RETURN_IF_ERROR(co_await remove_directory_tree(snapshot.directory));
  uint64_t sstable_bytes = 0;
  for (const uint64_t size : co_await run_on_all_cores(
           [&] { return context.get_services().store.get_table_bytes(table_id); })) {
    sstable_bytes += size;
  }
  CO_RETURN_IF_ERROR(
      co_await check_space_for_copy(get_parent_directory(snapshot.directory), sstable_bytes));
  ProgressCounter progress;
  Result<> result =
      co_await write_content_files(context, snapshot, nullptr, LostSpanPolicy::fail, progress);
  if (!result && result.error().code == ErrorCode::corruption) {
    snapshot.manifest.origin->is_intact = false;
    result =
        co_await write_content_files(context, snapshot, nullptr, LostSpanPolicy::ignore, progress);
  }
  if (!result) co_return result;
  co_return co_await write_schema_script(snapshot);
}

// Writes the data file that has the index of the archive, and returns its size.
Task<Result<uint64_t>> merge_archive(const Snapshot& snapshot, size_t archive_index) {
  const BacklogReporter backlog_reporter(get_scheduling_class(), kAwaitedWorkBacklog);
  const storage::ManifestTable& archive = snapshot.manifest.archives[archive_index];
  CO_ASSIGN_OR_RETURN(auto file,
                      co_await SnapshotFile<SnapshotRecord>::create(snapshot, archive_index));
  SnapshotRecord record{archive.id};
  size_t record_bytes = 0;
  // Tombstones stay, because another node's snapshot may hold the rows that they cover.
  CleanupRule rule;
  for (const auto& table : list_tables(snapshot.manifest.schema)) {
    if (table->table_id == archive.id)
      rule.dropped_columns = convergence::list_dropped_columns(*table);
  }
  const auto add_partition = [&](PartitionKey key, Bytes partition,
                                 PositionRange /*range*/) -> Task<Result<>> {
    ByteBuffer data = remove_dropped_cells(partition, rule);
    if (parse_partition(data).is_empty()) co_return Result<>();
    record_bytes += sizeof(Token) + key.bytes.size() + data.size();
    record.partitions.push_back({key.token, std::string(key.bytes), std::move(data)});
    if (record_bytes < kRecordBytes) co_return Result<>();
    record_bytes = 0;
    co_return co_await file.append_record(std::exchange(record, {archive.id}));
  };
  CO_ASSIGN_OR_RETURN(const bool is_intact,
                      co_await storage::read_table_archive(
                          archive, snapshot.get_archive_prefix(archive_index), add_partition));
  // The read error may be transient, and the SSTables may be the only copy of the skipped rows.
  if (!is_intact) {
    co_return make_error(ErrorCode::corruption,
                         "an SSTable is unreadable or corrupt; repeat the command, or discard the "
                         "snapshot with the admin command delete-snapshot");
  }
  if (record_bytes != 0) CO_RETURN_IF_ERROR(co_await file.append_record(std::move(record)));
  CO_RETURN_IF_ERROR(co_await file.sync_data());
  co_return file.get_offset();
}

Task<Result<>> remove_files_by_suffix(std::string directory, std::string_view suffix) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await list_directory(directory));
  bool has_removed_file = false;
  for (const DirectoryEntry& entry : entries) {
    if (!entry.name.ends_with(suffix)) continue;
    CO_RETURN_IF_ERROR(co_await remove_file(directory + "/" + entry.name));
    has_removed_file = true;
  }
  if (!has_removed_file) co_return Result<>();
  co_return co_await sync_directory(directory);
}

// Makes the manifest list data files instead of archives.
Task<Result<>> replace_archives(Snapshot snapshot) {
  SnapshotManifest& manifest = snapshot.manifest;
  CO_RETURN_IF_ERROR(co_await check_data_files(snapshot));
  uint64_t sstable_bytes = 0;
  for (const storage::ManifestTable& archive : manifest.archives) {
    sstable_bytes += storage::get_archive_bytes(archive);
  }
  CO_RETURN_IF_ERROR(co_await check_space_for_copy(snapshot.directory, sstable_bytes));
  std::vector<uint64_t> sizes(manifest.archives.size());
  for (const Result<>& result : co_await run_on_all_cores([&]() -> Task<Result<>> {
         for (size_t index = get_core_id(); index < sizes.size(); index += get_core_count()) {
           CO_ASSIGN_OR_RETURN(sizes[index], co_await merge_archive(snapshot, index));
         }
         co_return Result<>();
       })) {
    if (result) continue;
    std::ignore = co_await remove_files_by_suffix(snapshot.directory, ".data");
    co_return result;
  }
  manifest.data_file_sizes = std::move(sizes);
  manifest.archives.clear();
  CO_RETURN_IF_ERROR(co_await sync_directory(snapshot.directory));
  co_return co_await write_snapshot_manifest(snapshot);
}

// Earlier releases wrote dropped columns into the data files of automatic snapshots. These cannot
// be replaced atomically with the manifest, which has their sizes.
Task<Result<>> check_no_dropped_columns(const Snapshot& snapshot) {
  const SnapshotManifest& manifest = snapshot.manifest;
  const TableList tables = list_tables(manifest.schema);
  if (tables.size() != 1 || (manifest.origin && !manifest.origin->is_automatic())) {
    co_return Result<>();
  }
  const CleanupRule rule{.dropped_columns = convergence::list_dropped_columns(*tables[0])};
  for (size_t index = 0; rule.dropped_columns && index < manifest.data_file_sizes.size(); ++index) {
    CO_ASSIGN_OR_RETURN(auto file, co_await SnapshotFile<SnapshotRecord>::open(snapshot, index));
    while (!file.is_at_end()) {
      CO_ASSIGN_OR_RETURN(const SnapshotRecord record, co_await file.read_next_record());
      for (const convergence::ChunkPartition& partition : record.partitions) {
        CO_RETURN_IF_ERROR(validate_partition(partition.data));
        if (!needs_cleanup(parse_partition(partition.data), rule)) continue;
        co_return make_error(ErrorCode::conflict,
                             "an earlier release wrote it with values of dropped columns; the "
                             "admin command delete-snapshot removes it");
      }
    }
  }
  co_return Result<>();
}

// Fails if `directory` has SSTables, but cannot be loaded as a snapshot.
Task<Result<>> merge_snapshot_directory(std::string directory, bool has_sstables) {
  const Result<Snapshot> snapshot = co_await load_snapshot_directory(directory);
  if (!snapshot && !has_sstables) co_return Result<>();
  if (!snapshot) {
    co_return make_error(snapshot.error().code, "{}; the admin command delete-snapshot removes it",
                         snapshot.error().message);
  }
  // The deletion of such a value is only in the snapshots of its partition's replicas.
  if (const SnapshotManifest& manifest = snapshot->manifest;
      manifest.origin && manifest.origin->is_automatic() && !manifest.batch_file_sizes.empty()) {
    co_return make_error(ErrorCode::conflict,
                         "it has the values of logged batches that were unfinished at the drop of "
                         "its table; the admin command delete-snapshot removes it");
  }
  if (snapshot->manifest.archives.empty()) {
    CO_RETURN_IF_ERROR(co_await check_no_dropped_columns(*snapshot));
  } else {
    CO_RETURN_IF_ERROR(co_await replace_archives(*snapshot));
  }
  // An earlier call may have ended just before this step.
  co_return co_await remove_files_by_suffix(directory, ".sst");
}

// A snapshot by command may have any name, but does not start in the last microsecond of a second.
bool is_automatic_snapshot(const SnapshotManifest& manifest, const DroppedTable& table,
                           const cluster::ClusterMetadata& metadata) {
  const std::optional<SnapshotOrigin>& origin = manifest.origin;
  const TableList tables = list_tables(manifest.schema);
  if (tables.size() != 1 || tables[0]->table_id != table.table_id) return false;
  // Format version 1 has no origin.
  if (!origin) return table.schema == nullptr;
  return origin->cluster_id == metadata.get_topology().cluster_id &&
         origin->node_id == metadata.get_local_node_id() && origin->name == table.snapshot_name &&
         origin->is_automatic();
}

// Adds the lost spans of `table` that were noticed after its snapshot was written. A range that the
// node has gained since is also recorded as lost, but is not in the snapshot.
Task<Result<>> record_later_losses(BackupContext& context, const DroppedTable& table,
                                   bool is_verified) {
  CO_ASSIGN_OR_RETURN(Snapshot snapshot,
                      co_await load_snapshot(context.data_directory, table.snapshot_name));
  if (!snapshot.manifest.origin) co_return Result<>();
  SnapshotOrigin& origin = *snapshot.manifest.origin;
  const size_t recorded_count = origin.lost_spans.size();
  for (const auto& [keyspace, placement] : origin.placements) {
    for (const storage::TokenSpan span : table.lost_spans) {
      if (std::ranges::count(origin.lost_spans, span) == 0 &&
          std::ranges::any_of(placement.ranges,
                              [&](const auto& range) { return range.span.overlaps_span(span); })) {
        origin.lost_spans.push_back(span);
      }
    }
  }
  const bool has_new_spans = origin.lost_spans.size() != recorded_count;
  if (!has_new_spans && !(origin.is_pending && is_verified)) co_return Result<>();
  origin.is_intact &= !has_new_spans;
  origin.is_pending &= !is_verified;
  co_return co_await write_snapshot_manifest(snapshot);
}

}  // namespace

Task<Result<SnapshotSummary>> create_snapshot(BackupContext& context,
                                              const DroppedTableService& dropped_tables,
                                              SnapshotRequest request) {
  const Semaphore::Permit permit = co_await context.snapshot_mutex.acquire();
  const BackupServices& services = context.get_services();
  // A node that has missed a DROP would save the dropped data.
  const Result<> caught_up = co_await services.cluster.catch_up_with_log();
  if (!caught_up && !request.allows_stale_schema) {
    co_return make_error(caught_up.error().code,
                         "this node cannot confirm that its schema is current: {}; "
                         "--allow-stale-schema saves its data anyway",
                         caught_up.error().message);
  }
  // The start of a snapshot decides which deletions a restore takes it to have.
  const Result<cluster::VerifiedTime> start_time =
      co_await services.cluster.get_clock_gate().wait_for_verified_time();
  if (!start_time && !request.allows_stale_schema) {
    co_return make_error(start_time.error().code,
                         "this node cannot date a snapshot: {}; --allow-stale-schema saves its "
                         "data anyway",
                         start_time.error().message);
  }
  const int64_t start_microseconds =
      start_time ? start_time->get_microseconds() : get_wall_microseconds();
  const std::string name =
      request.name.value_or(std::to_string(start_microseconds / kMicrosecondsPerSecond));
  CO_ASSIGN_OR_RETURN(const std::string directory,
                      get_snapshot_directory(context.data_directory, name));
  CO_ASSIGN_OR_RETURN(const bool is_present, co_await check_path_exists(directory));
  if (is_present) co_return make_error(ErrorCode::already_exists, "{} already exists", directory);
  const uint64_t loss_count = dropped_tables.get_loss_count();
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = services.cluster.get_metadata();
  Snapshot snapshot{directory};
  SnapshotManifest& manifest = snapshot.manifest;
  CO_ASSIGN_OR_RETURN(manifest.schema,
                      select_tables(metadata->get_schema(), request.selection, "the cluster"));
  CO_RETURN_IF_ERROR(co_await check_data_was_stable(context, dropped_tables, *metadata, loss_count,
                                                    manifest.schema));
  SnapshotOrigin& origin = manifest.origin.emplace(
      co_await describe_origin(*metadata, manifest.schema, name, start_microseconds));
  origin.is_intact &= caught_up && start_time;
  std::optional<Snapshot> base;
  if (request.base_name) {
    CO_ASSIGN_OR_RETURN(base, co_await attach_base(context, *request.base_name, origin, manifest));
  }

  co_await run_on_all_cores([&] { context.get_services().purge_gate.freeze_horizons(); });
  record_final_horizons(context, manifest.schema, origin);
  record_former_horizons(context, manifest.schema, origin);
  co_await record_delivered_times(context, origin, start_time.has_value());
  co_await record_first_write_times(context, manifest.schema, origin);
  ProgressCounter progress(request.report_progress);
  SnapshotBatches batches(context, snapshot, request.name.value_or(""),
                          request.allows_stale_schema);
  Task<Result<>> write = write_content_files(context, snapshot, base ? &*base : nullptr,
                                             LostSpanPolicy::fail, progress);
  // Without the metadata quorum there is no hold, and the snapshot is not intact anyway.
  if (caught_up) write = batches.write_files(std::move(write), progress);
  Result<> result = co_await std::move(write);
  co_await run_on_all_cores([&] { context.get_services().purge_gate.unfreeze_horizons(); });
  if (result) co_await confirm_counter_deliveries(context, manifest.schema, origin);
  // A replica stores the cells of a column that it does not know yet.
  if (result && !request.allows_stale_schema)
    result = co_await services.cluster.catch_up_with_log();
  // Compaction may have used floors that were raised during the snapshot.
  if (is_feature_enabled(manifest.schema, Feature::timestamp_floors)) {
    const Schema& schema = context.get_services().cluster.get_metadata()->get_schema();
    manifest.schema.timestamp_floors = schema.timestamp_floors;
  }
  if (result)
    result = co_await check_data_was_stable(context, dropped_tables, *metadata, loss_count,
                                            manifest.schema);
  if (result) {
    result = update_saved_columns(services.cluster.get_metadata()->get_schema(), manifest.schema,
                                  "the snapshot");
  }
  if (result) result = co_await write_schema_script(snapshot);
  if (result) result = co_await write_snapshot_manifest(snapshot);
  CO_RETURN_IF_ERROR(co_await remove_if_failed(std::move(result), directory));
  co_return SnapshotSummary{directory, progress.get_byte_count()};
}

Task<Result<bool>> rename_foreign_snapshot(BackupContext& context, const DroppedTable& table) {
  const std::string& data_directory = context.data_directory;
  const Result<Snapshot> snapshot = co_await load_snapshot(data_directory, table.snapshot_name);
  if (snapshot ? is_automatic_snapshot(snapshot->manifest, table,
                                       *context.get_services().cluster.get_metadata())
               : snapshot.error().code == ErrorCode::not_found) {
    co_return true;
  }
  if (!snapshot && snapshot.error().code == ErrorCode::io_error) {
    co_return std::unexpected(snapshot.error());
  }
  const std::string root = get_snapshots_directory(data_directory);
  const std::string new_name = fmt::format(
      "renamed-{:08x}-{:.180}", static_cast<uint32_t>(get_random()()), table.snapshot_name);
  CO_RETURN_IF_ERROR(co_await rename_file(root + "/" + table.snapshot_name, root + "/" + new_name));
  CO_RETURN_IF_ERROR(co_await sync_directory(root));
  log_warning(
      "renamed snapshot {} to {}, because it is not this node's snapshot of the dropped table",
      table.snapshot_name, new_name);
  co_return snapshot.has_value();
}

Task<Result<>> create_dropped_table_snapshot(BackupContext& context,
                                             const DroppedTableService& dropped_tables,
                                             const DroppedTable& table, bool is_verified) {
  CO_ASSIGN_OR_RETURN(const std::string directory,
                      get_snapshot_directory(context.data_directory, table.snapshot_name));
  // After a crash, the stores may have discarded the data of a complete snapshot.
  CO_ASSIGN_OR_RETURN(const bool is_data_retained,
                      co_await rename_foreign_snapshot(context, table));
  CO_ASSIGN_OR_RETURN(const bool is_complete, co_await check_snapshot_is_complete(directory));
  if (is_complete) co_return co_await record_later_losses(context, table, is_verified);
  CO_RETURN_IF_ERROR(co_await remove_directory_tree(directory));
  const BackupServices& services = context.get_services();
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = services.cluster.get_metadata();
  // The end of that second, so that it is later than every other snapshot of the table.
  const int64_t drop_microseconds = (int64_t{table.drop_time} + 1) * kMicrosecondsPerSecond - 1;
  Snapshot snapshot{directory, {*table.schema}};
  SnapshotOrigin& origin = snapshot.manifest.origin.emplace(
      co_await describe_origin(*metadata, *table.schema, table.snapshot_name, drop_microseconds));
  origin.is_pending = !is_verified;
  estimate_final_horizons(context, *table.schema, origin);
  record_former_horizons(context, *table.schema, origin);
  // `table` is a copy, which a loss during the writing does not update.
  const auto find_entry = [&] {
    return std::ranges::find(dropped_tables.get_tables(), table.table_id, &DroppedTable::table_id);
  };
  const auto check_ranges_are_intact = [&] {
    const std::optional<MetadataEpoch> intact_epoch = find_entry()->intact_placement_epoch;
    return intact_epoch && intact_epoch == find_intact_placement_epoch(context);
  };
  origin.is_intact &= is_data_retained && check_ranges_are_intact();

  Result<> result = co_await link_table_files(context, snapshot, table.table_id);
  if (!result && result.error().code != ErrorCode::disk_full) {
    log_info("snapshot {} is written as a copy: {}", table.snapshot_name, result.error().message);
    result = co_await copy_table_rows(context, snapshot, table.table_id);
  }
  if (result) result = co_await save_unfinished_batches(context, dropped_tables, snapshot);
  origin.is_intact &= check_ranges_are_intact();
  std::ranges::copy(find_entry()->lost_spans, std::back_inserter(origin.lost_spans));
  if (result) result = co_await write_snapshot_manifest(snapshot);
  co_return co_await remove_if_failed(std::move(result), directory);
}

Task<Result<>> merge_linked_snapshots(BackupContext& context,
                                      const DroppedTableService& dropped_tables) {
  // The stores keep the files of a pending snapshot, and do not know its dropped columns.
  const MonotonicTime deadline = get_monotonic_time() + kPendingSnapshotTimeout;
  while (const size_t pending_count = dropped_tables.count_pending_snapshots()) {
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::not_ready,
                           "{} snapshots of dropped tables are pending, and may still hold deleted "
                           "values; repeat the command once list-snapshots shows none, or remove "
                           "them with delete-snapshot",
                           pending_count);
    }
    co_await sleep_for(kPendingSnapshotPollInterval);
  }
  const Semaphore::Permit permit = co_await context.snapshot_mutex.acquire();
  const std::string root = get_snapshots_directory(context.data_directory);
  const auto entries = co_await list_directory(root);
  if (!entries && entries.error().code == ErrorCode::not_found) co_return Result<>();
  CO_RETURN_IF_ERROR(entries);
  const auto is_sstable = [](const DirectoryEntry& file) { return file.name.ends_with(".sst"); };
  for (const DirectoryEntry& entry : *entries) {
    const std::string directory = root + "/" + entry.name;
    const auto files = co_await list_directory(directory);
    // A directory of the filesystem, such as lost+found, may be inaccessible.
    if (!files && (!entry.is_directory || entry.name == "lost+found" || entry.name[0] == '.')) {
      continue;
    }
    CO_RETURN_IF_ERROR(files);
    const Result<> result =
        co_await merge_snapshot_directory(directory, std::ranges::any_of(*files, is_sstable));
    if (result) continue;
    co_return make_error(result.error().code, "snapshot {} may still hold deleted values: {}",
                         directory, result.error().message);
  }
  co_return Result<>();
}

}  // namespace widecore::backup
