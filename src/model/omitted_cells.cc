#include "model/omitted_cells.h"

#include <algorithm>
#include <span>
#include <utility>

#include "model/list_assignment.h"
#include "model/partition_transform.h"
#include "model/partition_writer.h"

namespace widecore {
namespace {

// The omitted cells of a multi-cell column become up to two placeholders, with the timestamps of
// the newest live element, and of the newest dead one if that is newer. A tombstone that covers one
// thus covers all that it stands for. The path of the dead one has the timestamp of the live one.
// No element has a path of either size that starts with a zero byte.
constexpr Bytes kLivePlaceholderPath("\x00", 1);
constexpr WallSeconds kNoExpiry = std::numeric_limits<WallSeconds>::max();

std::string make_dead_placeholder_path(Timestamp live_timestamp) {
  ByteBuffer path(kLivePlaceholderPath);
  append_big_endian(path, live_timestamp);
  return std::string(path.view());
}

// It deletes a whole column or whole assigned lists, and is never omitted.
bool is_column_tombstone(const Cell& cell) {
  return (cell.is_deleted && cell.path.empty()) || is_assignment_marker(cell);
}

// The consecutive cells of one column in one row.
struct StoredColumn {
  void add_cell(const Cell& cell, WallSeconds now) {
    if (cell.path.empty()) {
      single_cell_liveness = cell.liveness;
      return;
    }
    Timestamp& newest = cell.is_live(now) ? newest_live_element : newest_dead_element;
    newest = std::max(newest, cell.liveness.timestamp);
  }

  // They point into this object.
  void append_placeholders(std::vector<Cell>& cells) {
    const auto append_cell = [&](Timestamp timestamp, WallSeconds expiry, Bytes path,
                                 bool is_deleted) {
      cells.push_back(
          {id, is_deleted, {timestamp, expiry == 0 ? kNoExpiry : expiry, kPlaceholderTtl}, path});
    };
    if (single_cell_liveness) {
      append_cell(single_cell_liveness.timestamp, single_cell_liveness.expiry, {}, false);
    }
    if (newest_live_element != kMissingTimestamp) {
      append_cell(newest_live_element, 0, kLivePlaceholderPath, false);
    }
    if (newest_dead_element != kMissingTimestamp && newest_dead_element >= newest_live_element) {
      dead_placeholder_path = make_dead_placeholder_path(newest_live_element);
      append_cell(newest_dead_element, 0, dead_placeholder_path, true);
    }
  }

