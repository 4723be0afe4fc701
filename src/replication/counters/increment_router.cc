#include "replication/counters/increment_router.h"

#include "model/features.h"
#include "replication/messages/forwarded_request.h"

namespace widecore::replication {
namespace {

// Longer than the news of a planned stop takes to reach all nodes.
constexpr Duration kAvoidanceDuration = 2s;
// A leader behind a broken link stays up. It gets no deltas once its last answer is this old.
constexpr Duration kMaxAnswerAge = 250ms;
// A probe waits for the smaller of this time and this share of the request's remaining time.
constexpr Duration kMaxProbeTimeout = 250ms;
constexpr int kProbeTimeoutDivisor = 8;

// Whether a leader has applied nothing, for a reason that another one may not have.
bool can_try_next_replica(const Result<>& status) {
  if (status || status.error().may_be_applied()) return false;
  const ErrorCode code = status.error().code;
  return code != ErrorCode::stale_metadata && code != ErrorCode::invalid_argument &&
         code != ErrorCode::overloaded && code != ErrorCode::rate_limited;
}

}  // namespace

Task<Result<>> IncrementRouter::route_deltas(const ReplicaMap& replica_map, Mutation mutation,
                                             RequestOptions options) {
  Result<> status = std::unexpected(
      Error{ErrorCode::unavailable, "no live replica can lead the increment", {.required = 1}});
  if (directory_.is_local_node_replica(replica_map, mutation.key.token)) {
    hot_keys_.classify_request(mutation.key, /*is_write=*/true);
    status = co_await leader_.apply_deltas(mutation, options);
    if (!can_try_next_replica(status) || get_cached_time() >= options.deadline) co_return status;
  }
  if (replica_map.get_next_placement() != nullptr) {
    co_await planner_.wait_for_admitted_nodes(replica_map, mutation.key.token, options);
  }
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(
      planner_.plan_request(replica_map, mutation.key, options, Operation::write, plan));
  ReplicaPlan targets = make_forwarding_plan(replica_map, plan, mutation.key.token);
  const auto get_cost = [this](const PlannedReplica& target) {
    return std::tuple(should_avoid(target.node), !target.is_in_local_datacenter, target.is_behind);
  };
  while (!targets.replicas.empty()) {
    auto* const best = std::ranges::min_element(targets.replicas, {}, get_cost);
    const PlannedReplica target = *best;
    if (targets.replicas.size() > 1 && needs_probe(target)) {
      if (!co_await probe_leader(target, options.deadline)) continue;
    }
    targets.replicas.erase(best);
    if (!target.is_live) continue;
    status = co_await send_deltas(target, replica_map, mutation, options);
    if (!can_try_next_replica(status) || get_cached_time() >= options.deadline) break;
  }
  co_return status;
}

Task<Result<>> IncrementRouter::accept_deltas(const ReplicaMap& replica_map, Mutation mutation,
                                              RequestOptions options) {
  if (!directory_.is_local_node_replica(replica_map, mutation.key.token)) {
    return route_deltas(replica_map, mutation, options);
  }
  hot_keys_.classify_request(mutation.key, /*is_write=*/true);
  return leader_.apply_deltas(mutation, options);
}

bool IncrementRouter::should_avoid(NodeId node) const {
  const auto entry = refusal_times_.find(node);
  return !cluster_.is_node_up(node) ||
         (entry != refusal_times_.end() && get_cached_time() < entry->second + kAvoidanceDuration);
}

// A probe of another datacenter would add a long round trip.
bool IncrementRouter::needs_probe(const PlannedReplica& target) const {
  if (!target.is_live || !target.is_in_local_datacenter || should_avoid(target.node)) return false;
  const auto entry = answer_times_.find(target.replica);
  return entry == answer_times_.end() || get_cached_time() >= entry->second + kMaxAnswerAge;
}

Task<bool> IncrementRouter::probe_leader(const PlannedReplica& target,
                                         MonotonicTime request_deadline) {
  const MonotonicTime now = get_monotonic_time();
  const Duration timeout =
      std::min(kMaxProbeTimeout, (request_deadline - now) / kProbeTimeoutDivisor);
  const bool has_answered = co_await cluster_.get_rpc().probe_peer(
      *target.replica->get_remote_endpoint(), get_increment_verb().lane, now + timeout);
  (has_answered ? answer_times_[target.replica] : refusal_times_[target.node]) = get_cached_time();
  co_return has_answered;
}

rpc::Verb IncrementRouter::get_increment_verb() const {
  rpc::Verb verb = kIncrementVerb;
  if (get_min_protocol_version(cluster_.get_metadata()->get_schema()) < 8) {
    verb.lane = rpc::Lane::foreground;
  }
  return verb;
}

Task<Result<>> IncrementRouter::send_deltas(const PlannedReplica& target,
                                            const ReplicaMap& replica_map, Mutation mutation,
                                            RequestOptions options) {
  ByteBuffer encoded;
  append_mutation(encoded, mutation);
  // The leader gives up first, so that its error reaches the client.
  const ForwardedRequest request{.consistency = options.consistency,
                                 .timeout = (options.deadline - get_monotonic_time()) / 16 * 15,
                                 .is_write = true,
                                 .creation_time = options.creation_time,
                                 .placement_version = replica_map.get_version(),
                                 .operation = encoded,
                                 .schema_epoch = options.schema_epoch};
  Result<ByteBuffer> response = co_await cluster_.get_rpc().call_raw(
      *target.replica->get_remote_endpoint(), get_increment_verb(), serialize(request),
      options.deadline);
  if (!response) {
    // The node has restarted with fewer cores, and has rejected the connection.
    if (response.error().code == ErrorCode::not_found) {
      response.error().code = ErrorCode::unavailable;
      response.error().outcome = WriteOutcome::not_applied;
    }
    if (response.error().code == ErrorCode::not_ready)
      refusal_times_[target.node] = get_cached_time();
    gate_.follow_refusal(*target.replica, response.error());
    co_return std::unexpected(std::move(response.error()));
  }
  answer_times_[target.replica] = get_cached_time();
  const Bytes outcome = *response;
  if (outcome.starts_with(static_cast<char>(ForwardedOutcome::success))) co_return {};
  co_return std::unexpected(rpc::parse_error(outcome.substr(outcome.empty() ? 0 : 1)));
}

}  // namespace widecore::replication
