#pragma once

#include <functional>
#include <string>

#include "convergence/topology/suspension_manager.h"
#include "convergence/topology/transition_leader.h"

namespace widecore::convergence {

// The local node's part in changes of the topology: see docs/internals/topology.md. One instance
// per node, used on core 0 only.
class TopologyService {
 public:
  using ProgressCallback = std::function<void(std::string_view)>;

  // `read_timeout` bounds the duration of the reads that this node coordinates.
  TopologyService(RecoveryContext& context, Duration read_timeout)
      : context_(context), suspensions_(context, participant_, read_timeout) {}

  // Call before RecoveryService::start_service(), whose witnesses cannot reach the node until it
  // has reported a new core count and ended a suspension. The first needs the metadata quorum.
  Task<> start_service();
  // Call after RecoveryService::start_service(). Completes once the local node is in the ring,
  // which for a joining node is after it has copied its ranges. Errors: invalid_configuration: the
  // node has been removed.
  Task<Result<>> join_ring();

  // Starts `change` and waits for the end of its transition.
  // Errors: those of ClusterService::change_topology(). conflict: the transition was cancelled.
  //         unavailable: the transition would need a node that is down.
  Task<Result<>> execute_change(cluster::TopologyChange change, ProgressCallback report_progress);

  // Completes when the local node is no longer a member. `drain_clients` is awaited first, once the
  // node has left the ring; a decommissioned node's peers serve it until then.
  Task<> wait_until_removed(std::function<Task<>()> drain_clients);

  // See TransitionParticipant::discard_foreign_data().
  Task<Result<>> discard_foreign_data() { return participant_.discard_foreign_data(); }

  // One line about the running transition, or an empty string if there is none.
  Task<std::string> describe_transition();

 private:
  Task<> report_core_count();
  Task<> run_resumption_loop();
  Task<> wait_for_cleanup();
  Task<std::set<NodeId>> list_starting_nodes();
  Result<> check_live_nodes_suffice(const cluster::TopologyChange& change,
                                    const std::set<NodeId>& starting_nodes = {}) const;

  RecoveryContext& context_;
  ConditionVariable metadata_changed_;
  TransitionParticipant participant_{context_};
  TransitionLeader leader_{context_, participant_, metadata_changed_};
  SuspensionManager suspensions_;
};

}  // namespace widecore::convergence
