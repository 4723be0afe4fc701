#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "cluster/membership/topology_change.h"
#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

// Does what an operator does: adds, decommissions, removes and replaces nodes, changes the
// replication factor and core counts, and cancels these operations. Nodes 0 and 1 stay, as seeds.
class TopologyOperator {
 public:
  TopologyOperator(SimulatedCluster& cluster, const Settings& settings)
      : cluster_(cluster), settings_(settings), random_(cluster.get_simulation().get_random()) {}

  // Starts an operation, or sometimes cancels the one that is running. Losing a node is a loss of
  // data, and a cluster has only one at a time, so that requires `are_disks_recovered`.
  void start_operation(bool are_disks_recovered);
  // From the loss of a node until the others have all of its data and its vote.
  bool is_node_loss_pending() const { return is_node_loss_pending_; }
  // Returns whether the caller may add a node now.
  bool reserve_added_node();
  size_t draw_removable_node();
  // Nothing until node `index` is admitted, or if no transition runs. The cluster also starts
  // transitions by itself, to regroup its tokens.
  std::optional<cluster::TransitionStage> find_transition_stage(size_t index);
  // Submits a cancellation. Returns false once no transition moves data.
  bool cancel_transition();
  // Stops the nodes that have left, and repeats the commands that a fault has interrupted.
  void continue_operations();
  // Restores the replication factor. Errors: not_ready: an operation is unfinished.
  Result<> finish_operations();
  // No operation was unfinished at the last continue_operations().
  bool is_settled() const;
  // Also, no node is suspended, and each has the newest metadata and all of its data.
  bool is_fully_recovered() const;

 private:
  using Command = std::function<Task<Result<>>(cluster::ClusterService&)>;

  // Adds a decommission or a change of the replication factor to a running transition.
  void extend_transition();
  // Restarts the node, and may do so again while it moves its data.
  void change_core_count(size_t index);
  // Selects the serving node that has the newest metadata. Returns false if none serves.
  bool refresh_view();
  const cluster::NodeInfo* find_member(size_t index) const;
  uint32_t get_replication_factor() const;
  void submit_change(cluster::TopologyChange change);
  void submit_replication_factor(uint32_t replication_factor);
  void submit_command(Command command);
  bool has_pending_command() const;

  SimulatedCluster& cluster_;
  const Settings& settings_;
  Random& random_;
  size_t view_node_ = 0;
  std::shared_ptr<const cluster::ClusterMetadata> view_;
  std::optional<size_t> replacement_node_;
  size_t added_node_count_ = 0;
  bool is_node_loss_pending_ = false;
  // The deadline of each command that may still take effect, because it has reported no outcome.
  std::map<size_t, Duration> command_deadlines_;
  size_t command_count_ = 0;
};

}  // namespace widecore::simulation
