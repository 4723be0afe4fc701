#pragma once

#include "replication/coordinator_context.h"

// Coordination of single-partition writes on the owning core of a replica. The contracts are those
// of Coordinator.
namespace widecore::replication {

Result<> validate_write(const CoordinatorContext& context, const Mutation& mutation);

Task<Result<>> coordinate_write(CoordinatorContext& context, const ReplicaMap& replica_map,
                                Mutation mutation, RequestOptions options);

// Implements Coordinator::store_repaired_mutation().
Task<Result<>> coordinate_repaired_mutation(CoordinatorContext& context, Mutation mutation,
                                            MutationStamp stamp);

}  // namespace widecore::replication
