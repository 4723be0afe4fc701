#pragma once

#include "replication/hot_keys/hot_key_monitor.h"
#include "replication/request/forwarder.h"
#include "replication/write/schema_leases.h"
#include "replication/write/size_limits.h"
#include "replication/write/write_round.h"

namespace widecore::replication {

inline bool is_single_replica_level(ConsistencyLevel level) {
  return level <= ConsistencyLevel::one || level == ConsistencyLevel::local_one;
}

// Coordinates single-partition writes on the owning core of a replica. The contracts are those of
// Coordinator. One instance per core.
class WriteCoordinator {
 public:
  WriteCoordinator(cluster::ClusterService& cluster, storage::Store& store,
                   ReplicaDirectory& directory, DeliveryTracker& deliveries,
                   LocalReplica& local_replica, HotKeyMonitor& hot_keys, RequestPlanner& planner,
                   Forwarder& forwarder, SchemaLeases& schema_leases, SizeLimits& size_limits,
                   WriteRoundFactory& rounds, ReplicationMetrics& metrics)
      : cluster_(cluster),
        store_(store),
        directory_(directory),
        deliveries_(deliveries),
        local_replica_(local_replica),
        hot_keys_(hot_keys),
        planner_(planner),
        forwarder_(forwarder),
        schema_leases_(schema_leases),
        size_limits_(size_limits),
        rounds_(rounds),
        metrics_(metrics) {}

  Task<Result<>> coordinate_write(const ReplicaMap& replica_map, Mutation mutation,
                                  RequestOptions options);
  // This one may be called on any core.
  Task<Result<>> confirm_definition(PartitionKey key, RequestOptions options);
  Task<Result<>> store_repaired_mutation(Mutation mutation, MutationStamp stamp);

 private:
  Task<> wait_for_local_log(bool is_required, MonotonicTime deadline);
  Task<Result<>> repeat_write(Mutation mutation, RequestOptions options);
  Task<Result<>> execute_write(const ReplicaMap& replica_map, Mutation mutation,
                               RequestOptions options);

  cluster::ClusterService& cluster_;
  storage::Store& store_;
  ReplicaDirectory& directory_;
  DeliveryTracker& deliveries_;
  LocalReplica& local_replica_;
  HotKeyMonitor& hot_keys_;
  RequestPlanner& planner_;
  Forwarder& forwarder_;
  SchemaLeases& schema_leases_;
  SizeLimits& size_limits_;
  WriteRoundFactory& rounds_;
  ReplicationMetrics& metrics_;
};

}  // namespace widecore::replication
