#include "model/overriding_items.h"

#include <algorithm>
#include <set>
#include <vector>

#include "model/list_assignment.h"
#include "model/omitted_cells.h"
#include "model/partition_transform.h"
#include "model/partition_writer.h"
#include "model/read_command.h"

namespace widecore {
namespace {

// The cells that compete with those of a write, in the static row or in one clustering row.
class CellScope {
 public:
  // `written` cells compete with their own versions, and with a deletion of their whole column.
  CellScope(CellCursor written, CellCursor stored, Timestamp min_timestamp) {
    for (Cell cell; written.read_next(cell);) paths_.emplace(cell.column_id, cell.path);
    for (Cell cell; stored.read_next(cell);) {
      if (!cell.path.empty() || cell.liveness.timestamp < min_timestamp) continue;
      if (overlaps_column(cell.column_id)) paths_.emplace(cell.column_id, Bytes());
    }
  }

  bool overlaps_column(ColumnId id) const {
    const auto path = paths_.lower_bound({id, {}});
    return path != paths_.end() && path->first == id;
  }
  bool contains_cell(const Cell& cell) const {
    return paths_.contains({cell.column_id, {}}) || paths_.contains({cell.column_id, cell.path});
  }

 private:
  std::set<std::pair<ColumnId, Bytes>> paths_;  // An empty path stands for the whole column.
};

// Returns a partition in which `tombstone` deletes the cells, rows and ranges of `write`.
ByteBuffer narrow_tombstone(Tombstone tombstone, const PartitionView& write) {
  std::vector<Cell> static_cells;
  CellCursor cursor(write.header.static_cells);
  for (Cell cell; cursor.read_next(cell);) {
    static_cells.push_back({.column_id = cell.column_id,
                            .is_deleted = true,
                            .liveness = {tombstone.timestamp, tombstone.deletion_time},
                            .path = cell.path});
  }
  ByteBuffer output;
  append_header(output, write.header.tombstone ? tombstone : Tombstone(), static_cells);
  if (write.header.tombstone) return output;
  EntryWriter writer(output);
  for (EntryCursor entry(write.entries); entry.is_valid(); entry.advance()) {
    const Tombstone range_tombstone = entry.get_range_tombstone() ? tombstone : Tombstone();
    if (entry.is_row()) {
      writer.append_row(entry.get_position(), {}, {}, tombstone, range_tombstone);
    } else {
      writer.append_marker(entry.get_position(), range_tombstone);
    }
  }
  writer.finish();
  return output;
}

// Gives a live item the least timestamp that keeps it above `max_overridden_timestamp`.
Liveness lower_timestamp(Liveness liveness, Timestamp max_overridden_timestamp, WallSeconds now) {
  if (liveness.is_live(now) && liveness.timestamp > max_overridden_timestamp) {
    liveness.timestamp = max_overridden_timestamp + 1;
  }
  return liveness;
}

// Selects everything but the stored partition tombstone.
class ItemSelector {
 public:
  ItemSelector(PartitionView write, TimestampRange timestamps, PartitionView stored,
               CopyTimes times)
      : write_(write),
        stored_(stored),
        min_timestamp_(timestamps.min),
        max_overridden_timestamp_(std::max(timestamps.max, stored.header.tombstone.timestamp)),
        times_(times) {}

  bool has_placeholder() const { return has_placeholder_; }

  Tombstone select_tombstone(Tombstone tombstone) const {
    return tombstone.timestamp >= min_timestamp_ ? renew_tombstone(tombstone, times_.now)
                                                 : Tombstone();
  }

