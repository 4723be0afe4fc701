#pragma once

#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

class FaultInjector;

// In a seed with clock steps, the clocks may be fast while the cluster forms. Call the first
// function before the nodes start, and the second before the first table is created.
void set_initial_clock_errors(SimulatedCluster& cluster, const Settings& settings);
void correct_initial_clock_errors(SimulatedCluster& cluster, const Settings& settings);

// Steps some or all wall clocks by up to weeks, several times, while nodes restart and compact and
// clients read and write. It then corrects the clocks. No request of InsertWorkload may be pending,
// because its checks know no clock errors.
// Errors: internal: a purge time or fence is ahead of the real time.
Result<> step_clocks(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings);

}  // namespace widecore::simulation
