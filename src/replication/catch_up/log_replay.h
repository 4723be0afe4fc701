#pragma once

#include "replication/catch_up/catch_up_dependencies.h"

// The sender's side of the delivery of missed writes. It runs in the catch_up class.
namespace widecore::replication {

// Sends `peer` the log records that this core is responsible for, until none remain. A few small
// batches are in flight at a time, so the receiver's syncs set the pace. Records that are damaged,
// or that the peer refuses for good, mark it for repair. Errors: those of the log and of the peer;
// progress is kept.
Task<Result<>> replay_backlog(const CatchUpDependencies& context, NodeId peer);

}  // namespace widecore::replication
