#pragma once

#include "runtime/task.h"
#include "server/configuration.h"

// A seed without data cannot tell its first start from one after the loss of its disk. So it founds
// a cluster by itself only if that is confined to one machine, and a file beside the data directory
// would have recorded an earlier membership.
namespace widecore::server {

// Whether the node may found a cluster without the admin command found-cluster.
Task<bool> check_founding_is_safe(const Configuration& configuration);
// Call it once the node is a member. It logs a warning if it cannot write the file.
Task<> record_membership(const Configuration& configuration);

}  // namespace widecore::server
