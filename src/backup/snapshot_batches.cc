#include "backup/snapshot_batches.h"

#include "backup/batch_partitions.h"
#include "backup/snapshot_horizons.h"
#include "backup/table_selection.h"
#include "base/checksum.h"
#include "cluster/cluster_service.h"
#include "model/features.h"

namespace widecore::backup {
namespace {

// No command knows that it is the last of its backup, so the hold always expires.
constexpr Duration kHoldLifetime = 10min;
constexpr uint32_t kMaxSnapshotsPerHold = 2;  // Of one node, before the next round.
constexpr uint64_t kRoundCount = 256;
constexpr size_t kRecordBytes = 128_KiB;

const Schema& get_schema(const BackupContext& context) {
  return context.get_services().cluster.get_metadata()->get_schema();
}

struct HoldChoice {
  uint64_t hold_id = 0;
  // Of the preceding round, if other snapshots of the same backup may have used that.
  std::optional<uint64_t> previous_hold_id;
};

// The holds of a name are numbered in rounds. Frequent snapshots would otherwise renew one hold for
// ever. A backup that is repeated after a failure on some nodes stays in one round.
HoldChoice choose_holds(BackupContext& context, std::string_view name) {
  const BackupHolds& holds = get_schema(context).backup_holds;
  std::erase_if(context.snapshot_counts, [&](const auto& entry) {
    return find_oldest_hold_change_count(holds).value_or(UINT64_MAX) > entry.first;
  });
  uint64_t newest_change_count = 0;
  uint64_t newest_round = 0;
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    const auto hold = holds.find(compute_hash(name, round));
    if (hold == holds.end() || hold->second.change_count < newest_change_count) continue;
    newest_change_count = hold->second.change_count;
    newest_round = round;
  }
  const bool is_used_up = context.snapshot_counts[newest_change_count] >= kMaxSnapshotsPerHold;
  const uint64_t round = newest_round + (is_used_up ? 1 : 0);
  HoldChoice choice{compute_hash(name, round % kRoundCount)};
  // The counts of the nodes differ, so a round can end between two snapshots of one backup.
  const uint64_t previous_id = compute_hash(name, (round + kRoundCount - 1) % kRoundCount);
  if (holds.contains(previous_id) &&
      (is_used_up || context.snapshot_counts[newest_change_count] == 0)) {
    choice.previous_hold_id = previous_id;
  }
  return choice;
}

}  // namespace

SnapshotBatches::SnapshotBatches(BackupContext& context, Snapshot& snapshot, std::string_view name,
                                 bool is_optional)
    : context_(context),
      snapshot_(snapshot),
      origin_(*snapshot.manifest.origin),
      is_optional_(is_optional),
      keyspaces_(list_keyspaces_with_tables(snapshot.manifest.schema)),
      name_(name) {}

Task<Result<>> SnapshotBatches::acquire_holds(std::string name) {
  const HoldChoice choice = choose_holds(context_, name);
  BackupHoldKeeper hold(context_, choice.hold_id, kHoldLifetime, keyspaces_);
  CO_RETURN_IF_ERROR(co_await hold.acquire_hold());
  holds_.push_back(std::move(hold));
  if (!choice.previous_hold_id) co_return Result<>();
  BackupHoldKeeper previous_hold(context_, *choice.previous_hold_id, kHoldLifetime, keyspaces_);
  const Result<> status = co_await previous_hold.renew_hold();
  if (status) holds_.push_back(std::move(previous_hold));
  co_return status || status.error().code == ErrorCode::conflict ? Result<>() : status;
}

Task<Result<>> SnapshotBatches::confirm_holds() {
  for (BackupHoldKeeper& hold : holds_) CO_RETURN_IF_ERROR(co_await hold.confirm_hold());
  co_return Result<>();
}

