#pragma once

#include <optional>
#include <string>

#include "model/partition_format.h"

// Repair and snapshots copy a very large row, or very large static cells, in parts. A *cell
// boundary* is a row's position, or 0x00 for the static cells, followed by the big-endian column id
// and the path of the first cell after it. It orders between that position and the next boundary.
namespace widecore::convergence {

// Returns `bounds`, widened so that no cell boundary remains. The result may be empty.
std::pair<std::string, std::string> widen_to_rows(PositionRange bounds);

// Removes the cells outside `bounds` from `partition`, which was read with widen_to_rows(). If a
// row, or the header, still has more than about `max_row_size` bytes, it also removes the rest of
// it and all later entries, and returns the cell boundary at which that starts.
std::optional<std::string> clip_to_cell_bounds(ByteBuffer& partition, PositionRange bounds,
                                               size_t max_row_size);

// Removes the static cells from `partition` if they precede `start`, and so belong to an earlier
// part. The partition tombstone stays.
void remove_earlier_static_cells(ByteBuffer& partition, Bytes start);

}  // namespace widecore::convergence
