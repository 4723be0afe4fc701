#pragma once

#include "replication/local_replica.h"
#include "replication/replica_directory.h"

namespace widecore::replication {

// The state that all coordinated requests of one core share.
struct CoordinatorContext {
  CoordinatorContext(rpc::RpcService& rpc_service, cluster::ClusterService& cluster,
                     storage::Store& store, ReplicationOptions replication_options)
      : options(replication_options),
        rpc(rpc_service),
        directory(rpc_service, cluster),
        local_replica(rpc_service, store, metrics) {}

  // Counts a request that ends with `error`.
  std::unexpected<Error> report_failure(Error error) {
    if (error.code == ErrorCode::unavailable) metrics.unavailable_requests.increment();
    if (error.code == ErrorCode::timeout) metrics.timed_out_requests.increment();
    if (error.code == ErrorCode::overloaded) metrics.overloaded_requests.increment();
    if (error.code == ErrorCode::replica_failure) metrics.failed_requests.increment();
    return std::unexpected(std::move(error));
  }

  // Like ReplicaDirectory::plan_request(), and fails with `timeout` if the deadline has passed.
  Result<> plan_request(const ReplicaMap& replica_map, Token token, const RequestOptions& request,
                        Operation operation, ReplicaPlan& plan) {
    Result<> status =
        directory.plan_request(replica_map, token, request.consistency, operation, plan);
    if (!status) return report_failure(std::move(status.error()));
    if (get_cached_time() < request.deadline) return {};
    return report_failure(plan.quorum.describe_failure(operation == Operation::write));
  }

  const ReplicationOptions options;
  rpc::RpcService& rpc;
  ReplicationMetrics metrics;
  ReplicaDirectory directory;
  LocalReplica local_replica;
  HedgePolicy hedge_policy{options};
};

}  // namespace widecore::replication
