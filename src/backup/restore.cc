#include "backup/restore.h"

#include "backup/backup_context.h"
#include "backup/counter_restore_check.h"
#include "backup/partition_converter.h"
#include "backup/partition_restorer.h"
#include "backup/restore_ledger.h"
#include "backup/restore_targets.h"
#include "backup/snapshot_format.h"
#include "backup/snapshot_horizons.h"
#include "backup/snapshot_reader.h"
#include "cluster/cluster_service.h"
#include "model/alias.h"
#include "model/legacy_keys.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/unix_time.h"
#include "storage/table_archive.h"

namespace widecore::backup {
namespace {

constexpr size_t kProgressStepBytes = 128_KiB;

// All cores end one phase before any begins the next, because the batch files have later states of
// some partitions of the data files.
enum class RestorePhase : uint8_t { batches, partitions };

// What one core has omitted.
struct RestoreOmissions {
  bool has_corrupt_blocks = false;
  bool has_damaged_spans = false;
  std::string oversized_partition;
};

Result<> check_target_is_unchanged(const BackupServices& services, const TableSchema& target) {
  return check_table_is_unchanged(services.cluster.get_metadata()->get_schema(), target,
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

// Releases 0.1.0 and 0.2.0 omitted from a snapshot what they purged while they took it, and did not
// record its end. Another replica's snapshot may then hold data whose tombstone no file has.
bool may_have_purged_during_snapshot(const RestoreTarget& target) {
  if (target.source_replication_factor <= 1) return false;
  const SnapshotOrigin* origin = target.origin;
  if (origin == nullptr) return true;
  const auto placement = origin->placements.find(target.source->keyspace);
  if (origin->is_automatic() || placement == origin->placements.end()) return false;
  const int64_t age_seconds = get_wall_seconds() - origin->start_microseconds / 1'000'000;
  return age_seconds > target.source->options.gc_grace_seconds &&
         std::ranges::any_of(placement->second.ranges, [](const ReplicatedRange& range) {
           return !range.delivered_time && range.replicas.size() > 1;
         });
}

Result<> check_snapshot_kept_deletions(const RestoreTargets& targets) {
  for (const auto& [source_id, target] : targets) {
    if (!may_have_purged_during_snapshot(target)) continue;
    return make_error(
        ErrorCode::conflict,
        "nothing was restored: this snapshot of release 0.2.0 or earlier does not record when it "
        "ended, so it may lack deletions of table {} that were purged meanwhile, and deleted data "
        "may return; none does if all snapshots of the backup ended within gc_grace_seconds={} of "
        "the first one's start; confirm that, or accept the risk, with --allow-purged-deletions",
        format_table_name(*target.source), target.source->options.gc_grace_seconds);
  }
  return {};
}

// Restores data files on the current core.
class FileRestorer {
 public:
  FileRestorer(BackupContext& context, const RestoreTargets& targets, WallSeconds min_expiry,
               ProgressCounter& progress)
      : targets_(targets), progress_(progress), partition_restorer_(context, min_expiry) {}

  // Restores the calling core's share of the files.
  Task<Result<>> restore_chain(const std::vector<Snapshot>& chain, RestorePhase phase) {
    const Result<> read_status = co_await (
        phase == RestorePhase::partitions ? read_chain(chain) : read_batch_files(chain[0]));
    const Result<> write_status = co_await partition_restorer_.wait_for_writes();
    omissions_.oversized_partition = partition_restorer_.get_oversized_partition();
    co_return read_status ? write_status : read_status;
  }

  RestoreOmissions get_omissions() const { return omissions_; }

 private:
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

  Task<Result<>> read_batch_files(const Snapshot& snapshot) {
    for (size_t index = get_core_id(); index < snapshot.manifest.batch_file_sizes.size();
         index += get_core_count()) {
      CO_RETURN_IF_ERROR(co_await restore_batches(snapshot, index));
    }
    co_return Result<>();
  }

  Task<Result<>> restore_files(const std::vector<Snapshot>& chain, size_t file_index) {
    CO_ASSIGN_OR_RETURN(auto reader,
                        co_await SnapshotChainReader::open(chain, file_index, progress_));
    std::optional<std::pair<TableId, std::string>> current_key;
    while (true) {
      CO_ASSIGN_OR_RETURN(std::optional<SnapshotPart> part, co_await reader.read_next_part());
      if (!part) co_return co_await partition_restorer_.finish_partition();
      if (std::pair key(part->table_id, std::move(part->partition.key)); key != current_key) {
        CO_RETURN_IF_ERROR(co_await partition_restorer_.finish_partition());
        begin_partition(key.first, key.second);
        current_key = std::move(key);
      }
      CO_RETURN_IF_ERROR(co_await partition_restorer_.add_part(std::move(part->partition.data)));
    }
  }

  // These partitions were read from a quorum or from a batch log, so they are valid for any token.
  Task<Result<>> restore_batches(const Snapshot& snapshot, size_t file_index) {
    // The batch log of an old disk has records of completed batches, whose rows may be deleted.
    const std::optional<SnapshotOrigin>& origin = snapshot.manifest.origin;
    const bool is_damaged = origin && !origin->lost_spans.empty() && origin->is_automatic();
    CO_ASSIGN_OR_RETURN(auto file,
                        co_await SnapshotFile<SnapshotBatchRecord>::open(snapshot, file_index));
    while (!file.is_at_end()) {
      const uint64_t previous_offset = file.get_offset();
      CO_ASSIGN_OR_RETURN(SnapshotBatchRecord record, co_await file.read_next_record());
      for (auto& [table_id, key, partition, is_first, is_last] : record.parts) {
        co_await yield_if_needed();
        const auto entry = targets_.find(table_id);
        if (entry == targets_.end() || is_ignored_key(*entry->second.source, key)) continue;
        if (is_damaged && !entry->second.includes_damaged_spans) {
          omissions_.has_damaged_spans = true;
          continue;
        }
        CO_RETURN_IF_ERROR(validate_partition(partition));
        if (is_first) {
          partition_restorer_.begin_partition(*entry->second.table, entry->second.converter,
                                              std::move(key));
        }
        CO_RETURN_IF_ERROR(co_await partition_restorer_.add_part(std::move(partition)));
        if (is_last) CO_RETURN_IF_ERROR(co_await partition_restorer_.finish_partition());
      }
      co_await progress_.add_bytes(file.get_offset() - previous_offset);
    }
    co_return Result<>();
  }

  static bool is_ignored_key(const TableSchema& source, Bytes key) {
    return !are_legacy_keys_read(source.legacy_key_stage) && normalize_legacy_key(source, key);
  }

  Task<Result<>> restore_archive(const Snapshot& snapshot, size_t archive_index) {
    const storage::ManifestTable& archive = snapshot.manifest.archives[archive_index];
    if (!targets_.contains(archive.id)) co_return Result<>();
    size_t unreported_bytes = 0;
    const auto add_part = [&](PartitionKey key, Bytes part, PositionRange range) -> Task<Result<>> {
      CO_RETURN_IF_ERROR(validate_partition(part));
      unreported_bytes += key.bytes.size() + part.size();
      if (unreported_bytes >= kProgressStepBytes) {
        co_await progress_.add_bytes(std::exchange(unreported_bytes, 0));
      }
      if (range.start == kMinPosition) begin_partition(archive.id, key.bytes);
      CO_RETURN_IF_ERROR(co_await partition_restorer_.add_part(ByteBuffer(part)));
      if (range.end != kMaxPosition) co_return Result<>();
      co_return co_await partition_restorer_.finish_partition();
    };
    CO_ASSIGN_OR_RETURN(const bool is_intact,
                        co_await storage::read_table_archive(
                            archive, snapshot.get_archive_prefix(archive_index), add_part));
    partition_restorer_.discard_partition();
    omissions_.has_corrupt_blocks |= !is_intact;
    co_await progress_.add_bytes(unreported_bytes);
    co_return Result<>();
  }

  // If the restore omits the partition, its parts are ignored.
  void begin_partition(TableId source_id, Bytes key) {
    partition_restorer_.discard_partition();
    const auto entry = targets_.find(source_id);
    if (entry == targets_.end()) return;
    const RestoreTarget& target = entry->second;
    const Token token = compute_token(key);
    if (target.origin && target.origin->is_foreign_token(target.source->keyspace, token)) return;
    if (is_ignored_key(*target.source, key)) return;
    if (target.origin && !target.includes_damaged_spans &&
        target.origin->is_damaged_token(target.source->keyspace, token,
                                        target.source_replication_factor)) {
      omissions_.has_damaged_spans = true;
      return;
    }
    partition_restorer_.begin_partition(*target.table, target.converter, std::string(key));
  }

  const RestoreTargets& targets_;
  ProgressCounter& progress_;
  PartitionRestorer partition_restorer_;
  RestoreOmissions omissions_;
};

RestoreReceipt make_receipt(const SnapshotManifest& manifest, const RestoreTargets& targets,
                            const CounterEvidenceMap& counter_evidence, bool is_finished) {
  RestoreReceipt receipt{manifest.origin};
  for (const auto& [source_id, target] : targets) {
    RestoredTable& table = receipt.tables.emplace_back(
        RestoredTable{.source_keyspace = target.source->keyspace,
                      .source_id = source_id,
                      .target_id = target.table->table_id,
                      .is_finished = is_finished,
                      .next_source_column_id = target.source->next_column_id,
                      .source_legacy_key_stage = target.source->legacy_key_stage,
                      .lowers_timestamps = target.converter.lowers_timestamps()});
    const KeyspaceSchema& keyspace = *manifest.schema.find_keyspace(target.source->keyspace);
    table.source_alias_state = {find_alias_of_table(keyspace, target.source->name) != nullptr,
                                target.source->is_loading, target.source->alias_change_count,
                                target.source->max_missed_timestamp};
    if (counter_evidence.contains(table.target_id)) {
      table.counter_evidence = counter_evidence.at(table.target_id);
    }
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

Task<Result<RestoreSummary>> restore_snapshot(BackupContext& context, RestoreLedger& ledger,
                                              RestoreRequest request) {
  const std::string& data_directory = context.data_directory;
  CO_ASSIGN_OR_RETURN(Snapshot snapshot, co_await load_snapshot(data_directory, request.name));
  if (std::optional<SnapshotOrigin>& origin = snapshot.manifest.origin) {
    estimate_final_horizons(context, snapshot.manifest.schema, *origin);
    // A rollback that was found later is recorded only in the original directory.
    if (origin->is_pending) {
      origin->is_intact = false;
      origin->lost_spans = {storage::TokenSpan{}};
    }
  }
  CO_ASSIGN_OR_RETURN(const auto chain, co_await load_chain(data_directory, std::move(snapshot)));
  const SnapshotManifest& manifest = chain[0].manifest;
  RestoreSummary summary{chain[0].directory};
  const auto metadata = context.get_services().cluster.get_metadata();
  CO_ASSIGN_OR_RETURN(const RestoreTargets targets,
                      match_tables(manifest, metadata->get_schema(),
                                   is_from_this_cluster(manifest, *metadata), request, summary));
  for (const Snapshot& part : chain) CO_RETURN_IF_ERROR(co_await check_data_files(part));
  CO_ASSIGN_OR_RETURN(const CounterRestoreLocks::Guard counter_locks,
                      co_await ledger.get_counter_locks().lock_targets(targets));
  ProgressCounter search_progress(request.report_progress);
  const auto search_source = [&](const RestoreTarget& target) {
    return find_restored_data(context.get_services(), chain, target, search_progress);
  };
  CO_ASSIGN_OR_RETURN(const CounterEvidenceMap counter_evidence,
                      co_await check_counter_sources(context, ledger, targets, search_source));
  if (!request.allows_purged_deletions) {
    CO_RETURN_IF_ERROR(co_await check_no_deletion_is_purged(context, targets, summary.targets));
    CO_RETURN_IF_ERROR(check_snapshot_kept_deletions(targets));
    CO_RETURN_IF_ERROR(co_await check_counter_deletions(context, ledger, manifest, targets));
    CO_RETURN_IF_ERROR(
        co_await check_undelivered_deletions(context, chain, targets, search_progress));
    CO_RETURN_IF_ERROR(
        co_await check_unrelated_deletions(context, ledger, chain, targets, search_progress));
  }

  CO_RETURN_IF_ERROR(
      co_await ledger.record_receipt(make_receipt(manifest, targets, counter_evidence, false)));
  CO_ASSIGN_OR_RETURN(const WallSeconds min_expiry,
                      co_await hold_purging(context, summary.targets));
  CO_RETURN_IF_ERROR(
      co_await raise_timestamp_floors(context, manifest, targets, context.purge_margin));
  ProgressCounter progress(request.report_progress);
  RestoreReceipt receipt = make_receipt(manifest, targets, counter_evidence, true);
  co_await ledger.add_earlier_losses(receipt);
  RestorePhase phase = RestorePhase::batches;
  const auto restore_core_files = [&]() -> Task<Result<RestoreOmissions>> {
    const BacklogReporter backlog_reporter(get_scheduling_class(), kAwaitedWorkBacklog);
    FileRestorer restorer(context, targets, min_expiry, progress);
    CO_RETURN_IF_ERROR(co_await restorer.restore_chain(chain, phase));
    co_return restorer.get_omissions();
  };
  auto outcomes = co_await run_on_all_cores(restore_core_files);
  if (std::ranges::all_of(outcomes, &Result<RestoreOmissions>::has_value)) {
    phase = RestorePhase::partitions;
    for (auto& outcome : co_await run_on_all_cores(restore_core_files)) {
      outcomes.push_back(std::move(outcome));
    }
  }
  // A changed table also makes writes fail, with a less specific error.
  for (const auto& table : summary.targets) {
    CO_RETURN_IF_ERROR(check_target_is_unchanged(context.get_services(), *table));
  }
  for (const Result<RestoreOmissions>& omissions : outcomes) CO_RETURN_IF_ERROR(omissions);
  for (const Result<RestoreOmissions>& omissions : outcomes) {
    if (!omissions->oversized_partition.empty()) {
      co_return make_oversized_value_error(omissions->oversized_partition);
    }
    summary.has_skipped_damaged_spans |= omissions->has_damaged_spans;
    if (omissions->has_corrupt_blocks && receipt.origin) receipt.origin->is_intact = false;
  }
  CO_RETURN_IF_ERROR(co_await ledger.record_receipt(std::move(receipt)));
  summary.byte_count = progress.get_byte_count();
  co_return summary;
}

}  // namespace widecore::backup
