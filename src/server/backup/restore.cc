#include "server/backup/restore.h"

#include "cluster/cluster_service.h"
#include "convergence/purge/purge_service.h"
#include "model/legacy_keys.h"
#include "model/partition_transform.h"
#include "replication/coordinator.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/unix_time.h"
#include "server/backup/partition_converter.h"
#include "server/backup/range_extender.h"
#include "server/backup/restore_ledger.h"
#include "server/backup/snapshot_format.h"
#include "server/backup/snapshot_horizons.h"
#include "server/node.h"
#include "storage/table_archive.h"

namespace widecore::server {
namespace {

constexpr size_t kMutationBytes = 16_KiB;
constexpr size_t kArchiveChunkBytes = 128_KiB;
// For each core. It is a small part of a replica's commit log queue, which clients share. A larger
// mutation is sent alone.
constexpr size_t kMaxInFlightBytes = 256_KiB;
constexpr size_t kMaxInFlightWriteCount = 64;
constexpr Duration kWriteTimeout = 10s;
constexpr Duration kRetryDelay = 100ms;
// How long a write is retried while the replicas are busy, and after any other error.
constexpr Duration kBusyRetryTimeout = 2min;
constexpr Duration kFailureRetryTimeout = 5s;

struct RestoreTarget {
  std::shared_ptr<const TableSchema> table;
  std::shared_ptr<const TableSchema> source;
  PartitionConverter converter;
  const SnapshotOrigin* origin = nullptr;  // Null for format version 1.
  bool includes_damaged_spans = false;
  uint32_t source_replication_factor = 0;
};
using RestoreTargets = std::map<TableId, RestoreTarget>;  // By the snapshot's table id.

// What one core has omitted.
struct RestoreOmissions {
  bool has_corrupt_blocks = false;
  bool has_damaged_spans = false;
};

// For a snapshot without an origin, a table that still exists is the evidence.
bool is_from_this_cluster(const SnapshotManifest& manifest,
                          const cluster::ClusterMetadata& metadata) {
  if (manifest.origin) return manifest.origin->cluster_id == metadata.get_topology().cluster_id;
  return std::ranges::any_of(list_tables(manifest.schema), [&](const auto& source) {
    const auto table = metadata.get_schema().find_table(source->keyspace, source->name);
    return table != nullptr && table->uuid == source->uuid;
  });
}

Result<std::shared_ptr<const TableSchema>> find_explicit_target(const Schema& schema,
                                                                const TableList& sources,
                                                                const std::string& name) {
  if (sources.size() != 1 || name.contains(',')) {
    return make_error(ErrorCode::invalid_argument,
                      "--into needs one target and one of the snapshot's tables, but {} are "
                      "selected; use --table",
                      sources.size());
  }
  const std::string qualified_name =
      name.contains('.') ? name : fmt::format("{}.{}", sources[0]->keyspace, name);
  ASSIGN_OR_RETURN(const Schema selected,
                   select_tables(schema, {.tables = qualified_name}, "the cluster"));
  return list_tables(selected).at(0);
}

Result<RestoreTargets> match_tables(const SnapshotManifest& manifest,
                                    const cluster::ClusterMetadata& metadata,
                                    const RestoreRequest& request, RestoreSummary& summary) {
  const Schema& schema = metadata.get_schema();
  ASSIGN_OR_RETURN(const Schema selected_schema,
                   select_tables(manifest.schema, request.selection, "the snapshot"));
  const TableList sources = list_tables(selected_schema);
  const bool is_same_cluster = is_from_this_cluster(manifest, metadata);
  RestoreTargets targets;
  for (const auto& source : sources) {
    auto target = schema.find_table(source->keyspace, source->name);
    if (request.target_table) {
      ASSIGN_OR_RETURN(target, find_explicit_target(schema, sources, *request.target_table));
    }
    if (target == nullptr) {
      summary.skipped_tables.push_back(format_table_name(*source));
      continue;
    }
    // Clusters that applied the same statements have equal table UUIDs.
    const bool is_same_table = is_same_cluster && source->uuid == target->uuid;
    ASSIGN_OR_RETURN(
        PartitionConverter converter,
        PartitionConverter::create(*source, *target, is_same_table, request.skips_missing_columns));
    for (const std::string& column : converter.get_skipped_columns()) {
      summary.skipped_columns.push_back(fmt::format("{}.{}", format_table_name(*target), column));
    }
    summary.targets.push_back(target);
    targets[source->table_id] = {
        target,
        source,
        std::move(converter),
        manifest.origin ? &*manifest.origin : nullptr,
        request.includes_damaged_spans,
        manifest.schema.keyspaces.at(source->keyspace)->replication.get_total_factor()};
  }
  if (!summary.skipped_tables.empty() &&
      (targets.empty() || request.selection.tables || !is_same_cluster)) {
    return make_error(ErrorCode::invalid_argument,
                      "table {} does not exist; first run the snapshot's schema.cql, or select "
                      "other tables with --table",
                      summary.skipped_tables[0]);
  }
  return targets;
}

Result<> check_target_is_unchanged(CoreServices& services, const TableSchema& target) {
  return check_table_is_unchanged(services.cluster->get_metadata()->get_schema(), target,
                                  "the restore");
}

// Returns `snapshot`, followed by its base, the base of that, and so on.
Task<Result<std::vector<Snapshot>>> load_chain(const std::string& data_directory,
                                               Snapshot snapshot) {
  std::vector<Snapshot> chain = {std::move(snapshot)};
  if (!chain[0].manifest.base_id) co_return chain;
  // The directories may have been renamed.
  CO_ASSIGN_OR_RETURN(std::vector<Snapshot> candidates,
                      co_await load_all_snapshots(data_directory));
  // A node may keep only the manifest and the index of a base, beside a complete copy of it.
  for (size_t index = 0, complete_count = 0; index < candidates.size(); ++index) {
    if (co_await check_data_files(candidates[index])) {
      std::swap(candidates[complete_count++], candidates[index]);
    }
  }
  while (const std::optional<uint64_t> base_id = chain.back().manifest.base_id) {
    const auto base = std::ranges::find_if(candidates, [&](const Snapshot& candidate) {
      return candidate.manifest.origin &&
             candidate.manifest.origin->compute_snapshot_id() == base_id;
    });
    if (base == candidates.end()) {
      co_return make_error(ErrorCode::not_found,
                           "{} is incremental, and its base is missing or has no valid manifest; "
                           "copy the same node's snapshot '{}' into {}, under any name",
                           chain.back().directory, chain.back().manifest.base_name,
                           get_snapshots_directory(data_directory));
    }
    chain.push_back(std::move(*base));
    candidates.erase(base);
  }
  co_return chain;
}

// Returns either the cells of `partition`, or its tombstones and row markers.
ByteBuffer select_items(Bytes partition, bool selects_cells) {
  return transform_partition(
      parse_partition(partition),
      {[&](Cell& /*cell*/) { return selects_cells; },
       [&](Tombstone tombstone) { return selects_cells ? Tombstone() : tombstone; },
       [&](Liveness marker) { return selects_cells ? Liveness() : marker; }});
}

bool should_retry(const Error& error, MonotonicTime start_time) {
  const bool is_busy = error.code == ErrorCode::overloaded ||
                       error.code == ErrorCode::rate_limited || error.code == ErrorCode::timeout;
  return get_monotonic_time() - start_time < (is_busy ? kBusyRetryTimeout : kFailureRetryTimeout);
}

// Repeats `call`, which returns a Task<Result<T>> and needs all replicas.
template <typename Call>
std::invoke_result_t<Call> call_replicas_with_retries(Call call) {
  for (const MonotonicTime start_time = get_monotonic_time();;) {
    auto result = co_await call();
    if (result) co_return result;
    if (!should_retry(result.error(), start_time)) {
      co_return make_error(result.error().code, "a restore needs all replicas: {}",
                           result.error().message);
    }
    co_await sleep_for(kRetryDelay);
  }
}

// An expired cell must not be purged before the versions that it hides arrive from another node's
// snapshot. Returns the result of PurgeService::suspend_purging().
Task<Result<WallSeconds>> hold_purging(CoreServices& services, const TableList& tables) {
  std::vector<TableId> table_ids;
  for (const auto& table : tables) table_ids.push_back(table->table_id);
  co_return co_await call_replicas_with_retries(
      [&] { return services.purge->suspend_purging(table_ids); });
}

// A snapshot of format version 1 may have any range, and may lack a deletion of any age.
SnapshotOrigin estimate_origin(Node& node, const convergence::PurgeState& state,
                               const RestoreTarget& target) {
  SnapshotOrigin origin;
  origin.placements[target.source->keyspace].ranges.push_back({.delivered_time = 0});
  // A table without writes may be that of a new cluster that applied the same statements.
  if (target.source->uuid == target.table->uuid &&
      state.find_first_write_time(target.table->table_id)) {
    origin.cluster_id = node.get_services().cluster->get_metadata()->get_topology().cluster_id;
  }
  return origin;
}

Task<Result<>> check_no_deletion_is_purged(Node& node, const RestoreTargets& targets,
                                           const TableList& tables) {
  CO_ASSIGN_OR_RETURN(const convergence::PurgeState state, co_await call_replicas_with_retries([&] {
                        return fetch_purge_state(node, tables);
                      }));
  for (const auto& [source_id, target] : targets) {
    co_await yield_if_needed();
    const SnapshotOrigin estimate = estimate_origin(node, state, target);
    const SnapshotOrigin& origin = target.origin ? *target.origin : estimate;
    if (!may_have_purged_deletions(node, state, origin, *target.source, *target.table)) continue;
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: table {} may have purged deletions that followed the snapshot "
        "(gc_grace_seconds={}), so deleted data would return; TRUNCATE it first, restore --into a "
        "new table, or accept that with --allow-purged-deletions",
        format_table_name(*target.table), target.table->options.gc_grace_seconds);
  }
  co_return Result<>();
}

// Restores data files on the current core.
class FileRestorer {
 public:
  FileRestorer(CoreServices& services, const RestoreTargets& targets, WallSeconds min_expiry,
               ProgressCounter& progress)
      : services_(services), targets_(targets), min_expiry_(min_expiry), progress_(progress) {}

