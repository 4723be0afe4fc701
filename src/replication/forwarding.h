#pragma once

#include "replication/coordinator_context.h"

// A node that is not a replica passes each request to one that is. Only replicas coordinate, so
// every write starts in a replica's commit log, and a fence needs to reach only the replicas.
namespace widecore::replication {

void register_forwarding_handler(CoordinatorContext& context);

// Whether a replica that may be stale should let another one coordinate a read.
bool should_forward_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                         const PartitionKey& key, ConsistencyLevel consistency);

// The contracts are those of Coordinator. A slow replica is hedged with another one.
Task<Result<>> forward_write(CoordinatorContext& context, const ReplicaMap& replica_map,
                             Mutation mutation, RequestOptions options);
Task<Result<ReadResult>> forward_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                                      const ReadCommand& command, RequestOptions options);

}  // namespace widecore::replication
