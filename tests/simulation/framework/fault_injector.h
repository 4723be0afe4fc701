#pragma once

#include <functional>
#include <map>
#include <optional>

#include "simulation/framework/test_cluster.h"
#include "simulation/framework/topology_operator.h"
#include "simulation/framework/workload.h"

namespace widecore::simulation {

// Injects the faults of Settings::fault_kinds, any number at a time, and ends each a few rounds
// later.
class FaultInjector {
 public:
  FaultInjector(TestCluster& cluster, Workload& workload, const Settings& settings);

  // Ends the faults that are due, restarts nodes that ended, and usually injects a new fault.
  // Errors: internal: a node ended without a cause, or did not recover.
  Result<> advance_round();
  Result<> end_all_faults();
  Result<> finish_topology_changes() { return topology_operator_.finish_operations(); }

  // False from a loss of data until its node reports that it has recovered. Corruption may stay
  // unnoticed, so after it this is always false.
  bool are_disks_complete() const {
    return !has_corrupted_disk_ && (!last_loss_time_ || cluster_.has_recovered(disk_loss_node_));
  }
  std::optional<Duration> get_last_loss_time() const { return last_loss_time_; }
  size_t get_fault_count() const { return fault_count_; }

 private:
  void inject_fault(FaultKind kind, size_t node);
  void inject_network_fault(FaultKind kind, size_t node);
  void rotate_partitions();
  void inject_disk_fault(FaultKind kind, size_t node);
  Result<> lose_disk(FaultKind kind);
  Result<> restart_from_old_disk();
  Result<> start_stalled_writes();
  void corrupt_random_byte(SimulatedDisk& disk);
  void keep_node_down(size_t node);
  void schedule_recovery(std::function<void()> action);
  Result<> restart_exited_nodes();

  TestCluster& cluster_;
  Workload& workload_;
  const Settings& settings_;
  Simulation& simulation_;
  Random& random_;
  int round_ = 0;
  size_t fault_count_ = 0;
  std::multimap<int, std::function<void()>> recoveries_;  // By round.
  std::map<size_t, bool> has_had_disk_errors_;            // By node; such a node may exit.
  TopologyOperator topology_operator_{cluster_, settings_};

  const size_t disk_loss_node_;
  SimulatedDisk::Snapshot old_disk_;
  std::optional<Duration> last_loss_time_;
  bool has_corrupted_disk_ = false;
};

}  // namespace widecore::simulation
