#pragma once

#include "runtime/synchronization.h"
#include "runtime/task.h"

namespace widecore::server {

class Node;

// The exit status that asks the supervisor to start the process again: EX_TEMPFAIL.
inline constexpr int kRestartExitStatus = 75;

// After `request` is set, waits until every quorum can spare `node`, drains it, and ends the
// process with kRestartExitStatus. Any number of nodes may do this at once. Runs on core 0.
Task<> serve_restart_request(Node& node, Event& request);

}  // namespace widecore::server
