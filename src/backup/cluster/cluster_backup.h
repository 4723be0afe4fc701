#pragma once

#include "backup/cluster/backup_location.h"
#include "backup/cluster/segment_scheduler.h"
#include "backup/table_selection.h"

// Backups of the whole cluster. These run on core 0 of any node that serves.
// Errors of all functions: those of BackupLocation, and of SegmentScheduler.
namespace widecore::backup {

struct BackupRequest {
  std::string location;
  std::optional<std::string> name;  // The default is the time of the start.
  TableSelection selection;
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  uint64_t segment_bytes = 256_MiB;
  BackupProgressListener report_progress;
};

struct BackupDescription {
  std::string name;
  BackupManifest manifest;  // Only its plan is set unless `is_complete`.
  bool is_complete = false;
  std::string damage;  // Why neither the manifest nor the plan is readable.
};

// Saves every write that was acknowledged at an overlapping consistency level before the first call
// for this name. It resumes an incomplete backup. Errors: already_exists: the backup is complete.
// conflict: a saved table was changed since the first call, or the request differs from it.
Task<Result<BackupDescription>> create_backup(BackupContext& context, BackupRequest request);

// The result ascends by the time of the start, and has no schemas.
Task<Result<std::vector<BackupDescription>>> list_backups(BackupContext& context,
                                                          std::string location_url);
// Returns the complete backup `name`, by default the latest one. Errors: not_found, corruption.
Task<Result<BackupDescription>> load_backup(BackupContext& context, std::string location_url,
                                            std::optional<std::string> name);

// Reads and decodes every object. Errors: corruption, with the damaged objects.
Task<Result<BackupDescription>> verify_backup(BackupContext& context, std::string location,
                                              std::optional<std::string> name,
                                              BackupProgressListener report_progress);

// Returns a job of `kind` for the segments of `table`, which `plan` has.
SegmentJob make_segment_job(SegmentJob::Kind kind, const std::string& location,
                            const std::string& backup_name, const BackupPlan& plan,
                            std::shared_ptr<const TableSchema> table);

// Admits one backup command of this node at a time, once the node has the committed metadata.
// Errors: conflict, invalid_argument: not all nodes are upgraded. Those of the metadata log.
Task<Result<Semaphore::Permit>> begin_backup_command(BackupContext& context);

}  // namespace widecore::backup