  // Restores the calling core's share of the files.
  Task<Result<>> restore_chain(const std::vector<Snapshot>& chain) {
    CO_RETURN_IF_ERROR(co_await read_chain(chain));
    if (oversized_ranges_.empty()) co_return size_error_;
    // Their adjacent tombstones may be in any record of any snapshot.
    is_extending_ranges_ = true;
    CO_RETURN_IF_ERROR(co_await read_chain(chain));
    for (const auto& [partition, ranges] : oversized_ranges_) {
      const RestoreTarget& target = targets_.at(partition.first);
      const PartitionKey key{target.table->table_id, compute_token(partition.second),
                             partition.second};
      for (const ByteBuffer& mutation : ranges.mutations) {
        CO_RETURN_IF_ERROR(
            co_await write_mutation(target, key, ranges.extender.extend_mutation(mutation)));
      }
    }
    co_return size_error_;
  }

  RestoreOmissions get_omissions() const { return omissions_; }

 private:
  // The range tombstones of one partition that were too large for a mutation.
  struct OversizedRanges {
    std::vector<ByteBuffer> mutations;
    RangeExtender extender;
  };

  Task<Result<>> read_chain(const std::vector<Snapshot>& chain) {
    const SnapshotManifest& manifest = chain[0].manifest;
    for (size_t index = get_core_id(); index < manifest.data_file_sizes.size();
         index += get_core_count()) {
      CO_RETURN_IF_ERROR(co_await restore_files(chain, index));
    }
    for (size_t index = get_core_id(); index < manifest.archives.size();
         index += get_core_count()) {
      CO_RETURN_IF_ERROR(co_await restore_archive(chain[0], index));
    }
    co_return Result<>();
  }

