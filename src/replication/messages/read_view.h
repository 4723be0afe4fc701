#pragma once

#include <map>
#include <set>

#include "base/serialization.h"
#include "model/placement.h"
#include "model/read_command.h"

namespace widecore::replication {

using SnapshotId = uint64_t;
using SnapshotIds = std::map<NodeId, SnapshotId>;

// One state of a partition for several reads: a snapshot on each replica whose data the first read
// used. The caller owns it, and any replica can coordinate its next read.
//
// A read with a closed view opens it. If a read sets `is_lost`, it has closed the view and its
// result is meaningless; the caller discards the view's earlier results and starts again. End with
// Coordinator::close_view(). The snapshots expire at the deadline otherwise.
struct ReadView {
  bool is_open() const { return !snapshot_ids.empty(); }

  SnapshotIds snapshot_ids;
  MetadataEpoch placement_version;  // With which those replicas satisfied the consistency level.
  bool is_lost = false;
  uint32_t loss_count = 0;
  // They caused a loss, so a later opening uses them only if it must.
  std::set<NodeId> avoided_nodes;
  // An earlier result of the command that opens the view, or null. A replica with an equal result
  // then sends no data. It is not forwarded.
  const ReadResult* expected_result = nullptr;
  WIDECORE_FIELDS(snapshot_ids, placement_version, is_lost, loss_count, avoided_nodes)
};

}  // namespace widecore::replication
