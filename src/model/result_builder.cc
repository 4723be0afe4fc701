#include "model/result_builder.h"

#include <ranges>

#include "base/assert.h"
#include "model/merge.h"

namespace widecore {

ResultBuilder::ResultBuilder(const ReadCommand& command, const PartitionHeader& header,
                             ReadResult& result)
    : slice_(command.slice),
      byte_limit_(command.byte_limit),
      now_(command.now),
      partition_tombstone_(header.tombstone),
      result_(result),
      writer_(result.partition) {
  result.partition.clear();
  result.live_row_count = 0;
  append_header(result.partition, header);
  // Each read repeats the header, so a large one must not reduce each read to a single row.
  if (result.partition.size() > kDefaultByteLimit) [[unlikely]] {
    byte_limit_ = std::min<size_t>(
        result.partition.size() + std::max<size_t>(byte_limit_, kDefaultByteLimit), UINT32_MAX);
  }
  if (slice_.ranges.empty()) ranges_.emplace_back();
  for (ByteReader reader(slice_.ranges); !reader.is_at_end();) {
    // A range from a peer may end beyond kMaxPosition.
    const PositionRange range = intersect_range(read_range(reader), {});
    if (!range.is_empty()) ranges_.push_back(range);
  }
  if (!slice_.is_reversed) std::ranges::reverse(ranges_);
  set_boundary(slice_.is_reversed ? kMaxPosition : kMinPosition);
  select_next_range();
}

PositionRange ResultBuilder::get_needed_range() const {
  return slice_.is_reversed ? PositionRange{ranges_.back().start, get_boundary()}
                            : PositionRange{get_boundary(), ranges_.back().end};
}

void ResultBuilder::set_boundary(Bytes boundary) {
  boundary_.assign(boundary.data(), boundary.data() + boundary.size());
}

void ResultBuilder::set_boundary_after(Bytes prefix) {
  set_boundary(prefix);
  boundary_.push_back(kAfterSuffix);
}

// Drops the ranges that the boundary has passed, and moves it into the next one.
void ResultBuilder::select_next_range() {
  while (!ranges_.empty() && get_needed_range().is_empty()) ranges_.pop_back();
  if (ranges_.empty()) return finish_result(false);
  const PositionRange& range = ranges_.back();
  if (slice_.is_reversed) {
    if (range.end < get_boundary()) set_boundary(range.end);
  } else if (range.start > get_boundary()) {
    set_boundary(range.start);
  }
}

void ResultBuilder::consume_block(Bytes block, PositionRange covered) {
  ByteBuffer uncovered_entries;
  if (partition_tombstone_) [[unlikely]] {
    merge_entries({&block, 1}, {.partition_tombstone = partition_tombstone_}, uncovered_entries);
    block = uncovered_entries;
  }
  const auto is_boundary_covered = [&] {
    return slice_.is_reversed ? compare_positions(covered.start, get_boundary()) < 0
                              : compare_positions(get_boundary(), covered.end) < 0;
  };
  WIDECORE_ASSERT(is_boundary_covered() && compare_positions(covered.start, get_boundary()) <= 0 &&
                      compare_positions(get_boundary(), covered.end) <= 0,
                  "covered=[{}, {}) does not include boundary={}", format_hex(covered.start),
                  format_hex(covered.end), format_hex(get_boundary()));
  EntryCursor entry(block);
  do {
    if (slice_.is_reversed) {
      read_backward(block, std::max(ranges_.back().start, covered.start));
    } else {
      read_forward(entry, std::min(ranges_.back().end, covered.end));
    }
    if (!is_finished_) select_next_range();
  } while (!is_finished_ && is_boundary_covered());
}

void ResultBuilder::copy_plain_rows(EntryCursor& entry, Bytes end) {
  EntryCursor cursor = entry;
  const char* const start = cursor.get_remaining().data();
  const bool is_unbounded = end == kMaxPosition;
  uint32_t row_count = result_.live_row_count;
  while (cursor.is_valid() && row_count + 1 < slice_.row_limit &&
         result_.partition.size() + (cursor.get_bytes().end() - start) < byte_limit_ &&
         (is_unbounded || compare_positions(cursor.get_position(), end) < 0) && cursor.is_row() &&
         !cursor.get_range_tombstone() && cursor.get_row().is_live(now_)) {
    ++row_count;
    cursor.advance();
  }
  if (std::exchange(result_.live_row_count, row_count) == row_count) return;
  writer_.append_encoded_rows({start, cursor.get_remaining().data()}, {});
  entry = cursor;
}

// Reads from the boundary to `end`. A skipped group may leave the boundary beyond `end`.
void ResultBuilder::read_forward(EntryCursor& entry, Bytes end) {
  const auto open_at_boundary = [&] {
    entry.advance_past(get_boundary());
    if (entry.is_valid() && entry.get_range_tombstone()) writer_.append_marker(get_boundary(), {});
  };
  open_at_boundary();
  if (slice_.group_component_count == 0) copy_plain_rows(entry, end);
  while (entry.is_valid()) {
    const Bytes position = entry.get_position();
    const Tombstone range_tombstone = entry.get_range_tombstone();
    if (compare_positions(position, end) >= 0) {
      if (range_tombstone) writer_.append_marker(end, range_tombstone);
      break;
    }
    if (!entry.is_row()) [[unlikely]] {
      writer_.append_marker(position, range_tombstone);
      if (range_tombstone && result_.partition.size() >= byte_limit_) {
        set_boundary(position);
        return finish_result(true);
      }
      entry.advance();
      continue;
    }
    writer_.append_encoded_rows(entry.get_bytes(), range_tombstone);
    const bool is_live = entry.get_row().is_live(now_);
    result_.live_row_count += is_live;
    const bool completes_group = is_live && slice_.group_component_count != 0;
    const bool is_full =
        result_.live_row_count >= slice_.row_limit || result_.partition.size() >= byte_limit_;
    entry.advance();
    if (!completes_group && !is_full) continue;

    const Bytes group =
        completes_group ? get_prefix(position, slice_.group_component_count) : Bytes();
    if (!range_tombstone && !is_full) [[likely]] {
      // The next row needs no boundary unless a range tombstone must be cut there.
      while (entry.is_valid() && has_prefix(entry.get_position(), group)) entry.advance();
      if (entry.is_valid() && !entry.get_range_tombstone() &&
          compare_positions(entry.get_position(), end) < 0)
        continue;
    }
    if (range_tombstone || !completes_group) set_boundary_after(get_row_prefix(position));
    if (range_tombstone) writer_.append_marker(get_boundary(), range_tombstone);
    if (completes_group) set_boundary_after(group);
    if (is_full) return finish_result(true);
    if (compare_positions(get_boundary(), end) >= 0) return;
    open_at_boundary();
  }
  set_boundary(end);
}

// Reads from the boundary back to `start`.
void ResultBuilder::read_backward(Bytes block, Bytes start) {
  ByteBuffer selected;
  merge_entries({&block, 1}, {.range = {start, get_boundary()}}, selected);
  std::vector<EntryCursor> entries;
  for (EntryCursor entry(selected); entry.is_valid(); entry.advance()) entries.push_back(entry);
  Tombstone gap_tombstone;
  for (const EntryCursor& entry : std::views::reverse(entries)) {
    const Bytes position = entry.get_position();
    const Tombstone following_tombstone = std::exchange(gap_tombstone, entry.get_range_tombstone());
    // A marker at an end of the clipped block may only result from the clipping.
    if (position == start || position == get_boundary()) continue;
    reversed_size_ += entry.get_bytes().size();
    result_.live_row_count += entry.is_row() && entry.get_row().is_live(now_);
    if (result_.live_row_count < slice_.row_limit && reversed_size_ < byte_limit_) continue;
    // The result would not include the upper end of a deleted range, and could be empty.
    if (!entry.is_row() && !following_tombstone) continue;
    const Bytes stop = entry.is_row() ? get_row_prefix(position) : position;
    merge_entries({&block, 1}, {.range = {stop, get_boundary()}}, reversed_blocks_.emplace_back());
    set_boundary(stop);
    return finish_result(true);
  }
  if (!selected.empty()) reversed_blocks_.push_back(std::move(selected));
  set_boundary(start);
}

void ResultBuilder::finish_result(bool has_more) {
  for (const Bytes block : std::views::reverse(reversed_blocks_)) {
    merge_entries({&block, 1}, {}, writer_);
  }
  writer_.finish();
  result_.has_more = has_more;
  result_.resume_position.assign(has_more ? get_boundary() : Bytes());
  is_finished_ = true;
}

void select_from_partition(const ReadCommand& command, Bytes partition, ReadResult& result) {
  const PartitionView view = parse_partition(partition);
  ResultBuilder builder(command, view.header, result);
  if (!builder.is_finished()) builder.consume_block(view.entries);
}

}  // namespace widecore
