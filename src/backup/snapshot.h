#pragma once

#include <string>

#include "backup/progress_counter.h"
#include "backup/table_selection.h"
#include "base/result.h"
#include "runtime/task.h"

// These run on core 0 of a node that serves, and use all cores.
namespace widecore::backup {

class DroppedTableService;
struct BackupContext;
struct DroppedTable;

struct SnapshotRequest {
  std::optional<std::string> name;  // The default is the Unix time of the start.
  TableSelection selection;
  std::optional<std::string> base_name;  // Makes the snapshot incremental.
  ProgressListener report_progress;
  // Without the metadata quorum, or a quorum of the batch logs, the snapshot is then marked instead
  // of failing.
  bool allows_stale_schema = false;
};

struct SnapshotSummary {
  std::string directory;
  uint64_t byte_count = 0;
};

// Writes this node's data, which includes every write that was durable here at the call.
// Errors: already_exists. not_ready: the node is recovering data. unavailable: its schema may be
//         outdated. conflict: a table was changed meanwhile. Those of storage. No files then
//         remain.
Task<Result<SnapshotSummary>> create_snapshot(BackupContext& context,
                                              const DroppedTableService& dropped_tables,
                                              SnapshotRequest request);

// Renames a snapshot that has the name of this node's snapshot of `table` but is another, such as
// one of another cluster. Returns false if its manifest is unreadable, so that it may have been
// this node's. The caller holds the node's snapshot mutex. Errors: those of the filesystem.
Task<Result<bool>> rename_foreign_snapshot(BackupContext& context, const DroppedTable& table);

// Links the files that the stores still have of `table`, or else copies its rows. A snapshot
// that is complete already only gets the further lost spans. Its manifest is pending until a call
// has `is_verified`. The caller holds the node's snapshot mutex.
// Errors: disk_full: the copy would leave little space. Those of storage.
Task<Result<>> create_dropped_table_snapshot(BackupContext& context,
                                             const DroppedTableService& dropped_tables,
                                             const DroppedTable& table, bool is_verified);

// Linked SSTables also hold what was deleted before their snapshot. This replaces them by data
// files with the merged rows, in each snapshot. A crash loses no snapshot.
// Errors: disk_full: a copy would leave little space. not_ready: a snapshot stays pending.
//         corruption: a snapshot is unreadable, and is left as it is. conflict: the data files of
//         an automatic snapshot have dropped columns. Those of storage.
Task<Result<>> merge_linked_snapshots(BackupContext& context,
                                      const DroppedTableService& dropped_tables);

}  // namespace widecore::backup
