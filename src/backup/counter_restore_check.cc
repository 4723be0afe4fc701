#include "backup/counter_restore_check.h"

#include "backup/backup_context.h"
#include "backup/replica_retries.h"
#include "backup/restore_ledger.h"
#include "backup/snapshot_reader.h"
#include "backup/table_selection.h"
#include "cluster/cluster_service.h"
#include "model/partition_transform.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "storage/table_archive.h"

namespace widecore::backup {
namespace {

constexpr Duration kReadTimeout = 10s;

// Restored tombstones have negative timestamps, and do not count.
bool has_deletion_before(Bytes partition, Timestamp limit) {
  bool is_found = false;
  const auto inspect_timestamp = [&](Timestamp timestamp) {
    is_found |= timestamp >= 0 && timestamp < limit;
  };
  const auto inspect_cell = [&](Cell& cell) {
    if (cell.is_deleted) inspect_timestamp(cell.liveness.timestamp);
    return false;
  };
  const auto inspect_tombstone = [&](Tombstone tombstone) {
    inspect_timestamp(tombstone.timestamp);
    return Tombstone();
  };
  transform_partition(parse_partition(partition),
                      {inspect_cell, inspect_tombstone, [](Liveness) { return Liveness(); }});
  return is_found;
}

// Returns how often the lowest timestamp of `partition` was lowered, or 2 if it was more often.
size_t count_restores(Bytes partition) {
  Timestamp min_timestamp = 0;
  const auto inspect_cell = [&](Cell& cell) {
    min_timestamp = std::min(min_timestamp, cell.liveness.timestamp);
    return false;
  };
  const auto inspect_tombstone = [&](Tombstone tombstone) {
    if (tombstone) min_timestamp = std::min(min_timestamp, tombstone.timestamp);
    return Tombstone();
  };
  transform_partition(parse_partition(partition),
                      {inspect_cell, inspect_tombstone, [](Liveness) { return Liveness(); }});
  if (min_timestamp < -kCounterTimestampShift) return 2;
  return min_timestamp < 0 ? 1 : 0;
}

replication::RequestOptions make_read_options() {
  return {.deadline = get_monotonic_time() + kReadTimeout, .has_blocking_read_repair = false};
}

// Returns whether `matches_part` is true for any part of a partition.
Task<Result<bool>> search_table(const BackupServices& services, const TableSchema& table,
                                absl::FunctionRef<bool(Bytes)> matches_part) {
  const auto call_coordinator = [&](auto call) {
    return call_replicas_with_retries([&services, &table, call]() -> decltype(call(nullptr)) {
      const auto replica_map = services.cluster.get_metadata()->find_replica_map(table.keyspace);
      if (replica_map == nullptr) {
        co_return make_error(ErrorCode::conflict, "keyspace {} was dropped", table.keyspace);
      }
      co_return co_await call(replica_map.get());
    });
  };
  ScanCommand scan{.table_id = table.table_id, .now = get_wall_seconds()};
  for (std::string after_key;; scan.after_key = after_key) {
    CO_ASSIGN_OR_RETURN(ScanResult page, co_await call_coordinator([&](const ReplicaMap* map) {
                          return services.coordinator.scan(*map, scan, make_read_options());
                        }));
    for (ScannedPartition& partition : page.partitions) {
      ReadResult& part = partition.result;
      if (partition.key.empty()) continue;  // It only marks the end of the page.
      while (!matches_part(part.partition) && part.has_more) {
        ByteBuffer ranges;
        append_range(ranges, {.start = part.resume_position});
        const ReadCommand read{.key = {table.table_id, partition.token, partition.key},
                               .slice = {.ranges = ranges},
                               .now = scan.now};
        CO_ASSIGN_OR_RETURN(part, co_await call_coordinator([&](const ReplicaMap* map) {
                              return services.coordinator.read(*map, read, make_read_options());
                            }));
      }
      if (matches_part(part.partition)) co_return true;
      co_await yield_if_needed();
    }
    if (!page.has_more) co_return false;
    scan.first_token = page.partitions.back().token;
    after_key = std::move(page.partitions.back().key);
  }
}

// Returns whether the snapshot's table `source_id` has data from a restore of another table.
Task<Result<bool>> find_restored_data(const std::vector<Snapshot>& chain, TableId source_id,
                                      ProgressCounter& progress) {
  const SnapshotManifest& manifest = chain[0].manifest;
  for (size_t index = 0; index < manifest.data_file_sizes.size(); ++index) {
    CO_ASSIGN_OR_RETURN(auto reader, co_await SnapshotChainReader::open(chain, index, progress));
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto part, co_await reader.read_next_part());
      if (!part) break;
      if (part->table_id == source_id && count_restores(part->partition.data) > 0) co_return true;
      co_await yield_if_needed();
    }
  }
  bool is_found = false;
  const auto inspect_part = [&](PartitionKey, Bytes part, PositionRange) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(validate_partition(part));
    is_found |= count_restores(part) > 0;
    co_await progress.add_bytes(part.size());
    co_return Result<>();
  };
  for (size_t index = 0; index < manifest.archives.size() && !is_found; ++index) {
    if (manifest.archives[index].id != source_id) continue;
    CO_RETURN_IF_ERROR(co_await storage::read_table_archive(
        manifest.archives[index], chain[0].get_archive_prefix(index), inspect_part));
  }
  co_return is_found;
}

// What the receipts record about the restores of other tables into one target.
struct EarlierRestores {
  bool has_same_source = false;
  bool has_other_source = false;
  bool has_unlowered_timestamps = false;
  Timestamp max_start_time = kMissingTimestamp;  // Of the snapshots with lowered timestamps.

