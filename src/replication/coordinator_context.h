#pragma once

#include "replication/delivery/delivery_tracker.h"
#include "replication/hot_keys/hot_key_monitor.h"
#include "replication/read/read_batcher.h"
#include "replication/read/read_coalescer.h"
#include "replication/read/read_repair_budget.h"
#include "replication/replica/local_replica.h"
#include "replication/routing/replica_directory.h"
#include "replication/write/log_lag_detector.h"
#include "replication/write/schema_leases.h"
#include "replication/write/write_throttle.h"

namespace widecore::replication {

// The state that all coordinated requests of one core share.
struct CoordinatorContext {
  CoordinatorContext(rpc::RpcService& rpc_service, cluster::ClusterService& cluster_service,
                     storage::Store& core_store, ReplicationOptions replication_options)
      : options(replication_options),
        rpc(rpc_service),
        cluster(cluster_service),
        store(core_store) {}

  // Counts a request that ends with `error`.
  std::unexpected<Error> report_failure(Error error) {
    if (error.code == ErrorCode::unavailable) metrics.unavailable_requests.increment();
    if (error.code == ErrorCode::timeout) metrics.timed_out_requests.increment();
    if (error.code == ErrorCode::overloaded) metrics.overloaded_requests.increment();
    if (error.code == ErrorCode::replica_failure) metrics.failed_requests.increment();
    return std::unexpected(std::move(error));
  }

  // Like ReplicaDirectory::plan_request(), with the errors of RequestGate::check_table(), and with
  // `timeout` if the deadline has passed.
  Result<> plan_request(const ReplicaMap& replica_map, const PartitionKey& key,
                        const RequestOptions& request, Operation operation, ReplicaPlan& plan) {
    plan.versions = {replica_map.get_version(), request.schema_epoch};
    RETURN_IF_ERROR(gate.check_table(key.table_id, plan.versions));
    Result<> status =
        directory.plan_request(replica_map, key.token, request.consistency, operation, plan);
    if (!status) return report_failure(std::move(status.error()));
    if (get_cached_time() < request.deadline) return {};
    return report_failure(plan.quorum.describe_failure(operation == Operation::write));
  }

  // Call with each error of a replica.
  void follow_refusal(const Replica& replica, const Error& error) {
    if (error.code == ErrorCode::stale_metadata && !replica.is_local()) {
      gate.fetch_metadata(*replica.get_remote_endpoint());
    }
  }

  bool is_behind() const { return local_replica.is_behind(); }
  // Call while there are signs that this core has missed writes.
  void mark_behind() { local_replica.mark_behind(); }
  // From the loss of all peers until their first replayed writes have had time to arrive.
  bool is_rejoining() const { return get_cached_time() < rejoining_until; }
  void mark_isolated() { rejoining_until = get_cached_time() + 2s; }
  bool may_be_stale() const { return is_behind() || is_rejoining(); }

  uint64_t get_purge_epoch(const PartitionKey& key) const {
    return local_replica.get_purge_hooks().get_purge_epoch(key.table_id, key.token);
  }

  const ReplicationOptions options;
  rpc::RpcService& rpc;
  cluster::ClusterService& cluster;
  storage::Store& store;
  ReplicationMetrics metrics;
  ReplicaDirectory directory{rpc, cluster};
  RequestGate gate{cluster, directory};
  SchemaLeases schema_leases{rpc, directory, gate};
  DeliveryTracker deliveries{rpc, store};
  LocalReplica local_replica{rpc, store, directory, gate, deliveries, metrics};
  Semaphore write_memory{options.max_unfinished_write_bytes};
  WriteThrottle write_throttle{rpc};
  HedgePolicy hedge_policy{options};
  HedgePolicy forwarding_hedge_policy{options};
  HotKeyMonitor hot_keys{static_cast<double>(options.hot_key_rate)};
  ReadCoalescer read_coalescer;
  Semaphore background_read_repair_slots{64};
  ReadRepairBudget read_repair_budget;
  ReadBatcher read_batcher{*this};
  std::vector<CoordinatorContext*> contexts_by_core;
  MonotonicTime rejoining_until;
  LogLagDetector log_lag;
  // Counts the calls of Coordinator::fence_replica(). A request that sees it change starts again.
  uint64_t fence_count = 0;
};

}  // namespace widecore::replication
