#pragma once

#include <limits>
#include <optional>

#include "model/merge.h"
#include "model/partition_format.h"

// Visits every timestamped item of encoded data: cells, row markers and tombstones.
namespace widecore::storage {

inline constexpr Timestamp kMaxTimestamp = std::numeric_limits<Timestamp>::max();

struct DataItem {
  // The estimated bytes that a partition or range tombstone deletes.
  static constexpr uint32_t kDeletedRangeSize = 4_KiB;
  static constexpr uint32_t kRowOverhead = 32;

  Timestamp timestamp = 0;
  // When the item expires or was deleted, or 0 if it is live for ever.
  WallSeconds purge_time = 0;
  // The estimated bytes that purging the item frees.
  uint32_t size = 0;
  // For a cell: its column, and the part of `size` that is its value.
  std::optional<ColumnId> column_id;
  uint32_t value_size = 0;
  bool is_tombstone = false;  // Includes a deleted cell.

  // Returns kMissingTimestamp if no client has written the item.
  Timestamp get_client_timestamp() const {
    return timestamp == kRetiredKeyTimestamp ? kMissingTimestamp : timestamp;
  }
};

template <typename Visitor>
void visit_tombstone_item(Tombstone tombstone, uint32_t size, Visitor& visit_item) {
  if (!tombstone) return;
  visit_item(DataItem{.timestamp = tombstone.timestamp,
                      .purge_time = std::max<WallSeconds>(tombstone.deletion_time, 1),
                      .size = size,
                      .is_tombstone = true});
}

template <typename Visitor>
void visit_cell_items(CellCursor cursor, Visitor& visit_item) {
  for (Cell cell; cursor.read_next(cell);) {
    const uint32_t size = DataItem::kRowOverhead + cell.path.size() + cell.value.size();
    visit_item(DataItem{cell.liveness.timestamp, cell.liveness.expiry, size, cell.column_id,
                        static_cast<uint32_t>(cell.value.size()), cell.is_deleted});
  }
}

template <typename Visitor>
void visit_items(const PartitionView& data, Visitor visit_item) {
  visit_tombstone_item(data.header.tombstone, DataItem::kDeletedRangeSize, visit_item);
  visit_cell_items(CellCursor(data.header.static_cells), visit_item);
  for (EntryCursor entry(data.entries); entry.is_valid(); entry.advance()) {
    // A marker ends each interval, so the rows inside it need not report its tombstone.
    if (!entry.is_row()) {
      visit_tombstone_item(entry.get_range_tombstone(), DataItem::kDeletedRangeSize, visit_item);
      continue;
    }
    const Row row = entry.get_row();
    visit_tombstone_item(row.tombstone, entry.get_bytes().size() + DataItem::kRowOverhead,
                         visit_item);
    if (row.marker) visit_item(DataItem{row.marker.timestamp, row.marker.expiry, 8});
    visit_cell_items(row.get_cells(), visit_item);
  }
}

inline Timestamp find_min_timestamp(Bytes partition) {
  Timestamp timestamp = kMaxTimestamp;
  visit_items(parse_partition(partition),
              [&](const DataItem& item) { timestamp = std::min(timestamp, item.timestamp); });
  return timestamp;
}

inline Timestamp find_max_timestamp(Bytes partition) {
  Timestamp timestamp = kMissingTimestamp;
  visit_items(parse_partition(partition),
              [&](const DataItem& item) { timestamp = std::max(timestamp, item.timestamp); });
  return timestamp;
}

// Returns the lowest timestamp of the row markers and of the cells that are not deleted.
inline Timestamp find_min_value_timestamp(Bytes partition) {
  Timestamp timestamp = kMaxTimestamp;
  visit_items(parse_partition(partition), [&](const DataItem& item) {
    if (!item.is_tombstone) timestamp = std::min(timestamp, item.timestamp);
  });
  return timestamp;
}

}  // namespace widecore::storage
