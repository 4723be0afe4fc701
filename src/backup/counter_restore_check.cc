#include "backup/counter_restore_check.h"

#include "backup/backup_context.h"
#include "backup/replica_retries.h"
#include "backup/restore_ledger.h"
#include "backup/snapshot_horizons.h"
#include "backup/snapshot_reader.h"
#include "backup/table_selection.h"
#include "base/checksum.h"
#include "cluster/cluster_service.h"
#include "model/counter_cells.h"
#include "model/features.h"
#include "model/merge.h"
#include "model/partition_transform.h"
#include "model/table_definition.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "storage/staged_partition.h"
#include "storage/table_archive.h"

namespace widecore::backup {
namespace {

constexpr Duration kReadTimeout = 10s;

// Calls `inspect_item(timestamp)` for each cell and tombstone of `partition`.
void inspect_items(Bytes partition, absl::FunctionRef<void(Timestamp)> inspect_item) {
  const auto inspect_cell = [&](Cell& cell) {
    inspect_item(cell.liveness.timestamp);
    return false;
  };
  const auto inspect_tombstone = [&](Tombstone tombstone) {
    if (tombstone) inspect_item(tombstone.timestamp);
    return Tombstone();
  };
  transform_partition(parse_partition(partition),
                      {inspect_cell, inspect_tombstone, [](Liveness) { return Liveness(); }});
}

// Restored tombstones have negative timestamps, and do not count. Those from an inaccurate clock
// count up to `max_lead` after `limit`.
bool has_deletion_before(Bytes partition, Timestamp limit, Timestamp max_lead) {
  bool is_found = false;
  const auto inspect_tombstone = [&](Tombstone tombstone) {
    const bool is_inaccurate =
        tombstone.deletion_time >= tombstone.timestamp / 1'000'000 + kInaccurateDeletionSeconds;
    is_found |=
        tombstone.timestamp >= 0 && tombstone.timestamp < limit + (is_inaccurate ? max_lead : 0);
    return Tombstone();
  };
  const auto inspect_cell = [&](Cell& cell) {
    if (cell.is_deleted) inspect_tombstone({cell.liveness.timestamp, cell.liveness.expiry});
    return false;
  };
  transform_partition(parse_partition(partition),
                      {inspect_cell, inspect_tombstone, [](Liveness) { return Liveness(); }});
  return is_found;
}

bool has_unlowered_item(Bytes partition) {
  bool is_found = false;
  inspect_items(partition, [&](Timestamp timestamp) { is_found |= timestamp >= 0; });
  return is_found;
}

// Returns how often the lowest timestamp of `partition` was lowered, or 2 if it was more often.
size_t count_restores(Bytes partition) {
  Timestamp min_timestamp = 0;
  inspect_items(partition,
                [&](Timestamp timestamp) { min_timestamp = std::min(min_timestamp, timestamp); });
  if (min_timestamp < -kCounterTimestampShift) return 2;
  return min_timestamp < 0 ? 1 : 0;
}

// Returns only the live cells of `partition`, with equal timestamps if `erases_timestamps`.
ByteBuffer extract_totals(Bytes partition, bool erases_timestamps) {
  const auto transform_cell = [&](Cell& cell) {
    if (erases_timestamps) cell.liveness.timestamp = 0;
    return !cell.is_deleted;
  };
  return transform_partition(
      parse_partition(partition),
      {transform_cell, [](Tombstone) { return Tombstone(); }, [](Liveness) { return Liveness(); }});
}

ByteBuffer extract_deletions(Bytes partition) {
  return transform_partition(
      parse_partition(partition),
      {[](Cell& cell) { return cell.is_deleted; }, [](Tombstone tombstone) { return tombstone; },
       [](Liveness) { return Liveness(); }});
}

// Returns the deletions of `partition` that precede `limit`.
ByteBuffer extract_deletions_before(Bytes partition, Timestamp limit) {
  return transform_partition(
      parse_partition(partition),
      {[&](Cell& cell) { return cell.is_deleted && cell.liveness.timestamp < limit; },
       [&](Tombstone tombstone) { return tombstone.timestamp < limit ? tombstone : Tombstone(); },
       [](Liveness) { return Liveness(); }});
}

ByteBuffer merge_pair(Bytes first, Bytes second) {
  ByteBuffer merged;
  merge_partitions(std::array{first, second}, merged);
  return merged;
}

bool would_delete_totals(Bytes partition, Bytes deletions) {
  return extract_totals(merge_pair(partition, deletions), false).view() !=
         extract_totals(partition, false).view();
}

// Whether the timestamps would select another version of a cell than the values, which have its
// age.
bool would_hide_totals(Bytes first, Bytes second) {
  const ByteBuffer merged = merge_pair(extract_totals(first, false), extract_totals(second, false));
  return extract_totals(merged, true).view() !=
         merge_pair(extract_totals(first, true), extract_totals(second, true)).view();
}

// Returns a range that includes all that `part` of a partition can change, apart from the header.
std::pair<std::string, std::string> find_changed_range(Bytes part) {
  const PartitionView view = parse_partition(part);
  if (view.header.tombstone) return {std::string(kMinPosition), std::string(kMaxPosition)};
  std::string last_position(kMinPosition);
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    last_position = entry.get_position();
  }
  return {std::string(storage::find_first_boundary(part)), std::move(last_position)};
}

replication::RequestOptions make_read_options() {
  return {.consistency = ConsistencyLevel::all,
          .deadline = get_monotonic_time() + kReadTimeout,
          .has_blocking_read_repair = false};
}

// Repeats `call(replica_map)`, which returns a Task<Result<T>>.
template <typename Call>
std::invoke_result_t<Call, const ReplicaMap&> call_coordinator(const BackupServices& services,
                                                               const TableSchema& table,
                                                               Call call) {
  co_return co_await call_replicas_with_retries(
      [&]() -> std::invoke_result_t<Call, const ReplicaMap&> {
        const auto replica_map = services.cluster.get_metadata()->find_replica_map(table.keyspace);
        if (replica_map == nullptr) {
          co_return make_error(ErrorCode::conflict, "keyspace {} was dropped", table.keyspace);
        }
        co_return co_await call(*replica_map);
      });
}

using PartPredicate = absl::FunctionRef<bool(Bytes)>;

// Returns whether `matches_part` is true for any page from `start` until one that passes `last`.
Task<Result<bool>> search_partition(const BackupServices& services, const TableSchema& table,
                                    Bytes key, std::string start, std::string last,
                                    PartPredicate matches_part) {
  while (true) {
    ByteBuffer ranges;
    append_range(ranges, {.start = start});
    const ReadCommand read{.key = {table.table_id, compute_token(key), key},
                           .slice = {.ranges = ranges},
                           .now = get_wall_seconds(),
                           .bypass_cache = true};
    CO_ASSIGN_OR_RETURN(const ReadResult page,
                        co_await call_coordinator(services, table, [&](const ReplicaMap& map) {
                          return services.coordinator.read(map, read, make_read_options());
                        }));
    if (matches_part(page.partition)) co_return true;
    if (!page.has_more || compare_positions(page.resume_position, last) > 0) co_return false;
    start = page.resume_position.view();
  }
}

// Returns whether `deletions` would remove a total of the partition `key` of `table`.
Task<Result<bool>> search_deleted_totals(const BackupServices& services, const TableSchema& table,
                                         Bytes key, Bytes deletions) {
  if (parse_partition(deletions).is_empty()) co_return false;
  const auto would_lose_totals = [&](Bytes page) { return would_delete_totals(page, deletions); };
  auto [start, last] = find_changed_range(deletions);
  co_return co_await search_partition(services, table, key, start, last, would_lose_totals);
}

// Returns whether `matches_part` is true for any part of a partition.
Task<Result<bool>> search_table(const BackupServices& services, const TableSchema& table,
                                PartPredicate matches_part) {
  ScanCommand scan{.table_id = table.table_id, .now = get_wall_seconds()};
  for (std::string after_key;; scan.after_key = after_key) {
    CO_ASSIGN_OR_RETURN(ScanResult page,
                        co_await call_coordinator(services, table, [&](const ReplicaMap& map) {
                          return services.coordinator.scan(map, scan, make_read_options());
                        }));
    for (const ScannedPartition& partition : page.partitions) {
      const ReadResult& part = partition.result;
      if (partition.key.empty()) continue;  // It only marks the end of the page.
      if (matches_part(part.partition)) co_return true;
      if (part.has_more) {
        CO_ASSIGN_OR_RETURN(const bool is_found,
                            co_await search_partition(services, table, partition.key,
                                                      std::string(part.resume_position.view()),
                                                      std::string(kMaxPosition), matches_part));
        if (is_found) co_return true;
      }
      co_await yield_if_needed();
    }
    if (!page.has_more) co_return false;
    scan.first_token = page.partitions.back().token;
    after_key = std::move(page.partitions.back().key);
  }
}

// Calls `inspect_part(key, part)` for all parts of the snapshot's table `source_id`.
Task<Result<>> read_source_parts(const std::vector<Snapshot>& chain, TableId source_id,
                                 ProgressCounter& progress,
                                 std::function<Task<Result<>>(Bytes, Bytes)> inspect_part) {
  const SnapshotManifest& manifest = chain[0].manifest;
  for (size_t index = 0; index < manifest.data_file_sizes.size(); ++index) {
    CO_ASSIGN_OR_RETURN(auto reader, co_await SnapshotChainReader::open(chain, index, progress));
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto part, co_await reader.read_next_part());
      if (!part || part->table_id > source_id) break;
      if (part->table_id != source_id) continue;
      CO_RETURN_IF_ERROR(co_await inspect_part(part->partition.key, part->partition.data));
    }
  }
  const auto inspect_archived_part = [&](PartitionKey key, Bytes part,
                                         PositionRange) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(validate_partition(part));
    co_await progress.add_bytes(part.size());
    co_return co_await inspect_part(key.bytes, part);
  };
  for (size_t index = 0; index < manifest.archives.size(); ++index) {
    if (manifest.archives[index].id != source_id) continue;
    CO_RETURN_IF_ERROR(co_await storage::read_table_archive(
        manifest.archives[index], chain[0].get_archive_prefix(index), inspect_archived_part));
  }
  co_return Result<>();
}

