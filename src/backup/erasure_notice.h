#pragma once

#include "base/result.h"
#include "runtime/task.h"

// Until its own erasure, a peer has deleted values in its log and its SSTables. A notice keeps it
// from sending them to a node that is erased already. These functions run on core 0.
namespace widecore::backup {

struct BackupContext;

// Call it once, after the purge service has started.
void register_erasure_handler(BackupContext& context);

// Makes the nodes that share a range with this one flush their logs, and makes all nodes merge the
// SSTables that they stream from now on.
// Errors: those of the call to a node that shares a range. not_ready: this node is copying data.
Task<Result<>> announce_erasure(BackupContext& context);

}  // namespace widecore::backup
