#pragma once

#include <set>

#include "cluster/failure_detector.h"

namespace widecore::cluster {

// Returns the greatest RaftRecord::version that the other voters have received from `server`, the
// local one. It waits, without a time limit, until it has heard every voter that is up and at least
// one, if there are any. It skips `heard_nodes`, and adds the nodes that answer to them.
Task<uint64_t> fetch_witnessed_version(raft::ServerId server, Transport& transport,
                                       MetadataReplica& replica,
                                       const FailureDetector& failure_detector,
                                       std::set<NodeId>& heard_nodes);

// Returns true once another voter that is not in `heard_nodes` is up, or false if there is none.
Task<bool> wait_for_unheard_voter(const Transport& transport, const MetadataReplica& replica,
                                  const FailureDetector& failure_detector,
                                  const std::set<NodeId>& heard_nodes);

}  // namespace widecore::cluster