// A snapshot without an origin may have increments of any time.
Timestamp get_start_time(const SnapshotOrigin* origin) {
  return origin != nullptr ? origin->start_microseconds : kCounterTimestampShift;
}

// Whether a column was dropped and added again between two snapshots of one table.
bool has_replaced_column(const RestoredTable& restored, const TableSchema& source) {
  return std::ranges::any_of(restored.source_columns, [&](const auto& entry) {
    const ColumnSchema* column = source.find_column(entry.second.name);
    return column != nullptr && column->id != entry.first;
  });
}

// What the receipts record about the restores into one target.
struct EarlierRestores {
  // No other source has restored data there, and this one has passed the check for nested restores.
  bool has_only_same_source = false;
  bool has_unlowered_timestamps = false;
  bool has_complete_receipts = false;  // See CounterEvidence.
  bool had_own_data = false;           // Likewise.
  uint64_t other_receipts_hash = 0;
  Timestamp max_start_time = kMissingTimestamp;  // Of the backups with lowered timestamps.
  // The same for those of other tables, or of other columns of the same names.
  std::optional<Timestamp> max_other_start_time;
};

Task<Result<EarlierRestores>> collect_earlier_restores(const BackupServices& services,
                                                       RestoreLedger& ledger,
                                                       const RestoreTarget& target) {
  CO_ASSIGN_OR_RETURN(const ClusterReceipts collected, co_await ledger.collect_receipts());
  const Uuid own_cluster_id = services.cluster.get_metadata()->get_topology().cluster_id;
  const uint64_t source_hash = compute_source_hash(target.origin, target.source->table_id);
  EarlierRestores restores;
  std::set<std::optional<uint64_t>> void_hashes;  // Of the receipts of the same source.
  std::set<std::tuple<uint64_t, TableId, bool>> other_receipts;
  for (const RestoreReceipt& receipt : collected.receipts) {
    const SnapshotOrigin* origin = receipt.origin ? &*receipt.origin : nullptr;
    for (const RestoredTable& table : receipt.tables) {
      if (table.target_id != target.table->table_id) continue;
      restores.has_complete_receipts |=
          table.lowers_timestamps || table.counter_evidence.has_complete_receipts;
      if (!table.lowers_timestamps) {
        restores.has_unlowered_timestamps |=
            table.source_id != table.target_id || (origin && origin->cluster_id != own_cluster_id);
        continue;
      }
      restores.had_own_data |= table.counter_evidence.had_own_data;
      if (origin) {
        restores.max_start_time = std::max(restores.max_start_time, origin->start_microseconds);
      }
      const bool is_same_source = compute_source_hash(origin, table.source_id) == source_hash;
      if (!is_same_source || has_replaced_column(table, *target.source)) {
        restores.max_other_start_time =
            std::max(restores.max_other_start_time, std::optional(get_start_time(origin)));
      }
      if (is_same_source) {
        void_hashes.insert(table.counter_evidence.void_receipts_hash);
      } else {
        other_receipts.emplace(origin ? origin->compute_snapshot_id() : 0, table.source_id,
                               table.is_finished);
      }
    }
  }
  restores.other_receipts_hash = compute_hash(serialize(other_receipts));
  restores.has_only_same_source = other_receipts.empty()
                                      ? !void_hashes.empty()
                                      : void_hashes.contains(restores.other_receipts_hash);
  co_return restores;
}

