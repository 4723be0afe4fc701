#pragma once

#include <limits>
#include <vector>

#include "model/partition_format.h"

// A read result that would not fit an internode message has a *placeholder* instead of the cells of
// its largest columns. A placeholder merges like a cell, so tombstones from other replicas apply to
// it. It is never stored.
namespace widecore {

// In place of the TTL of a placeholder.
inline constexpr uint32_t kPlaceholderTtl = Liveness::kValueDropped - 1;
// With the other partitions of its page, a result of this size fits an internode message.
inline constexpr size_t kMaxResultBytes = 127_MiB;

inline bool is_placeholder(const Cell& cell) {
  return cell.liveness.ttl_seconds == kPlaceholderTtl;
}

// Returns `partition` with placeholders for as many of its largest columns, of any row, as it takes
// to reach about `max_size` bytes. Each row stays live or dead at `now`.
ByteBuffer omit_largest_columns(Bytes partition, size_t max_size, WallSeconds now);

bool has_placeholders(Bytes partition);
// Returns the part of `partition` that may be written to a replica.
ByteBuffer remove_placeholders(ByteBuffer partition);

// A column with a placeholder, in the merge of the results of one or more replicas.
struct OmittedColumn {
  enum class State : uint8_t {
    is_null,
    has_value,
    // One replica has omitted live cells that another may have deleted, or the reverse.
    is_unknown,
  };
  ColumnId column_id = 0;
  State state = State::is_unknown;
};

// `cells` are those of one row, or the static cells.
std::vector<OmittedColumn> list_omitted_columns(CellCursor cells, WallSeconds now);

}  // namespace widecore
