#pragma once

#include <set>
#include <string>

#include "backup/backup_context.h"
#include "base/result.h"

namespace widecore::backup {

// Call once, on core 0, before the node serves clients. `gates` is by core.
void connect_batch_gates(BackupContext& context, std::vector<cql::BatchGate*> gates);

// Returns the result of `work`, and meanwhile has all reachable nodes delay the logged batches of
// `keyspaces`. Those that wait proceed after each `window`, so none is delayed for longer. With
// `is_strict`, the first window refuses the batches that cannot wait. It runs on core 0.
Task<Result<>> run_with_paused_batches(BackupContext& context, std::set<std::string> keyspaces,
                                       Duration window, Task<Result<>> work,
                                       bool is_strict = false);

}  // namespace widecore::backup
