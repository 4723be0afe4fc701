#pragma once

#include "replication/coordinator_context.h"

// Coordination of single-partition requests on the owning core of a replica. The contracts are
// those of Coordinator.
namespace widecore::replication {

Task<Result<>> coordinate_write(CoordinatorContext& context, const ReplicaMap& replica_map,
                                Mutation mutation, RequestOptions options);

Task<Result<ReadResult>> coordinate_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                                         const ReadCommand& command, RequestOptions options);

// Implements Coordinator::store_repaired_mutation().
Task<Result<>> coordinate_repaired_mutation(CoordinatorContext& context, Mutation mutation,
                                            MutationStamp stamp);

// Counts a read towards its key's rate. Then rejects it, lets it share the execution of an
// identical read, or passes it to `read`. Any core may call it.
Task<Result<ReadResult>> admit_read(ReadCoalescer::ReadFunction read, CoordinatorContext& context,
                                    const ReplicaMap& replica_map, const ReadCommand& command,
                                    RequestOptions options);

}  // namespace widecore::replication
