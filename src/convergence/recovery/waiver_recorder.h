#pragma once

#include <map>
#include <span>

#include "convergence/recovery/recovery_context.h"

namespace widecore::convergence {

// Saves a Waiver for each suspended or removing node that shares a range with the local one, so
// that neither needs all other replicas after its next start. See docs/internals/recovery.md.
class WaiverRecorder {
 public:
  explicit WaiverRecorder(RecoveryContext& context) : context_(context) {}

  void start();

 private:
  Task<> run_recording_loop();
  // Succeeds when nothing is left to save for `exclusion`, which is one of `metadata`.
  // Errors: not_ready: the disk is not verified. Those of the calls and of the filesystem.
  Task<Result<>> record_waiver(const cluster::ClusterMetadata& metadata,
                               std::span<const ReplicatedSpan> parts, Exclusion exclusion);
  Task<Result<>> record_delivery(Exclusion exclusion, NodeId source);
  // Passes an ExclusionBarrierRequest on the local node and on all `peers`.
  Task<Result<>> request_barriers(const std::set<NodeId>& peers, MetadataEpoch epoch);
  Task<Result<>> check_local_barrier(MetadataEpoch epoch);
  // Completes when the accepted writes are synced, and the recovery state has their positions.
  Task<> sync_commit_logs();

  RecoveryContext& context_;
  size_t waived_exclusion_count_ = 0;
  std::map<NodeId, MetadataEpoch> barrier_epochs_;  // The last that each peer has passed.
};

}  // namespace widecore::convergence
