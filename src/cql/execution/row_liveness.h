#pragma once

#include "cql/plan/row_layout.h"
#include "model/read_command.h"

// A replica knows no schema, so any live cell makes a row live to it. To a query, the cells of
// dropped columns and exact keys do not. A *residual row* has only those: it uses up a replica's
// row limit and ends its group, but gives no result row.
namespace widecore::cql {

struct RowCounts {
  uint32_t live_count = 0;  // Of rows, or of groups if the slice has them.
  uint32_t residual_count = 0;
  bool has_residual_static_row = false;
};

// Counts as the query does. `result` answers `slice` or a wider form of it.
RowCounts count_rows(const RowLayout& layout, const Slice& slice, const ReadResult& result,
                     WallSeconds now);

// Whether residual rows have made the replicas omit rows that `slice` asks for.
bool is_cut_by_residual_rows(const RowLayout& layout, const Slice& slice, const ReadResult& result,
                             WallSeconds now);

}  // namespace widecore::cql
