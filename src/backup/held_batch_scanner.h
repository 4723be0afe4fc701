#pragma once

#include <absl/container/btree_set.h>

#include "backup/backup_hold.h"
#include "backup/memory_bounded_loop.h"
#include "cql/execution/retained_batches.h"

namespace widecore::backup {

// Finds the logged batches of a backup hold, in scans whose cost depends only on the new batches.
//
// The records that a *full* scan reads include the tombstones of all that were deleted under the
// hold. Any other scan therefore omits the stored records that are dated before its round. A slow
// clock or a delayed write can produce such a record at any time, and its batch is *late*.
// Ownership: core 0.
class HeldBatchScanner {
 public:
  // It is called at least once for each batch, also concurrently. Without `is_late`, the batch was
  // stored after the start of the previous scan.
  using Handler = std::function<Task<Result<>>(const cql::HeldBatch&, bool is_late)>;

  HeldBatchScanner(BackupContext& context, std::set<std::string> keyspaces,
                   uint64_t hold_change_count, Handler handle_batch);

  // Sets the time from which on the following scans read the stored records.
  void begin_round();
  // Together, a call of the first and then one of the second find every batch that was stored
  // before the first call. Errors: those of the Coordinator, of BackupHoldKeeper and of the
  // handler.
  Task<Result<>> scan_new_batches();
  Task<Result<>> scan_late_batches();

 private:
  // Returns false to end the pass.
  using PassHandler = std::function<Task<Result<bool>>(const cql::HeldBatch&)>;

  // Returns whether the pass has read all records of `range`.
  Task<Result<bool>> run_pass(cql::HeldBatchRange range, PassHandler handle_batch);
  Task<Result<>> scan_bucket(std::string keyspace, int bucket, cql::HeldBatchRange range,
                             cql::RetainedBatches::BatchHandler handle_batch);
  // Returns a change count from which on every batch is retained that is stored after the call.
  Task<Result<uint64_t>> advance_change_count();
  Task<Result<>> report_batch(const cql::HeldBatch& held);

  BackupContext& context_;
  const std::set<std::string> keyspaces_;
  const Handler handle_batch_;
  MemoryBoundedLoop bucket_loop_;

  bool needs_full_scan_ = true;
  uint64_t full_change_count_;  // Full scans have reported the retained batches before it.
  cql::HeldBatchRange new_range_;
  Duration max_clock_lag_;
  // A batch with an earlier creation time is late. 0 after a full scan.
  WallSeconds late_time_ = UINT32_MAX;
  absl::btree_set<uint64_t> reported_ids_;  // Of the batches that a full scan would read.
};

}  // namespace widecore::backup
