#pragma once

#include "backup/restore_ledger.h"
#include "backup/restore_targets.h"

namespace widecore::backup {

// A deletion in a counter table hides all that is restored from another table, even later. So the
// restore of a snapshot that follows such a deletion would omit increments. Call it on core 0.
// Errors: conflict: a target has such a deletion. Those of Coordinator::scan().
Task<Result<>> check_counter_deletions(BackupContext& context, RestoreLedger& ledger,
                                       const SnapshotManifest& manifest,
                                       const RestoreTargets& targets);

// Returns whether the encoded `partition` of a counter table has data from a restore of another.
bool has_restored_counters(Bytes partition);
// The same for the snapshot's table `source_id`. `chain` is the snapshot and its bases.
Task<Result<bool>> find_restored_data(const std::vector<Snapshot>& chain, TableId source_id,
                                      ProgressCounter& progress);

using RestoredDataSearch = std::function<Task<Result<bool>>(const RestoreTarget&)>;
using CounterEvidenceMap = std::map<TableId, CounterEvidence>;  // By the id of the target.

// Each restore into another table lowers the timestamps of counters. So two versions of a cell that
// have passed through different numbers of such restores would be merged by that number, and not by
// their age. `search_source` tells whether the backup has restored data for a target. Call it on
// core 0, with the CounterRestoreLocks of `targets`. The receipt must get the result, which has an
// entry for each counter table from feature level 6 on.
// Errors: conflict: a target may get such versions. Those of Coordinator::scan() and of the search.
Task<Result<CounterEvidenceMap>> check_counter_sources(BackupContext& context,
                                                       RestoreLedger& ledger,
                                                       const RestoreTargets& targets,
                                                       RestoredDataSearch search_source);

}  // namespace widecore::backup
