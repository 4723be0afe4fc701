#pragma once

#include "base/result.h"
#include "runtime/task.h"

// Neither a deletion nor a purge reaches a dropped table. So the snapshot of a replica that missed
// a deletion keeps the values, and any snapshot keeps the keys of its tombstones. These functions
// let an erasure detect that. They run on core 0.
namespace widecore::backup {

struct BackupContext;
class DroppedTableService;

// Call once, to answer the check_automatic_snapshots() of other nodes.
void register_snapshot_digest_handler(BackupContext& context, const DroppedTableService& service);

// Succeeds if each automatic snapshot of this cluster has the same values as those of its other
// replicas, and no key that its table would have purged. The caller must not hold the snapshot
// mutex. Errors: conflict, and those of the files and of the calls.
Task<Result<>> check_automatic_snapshots(BackupContext& context);

}  // namespace widecore::backup
