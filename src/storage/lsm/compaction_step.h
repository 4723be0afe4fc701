#pragma once

#include "storage/lsm/purger.h"
#include "storage/lsm/table_scanner.h"
#include "storage/sstable/sstable_writer.h"

namespace widecore::storage {

struct CompactionOutput {
  // The tokens that were merged: a prefix of the requested span.
  TokenSpan span;
  // Null if the span held no data.
  std::shared_ptr<SSTable> sstable;
};

// Merges a token span of several runs into one synced SSTable, until that is full.
class CompactionStep {
 public:
  CompactionStep(SSTableContext& context, RunList inputs, TokenSpan span,
                 SSTableWriterOptions options, Purger& purger);

  // Omits the partitions whose token a non-empty `filter` rejects.
  void set_token_filter(std::function<bool(Token)> filter) { token_filter_ = std::move(filter); }
  // A step cannot end within a partition. `listener` gets the merged fraction of each large one,
  // from 0 to 1.
  void set_progress_listener(std::function<void(double)> listener) {
    progress_listener_ = std::move(listener);
  }
  // Errors: corruption, disk_full, io_error.
  Task<Result<CompactionOutput>> merge_inputs();

 private:
  void add_whole_partition(std::span<const Bytes> versions);
  PartitionView clean_data(const PartitionView& data);
  Task<Result<>> stream_partition();

  TokenSpan span_;
  const uint64_t target_file_size_;
  Purger& purger_;
  std::function<bool(Token)> token_filter_;
  std::function<void(double)> progress_listener_ = [](double) {};
  TableScanner scanner_;
  SSTableWriter writer_;
  ByteBuffer merged_;
  ByteBuffer cleaned_;
  std::optional<Token> previous_token_;
};

}  // namespace widecore::storage