  // Of a base, it restores only what the index of `chain[0]` lists. The rest has been overwritten
  // or deleted, possibly by a tombstone that has since been purged.
  Task<Result<>> restore_files(const std::vector<Snapshot>& chain, size_t file_index) {
    for (const Snapshot& snapshot : chain) {
      std::optional<SnapshotIndexCursor> index;
      if (&snapshot != &chain[0]) {
        CO_ASSIGN_OR_RETURN(index, co_await SnapshotIndexCursor::open(chain[0], file_index));
      }
      CO_ASSIGN_OR_RETURN(auto file,
                          co_await SnapshotFile<SnapshotRecord>::open(snapshot, file_index));
      while (!file.is_at_end()) {
        const uint64_t offset = file.get_offset();
        CO_ASSIGN_OR_RETURN(SnapshotRecord record, co_await file.read_next_record());
        co_await progress_.add_bytes(file.get_offset() - offset);
        const auto target = targets_.find(record.table_id);
        if (target == targets_.end()) continue;
        convergence::ChunkData partitions = std::move(record.partitions);
        if (index) {
          CO_ASSIGN_OR_RETURN(partitions, co_await index->filter_partitions(
                                              {record.table_id, std::move(partitions)}, true));
        }
        CO_RETURN_IF_ERROR(co_await write_partitions(target->second, partitions));
      }
    }
    co_return Result<>();
  }

