#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "replication/messages/replicated_write.h"
#include "runtime/task.h"

namespace widecore::replication {

// In the lists of a CursorState, it stands for every peer.
inline constexpr NodeId kAllPeers = std::numeric_limits<NodeId>::max();

// The durable part of one core's pending set. Outdated cursors only cause duplicate deliveries.
struct CursorState {
  // The records from this sequence on are examined again after a restart.
  LogSequence default_cursor{1};
  // The peers that may also lack earlier records.
  std::map<NodeId, LogSequence> lagging_cursors;
  // By RepairCause.
  std::vector<NodeId> peers_with_dropped_writes;
  std::vector<NodeId> peers_with_copied_ranges;
  // The store may have lost or discarded the data of earlier records, although the log has them.
  LogSequence first_intact_sequence{1};
  // The functions below set this. It is false in the file of a version that did not mark every peer
  // that may lack data.
  bool has_complete_marks = false;
  // See DeliveryTracker::get_lost_records_end(). Any record may be lost for a peer in
  // `peers_with_dropped_writes` that has no entry.
  std::map<NodeId, LogSequence> lost_record_ends;
  WIDECORE_FIELDS(default_cursor, lagging_cursors, peers_with_dropped_writes,
                  peers_with_copied_ranges, first_intact_sequence, has_complete_marks,
                  lost_record_ends)

  LogSequence get_min_cursor() const;
  bool operator==(const CursorState&) const = default;
};

inline std::string get_cursor_path(const std::string& store_directory) {
  return store_directory + "/catch_up_cursors";
}

// The result marks all peers if the marks of the file may be incomplete.
// Errors: not_found, io_error, corruption, unsupported_version.
Task<Result<CursorState>> load_cursor_state(std::string path);
// Replaces the file atomically and durably.
Task<Result<>> save_cursor_state(std::string path, CursorState state);

}  // namespace widecore::replication
