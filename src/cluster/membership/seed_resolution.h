#pragma once

#include "cluster/cluster_options.h"
#include "runtime/task.h"

namespace widecore::cluster {

// The present addresses of the seeds, without those whose names do not resolve.
Task<std::vector<SocketAddress>> resolve_seeds(const ClusterOptions& options,
                                               uint16_t default_port);

}  // namespace widecore::cluster
