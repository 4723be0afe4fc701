#pragma once

#include "runtime/task.h"
#include "server/backup/snapshot_origin.h"

// One replica may purge a deletion that another replica's snapshot lacks. These functions record
// what reveals that at a restore. They run on core 0.
namespace widecore::server {

class Node;

// Sets is_caught_up and delivered_time of each range. Call it before any data is read. It waits a
// few seconds at most for the other replicas to deliver their writes.
Task<> record_delivered_times(Node& node, SnapshotOrigin& origin);

// Sets final_horizon of each range, and gc_grace_seconds of the tables of `schema`. Call it after
// all data was read.
void record_final_horizons(Node& node, const Schema& schema, SnapshotOrigin& origin);

}  // namespace widecore::server
