#pragma once

#include <map>

#include "model/partition_format.h"
#include "model/schema.h"

namespace widecore::server {

// Rewrites the partitions of a snapshot's table for the table of that name in this cluster, whose
// columns may have other ids.
class PartitionConverter {
 public:
  // Errors: invalid_argument: the primary keys differ, or `target` lacks a column of `source`.
  static Result<PartitionConverter> create(const TableSchema& source, const TableSchema& target);

  // `partition` must be valid. Deletions and past expiries get the deletion time `now`: otherwise
  // one could be purged before the data that it covers arrives from another node's snapshot.
  ByteBuffer convert_partition(Bytes partition, WallSeconds now) const;

 private:
  std::vector<Cell> convert_cells(CellCursor cursor, WallSeconds now) const;

  std::map<ColumnId, ColumnId> target_ids_;  // By source id. Dropped columns are absent.
};

}  // namespace widecore::server
