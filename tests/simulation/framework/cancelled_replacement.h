#pragma once

#include "base/result.h"

namespace widecore::simulation {

class FaultInjector;
class SimulatedCluster;
struct Settings;

// Stops a node that has one of only two copies of some cold keys, starts its replacement, and
// cancels that. The other copy is sometimes wiped meanwhile. The stopped node then returns.
// Errors: internal: the cluster did not recover from the wipe.
Result<> cancel_replacement(FaultInjector& faults, SimulatedCluster& cluster,
                            const Settings& settings);

}  // namespace widecore::simulation
