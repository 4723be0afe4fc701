#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "model/schema.h"
#include "runtime/task.h"

namespace widecore::cluster {
class ClusterService;
}
namespace widecore::replication {
class Coordinator;
}

// Finds the few live rows of partitions that consist mostly of tombstones, as those of a batch log
// do. Each replica reads its own data, so no tombstone crosses the network.
namespace widecore::cql {

// The positions of rows, by their partition's key.
using RowPositions = std::map<std::string, std::set<std::string>>;

// Call once, on core 0.
void register_live_row_handler(cluster::ClusterService& cluster,
                               replication::Coordinator& coordinator);

// Returns the rows in the clustering `ranges` of the partitions `keys` of `table` that are live on
// any of some replicas. Every QUORUM and LOCAL_QUORUM includes one of those. Errors: unavailable:
// the nodes of a quorum are down, run release 0.4.0, or have too many such rows.
Task<Result<RowPositions>> list_live_rows(cluster::ClusterService& cluster,
                                          replication::Coordinator& coordinator,
                                          const TableSchema& table, std::vector<std::string> keys,
                                          Bytes ranges);

}  // namespace widecore::cql
