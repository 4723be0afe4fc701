#pragma once

#include <variant>

#include "convergence/purge/purge_state.h"
#include "model/placement.h"
#include "rpc/verb.h"

// The calls of purge rounds. They go to core 0 of a node.
namespace widecore::convergence {

// Since `time`, some nodes have refused the writes of coordinators that lack `version` of the
// TimestampFloors.
struct FloorInstallation {
  uint64_t version = 0;
  WallSeconds time = 0;
  WIDECORE_FIELDS(version, time)

  // Makes the statement hold for the nodes of `other` too.
  void include_nodes(const FloorInstallation& other) {
    version = std::min(version, other.version);
    time = std::max(time, other.time);
  }
};

struct PurgeProbeResponse {
  uint64_t process_id = 0;  // Random, and new in each run of the server.
  WallSeconds wall_time = 0;
  PurgeEpoch max_epoch;  // Of the requested tokens.
  // The announcements of batch replays that the process has received.
  uint64_t batch_replay_count = 0;
  // The latest that is old enough for a round which begins now. Release 0.3.0 has none.
  FloorInstallation floors{};
  WallSeconds backward_step_time = 0;  // See PurgeState. Release 0.3.0 has none.
  WIDECORE_FIELDS(process_id, wall_time, max_epoch, batch_replay_count, floors, backward_step_time)
};

struct PurgeProbeRequest {
  static constexpr rpc::Verb kVerb{96, rpc::Lane::control, SchedulingClass::system};
  using Response = PurgeProbeResponse;

  Token first_token = 0;
  Token last_token = 0;
  WIDECORE_FIELDS(first_token, last_token)
};

// It is answered when the state is durable and in force on all cores, and every mutation that was
// admitted under the earlier state is visible.
struct PurgeRaiseRequest {
  static constexpr rpc::Verb kVerb{97, rpc::Lane::control, SchedulingClass::system};
  using Response = std::monostate;

  // The request is refused unless both are those of the receiver.
  uint64_t process_id = 0;
  MetadataEpoch topology_epoch;
  Token first_token = 0;
  Token last_token = 0;
  WallSeconds min_write_time = 0;
  RangePurgeState range_state;
  // If it is not that of the receiver, a range_state with a min_replay_time is refused.
  std::optional<uint64_t> batch_replay_count;
  WIDECORE_FIELDS(process_id, topology_epoch, first_token, last_token, min_write_time, range_state,
                  batch_replay_count)
};

struct PurgeStateRequest {
  static constexpr rpc::Verb kVerb{98, rpc::Lane::bulk, SchedulingClass::system};
  // Absent if the node has lost its state.
  using Response = std::optional<PurgeState>;

  // The receiver first starts a durable hold of these tables.
  std::vector<TableId> held_table_ids;
  // If set, no round that has already probed the receiver raises its min_replay_time or horizon
  // beyond those of the response.
  bool announces_batch_replay = false;
  WIDECORE_FIELDS(held_table_ids, announces_batch_replay)
};

// It is answered when the reset is durable and in force on all cores. Running rounds then fail.
struct PurgeResetRequest {
  static constexpr rpc::Verb kVerb{100, rpc::Lane::control, SchedulingClass::system};
  using Response = std::monostate;

  PurgeReset reset;
  WIDECORE_FIELDS(reset)
};

// The timestamp floors that a node needs to purge its tombstones, if they are above the present.
using NeededFloors = std::map<TableId, Timestamp>;

// The response also covers those of `delegated_nodes` that answer the receiver in `timeout_ms`.
struct NeededFloorsRequest {
  static constexpr rpc::Verb kVerb{150, rpc::Lane::bulk, SchedulingClass::system};
  using Response = NeededFloors;

  std::vector<NodeId> delegated_nodes;
  uint32_t timeout_ms = 0;
  // A core with an earlier schema reports nothing, because its options may be outdated.
  uint64_t min_change_count = 0;
  WIDECORE_FIELDS(delegated_nodes, timeout_ms, min_change_count)
};

// Returns the estimated floors that cover all that the node has purged. The node first applies the
// metadata of `epoch`, after which it purges nothing without a floor.
struct EstimatedFloorsRequest {
  static constexpr rpc::Verb kVerb{151, rpc::Lane::bulk, SchedulingClass::system};
  using Response = NeededFloors;

  MetadataEpoch epoch;
  WIDECORE_FIELDS(epoch)
};

}  // namespace widecore::convergence
