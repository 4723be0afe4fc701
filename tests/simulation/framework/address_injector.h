#pragma once

#include <set>

#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

class FaultInjector;

// Restarts nodes at other IP addresses, beside any other faults.
class AddressInjector {
 public:
  AddressInjector(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings)
      : faults_(faults), cluster_(cluster), settings_(settings) {}

  // Gives one, several or all nodes unused addresses, or each other's.
  void change_addresses();
  // Moves a node, and adds an empty one at its old address. Errors: those of FaultInjector.
  Result<> reuse_address();
  // While a member is stopped, runs an empty node without a host id at its address.
  // Errors: internal: that node has become a member.
  Result<> start_stranger();

 private:
  std::vector<size_t> list_movable_nodes() const;
  void stop_node(size_t node);
  // Returns the machine that has the old address.
  SimulatedMachine& move_to_unused_address(size_t node);
  void restart_node(size_t node);
  bool is_address_vacant(const IpAddress& address) const;

  FaultInjector& faults_;
  SimulatedCluster& cluster_;
  const Settings& settings_;
  Simulation& simulation_ = cluster_.get_simulation();
  Random& random_ = simulation_.get_random();
  std::set<std::pair<size_t, IpAddress>> former_addresses_;  // With their nodes.
};

}  // namespace widecore::simulation
