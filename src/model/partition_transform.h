#pragma once

#include <absl/functional/function_ref.h>

#include "model/partition_format.h"

namespace widecore {

struct PartitionTransform {
  // It may change the cell, and returns false to omit it.
  absl::FunctionRef<bool(Cell&)> transform_cell;
  absl::FunctionRef<Tombstone(Tombstone)> transform_tombstone;
  absl::FunctionRef<Liveness(Liveness)> transform_marker;
};

// Returns the canonical encoding of `partition`, which must be valid, after `transform`.
ByteBuffer transform_partition(const PartitionView& partition, const PartitionTransform& transform);

// The next two prepare a stored item for a new write, which must not be purgeable before all of its
// replicas have it.
inline Tombstone renew_tombstone(Tombstone tombstone, WallSeconds now) {
  return tombstone ? Tombstone{tombstone.timestamp, now} : tombstone;
}

// The result is dead by every clock, and outranks no version that is live at `min_expiry`.
inline Liveness raise_expiry(Liveness liveness, WallSeconds min_expiry) {
  if (liveness.expiry == 0 || liveness.expiry >= min_expiry) return liveness;
  return {liveness.timestamp, min_expiry, Liveness::kValueDropped};
}

// Applies one of them to `cell`.
inline void renew_cell(Cell& cell, WallSeconds now, WallSeconds min_expiry) {
  cell.liveness = cell.is_deleted ? Liveness{cell.liveness.timestamp, now}
                                  : raise_expiry(cell.liveness, min_expiry);
  if (cell.liveness.ttl_seconds == Liveness::kValueDropped) cell.value = {};
}

}  // namespace widecore
