#pragma once

#include <optional>

#include "base/serialization.h"
#include "model/cell.h"
#include "model/consistency_level.h"
#include "rpc/verb.h"
#include "runtime/clock.h"

namespace widecore::replication {

// Like kForwardVerb, for a write with RequestOptions::is_increment. It requires Feature::counters.
inline constexpr rpc::Verb kIncrementVerb{250, rpc::Lane::increment, SchedulingClass::write};

// The payload of kForwardVerb and kIncrementVerb.
struct ForwardedRequest {
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  Duration timeout{};
  bool has_blocking_read_repair = true;
  bool is_write = false;
  WallSeconds creation_time = 0;
  MetadataEpoch placement_version;  // Of the sender's ReplicaMap.
  Bytes operation;                  // A Mutation, or a ReadCommand and optionally a ReadView.
  // Protocol version 1 has neither these members nor the error stale_metadata.
  std::optional<MetadataEpoch> schema_epoch;
  bool is_replay = false;
  uint64_t required_replica_mask = 0;  // From protocol version 6 on.
  WIDECORE_FIELDS(consistency, timeout, has_blocking_read_repair, is_write, creation_time,
                  placement_version, operation, schema_epoch, is_replay, required_replica_mask)
};

// The first byte of a response. An error follows, or a read result and the request's view. These
// errors are final, whereas an RPC error makes the sender try another replica. `refusal` repeats
// WriteOutcome::not_applied for release 0.3.0.
enum class ForwardedOutcome : char { success, failure, refusal };

}  // namespace widecore::replication
