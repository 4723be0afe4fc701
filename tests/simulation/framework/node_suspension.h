#pragma once

#include "base/result.h"

namespace widecore::simulation {

class FaultInjector;
class SimulatedCluster;
struct Settings;

// Keeps one node away for a whole topology change, which suspends it, or keeps a minority stale
// during one. Independent faults rarely last that long. Cold keys are written throughout.
// Errors: internal: a node ended without a cause.
Result<> suspend_node(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings);

}  // namespace widecore::simulation
