#pragma once

#include "backup/restore_targets.h"

namespace widecore::backup {

// A deletion in a counter table hides all that is restored from another table, even later. So the
// restore of a snapshot that follows such a deletion would omit increments. Call it on core 0.
// Errors: conflict: a target has such a deletion. Those of Coordinator::scan().
Task<Result<>> check_counter_deletions(BackupContext& context, const SnapshotManifest& manifest,
                                       const RestoreTargets& targets);

}  // namespace widecore::backup
