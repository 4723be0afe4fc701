#pragma once

#include "backup/cluster/backup_catalog.h"
#include "backup/table_selection.h"

// Creates backups of the whole cluster, on core 0 of any node that serves.
namespace widecore::backup {

struct BackupRequest {
  std::string location;
  std::optional<std::string> name;  // The default is the time of the start.
  TableSelection selection;
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  uint64_t segment_bytes = 256_MiB;
  BackupProgressListener report_progress;
};

// Saves every write that a quorum of any datacenter acknowledged before the backup's start, or with
// LOCAL_QUORUM of this one, and each logged batch whole or not at all. It resumes an incomplete
// backup of this name whose BackupHold is still in force.
// Errors: already_exists: the backup is complete. conflict: a saved table was changed since the
// start, or the request differs from the first. Those of BackupLocation and SegmentScheduler.
Task<Result<BackupDescription>> create_backup(BackupContext& context, BackupRequest request);

}  // namespace widecore::backup
