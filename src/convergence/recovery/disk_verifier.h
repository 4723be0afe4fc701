#pragma once

#include <set>

#include "convergence/recovery/witness_handover.h"

namespace widecore::convergence {

// Compares the local disk with what the witnesses remember of it. A range is verified once every
// reachable witness has been heard, and the heard replicas of the range cannot all have missed a
// later state of the disk.
class DiskVerifier {
 public:
  DiskVerifier(RecoveryContext& context, WitnessHandover& handover)
      : context_(context), handover_(handover) {}

  void start();

  // Completes when every reachable witness has been heard.
  Event& get_first_round_completion() { return first_round_completion_; }

  // Sends a FenceRequest, and records a loss if the local purge state is behind the peer's.
  Task<Result<>> request_fence(NodeId peer);

  // Verifies the ranges that wait only for unreachable witnesses, and returns their number.
  // Errors: not_ready: a reachable witness has not been heard.
  Task<Result<size_t>> accept_missing_witnesses();
  std::string get_wait_reason() const;

 private:
  Task<> run_verification();
  // Returns true when all `removing_replicas_` are removed, which verifies the provisional spans.
  // Returns false after a cancellation.
  Task<bool> wait_for_removal_outcome();
  bool is_removal_cancelled() const;
  Task<> restrict_provisional_spans();
  Task<> update_restrictions();
  // Whether the local schema has every table that an earlier process can have written to.
  bool is_schema_complete() const;
  Task<> confirm_schema();
  // Returns false if a reachable witness has not been heard yet.
  Task<bool> query_witnesses();
  Task<Result<>> request_replay(NodeId peer);
  Task<> handle_replay_response(NodeId peer, ReplayWaitResponse response);
  // Fetches the writes of `source`, which is up but unreachable, through the heard replicas.
  Task<Result<>> request_relays(NodeId source);
  // Compares the disk with what `source` has witnessed, once `relay` has delivered its writes.
  Task<Result<>> request_relayed_check(NodeId source, NodeId relay);
  Task<> pull_dropped_writes(NodeId peer);
  std::set<NodeId> list_pending_witnesses() const;
  bool is_reachable(NodeId peer, const Error& error) const;
  // Whether no earlier process can have acknowledged a write that no recorded loss covers.
  bool is_rollback_harmless() const;
  bool is_span_verified(const ReplicatedSpan& part, const std::set<NodeId>& witnesses) const;
  bool is_span_verified(const ReplicatedSpan& part, const std::set<NodeId>& witnesses,
                        const cluster::Topology& topology) const;
  // The verified spans that would be unverified if `removing_replicas_` were participants.
  TableSpans compute_provisional_spans() const;
  TableSpans compute_unverified_spans(const std::set<NodeId>& witnesses) const;
  std::string describe_missing_replicas() const;
  Task<> publish_progress();
  void retain_witnessed_boots(const Uuid& host_id, uint64_t last_boot_id);
  // Adds a total loss if the disk lacks `witnessed`, which a witness at `epoch` has reported.
  void compare_position(const std::optional<DiskPosition>& witnessed, cluster::Epoch epoch,
                        std::string_view witness_name);
  // Errors: not_ready: the local metadata is before `epoch`.
  Result<> compare_epoch(cluster::Epoch epoch);
  Task<Result<>> compare_purge_state(NodeId peer, const PurgeState& peer_state);
  Task<Result<>> commit_losses();
  Task<Result<DiskPosition>> handle_observation(rpc::Endpoint source, ObservationRequest request);

  RecoveryContext& context_;
  WitnessHandover& handover_;
  MonotonicTime start_time_;
  std::set<NodeId> fenced_peers_;
  std::set<NodeId> heard_peers_;  // They have also completed their replay.
  // Each source and relay of request_relayed_check(). The source counts as heard in the ranges of
  // the relay, while the relay does.
  std::set<std::pair<NodeId, NodeId>> relayed_checks_;
  // The witnesses that continue an observation from the last state of the disk on, each with the
  // nodes that have handed it over.
  std::set<std::pair<NodeId, std::set<NodeId>>> continuous_peers_;
  TableSpans previously_unverified_;  // `continuous_peers_` does not apply to these spans.
  // They stay in RecoveryContext::pending_pull_sources until the spans that they had verified are
  // restricted again.
  std::set<NodeId> failed_pull_sources_;
  std::set<NodeId> removing_replicas_;  // As of the last update_restrictions().
  bool has_committed_schema_ = false;   // This process has caught up with the metadata log.
  bool accepts_missing_witnesses_ = false;
  std::string wait_reason_ = "the witnesses have not answered yet";
  Event first_round_completion_;
  Event completion_;
};

}  // namespace widecore::convergence
