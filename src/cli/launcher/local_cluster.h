#pragma once

#include <string>

#include "cli/launcher/cluster_layout.h"
#include "runtime/clock.h"
#include "runtime/task.h"

// The operations of `widecore cluster`. They print their progress to standard output.
namespace widecore::cli {

// Both return once the nodes serve CQL. After a failure they stop the processes that they started.
Task<Result<>> start_cluster(std::string directory, LayoutFlags flags, Duration timeout);
Task<Result<>> start_node(std::string directory, uint32_t number, LayoutFlags flags,
                          Duration timeout);
// Sends SIGTERM, and SIGKILL to a node that does not exit. Returns once all have exited.
Task<Result<>> stop_cluster(std::string directory);
Task<Result<>> print_cluster_status(std::string directory, bool prints_json);

}  // namespace widecore::cli
