#pragma once

#include <map>

#include "model/partition_format.h"
#include "model/schema.h"

namespace widecore::backup {

// 142 years in microseconds. Data can pass through 2,047 restores before its order is lost.
inline constexpr Timestamp kCounterTimestampShift = Timestamp{1} << 52;

// Rewrites the partitions of a snapshot's table for a table of this cluster, whose columns may have
// other ids.
class PartitionConverter {
 public:
  // Matches columns by name. If `is_same_table`, it matches those that still exist by id, and omits
  // the dropped ones that have no match. With `skips_missing_columns`, it omits any without a
  // match. Errors: invalid_argument: the primary keys differ, or `target` lacks a column of
  // `source`. `schema` is that of this cluster.
  static Result<PartitionConverter> create(const Schema& schema, const TableSchema& source,
                                           const TableSchema& target, bool is_same_table,
                                           bool skips_missing_columns);

  const std::vector<std::string>& get_skipped_columns() const { return skipped_columns_; }
  bool is_column_restored(ColumnId source_id) const { return target_ids_.contains(source_id); }
  // Counters from another table id get timestamps below all of the target's, in unchanged order. So
  // no restored deletion removes an increment of the target, whose deletions remove them all.
  bool lowers_timestamps() const { return lowers_timestamps_; }

  // `partition` must be valid. Tombstones get the deletion time `now`. Expiry times are part of the
  // order of a cell's versions, and stay unless they precede `min_expiry`, a result of
  // PurgeService::suspend_purging().
  ByteBuffer convert_partition(Bytes partition, WallSeconds now, WallSeconds min_expiry) const;

 private:
  std::map<ColumnId, ColumnId> target_ids_;  // By source id. Dropped columns are absent.
  std::vector<std::string> skipped_columns_;
  bool lowers_timestamps_ = false;
};

}  // namespace widecore::backup