// `has_purge_hold` must have been read before the call, since a receipt precedes its hold.
Task<Result<CounterEvidence>> check_target_sources(const BackupServices& services,
                                                   RestoreLedger& ledger,
                                                   const RestoreTarget& target, bool has_purge_hold,
                                                   const RestoredDataSearch& search_source) {
  CO_ASSIGN_OR_RETURN(EarlierRestores restores,
                      co_await collect_earlier_restores(services, ledger, target));
  // The hold is the only trace of a cluster restore by release 0.4.0.
  const bool has_complete_receipts = !has_purge_hold || restores.has_complete_receipts;
  if (!target.converter.lowers_timestamps()) co_return CounterEvidence{has_complete_receipts};
  bool has_own_data = false;
  // Otherwise each snapshot of a backup would scan all that the earlier ones have restored.
  if (!restores.has_only_same_source || restores.had_own_data) {
    CO_ASSIGN_OR_RETURN(has_own_data,
                        co_await search_table(services, *target.table, has_unlowered_item));
  }
  if (restores.has_unlowered_timestamps || (has_own_data && !has_complete_receipts)) {
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: counter table {} has data that was restored before feature level "
        "6, which would hide the increments of this backup; TRUNCATE it first, or restore both "
        "this backup and a new one of that table --into a new table",
        format_table_name(*target.table));
  }
  std::optional<RestoredData> restored_data;
  if (has_own_data) {
    CO_ASSIGN_OR_RETURN(restored_data, co_await search_source(target));
  }
  if (restored_data == RestoredData::hidden_by_target) {
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: the backup has data that was restored from counter table {}, whose "
        "earlier totals would hide it; TRUNCATE the table first, or restore --into a new table",
        format_table_name(*target.table));
  }
  const auto make_evidence = [&](bool are_other_receipts_void) {
    return CounterEvidence{
        true, are_other_receipts_void ? std::optional(restores.other_receipts_hash) : std::nullopt,
        has_own_data};
  };
  if (restores.has_only_same_source) co_return make_evidence(true);

  size_t restore_count = 0;
  const auto is_restored_twice = [&](Bytes part) {
    restore_count = std::max(restore_count, count_restores(part));
    return restore_count > 1;
  };
  CO_RETURN_IF_ERROR(co_await search_table(services, *target.table, is_restored_twice));
  if (restore_count == 0) co_return make_evidence(true);
  if (restore_count == 1) {
    if (!restored_data) {
      CO_ASSIGN_OR_RETURN(restored_data, co_await search_source(target));
    }
    if (restored_data == RestoredData::absent) co_return make_evidence(false);
  }
  // The scan may have found the data of a concurrent restore of another node's snapshot.
  CO_ASSIGN_OR_RETURN(restores, co_await collect_earlier_restores(services, ledger, target));
  if (restores.has_only_same_source) co_return make_evidence(true);
  co_return make_error(
      ErrorCode::conflict,
      "nothing was restored: counter table {} has data from another backup, and one of the two "
      "backups contains restored data itself, so the older one could hide the increments of the "
      "newer one; TRUNCATE the table first, or restore --into a new table",
      format_table_name(*target.table));
}

