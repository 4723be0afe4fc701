#pragma once

#include "model/read_command.h"
#include "runtime/task.h"

namespace widecore::storage {

// The state of one partition at one moment, which includes each write wholly or not at all. It
// retains the table's SSTables and the partition's unflushed versions, but no memtable, so it never
// delays a write. Compacted files keep their disk space until it is destroyed.
// See Store::open_partition_snapshot(). Ownership: the store's core.
class PartitionSnapshot {
 public:
  virtual ~PartitionSnapshot() = default;

  virtual PartitionKey get_key() const = 0;
  // As Store::read_partition(), for a command with get_key(). Calls may overlap, and the snapshot
  // must outlive them.
  virtual Task<Result<>> read_slice(const ReadCommand& command, ReadResult& result) const = 0;
};

}  // namespace widecore::storage
