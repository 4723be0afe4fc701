#include "model/cell_merge.h"

#include <algorithm>
#include <tuple>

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

}  // namespace

bool is_newer(const Liveness& left, const Liveness& right) {
  return get_rank(left, false) > get_rank(right, false);
}

std::span<Cell> reconcile_cells(std::span<Cell> cells, Tombstone covering_tombstone) {
  if (!std::ranges::is_sorted(cells, precedes)) std::ranges::sort(cells, precedes);
  size_t kept_count = 0;
  Cell previous;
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
    cells[kept_count++] = cell;
  }
  return cells.first(kept_count);
}

}  // namespace widecore