// A deletion that follows the start of the other source's snapshots may remove their increments.
// Its client's clock may have been ahead by `max_lead`, of which restored data keeps no evidence.
Task<Result<>> check_deletions_of_other_sources(const BackupServices& services, Timestamp max_lead,
                                                RestoreLedger& ledger,
                                                const std::vector<Snapshot>& chain,
                                                const RestoreTarget& target,
                                                ProgressCounter& progress) {
  CO_ASSIGN_OR_RETURN(const EarlierRestores restores,
                      co_await collect_earlier_restores(services, ledger, target));
  if (!restores.max_other_start_time) co_return Result<>();
  const TableSchema& table = *target.table;
  const Timestamp stored_limit = get_start_time(target.origin) + max_lead;
  const Timestamp source_limit = *restores.max_other_start_time + max_lead;
  const auto extract_stored_deletions = [&](Bytes page) {
    return extract_deletions_before(page, stored_limit - kCounterTimestampShift);
  };
  const auto has_deletion = [&](Bytes page) {
    return !parse_partition(extract_stored_deletions(page)).is_empty();
  };
  CO_ASSIGN_OR_RETURN(const bool has_stored_deletions,
                      co_await search_table(services, table, has_deletion));
  const auto inspect_part = [&](Bytes key, Bytes part) -> Task<Result<>> {
    const ByteBuffer converted = target.converter.convert_partition(part, get_wall_seconds(), 0);
    const ByteBuffer deletions =
        extract_deletions_before(converted, source_limit - kCounterTimestampShift);
    CO_ASSIGN_OR_RETURN(bool is_hidden,
                        co_await search_deleted_totals(services, table, key, deletions));
    if (!is_hidden && has_stored_deletions) {
      const ByteBuffer totals = extract_totals(converted, false);
      const auto hides_totals = [&](Bytes page) {
        return would_delete_totals(totals, extract_stored_deletions(page));
      };
      auto [start, last] = find_changed_range(totals);
      CO_ASSIGN_OR_RETURN(
          is_hidden, co_await search_partition(services, table, key, start, last, hides_totals));
    }
    if (!is_hidden) co_return Result<>();
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: counter table {} has data that was restored from another table, or "
        "from the other side of a TRUNCATE or of the DROP of a column, and at token {} a deletion "
        "in one of the two would hide increments of the other that may have followed it; restore "
        "--into a new table, or accept that with --allow-purged-deletions",
        format_table_name(table), compute_token(key));
  };
  co_return co_await read_source_parts(chain, target.source->table_id, progress, inspect_part);
}

