#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "model/position.h"
#include "model/token.h"
#include "runtime/task.h"

namespace widecore::storage {

class LsmTree;
class SSTable;
class SSTableWriter;

// Collects the parts of one partition where no read sees them: in memory while they are small, and
// then in an SSTable that no manifest names. Destruction or a restart frees that file, unless it
// was passed to Store::import_partition(). Destroy the object after an error.
class StagedPartition {
 public:
  // The bytes of `key` must outlive the object. It buffers about `max_buffered_bytes`, or one row
  // or header if that is larger.
  StagedPartition(LsmTree& tree, PartitionKey key, size_t max_buffered_bytes);
  ~StagedPartition();

  // Merges the encoded partition `part`. Neither it nor any later part may have an entry before the
  // boundary `start`. Once `start` has exceeded kMinPosition, later parts cannot extend the header.
  // Errors: conflict: `part` violates one of these rules. disk_full, io_error.
  Task<Result<>> add_part(Bytes part, Bytes start);

  bool is_empty() const { return buffered_.empty(); }
  bool is_in_memory() const { return !is_oversized_; }
  // The merge of all parts. Requires is_in_memory().
  Bytes get_partition() const;
  // Returns the synced file with the merge of all parts. Requires !is_in_memory().
  // Errors: disk_full, io_error.
  Task<Result<std::shared_ptr<SSTable>>> finish_sstable();

 private:
  // Moves the buffered entries before `end` into the file.
  void write_entries_before(Bytes end);

  LsmTree& tree_;
  const PartitionKey key_;
  const size_t max_buffered_bytes_;
  // An encoded partition with the entries from `written_end_` on. Once the file has the header,
  // this keeps only its tombstone.
  ByteBuffer buffered_;
  std::string written_end_{kMinPosition};
  bool is_oversized_ = false;
  // Null until the header is complete and the parts exceed `max_buffered_bytes_`.
  std::unique_ptr<SSTableWriter> writer_;
};

// Returns the boundary at which the first row or range tombstone of `partition` starts, or
// kMinPosition if it has neither.
Bytes find_first_boundary(Bytes partition);

}  // namespace widecore::storage
