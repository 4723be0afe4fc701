#pragma once

#include "storage/log/commit_log.h"

namespace widecore::storage {

// Reads the durable records of a commit log from disk, in order, with one buffer of about 128 KiB.
// It retains no segment by itself. Ownership: the log's core. Calls must not overlap.
class LogCursor {
 public:
  LogCursor(const CommitLog& log, LogSequence first_sequence)
      : log_(log), next_sequence_(first_sequence) {}
  LogCursor(const LogCursor&) = delete;

  // Returns the batch that holds get_next_sequence(), or the first one after it that still exists,
  // or nothing at the present end of the log. Iterate it with LogRecordCursor, before the next
  // call; the first batch may start before `first_sequence`. Errors: io_error.
  Task<Result<std::optional<LogBatch>>> read_next_batch();

  LogSequence get_next_sequence() const { return next_sequence_; }
  // The records that were skipped so far, because they were released or damaged.
  uint64_t get_missing_record_count() const { return missing_record_count_; }

 private:
  // Tells whether the next record's segment was repacked or released during a suspension.
  bool has_moved(const SegmentLocation& location) const;
  void skip_to(LogSequence sequence);

  const CommitLog& log_;
  LogSequence next_sequence_;
  uint64_t missing_record_count_ = 0;
  // Opened separately, because the log may recycle or remove the segment during a read.
  LogSegment segment_;
  std::optional<LogSegmentReader> reader_;
};

}  // namespace widecore::storage