// Whether `collected` shows restores into `target`, all of them from one backup of its source: this
// snapshot, or those of other nodes.
bool is_restore_continued(const ClusterReceipts& collected, const RestoreTarget& target) {
  const uint64_t source_hash = compute_source_hash(target.origin, target.source->table_id);
  bool has_receipt = false;
  for (const RestoreReceipt& receipt : collected.receipts) {
    const SnapshotOrigin* origin = receipt.origin ? &*receipt.origin : nullptr;
    const bool is_other_backup = origin != nullptr && target.origin != nullptr &&
                                 origin->node_id == target.origin->node_id &&
                                 origin->start_microseconds != target.origin->start_microseconds;
    for (const RestoredTable& table : receipt.tables) {
      if (table.target_id != target.table->table_id) continue;
      if (is_other_backup || compute_source_hash(origin, table.source_id) != source_hash) {
        return false;
      }
      has_receipt = true;
    }
  }
  return has_receipt;
}

// Before Feature::counter_restores, the timestamps of two tables are merged unchanged, so a
// deletion in either could hide later increments of the other.
Task<Result<>> check_target_has_no_other_data(const BackupServices& services, RestoreLedger& ledger,
                                              const RestoreTarget& target) {
  const auto has_data = [](Bytes part) { return !parse_partition(part).is_empty(); };
  CO_ASSIGN_OR_RETURN(const bool is_used, co_await search_table(services, *target.table, has_data));
  if (!is_used) co_return Result<>();
  // After the scan, since that may have found the data of a concurrent restore.
  CO_ASSIGN_OR_RETURN(const ClusterReceipts collected, co_await ledger.collect_receipts());
  if (is_restore_continued(collected, target)) co_return Result<>();
  co_return make_error(
      ErrorCode::conflict,
      "nothing was restored: counter table {} has data or deletions, and during the upgrade a "
      "deletion in it or in the snapshot could hide later increments of the other; restore --into "
      "a new table, or accept that with --allow-purged-deletions",
      format_table_name(*target.table));
}

