#pragma once

#include <deque>

#include "storage/sstable/sstable_writer.h"

namespace widecore::storage {

class LsmTree;

// Writes a flush: one new run for each table in it. Partitions are added in ascending PartitionKey
// order, each once, either whole or as blocks:
//
//   RunWriter writer(tree, expected_size);
//   for each partition or block:
//     writer.add_...(...);
//     if (writer.is_buffer_full()) co_await writer.write_buffered();
//     co_await yield_if_needed();
//   co_await writer.commit_runs(checkpoint);
//
// Errors: disk_full, io_error; destroy the writer then. Destruction before a commit discards it.
class RunWriter {
 public:
  // `expected_size` is a rough estimate of the bytes that will be added.
  RunWriter(LsmTree& tree, uint64_t expected_size);

  // These copy their arguments and do not yield, so pass at most some tens of KiB at a time.
  void add_partition(const PartitionKey& key, Bytes partition) {
    select_writer(key).add_partition(key, partition);
  }
  void begin_partition(const PartitionKey& key, const PartitionHeader& header) {
    select_writer(key).begin_partition(key, header);
  }
  // `entries` is the self-contained block of `range`. Ranges ascend and are disjoint.
  void add_block(Bytes entries, PositionRange range) { writers_.back().add_block(entries, range); }
  void end_partition() { writers_.back().end_partition(); }

  bool is_buffer_full() const {
    return writers_.size() > 1 || (!writers_.empty() && writers_.back().is_buffer_full());
  }
  Task<Result<>> write_buffered();

  // Adds the runs, which may be none, and replaces the tree's checkpoint if one is given, all
  // atomically. Durability: on success they survive power loss, and new snapshots include them.
  // After an error a restart may or may not find them.
  Task<Result<>> commit_runs(std::optional<std::string> checkpoint);

 private:
  SSTableWriter& select_writer(const PartitionKey& key);
  Task<Result<>> finish_first_writer();

  LsmTree& tree_;
  const uint64_t target_file_size_;
  uint64_t remaining_size_;
  std::deque<SSTableWriter> writers_;  // All but the last are complete.
  std::vector<std::shared_ptr<SSTable>> sstables_;
};

}  // namespace widecore::storage
