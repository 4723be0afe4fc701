#pragma once

#include <span>

#include "model/cell.h"

// The last-write-wins rules for cells and row markers.
namespace widecore {

// Tells whether `left` wins over `right`: higher timestamp, expiring over non-expiring, later
// expiry, smaller TTL.
bool is_newer(const Liveness& left, const Liveness& right);

// Sorts `cells`, keeps the winner of each (column_id, path), and removes what `covering_tombstone`
// or a collection tombstone covers, and the shards that a counter's base replaces. Returns the
// remaining cells, a prefix of `cells`.
std::span<Cell> reconcile_cells(std::span<Cell> cells, Tombstone covering_tombstone);

}  // namespace widecore
