#pragma once

#include "cluster/cluster_service.h"
#include "storage/store.h"

namespace widecore::replication {

// From now on, tells `store` for which tokens this node is the preferred replica, so that
// compaction prepares them for lookups before it has seen any. `cluster` must have metadata.
void publish_preferred_spans(cluster::ClusterService& cluster, storage::Store& store);

}  // namespace widecore::replication
