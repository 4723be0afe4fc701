#pragma once

#include "backup/cluster/cluster_backup.h"
#include "backup/restore.h"

namespace widecore::backup {

struct ClusterRestoreRequest {
  std::string location;
  std::optional<std::string> name;  // The default is the latest complete backup.
  RestoreRequest tables;            // Without its name and its listener.
  // By default, roles are restored only with a whole backup of another cluster.
  bool includes_roles = false;
  BackupProgressListener report_progress;
};

struct ClusterRestoreSummary {
  BackupDescription backup;
  RestoreSummary tables;
  BackupTotals totals;  // Without the segments that an earlier call has restored.
  size_t resumed_segment_count = 0;
  bool has_restored_roles = false;
};

// Creates the keyspaces, types and tables that the cluster lacks, writes the partitions to all of
// their replicas, and then creates the aliases and roles. A repetition on the same node skips the
// finished segments. It runs on core 0 of any node that serves.
// Errors: before any change, conflict: a table is in use, or has an unfinished restore of other
//         rows; and those of load_backup(), match_tables(), check_counter_sources() and
//         check_no_deletion_is_purged().
//         Later, those of SegmentScheduler and of the metadata log.
Task<Result<ClusterRestoreSummary>> restore_backup(BackupContext& context, RestoreLedger& ledger,
                                                   ClusterRestoreRequest request);

}  // namespace widecore::backup
