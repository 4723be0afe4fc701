#pragma once

#include <deque>

#include "backup/backup_hold.h"
#include "backup/progress_counter.h"
#include "backup/snapshot_format.h"

namespace widecore::backup {

// Makes the snapshots of one backup hold each logged batch whole or not at all. They share a
// BackupHold, and each ends with the partitions that the held batches have written.
// Ownership: core 0, under the snapshot mutex.
class SnapshotBatches {
 public:
  // `name` is empty for the default name. `snapshot` has its schema and origin. With `is_optional`,
  // a failure is only recorded in the origin.
  SnapshotBatches(BackupContext& context, Snapshot& snapshot, std::string_view name,
                  bool is_optional);

  // Acquires the holds, awaits `write_data_files`, and then writes the batch file.
  // Errors: those of `write_data_files`, of BackupHoldKeeper and of save_batch_partitions().
  Task<Result<>> write_files(Task<Result<>> write_data_files, ProgressCounter& progress);

 private:
  // Adds the holds of the snapshots of `name` to `holds_`.
  Task<Result<>> acquire_holds(std::string name);
  Task<Result<>> confirm_holds();
  Task<Result<>> write_held_files(Task<Result<>> write_data_files, ProgressCounter& progress);
  Task<Result<>> write_batch_file(ProgressCounter& progress);
  // Updates SnapshotOrigin::batch_keyspaces. `status` is an error if the batches cannot be saved.
  Result<> record_status(const Result<>& status);

  BackupContext& context_;
  Snapshot& snapshot_;
  SnapshotOrigin& origin_;
  const bool is_optional_;
  const std::set<std::string> keyspaces_;
  const std::string name_;
  std::deque<BackupHoldKeeper> holds_;  // Those that are acquired.
};

}  // namespace widecore::backup
