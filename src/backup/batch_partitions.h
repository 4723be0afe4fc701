#pragma once

#include "backup/backup_context.h"
#include "backup/cluster/segment_scanner.h"

namespace widecore::backup {

// Gets the parts of one partition after another, as PartitionPart describes them.
using TablePartHandler = std::function<Task<Result<>>(const TableSchema&, PartitionPart)>;

// Completes a backup of the tables of `schema`, whose reads since the hold `hold_change_count` may
// have seen parts of logged batches. It passes the present states of the partitions of those
// batches to `handle_part`, some more than once, until no state has a part of any further batch.
// To reach that under load, it delays the batches, and at last refuses some. The caller must
// confirm the hold afterwards. It runs on core 0, and uses all cores. Errors: overloaded: the
// batches outpace it. Those of scan_segment(), of BackupHoldKeeper and of
//         `handle_part`.
Task<Result<>> save_batch_partitions(BackupContext& context, const Schema& schema,
                                     uint64_t hold_change_count, TablePartHandler handle_part);

}  // namespace widecore::backup
