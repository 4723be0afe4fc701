#pragma once

#include <absl/functional/function_ref.h>

#include "replication/coordinator_context.h"

namespace widecore::replication {

// Reads one partition, on its owning core, with the scan's keyspace and request options.
using PartitionReadFunction = absl::FunctionRef<Task<Result<ReadResult>>(const ReadCommand&)>;

// Implements Coordinator::scan(). It reads the ring ranges in order, each from the required number
// of replicas. A partition on which they disagree is read again with `read_partition`, which
// reconciles and repairs it.
Task<Result<ScanResult>> coordinate_scan(CoordinatorContext& context, const ReplicaMap& replica_map,
                                         const ScanCommand& command, RequestOptions options,
                                         PartitionReadFunction read_partition);

}  // namespace widecore::replication
