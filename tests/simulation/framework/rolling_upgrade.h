#pragma once

#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

// Restarts the nodes of a seed with FaultKind::rolling_upgrade, which at first support only the
// feature level of the previous release. Their code and their protocol are always the present ones.
class RollingUpgrade {
 public:
  explicit RollingUpgrade(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Upgrades one node, and sometimes more.
  void upgrade_nodes();
  // Errors: internal: a running node has metadata with a level that it does not support.
  Result<> check_feature_levels() const;
  // Upgrades all other nodes. Errors: not_ready: a node does not have the latest level yet.
  Result<> finish_upgrade();

 private:
  void upgrade_node(size_t index);

  SimulatedCluster& cluster_;
};

}  // namespace widecore::simulation
