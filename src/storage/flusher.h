#pragma once

#include "runtime/scheduling/backlog.h"
#include "storage/live_tables.h"
#include "storage/log/commit_log.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/memory/memtable_set.h"

namespace widecore::storage {

// What the manifest stores atomically with each flush.
struct Checkpoint {
  // Every log record up to this one is in the SSTables.
  LogSequence flushed_sequence;
  bool has_lost_data = false;
  WIDECORE_FIELDS(flushed_sequence, has_lost_data)
};

// Writes sealed memtables to the LSM tree, oldest first, and releases their log segments. A failed
// flush is retried. Ownership: the constructing core, until the process ends.
class Flusher {
 public:
  Flusher(MemtableSet& memtables, LsmTree& tree, CommitLog& log, const LiveTables& live_tables,
          bool has_lost_data);

  // Seals the active memtable and waits for its flush. Errors: those of the next failed attempt.
  Task<Result<>> flush_memtables();
  // The error of the last attempt, if it failed.
  const std::optional<Error>& get_error() const { return error_; }
  uint64_t get_flush_count() const { return flush_count_.get_value(); }

  bool has_lost_data() const { return has_lost_data_; }
  // Both are durable.
  Task<Result<>> record_data_loss();
  Task<Result<>> clear_data_loss();

 private:
  Task<Result<>> save_data_loss(bool has_lost_data);
  Task<> run_loop();
  Task<Result<>> write_memtable(const MemtableSet::Generation& generation);
  void update_backlog();

  MemtableSet& memtables_;
  LsmTree& tree_;
  CommitLog& log_;
  const LiveTables& live_tables_;
  bool has_lost_data_;
  // Orders the checkpoints.
  Semaphore checkpoint_mutex_{1};
  // Of recent flushes. A file that is allocated too large is truncated and then fits no later
  // flush, so the filesystem would discard all of its blocks.
  double file_to_memory_ratio_ = 1;
  std::optional<Error> error_;
  BacklogReporter backlog_reporter_{SchedulingClass::flush};
  Counter& flush_count_;
  Counter& error_count_;
};

}  // namespace widecore::storage
