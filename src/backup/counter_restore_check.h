#pragma once

#include "backup/restore_ledger.h"
#include "backup/restore_targets.h"

namespace widecore::backup {

struct BackupServices;

// A deletion in a counter table hides all that is restored from another table, even later. So the
// restore of a snapshot that follows such a deletion would omit increments. Call it on core 0.
// Errors: conflict: a target has such a deletion. Those of Coordinator::scan().
Task<Result<>> check_counter_deletions(BackupContext& context, RestoreLedger& ledger,
                                       const SnapshotManifest& manifest,
                                       const RestoreTargets& targets);

// The only copy of a deletion that has timed out can be in the snapshot of a lost disk. Leaders
// have then assumed that it will never arrive, so it could remove a part of a later statement.
// `chain` is the snapshot and its bases. Call it on core 0.
// Errors: conflict: its own table may get such a deletion. Those of Coordinator::read() and of the
//         files.
Task<Result<>> check_undelivered_deletions(BackupContext& context,
                                           const std::vector<Snapshot>& chain,
                                           const RestoreTargets& targets,
                                           ProgressCounter& progress);

// A group of increments is dated in the past, but above the deletions of its own table and column
// only. So a restore must not bring it together with an earlier deletion of another source table,
// or of a dropped column of the same name. Before feature level 6, another table must be empty.
// Call it on core 0, with the CounterRestoreLocks of `targets`.
// Errors: conflict: such a deletion could hide increments. Those of Coordinator::read() and scan(),
//         and of the files.
Task<Result<>> check_unrelated_deletions(BackupContext& context, RestoreLedger& ledger,
                                         const std::vector<Snapshot>& chain,
                                         const RestoreTargets& targets, ProgressCounter& progress);

// What a table of a backup has from earlier restores of other counter tables, in ascending order.
enum class RestoredData : uint8_t {
  absent,
  present,
  // The target is the origin of that data, and has an earlier total with a higher timestamp.
  hidden_by_target,
};

// Examines one part of a partition of the backup. It runs on any core.
// Errors: those of Coordinator::read().
Task<Result<RestoredData>> classify_restored_data(const BackupServices& services,
                                                  const TableSchema& target,
                                                  const PartitionConverter& converter, Bytes key,
                                                  Bytes part);
// The same for all parts of the source of `target` in `chain`.
Task<Result<RestoredData>> find_restored_data(const BackupServices& services,
                                              const std::vector<Snapshot>& chain,
                                              const RestoreTarget& target,
                                              ProgressCounter& progress);

using RestoredDataSearch = std::function<Task<Result<RestoredData>>(const RestoreTarget&)>;
using CounterEvidenceMap = std::map<TableId, CounterEvidence>;  // By the id of the target.

// Each restore into another table lowers the timestamps of counters. So two versions of a cell that
// have passed through different numbers of such restores would be merged by that number, and not by
// their age. `search_source` examines the backup's data for a target. Call it on
// core 0, with the CounterRestoreLocks of `targets`. The receipt must get the result, which has an
// entry for each counter table from feature level 6 on.
// Errors: conflict: a target may get such versions. Those of Coordinator::scan() and of the search.
Task<Result<CounterEvidenceMap>> check_counter_sources(BackupContext& context,
                                                       RestoreLedger& ledger,
                                                       const RestoreTargets& targets,
                                                       RestoredDataSearch search_source);

}  // namespace widecore::backup