  ByteBuffer select_items() {
    ByteBuffer output;
    append_header(output, {},
                  select_cells(CellCursor(write_.header.static_cells),
                               CellCursor(stored_.header.static_cells),
                               /*is_row_deleted=*/static_cast<bool>(write_.header.tombstone),
                               max_overridden_timestamp_));
    EntryWriter writer(output);
    EntryCursor written(write_.entries);
    for (EntryCursor entry(stored_.entries); entry.is_valid(); entry.advance()) {
      if (!entry.is_row()) {
        writer.append_marker(entry.get_position(), select_tombstone(entry.get_range_tombstone()));
        continue;
      }
      written.advance_past(get_row_prefix(entry.get_position()));
      append_row(entry, written, writer);
    }
    writer.finish();
    return output;
  }

 private:
  // `written` is the first entry of the write at or after the row of `entry`.
  void append_row(const EntryCursor& entry, const EntryCursor& written, EntryWriter& writer) {
    const Row row = entry.get_row();
    const bool is_written = written.is_valid() && written.get_position() == entry.get_position();
    const Row written_row = is_written ? written.get_row() : Row();
    const Tombstone row_tombstone = select_tombstone(row.tombstone);
    const Tombstone range_tombstone = select_tombstone(entry.get_range_tombstone());
    const bool is_row_deleted = write_.header.tombstone || written_row.tombstone ||
                                (written.is_valid() && written.get_range_tombstone()) ||
                                select_tombstone(stored_.header.tombstone) || row_tombstone ||
                                range_tombstone;
    const bool has_marker =
        (is_row_deleted || written_row.marker) && row.marker.timestamp >= min_timestamp_;
    const Timestamp row_timestamp =
        std::max({max_overridden_timestamp_, row_tombstone.timestamp, range_tombstone.timestamp});
    const Liveness marker = lower_timestamp(raise_expiry(row.marker, times_.min_expiry),
                                            row_timestamp, times_.min_expiry);
    writer.append_row(
        entry.get_position(), has_marker ? marker : Liveness(),
        select_cells(written_row.get_cells(), row.get_cells(), is_row_deleted, row_timestamp),
        row_tombstone, range_tombstone);
  }

  // A tombstone of the row would also delete another version of each cell that outlives it.
  // `row_timestamp` is the greatest of the write and of the row's tombstones.
  std::span<Cell> select_cells(CellCursor written, CellCursor stored, bool is_row_deleted,
                               Timestamp row_timestamp) {
    const CellScope scope(written, stored, min_timestamp_);
    cells_.clear();
    Timestamp column_timestamp = row_timestamp;
    for (Cell cell; stored.read_next(cell);) {
      if (cell.liveness.timestamp < min_timestamp_) continue;
      // A placeholder stands for all elements of its column.
      has_placeholder_ |=
          is_placeholder(cell) && (is_row_deleted || scope.overlaps_column(cell.column_id));
      if (!is_row_deleted && !scope.contains_cell(cell)) continue;
      renew_cell(cell, times_.now, times_.min_expiry);
      if (!cells_.empty() && cells_.back().column_id != cell.column_id) {
        column_timestamp = row_timestamp;
      }
      // A column tombstone or an assignment marker precedes the cells that it can cover.
      if (!cell.is_deleted) {
        cell.liveness = lower_timestamp(cell.liveness, column_timestamp, times_.min_expiry);
      } else if (cell.path.empty() || is_assignment_marker(cell)) {
        column_timestamp = std::max(column_timestamp, cell.liveness.timestamp);
      }
      cells_.push_back(cell);
    }
    return cells_;
  }

  const PartitionView write_;
  const PartitionView stored_;
  const Timestamp min_timestamp_;
  const Timestamp max_overridden_timestamp_;  // Of the write and the stored partition tombstone.
  const CopyTimes times_;
  std::vector<Cell> cells_;
  bool has_placeholder_ = false;
};

}  // namespace

ByteBuffer encode_written_ranges(Bytes write) {
  const PartitionView view = parse_partition(write);
  ByteBuffer ranges;
  if (view.header.tombstone) return ranges;
  std::string previous_end;
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    const Bytes start =
        entry.is_row() ? get_row_prefix(entry.get_position()) : entry.get_position();
    std::string end(start);
    if (entry.is_row()) end += kAfterSuffix;
    const PositionRange range{entry.get_range_tombstone() ? previous_end : start, end};
    if (!range.is_empty()) append_range(ranges, range);
    previous_end = std::move(end);
  }
  if (ranges.empty()) append_range(ranges, {kMinPosition, kMinPosition});
  return ranges;
}

