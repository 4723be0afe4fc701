#pragma once

#include <vector>

#include "simulation/framework/coverage.h"
#include "simulation/framework/settings.h"
#include "simulation/framework/workload.h"

namespace widecore::simulation {

struct ScenarioOutcome {
  Result<> verdict;
  std::string settings;
  uint64_t trace_hash = 0;
  Duration virtual_time{};
  size_t fault_count = 0;
  WorkloadStatistics statistics;
  // By index of kCoverageProbes, of the processes that run at the end.
  std::array<uint64_t, kCoverageProbes.size()> coverage_counts{};
  ClientEventCounts client_events;
};

// Runs one seed: forms a cluster, runs a checked workload under faults, ends the faults, and checks
// durability, liveness and convergence.
ScenarioOutcome run_scenario(uint64_t seed, const FaultSelection& faults = {});

}  // namespace widecore::simulation
