#pragma once

#include <cstddef>

namespace widecore::simulation {

class FaultInjector;
class SimulatedCluster;
struct Settings;

// While `is_postponed`, the node refuses replayed writes. A restart ends that.
void set_catch_up_postponement(SimulatedCluster& cluster, size_t node, bool is_postponed);

// Makes the replicas of one partition differ, and keeps them so while clients read it. It postpones
// catch-up, which otherwise hides a wrong tracked read within milliseconds, and alternates bursts
// with lost messages, restarts and slow replicas. All of its faults have ended when it returns.
void diverge_replicas(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings);

}  // namespace widecore::simulation
