#pragma once

#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

class FaultInjector;

// Starts a copy of the disk of the running `node` on another machine, under load. While the
// original is reachable, the copy must refuse to start. Otherwise the copy becomes the node, and
// the original must stop once it is reachable again, and must then refuse to start.
//
// All other nodes must be witnesses, and no fault may be active: a node that has not heard of the
// copy is beyond the guarantees. Errors: internal: both processes run, or the wrong one stops.
Result<> run_disk_clone(FaultInjector& faults, SimulatedCluster& cluster, size_t node);

}  // namespace widecore::simulation
