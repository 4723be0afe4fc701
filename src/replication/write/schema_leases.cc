#include "replication/write/schema_leases.h"

#include "cluster/schema_lease.h"
#include "replication/messages/messages.h"

namespace widecore::replication {
namespace {

// A renewal may take the smaller of this time and this share of the write's remaining time.
constexpr Duration kMaxRenewalDuration = 250ms;
constexpr int kRenewalDeadlineDivisor = 4;
// A peer may have closed its connection while this process was paused.
constexpr int kMaxQueryAttemptCount = 2;

struct LeaseRequest {
  static constexpr rpc::Verb kVerb = kSchemaLeaseVerb;
  using Response = std::monostate;

  TableId table_id = 0;
  uint64_t placement_version = 0;
  uint64_t schema_epoch = 0;
  WIDECORE_FIELDS(table_id, placement_version, schema_epoch)
};

}  // namespace

// The queries that follow the majority outlive the write.
struct SchemaLeases::Renewal {
  LeaseRequest request;
  MonotonicTime deadline;
  Quorum quorum;
  Event has_outcome;
};

SchemaLeases::SchemaLeases(rpc::RpcService& rpc, ReplicaDirectory& directory, RequestGate& gate)
    : rpc_(rpc), directory_(directory), gate_(gate) {
  rpc.register_call_handler<LeaseRequest>(
      [this](rpc::Endpoint /*source*/, LeaseRequest request) -> Task<Result<std::monostate>> {
        CO_RETURN_IF_ERROR(
            gate_.check_table(request.table_id, {request.placement_version, request.schema_epoch}));
        co_return std::monostate();
      });
}

Task<Result<>> SchemaLeases::acquire_lease(const ReplicaMap& replica_map, PartitionKey key,
                                           SenderVersions versions, MonotonicTime deadline) {
  // The cached time may be from before a pause of the process.
  const MonotonicTime now = get_monotonic_time();
  if (const auto lease = leases_.find(key.table_id);
      lease != leases_.end() && lease->second.schema_epoch == versions.schema &&
      now < lease->second.expiry_time) {
    co_return {};
  }
  // The plan is complete also if too few replicas are marked up, which may be outdated.
  ReplicaPlan plan;
  std::ignore = directory_.plan_request(replica_map, key.token, ConsistencyLevel::local_quorum,
                                        Operation::write, plan);
  const auto renewal = std::make_shared<Renewal>(
      LeaseRequest{key.table_id, versions.placement, versions.schema},
      now + std::min(kMaxRenewalDuration, (deadline - now) / kRenewalDeadlineDivisor), plan.quorum);
  Quorum& quorum = renewal->quorum;
  for (const PlannedReplica& target : plan.replicas) {
    if (target.group == Quorum::kNoGroup) continue;
    if (target.replica->is_local()) {
      quorum.record_answer(target.group);
    } else if (!target.is_live && target.replica->peer->has_connect_timed_out()) {
      quorum.record_failure(target.group, {ErrorCode::connection_failed, "a replica is down"});
    } else {
      spawn(query_replica(renewal, target));
    }
  }
  if (!quorum.is_reached() && !quorum.is_unreachable()) co_await renewal->has_outcome.wait();
  if (quorum.is_stale()) co_return std::unexpected(quorum.describe_failure(/*is_write=*/true));
  if (quorum.is_reached()) {
    if (!leases_.contains(key.table_id)) {
      absl::erase_if(leases_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    }
    leases_[key.table_id] = {versions.schema, now + cluster::kSchemaLeaseDuration};
  }
  co_return {};
}

Task<> SchemaLeases::query_replica(std::shared_ptr<Renewal> renewal, PlannedReplica target) {
  const rpc::Endpoint endpoint = *target.replica->get_remote_endpoint();
  Result<std::monostate> answer;
  for (int attempt = 0; attempt < kMaxQueryAttemptCount; ++attempt) {
    answer = co_await rpc_.call(endpoint, renewal->request, renewal->deadline);
    if (answer || answer.error().code != ErrorCode::connection_failed) break;
  }
  Quorum& quorum = renewal->quorum;
  if (answer) {
    quorum.record_answer(target.group);
  } else {
    gate_.follow_refusal(*target.replica, answer.error());
    quorum.record_failure(target.group, answer.error());
  }
  if (quorum.is_reached() || quorum.is_unreachable()) renewal->has_outcome.set();
}

}  // namespace widecore::replication
