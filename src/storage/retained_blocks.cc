#include "storage/retained_blocks.h"

#include <algorithm>

#include "model/merge.h"

namespace widecore::storage {
namespace {

// A gap between two blocks costs about this much.
constexpr size_t kMinOmittedBytes = 256;
// Once this much was added with an increased number of spare rows, that returns to its minimum.
constexpr size_t kMaxRefilledBytes = 4_MiB;
constexpr size_t kMaxSpareRowCount = 4096;

}  // namespace

RetainedBlocks::RetainedBlocks(const ReadCommand& command)
    : is_reversed_(command.slice.is_reversed),
      group_component_count_(is_reversed_ ? 0 : command.slice.group_component_count),
      now_(command.now) {
  for (ByteReader reader(command.slice.ranges); !reader.is_at_end();) {
    slice_ranges_.push_back(read_range(reader));
  }
  if (slice_ranges_.empty()) slice_ranges_.emplace_back();
}

void RetainedBlocks::add_block(BlockView block, ReadPoint point) {
  const PositionRange unread = is_reversed_ ? PositionRange{block.range.start, point.boundary}
                                            : PositionRange{point.boundary, block.range.end};
  const auto first = std::ranges::upper_bound(slice_ranges_, unread.start, {}, &PositionRange::end);
  const auto last =
      std::ranges::lower_bound(first, slice_ranges_.end(), unread.end, {}, &PositionRange::start);
  for (ptrdiff_t index = 0; index < last - first; ++index) {
    add_group_heads(block.entries,
                    intersect_range(unread, is_reversed_ ? last[-1 - index] : first[index]));
  }
}

void RetainedBlocks::increase_spare_row_count() {
  spare_row_count_ = std::min(4 * spare_row_count_, kMaxSpareRowCount);
}

void RetainedBlocks::add_group_heads(Bytes entries, PositionRange range) {
  if (group_component_count_ == 0) return add_range(entries, range);
  if (refilled_bytes_ >= kMaxRefilledBytes) spare_row_count_ = kMinSpareRowCount;
  std::string start(range.start);
  EntryCursor entry(entries);
  for (entry.advance_past(start); entry.is_valid() && entry.get_position() < range.end;) {
    const Bytes head = entry.get_position();
    const bool is_head = entry.is_row() && entry.get_row().is_live(now_);
    entry.advance();
    if (!is_head) continue;
    const Bytes group = get_prefix(head, group_component_count_);
    Bytes last_row = head;
    size_t spare_count = 0;
    size_t omitted_bytes = 0;
    for (; entry.is_valid() && has_prefix(entry.get_position(), group); entry.advance()) {
      omitted_bytes += entry.get_bytes().size();
      if (spare_count < spare_row_count_ && entry.is_row() && entry.get_row().is_live(now_)) {
        ++spare_count;
        last_row = entry.get_position();
        omitted_bytes = 0;
      }
    }
    if (omitted_bytes < kMinOmittedBytes) continue;
    const std::string end = std::string(get_row_prefix(last_row)) + kAfterSuffix;
    add_range(entries, intersect_range({start, end}, range));
    start = std::string(group) + kAfterSuffix;
  }
  add_range(entries, {start, range.end});
}

void RetainedBlocks::add_range(Bytes entries, PositionRange range) {
  const ReadPoint point{is_reversed_ ? range.end : range.start, is_reversed_};
  if (range.is_empty() || find_block(point)) return;
  ByteBuffer clipped;
  merge_entries({&entries, 1}, {.range = range}, clipped);
  if (spare_row_count_ > kMinSpareRowCount) refilled_bytes_ += clipped.size();
  add_clipped_block({clipped, range}, point);
}

void RetainedBlocks::add_clipped_block(BlockView block, ReadPoint point) {
  const bool has_last_block = !last_range_.get_view().is_empty();
  std::string& open_boundary = point.is_reversed ? last_range_.start : last_range_.end;
  if (has_last_block && open_boundary == point.boundary &&
      last_entries_.size() + block.entries.size() <=
          BlockList::kTargetBlockSize + 8 * point.boundary.size()) {
    open_boundary = point.is_reversed ? block.range.start : block.range.end;
    const ByteBuffer previous_entries = std::exchange(last_entries_, {});
    merge_entries(std::array{previous_entries.view(), block.entries},
                  {.range = last_range_.get_view()}, last_entries_);
    return;
  }
  if (has_last_block) {
    blocks_.fill_gap({last_entries_, last_range_.get_view()}, {last_boundary_, point.is_reversed});
  }
  last_entries_.assign(block.entries);
  last_range_ = {std::string(block.range.start), std::string(block.range.end)};
  last_boundary_ = point.boundary;
}

std::optional<BlockView> RetainedBlocks::find_block(ReadPoint point) const {
  if (!last_range_.includes_boundary(point.boundary, point.is_reversed)) {
    return blocks_.find_block(point);
  }
  return BlockView{last_entries_, last_range_.get_view()};
}

}  // namespace widecore::storage
