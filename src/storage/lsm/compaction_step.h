#pragma once

#include <absl/functional/function_ref.h>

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
  // `get_rate` returns the current limit in bytes per second, or infinity. It must outlive the
  // step.
  CompactionStep(SSTableContext& context, RunList inputs, TokenSpan span,
                 SSTableWriterOptions options, absl::FunctionRef<double()> get_rate);

  // Errors: corruption, disk_full, io_error.
  Task<Result<CompactionOutput>> merge_inputs();

 private:
  void add_whole_partition(std::span<const Bytes> versions);
  Task<Result<>> stream_partition();
  Task<Result<>> write_and_pace();

  TokenSpan span_;
  const uint64_t target_file_size_;
  const absl::FunctionRef<double()> get_rate_;
  TableScanner scanner_;
  SSTableWriter writer_;
  ByteBuffer merged_;
  uint64_t paced_size_ = 0;
  MonotonicTime paced_time_;
};

}  // namespace widecore::storage