  bool has_only_same_source() const { return has_same_source && !has_other_source; }
};

std::optional<Uuid> find_cluster_id(const SnapshotOrigin* origin) {
  return origin == nullptr ? std::nullopt : std::optional(origin->cluster_id);
}

Task<Result<EarlierRestores>> collect_earlier_restores(const BackupServices& services,
                                                       RestoreLedger& ledger,
                                                       const RestoreTarget& target) {
  CO_ASSIGN_OR_RETURN(const ClusterReceipts collected, co_await ledger.collect_receipts());
  const Uuid own_cluster_id = services.cluster.get_metadata()->get_topology().cluster_id;
  EarlierRestores restores;
  for (const RestoreReceipt& receipt : collected.receipts) {
    const auto cluster_id = find_cluster_id(receipt.origin ? &*receipt.origin : nullptr);
    for (const RestoredTable& table : receipt.tables) {
      if (table.target_id != target.table->table_id) continue;
      if (!table.lowers_timestamps) {
        restores.has_unlowered_timestamps |= table.source_id != table.target_id ||
                                             cluster_id.value_or(own_cluster_id) != own_cluster_id;
        continue;
      }
      if (receipt.origin) {
        restores.max_start_time =
            std::max(restores.max_start_time, receipt.origin->start_microseconds);
      }
      if (table.source_id == target.source->table_id &&
          cluster_id == find_cluster_id(target.origin)) {
        restores.has_same_source = true;
      } else {
        restores.has_other_source = true;
      }
    }
  }
  co_return restores;
}

// Returns whether the target would have restored data of two sources, and one of them has restored
// data itself.
Task<Result<bool>> find_nested_restore(const BackupServices& services,
                                       const std::vector<Snapshot>& chain,
                                       const RestoreTarget& target, ProgressCounter& progress) {
  size_t restore_count = 0;
  const auto is_restored_twice = [&](Bytes part) {
    restore_count = std::max(restore_count, count_restores(part));
    return restore_count > 1;
  };
  CO_RETURN_IF_ERROR(co_await search_table(services, *target.table, is_restored_twice));
  if (restore_count != 1) co_return restore_count > 1;
  co_return co_await find_restored_data(chain, target.source->table_id, progress);
}

}  // namespace

Task<Result<>> check_counter_sources(BackupContext& context, RestoreLedger& ledger,
                                     const std::vector<Snapshot>& chain,
                                     const RestoreTargets& targets,
                                     ProgressListener report_progress) {
  const BackupServices& services = context.get_services();
  ProgressCounter progress(std::move(report_progress));
  for (const auto& [source_id, target] : targets) {
    if (!target.converter.lowers_timestamps()) continue;
    CO_ASSIGN_OR_RETURN(EarlierRestores restores,
                        co_await collect_earlier_restores(services, ledger, target));
    if (restores.has_unlowered_timestamps) {
      co_return make_error(
          ErrorCode::conflict,
          "nothing was restored: counter table {} has data that was restored before feature level "
          "6, which would hide the increments of this snapshot; TRUNCATE it first, or restore both "
          "this snapshot and a new one of that table --into a new table",
          format_table_name(*target.table));
    }
    if (restores.has_only_same_source()) continue;
    CO_ASSIGN_OR_RETURN(const bool has_nested_restore,
                        co_await find_nested_restore(services, chain, target, progress));
    if (!has_nested_restore) continue;
    // The scan may have found the data of a concurrent restore of another node's snapshot.
    CO_ASSIGN_OR_RETURN(restores, co_await collect_earlier_restores(services, ledger, target));
    if (restores.has_only_same_source()) continue;
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: counter table {} has data from another backup, and one of the two "
        "backups contains restored data itself, so the older one could hide the increments of the "
        "newer one; TRUNCATE the table first, or restore --into a new table",
        format_table_name(*target.table));
  }
  co_return Result<>();
}

Task<Result<>> check_counter_deletions(BackupContext& context, RestoreLedger& ledger,
                                       const SnapshotManifest& manifest,
                                       const RestoreTargets& targets) {
  const BackupServices& services = context.get_services();
  for (const auto& [source_id, target] : targets) {
    if (!target.converter.lowers_timestamps() || target.origin == nullptr) continue;
    const TableSchema& table = *target.table;
    const Timestamp start_time = target.origin->start_microseconds;
    const bool follows_snapshot =
        is_from_this_cluster(manifest, *services.cluster.get_metadata()) &&
        (table.table_id >= manifest.schema.next_table_id || table.uuid == target.source->uuid);
    if (follows_snapshot) continue;
    CO_ASSIGN_OR_RETURN(const EarlierRestores restores,
                        co_await collect_earlier_restores(services, ledger, target));
    // The restore of a later snapshot has searched for these deletions too.
    if (restores.max_start_time >= start_time) continue;
    const auto has_earlier_deletion = [&](Bytes part) {
      return has_deletion_before(part, start_time);
    };
    CO_ASSIGN_OR_RETURN(const bool has_deletion,
                        co_await search_table(services, table, has_earlier_deletion));
    if (!has_deletion) continue;
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: counter table {} has deletions from before the snapshot, which "
        "would also hide the later increments of the snapshot; TRUNCATE it first, restore --into a "
        "new "
        "table, or accept that with --allow-purged-deletions",
        format_table_name(table));
  }
  co_return Result<>();
}

}  // namespace widecore::backup
