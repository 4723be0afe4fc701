#pragma once

#include <string>
#include <vector>

#include "convergence/recovery/peer_verifier.h"
#include "convergence/recovery/range_rebuilder.h"
#include "convergence/recovery/waiver_recorder.h"
#include "convergence/recovery/witness.h"

namespace widecore::convergence {

struct RecoveryStatus {
  bool is_verified = false;
  size_t lost_span_count = 0;
  std::string wait_reason;  // What the verification or the copy waits for, if known.
  // See DiskVerifier::awaits_only_down_replicas().
  bool awaits_only_down_replicas = false;

  bool is_recovering() const { return !is_verified || lost_span_count != 0; }
};

// Notices that this node's disk is empty, old or damaged, keeps the affected ranges out of reads,
// and copies them from the other replicas; see docs/internals/recovery.md. One instance per node,
// on core 0.
class RecoveryService {
 public:
  // `cores` is indexed by core id.
  RecoveryService(rpc::RpcService& rpc, std::vector<RecoveryCore> cores, PurgeService& purge,
                  std::string state_path)
      : context_(rpc, std::move(cores), purge, std::move(state_path)) {}

  // Records a new boot. Call it before the node accepts any write.
  // Errors: unsupported_version, and those of the filesystem.
  // `has_saved_metadata` tells whether the data directory is that of a member.
  Task<Result<>> load_state(bool has_saved_metadata);
  // Call once the node has cluster metadata. It waits, for a bounded time, until the reachable
  // witnesses have been heard and verified. Errors: those of the filesystem.
  Task<Result<>> start_service();
  // See Witness::prepare_stop().
  Task<> prepare_stop() { return witness_.prepare_stop(); }

  RecoveryStatus get_status() const;
  RecoveryContext& get_context() { return context_; }

  // Records the operator's assertion that the disk is not an old copy, for this process. Evidence
  // of a loss still counts. It may be called before start_service().
  void trust_disk() { verifier_.trust_disk(); }
  // Serves the lost and the unverified ranges again after copying what the replicas that are up
  // still have. Returns the number of spans for which a replica was missing.
  // Errors: those of DiskVerifier::accept_missing_witnesses() and of the copy.
  Task<Result<size_t>> accept_data_loss(bool includes_unverified_ranges = true);

 private:
  RecoveryContext context_;
  DiskChecker checker_{context_};
  Witness witness_{context_, checker_};
  PeerVerifier peer_verifier_{context_, witness_};
  DiskVerifier verifier_{context_, checker_};
  WaiverRecorder waiver_recorder_{context_};
  RangeRebuilder rebuilder_{context_, verifier_};
};

}  // namespace widecore::convergence
