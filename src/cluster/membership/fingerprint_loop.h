#pragma once

#include "cluster/metadata_log/log_client.h"
#include "cluster/metadata_log/metadata_replica.h"

namespace widecore::cluster {

// Keeps NodeInfo::machine_fingerprint of the local node equal to `fingerprint`. They differ after a
// move and after an upgrade. It never completes.
Task<> run_fingerprint_loop(MetadataReplica& replica, LogClient& log_client, NodeId local_node_id,
                            uint64_t fingerprint);

}  // namespace widecore::cluster
