#pragma once

#include <absl/functional/function_ref.h>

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
  // `get_rate` returns the current limit in bytes per second, or infinity. It must outlive the
  // step.
  CompactionStep(SSTableContext& context, RunList inputs, TokenSpan span,
                 SSTableWriterOptions options, Purger& purger,
                 absl::FunctionRef<double()> get_rate);

  // Omits the partitions whose token a non-empty `filter` rejects.
  void set_token_filter(std::function<bool(Token)> filter) { token_filter_ = std::move(filter); }
  // Errors: corruption, disk_full, io_error.
  Task<Result<CompactionOutput>> merge_inputs();

 private:
  void add_whole_partition(std::span<const Bytes> versions);
  Task<Result<>> stream_partition();
  bool needs_pause() const;
  Task<Result<>> write_and_pace();

  TokenSpan span_;
  const uint64_t target_file_size_;
  const absl::FunctionRef<double()> get_rate_;
  Purger& purger_;
  std::function<bool(Token)> token_filter_;
  TableScanner scanner_;
  SSTableWriter writer_;
  ByteBuffer merged_;
  std::optional<Token> previous_token_;
  // The rate applies to the input, so that a step which purges everything is paced too.
  uint64_t input_size_ = 0;
  uint64_t paced_size_ = 0;
  MonotonicTime paced_time_;
};

}  // namespace widecore::storage
