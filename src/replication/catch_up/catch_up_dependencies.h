#pragma once

#include "replication/replica/local_replica.h"

namespace widecore::replication {

// The services of one core that catch-up uses.
struct CatchUpDependencies {
  const ReplicationOptions& options;
  rpc::RpcService& rpc;
  cluster::ClusterService& cluster;
  storage::Store& store;
  ReplicationMetrics& metrics;
  ReplicaDirectory& directory;
  DeliveryTracker& deliveries;
  LocalReplica& local_replica;
};

}  // namespace widecore::replication
