#pragma once

#include "base/result.h"
#include "model/ids.h"
#include "runtime/task.h"

namespace widecore {
class ReplicaMap;
}
namespace widecore::cluster {
class ClusterService;
}

// A request may be invalid only because this node has missed a schema change.
namespace widecore::cql {

// Marks an error that a later schema might not give. The request must have had no effect.
inline std::unexpected<Error> mark_schema_dependent(std::unexpected<Error> failure,
                                                    bool is_dependent = true) {
  if (is_dependent) failure.error().retry_action = RetryAction::refresh_schema;
  return failure;
}

// Fetches the metadata after a request has failed with `error` at `refused_epoch` or later.
// Succeeds if there is a later epoch, with which the request should be tried again.
// Errors: `error`. unavailable: the node cannot tell whether its schema is current.
Task<Result<>> fetch_later_schema(cluster::ClusterService& cluster, MetadataEpoch refused_epoch,
                                  Error error);

// Completes when this node has every RENAME that has succeeded in the keyspace of `replica_map`.
// Errors: unavailable: this node is no replica of the keyspace, and reaches none.
Task<Result<>> fetch_missed_renames(cluster::ClusterService& cluster,
                                    const ReplicaMap& replica_map);

}  // namespace widecore::cql