  size_t row_index = 0;  // 0 for the static cells.
  ColumnId id = 0;
  size_t size = 0;
  Liveness single_cell_liveness{};
  Timestamp newest_live_element = kMissingTimestamp;
  Timestamp newest_dead_element = kMissingTimestamp;
  std::string dead_placeholder_path{};
};

void add_columns(CellCursor cells, size_t row_index, WallSeconds now,
                 std::vector<StoredColumn>& columns) {
  size_t remaining_size = cells.get_remaining_size();
  for (Cell cell; cells.read_next(cell);) {
    const size_t cell_size =
        std::exchange(remaining_size, cells.get_remaining_size()) - cells.get_remaining_size();
    if (is_column_tombstone(cell)) continue;
    if (columns.empty() || columns.back().row_index != row_index ||
        columns.back().id != cell.column_id) {
      columns.push_back({.row_index = row_index, .id = cell.column_id});
    }
    columns.back().size += cell_size;
    columns.back().add_cell(cell, now);
  }
}

// Returns the columns to omit, in stored order.
std::vector<StoredColumn> select_columns(const PartitionView& partition, size_t excess_size,
                                         WallSeconds now) {
  std::vector<StoredColumn> columns;
  size_t row_index = 0;
  add_columns(CellCursor(partition.header.static_cells), row_index, now, columns);
  for (EntryCursor entry(partition.entries); entry.is_valid(); entry.advance()) {
    if (entry.is_row()) add_columns(entry.get_row().get_cells(), ++row_index, now, columns);
  }
  std::ranges::sort(columns, std::greater(), &StoredColumn::size);
  size_t count = 0;
  for (size_t size = 0; count < columns.size() && size < excess_size; ++count) {
    size += columns[count].size;
  }
  columns.resize(count);
  std::ranges::sort(columns, {}, [](const StoredColumn& column) {
    return std::pair(column.row_index, column.id);
  });
  return columns;
}

bool has_placeholder(CellCursor cells) {
  for (Cell cell; cells.read_next(cell);) {
    if (is_placeholder(cell)) return true;
  }
  return false;
}

}  // namespace

ByteBuffer omit_largest_columns(Bytes partition, size_t max_size, WallSeconds now) {
  const PartitionView view = parse_partition(partition);
  std::vector<StoredColumn> columns =
      select_columns(view, partition.size() - std::min(partition.size(), max_size), now);
  std::vector<Cell> cells;
  size_t row_index = 0;
  const auto collect_next_row = [&](CellCursor cursor) -> std::span<Cell> {
    const auto omitted =
        std::ranges::equal_range(columns, row_index++, {}, &StoredColumn::row_index);
    cells.clear();
    for (Cell cell; cursor.read_next(cell);) {
      if (is_column_tombstone(cell) ||
          !std::ranges::binary_search(omitted, cell.column_id, {}, &StoredColumn::id)) {
        cells.push_back(cell);
      }
    }
    for (StoredColumn& column : omitted) column.append_placeholders(cells);
    return cells;
  };
  ByteBuffer output;
  append_header(output, view.header.tombstone,
                collect_next_row(CellCursor(view.header.static_cells)));
  EntryWriter writer(output);
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row()) {
      writer.append_marker(entry.get_position(), entry.get_range_tombstone());
      continue;
    }
    const Row row = entry.get_row();
    writer.append_row(entry.get_position(), row.marker, collect_next_row(row.get_cells()),
                      row.tombstone, entry.get_range_tombstone());
  }
  writer.finish();
  return output;
}

bool has_placeholders(Bytes partition) {
  const PartitionView view = parse_partition(partition);
  bool is_found = has_placeholder(CellCursor(view.header.static_cells));
  for (EntryCursor entry(view.entries); !is_found && entry.is_valid(); entry.advance()) {
    is_found = entry.is_row() && has_placeholder(entry.get_row().get_cells());
  }
  return is_found;
}

ByteBuffer remove_placeholders(ByteBuffer partition) {
  if (!has_placeholders(partition)) return partition;
  return transform_partition(
      parse_partition(partition),
      {[](Cell& cell) { return !is_placeholder(cell); }, std::identity(), std::identity()});
}

std::vector<OmittedColumn> list_omitted_columns(CellCursor cells, WallSeconds now) {
  std::vector<OmittedColumn> columns;
  Cell cell;
  for (bool has_cell = cells.read_next(cell); has_cell;) {
    const ColumnId column_id = cell.column_id;
    bool is_omitted = false;
    bool has_live_cell = false;
    bool has_dead_cell = false;
    // A dead placeholder does not contradict the live one of its replica, which precedes it.
    std::string consistent_path;
    for (; has_cell && cell.column_id == column_id; has_cell = cells.read_next(cell)) {
      if (is_column_tombstone(cell)) continue;
      is_omitted |= is_placeholder(cell);
      if (is_placeholder(cell) && cell.path == kLivePlaceholderPath) {
        consistent_path = make_dead_placeholder_path(cell.liveness.timestamp);
      } else if (!consistent_path.empty() && cell.path == consistent_path) {
        continue;
      }
      (cell.is_live(now) ? has_live_cell : has_dead_cell) = true;
    }
    if (!is_omitted) continue;
    using enum OmittedColumn::State;
    columns.push_back({column_id, !has_live_cell  ? is_null
                                  : has_dead_cell ? is_unknown
                                                  : has_value});
  }
  return columns;
}

}  // namespace widecore
