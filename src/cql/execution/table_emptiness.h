#pragma once

#include "base/result.h"
#include "model/consistency_level.h"
#include "model/schema.h"
#include "runtime/task.h"
#include "runtime/timer.h"

namespace widecore::cluster {
class ClusterService;
}
namespace widecore::replication {
class Coordinator;
}

namespace widecore::cql {

// Returns whether a scan of `table` at `consistency` finds any item: a live or expired cell, a row
// marker or a tombstone. It ends at the first one. The services are those of the calling core.
// Errors: stale_metadata: the table was dropped or truncated. Those of Coordinator::scan().
Task<Result<bool>> check_table_has_items(cluster::ClusterService& cluster,
                                         replication::Coordinator& coordinator,
                                         const TableSchema& table, ConsistencyLevel consistency,
                                         MonotonicTime deadline);

}  // namespace widecore::cql
