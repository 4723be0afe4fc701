#pragma once

#include <set>

#include "cluster/metadata_log/raft_driver.h"

namespace widecore::cluster {

// Replaces a Raft group that has lost its quorum by one whose only voter is the local node. The new
// log has every entry that a reachable member has, and revokes the server ids of the old group.
// Errors: unavailable: a participant outside `lost_nodes` does not answer. Nothing has changed.
//         timeout: the new group is not saved yet.
Task<Result<>> replace_raft_group(std::set<NodeId> lost_nodes, Transport& transport,
                                  RaftDriver& raft, MetadataReplica& replica);

// A value identifies the fields of a user type by index, and clients see the indexes, so a recovery
// can skip none. Errors: invalid_argument: `change` adds a field, and its keyspace has a column
// with a user type that is older than a recovery, and so may have values of a field that only the
// lost log had.
Result<> check_no_lost_field_is_reused(const MetadataState& state, const SchemaChange& change);

}  // namespace widecore::cluster
