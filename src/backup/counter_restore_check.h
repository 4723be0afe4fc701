#pragma once

#include "backup/restore_targets.h"

namespace widecore::backup {

// A deletion in a counter table hides all that is restored from another table, even later. So the
// restore of a snapshot that follows such a deletion would omit increments. Call it on core 0.
// Errors: conflict: a target has such a deletion. Those of Coordinator::scan().
Task<Result<>> check_counter_deletions(BackupContext& context, RestoreLedger& ledger,
                                       const SnapshotManifest& manifest,
                                       const RestoreTargets& targets);

// Each restore into another table lowers the timestamps of counters. So two versions of a cell that
// have passed through different numbers of such restores would be merged by that number, and not by
// their age. `chain` is the snapshot and its bases. Call it on core 0.
// Errors: conflict: a target may get such versions. Those of Coordinator::scan() and of the files.
Task<Result<>> check_counter_sources(BackupContext& context, RestoreLedger& ledger,
                                     const std::vector<Snapshot>& chain,
                                     const RestoreTargets& targets,
                                     ProgressListener report_progress);

}  // namespace widecore::backup