  Task<Result<>> restore_archive(const Snapshot& snapshot, size_t archive_index) {
    const storage::ManifestTable& archive = snapshot.manifest.archives[archive_index];
    const auto target = targets_.find(archive.id);
    if (target == targets_.end()) co_return Result<>();
    convergence::ChunkData chunk;
    size_t chunk_bytes = 0;
    const auto write_chunk = [&]() -> Task<Result<>> {
      co_await progress_.add_bytes(std::exchange(chunk_bytes, 0));
      const convergence::ChunkData partitions = std::exchange(chunk, {});
      co_return co_await write_partitions(target->second, partitions);
    };
    const auto add_partition = [&](PartitionKey key, Bytes partition) -> Task<Result<>> {
      chunk.push_back({key.token, std::string(key.bytes), ByteBuffer(partition)});
      chunk_bytes += key.bytes.size() + partition.size();
      if (chunk_bytes < kArchiveChunkBytes) co_return Result<>();
      co_return co_await write_chunk();
    };
    CO_ASSIGN_OR_RETURN(const bool is_intact,
                        co_await storage::read_table_archive(
                            archive, snapshot.get_archive_prefix(archive_index), add_partition));
    omissions_.has_corrupt_blocks |= !is_intact;
    co_return co_await write_chunk();
  }

  Task<Result<>> write_partitions(const RestoreTarget& target,
                                  const convergence::ChunkData& partitions) {
    std::vector<Task<Result<>>> writes;
    for (const convergence::ChunkPartition& partition : partitions) {
      CO_RETURN_IF_ERROR(validate_partition(partition.data));
      const PartitionKey key{target.table->table_id, compute_token(partition.key), partition.key};
      if (target.origin && target.origin->is_foreign_token(target.source->keyspace, key.token)) {
        continue;
      }
      if (!are_legacy_keys_read(target.source->legacy_key_stage) &&
          normalize_legacy_key(*target.source, partition.key)) {
        continue;
      }
      if (target.origin && !target.includes_damaged_spans &&
          target.origin->is_damaged_token(target.source->keyspace, key.token,
                                          target.source_replication_factor)) {
        omissions_.has_damaged_spans = true;
        continue;
      }
      if (!is_extending_ranges_) {
        for (ByteBuffer& part : replication::split_partition(partition.data, kMutationBytes)) {
          writes.push_back(write_mutation(target, key, std::move(part)));
        }
      } else if (const auto entry =
                     oversized_ranges_.find({target.source->table_id, partition.key});
                 entry != oversized_ranges_.end()) {
        entry->second.extender.add_part(partition.data);
      }
      co_await yield_if_needed();
    }
    co_return co_await when_all_succeed(std::move(writes));
  }

