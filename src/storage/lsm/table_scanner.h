#pragma once

#include "storage/lsm/partition_reader.h"

namespace widecore::storage {

// Iterates the records of one run in a token span, with reads of growing size, and then read-ahead.
class RunCursor {
 public:
  // `run` must outlive the cursor.
  RunCursor(const Run& run, TokenSpan span, size_t first_read_size, size_t max_read_ahead_count);

  // Moves to the next record, or to the end. Returns false if load_next_extent() and then another
  // call are needed first. Errors: corruption.
  Result<bool> try_advance();
  Task<Result<>> load_next_extent();

  bool is_at_end() const { return files_.empty(); }
  const Record& get_record() const { return record_; }
  const LargePartition* get_large_partition() const { return large_partition_; }
  const Extent& get_extent() const { return extent_; }

 private:
  // A read that may outlive the cursor.
  struct ReadAhead;

  void enter_first_file();
  // Returns false if there is nothing to read ahead.
  bool start_read_ahead();

  std::span<const RunFile> files_;  // The current file and those after it.
  TokenSpan span_;
  TokenSpan file_span_;
  BlockSpan unread_blocks_;
  size_t read_size_;
  Extent extent_;
  size_t max_read_ahead_count_;
  // Consecutive extents after extent_.
  std::vector<std::shared_ptr<ReadAhead>> read_aheads_;
  Bytes unread_records_;
  Record record_;
  const LargePartition* large_partition_ = nullptr;
};

// Iterates the partitions of a table in (token, key) order:
//
//   while (co_await scanner.advance_partition() is true) use get_key() and get_reader();
//
// Errors: corruption, io_error; the scanner is then unusable.
class TableScanner {
 public:
  // `slice` is as in PartitionReader::open_partition(). With LostSpanPolicy::fail, the scan fails
  // when it reaches a lost span. `expected_size` is how many bytes will probably be scanned.
  TableScanner(TableSnapshot snapshot, TokenSpan span, Slice slice = {},
               LostSpanPolicy policy = LostSpanPolicy::fail, uint64_t expected_size = 0);
  TableScanner(const TableScanner&) = delete;

  // Moves to the first or next partition, and returns false at the end.
  Task<Result<bool>> advance_partition();

  // Both are valid until the next advance_partition(). The reader is open at the partition.
  const PartitionKey& get_key() const { return key_; }
  PartitionReader& get_reader() { return reader_; }

 private:
  void select_next_partition();

  const TableSnapshot snapshot_;
  const TokenSpan span_;
  const Slice slice_;
  const LostSpanPolicy policy_;
  std::vector<RunCursor> cursors_;
  std::vector<RunCursor*> heap_;      // Those that are after the current partition.
  std::vector<RunCursor*> consumed_;  // Those that must advance before the next partition.
  PartitionKey key_;
  PartitionReader reader_;
};

}  // namespace widecore::storage
