#include "replication/write/schema_leases.h"

#include <absl/container/fixed_array.h>

#include "cluster/schema/schema_lease.h"
#include "replication/messages/messages.h"
#include "replication/write_limits.h"

namespace widecore::replication {
namespace {

using cluster::kSchemaLeaseDuration;

// A write below a quorum waits for a majority for the smaller of this time and this share of its
// remaining time.
constexpr Duration kMaxMajorityWait = 250ms;
constexpr int kMajorityWaitDivisor = 4;
constexpr Duration kOverloadResendDelay = 4ms;
constexpr Duration kEvictionPeriod = 1s;
// Each attempt waits for about the time by which a slow disk may delay new metadata.
constexpr int kMaxFetchAttemptCount = 10;

struct LeaseRequest {
  static constexpr rpc::Verb kVerb = kSchemaLeaseVerb;
  using Response = std::monostate;

  TableId table_id;
  MetadataEpoch placement_version;
  MetadataEpoch schema_epoch;
  // The receiver confirms only once it has this epoch. It then refuses the older definition, so no
  // quorum can use that one after a write has used the sender's.
  MetadataEpoch definition_epoch;
  WIDECORE_FIELDS(table_id, placement_version, schema_epoch, definition_epoch)
};

Task<Result<std::monostate>> confirm_definition(RequestGate& gate, rpc::Endpoint source,
                                                LeaseRequest request) {
  const SenderVersions definition{.schema = request.definition_epoch};
  for (int attempt = 0; gate.is_behind(definition); ++attempt) {
    if (attempt == kMaxFetchAttemptCount) {
      co_return make_error(ErrorCode::not_ready, "the replica cannot fetch metadata epoch {}",
                           request.definition_epoch);
    }
    gate.follow_sender(source, definition);
    co_await gate.wait_for_sender(definition);
  }
  CO_RETURN_IF_ERROR(
      gate.check_table(request.table_id, {request.placement_version, request.schema_epoch}));
  co_return std::monostate();
}

bool is_quorum_level(ConsistencyLevel consistency) {
  using enum ConsistencyLevel;
  return consistency == quorum || consistency == local_quorum || consistency == each_quorum ||
         consistency == all;
}

}  // namespace

// One query to each replica. A majority of the local datacenter grants the lease, and so do the
// replicas of the write's own level, if that is a quorum. Destruction cancels the queries.
class SchemaLeases::Renewal {
 public:
  // `majority_plan` has the replicas of `write.plan`, in the same order.
  Renewal(RequestGate& gate, const Write& write, const ReplicaPlan& majority_plan,
          MonotonicTime now)
      : gate_(gate),
        request_{write.key.table_id, write.plan.versions.placement, write.plan.versions.schema,
                 gate.get_definition_epoch(write.key.table_id)},
        expiry_time_(now + kSchemaLeaseDuration),
        is_quorum_level_(is_quorum_level(write.options.consistency)),
        max_reconnect_count_(get_max_reconnect_count(write.replica_map)),
        level_(write.plan.quorum),
        majority_(majority_plan.quorum),
        queries_(write.plan.replicas.size()),
        resend_timer_([this] { send_due_queries(); }) {
    for (size_t index = 0; index < queries_.size(); ++index) {
      Query& query = queries_[index];
      query.renewal = this;
      query.target = write.plan.replicas[index];
      query.majority_group = majority_plan.replicas[index].group;
      query.is_due =
          query.target.group != Quorum::kNoGroup || query.majority_group != Quorum::kNoGroup;
    }
    send_due_queries();
  }

  // A confirmation covers the writes that have started before this time.
  MonotonicTime get_expiry_time() const { return expiry_time_; }
  bool is_confirmed() const {
    return !refusal_ && (majority_.is_reached() || (is_quorum_level_ && level_.is_reached()));
  }
  bool is_finished() const {
    return refusal_ || is_confirmed() || level_.is_unreachable() ||
           (level_.is_reached() && majority_.is_unreachable());
  }

  // See acquire_lease().
  Task<Result<bool>> wait_for_outcome(MonotonicTime deadline) {
    const MonotonicTime now = get_monotonic_time();
    const MonotonicTime majority_deadline =
        now + std::min(kMaxMajorityWait, (deadline - now) / kMajorityWaitDivisor);
    const auto get_deadline = [&] { return level_.is_reached() ? majority_deadline : deadline; };
    while (!is_finished() && get_monotonic_time() < get_deadline()) {
      co_await has_progressed_.wait_until(get_deadline());
    }
    if (refusal_) co_return std::unexpected(*refusal_);
    if (is_confirmed() || level_.is_reached()) co_return is_confirmed();
    Error failure = level_.describe_failure(/*is_write=*/true);
    failure.replicas.received = 0;  // Drivers take it for the number of stored copies.
    co_return std::unexpected(std::move(failure));
  }

 private:
  struct Query final : rpc::Call {
    void handle_response(Bytes /*payload*/) override { renewal->record_answer(*this); }
    void handle_failure(const Error& error) override { renewal->handle_failure(*this, error); }

    Renewal* renewal = nullptr;
    PlannedReplica target;
    Quorum::GroupIndex majority_group = Quorum::kNoGroup;
    int reconnect_count = 0;
    bool is_due = false;
  };

