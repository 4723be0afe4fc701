#include "support/reference_partition.h"

#include <algorithm>
#include <ostream>
#include <set>

#include "model/merge.h"

namespace widecore::storage {
namespace {

using Kind = Change::Kind;

constexpr ColumnId kCollectionColumn = 3;

std::string format_cell(ColumnId column_id, Bytes path, Bytes value, const Liveness& liveness) {
  return fmt::format("{}[{}]@{}/{}={}", column_id, path, liveness.timestamp, liveness.expiry,
                     value);
}

bool is_unexpired(const Change& change, WallSeconds now) {
  return change.liveness.expiry == 0 || now < change.liveness.expiry;
}

// Returns whether the row is live.
bool evaluate_row(const std::vector<Change>& changes, Timestamp deleted_until, WallSeconds now,
                  std::vector<std::string>& cells) {
  const Change* marker = nullptr;
  std::map<std::pair<ColumnId, Bytes>, const Change*> newest_cells;
  std::map<ColumnId, Timestamp> column_deletions;
  for (const Change& change : changes) {
    const Timestamp timestamp = change.liveness.timestamp;
    if (change.kind == Kind::row_deletion) {
      deleted_until = std::max(deleted_until, timestamp);
      continue;
    }
    const Change*& newest =
        change.kind == Kind::row_marker ? marker : newest_cells[{change.column_id, change.path}];
    if (newest == nullptr || newest->liveness.timestamp < timestamp) newest = &change;
    if (change.is_deleted && change.path.empty()) {
      column_deletions[change.column_id] = std::max(column_deletions[change.column_id], timestamp);
    }
  }
  for (const auto& [identity, cell] : newest_cells) {
    if (cell->is_deleted || !is_unexpired(*cell, now)) continue;
    if (cell->liveness.timestamp > std::max(deleted_until, column_deletions[cell->column_id])) {
      cells.push_back(format_cell(cell->column_id, cell->path, cell->value, cell->liveness));
    }
  }
  return !cells.empty() ||
         (marker && marker->liveness.timestamp > deleted_until && is_unexpired(*marker, now));
}

bool is_in_ranges(Bytes position, Bytes ranges) {
  for (ByteReader reader(ranges); !reader.is_at_end();) {
    const PositionRange range = read_range(reader);
    if (range.start < position && position < range.end) return true;
  }
  return ranges.empty();
}

ByteBuffer encode_change(const Change& change) {
  const Tombstone tombstone{change.liveness.timestamp, 1};
  Cell cell{change.column_id, change.is_deleted, change.liveness, change.path, change.value};
  ByteBuffer output;
  if (change.kind == Kind::partition_deletion) {
    append_header(output, {.tombstone = tombstone});
    return output;
  }
  if (change.kind == Kind::cell && change.position.empty()) {
    append_header(output, {}, {&cell, 1});
    return output;
  }
  append_header(output);
  EntryWriter writer(output);
  if (change.kind == Kind::range_deletion) {
    writer.append_range_tombstone({change.position, change.end_position}, tombstone);
  } else {
    writer.append_row(change.position,
                      change.kind == Kind::row_marker ? change.liveness : Liveness(),
                      {&cell, change.kind == Kind::cell ? size_t{1} : 0},
                      change.kind == Kind::row_deletion ? tombstone : Tombstone());
  }
  writer.finish();
  return output;
}

std::vector<std::string> format_live_cells(CellCursor cursor, WallSeconds now) {
  std::vector<std::string> cells;
  for (Cell cell; cursor.read_next(cell);) {
    if (!cell.is_live(now)) continue;
    cells.push_back(format_cell(cell.column_id, cell.path, cell.value, cell.liveness));
  }
  return cells;
}

}  // namespace

std::ostream& operator<<(std::ostream& stream, const LiveRow& row) {
  stream << format_hex(row.position);
  for (const std::string& cell : row.cells) stream << ' ' << cell.substr(0, 32);
  return stream;
}

void ReferencePartition::apply_changes(const std::vector<Change>& changes) {
  for (const Change& change : changes) {
    const bool is_wide =
        change.kind == Kind::range_deletion || change.kind == Kind::partition_deletion;
    (is_wide ? wide_deletions_ : changes_by_position_[change.position]).push_back(change);
  }
}

LiveData ReferencePartition::select_live_data(const Slice& slice, WallSeconds now) const {
  const bool is_grouped = slice.group_component_count != 0 && !slice.is_reversed;
  LiveData data;
  for (const auto& [position, changes] : changes_by_position_) {
    if (!position.empty() && !is_in_ranges(position, slice.ranges)) continue;
    if (is_grouped && !data.rows.empty() &&
        position.starts_with(get_prefix(data.rows.back().position, slice.group_component_count))) {
      continue;
    }
    Timestamp deleted_until = 0;
    for (const Change& deletion : wide_deletions_) {
      if (deletion.kind == Kind::partition_deletion ||
          (deletion.position < position && position < deletion.end_position)) {
        deleted_until = std::max(deleted_until, deletion.liveness.timestamp);
      }
    }
    LiveRow row{position};
    if (!evaluate_row(changes, deleted_until, now, row.cells)) continue;
    if (position.empty()) {
      data.static_cells = std::move(row.cells);
    } else {
      data.rows.push_back(std::move(row));
    }
  }
  if (data.rows.size() > slice.row_limit) {
    if (slice.is_reversed) data.rows.erase(data.rows.begin(), data.rows.end() - slice.row_limit);
    data.rows.resize(slice.row_limit);
  }
  return data;
}

ByteBuffer encode_changes(const std::vector<Change>& changes) {
  std::vector<ByteBuffer> encodings;
  encodings.reserve(changes.size());
  for (const Change& change : changes) encodings.push_back(encode_change(change));
  ByteBuffer output;
  merge_partitions(std::vector<Bytes>(encodings.begin(), encodings.end()), output);
  return output;
}

LiveData decode_live_data(Bytes partition, WallSeconds now) {
  const PartitionView view = parse_partition(partition);
  LiveData data{.static_cells = format_live_cells(CellCursor(view.header.static_cells), now)};
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row() || !entry.get_row().is_live(now)) continue;
    data.rows.push_back(
        {std::string(entry.get_position()), format_live_cells(entry.get_row().get_cells(), now)});
  }
  return data;
}

