#pragma once

#include "replication/catch_up/catch_up_dependencies.h"

// Both sides of the delivery of missed writes. They run in the catch_up class.
namespace widecore::replication {

class CatchUpService;

void register_replay_handler(const CatchUpDependencies& context, CatchUpService& catch_up);

// Sends `peer` the log records that this core is responsible for, until none remain. One small
// batch is in flight at a time, so the receiver's syncs set the pace. Records that are damaged, or
// that the peer refuses for good, mark it for repair. Errors: those of the log and of the peer;
// progress is kept.
Task<Result<>> replay_backlog(const CatchUpDependencies& context, NodeId peer);

}  // namespace widecore::replication
