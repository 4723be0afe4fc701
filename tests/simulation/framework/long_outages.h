#pragma once

#include "simulation/framework/insert_workload.h"

namespace widecore::simulation {

class FaultInjector;

// In a healthy cluster, leaves one node without a free byte and restarts others.
// Errors: internal: the other nodes do not serve QUORUM requests after a restart.
Result<> restart_nodes_beside_full_disk(FaultInjector& faults, SimulatedCluster& cluster,
                                        InsertWorkload& inserts, const Settings& settings);

// Stops a quorum of some ranges, for longer than the margin of fast purging, while logged batches
// arrive.
void stop_nodes_during_batches(SimulatedCluster& cluster, InsertWorkload& inserts,
                               const Settings& settings);

}  // namespace widecore::simulation
