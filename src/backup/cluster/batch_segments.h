#pragma once

#include "backup/cluster/backup_catalog.h"

namespace widecore::backup {

// Writes the result of save_batch_partitions() as further segments of the tables of `backup`, and
// adds them to its manifest. It never reuses an earlier attempt, which may precede the scan of some
// segment of the ring. Errors: those of save_batch_partitions() and of BackupLocation.
Task<Result<>> save_batch_segments(BackupContext& context, BackupLocation& location,
                                   BackupDescription& backup, uint64_t hold_change_count);

}  // namespace widecore::backup
