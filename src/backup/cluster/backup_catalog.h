#pragma once

#include "backup/cluster/backup_location.h"
#include "backup/cluster/segment_scheduler.h"

// Finds and verifies the backups of a location. These run on core 0 of any node that serves.
// Errors of all functions: those of BackupLocation, and of SegmentScheduler.
namespace widecore::backup {

struct BackupDescription {
  std::string name;
  std::string directory;    // See get_backup_directory().
  BackupManifest manifest;  // Only its plan is set unless `is_complete`.
  bool is_complete = false;
  std::optional<Error> read_error{};  // Why neither the manifest nor the plan is readable.
  // Only list_backups() sets these two, in place of the schema.
  std::set<std::pair<std::string, std::string>> table_names{};  // With their keyspaces.
  bool has_batch_log = false;
};

// A name has several after an abandoned or a concurrent command. The newest complete one counts.
// Errors: corruption, unsupported_version: any of them is unreadable.
Task<Result<std::vector<BackupDescription>>> list_backups_with_name(BackupLocation& location,
                                                                    std::string name);
// The result ascends by the time of the start, and its schemas have only their change_count.
Task<Result<std::vector<BackupDescription>>> list_backups(BackupContext& context,
                                                          std::string location_url);
// Returns the complete backup `name`, by default that of choose_latest_backup().
// Errors: not_found, corruption, and those of that function.
Task<Result<BackupDescription>> load_backup(BackupContext& context, std::string location_url,
                                            std::optional<std::string> name,
                                            std::optional<TableSelection> restored_tables);

// Reads and decodes every object. Errors: corruption, with the damaged objects.
Task<Result<BackupDescription>> verify_backup(BackupContext& context, std::string location,
                                              std::optional<std::string> name,
                                              BackupProgressListener report_progress);

// Returns a job of `kind` for the segments of `table`, which `backup` has.
SegmentJob make_segment_job(SegmentJob::Kind kind, const std::string& location,
                            const BackupDescription& backup,
                            std::shared_ptr<const TableSchema> table);

// Admits one backup command of this node at a time, once the node has the committed metadata.
// Errors: conflict, invalid_argument: not all nodes are upgraded. Those of the metadata log.
Task<Result<Semaphore::Permit>> begin_backup_command(BackupContext& context);

}  // namespace widecore::backup