std::string make_group_prefix(uint8_t group) {
  ByteBuffer prefix;
  append_variable_component(prefix, fmt::format("group{:03}", group), false);
  return std::string(prefix.view());
}

std::string make_row_position(uint8_t group, uint16_t index) {
  ByteBuffer position(make_group_prefix(group));
  ByteBuffer component;
  append_big_endian(component, index);
  append_fixed_component(position, component, true);
  position.push_back(kRowSuffix);
  return std::string(position.view());
}

std::string WorkloadGenerator::draw_boundary(uint8_t group_count, uint16_t group_size) {
  if (random_.draw_bool(0.1)) return std::string(random_.draw_bool(0.5) ? "" : kMaxPosition);
  const uint8_t group = random_.draw_below(group_count);
  std::string boundary = make_group_prefix(group);
  if (random_.draw_bool(0.6)) {
    boundary = get_row_prefix(make_row_position(group, random_.draw_below(group_size)));
  }
  if (random_.draw_bool(0.5)) boundary.push_back(kAfterSuffix);
  return boundary;
}

Change WorkloadGenerator::draw_change(uint8_t group_count, uint16_t group_size) {
  Change change;
  // Timestamps are distinct and tend to rise, but many arrive out of order.
  const int64_t age = random_.draw_below(random_.draw_bool(0.5) ? ++change_count_ : 1);
  ++change_count_;
  change.liveness.timestamp = ((change_count_ - age) << 24) + change_count_;
  change.position =
      make_row_position(random_.draw_below(group_count), random_.draw_below(group_size));
  const double selector = random_.draw_fraction();
  if (selector < 0.0005) {
    change.kind = Kind::partition_deletion;
  } else if (selector < 0.008) {
    change.kind = Kind::range_deletion;
    change.position = draw_boundary(group_count, group_size);
    change.end_position = draw_boundary(group_count, group_size);
    if (change.position > change.end_position) change.position.swap(change.end_position);
  } else if (selector < 0.05) {
    change.kind = Kind::row_deletion;
  } else if (selector < 0.12) {
    change.kind = Kind::row_marker;
  } else if (selector < 0.14) {
    change.position.clear();
  }
  if (random_.draw_bool(0.2)) {
    change.liveness.expiry = random_.draw_between(1, kMaxNow);
    change.liveness.ttl_seconds = change.liveness.expiry;
  }
  if (change.kind != Kind::cell) return change;

  change.column_id = random_.draw_between(1, kCollectionColumn);
  change.is_deleted = random_.draw_bool(0.1);
  if (change.column_id == kCollectionColumn && (!change.is_deleted || random_.draw_bool(0.5))) {
    change.path = std::to_string(random_.draw_below(4));
  }
  if (change.is_deleted) {
    change.liveness = {change.liveness.timestamp, 1};
  } else {
    change.value = std::to_string(change_count_);
    change.value.resize(random_.draw_below(random_.draw_bool(0.005) ? 10'000 : 200), '.');
  }
  return change;
}

std::vector<Change> WorkloadGenerator::draw_changes(uint8_t group_count, uint16_t group_size) {
  std::vector<Change> changes(random_.draw_bool(0.9) ? 1 : random_.draw_between(2, 40));
  for (Change& change : changes) change = draw_change(group_count, group_size);
  return changes;
}

Slice WorkloadGenerator::draw_slice(uint8_t group_count, uint16_t group_size, ByteBuffer& ranges) {
  ranges.clear();
  std::set<std::string> boundaries;
  for (size_t count = random_.draw_below(3) * 2; count != 0; --count) {
    boundaries.insert(draw_boundary(group_count, group_size));
  }
  const std::vector<Bytes> sorted(boundaries.begin(), boundaries.end());
  for (size_t index = 0; index + 1 < sorted.size(); index += 2) {
    append_range(ranges, {sorted[index], sorted[index + 1]});
  }
  if (ranges.empty() && random_.draw_bool(0.05)) append_range(ranges, {"", ""});
  Slice slice{.ranges = ranges, .is_reversed = random_.draw_bool(0.25)};
  if (random_.draw_bool(0.5)) slice.row_limit = random_.draw_between(1, 40);
  if (random_.draw_bool(0.4)) slice.group_component_count = random_.draw_between(1, 2);
  return slice;
}

}  // namespace widecore::storage
