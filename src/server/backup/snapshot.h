#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "model/schema.h"
#include "runtime/task.h"

namespace widecore::server {

class Node;

struct SnapshotRequest {
  std::string name;
  // Called on core 0, about once for each 64 MiB, with the bytes written or read so far.
  std::function<void(uint64_t byte_count)> report_progress;
};

struct SnapshotSummary {
  std::string directory;
  uint64_t byte_count = 0;
};

// These run on core 0 of a node that serves, and use all cores.

// Writes this node's data, which includes every write that was durable here at the call.
// Errors: already_exists. not_ready: the node is recovering data. conflict: a table was changed
//         meanwhile. Those of storage. After an error, no files remain.
Task<Result<SnapshotSummary>> create_snapshot(Node& node, SnapshotRequest request);

// Writes what the stores still have of the only table of `schema`, unless the snapshot is complete
// already. The caller holds the node's snapshot mutex.
// Errors: disk_full: the copy would leave little space. Those of storage.
Task<Result<>> create_dropped_table_snapshot(Node& node, std::string name, Schema schema);

// Writes the snapshot's rows to all of their replicas in this cluster, with their timestamps. It
// may be repeated. Errors: invalid_argument: a table is missing or differs; nothing was written.
//                      Those of the files and of the coordinator.
Task<Result<SnapshotSummary>> restore_snapshot(Node& node, SnapshotRequest request);

}  // namespace widecore::server
