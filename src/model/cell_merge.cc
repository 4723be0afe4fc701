#include "model/cell_merge.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "model/counter_cells.h"
#include "model/list_assignment.h"

namespace widecore {
namespace {

auto get_rank(const Liveness& liveness, bool is_deleted) {
  return std::tuple(liveness.timestamp, is_deleted, liveness.expiry, ~liveness.ttl_seconds);
}

// Orders by key, and among equal keys puts the winner first.
bool precedes(const Cell& left, const Cell& right) {
  if (left.column_id != right.column_id) return left.column_id < right.column_id;
  if (left.path != right.path) return left.path < right.path;
  return std::pair(get_rank(left.liveness, left.is_deleted), left.value) >
         std::pair(get_rank(right.liveness, right.is_deleted), right.value);
}

// The cells of a merged row are a few ascending runs, one for each version.
void sort_cells(std::span<Cell> cells) {
  constexpr size_t kMinMergedCellCount = 64;
  if (std::ranges::is_sorted(cells, precedes)) return;
  if (cells.size() < kMinMergedCellCount) return void(std::ranges::sort(cells, precedes));
  const size_t middle = cells.size() / 2;
  sort_cells(cells.first(middle));
  sort_cells(cells.subspan(middle));
  std::vector<Cell> merged(cells.size());
  std::ranges::merge(cells.first(middle), cells.subspan(middle), merged.begin(), precedes);
  std::ranges::copy(merged, cells.begin());
}

bool is_losing_assignment(const Cell& cell, const Cell& marker) {
  return cell.column_id == marker.column_id &&
         cell.liveness.timestamp <= marker.liveness.timestamp &&
         get_assignment_id(cell.path) > marker.path;
}

}  // namespace

bool is_newer(const Liveness& left, const Liveness& right) {
  return get_rank(left, false) > get_rank(right, false);
}

std::span<Cell> reconcile_cells(std::span<Cell> cells, Tombstone covering_tombstone) {
  sort_cells(cells);
  size_t kept_count = 0;
  Cell previous;
  const Cell* assignment_marker = nullptr;
  const Cell* counter_base = nullptr;
  Timestamp covered_timestamp = kMissingTimestamp;
  for (size_t index = 0; index < cells.size(); ++index) {
    const Cell cell = cells[index];
    if (index == 0 || cell.column_id != previous.column_id) {
      covered_timestamp = covering_tombstone.timestamp;
    } else if (cell.path == previous.path) {
      continue;
    }
    previous = cell;
    if (cell.liveness.timestamp <= covered_timestamp) continue;
    if (cell.is_deleted && cell.path.empty()) covered_timestamp = cell.liveness.timestamp;
    if (!cell.path.empty()) {
      if (assignment_marker != nullptr && is_losing_assignment(cell, *assignment_marker)) continue;
      if (counter_base != nullptr && is_replaced_by_base(cell, *counter_base)) continue;
      if (is_assignment_marker(cell)) assignment_marker = &cells[kept_count];
      if (is_counter_base(cell)) counter_base = &cells[kept_count];
    }
    cells[kept_count++] = cell;
  }
  return cells.first(kept_count);
}

}  // namespace widecore
