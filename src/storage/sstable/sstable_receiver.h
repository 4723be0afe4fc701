#pragma once

#include "storage/sstable/sstable.h"

namespace widecore::storage {

// Stores the bytes of another node's SSTable, which SSTable::read_verified_bytes() returns, in a
// file of this core. Errors: disk_full, io_error. Destruction before finish_sstable() discards it.
class SSTableReceiver {
 public:
  // The file number of `descriptor` is ignored.
  SSTableReceiver(SSTableContext& context, SSTableDescriptor descriptor)
      : context_(context), descriptor_(descriptor) {}
  SSTableReceiver(const SSTableReceiver&) = delete;
  ~SSTableReceiver();

  uint64_t get_size() const { return descriptor_.index_offset + descriptor_.index_size; }

  Task<Result<>> open_file();
  // `offset` is a multiple of kDiskAlignment, and so is the size of every part but the last. Calls
  // may overlap.
  Task<Result<>> write_part(uint64_t offset, Bytes bytes);
  // Syncs the file. Errors also: those of SSTable::open_existing().
  Task<Result<std::shared_ptr<SSTable>>> finish_sstable();

 private:
  SSTableContext& context_;
  SSTableDescriptor descriptor_;
  PooledFile pooled_;
};

}  // namespace widecore::storage
