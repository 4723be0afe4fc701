#pragma once

#include "replication/coordinator_context.h"

// Coordination of single-partition reads on the owning core of a replica. The contracts are
// those of Coordinator.
namespace widecore::replication {

Task<Result<ReadResult>> coordinate_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                                         const ReadCommand& command, RequestOptions options);

// Counts a read towards its key's rate. Then rejects it, lets it share the execution of an
// identical read, or passes it to `read`. Any core may call it.
Task<Result<ReadResult>> admit_read(ReadCoalescer::ReadFunction read, CoordinatorContext& context,
                                    const ReplicaMap& replica_map, const ReadCommand& command,
                                    RequestOptions options);

}  // namespace widecore::replication
