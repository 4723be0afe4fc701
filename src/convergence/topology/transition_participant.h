#pragma once

#include <memory>
#include <optional>

#include "convergence/recovery/recovery_context.h"
#include "convergence/topology/transition_messages.h"

namespace widecore::convergence {

bool is_cleaning_up(const cluster::ClusterMetadata& metadata);

// A repair with `peer` would compare ranges until it reaches one that either node is still copying,
// and would do so again at each retry. Errors: not_ready: there is such a range.
Result<> check_repair_can_complete(const cluster::ClusterMetadata& metadata,
                                   const replication::RecoveryHooks& local_state, NodeId peer);

// Performs the local node's part of each stage of a transition, on core 0. Every step may be
// repeated, so a restart needs no state but two epochs in RecoveryState.
class TransitionParticipant {
 public:
  using Metadata = std::shared_ptr<const cluster::ClusterMetadata>;

  explicit TransitionParticipant(RecoveryContext& context) : context_(context) {}

  void start();
  // See StageRequest.
  Task<Result<std::monostate>> complete_step(StageRequest request);
  // Makes up for the stages that the node missed. It is suspended in `metadata`.
  Task<Result<>> prepare_resumption(Metadata metadata);
  // Repeats the cleanup, for writes that arrived after it.
  // Errors: conflict: ranges are moving. unavailable: there is no metadata quorum. Those of
  // storage.
  Task<Result<>> discard_foreign_data();
  // Performs a cleanup that the disk lacks, as after a rollback. It ends with the first cleanup of
  // the process.
  Task<> repeat_missed_cleanup(ConditionVariable& metadata_changed);
  // A leaving node does not complete the cleanup before this call.
  void confirm_clients_drained() { are_clients_drained_ = true; }

 private:
  // The work step of one stage.
  struct Work {
    MetadataEpoch stage_epoch;
    Event completion;
    std::string last_error;
    // Stays in the status while a retry repeats the activities that precede the failed one.
    std::string activity_error;
  };

  Task<Result<>> pass_barrier(MetadataEpoch stage_epoch);
  Task<> run_work(std::shared_ptr<Work> work);
  Task<Result<>> copy_ranges(Metadata metadata);
  Task<Result<>> hand_over_ranges(Metadata metadata);
  // Runs `activity` on every core. Meanwhile `description` is the wait reason in the status.
  Task<Result<>> run_activity(std::string description,
                              std::function<Task<Result<>>(const RecoveryCore&)> activity);
  // Completes when no record up to `positions` is pending for `peer` on any core.
  // Errors: conflict: the stage has ended.
  Task<Result<>> wait_for_replay(NodeId peer, const LogPositions& positions,
                                 MetadataEpoch stage_epoch);
  Task<Result<>> clean_up_ranges(Metadata metadata);
  Task<Result<>> discard_released_ranges();
  // Returns null once the stage has ended.
  Metadata find_stage_metadata(MetadataEpoch stage_epoch) const;

  RecoveryContext& context_;
  std::shared_ptr<Work> work_;
  Semaphore work_mutex_{1};
  bool are_clients_drained_ = false;
  bool has_discarded_released_ranges_ = false;
  // The plan epoch of a transition that is known to change none of the local ranges.
  std::optional<MetadataEpoch> unrelated_plan_epoch_;
  // The start epoch of the last transition that gave this node a range, if only in an earlier plan.
  MetadataEpoch gaining_start_epoch_;
  Timer guard_timer_{[this] {
    context_.released = {};
    spawn(context_.publish_restrictions());
  }};
};

}  // namespace widecore::convergence
