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

}  // namespace widecore
