#include "model/partition_cleanup.h"

#include "model/merge.h"
#include "model/partition_transform.h"

namespace widecore {
namespace {

bool is_value_droppable(const Liveness& liveness, const CleanupRule& rule) {
  return liveness.expiry != 0 && liveness.expiry < rule.get_value_horizon() &&
         liveness.ttl_seconds != Liveness::kValueDropped;
}

bool has_cell_to_clean(CellCursor cursor, const CleanupRule& rule) {
  for (Cell cell; cursor.read_next(cell);) {
    if (rule.is_dropped_column(cell.column_id)) return true;
    if (!cell.is_deleted && is_value_droppable(cell.liveness, rule)) return true;
  }
  return false;
}

}  // namespace

bool needs_cleanup(const PartitionView& partition, const CleanupRule& rule) {
  if (rule.get_value_horizon() == 0 && !rule.dropped_columns) return false;
  if (has_cell_to_clean(CellCursor(partition.header.static_cells), rule)) return true;
  for (EntryCursor entry(partition.entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row()) continue;
    const Row row = entry.get_row();
    if (is_value_droppable(row.marker, rule) || has_cell_to_clean(row.get_cells(), rule)) {
      return true;
    }
  }
  return false;
}

ByteBuffer clean_partition(const PartitionView& partition, const CleanupRule& rule) {
  const auto clean_cell = [&](Cell& cell) {
    if (!cell.is_deleted && is_value_droppable(cell.liveness, rule)) {
      cell.liveness.ttl_seconds = Liveness::kValueDropped;
      cell.value = {};
    }
    return !rule.is_dropped_column(cell.column_id);
  };
  // The row must be dead with its cells, also for a coordinator whose clock is slow.
  const auto clean_marker = [&](Liveness marker) {
    if (is_value_droppable(marker, rule)) marker.ttl_seconds = Liveness::kValueDropped;
    return marker;
  };
  const auto keep_tombstone = [](Tombstone tombstone) { return tombstone; };
  return transform_partition(partition, {clean_cell, keep_tombstone, clean_marker});
}

ByteBuffer normalize_partition(Bytes partition, WallSeconds purge_before, const CleanupRule& rule) {
  ByteBuffer purged;
  merge_partitions({&partition, 1}, purged, {purge_before, rule.timestamp_floor});
  const PartitionView view = parse_partition(purged);
  if (needs_cleanup(view, rule)) return clean_partition(view, rule);
  return purged;
}

}  // namespace widecore
