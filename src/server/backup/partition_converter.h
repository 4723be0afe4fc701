#pragma once

#include <map>

#include "model/partition_format.h"
#include "model/schema.h"

namespace widecore::server {

// Rewrites the partitions of a snapshot's table for a table of this cluster, whose columns may have
// other ids.
class PartitionConverter {
 public:
  // Matches columns by name. If `is_same_table`, it omits the columns that have been dropped, and
  // with `skips_missing_columns`, any other that `target` lacks.
  // Errors: invalid_argument: the primary keys differ, or `target` lacks a column of `source`.
  static Result<PartitionConverter> create(const TableSchema& source, const TableSchema& target,
                                           bool is_same_table, bool skips_missing_columns);

  const std::vector<std::string>& get_skipped_columns() const { return skipped_columns_; }

  // `partition` must be valid. Deletions and past expiries get the deletion time `now`: otherwise
  // one could be purged before the data that it covers arrives from another node's snapshot.
  ByteBuffer convert_partition(Bytes partition, WallSeconds now) const;

 private:
  std::map<ColumnId, ColumnId> target_ids_;  // By source id. Dropped columns are absent.
  std::vector<std::string> skipped_columns_;
};

}  // namespace widecore::server
