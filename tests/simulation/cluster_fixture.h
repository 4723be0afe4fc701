#pragma once

#include "simulation/framework/test_cluster.h"
#include "simulation/framework/workload.h"

namespace widecore::simulation {

// Nodes of one core that each hold all data, and a client. Nothing is started.
class ClusterFixture {
 protected:
  explicit ClusterFixture(int node_count = 3)
      : settings{.core_counts = std::vector<uint32_t>(node_count, 1),
                 .replication_factor = node_count,
                 .storage_memory_percent = 2,
                 .max_disk_latency = 100us,
                 .request_timeout = 500ms,
                 .max_value_bytes = 16} {}

  Simulation simulation{1};
  const Settings settings;
  History history{{}};
  TestCluster cluster{simulation, settings};
  SimulatedMachine& client = cluster.get_client_machine();
  Workload& workload = *new Workload(settings, history);  // Abandoned with the client process.
};

}  // namespace widecore::simulation
