#pragma once

#include <string>

#include "base/result.h"
#include "runtime/task.h"
#include "server/backup/progress_counter.h"
#include "server/backup/table_selection.h"

// These run on core 0 of a node that serves, and use all cores.
namespace widecore::server {

class Node;
struct DroppedTable;

struct SnapshotRequest {
  std::string name;
  TableSelection selection;
  std::optional<std::string> base_name;  // Makes the snapshot incremental.
  ProgressListener report_progress;
};

struct SnapshotSummary {
  std::string directory;
  uint64_t byte_count = 0;
};

// Writes this node's data, which includes every write that was durable here at the call.
// Errors: already_exists. not_ready: the node is recovering data. conflict: a table was changed
//         meanwhile. Those of storage. After an error, no files remain.
Task<Result<SnapshotSummary>> create_snapshot(Node& node, SnapshotRequest request);

// Links the files that the stores still have of `table`, or else copies its rows, unless the
// snapshot is complete already. The caller holds the node's snapshot mutex.
// Errors: disk_full: the copy would leave little space. Those of storage.
Task<Result<>> create_dropped_table_snapshot(Node& node, const DroppedTable& table);

}  // namespace widecore::server
