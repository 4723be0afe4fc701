#pragma once

#include <optional>

#include "cluster/cluster_metadata.h"
#include "convergence/purge/purge_state.h"
#include "convergence/recovery/recovery_state.h"
#include "rpc/verb.h"

// The messages of recovery. All travel between the cores 0 of two nodes.
namespace widecore::convergence {

// From a witness. The receiver durably records a loss if it lacks `last_position`, and responds
// with its present position.
struct ObservationRequest {
  static constexpr rpc::Verb kVerb{112, rpc::Lane::control, SchedulingClass::system};
  using Response = DiskPosition;

  Uuid cluster_id;
  cluster::Epoch epoch = 0;
  std::optional<DiskPosition> last_position;
  WIDECORE_FIELDS(cluster_id, epoch, last_position)
};

struct FenceResponse {
  cluster::Epoch epoch = 0;
  PurgeState purge_state;
  std::vector<Loss> losses;
  WIDECORE_FIELDS(epoch, purge_state, losses)
};

// To a witness. It observes the sender, durably records its boot, and voids the sender's
// acknowledgements of unfinished writes.
struct FenceRequest {
  static constexpr rpc::Verb kVerb{113, rpc::Lane::control, SchedulingClass::system};
  using Response = FenceResponse;

  Uuid cluster_id;
  NodeId node = 0;
  WIDECORE_FIELDS(cluster_id, node)
};

struct ReplayWaitResponse {
  // Set if the witness has dropped writes from its backlog, so that the replay may be incomplete.
  bool needs_pull = false;
  WIDECORE_FIELDS(needs_pull)
};

// To a witness, after a FenceRequest. It completes when the witness has sent again the writes that
// the sender may have acknowledged after it was last observed.
struct ReplayWaitRequest {
  static constexpr rpc::Verb kVerb{114, rpc::Lane::control, SchedulingClass::system};
  using Response = ReplayWaitResponse;

  Uuid cluster_id;
  NodeId node = 0;
  WIDECORE_FIELDS(cluster_id, node)
};

// To a witness of `peer`. It completes when `peer` has all that the receiver stores of the ranges
// that they share, with the receiver's losses. Errors: not_ready: that cannot be confirmed soon.
struct DeliveryWaitRequest {
  static constexpr rpc::Verb kVerb{121, rpc::Lane::control, SchedulingClass::system};
  using Response = std::vector<Loss>;

  Uuid cluster_id;
  NodeId peer = 0;
  WIDECORE_FIELDS(cluster_id, peer)
};

}  // namespace widecore::convergence