  Task<Result<>> write_mutation(const RestoreTarget& target, PartitionKey key,
                                ByteBuffer partition) {
    const Semaphore::Permit permit = co_await in_flight_bytes_.acquire(std::clamp(
        partition.size(), kMaxInFlightBytes / kMaxInFlightWriteCount, kMaxInFlightBytes));
    const auto is_too_large = [](const Result<>& result) {
      return !result && result.error().code == ErrorCode::invalid_argument;
    };
    Result<> result = co_await write_with_retries(target, key, partition);
    if (!is_too_large(result)) co_return result;
    // A cell may have been written without the marker and the tombstones of its row.
    for (const bool selects_cells : {false, true}) {
      const ByteBuffer part = select_items(partition, selects_cells);
      if (parse_partition(part).is_empty()) continue;
      result = co_await write_with_retries(target, key, part);
      if (!is_too_large(result)) {
        CO_RETURN_IF_ERROR(result);
      } else if (!is_extending_ranges_ && RangeExtender::can_extend(part)) {
        oversized_ranges_[{target.source->table_id, std::string(key.bytes)}].mutations.emplace_back(
            part.view());
      } else {
        size_error_ = make_error(
            ErrorCode::invalid_argument,
            "all was restored but the data that is too large, such as in table {} at token {}: {}",
            format_table_name(*target.table), key.token, result.error().message);
      }
    }
    co_return Result<>();
  }

  // After one write has failed for good, the waiting ones fail with its error.
  Task<Result<>> write_with_retries(const RestoreTarget& target, PartitionKey key,
                                    Bytes partition) {
    const MonotonicTime start_time = get_monotonic_time();
    while (status_) {
      co_await yield_if_needed();
      const Result<> result = co_await attempt_write(target, key, partition);
      if (result || result.error().code == ErrorCode::invalid_argument) co_return result;
      if (should_retry(result.error(), start_time)) {
        co_await sleep_for(kRetryDelay);
      } else if (status_) {
        status_ = check_target_is_unchanged(services_, *target.table);
        if (status_) status_ = result;
      }
    }
    co_return status_;
  }

  Task<Result<>> attempt_write(const RestoreTarget& target, PartitionKey key, Bytes partition) {
    const auto replica_map =
        services_.cluster->get_metadata()->find_replica_map(target.table->keyspace);
    if (replica_map == nullptr) co_return check_target_is_unchanged(services_, *target.table);
    const WallSeconds now = get_wall_seconds();
    const ByteBuffer converted = target.converter.convert_partition(partition, now, min_expiry_);
    for (const std::string& current_key : list_current_keys(*target.table, key.bytes)) {
      CO_RETURN_IF_ERROR(co_await services_.coordinator->write(
          *replica_map, {{key.table_id, compute_token(current_key), current_key}, converted},
          {.consistency = ConsistencyLevel::all,
           .deadline = get_monotonic_time() + kWriteTimeout,
           .creation_time = now}));
    }
    co_return Result<>();
  }

