#include "storage/memory/row_subset.h"

#include "model/partition_writer.h"
#include "storage/memory/group_heads.h"

namespace widecore::storage {
namespace {

bool is_group_boundary(Bytes boundary, uint8_t group_component_count) {
  boundary.remove_prefix(get_prefix(boundary, group_component_count).size());
  return boundary.empty() || boundary == kMaxPosition;
}

// Passes each entry, with the number of live rows before it in the partition and in its group.
// Both are 0 for a marker, and may stop at the counts of `subset`.
void visit_entries(const RowSubset& subset, Bytes entries, auto visit_entry) {
  uint32_t row_count = 0;
  uint32_t group_row_count = 0;
  Bytes group = kMaxPosition;
  for (EntryCursor entry(entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row()) [[unlikely]] {
      visit_entry(entry.get_bytes(), 0U, 0U);
      continue;
    }
    if (!has_prefix(entry.get_position(), group)) {
      group = get_prefix(entry.get_position(), subset.group_component_count);
      group_row_count = 0;
    }
    visit_entry(entry.get_bytes(), row_count, group_row_count);
    // Higher counts make no difference.
    if (row_count >= subset.leading_row_count && group_row_count >= subset.group_depth) continue;
    const bool is_live = entry.get_row().is_live(subset.valid_until);
    row_count += is_live;
    group_row_count += is_live;
  }
}

}  // namespace

ReadPattern RowSubset::classify_read(const Slice& slice, uint8_t group_component_count) {
  if (slice.group_component_count != 0) {
    return GroupHeads::can_serve_slice(slice) &&
                   slice.group_component_count == group_component_count
               ? ReadPattern::grouped
               : ReadPattern::other;
  }
  if (slice.is_reversed || slice.row_limit > kMaxRowCount) return ReadPattern::other;
  if (slice.ranges.empty()) return ReadPattern::leading_rows;
  ByteReader reader(slice.ranges);
  const Bytes start = read_range(reader).start;
  return reader.is_at_end() && is_group_boundary(start, group_component_count)
             ? ReadPattern::group_rows
             : ReadPattern::other;
}

bool RowSubset::can_serve_read(const ReadCommand& command) const {
  if (command.now > valid_until) return false;
  const ReadPattern pattern = classify_read(command.slice, group_component_count);
  const uint32_t row_limit = command.slice.row_limit;
  return pattern == ReadPattern::grouped ||
         (pattern == ReadPattern::leading_rows && row_limit <= leading_row_count) ||
         (pattern != ReadPattern::other && row_limit <= group_depth);
}

std::optional<ReadCommand> RowSubset::make_leading_read(const ReadCommand& command,
                                                        ByteBuffer& ranges) const {
  if (leading_row_count == 0 || command.slice.ranges.empty()) return std::nullopt;
  PositionRange bounds{.end = kMinPosition};
  for (ByteReader reader(command.slice.ranges); !reader.is_at_end();)
    bounds.end = std::max(bounds.end, read_range(reader).end);
  ranges.clear();
  append_range(ranges, bounds);
  return ReadCommand{.slice = {.ranges = ranges, .row_limit = leading_row_count},
                     .now = valid_until};
}

bool RowSubset::can_merge_change(Bytes change) const {
  return has_only_live_rows(parse_partition(change), valid_until);
}

void RowSubset::select_rows(Bytes partition, ByteBuffer& output) const {
  const Bytes entries = parse_partition(partition).entries;
  output.clear();
  const char* run_start = partition.data();
  visit_entries(*this, entries, [&](Bytes entry, uint32_t row_index, uint32_t index_in_group) {
    if (row_index < leading_row_count || index_in_group < group_depth) return;
    if (run_start != entry.data()) output.append({run_start, entry.data()});
    run_start = entry.end();
  });
  output.append({run_start, partition.end()});
}

RowSubset::Sizes RowSubset::measure_sizes(Bytes partition) const {
  const Bytes entries = parse_partition(partition).entries;
  const size_t header_size = partition.size() - entries.size();
  Sizes sizes{header_size, header_size, header_size, header_size};
  visit_entries(*this, entries, [&](Bytes entry, uint32_t row_index, uint32_t index_in_group) {
    const bool is_leading = row_index < leading_row_count;
    sizes.leading_bytes += entry.size() * is_leading;
    sizes.heads_bytes += entry.size() * (index_in_group == 0);
    sizes.heads_and_leading_bytes += entry.size() * (is_leading | (index_in_group == 0));
    sizes.subset_bytes += entry.size() * (is_leading | (index_in_group < group_depth));
  });
  return sizes;
}

}  // namespace widecore::storage
