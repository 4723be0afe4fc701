#pragma once

#include "backup/snapshot_format.h"

// Makes the snapshots of a dropped or truncated table hold each logged batch whole. A replica
// refuses the record of a batch once it knows of the drop. So each node saves the mutations of the
// records that it has then, and no replay deletes a record before that.
namespace widecore::backup {

struct BackupContext;
struct DroppedBatchLog;
class DroppedTableService;

// Writes the batch file of `snapshot`, which is that of a dropped table, and sets its
// size in the manifest. The stores must still have the batch log of the manifest's schema.
// It runs on core 0, under BackupContext::snapshot_mutex. Errors: those of the stores and of
// SnapshotFile.
Task<Result<>> save_unfinished_batches(BackupContext& context, const DroppedTableService& service,
                                       Snapshot& snapshot);

// A snapshot that was written before the drop of `log` may have a part of a batch whose other parts
// only the replay of that log would have applied. This records that in its manifest, so that its
// restore is incomplete. It runs on core 0, under BackupContext::snapshot_mutex.
// Errors: those of the filesystem.
Task<Result<>> mark_snapshots_with_lost_records(BackupContext& context, const DroppedBatchLog& log);

// Call once, on core 0, to answer check_batches_are_saved().
void register_saved_batch_handler(BackupContext& context, const DroppedTableService& service);

// Succeeds if no replica of `bucket_token` in `log_keyspace` needs any more records for its
// snapshot of the dropped table `table_id`. It runs on any core. Errors: not_ready.
Task<Result<>> check_batches_are_saved(BackupContext& context, TableId table_id,
                                       std::string log_keyspace, Token bucket_token);

}  // namespace widecore::backup
