#pragma once

#include <set>

#include "replication/catch_up/catch_up_dependencies.h"

// The receiver's side of the delivery of missed writes. It runs in the catch_up class.
namespace widecore::replication {

class CatchUpService;

// A stale replica leaves no slack for another failure, but no request waits for its replay.
inline constexpr double kReplayBacklog = 0.5;

struct ReplayRequest {
  static constexpr rpc::Verb kVerb = kReplayVerb;
  static constexpr Duration kTimeout = 10s;
  // The number of writes that were refused. All others are synced.
  using Response = uint32_t;

  Bytes writes;  // Concatenated ReplicatedWrite encodings.
  bool has_large_backlog = false;
  // Replicas that some of the writes do not name, and with which the sender awaits a repair. The
  // receiver needs one too, even if it has just had one.
  std::set<NodeId> unnamed_replicas;
  // One OriginId encoding for each write. Earlier releases neither send nor read them.
  Bytes origin_ids;
  // The sender's Topology::placement_epoch. Earlier releases neither send nor read it.
  std::optional<MetadataEpoch> placement_epoch;
  WIDECORE_FIELDS(writes, has_large_backlog, unnamed_replicas, origin_ids, placement_epoch)
};

// What happens to a write that this core has stored before.
enum class DuplicatePolicy : uint8_t { skip, store };

void register_replay_handler(const CatchUpDependencies& context, CatchUpService& catch_up);

// Logs and syncs the writes of `request`, and returns the number of those that were refused for
// good. Errors: the transient ones, and those of LocalReplica::parse_write().
Task<Result<uint32_t>> store_replayed_writes(const CatchUpDependencies& context,
                                             ReplayRequest request, DuplicatePolicy policy);

// Tells whether sending a write again could succeed.
bool is_transient(ErrorCode code);

}  // namespace widecore::replication