Result<ByteBuffer> select_overriding_items(Bytes write, TimestampRange timestamps, Bytes stored,
                                           CopyTimes times) {
  ItemSelector selector(parse_partition(write), timestamps, parse_partition(stored), times);
  ByteBuffer items = selector.select_items();
  if (selector.has_placeholder()) {
    return make_error(ErrorCode::invalid_argument, "a written row is too large to be read");
  }
  return items;
}

ByteBuffer select_overriding_tombstone(Bytes write, Timestamp min_timestamp, Bytes stored,
                                       WallSeconds now) {
  const Tombstone tombstone = parse_partition(stored).header.tombstone;
  if (tombstone && tombstone.timestamp >= min_timestamp) {
    return narrow_tombstone(renew_tombstone(tombstone, now), parse_partition(write));
  }
  ByteBuffer empty_partition;
  append_header(empty_partition);
  return empty_partition;
}

ByteBuffer select_column_changes(Bytes write, Bytes items, const std::set<ColumnId>& column_ids) {
  const auto select_cells = [&](CellCursor written_cells, Tombstone tombstone,
                                CellCursor item_cells) {
    std::set<ColumnId> row_column_ids;
    for (Cell cell; item_cells.read_next(cell);) {
      if (column_ids.contains(cell.column_id)) row_column_ids.insert(cell.column_id);
    }
    std::vector<Cell> cells;
    for (Cell cell; written_cells.read_next(cell);) {
      if (row_column_ids.contains(cell.column_id)) cells.push_back(cell);
    }
    if (!tombstone) return cells;
    for (const ColumnId id : row_column_ids) {
      cells.push_back({.column_id = id,
                       .is_deleted = true,
                       .liveness = {tombstone.timestamp, tombstone.deletion_time}});
    }
    return cells;
  };
  const PartitionView write_view = parse_partition(write);
  const PartitionView item_view = parse_partition(items);
  std::vector<Cell> cells =
      select_cells(CellCursor(write_view.header.static_cells), write_view.header.tombstone,
                   CellCursor(item_view.header.static_cells));
  ByteBuffer output;
  append_header(output, {}, cells);
  EntryWriter writer(output);
  EntryCursor written(write_view.entries);
  for (EntryCursor entry(item_view.entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row()) continue;
    written.advance_past(get_row_prefix(entry.get_position()));
    const bool is_written = written.is_valid() && written.get_position() == entry.get_position();
    const Row written_row = is_written ? written.get_row() : Row();
    const Tombstone tombstone =
        std::max({write_view.header.tombstone, written_row.tombstone,
                  written.is_valid() ? written.get_range_tombstone() : Tombstone()});
    cells = select_cells(written_row.get_cells(), tombstone, entry.get_row().get_cells());
    writer.append_row(entry.get_position(), {}, cells);
  }
  writer.finish();
  return output;
}

ByteBuffer select_items_in_range(Bytes partition, TimestampRange timestamps) {
  const auto is_selected = [&](Timestamp timestamp) {
    return timestamp >= timestamps.min && timestamp <= timestamps.max;
  };
  return transform_partition(
      parse_partition(partition),
      {[&](Cell& cell) { return is_selected(cell.liveness.timestamp); },
       [&](Tombstone tombstone) {
         return is_selected(tombstone.timestamp) ? tombstone : Tombstone();
       },
       [&](Liveness marker) { return is_selected(marker.timestamp) ? marker : Liveness(); }});
}

}  // namespace widecore