// `target` is the snapshot's own table. Its present totals are no evidence, because a leader may
// start a group below such a deletion until that is restored.
Task<Result<>> check_deletions_of_dropped_columns(const std::vector<Snapshot>& chain,
                                                  const RestoreTarget& target,
                                                  ProgressCounter& progress) {
  const TableSchema& table = *target.table;
  std::set<ColumnId> added_ids;
  for (const ColumnSchema& column : target.source->columns) {
    const ColumnSchema* match = table.find_column(column.name);
    if (!column.is_primary_key() && match != nullptr && match->id != column.id) {
      added_ids.insert(match->id);
    }
  }
  if (added_ids.empty()) co_return Result<>();
  const auto inspect_part = [&](Bytes key, Bytes part) -> Task<Result<>> {
    const ByteBuffer converted = target.converter.convert_partition(part, get_wall_seconds(), 0);
    const ByteBuffer deletions = transform_partition(
        parse_partition(converted),
        {[&](Cell& cell) { return cell.is_deleted && added_ids.contains(cell.column_id); },
         [](Tombstone) { return Tombstone(); }, [](Liveness) { return Liveness(); }});
    if (parse_partition(deletions).is_empty()) co_return Result<>();
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: a column of counter table {} was dropped and added again, and at "
        "token {} the snapshot has a deletion of it that could hide the later increments; restore "
        "--into a new table, or use --allow-purged-deletions if the column gets no increment "
        "between its addition and the end of the restore",
        format_table_name(table), compute_token(key));
  };
  co_return co_await read_source_parts(chain, target.source->table_id, progress, inspect_part);
}

}  // namespace

Task<Result<>> check_unrelated_deletions(BackupContext& context, RestoreLedger& ledger,
                                         const std::vector<Snapshot>& chain,
                                         const RestoreTargets& targets, ProgressCounter& progress) {
  const BackupServices& services = context.get_services();
  const bool is_same_cluster =
      is_from_this_cluster(chain[0].manifest, *services.cluster.get_metadata());
  for (const auto& [source_id, target] : targets) {
    if (!is_counter_table(*target.table)) continue;
    if (target.converter.lowers_timestamps()) {
      CO_RETURN_IF_ERROR(co_await check_deletions_of_other_sources(
          services, to_microseconds(context.purge_margin), ledger, chain, target, progress));
    } else if (!is_same_cluster || target.source->uuid != target.table->uuid) {
      CO_RETURN_IF_ERROR(co_await check_target_has_no_other_data(services, ledger, target));
    } else if (source_id == target.table->table_id) {
      CO_RETURN_IF_ERROR(co_await check_deletions_of_dropped_columns(chain, target, progress));
    }
  }
  co_return Result<>();
}

Task<Result<>> check_undelivered_deletions(BackupContext& context,
                                           const std::vector<Snapshot>& chain,
                                           const RestoreTargets& targets,
                                           ProgressCounter& progress) {
  for (const auto& entry : targets) {
    const RestoreTarget& target = entry.second;
    const TableSchema& table = *target.table;
    const std::string& keyspace = target.source->keyspace;
    if (!is_counter_table(table) || target.converter.lowers_timestamps() ||
        target.origin == nullptr || entry.first != table.table_id ||
        std::ranges::all_of(target.origin->placements.at(keyspace).ranges,
                            &ReplicatedRange::is_caught_up)) {
      continue;
    }
    const auto inspect_part = [&](Bytes key, Bytes part) -> Task<Result<>> {
      const Token token = compute_token(key);
      if (target.origin->is_caught_up_token(keyspace, token)) co_return Result<>();
      const ByteBuffer deletions =
          extract_deletions(target.converter.convert_partition(part, get_wall_seconds(), 0));
      CO_ASSIGN_OR_RETURN(const bool is_found, co_await search_deleted_totals(
                                                   context.get_services(), table, key, deletions));
      if (!is_found) co_return Result<>();
      co_return make_error(
          ErrorCode::conflict,
          "nothing was restored: counter table {} lacks a deletion at token {} that only this "
          "snapshot may have had, and that could remove a part of a later batch; restore the "
          "snapshot --into a new table, TRUNCATE first, or accept that with "
          "--allow-purged-deletions",
          format_table_name(table), token);
    };
    CO_RETURN_IF_ERROR(co_await read_source_parts(chain, entry.first, progress, inspect_part));
  }
  co_return Result<>();
}

