#include "replication/request/forwarder.h"

#include "model/replica_order.h"
#include "replication/messages/forwarded_request.h"
#include "replication/messages/messages.h"

namespace widecore::replication {
namespace {

constexpr Duration kOverloadRetryDelay = 20ms;
// The fences of a topology change may close the connections to all replicas at once.
constexpr int kMaxWriteRoundCount = 4;

// Removes the target that has answered `round` from those that `plan` yields. Returns whether a
// live one remains.
bool exclude_answering_replica(const ReadRound& round, const ReplicaPlan& targets,
                               ReplicaPlan& plan) {
  bool has_live_target = false;
  for (size_t index = 0; index < targets.replicas.size(); ++index) {
    const PlannedReplica& target = targets.replicas[index];
    if (round.find_answer(index) == nullptr) {
      has_live_target |= target.is_live;
    } else {
      std::ranges::find(plan.replicas, target.node, &PlannedReplica::node)->group =
          Quorum::kNoGroup;
    }
  }
  return has_live_target;
}

// Encodes a request for each replica that is asked, and merges the outcomes of these attempts.
class ForwardedCall final : public ReadRound::Request {
 public:
  ForwardedCall(const ForwardedRequest& request, MonotonicTime deadline)
      : request_(request), deadline_(deadline) {}

  void append_request(ByteBuffer& output, const PlannedReplica& /*receiver*/) override {
    ++unanswered_count_;
    // The replica gives up first, so that its replica counts reach the client.
    request_.timeout = (deadline_ - get_monotonic_time()) / 16 * 15;
    serialize_into(output, request_);
  }
  void record_error(const Error& error) override {
    --unanswered_count_;
    outcome_ = merge_outcomes(outcome_, error.outcome);
  }
  WriteOutcome get_write_outcome() const {
    return unanswered_count_ == 0 ? outcome_ : merge_outcomes(outcome_, WriteOutcome::unknown);
  }

 private:
  ForwardedRequest request_;
  MonotonicTime deadline_;
  size_t unanswered_count_ = 0;
  WriteOutcome outcome_ = WriteOutcome::not_applied;
};

}  // namespace

ReplicaPlan make_forwarding_plan(const ReplicaMap& replica_map, const ReplicaPlan& plan,
                                 Token token) {
  ReplicaPlan targets;
  targets.quorum.add_group(1);
  // A node that is only gaining the range, as this one may be, does not coordinate yet.
  const ReplicaOrder order = get_replica_order(replica_map, token);
  for (size_t rank = 0; rank < order.replicas.size(); ++rank) {
    const NodeId node = order.get_replica(rank);
    const auto planned = std::ranges::find(plan.replicas, node, &PlannedReplica::node);
    if (planned == plan.replicas.end()) continue;
    PlannedReplica target = *planned;
    if (target.group == Quorum::kNoGroup || target.replica->is_local()) continue;
    target.group = 0;
    target.is_preferred = targets.quorum.add_member(0, target.is_live);
    targets.replicas.push_back(target);
  }
  return targets;
}

Task<Result<ByteBuffer>> Forwarder::forward_request(const ReplicaMap& replica_map,
                                                    const PartitionKey& key, Operation operation,
                                                    Bytes encoded_operation,
                                                    RequestOptions options) {
  const bool is_write = operation == Operation::write;
  if (is_write && replica_map.get_next_placement() != nullptr) [[unlikely]] {
    co_await planner_.wait_for_admitted_nodes(replica_map, key.token, options);
  }
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(planner_.plan_request(replica_map, key, options, operation, plan));

  ForwardedCall request(
      {options.consistency, Duration(), options.has_blocking_read_repair, is_write,
       options.creation_time, replica_map.get_version(), encoded_operation, options.schema_epoch,
       options.is_replay, options.required_replica_mask},
      options.deadline);
  const RoundSettings settings{
      .verb = kForwardVerb,
      .kind = is_write ? RequestKind::forwarded_write : RequestKind::forwarded_read,
      .deadline = options.deadline,
      .trace = options.trace};
  const MonotonicTime retry_deadline =
      options.deadline - (options.deadline - get_cached_time()) / 8;
  Error error;
  for (int round_count = 1;;) {
    const ReplicaPlan targets = make_forwarding_plan(replica_map, plan, key.token);
    ReadRound round = rounds_.create_round(targets, settings, request);
    if (co_await round) {
      const Bytes response = round.get_first_answer();
      if (response.starts_with(static_cast<char>(ForwardedOutcome::success))) {
        co_return ByteBuffer(response.substr(1));
      }
      error = rpc::parse_error(response.substr(response.empty() ? 0 : 1));
      request.record_error(error);
      // This node reaches enough replicas, so another of them may too.
      if (error.retry_action == RetryAction::resend && get_cached_time() < retry_deadline &&
          exclude_answering_replica(round, targets, plan)) {
        continue;
      }
      break;
    }
    error = round.report_failure().error();
    // `unavailable` means that every replica was absent, as opposed to slow or overloaded. The
    // fences of several gaining nodes can close the connections to all of them in turn.
    if (error.code == ErrorCode::unavailable && round_count++ < kMaxWriteRoundCount) {
      continue;
    }
    if (is_write && error.code == ErrorCode::overloaded &&
        get_monotonic_time() + kOverloadRetryDelay < options.deadline) {
      co_await sleep_for(kOverloadRetryDelay);
      continue;
    }
    error.message = "no replica coordinated the request: " + error.message;
    error.replicas.required = plan.quorum.get_missing_count(0);
    break;
  }
  if (is_write) error.merge_outcome(request.get_write_outcome());
  co_return std::unexpected(std::move(error));
}

Task<Result<>> Forwarder::forward_write(const ReplicaMap& replica_map, Mutation mutation,
                                        RequestOptions options) {
  ByteBuffer encoded;
  append_mutation(encoded, mutation);
  CO_RETURN_IF_ERROR(
      co_await forward_request(replica_map, mutation.key, Operation::write, encoded, options));
  co_return {};
}

Task<Result<ReadResult>> Forwarder::forward_read(const ReplicaMap& replica_map,
                                                 const ReadCommand& command,
                                                 RequestOptions options) {
  ByteBuffer encoded;
  append_read_command(encoded, command);
  if (options.view != nullptr) serialize_into(encoded, *options.view);
  CO_ASSIGN_OR_RETURN(
      const ByteBuffer result,
      co_await forward_request(replica_map, command.key, Operation::read, encoded, options));
  if (options.view == nullptr) co_return deserialize<ReadResult>(result);
  CO_ASSIGN_OR_RETURN(auto response, deserialize<std::pair<ReadResult, ReadView>>(result));
  *options.view = std::move(response.second);
  co_return std::move(response.first);
}

}  // namespace widecore::replication
