#include "storage/lsm/compaction_step.h"

#include "model/merge.h"
#include "runtime/scheduler.h"
#include "runtime/timer.h"

namespace widecore::storage {

CompactionStep::CompactionStep(SSTableContext& context, RunList inputs, TokenSpan span,
                               SSTableWriterOptions options, absl::FunctionRef<double()> get_rate)
    : span_(span),
      target_file_size_(options.expected_size),
      get_rate_(get_rate),
      scanner_(std::make_shared<TableVersion>(TableVersion{.runs = std::move(inputs)}), span),
      writer_(context, options),
      paced_time_(get_monotonic_time()) {}

Task<Result<CompactionOutput>> CompactionStep::merge_inputs() {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool has_partition, co_await scanner_.advance_partition());
    if (!has_partition) break;
    if (writer_.is_full_before(scanner_.get_key(), target_file_size_)) {
      span_.last = scanner_.get_key().token - 1;
      break;
    }
    if (const auto versions = scanner_.get_reader().get_whole_versions()) {
      add_whole_partition(*versions);
    } else {
      CO_RETURN_IF_ERROR(co_await stream_partition());
    }
    if (writer_.is_buffer_full()) CO_RETURN_IF_ERROR(co_await write_and_pace());
    co_await yield_if_needed();
  }
  CompactionOutput output{.span = span_};
  if (!writer_.is_empty()) {
    CO_ASSIGN_OR_RETURN(output.sstable, co_await writer_.finish_sstable());
  }
  co_return output;
}

void CompactionStep::add_whole_partition(std::span<const Bytes> versions) {
  if (versions.size() == 1) return writer_.add_partition(scanner_.get_key(), versions.front());
  merged_.clear();
  merge_partitions(versions, merged_);
  writer_.add_partition(scanner_.get_key(), merged_);
}

Task<Result<>> CompactionStep::stream_partition() {
  PartitionReader& reader = scanner_.get_reader();
  writer_.begin_partition(scanner_.get_key(), reader.get_header());
  for (PositionRange unread; !unread.is_empty();) {
    CO_ASSIGN_OR_RETURN(const MergedBlock block, co_await reader.read_block(unread));
    co_await yield_if_needed();
    writer_.add_block(block.entries, block.range);
    unread.start = block.range.end;
    if (writer_.is_buffer_full()) CO_RETURN_IF_ERROR(co_await write_and_pace());
    co_await yield_if_needed();
  }
  writer_.end_partition();
  co_return {};
}

Task<Result<>> CompactionStep::write_and_pace() {
  CO_RETURN_IF_ERROR(co_await writer_.write_buffered());
  const uint64_t size = writer_.get_size() - paced_size_;
  paced_size_ += size;
  paced_time_ += Duration(static_cast<int64_t>(size * 1e9 / get_rate_()));
  const MonotonicTime now = get_monotonic_time();
  if (paced_time_ > now) {
    co_await sleep_for(paced_time_ - now);
  } else {
    paced_time_ = now;  // A delay is not made up for with a burst.
  }
  co_return {};
}

}  // namespace widecore::storage
