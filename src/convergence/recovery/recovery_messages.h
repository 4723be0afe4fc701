#pragma once

#include <optional>
#include <set>

#include "cluster/cluster_metadata.h"
#include "convergence/purge/purge_state.h"
#include "convergence/recovery/recovery_state.h"
#include "rpc/verb.h"

// The messages of recovery. All travel between the cores 0 of two nodes.
namespace widecore::convergence {

struct ObservationResponse : DiskPosition {
  // Whether the disk may lack, at this position, a write that an earlier process has acknowledged.
  bool is_unverified = false;
  WIDECORE_FIELDS(boot_id, boot_number, log_positions, gain_count, pause_count, is_unverified)
};

// From a witness. The receiver durably records a loss if it lacks `last_position`, and responds
// with its present position.
struct ObservationRequest {
  static constexpr rpc::Verb kVerb{112, rpc::Lane::control, SchedulingClass::system};
  using Response = ObservationResponse;

  Uuid cluster_id;
  MetadataEpoch epoch;
  std::optional<DiskPosition> last_position;
  WIDECORE_FIELDS(cluster_id, epoch, last_position)
};

struct AcknowledgementFenceResponse {
  // Stands for a record that release 0.3.0 sends.
  struct UnusedRecord {
    NodeId node = 0;
    WIDECORE_FIELDS(node)
  };

  MetadataEpoch epoch;
  PurgeState purge_state;
  std::vector<Loss> losses;
  std::optional<DiskPosition> position;  // The witness's own.
  std::vector<UnusedRecord> unused_records;
  bool unused_flag = false;
  // The exclusions during which the witness has received all of the sender's data.
  std::set<Exclusion> delivery_exclusions;
  bool has_lost_observations = false;  // Of the sender. See RecoveryState::reobserved_peers.
  WIDECORE_FIELDS(epoch, purge_state, losses, position, unused_records, unused_flag,
                  delivery_exclusions, has_lost_observations)
};

// To a witness. It observes the sender, durably records its boot, and voids the sender's
// acknowledgements of unfinished writes.
struct AcknowledgementFenceRequest {
  static constexpr rpc::Verb kVerb{113, rpc::Lane::control, SchedulingClass::system};
  using Response = AcknowledgementFenceResponse;

  Uuid cluster_id;
  NodeId node = 0;
  // As in an ObservationRequest, so that the response shows a rollback that only the sender knows.
  MetadataEpoch epoch;
  std::optional<DiskPosition> last_position;
  WIDECORE_FIELDS(cluster_id, node, epoch, last_position)
};

struct ReplayWaitResponse {
  // Set if the witness has dropped writes from its backlog, so that the replay may be incomplete.
  bool needs_pull = false;
  std::map<Exclusion, Waiver> waivers;  // Those that the witness has saved for the sender.
  WIDECORE_FIELDS(needs_pull, waivers)
};

// To a witness, after a AcknowledgementFenceRequest. It completes when the witness has sent again
// the writes that the sender may have acknowledged after it was last observed.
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
  // If set, only the writes that the receiver has logged count, and its disk may be unverified.
  bool is_log_only = false;
  // If set, `peer` may still await its first comparison with the receiver. See RepairCause.
  bool accepts_new_partner = false;
  WIDECORE_FIELDS(cluster_id, peer, is_log_only, accepts_new_partner)
};

// To a witness, after a AcknowledgementFenceRequest, if the sender cannot reach `source`. The
// receiver waits for the writes that `source` has logged for it, and then replays as for a
// ReplayWaitRequest.
struct RelayRequest {
  static constexpr rpc::Verb kVerb{122, rpc::Lane::control, SchedulingClass::system};
  using Response = ReplayWaitResponse;

  Uuid cluster_id;
  NodeId node = 0;
  NodeId source = 0;
  WIDECORE_FIELDS(cluster_id, node, source)
};

struct WitnessReport {
  MetadataEpoch epoch;
  PurgeState purge_state;
  std::optional<DiskPosition> last_position;
  WIDECORE_FIELDS(epoch, purge_state, last_position)
};

// From `peer`, to a witness that has completed its RelayRequest and passes this on to `source`. The
// response has what an observation and a fence would have told `peer`.
// Errors: not_ready: the relayed writes may lack one that `peer` has acknowledged.
struct WitnessReportRequest {
  static constexpr rpc::Verb kVerb{124, rpc::Lane::control, SchedulingClass::system};
  using Response = WitnessReport;

  Uuid cluster_id;
  NodeId peer = 0;
  NodeId source = 0;
  WIDECORE_FIELDS(cluster_id, peer, source)
};

// Succeeds if the receiver will complete no write with a topology from before `epoch`, also after
// a restart. Errors: not_ready.
struct ExclusionBarrierRequest {
  static constexpr rpc::Verb kVerb{140, rpc::Lane::control, SchedulingClass::system};
  using Response = std::monostate;

  Uuid cluster_id;
  MetadataEpoch epoch;
  WIDECORE_FIELDS(cluster_id, epoch)
};

}  // namespace widecore::convergence
