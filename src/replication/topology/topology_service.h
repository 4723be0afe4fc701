#pragma once

#include <functional>
#include <string>

#include "replication/topology/transition_participant.h"

namespace widecore::replication {

// Takes part in topology transitions, and leads them while the local node leads the metadata log.
// See docs/topology.md. One instance per node, used on core 0 only.
class TopologyService {
 public:
  using ProgressCallback = std::function<void(std::string_view)>;

  explicit TopologyService(RecoveryContext& context) : context_(context) {}

  // Call after RecoveryService::start_service(). Completes once the local node is in the ring,
  // which for a joining node is after it has copied its ranges. Errors: invalid_configuration: the
  // node has been removed.
  Task<Result<>> start_service();

  // Starts `change` and waits for the end of its transition.
  // Errors: those of ClusterService::change_topology(). conflict: the transition was cancelled.
  Task<Result<>> execute_change(cluster::TopologyChange change, ProgressCallback report_progress);

  // Completes when the local node is no longer a member. `drain_clients` is awaited first, once the
  // node has left the ring; a decommissioned node's peers serve it until then.
  Task<> wait_until_removed(std::function<Task<>()> drain_clients);

  // One line about the running transition, or an empty string if there is none.
  std::string describe_transition() const;

 private:
  Task<> run_leader_loop();
  // Returns false if the stage has ended or the local node no longer leads.
  Task<bool> complete_step(cluster::Epoch stage_epoch, StageStep step);
  Task<bool> is_leading_stage(cluster::Epoch stage_epoch);

  RecoveryContext& context_;
  TransitionParticipant participant_{context_};
  ConditionVariable metadata_changed_;
  std::string wait_reason_;  // Known only on the leader.
};

}  // namespace widecore::replication
