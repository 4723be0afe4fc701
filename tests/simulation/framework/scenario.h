#pragma once

#include <vector>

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
};

// Runs one seed: forms a cluster, runs a checked workload under faults, ends the faults, and checks
// durability, liveness and convergence.
ScenarioOutcome run_scenario(uint64_t seed,
                             const std::vector<FaultKind>& allowed_faults = list_fault_kinds());

}  // namespace widecore::simulation