  void send_due_queries() {
    for (Query& query : queries_) {
      if (std::exchange(query.is_due, false) && !is_finished()) send_query(query);
    }
  }

  void send_query(Query& query) {
    if (query.target.replica->is_local()) return record_answer(query);
    rpc::Peer& peer = *query.target.replica->peer;
    if (!query.target.is_live && peer.has_connect_timed_out()) {
      return record_failure(query, {ErrorCode::connection_failed, "a replica is down"});
    }
    const rpc::SendStatus status = peer.start_call(
        LeaseRequest::kVerb, query, [&](ByteBuffer& output) { serialize_into(output, request_); });
    if (status != rpc::SendStatus::queued)
      handle_failure(query, peer.describe_send_failure(status));
  }

  void handle_failure(Query& query, const Error& error) {
    const Replica& replica = *query.target.replica;
    gate_.follow_refusal(replica, error);
    if (is_finished()) return;
    if (error.code == ErrorCode::overloaded) {
      query.is_due = true;
      resend_timer_.arm_at(get_monotonic_time() + kOverloadResendDelay);
    } else if (error.code == ErrorCode::connection_failed && !replica.peer->is_backing_off() &&
               query.reconnect_count++ < max_reconnect_count_) {
      send_query(query);
    } else {
      record_failure(query, error);
    }
  }

  void record_answer(const Query& query) {
    level_.record_answer(query.target.group);
    majority_.record_answer(query.majority_group);
    notify_waiters();
  }

  void record_failure(const Query& query, const Error& error) {
    if (error.code == ErrorCode::stale_metadata) refusal_ = error;
    level_.record_failure(query.target.group, error);
    majority_.record_failure(query.majority_group, error);
    notify_waiters();
  }

  void notify_waiters() {
    if (is_finished() || level_.is_reached()) has_progressed_.notify_all();
  }

  RequestGate& gate_;
  const LeaseRequest request_;
  const MonotonicTime expiry_time_;
  const bool is_quorum_level_;
  const int max_reconnect_count_;
  Quorum level_;
  Quorum majority_;
  std::optional<Error> refusal_;
  absl::FixedArray<Query, 3> queries_;
  Timer resend_timer_;
  ConditionVariable has_progressed_;
};

SchemaLeases::SchemaLeases(rpc::RpcService& rpc, ReplicaDirectory& directory, RequestGate& gate)
    : directory_(directory), gate_(gate) {
  rpc.register_call_handler<LeaseRequest>(std::bind_front(confirm_definition, std::ref(gate)));
}

bool SchemaLeases::try_use_lease(const Write& write) {
  // Without an epoch, as for the parts of a logged batch, only the table id can be outdated.
  if (write.plan.versions.schema == SenderVersions::kUnknown &&
      is_quorum_level(write.options.consistency)) {
    return true;
  }
  // The cached time may be from before a pause of the process.
  const MonotonicTime now = get_monotonic_time();
  Lease& lease = get_lease(write, now);
  if (lease.renewal != nullptr && lease.renewal->is_confirmed() &&
      now < lease.renewal->get_expiry_time()) {
    if (now + kSchemaLeaseDuration / 2 >= lease.renewal->get_expiry_time()) {
      start_renewal(lease, write, now);
    }
    return true;
  }
  return now < lease.expiry_time;
}

Task<Result<bool>> SchemaLeases::acquire_lease(Write write) {
  const MonotonicTime now = get_monotonic_time();
  Lease& lease = get_lease(write, now);
  if (lease.renewal == nullptr || lease.renewal->is_finished() ||
      now >= lease.renewal->get_expiry_time()) {
    start_renewal(lease, write, now);
  }
  const std::shared_ptr<Renewal> renewal = lease.renewal;
  co_return co_await renewal->wait_for_outcome(write.options.deadline);
}

SchemaLeases::Lease& SchemaLeases::get_lease(const Write& write, MonotonicTime now) {
  if (now >= next_eviction_time_) {
    next_eviction_time_ = now + kEvictionPeriod;
    std::erase_if(leases_, [&](const auto& entry) {
      return entry.second.renewal == nullptr || entry.second.renewal->get_expiry_time() <= now;
    });
  }
  NodeList nodes;
  for (const PlannedReplica& target : write.plan.replicas) nodes.push_back(target.node);
  const SenderVersions& versions = write.plan.versions;
  return leases_[LeaseKey(write.key.table_id, versions.schema, versions.placement,
                          write.options.consistency, std::move(nodes))];
}

void SchemaLeases::start_renewal(Lease& lease, const Write& write, MonotonicTime now) {
  if (lease.renewal != nullptr && lease.renewal->is_confirmed()) {
    lease.expiry_time = lease.renewal->get_expiry_time();
  }
  // The plan is complete also if too few replicas are marked up, which may be outdated.
  ReplicaPlan majority_plan;
  std::ignore =
      directory_.plan_request(write.replica_map, write.key.token, ConsistencyLevel::local_quorum,
                              Operation::write, majority_plan);
  lease.renewal = std::make_shared<Renewal>(gate_, write, majority_plan, now);
}

}  // namespace widecore::replication
