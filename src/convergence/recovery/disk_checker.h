#pragma once

#include "convergence/recovery/recovery_context.h"

namespace widecore::convergence {

// Compares the local disk with what a witness reports, and records a loss if the disk is behind.
class DiskChecker {
 public:
  explicit DiskChecker(RecoveryContext& context) : context_(context) {}

  // Starts to answer the observations of witnesses.
  void start();

  // Adds a total loss if the disk lacks `witnessed`, which a witness at `epoch` has reported.
  void compare_position(const std::optional<DiskPosition>& witnessed, MetadataEpoch epoch,
                        std::string_view witness_name);
  // Errors: not_ready: the local metadata is before `epoch`.
  Result<> compare_epoch(MetadataEpoch epoch);
  // Errors of both: not_ready: a loss cannot be saved.
  Task<Result<>> compare_purge_state(NodeId peer, const PurgeState& peer_state);
  Task<Result<>> commit_losses();

 private:
  // Records the gained spans as damaged, if the disk has lost data and lacks their gain.
  bool add_forgotten_gains();
  void retain_witnessed_boots(const Uuid& host_id, uint64_t last_boot_id);
  Task<Result<ObservationResponse>> handle_observation(rpc::Endpoint source,
                                                       ObservationRequest request);

  RecoveryContext& context_;
  MetadataEpoch checked_plan_epoch_;  // Of the last add_forgotten_gains() that had an effect.
};

}  // namespace widecore::convergence
