#include "replication/forwarding_handler.h"

#include "model/features.h"

namespace widecore::replication {
namespace {

constexpr Duration kMaxForwardedTimeout = 1h;

template <typename T>
Result<ByteBuffer> encode_outcome(const Result<T>& result) {
  // The sender fetches the metadata after an RPC error.
  if (!result && result.error().code == ErrorCode::stale_metadata) {
    return std::unexpected(result.error());
  }
  ByteBuffer response;
  serialize_into(response, result                            ? ForwardedOutcome::success
                           : result.error().may_be_applied() ? ForwardedOutcome::failure
                                                             : ForwardedOutcome::refusal);
  if (!result) {
    rpc::append_error(response, result.error());
  } else if constexpr (!std::is_void_v<T>) {
    serialize_into(response, *result);
  }
  return response;
}

}  // namespace

ForwardingHandler::ForwardingHandler(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                                     ReplicaDirectory& directory, RequestGate& gate,
                                     const LocalReplica& local_replica, Forwarder& forwarder,
                                     WriteCoordinator& writes, ReadCoordinator& reads,
                                     IncrementRouter& increments)
    : cluster_(cluster),
      directory_(directory),
      gate_(gate),
      local_replica_(local_replica),
      forwarder_(forwarder),
      writes_(writes),
      reads_(reads),
      increments_(increments) {
  for (const rpc::Verb verb : {kForwardVerb, kIncrementVerb}) {
    rpc.register_raw_handler(
        verb, [this, &rpc, verb](const rpc::Responder& responder, Bytes payload) {
          if (Semaphore::Permit permit = rpc.admit_call(responder, payload.size())) {
            spawn(verb.scheduling_class,
                  serve_request(responder, ByteBuffer(payload), verb.id == kIncrementVerb.id,
                                std::move(permit)));
          }
        });
  }
}

// Returns a map that has the local node as a replica, or else is newer than the sender's, so that
// forwarding the request again ends.
Task<Result<std::shared_ptr<const ReplicaMap>>> ForwardingHandler::find_replica_map(
    const PartitionKey& key, const ForwardedRequest& request) {
  const MetadataEpoch sender_version = request.placement_version;
  if (cluster_.get_metadata() == nullptr) {
    co_return make_error(ErrorCode::not_ready, "the node has not loaded its metadata yet");
  }
  if (key.table_id >= cluster_.get_metadata()->get_schema().next_table_id) {
    CO_RETURN_IF_ERROR(co_await cluster_.catch_up_with_log());
  }
  if (request.schema_epoch) {
    CO_RETURN_IF_ERROR(gate_.check_table(key.table_id, {sender_version, *request.schema_epoch}));
  }
  std::shared_ptr<const ReplicaMap> map = directory_.find_replica_map(key.table_id);
  const auto is_usable = [&] {
    if (map == nullptr) return false;
    // A node that cannot serve the key may have started from an old disk, with a placement that is
    // whole transitions behind.
    if (map->get_version() < sender_version && !local_replica_.can_serve_reads(key)) return false;
    return directory_.is_local_node_replica(*map, key.token) || map->get_version() > sender_version;
  };
  if (!is_usable() && map != nullptr && map->get_version() < sender_version) {
    CO_RETURN_IF_ERROR(co_await cluster_.catch_up_with_log());
    map = directory_.find_replica_map(key.table_id);
  }
  if (!is_usable()) {
    co_return make_error(ErrorCode::not_ready, "the node is no replica of token {} of table id {}",
                         key.token, key.table_id);
  }
  co_return map;
}

Task<Result<ByteBuffer>> ForwardingHandler::execute_request(Bytes payload, bool is_increment) {
  if (const cluster::RequestRefusal& refusal = cluster_.get_request_refusal(); refusal.is_active())
      [[unlikely]] {
    co_return refusal.describe_refusal();
  }
  CO_ASSIGN_OR_RETURN(const auto request, deserialize<ForwardedRequest>(payload));
  if (request.consistency > ConsistencyLevel::local_one) {
    co_return make_error(ErrorCode::protocol_error, "unknown consistency level");
  }
  RequestOptions options{
      request.consistency,
      get_monotonic_time() + std::clamp(request.timeout, Duration::zero(), kMaxForwardedTimeout),
      request.has_blocking_read_repair,
      request.creation_time,
      nullptr,
      request.schema_epoch.value_or(MetadataEpoch()),
      request.is_replay,
      is_increment,
      /*requires_local_replica=*/false,
      request.required_replica_mask};
  ByteReader reader(request.operation);
  if (request.is_write) {
    const Mutation mutation = read_mutation(reader);
    CO_RETURN_IF_ERROR(local_replica_.validate_mutation(reader, mutation));
    CO_ASSIGN_OR_RETURN(const auto map, co_await find_replica_map(mutation.key, request));
    if (is_increment) {
      co_return encode_outcome(co_await increments_.accept_deltas(*map, mutation, options));
    }
    if (!directory_.is_local_node_replica(*map, mutation.key.token)) {
      CO_RETURN_IF_ERROR(co_await forwarder_.forward_write(*map, mutation, options));
      co_return encode_outcome(Result<>());
    }
    Result<> status = co_await writes_.coordinate_write(*map, mutation, options);
    // Release 0.3.0 has no RetryAction, and asks another replica only after an RPC error.
    if (!status && status.error().retry_action == RetryAction::resend &&
        !status.error().may_be_applied() &&
        get_min_protocol_version(cluster_.get_metadata()->get_schema()) < 7) [[unlikely]] {
      co_return std::unexpected(std::move(status.error()));
    }
    co_return encode_outcome(status);
  }
  const ReadCommand command = read_read_command(reader);
  std::optional<ReadView> view;
  if (!reader.is_at_end()) [[unlikely]] {
    options.view = &view.emplace();
    deserialize_from(reader, *view);
  }
  CO_RETURN_IF_ERROR(local_replica_.validate_command(reader, command));
  CO_ASSIGN_OR_RETURN(const auto map, co_await find_replica_map(command.key, request));
  const bool is_replica = directory_.is_local_node_replica(*map, command.key.token);
  // An empty node has not fetched the purge state yet. The peers would refuse its read repairs,
  // which can then count as dropped writes. The sender asks the next replica instead.
  if (is_replica && !local_replica_.can_serve_reads(command.key) &&
      local_replica_.get_purge_epoch(command.key) == PurgeEpoch()) [[unlikely]] {
    co_return make_error(ErrorCode::not_ready, "the replica is recovering token {}",
                         command.key.token);
  }
  const Result<ReadResult> result =
      co_await (is_replica ? reads_.coordinate_read(*map, command, options)
                           : forwarder_.forward_read(*map, command, options));
  if (!result && !is_replica) co_return std::unexpected(result.error());
  Result<ByteBuffer> response = encode_outcome(result);
  if (result && view) serialize_into(*response, *view);
  co_return response;
}

Task<> ForwardingHandler::drain_requests(MonotonicTime deadline) {
  cluster_.get_request_refusal().set_reason(cluster::RefusalReason::planned_stop, true);
  std::ignore = co_await unfinished_increments_.wait_until(deadline);
}

Task<> ForwardingHandler::serve_request(rpc::Responder responder, ByteBuffer payload,
                                        bool is_increment, Semaphore::Permit /*permit*/) {
  if (is_increment) unfinished_increments_.add_pending();
  const Result<ByteBuffer> response = co_await execute_request(payload, is_increment);
  if (is_increment) unfinished_increments_.mark_done();
  if (!response) co_return responder.send_error(response.error());
  // Only a read has a large successful outcome, so no applied write is refused.
  const bool is_success =
      response->view().starts_with(static_cast<char>(ForwardedOutcome::success));
  if (is_success && responder.refuse_if_congested(response->size())) co_return;
  responder.send_response([&](ByteBuffer& output) { output.append(*response); });
}

}  // namespace widecore::replication
