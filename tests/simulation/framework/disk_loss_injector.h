#pragma once

#include <map>
#include <optional>
#include <set>

#include "simulation/framework/simulated_cluster.h"
#include "simulation/framework/workload.h"

namespace widecore::simulation {

class FaultInjector;

// Injects the faults that lose data. It never destroys the last copy of an acknowledged write, so
// the history check needs no exception for that case.
class DiskLossInjector {
 public:
  DiskLossInjector(FaultInjector& faults, SimulatedCluster& cluster, Workload& workload,
                   const Settings& settings);

  // Sometimes replaces the copies of the disks from which a rollback restores.
  void refresh_old_disks();
  // Errors: internal: the cluster did not recover.
  Result<> inject_loss(FaultKind kind);
  // Ends all faults, and waits until all nodes have recovered and caught up. No topology change may
  // run. Errors: internal: that takes too long.
  Result<> settle_cluster();
  // Call after a timeout. A disk from before a purge round that was also full or damaged may have
  // lost the backlog of writes at ONE, which it cannot distinguish from purged rows. If its status
  // reports that, this restarts the node with an empty disk as an operator would, and returns true.
  bool wipe_old_disk_without_backlog();

  // Call when the disk of `node` is wiped, restored, cloned or corrupted.
  void record_disk_loss(size_t node) { lost_disks_[node].reset(); }
  // Call when `node` has to make an address claim, because it has moved or lost its data.
  void expect_address_claim(size_t node);
  // Runs confirm-disks on the nodes that have rebooted beside a node with a lost disk and wait for
  // that reason, if their own disks are current.
  // Errors: internal: a node waits for a peer that has lost no disk, or has recovered from that.
  Result<> confirm_disks_beside_lost_observations();
  // Errors: not_ready: a node has not observed all of its neighbors since a disk loss.
  Result<> check_renewed_observations() const;
  bool has_corrupted_identity(size_t node) const {
    return nodes_with_corrupted_identity_.contains(node);
  }

  // False from a loss of data until its node reports that it has recovered. Corrupt bytes stay on
  // disk, so after corruption this is always false.
  bool are_disks_complete() const {
    return nodes_with_corrupted_disk_.empty() && !is_clone_running_ &&
           (!last_loss_time_ || cluster_.has_recovered(affected_node_));
  }
  // Whether the cluster has recovered from all losses, so that another node may lose its data.
  bool can_affect_other_nodes() const;
  std::optional<Duration> get_last_loss_time() const { return last_loss_time_; }

 private:
  struct DiskCopy {
    SimulatedDisk::Snapshot snapshot;
    std::optional<NodeId> node_id;  // Unknown if the node was not running.
    // The disk has been wiped or corrupted since, so the node may have asked for admission.
    bool precedes_data_loss = false;
    // The copy may lack an address claim that a move or a data loss has caused.
    bool precedes_address_claim = false;
  };

  // Since `start_time`, the process `boot_id` has had observations of all of its neighbors.
  struct ObservationRenewal {
    uint64_t boot_id;
    Duration start_time;
  };

  // Removes the nodes from `lost_disks_` beside which every node must be able to reboot again.
  void remove_recovered_disks();
  SimulatedMachine& get_affected_machine() { return cluster_.get_machine(affected_node_); }
  void copy_disk(size_t node);
  void mark_copy_before_data_loss();
  bool may_copy_have_former_identity() const;
  Result<> wipe_disk();
  Result<> start_stalled_writes();
  void corrupt_disk();
  void stop_node(size_t node);
  void restore_old_disk();
  Result<> roll_back_during_faults();
  Result<> copy_disk_during_suspension(size_t absent_node);
  Result<> roll_back_beside_lagging_nodes();
  Result<> roll_back_after_copy();
  Result<> clone_disk();
  Result<> damage_several_disks();
  void damage_stopped_node(size_t node, bool may_wipe_disk);
  Result<> wait_for_rebuilds(const std::vector<size_t>& nodes);
  // Whether `node` has a non-redundant loss that overlaps losses of a quorum of `damaged_nodes_`.
  // Those nodes must be serving.
  bool is_in_damaged_quorum(size_t node) const;
  // Runs accept-data-loss on the nodes that are in a damaged quorum and wait for that reason.
  void accept_damaged_quorums();
  bool has_recovered_data_and_vote(size_t node) const;
  // Restarts the nodes that exit while it waits.
  Result<> wait_until(std::string_view goal, const std::function<bool()>& is_reached);
  // Returns the path, which is empty if no file has a byte to corrupt.
  std::string corrupt_random_byte(size_t node,
                                  const std::function<bool(std::string_view)>& accepts_path);

  FaultInjector& faults_;
  SimulatedCluster& cluster_;
  Workload& workload_;
  const Settings& settings_;
  Simulation& simulation_;
  Random& random_;

  size_t affected_node_;                  // The only node that may lack data between two rounds.
  std::map<size_t, DiskCopy> old_disks_;  // By node.
  // From expect_address_claim() until the node is verified.
  std::set<size_t> nodes_with_pending_claim_;
  std::optional<Duration> last_loss_time_;
  Duration last_settle_time_{};
  std::set<size_t> nodes_with_corrupted_disk_;
  std::map<size_t, std::optional<ObservationRenewal>> lost_disks_;  // By node.
  std::set<size_t> nodes_with_corrupted_identity_;
  bool is_clone_running_ = false;
  std::optional<size_t> last_restored_node_;  // Until it has recovered.
  // The targets of damage_several_disks() while it runs, and then `nodes_with_corrupted_log_`.
  std::set<size_t> damaged_nodes_;
  Duration next_acceptance_time_{};
  bool may_have_undetected_corruption_ = false;
  // A scrub does not cover the commit log, whose damage a later restart may still report. With an
  // old disk on another node, that is a case for the operator, so no further loss follows.
  std::set<size_t> nodes_with_corrupted_log_;  // By damage_several_disks().
};

}  // namespace widecore::simulation
