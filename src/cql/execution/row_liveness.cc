#include "cql/execution/row_liveness.h"

#include <optional>

#include "model/partition_format.h"

namespace widecore::cql {
namespace {

// `row` must be live to a replica.
bool is_residual_row(const RowLayout& layout, const Row& row, WallSeconds now) {
  if (row.marker.is_live(now)) return false;
  CellCursor cursor = row.get_cells();
  for (Cell cell; cursor.read_next(cell);) {
    if (cell.is_live(now) && !layout.get_cell_target(cell.column_id).is_dropped) return false;
  }
  return true;
}

}  // namespace

RowCounts count_rows(const RowLayout& layout, const Slice& slice, const ReadResult& result,
                     WallSeconds now) {
  const PartitionView partition = parse_partition(result.partition);
  const Row static_row{.cells = partition.header.static_cells};
  RowCounts counts{.has_residual_static_row =
                       static_row.is_live(now) && is_residual_row(layout, static_row, now)};
  std::optional<Bytes> last_group;
  for (EntryCursor entry(partition.entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row() || !entry.get_row().is_live(now)) continue;
    const Bytes group = get_prefix(entry.get_position(), slice.group_component_count);
    if (is_residual_row(layout, entry.get_row(), now)) {
      ++counts.residual_count;
    } else if (slice.group_component_count == 0 || std::exchange(last_group, group) != group) {
      ++counts.live_count;
    }
  }
  return counts;
}

bool is_cut_by_residual_rows(const RowLayout& layout, const Slice& slice, const ReadResult& result,
                             WallSeconds now) {
  if (!layout.may_have_residual_rows) [[likely]]
    return false;
  if (slice.group_component_count != 0) {
    return count_rows(layout, slice, result, now).residual_count != 0;
  }
  return result.has_more && result.live_row_count >= slice.row_limit &&
         count_rows(layout, slice, result, now).live_count < slice.row_limit;
}

}  // namespace widecore::cql
