#include "replication/messages/repair_mutation.h"

#include "model/merge.h"

namespace widecore::replication {
namespace {

// Passes the cells to `consume_cells` in groups of about `target_size` bytes, at least once.
void split_cells(CellCursor cursor, size_t target_size,
                 absl::FunctionRef<void(std::span<Cell>)> consume_cells) {
  std::vector<Cell> cells;
  size_t size = 0;
  for (Cell cell; cursor.read_next(cell);) {
    const size_t cell_size = sizeof(Liveness) + cell.path.size() + cell.value.size();
    if (!cells.empty() && size + cell_size > target_size) {
      consume_cells(cells);
      cells.clear();
      size = 0;
    }
    cells.push_back(cell);
    size += cell_size;
  }
  consume_cells(cells);
}

// Returns the boundary after the first component in which the bounds of `range` differ. It may be
// outside of `range`.
std::string make_inner_boundary(PositionRange range) {
  size_t prefix_size = 0;
  while (const size_t size = get_component_size(range.start.substr(prefix_size))) {
    prefix_size += size;
    if (!range.end.starts_with(range.start.substr(0, prefix_size))) break;
  }
  return std::string(range.start.substr(0, prefix_size)) + kAfterSuffix;
}

// Appends a partition for each entry of `block`, or several for a large row.
void split_entries(Bytes block, size_t target_size, std::vector<ByteBuffer>& parts) {
  const auto add_part = [&](absl::FunctionRef<void(EntryWriter&)> write_entries) {
    append_header(parts.emplace_back());
    EntryWriter writer(parts.back());
    write_entries(writer);
    writer.finish();
  };
  Bytes marker_position = kMinPosition;
  for (EntryCursor entry(block); entry.is_valid(); entry.advance()) {
    if (entry.is_row()) {
      const Row row = entry.get_row();
      split_cells(row.get_cells(), target_size, [&](std::span<Cell> cells) {
        add_part([&](EntryWriter& writer) {
          writer.append_row(entry.get_position(), row.marker, cells, row.tombstone);
        });
      });
      continue;
    }
    if (const Tombstone tombstone = entry.get_range_tombstone()) {
      const auto add_range = [&](PositionRange range) {
        add_part([&](EntryWriter& writer) { writer.append_range_tombstone(range, tombstone); });
      };
      // The bounds may come from two deletions, and together exceed the size of a mutation.
      const PositionRange range{marker_position, entry.get_position()};
      const std::string middle = make_inner_boundary(range);
      if (std::min(range.start.size(), range.end.size()) > middle.size() + target_size &&
          range.start < middle && middle < range.end) {
        add_range({range.start, middle});
        add_range({middle, range.end});
      } else {
        add_range(range);
      }
    }
    marker_position = entry.get_position();
  }
}

}  // namespace

std::vector<ByteBuffer> split_partition(Bytes partition, size_t target_size) {
  std::vector<ByteBuffer> parts;
  const PartitionView view = parse_partition(partition);
  if (!view.header.is_empty()) {
    split_cells(CellCursor(view.header.static_cells), target_size, [&](std::span<Cell> cells) {
      append_header(parts.emplace_back(), view.header.tombstone, cells);
    });
  }
  split_block(view.entries, {}, target_size, [&](PositionRange /*range*/, Bytes block) {
    if (block.size() > 2 * target_size) return split_entries(block, target_size, parts);
    if (block.empty()) return;
    append_header(parts.emplace_back());
    parts.back().append(block);
  });
  return parts;
}

}  // namespace widecore::replication
