#pragma once

#include <set>

#include "convergence/recovery/recovery_context.h"

namespace widecore::convergence {

// Compares the local disk with what the witnesses remember of it. A range is verified once every
// reachable witness, and at least one other replica of the range, has been heard.
class DiskVerifier {
 public:
  explicit DiskVerifier(RecoveryContext& context) : context_(context) {}

  void start();

  // Completes when every reachable witness has been heard.
  Event& get_first_round_completion() { return first_round_completion_; }

  // Sends a FenceRequest, and records a loss if the local purge state is behind the peer's.
  Task<Result<>> request_fence(NodeId peer);

 private:
  Task<> run_verification();
  // Returns false if a reachable witness has not been heard yet.
  Task<bool> query_witnesses();
  Task<Result<>> request_replay(NodeId peer);
  Task<> pull_dropped_writes(NodeId peer);
  std::set<NodeId> list_pending_witnesses() const;
  bool is_reachable(NodeId peer, const Error& error) const;
  TableSpans compute_unverified_spans() const;
  Task<Result<>> compare_purge_state(NodeId peer, const PurgeState& peer_state);
  Task<Result<>> commit_losses();
  Task<Result<DiskPosition>> handle_observation(rpc::Endpoint source, ObservationRequest request);

  RecoveryContext& context_;
  MonotonicTime start_time_;
  std::set<NodeId> fenced_peers_;
  std::set<NodeId> heard_peers_;  // They have also completed their replay.
  Event first_round_completion_;
};

}  // namespace widecore::convergence
