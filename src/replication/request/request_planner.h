#pragma once

#include "replication/replica/request_gate.h"
#include "replication/replication_metrics.h"

namespace widecore::replication {

// Chooses the replicas of a client's request, or refuses it before anything is sent.
class RequestPlanner {
 public:
  RequestPlanner(cluster::ClusterService& cluster, ReplicaDirectory& directory, RequestGate& gate,
                 ReplicationMetrics& metrics);

  // Writes include a node from its admission, but it serves them only once it has saved that. Waits
  // while a write needs such a node, for a part of the remaining time at most. Call before
  // plan_request() if `replica_map` has a next placement.
  Task<> wait_for_admitted_nodes(const ReplicaMap& replica_map, Token token,
                                 RequestOptions request);

  // Like ReplicaDirectory::plan_request(), with the errors of RequestGate::check_table(), and with
  // `timeout` if the deadline has passed.
  Result<> plan_request(const ReplicaMap& replica_map, const PartitionKey& key,
                        const RequestOptions& request, Operation operation, ReplicaPlan& plan) {
    plan.versions = {replica_map.get_version(), request.schema_epoch};
    RETURN_IF_ERROR(gate_.check_table(key.table_id, plan.versions));
    Result<> status =
        request.required_replica_mask == 0 || replica_map.get_next_placement() != nullptr
            ? directory_.plan_request(replica_map, key.token, request.consistency, operation, plan)
            : directory_.plan_required_replicas(replica_map, key.token,
                                                request.required_replica_mask, operation, plan);
    if (!status) return metrics_.report_failure(std::move(status.error()));
    if (get_cached_time() < request.deadline) return {};
    return metrics_.report_failure(plan.quorum.describe_failure(operation == Operation::write));
  }

  // Whether plan_request() would not refuse `request` for its metadata or its deadline.
  bool is_admissible(TableId table_id, const RequestOptions& request,
                     const SenderVersions& versions) {
    return get_cached_time() < request.deadline && gate_.check_table(table_id, versions);
  }
  // Whether each token of this core has the same core on all nodes of `plan`.
  bool have_equal_core_counts(const ReplicaPlan& plan) const;

 private:
  bool is_starting(const PlannedReplica& target) const;
  bool needs_starting_node(const ReplicaMap& replica_map, Token token,
                           ConsistencyLevel consistency);

  cluster::ClusterService& cluster_;
  ReplicaDirectory& directory_;
  RequestGate& gate_;
  ReplicationMetrics& metrics_;
  // By node id, the time until which a new node that is not live counts as starting.
  std::vector<MonotonicTime> start_deadlines_;
};

}  // namespace widecore::replication
