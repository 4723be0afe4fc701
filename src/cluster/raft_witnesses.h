#pragma once

#include "cluster/failure_detector.h"

namespace widecore::cluster {

// Returns the greatest RaftRecord::version that the other voters have received from `server`, the
// local one. It waits, without a time limit, until it has heard every voter that is up and at least
// one, if there are any.
Task<uint64_t> fetch_witnessed_version(raft::ServerId server, Transport& transport,
                                       MetadataReplica& replica,
                                       const FailureDetector& failure_detector);

}  // namespace widecore::cluster
