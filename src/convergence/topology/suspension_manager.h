#pragma once

#include <map>

#include "convergence/topology/transition_participant.h"

namespace widecore::convergence {

bool is_local_node_suspended(const cluster::ClusterMetadata& metadata);

// Suspends down nodes, so that their neighbors can restart without them, and ends every suspension
// of the local node. See docs/internals/cluster.md. One instance per node, used on core 0 only.
class SuspensionManager {
 public:
  // `read_timeout` bounds the duration of the reads that this node coordinates.
  SuspensionManager(RecoveryContext& context, TransitionParticipant& participant,
                    Duration read_timeout)
      : context_(context), participant_(participant), read_timeout_(read_timeout) {}

  // Call just before the node accepts clients.
  void start();

  // Has no effect unless the local node is suspended.
  // Errors: not_ready: it is drained, or its commit log is stalled. Those of
  // ClusterService::change_topology().
  Task<Result<>> resume_local_node();

 private:
  Task<> run_loop();
  Task<> suspend_down_nodes(std::vector<NodeId> voters);
  Task<> suspend_local_node_if_stalled();
  // The longest time for which a core has been waiting for one write of its commit log.
  Task<Duration> get_log_commit_duration();

  RecoveryContext& context_;
  TransitionParticipant& participant_;
  const Duration read_timeout_;
  bool is_started_ = false;
  std::map<NodeId, MonotonicTime> down_times_;  // Of active nodes, while the local node leads.
};

}  // namespace widecore::convergence
