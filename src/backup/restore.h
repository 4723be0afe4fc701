#pragma once

#include <map>
#include <string>

#include "backup/progress_counter.h"
#include "backup/table_selection.h"
#include "base/result.h"
#include "runtime/task.h"

namespace widecore::backup {

class RestoreLedger;
struct BackupContext;

struct RestoreRequest {
  std::string name;
  TableSelection selection;                 // Of the snapshot's tables.
  std::optional<std::string> target_table;  // For the only selected table, in place of its name.
  bool skips_missing_columns = false;
  ProgressListener report_progress;
  bool includes_damaged_spans = false;  // See SnapshotOrigin::is_damaged_token().
  bool allows_purged_deletions = false;
};

struct RestoreSummary {
  std::string directory;
  uint64_t byte_count = 0;
  TableList targets;
  std::vector<std::string> skipped_tables;   // Dropped since the snapshot.
  std::vector<std::string> skipped_columns;  // As KEYSPACE.TABLE.COLUMN.
  bool has_skipped_damaged_spans = false;
};

// Writes the snapshot's rows to all of their replicas in this cluster, with their timestamps, and
// records that in `ledger`. It may be repeated. It runs on core 0 of a node that
// serves, and uses all cores.
// Errors: invalid_argument, not_found: a table or a file is missing or differs, or a value is too
//         large. conflict: a table was changed meanwhile, or may have purged deletions of the
//         snapshot's rows. Those of the files and the coordinator.
Task<Result<RestoreSummary>> restore_snapshot(BackupContext& context, RestoreLedger& ledger,
                                              RestoreRequest request);

}  // namespace widecore::backup
