#include "storage/staged_partition.h"

#include <array>

#include "base/assert.h"
#include "model/merge.h"
#include "storage/lsm/lsm_tree.h"

namespace widecore::storage {

StagedPartition::StagedPartition(LsmTree& tree, PartitionKey key, size_t max_buffered_bytes)
    : tree_(tree), key_(key), max_buffered_bytes_(max_buffered_bytes) {}

StagedPartition::~StagedPartition() = default;

Task<Result<>> StagedPartition::add_part(Bytes part, Bytes start) {
  if (writer_ != nullptr) {
    const PartitionView view = parse_partition(part);
    const Tombstone tombstone = view.header.tombstone;
    if (!view.header.static_cells.empty() ||
        (tombstone && tombstone != parse_partition(buffered_).header.tombstone) ||
        (!view.entries.empty() && find_first_boundary(part) < written_end_)) {
      co_return make_error(ErrorCode::conflict,
                           "a part of the partition with token={} precedes data that is written",
                           key_.token);
    }
  }
  if (is_empty()) {
    buffered_.assign(part);
  } else {
    const ByteBuffer previous = std::exchange(buffered_, {});
    merge_partitions(std::array{previous.view(), part}, buffered_);
  }
  if (is_in_memory() && buffered_.size() <= max_buffered_bytes_) co_return {};
  is_oversized_ = true;
  if (start <= written_end_) co_return {};
  co_await yield_if_needed();
  write_entries_before(start);
  if (writer_->is_buffer_full()) CO_RETURN_IF_ERROR(co_await writer_->write_buffered());
  co_return {};
}

Bytes StagedPartition::get_partition() const {
  WIDECORE_ASSERT(is_in_memory(), "the partition with token={} exceeds max_buffered_bytes={}",
                  key_.token, max_buffered_bytes_);
  return buffered_;
}

Task<Result<std::shared_ptr<SSTable>>> StagedPartition::finish_sstable() {
  write_entries_before(kMaxPosition);
  writer_->end_partition();
  return writer_->finish_sstable();
}

void StagedPartition::write_entries_before(Bytes end) {
  const ByteBuffer partition = std::exchange(buffered_, {});
  const PartitionView view = parse_partition(partition);
  if (writer_ == nullptr) {
    writer_ = std::make_unique<SSTableWriter>(tree_.get_context(), SSTableWriterOptions());
    writer_->begin_partition(key_, view.header);
  }
  ByteBuffer block;
  merge_entries({&view.entries, 1}, {.range = {written_end_, end}}, block);
  writer_->add_block(block, {written_end_, end});
  append_header(buffered_, view.header.tombstone, {});
  if (end != kMaxPosition) merge_entries({&view.entries, 1}, {.range = {end}}, buffered_);
  written_end_ = end;
}

Bytes find_first_boundary(Bytes partition) {
  const EntryCursor entry(parse_partition(partition).entries);
  // An entry's range tombstone covers the interval before it.
  if (!entry.is_valid() || entry.get_range_tombstone()) return kMinPosition;
  return entry.is_row() ? get_row_prefix(entry.get_position()) : entry.get_position();
}

}  // namespace widecore::storage
