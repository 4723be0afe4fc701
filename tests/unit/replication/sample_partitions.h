#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/random.h"
#include "model/merge.h"
#include "model/result_builder.h"

// Encoded partitions with two clustering columns, (group, row), and text values.
namespace widecore::replication {

inline constexpr WallSeconds kNow = 1000;
inline constexpr uint32_t kSampleComponentCount = 5;

inline std::string make_prefix(std::initializer_list<uint32_t> components) {
  ByteBuffer prefix;
  for (const uint32_t component : components) {
    std::array<char, 4> bytes{};
    store_big_endian(bytes.data(), component);
    append_fixed_component(prefix, {bytes.data(), bytes.size()}, /*is_descending=*/false);
  }
  return std::string(prefix.view());
}

template <typename Function>
std::string build_partition(Function append_entries, Tombstone partition_tombstone = {}) {
  ByteBuffer partition;
  append_header(partition, {.tombstone = partition_tombstone});
  EntryWriter writer(partition);
  append_entries(writer);
  writer.finish();
  return std::string(partition.view());
}

inline std::string make_row_write(uint32_t group, uint32_t row, Timestamp timestamp, Bytes value,
                                  ColumnId column_id = 0, WallSeconds expiry = 0) {
  Cell cell{.column_id = column_id, .liveness = {timestamp, expiry, expiry}, .value = value};
  return build_partition([&](EntryWriter& writer) {
    writer.append_row(make_prefix({group, row}) + kRowSuffix, {}, {&cell, 1});
  });
}

inline std::string make_row_deletion(uint32_t group, uint32_t row, Timestamp timestamp) {
  return build_partition([&](EntryWriter& writer) {
    writer.append_row(make_prefix({group, row}) + kRowSuffix, {}, {}, {timestamp, kNow});
  });
}

inline std::string merge_changes(const std::vector<std::string>& changes) {
  ByteBuffer merged;
  merge_partitions(std::vector<Bytes>(changes.begin(), changes.end()), merged);
  return std::string(merged.view());
}

inline uint32_t draw_component(Random& random) { return random.draw_below(kSampleComponentCount); }

// Returns the two boundaries of a possibly empty range.
inline std::pair<std::string, std::string> draw_range(Random& random) {
  const auto draw_boundary = [&] {
    const std::string prefix = random.draw_bool(0.5)
                                   ? make_prefix({draw_component(random)})
                                   : make_prefix({draw_component(random), draw_component(random)});
    return random.draw_bool(0.5) ? prefix : prefix + kAfterSuffix;
  };
  std::pair range{draw_boundary(), draw_boundary()};
  if (range.first > range.second) std::swap(range.first, range.second);
  return range;
}

// Returns a write, possibly expired, or a deletion of a row, a range or the partition.
inline std::string draw_change(Random& random) {
  const Timestamp timestamp = random.draw_between(1, 100);
  const uint32_t group = draw_component(random);
  const uint32_t row = draw_component(random);
  const uint64_t kind = random.draw_below(100);
  if (kind < 1) return build_partition([](EntryWriter&) {}, {timestamp / 2, kNow});
  if (kind < 7) {
    const auto range = draw_range(random);
    return build_partition([&](EntryWriter& writer) {
      writer.append_range_tombstone({range.first, range.second}, {timestamp, kNow});
    });
  }
  if (kind < 30) return make_row_deletion(group, row, timestamp);
  return make_row_write(group, row, timestamp, std::to_string(random()), kind % 2,
                        kind < 38 ? kNow - 1 : 0);
}

// `ranges` is the storage of the result's member.
inline Slice draw_slice(Random& random, ByteBuffer& ranges) {
  ranges.clear();
  if (random.draw_bool(0.3)) {
    // Two ranges, with a gap between them.
    const auto gap = draw_range(random);
    append_range(ranges, {kMinPosition, gap.first});
    append_range(ranges, {gap.second, kMaxPosition});
  }
  return {.ranges = ranges,
          .row_limit = random.draw_bool(0.3) ? kNoRowLimit : 1 + draw_component(random),
          .group_component_count = random.draw_bool(0.5),
          .is_reversed = random.draw_bool(0.25)};
}

// Each row's live values, in the order of the read.
using RowValues = std::vector<std::string>;

inline RowValues list_row_values(const Slice& slice, const ReadResult& result) {
  RowValues rows;
  for (EntryCursor entry(parse_partition(result.partition).entries); entry.is_valid();
       entry.advance()) {
    if (!entry.is_row() || !entry.get_row().is_live(kNow)) continue;
    std::string& values = rows.emplace_back();
    CellCursor cells = entry.get_row().get_cells();
    for (Cell cell; cells.read_next(cell);) {
      if (cell.is_live(kNow)) values += cell.value;
    }
  }
  if (slice.is_reversed) std::ranges::reverse(rows);
  return rows;
}

// The rows that a single replica with all of `partition` returns.
inline RowValues select_row_values(const Slice& slice, Bytes partition) {
  ReadResult result;
  select_from_partition({.slice = slice, .byte_limit = UINT32_MAX, .now = kNow}, partition, result);
  return list_row_values(slice, result);
}

// Collects the rows of `first_page`, and of further pages from `read_page(command)`, until the row
// limit or the end of the slice.
template <typename Function>
RowValues read_remaining_pages(ReadCommand command, ReadResult first_page, Function read_page) {
  RowValues rows;
  ByteBuffer ranges;
  for (ReadResult page = std::move(first_page);; page = read_page(command)) {
    std::ranges::copy(list_row_values(command.slice, page), std::back_inserter(rows));
    if (!page.has_more || page.live_row_count >= command.slice.row_limit) return rows;
    command.slice.row_limit -= page.live_row_count;
    ByteBuffer unread_ranges;
    intersect_ranges(command.slice.ranges, get_unread_range(command.slice, page.resume_position),
                     unread_ranges);
    ranges = std::move(unread_ranges);
    command.slice.ranges = ranges;
  }
}

}  // namespace widecore::replication
