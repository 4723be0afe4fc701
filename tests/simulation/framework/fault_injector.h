#pragma once

#include <functional>
#include <map>
#include <set>

#include "simulation/framework/address_injector.h"
#include "simulation/framework/alias_refresh.h"
#include "simulation/framework/cold_key_workload.h"
#include "simulation/framework/disk_loss_injector.h"
#include "simulation/framework/legacy_key_move.h"
#include "simulation/framework/rolling_upgrade.h"
#include "simulation/framework/simulated_cluster.h"
#include "simulation/framework/table_changer.h"
#include "simulation/framework/topology_operator.h"
#include "simulation/framework/workload.h"

namespace widecore::simulation {

// Injects the faults of Settings::fault_kinds, any number at a time, and ends each a few rounds
// later.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, Workload& workload, ColdKeyWorkload& cold_keys,
                InsertWorkload& inserts, const Settings& settings, ClientEventCounts& events);

  // Ends the faults that are due, restarts nodes that ended, and usually injects a new fault.
  // Errors: internal: a node ended without a cause, or did not recover.
  Result<> advance_round();
  Result<> end_all_faults();
  Result<> finish_topology_changes() { return topology_operator_.finish_operations(); }

  // For the kinds that affect one node.
  void inject_fault(FaultKind kind, size_t node);
  // Blocks the links between `nodes` and all other nodes, until a later round.
  void separate_nodes(const std::vector<size_t>& nodes);
  Result<> restart_exited_nodes();
  // Starts the stopped node at once or a few rounds later.
  void keep_node_down(size_t node);
  // From now on, the node may exit with an error status.
  void allow_failure_exit(size_t node) { nodes_with_disk_errors_.insert(node); }
  // Until it is verified, the node may exit once, when it learns of a later address claim.
  void allow_superseded_exit(size_t node) { superseded_nodes_.insert(node); }
  // Until it is verified, the node may call reexecute_process() once.
  void allow_reexecution(size_t node) { restored_nodes_.insert(node); }
  void record_clone(size_t node) { cloned_nodes_.insert(node); }
  // Call when the disk of `node` becomes full, faulty or corrupt. Implies allow_failure_exit().
  void record_disk_fault(size_t node);
  bool has_disk_fault_since(size_t node, Duration elapsed_time) const {
    return last_disk_fault_times_.contains(node) && last_disk_fault_times_.at(node) >= elapsed_time;
  }
  // Runs the simulation until all requests of `burst` have started.
  void run_burst(const Burst& burst);
  // Also continues topology changes. The expiry of `timeout` is no error, because a transition may
  // need an absent node.
  Result<> write_cold_keys_until(Duration timeout, const std::function<bool()>& is_done);

  DiskLossInjector& get_disk_losses() { return disk_losses_; }
  TopologyOperator& get_topology_operator() { return topology_operator_; }
  LegacyKeyMove& get_legacy_key_move() { return legacy_key_move_; }
  const LegacyKeyMove& get_legacy_key_move() const { return legacy_key_move_; }
  AliasRefresh& get_alias_refresh() { return alias_refresh_; }
  const AliasRefresh& get_alias_refresh() const { return alias_refresh_; }
  RollingUpgrade& get_rolling_upgrade() { return rolling_upgrade_; }
  Workload& get_workload() { return workload_; }
  History& get_history() { return workload_.get_history(); }
  ColdKeyWorkload& get_cold_keys() { return cold_keys_; }
  size_t get_fault_count() const { return fault_count_; }

 private:
  using Link = std::pair<SimulatedMachine*, SimulatedMachine*>;

  Result<> exhaust_disk();
  void overload_writes(size_t node);
  void inject_network_fault(FaultKind kind, size_t node);
  void block_links(const std::vector<Link>& links);
  void pause_node(SimulatedMachine& machine);
  void rotate_partitions();
  void load_hot_partition();
  void inject_disk_fault(FaultKind kind, size_t node);
  void schedule_recovery(std::function<void()> action);

  SimulatedCluster& cluster_;
  Workload& workload_;
  ColdKeyWorkload& cold_keys_;
  InsertWorkload& inserts_;
  const Settings& settings_;
  Simulation& simulation_;
  Random& random_;
  int round_ = 0;
  size_t fault_count_ = 0;
  std::map<FaultKind, int> counts_by_kind_;
  std::multimap<int, std::function<void()>> recoveries_;  // By round.
  std::set<size_t> nodes_with_disk_errors_;
  std::set<size_t> superseded_nodes_;
  std::set<size_t> restored_nodes_;
  std::set<size_t> cloned_nodes_;
  std::map<size_t, Duration> last_disk_fault_times_;
  TopologyOperator topology_operator_{cluster_, settings_};
  DiskLossInjector disk_losses_{*this, cluster_, workload_, settings_};
  TableChanger table_changer_;
  LegacyKeyMove legacy_key_move_{*this, cluster_, settings_};
  AliasRefresh alias_refresh_{*this, cluster_, settings_};
  RollingUpgrade rolling_upgrade_{cluster_};
  AddressInjector addresses_{*this, cluster_, settings_};
};

}  // namespace widecore::simulation
