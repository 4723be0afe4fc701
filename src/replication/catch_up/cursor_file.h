#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "replication/replicated_write.h"
#include "runtime/task.h"

namespace widecore::replication {

// The durable part of one core's pending set. An outdated copy only causes duplicate deliveries.
struct CursorState {
  // The records from this sequence on are examined again after a restart.
  LogSequence default_cursor = 1;
  // The peers that may also lack earlier records.
  std::map<NodeId, LogSequence> lagging_cursors;
  std::vector<NodeId> peers_needing_repair;
  WIDECORE_FIELDS(default_cursor, lagging_cursors, peers_needing_repair)

  bool operator==(const CursorState&) const = default;
};

// Errors: not_found, io_error, corruption, unsupported_version.
Task<Result<CursorState>> load_cursor_state(std::string path);
// Replaces the file atomically and durably.
Task<Result<>> save_cursor_state(std::string path, const CursorState& state);

}  // namespace widecore::replication
