#pragma once

#include <map>
#include <string>

#include "convergence/topology/transition_participant.h"

namespace widecore::convergence {

// Drives the stages of transitions while the local node leads the metadata log. It keeps no state
// that a successor would need. One instance per node, used on core 0 only.
class TransitionLeader {
 public:
  TransitionLeader(RecoveryContext& context, TransitionParticipant& local_participant,
                   ConditionVariable& metadata_changed)
      : context_(context),
        local_participant_(local_participant),
        metadata_changed_(metadata_changed) {}

  void start();

  // Asks the leader, which may be any node. Empty if it waits for nothing or does not answer.
  Task<std::string> fetch_wait_reason();

 private:
  Task<> run_loop();
  // Returns false if the stage has ended or the local node no longer leads.
  Task<bool> complete_step(MetadataEpoch stage_epoch, StageStep step);
  // Uses another node as a relay if `id` is up but unreachable.
  Task<Result<std::monostate>> send_request(NodeId id, StageRequest request);
  Task<Result<>> advance_stage(cluster::Transition transition);
  // Errors: not_ready: `stage`, which follows the copy, must not end with these voters.
  Result<> check_voters_can_advance(cluster::TransitionStage stage,
                                    const cluster::ConsensusStatus& consensus) const;
  Task<bool> is_leading_stage(MetadataEpoch stage_epoch);
  Task<> suspend_down_nodes();
  std::string describe_wait() const;

  RecoveryContext& context_;
  TransitionParticipant& local_participant_;
  ConditionVariable& metadata_changed_;
  // The nodes that have not completed the present step, with the last answer of each.
  std::map<NodeId, std::string> unfinished_nodes_;
  std::map<NodeId, MonotonicTime> down_times_;
  MonotonicTime next_suspension_time_;
  // Why the metadata log refused to suspend the nodes that are down, or to end the stage.
  std::string refusal_;
};

}  // namespace widecore::convergence
