#pragma once

namespace widecore::cluster {
class ClusterService;
}

namespace widecore::server {

class CqlServer;

// From now on, sends the schema, topology and status changes that `cluster` observes to the
// connections of `server`. Both belong to the current core.
void publish_cluster_events(cluster::ClusterService& cluster, CqlServer& server);

}  // namespace widecore::server
