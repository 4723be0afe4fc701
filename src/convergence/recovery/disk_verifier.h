#pragma once

#include <set>

#include "convergence/recovery/disk_checker.h"
#include "convergence/recovery/verification_state_machine.h"

namespace widecore::convergence {

// Performs the I/O of a VerificationStateMachine, and publishes its assessment of the disk.
class DiskVerifier {
 public:
  DiskVerifier(RecoveryContext& context, DiskChecker& checker)
      : context_(context), checker_(checker) {}

  void start();

  // Completes when every reachable witness has answered, or a trusted disk has stopped waiting.
  Event& get_first_round_completion() { return first_round_completion_; }

  // Sends a AcknowledgementFenceRequest, and records a loss if the local purge state is behind the
  // peer's.
  Task<Result<>> request_acknowledgement_fence(NodeId peer);

  // Records that the disk is the one with which the node last ran. It may precede start().
  void trust_disk();
  // Verifies the spans that wait only for unreachable witnesses, and returns their number.
  // Errors: not_ready: a reachable witness has not answered.
  Task<Result<size_t>> accept_missing_witnesses();

  std::string get_wait_reason() const;
  // Whether some spans are verified, and the others wait only for replicas that are down.
  bool awaits_only_down_replicas() const;

 private:
  // An attempt cannot be cancelled. If it outlasts a failure of its source, the next pull joins it.
  struct PullAttempt {
    WaitGroup completion;
    bool has_succeeded = false;

    bool is_running() const { return completion.get_pending_count() != 0; }
  };

  Task<> run_verification();
  // From then on, only a recorded loss restricts the node.
  bool is_verification_complete() const;
  Task<> run_round();
  Task<> run_log_barrier();
  std::set<NodeId> list_witnesses() const;
  Task<> send_request(NodeId witness);
  RequestOutcome classify_failure(NodeId witness, const Error& error) const;
  // Returns ReplayWaitResponse::needs_pull.
  Task<Result<bool>> request_replay(NodeId witness);
  // Fetches the writes of `source`, which is up but unreachable, through the other witnesses.
  Task<Result<>> request_relays(NodeId source);
  // Compares the disk with what `source` has witnessed, once `relay` has delivered its writes.
  Task<Result<>> request_relayed_check(NodeId source, NodeId relay);
  Task<> run_pull(NodeId witness);
  // Returns false if `witness` goes down, its disk fails, or the link to it breaks.
  Task<bool> pull_dropped_writes(NodeId witness);
  Task<> attempt_pull(NodeId witness, PullAttempt& attempt);
  // Call after each event of the state machine.
  Task<> publish_assessment();
  std::string describe_missing_replicas() const;

  RecoveryContext& context_;
  DiskChecker& checker_;
  VerificationStateMachine machine_;
  MonotonicTime start_time_;
  bool is_trusted_by_operator_ = false;
  DiskAssessment assessment_;
  // The metadata epoch and the state from which `assessment_` was computed.
  std::optional<std::pair<MetadataEpoch, VerificationStateMachine::State>> assessed_state_;
  std::set<NodeId> running_pulls_;
  std::map<NodeId, PullAttempt> pull_attempts_;
  // Why a reachable witness has not answered its last request.
  std::map<NodeId, std::string> delay_reasons_;
  Event first_round_completion_;
};

}  // namespace widecore::convergence
