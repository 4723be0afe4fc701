#pragma once

#include "base/result.h"

namespace widecore::replication {

// What is known about a write that has ended with stale_metadata.
enum class StaleWriteState : uint8_t {
  // It may be stored, and may have started after the schema change took effect.
  unknown,
  // No replica has it, so its statement can be evaluated again.
  not_stored,
  // It may be stored, but had a schema lease, so it keeps the meaning that it had before the
  // change.
  precedes_change,
};

// The state is in the replica counts, which every protocol version passes on with an error. Nodes
// of version 3 and below leave them 0.
inline void set_stale_write_state(Error& error, StaleWriteState state) {
  if (error.code != ErrorCode::stale_metadata) return;
  error.replicas.received = state == StaleWriteState::precedes_change;
  error.replicas.failed = state == StaleWriteState::not_stored;
}

// Returns `unknown` for any other error.
inline StaleWriteState get_stale_write_state(const Error& error) {
  if (error.code != ErrorCode::stale_metadata) return StaleWriteState::unknown;
  if (error.replicas.received != 0) return StaleWriteState::precedes_change;
  return error.replicas.failed != 0 ? StaleWriteState::not_stored : StaleWriteState::unknown;
}

}  // namespace widecore::replication
