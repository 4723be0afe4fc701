#include "replication/forwarding.h"

#include "model/replica_order.h"
#include "replication/read/partition_reads.h"
#include "replication/read/read_round.h"
#include "replication/write/partition_writes.h"

namespace widecore::replication {
namespace {

constexpr Duration kWriteHedgeDelay = 20ms;
constexpr Duration kMaxForwardedTimeout = 1h;
// The fences of a topology change may close the connections to all replicas at once.
constexpr int kMaxWriteRoundCount = 4;

struct ForwardedRequest {
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  Duration timeout{};
  bool has_blocking_read_repair = true;
  bool is_write = false;
  WallSeconds creation_time = 0;
  uint64_t placement_version = 0;  // Of the sender's ReplicaMap.
  Bytes operation;                 // An encoded Mutation or ReadCommand.
  // Protocol version 1 has neither these members nor the error stale_metadata.
  std::optional<uint64_t> schema_epoch;
  bool is_replay = false;
  WIDECORE_FIELDS(consistency, timeout, has_blocking_read_repair, is_write, creation_time,
                  placement_version, operation, schema_epoch, is_replay)
};

// The first byte of a response. A read result or an error follows. These errors are final, whereas
// an RPC error makes the sender try another replica.
// Only after `refusal` is a write known not to be applied, whatever the error code.
enum class Outcome : char { success, failure, refusal };

template <typename T>
Result<ByteBuffer> encode_outcome(const ForwardedRequest& request, const Result<T>& result) {
  if (!result && result.error().code == ErrorCode::stale_metadata) {
    return std::unexpected(
        Error{request.schema_epoch ? ErrorCode::stale_metadata : ErrorCode::not_ready,
              result.error().message});
  }
  ByteBuffer response;
  serialize_into(response, result                                    ? Outcome::success
                           : is_outcome_unknown(result.error().code) ? Outcome::failure
                                                                     : Outcome::refusal);
  if (!result) {
    rpc::append_error(response, result.error());
  } else if constexpr (!std::is_void_v<T>) {
    serialize_into(response, *result);
  }
  return response;
}

// Returns a map that has the local node as a replica, or else is newer than the sender's, so that
// forwarding the request again ends.
Task<Result<std::shared_ptr<const ReplicaMap>>> find_replica_map(CoordinatorContext& context,
                                                                 const PartitionKey& key,
                                                                 const ForwardedRequest& request) {
  const uint64_t sender_version = request.placement_version;
  if (context.cluster.get_metadata() == nullptr) {
    co_return make_error(ErrorCode::not_ready, "the node has not loaded its metadata yet");
  }
  if (key.table_id >= context.cluster.get_metadata()->get_schema().next_table_id) {
    CO_RETURN_IF_ERROR(co_await context.cluster.catch_up_with_log());
  }
  if (request.schema_epoch) {
    CO_RETURN_IF_ERROR(
        context.gate.check_table(key.table_id, {sender_version, *request.schema_epoch}));
  }
  std::shared_ptr<const ReplicaMap> map = context.directory.find_replica_map(key.table_id);
  const auto is_usable = [&] {
    if (map == nullptr) return false;
    // A node that cannot serve the key may have started from an old disk, with a placement that is
    // whole transitions behind.
    if (map->get_version() < sender_version && !context.local_replica.can_serve_reads(key))
      return false;
    return context.directory.is_local_node_replica(*map, key.token) ||
           map->get_version() > sender_version;
  };
  if (!is_usable() && map != nullptr && map->get_version() < sender_version) {
    CO_RETURN_IF_ERROR(co_await context.cluster.catch_up_with_log());
    map = context.directory.find_replica_map(key.table_id);
  }
  if (!is_usable()) {
    co_return make_error(ErrorCode::not_ready, "the node is no replica of token {} of table id {}",
                         key.token, key.table_id);
  }
  co_return map;
}

Task<Result<ByteBuffer>> execute_request(CoordinatorContext& context, Bytes payload) {
  CO_ASSIGN_OR_RETURN(const auto request, deserialize<ForwardedRequest>(payload));
  if (request.consistency > ConsistencyLevel::local_one) {
    co_return make_error(ErrorCode::protocol_error, "unknown consistency level");
  }
  const RequestOptions options{
      request.consistency,
      get_monotonic_time() + std::clamp(request.timeout, Duration::zero(), kMaxForwardedTimeout),
      request.has_blocking_read_repair,
      request.creation_time,
      nullptr,
      request.schema_epoch.value_or(0),
      request.is_replay};
  ByteReader reader(request.operation);
  if (request.is_write) {
    const Mutation mutation = read_mutation(reader);
    CO_RETURN_IF_ERROR(context.local_replica.validate_mutation(reader, mutation));
    CO_ASSIGN_OR_RETURN(const auto map, co_await find_replica_map(context, mutation.key, request));
    if (!context.directory.is_local_node_replica(*map, mutation.key.token)) {
      CO_RETURN_IF_ERROR(co_await forward_write(context, *map, mutation, options));
      co_return encode_outcome(request, Result<>());
    }
    co_return encode_outcome(request, co_await coordinate_write(context, *map, mutation, options));
  }
  const ReadCommand command = read_read_command(reader);
  CO_RETURN_IF_ERROR(context.local_replica.validate_command(reader, command));
  CO_ASSIGN_OR_RETURN(const auto map, co_await find_replica_map(context, command.key, request));
  if (!context.directory.is_local_node_replica(*map, command.key.token)) {
    const Result<ReadResult> result = co_await forward_read(context, *map, command, options);
    if (!result) co_return std::unexpected(result.error());
    co_return encode_outcome(request, result);
  }
  co_return encode_outcome(request, co_await coordinate_read(context, *map, command, options));
}

Task<> serve_request(CoordinatorContext& context, rpc::Responder responder, ByteBuffer payload,
                     Semaphore::Permit /*permit*/) {
  const Result<ByteBuffer> response = co_await execute_request(context, payload);
  if (!response) co_return responder.send_error(response.error());
  responder.send_response([&](ByteBuffer& output) { output.append(*response); });
}

// Returns a plan in which one answer suffices, from any replica that counts in `plan`. They are
// asked in the order that the widecore client uses.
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

// A node of protocol version 1 ignores is_replay, so a purge fence may refuse what it coordinates.
void prefer_upgraded_replicas(ReplicaPlan& plan) {
  const auto is_upgraded = [](const PlannedReplica& target) {
    return target.is_live && target.group != Quorum::kNoGroup && !target.replica->is_local() &&
           target.replica->peer->get_protocol_version() > 1;
  };
  if (std::ranges::none_of(plan.replicas, is_upgraded)) return;
  for (PlannedReplica& target : plan.replicas) {
    if (!is_upgraded(target)) target.group = Quorum::kNoGroup;
  }
}

// Returns the response after its Outcome.
Task<Result<ByteBuffer>> forward_request(CoordinatorContext& context, const ReplicaMap& replica_map,
                                         const PartitionKey& key, Operation operation,
                                         Bytes encoded_operation, RequestOptions options) {
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(context.plan_request(replica_map, key, options, operation, plan));
  if (options.is_replay) prefer_upgraded_replicas(plan);
  const ReplicaPlan targets = make_forwarding_plan(replica_map, plan, key.token);
  const bool is_write = operation == Operation::write;

  size_t send_count = 0;
  const auto append_request = [&](ByteBuffer& output, NodeId /*receiver*/) {
    ++send_count;
    // The replica gives up first, so that its replica counts reach the client.
    const Duration timeout = (options.deadline - get_monotonic_time()) / 16 * 15;
    serialize_into(output,
                   ForwardedRequest{options.consistency, timeout, options.has_blocking_read_repair,
                                    is_write, options.creation_time, replica_map.get_version(),
                                    encoded_operation, options.schema_epoch, options.is_replay});
  };
  const RoundSettings settings =
      is_write ? RoundSettings{kForwardVerb, nullptr, kWriteHedgeDelay}
               : RoundSettings{kForwardVerb, &context.forwarding_hedge_policy};
  Error error;
  for (int round_count = 1;;) {
    ReadRound round(context, targets, settings, append_request, options.deadline);
    co_await round;
    round.record_wait(options.trace);
    if (round.is_complete()) {
      const Bytes response = round.get_first_answer();
      if (response.starts_with(static_cast<char>(Outcome::success))) {
        co_return ByteBuffer(response.substr(1));
      }
      error = rpc::parse_error(response.substr(response.empty() ? 0 : 1));
      if (response.starts_with(static_cast<char>(Outcome::refusal))) --send_count;
      break;
    }
    error = round.report_failure().error();
    // `unavailable` means that every replica was absent, as opposed to slow or overloaded.
    if (is_write && error.code == ErrorCode::unavailable && round_count++ < kMaxWriteRoundCount) {
      continue;
    }
    if (is_write && error.code == ErrorCode::overloaded &&
        get_monotonic_time() + kWriteHedgeDelay < options.deadline) {
      co_await sleep_for(kWriteHedgeDelay);
      continue;
    }
    error.message = "no replica coordinated the request: " + error.message;
    error.replicas.required = plan.quorum.get_missing_count(0);
    break;
  }
  // A request whose answer is unknown may have applied the write.
  if (is_write && send_count != 0) mark_outcome_unknown(error);
  co_return std::unexpected(std::move(error));
}

}  // namespace

void register_forwarding_handler(CoordinatorContext& context) {
  context.rpc.register_raw_handler(
      kForwardVerb, [&context](const rpc::Responder& responder, Bytes payload) {
        if (Semaphore::Permit permit = context.rpc.admit_call(responder, payload.size())) {
          spawn(kForwardVerb.scheduling_class,
                serve_request(context, responder, ByteBuffer(payload), std::move(permit)));
        }
      });
}

Task<Result<>> forward_write(CoordinatorContext& context, const ReplicaMap& replica_map,
                             Mutation mutation, RequestOptions options) {
  ByteBuffer encoded;
  append_mutation(encoded, mutation);
  CO_RETURN_IF_ERROR(co_await forward_request(context, replica_map, mutation.key, Operation::write,
                                              encoded, options));
  co_return {};
}

bool should_forward_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                         const PartitionKey& key, ConsistencyLevel consistency) {
  const Token token = key.token;
  ReplicaPlan plan;
  if (!context.directory.plan_request(replica_map, token, consistency, Operation::read, plan))
    return false;
  if (plan.quorum.get_group_count() != 1) return false;
  // This node may be the only one that still has a write which an unverified replica acknowledged.
  const auto is_unverified = [&](const PlannedReplica& target) {
    return target.group != Quorum::kNoGroup &&
           (!context.deliveries.get_peer_verification().require_verification(target.node) ||
            context.deliveries.has_dropped_writes(target.node));
  };
  if (context.local_replica.can_serve_reads(key) &&
      std::ranges::any_of(plan.replicas, is_unverified)) {
    return false;
  }
  const ReplicaPlan targets = make_forwarding_plan(replica_map, plan, token);
  int connected_count = 0;
  bool has_current_replica = false;
  for (const PlannedReplica& target : targets.replicas) {
    if (!target.is_live || !target.replica->peer->is_connected()) continue;
    ++connected_count;
    has_current_replica |= !target.is_far_behind;
  }
  const int required_count = plan.quorum.get_missing_count(0);
  // The peers lack the last writes that an isolated node accepted, so they seem far behind. A read
  // that needs no peer must not wait for one, because the isolation may still last.
  if (context.is_rejoining() && required_count > 1) return connected_count >= required_count - 1;
  return context.is_behind() && has_current_replica && connected_count >= required_count;
}

Task<Result<ReadResult>> forward_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                                      const ReadCommand& command, RequestOptions options) {
  ByteBuffer encoded;
  append_read_command(encoded, command);
  CO_ASSIGN_OR_RETURN(const ByteBuffer result,
                      co_await forward_request(context, replica_map, command.key, Operation::read,
                                               encoded, options));
  co_return deserialize<ReadResult>(result);
}

}  // namespace widecore::replication