  CoreServices& services_;
  const RestoreTargets& targets_;
  const WallSeconds min_expiry_;
  ProgressCounter& progress_;
  Semaphore in_flight_bytes_{kMaxInFlightBytes};
  Result<> status_;
  // A mutation that is too large does not keep the others from being written.
  Result<> size_error_;
  RestoreOmissions omissions_;
  // By the snapshot's table id and the partition key.
  std::map<std::pair<TableId, std::string>, OversizedRanges> oversized_ranges_;
  // In this second pass, the files only feed the extenders of `oversized_ranges_`.
  bool is_extending_ranges_ = false;
};

RestoreReceipt make_receipt(const SnapshotManifest& manifest, const RestoreTargets& targets,
                            bool is_finished) {
  RestoreReceipt receipt{manifest.origin};
  for (const auto& [source_id, target] : targets) {
    RestoredTable& table = receipt.tables.emplace_back(
        RestoredTable{.source_keyspace = target.source->keyspace,
                      .source_id = source_id,
                      .target_id = target.table->table_id,
                      .is_finished = is_finished,
                      .next_source_column_id = target.source->next_column_id,
                      .source_legacy_key_stage = target.source->legacy_key_stage});
    for (const ColumnSchema& column : target.source->columns) {
      if (column.is_primary_key()) continue;
      const ColumnSchema* target_column = target.table->find_column(column.name);
      if (target_column == nullptr) table.absent_columns.push_back(column.name);
      table.source_columns[column.id] = {
          column.name, target_column ? std::optional(target_column->id) : std::nullopt,
          target.converter.is_column_restored(column.id)};
    }
  }
  return receipt;
}

}  // namespace

Task<Result<RestoreSummary>> restore_snapshot(Node& node, RestoreRequest request) {
  const std::string& data_directory = node.get_configuration().data_directory;
  CO_ASSIGN_OR_RETURN(Snapshot snapshot, co_await load_snapshot(data_directory, request.name));
  if (std::optional<SnapshotOrigin>& origin = snapshot.manifest.origin) {
    estimate_final_horizons(node, snapshot.manifest.schema, *origin);
    // A rollback that was found later is recorded only in the original directory.
    if (origin->is_pending) {
      origin->is_intact = false;
      origin->lost_spans = {storage::TokenSpan{}};
    }
  }
  CO_ASSIGN_OR_RETURN(const auto chain, co_await load_chain(data_directory, std::move(snapshot)));
  const SnapshotManifest& manifest = chain[0].manifest;
  RestoreSummary summary{chain[0].directory};
  CO_ASSIGN_OR_RETURN(
      const RestoreTargets targets,
      match_tables(manifest, *node.get_services().cluster->get_metadata(), request, summary));
  for (const Snapshot& part : chain) CO_RETURN_IF_ERROR(co_await check_data_files(part));
  if (!request.allows_purged_deletions) {
    CO_RETURN_IF_ERROR(co_await check_no_deletion_is_purged(node, targets, summary.targets));
  }

  RestoreLedger& ledger = node.get_restore_ledger();
  CO_RETURN_IF_ERROR(co_await ledger.record_receipt(make_receipt(manifest, targets, false)));
  CO_ASSIGN_OR_RETURN(const WallSeconds min_expiry,
                      co_await hold_purging(node.get_services(), summary.targets));
  ProgressCounter progress(request.report_progress);
  RestoreReceipt receipt = make_receipt(manifest, targets, true);
  co_await ledger.add_earlier_losses(receipt);
  for (const auto& omissions : co_await run_on_all_cores([&]() -> Task<Result<RestoreOmissions>> {
         const BacklogReporter backlog_reporter(get_scheduling_class(), kAwaitedWorkBacklog);
         FileRestorer restorer(node.get_services(), targets, min_expiry, progress);
         CO_RETURN_IF_ERROR(co_await restorer.restore_chain(chain));
         co_return restorer.get_omissions();
       })) {
    CO_RETURN_IF_ERROR(omissions);
    summary.has_skipped_damaged_spans |= omissions->has_damaged_spans;
    if (omissions->has_corrupt_blocks && receipt.origin) receipt.origin->is_intact = false;
  }
  for (const auto& table : summary.targets) {
    CO_RETURN_IF_ERROR(check_target_is_unchanged(node.get_services(), *table));
  }
  CO_RETURN_IF_ERROR(co_await ledger.record_receipt(std::move(receipt)));
  summary.byte_count = progress.get_byte_count();
  co_return summary;
}

}  // namespace widecore::server