Task<Result<RestoredData>> classify_restored_data(const BackupServices& services,
                                                  const TableSchema& target,
                                                  const PartitionConverter& converter, Bytes key,
                                                  Bytes part) {
  if (count_restores(part) == 0) co_return RestoredData::absent;
  const ByteBuffer totals =
      extract_totals(converter.convert_partition(part, get_wall_seconds(), 0), false);
  // Versions that both have a lowered timestamp are left to the check for nested restores.
  const auto hides_totals = [&](Bytes page) {
    const ByteBuffer own_cells = transform_partition(
        parse_partition(page),
        {[](Cell& cell) { return cell.liveness.timestamp >= 0; },
         [](Tombstone) { return Tombstone(); }, [](Liveness) { return Liveness(); }});
    return would_hide_totals(own_cells, totals);
  };
  auto [start, last] = find_changed_range(totals);
  CO_ASSIGN_OR_RETURN(const bool is_hidden,
                      co_await search_partition(services, target, key, start, last, hides_totals));
  co_return is_hidden ? RestoredData::hidden_by_target : RestoredData::present;
}

Task<Result<RestoredData>> find_restored_data(const BackupServices& services,
                                              const std::vector<Snapshot>& chain,
                                              const RestoreTarget& target,
                                              ProgressCounter& progress) {
  RestoredData result = RestoredData::absent;
  const auto inspect_part = [&](Bytes key, Bytes part) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(
        const RestoredData found,
        co_await classify_restored_data(services, *target.table, target.converter, key, part));
    result = std::max(result, found);
    co_return Result<>();
  };
  CO_RETURN_IF_ERROR(
      co_await read_source_parts(chain, target.source->table_id, progress, inspect_part));
  co_return result;
}

Task<Result<CounterEvidenceMap>> check_counter_sources(BackupContext& context,
                                                       RestoreLedger& ledger,
                                                       const RestoreTargets& targets,
                                                       RestoredDataSearch search_source) {
  const BackupServices& services = context.get_services();
  CounterEvidenceMap evidence;
  TableList tables;
  for (const auto& [source_id, target] : targets) {
    if (is_counter_table(*target.table)) tables.push_back(target.table);
  }
  if (tables.empty() || !is_feature_enabled(services.cluster.get_metadata()->get_schema(),
                                            Feature::counter_restores)) {
    co_return evidence;
  }
  CO_ASSIGN_OR_RETURN(const convergence::PurgeState state, co_await call_replicas_with_retries([&] {
                        return fetch_purge_state(context, tables);
                      }));
  for (const auto& [source_id, target] : targets) {
    if (!is_counter_table(*target.table)) continue;
    const TableId table_id = target.table->table_id;
    CO_ASSIGN_OR_RETURN(evidence[table_id], co_await check_target_sources(
                                                services, ledger, target,
                                                state.has_hold_time(table_id), search_source));
  }
  co_return evidence;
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
      return has_deletion_before(part, start_time, to_microseconds(context.purge_margin));
    };
    CO_ASSIGN_OR_RETURN(const bool has_deletion,
                        co_await search_table(services, table, has_earlier_deletion));
    if (!has_deletion) continue;
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: counter table {} has deletions from before the snapshot, or from a "
        "wrong clock, which would also hide the later increments of the snapshot; TRUNCATE it "
        "first, restore --into a new table, or accept that with --allow-purged-deletions",
        format_table_name(table));
  }
  co_return Result<>();
}

}  // namespace widecore::backup
