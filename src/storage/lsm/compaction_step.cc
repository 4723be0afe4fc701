#include "storage/lsm/compaction_step.h"

#include "model/merge.h"
#include "runtime/scheduler.h"

namespace widecore::storage {

CompactionStep::CompactionStep(SSTableContext& context, RunList inputs, TokenSpan span,
                               SSTableWriterOptions options, Purger& purger)
    : span_(span),
      target_file_size_(options.expected_size),
      purger_(purger),
      scanner_(std::make_shared<TableVersion>(TableVersion{.runs = std::move(inputs)}), span, {},
               LostSpanPolicy::fail, options.expected_size),
      writer_(context, options) {}

Task<Result<CompactionOutput>> CompactionStep::merge_inputs() {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool has_partition, co_await scanner_.advance_partition());
    if (!has_partition) break;
    const PartitionKey& key = scanner_.get_key();
    if (token_filter_ && !token_filter_(key.token)) {
      co_await yield_if_needed();
      continue;
    }
    if (writer_.is_full_before(key, target_file_size_) ||
        (purger_.is_full() && key.token != previous_token_)) {
      span_.last = key.token - 1;
      break;
    }
    previous_token_ = key.token;
    purger_.begin_partition(key);
    if (const auto versions = scanner_.get_reader().get_whole_versions()) {
      add_whole_partition(*versions);
    } else {
      CO_RETURN_IF_ERROR(co_await stream_partition());
    }
    if (writer_.is_buffer_full()) CO_RETURN_IF_ERROR(co_await writer_.write_buffered());
    co_await yield_if_needed();
  }
  CompactionOutput output{.span = span_};
  if (!writer_.is_empty()) {
    CO_ASSIGN_OR_RETURN(output.sstable, co_await writer_.finish_sstable());
  }
  co_return output;
}

void CompactionStep::add_whole_partition(std::span<const Bytes> versions) {
  PurgeBound purge_bound;
  if (purger_.may_purge_partition()) {
    absl::InlinedVector<PartitionView, 8> parts;
    for (const Bytes version : versions) parts.push_back(parse_partition(version));
    purge_bound = purger_.find_purge_bound(parts);
  }
  Bytes partition;
  if (versions.size() == 1 && purge_bound.time == 0) {
    partition = versions.front();
  } else {
    merged_.clear();
    merge_partitions(versions, merged_, purge_bound);
    partition = merged_;
  }
  if (const PartitionView view = parse_partition(partition);
      needs_cleanup(view, purger_.get_cleanup_rule())) {
    partition = cleaned_ = clean_partition(view, purger_.get_cleanup_rule());
  }
  if (!parse_partition(partition).is_empty()) writer_.add_partition(scanner_.get_key(), partition);
}

// The result is valid until the next call.
PartitionView CompactionStep::clean_data(const PartitionView& data) {
  if (!needs_cleanup(data, purger_.get_cleanup_rule())) return data;
  cleaned_ = clean_partition(data, purger_.get_cleanup_rule());
  return parse_partition(cleaned_);
}

// Each block is purged by itself, which is valid because a block is self-contained.
Task<Result<>> CompactionStep::stream_partition() {
  PartitionReader& reader = scanner_.get_reader();
  const PartitionView header{.header = reader.get_header()};
  merged_.clear();
  merge_headers({&header.header, 1}, merged_, purger_.find_purge_bound({&header, 1}));
  // The output may be much smaller than the input, so its file grows in steps.
  const uint64_t input_bytes = reader.get_row_block_bytes();
  const uint64_t step_bytes = std::min(input_bytes, target_file_size_);
  uint64_t reserved_end = 0;
  writer_.begin_partition(scanner_.get_key(), clean_data(parse_partition(merged_)).header);
  for (PositionRange unread; !unread.is_empty();) {
    progress_listener_(reader.get_passed_row_block_bytes() / (input_bytes + 1.0));
    if (writer_.get_size() >= reserved_end) {
      writer_.reserve_space(step_bytes);
      reserved_end = writer_.get_size() + step_bytes;
    }
    CO_ASSIGN_OR_RETURN(MergedBlock block, co_await reader.read_block(unread));
    co_await yield_if_needed();
    const PartitionView part{.entries = block.entries};
    if (const PurgeBound purge_bound = purger_.find_purge_bound({&part, 1});
        purge_bound.time != 0) {
      merged_.clear();
      merge_entries({&part.entries, 1}, {.range = block.range, .purge_bound = purge_bound},
                    merged_);
      block.entries = merged_;
    }
    writer_.add_block(clean_data({.entries = block.entries}).entries, block.range);
    unread.start = block.range.end;
    if (writer_.is_buffer_full()) CO_RETURN_IF_ERROR(co_await writer_.write_buffered());
    co_await yield_if_needed();
  }
  writer_.end_partition();
  progress_listener_(1);
  co_return {};
}

}  // namespace widecore::storage
