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

// Makes the replicas of a partition above 256 KiB differ by batches that span it. A repair or reads
// then copy it under further batches, and each store is checked whenever it gets repaired data.
// Requires Settings::has_large_partitions(). All of its faults have ended when it returns.
void copy_large_partition(FaultInjector& faults, SimulatedCluster& cluster,
                          const Settings& settings);

}  // namespace widecore::simulation
