#include "replication/read/read_relay.h"

#include "replication/read/reconciliation.h"
#include "replication/request/owned_request.h"
#include "runtime/bounded_core_call.h"

namespace widecore::replication {
namespace {

struct OwnedRead : OwnedRequest {
  OwnedRead(ReplicaDirectory& directory, const ReplicaMap& caller_map,
            const ReadCommand& caller_command, const RequestOptions& caller_options)
      : OwnedRequest(directory, caller_command.key.table_id, caller_map, caller_options),
        command(caller_command) {
    bytes = move_to_buffer(std::array{&command.key.bytes, &command.slice.ranges});
    if (options.view == nullptr) return;
    options.view = &view.emplace(*options.view);
    if (view->expected_result == nullptr) return;
    view->expected_result = &(expected_result = copy_result(*view->expected_result));
  }

  ReadCommand command;
  std::optional<ReadView> view;
  ReadResult expected_result;
};

}  // namespace

Task<Result<ReadResult>> ReadRelay::execute_read(const ReplicaMap& replica_map,
                                                 const ReadCommand& command,
                                                 RequestOptions options) {
  const Token token = command.key.token;
  const CoreId core = directory_.get_local_owning_core(token);
  const bool is_replica = directory_.is_local_node_replica(replica_map, token);
  return core == get_core_id() ? execute_owned_read(replica_map, command, options, is_replica)
                               : relay_read(core, replica_map, command, options, is_replica);
}

Task<Result<ReadResult>> ReadRelay::execute_owned_read(const ReplicaMap& replica_map,
                                                       const ReadCommand& command,
                                                       RequestOptions options, bool is_replica) {
  if (!is_replica) return forwarder_.forward_read(replica_map, command, options);
  return local_replica_.may_be_stale() &&
                 should_forward_read(replica_map, command.key, options.consistency)
             ? read_from_other_replicas(replica_map, command, options)
             : reads_.coordinate_read(replica_map, command, options);
}

// Like cache misses, the reads for one slow core must leave request memory for the other requests.
Task<Result<ReadResult>> ReadRelay::relay_read(CoreId core, const ReplicaMap& replica_map,
                                               const ReadCommand& command, RequestOptions options,
                                               bool is_replica) {
  RelayedReads& relayed = relayed_reads_[core];
  if (relayed.overflow.check_overflow(relayed.unfinished_count + 1, miss_queue_.get_limit(),
                                      get_cached_time())) [[unlikely]] {
    co_return make_error(ErrorCode::overloaded, "{} reads are waiting for core {}",
                         relayed.unfinished_count, core);
  }
  ++relayed.unfinished_count;
  const auto read = std::make_shared<OwnedRead>(directory_, replica_map, command, options);
  Result<ReadResult> result = co_await run_on_core_until(
      core, options.deadline, read->bytes.size() + read->expected_result.partition.size(),
      [read = read, is_replica, &owner = *relays_by_core_[core]] {
        return owner.execute_owned_read(*read->replica_map, read->command, read->options,
                                        is_replica);
      });
  --relayed.unfinished_count;
  if (!has_call_ended(read)) [[unlikely]] {
    result.error().outcome = WriteOutcome::not_applied;
    co_return result;
  }
  if (options.trace != nullptr) *options.trace = read->trace;
  if (read->view) {
    if (read->view->expected_result != nullptr)
      read->view->expected_result = options.view->expected_result;
    *options.view = std::move(*read->view);
  }
  co_return result;
}

bool ReadRelay::should_forward_read(const ReplicaMap& replica_map, const PartitionKey& key,
                                    ConsistencyLevel consistency) {
  const Token token = key.token;
  ReplicaPlan plan;
  if (!directory_.plan_request(replica_map, token, consistency, Operation::read, plan))
    return false;
  if (plan.quorum.get_group_count() != 1) return false;
  // This node may be the only one that still has a write which an unverified replica acknowledged.
  const auto is_unverified = [&](const PlannedReplica& target) {
    return target.group != Quorum::kNoGroup &&
           (!deliveries_.get_peer_verification().require_verification(target.node) ||
            deliveries_.has_dropped_writes(target.node));
  };
  if (local_replica_.can_serve_reads(key) && std::ranges::any_of(plan.replicas, is_unverified)) {
    return false;
  }
  const ReplicaPlan targets = make_forwarding_plan(replica_map, plan, token);
  int connected_count = 0;
  bool has_current_replica = false;
  for (const PlannedReplica& target : targets.replicas) {
    if (!target.is_live || !target.replica->peer->is_connected()) continue;
    ++connected_count;
    has_current_replica |= ReplicaSelector::can_relieve_coordinator(target);
  }
  const int required_count = plan.quorum.get_missing_count(0);
  // The peers lack the last writes that an isolated node accepted, so they seem far behind. A read
  // that needs no peer must not wait for one, because the isolation may still last.
  if (local_replica_.is_rejoining() && required_count > 1)
    return connected_count >= required_count - 1;
  LocalScore& score = local_replica_.get_score();
  return (score.get_read_ramp().excludes_key(token, get_cached_time()) ||
          score.should_hand_over_read(token)) &&
         has_current_replica && connected_count >= required_count;
}

// Each read of a replica that is behind would wait for a read repair.
Task<Result<ReadResult>> ReadRelay::read_from_other_replicas(const ReplicaMap& replica_map,
                                                             const ReadCommand& command,
                                                             RequestOptions options) {
  Result<ReadResult> result = co_await forwarder_.forward_read(replica_map, command, options);
  if (result || result.error().code == ErrorCode::rate_limited ||
      result.error().code == ErrorCode::overloaded) {
    co_return result;
  }
  co_return co_await reads_.coordinate_read(replica_map, command, options);
}

}  // namespace widecore::replication