Task<Result<>> SnapshotBatches::write_files(Task<Result<>> write_data_files,
                                            ProgressCounter& progress) {
  if (!is_feature_enabled(get_schema(context_), Feature::backup_holds)) {
    co_return co_await std::move(write_data_files);
  }
  // All snapshots share the holds of the default name, since each node may use a name of its own.
  // Those of an explicit name last however many other snapshots are taken during its backup.
  Result<> status = co_await acquire_holds("");
  if (status && !name_.empty()) status = co_await acquire_holds(name_);
  if (!status) {
    CO_RETURN_IF_ERROR(record_status(status));
    CO_RETURN_IF_ERROR(co_await std::move(write_data_files));
    co_return record_status(status);
  }
  const auto [oldest, newest] =
      std::ranges::minmax_element(holds_, {}, &BackupHoldKeeper::get_change_count);
  origin_.hold_change_count = oldest->get_change_count();
  origin_.newest_hold_change_count = newest->get_change_count();
  Task<Result<>> write = write_held_files(std::move(write_data_files), progress);
  for (BackupHoldKeeper& hold : holds_) write = hold.run_with_renewals(std::move(write));
  co_return co_await std::move(write);
}

Task<Result<>> SnapshotBatches::write_held_files(Task<Result<>> write_data_files,
                                                 ProgressCounter& progress) {
  CO_RETURN_IF_ERROR(co_await std::move(write_data_files));
  CO_RETURN_IF_ERROR(record_status(co_await write_batch_file(progress)));
  for (const BackupHoldKeeper& hold : holds_) ++context_.snapshot_counts[hold.get_change_count()];
  co_return Result<>();
}

Result<> SnapshotBatches::record_status(const Result<>& status) {
  for (const std::string& keyspace : keyspaces_) {
    if (get_schema(context_).find_table(keyspace, kBatchLogTableName)) {
      origin_.batch_keyspaces.insert(keyspace);
    }
  }
  if (status) return {};
  origin_.hold_change_count = SnapshotOrigin::kMissingHold;
  if (is_optional_ || origin_.batch_keyspaces.empty()) return {};
  return make_error(status.error().code,
                    "the snapshot may have only parts of logged batches: {}; --allow-stale-schema "
                    "saves its data anyway",
                    status.error().message);
}

Task<Result<>> SnapshotBatches::write_batch_file(ProgressCounter& progress) {
  CO_RETURN_IF_ERROR(co_await confirm_holds());
  if (list_batch_logs_of_keyspaces(get_schema(context_), keyspaces_).empty()) co_return Result<>();
  // The replicas that are read may lack a deletion that has not reached a quorum.
  const std::vector<ReplicatedRange> ring = co_await fetch_ring_horizons(context_, origin_);
  std::set<size_t> saved_range_indexes;
  CO_ASSIGN_OR_RETURN(auto file, co_await SnapshotFile<SnapshotBatchRecord>::create(snapshot_, 0));
  SnapshotBatchRecord record;
  size_t record_bytes = 0;
  const auto append_record = [&]() -> Task<Result<>> {
    const uint64_t previous_offset = file.get_offset();
    record_bytes = 0;
    CO_RETURN_IF_ERROR(co_await file.append_record(std::exchange(record, {})));
    co_await progress.add_bytes(file.get_offset() - previous_offset);
    co_return Result<>();
  };
  const auto append_part = [&](const TableSchema& table, PartitionPart part) -> Task<Result<>> {
    // For its own ranges, the snapshot's data files have the deletions.
    if (const Token token = compute_token(part.key);
        !origin_.has_replicated_token(table.keyspace, token)) {
      const auto range = std::ranges::lower_bound(ring, token, {},
                                                  [](const auto& each) { return each.span.last; });
      saved_range_indexes.insert(range - ring.begin());
      origin_.batch_table_ids.insert(table.table_id);
    }
    record.parts.push_back({table.table_id, std::string(part.key), ByteBuffer(part.data),
                            part.is_first, part.is_last});
    record_bytes += sizeof(TableId) + part.key.size() + part.data.size();
    if (record_bytes < kRecordBytes) co_return Result<>();
    co_return co_await append_record();
  };
  CO_RETURN_IF_ERROR(co_await save_batch_partitions(context_, snapshot_.manifest.schema,
                                                    origin_.hold_change_count, append_part));
  if (record_bytes != 0) CO_RETURN_IF_ERROR(co_await append_record());
  CO_RETURN_IF_ERROR(co_await file.sync_data());
  CO_RETURN_IF_ERROR(co_await confirm_holds());
  snapshot_.manifest.batch_file_sizes = {file.get_offset()};
  for (const size_t index : saved_range_indexes) origin_.batch_ranges.push_back(ring[index]);
  co_return Result<>();
}

}  // namespace widecore::backup
