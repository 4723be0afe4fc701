#include "convergence/repair/row_parts.h"

#include <vector>

#include "model/merge.h"

namespace widecore::convergence {
namespace {

constexpr Bytes kStaticPosition("\x00", 1);

using CellKey = std::pair<ColumnId, Bytes>;

struct CellBoundary {
  Bytes position;
  CellKey key;
};

std::optional<CellBoundary> parse_cell_boundary(Bytes boundary) {
  Bytes rest = boundary;
  while (const size_t size = get_component_size(rest)) rest.remove_prefix(size);
  if (rest.size() <= sizeof(ColumnId)) return std::nullopt;
  rest.remove_prefix(1);
  return CellBoundary{boundary.substr(0, boundary.size() - rest.size()),
                      {load_big_endian<ColumnId>(rest.data()), rest.substr(sizeof(ColumnId))}};
}

std::string make_cell_boundary(Bytes position, const Cell& cell) {
  ByteBuffer boundary(position);
  append_big_endian(boundary, cell.column_id);
  boundary.append(cell.path);
  return std::string(boundary.view());
}

std::string make_boundary_after_row(Bytes position) {
  return std::string(get_row_prefix(position)) + kAfterSuffix;
}

class CellSelector {
 public:
  CellSelector(PositionRange bounds, size_t max_row_size)
      : start_(parse_cell_boundary(bounds.start)),
        end_(parse_cell_boundary(bounds.end)),
        max_row_size_(max_row_size) {}

  bool has_cell_boundary() const { return start_ || end_; }
  bool starts_in_row(Bytes position) const { return start_ && start_->position == position; }
  std::optional<std::string>& get_cut() { return cut_; }

  // The result is valid until the next call.
  std::span<Cell> select_cells(Bytes position, CellCursor cursor) {
    const bool has_start = starts_in_row(position);
    const bool has_end = end_ && end_->position == position;
    cells_.clear();
    size_t size = 0;
    size_t remaining_size = cursor.get_remaining_size();
    for (Cell cell; cursor.read_next(cell); remaining_size = cursor.get_remaining_size()) {
      const CellKey key(cell.column_id, cell.path);
      if (has_end && key >= end_->key) break;
      if (has_start && key < start_->key) {
        // A part has the tombstone of its first column, so that it is valid by itself.
        if (cell.is_deleted && key == CellKey(start_->key.first, {})) cells_.push_back(cell);
        continue;
      }
      if (size >= max_row_size_) {
        cut_ = make_cell_boundary(position, cell);
        break;
      }
      size += remaining_size - cursor.get_remaining_size();
      cells_.push_back(cell);
    }
    return cells_;
  }

 private:
  const std::optional<CellBoundary> start_;
  const std::optional<CellBoundary> end_;
  const size_t max_row_size_;
  std::vector<Cell> cells_;
  std::optional<std::string> cut_;
};

}  // namespace

std::pair<std::string, std::string> widen_to_rows(PositionRange bounds) {
  std::pair<std::string, std::string> range(bounds.start, bounds.end);
  if (const auto start = parse_cell_boundary(bounds.start)) {
    range.first = get_row_prefix(start->position);
  }
  if (const auto end = parse_cell_boundary(bounds.end)) {
    range.second = end->position == kStaticPosition ? std::string(kMinPosition)
                                                    : make_boundary_after_row(end->position);
  }
  return range;
}

std::optional<std::string> clip_to_cell_bounds(ByteBuffer& partition, PositionRange bounds,
                                               size_t max_row_size) {
  CellSelector selector(bounds, max_row_size);
  if (partition.size() <= max_row_size && !selector.has_cell_boundary()) return std::nullopt;
  const ByteBuffer source = std::exchange(partition, {});
  PartitionView view = parse_partition(source);
  if (bounds.start == kMinPosition || selector.starts_in_row(kStaticPosition)) {
    append_header(partition, view.header.tombstone,
                  selector.select_cells(kStaticPosition, CellCursor(view.header.static_cells)));
    if (selector.get_cut()) return std::move(selector.get_cut());
  } else {
    // The earlier parts of the partition had them.
    if (view.header.static_cells.size() > max_row_size) view.header.static_cells = {};
    append_header(partition, view.header);
  }
  EntryWriter writer(partition);
  for (EntryCursor entry(view.entries); entry.is_valid() && !selector.get_cut(); entry.advance()) {
    const Bytes position = entry.get_position();
    const Tombstone range_tombstone = entry.get_range_tombstone();
    if (!entry.is_row()) {
      writer.append_marker(position, range_tombstone);
      continue;
    }
    const Row row = entry.get_row();
    writer.append_row(position, row.marker, selector.select_cells(position, row.get_cells()),
                      row.tombstone, range_tombstone);
    if (selector.get_cut() && range_tombstone) {
      writer.append_marker(make_boundary_after_row(position), range_tombstone);
    }
  }
  writer.finish();
  return std::move(selector.get_cut());
}

void remove_earlier_static_cells(ByteBuffer& partition, Bytes start) {
  const PartitionView view = parse_partition(partition);
  if (start == kMinPosition || view.header.static_cells.empty()) return;
  const std::optional<CellBoundary> boundary = parse_cell_boundary(start);
  if (boundary && boundary->position == kStaticPosition) return;
  ByteBuffer remainder;
  append_header(remainder, view.header.tombstone, {});
  remainder.append(view.entries);
  partition = std::move(remainder);
}

}  // namespace widecore::convergence
