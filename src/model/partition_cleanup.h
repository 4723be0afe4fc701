#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "model/partition_format.h"

// Removes the parts of a partition that no read can return, and that hide nothing. Unlike a purge,
// this is safe whatever other versions of the partition hold.
namespace widecore {

struct CleanupRule {
  // Every replica has all tombstones and expired cells from before this time, which is in the past
  // by the clocks of all of them. Such a cell loses its value, and keeps its timestamp and expiry.
  WallSeconds replicated_horizon = 0;
  // Ascending. Null if there are none.
  std::shared_ptr<const std::vector<ColumnId>> dropped_columns;
  // It limits a purge that is combined with the cleanup: see PurgeBound::timestamp_floor.
  Timestamp timestamp_floor = std::numeric_limits<Timestamp>::max();
  // The cells that expired before this time lose their values too. It is in the past by the clocks
  // of all replicas, but some of them may lack these cells.
  WallSeconds expiry_horizon = 0;

  WallSeconds get_value_horizon() const { return std::max(replicated_horizon, expiry_horizon); }
  bool is_dropped_column(ColumnId id) const {
    return dropped_columns && std::ranges::binary_search(*dropped_columns, id);
  }
};

// Whether clean_partition() would change `partition`.
bool needs_cleanup(const PartitionView& partition, const CleanupRule& rule);
// Returns an encoded partition. If `partition.entries` is a block, so are the result's entries.
ByteBuffer clean_partition(const PartitionView& partition, const CleanupRule& rule);

// Returns what replicas must agree on, whichever of them has compacted `partition`: it is purged
// below `purge_before`, and cleaned.
ByteBuffer normalize_partition(Bytes partition, WallSeconds purge_before, const CleanupRule& rule);

}  // namespace widecore
