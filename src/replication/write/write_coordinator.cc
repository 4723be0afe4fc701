#include "replication/write/write_coordinator.h"

#include "replication/write_limits.h"

namespace widecore::replication {
namespace {

// The share of its time for which a write waits for the local log, if the other replicas suffice.
constexpr int kOptionalLogWaitDivisor = 8;
constexpr Duration kRepairedMutationTimeout = 1min;

bool needs_local_replica(const ReplicaPlan& plan) {
  Quorum quorum = plan.quorum;
  for (const PlannedReplica& target : plan.replicas) {
    if (target.is_live && !target.replica->is_local()) quorum.record_answer(target.group);
  }
  return !quorum.is_reached();
}

// `outcome` is that of the write's earlier rounds.
std::unexpected<Error> add_outcome(Error error, WriteOutcome outcome, bool has_lease) {
  error.merge_outcome(outcome);
  if (has_lease && error.may_be_applied()) error.outcome = WriteOutcome::unknown_under_lease;
  return std::unexpected(std::move(error));
}

// A quorum has confirmed the schema of a logged batch before the write of its record, which
// therefore needs no lease.
bool is_batch_record(ReplicaDirectory& directory, const Mutation& mutation) {
  const TableSchema* table = directory.find_table(mutation.key.table_id);
  return table != nullptr && table->name == kBatchLogTableName;
}

void require_local_replica(ReplicaPlan& plan) {
  Quorum::GroupIndex& group = plan.replicas.front().group;
  if (group != Quorum::kNoGroup) {
    group = plan.quorum.require_member(group);
    return;
  }
  group = plan.quorum.get_group_count();
  plan.quorum.add_group(1);
  plan.quorum.add_member(group, /*is_live=*/true);
}

}  // namespace

// A write that bypasses the local log has to be replayed to it, so it waits for a queue that is
// merely full. A stalled disk must not delay every write.
Task<> WriteCoordinator::wait_for_local_log(bool is_required, MonotonicTime deadline) {
  if (is_required) co_return co_await store_.wait_for_queue_space(deadline);
  if (local_replica_.is_behind()) co_return;
  const MonotonicTime now = get_cached_time();
  co_await store_.wait_for_queue_space(now + (deadline - now) / kOptionalLogWaitDivisor);
  if (!store_.has_queue_space()) local_replica_.mark_behind();
}

// The topology changed during the write, so a node that gains its range may have copied it already.
Task<Result<>> WriteCoordinator::repeat_write(Mutation mutation, RequestOptions options) {
  const std::shared_ptr<const ReplicaMap> map = directory_.find_replica_map(mutation.key.table_id);
  if (map == nullptr) {
    co_return make_error(ErrorCode::stale_metadata, "table id {} was dropped or truncated",
                         mutation.key.table_id);
  }
  co_return co_await (directory_.is_local_node_replica(*map, mutation.key.token)
                          ? coordinate_write(*map, mutation, options)
                          : forwarder_.forward_write(*map, mutation, options));
}

Task<Result<>> WriteCoordinator::execute_write(const ReplicaMap& replica_map, Mutation mutation,
                                               RequestOptions options) {
  // A stored batch must be completed, also if a limit has become lower.
  if (!SizeLimits::is_within_all_limits(mutation) && !options.is_replay) [[unlikely]] {
    CO_RETURN_IF_ERROR(
        co_await size_limits_.validate_size(replica_map, mutation, options.deadline));
  }
  if (replica_map.get_next_placement() != nullptr) [[unlikely]] {
    co_await planner_.wait_for_admitted_nodes(replica_map, mutation.key.token, options);
  }
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(
      planner_.plan_request(replica_map, mutation.key, options, Operation::write, plan));
  if (!local_replica_.get_recovery_hooks().can_join_write_quorums(mutation.key.table_id,
                                                                  mutation.key.token) &&
      !is_single_replica_level(options.consistency)) [[unlikely]] {
    co_return std::unexpected(Error{.code = ErrorCode::not_ready,
                                    .message = "the disk of this node may be an old copy, and the "
                                               "replicas that can verify it are unreachable",
                                    .retry_action = RetryAction::resend});
  }
  const MetadataEpoch planned_epoch = cluster_.get_metadata()->get_epoch();
  const SchemaLeases::Write lease_write{replica_map, mutation.key, plan, options};
  bool has_lease = true;
  if (!schema_leases_.try_use_lease(lease_write) && !is_batch_record(directory_, mutation)) {
    const MonotonicTime start_time = get_cached_time();
    Result<bool> lease = co_await schema_leases_.acquire_lease(lease_write);
    if (const Duration wait = get_cached_time() - start_time;
        options.trace != nullptr && wait >= RequestTrace::kMinWait) {
      options.trace->peer_wait += wait;
    }
    if (!lease) {
      if (lease.error().code == ErrorCode::stale_metadata) {
        co_await cluster_.wait_for_epoch(options.schema_epoch + 1, options.deadline);
      }
      co_return metrics_.report_failure(std::move(lease.error()));
    }
    has_lease = *lease;
  }
  Semaphore::Permit permit = co_await rounds_.acquire_memory(
      mutation.key.bytes.size() + mutation.partition.size(), options.deadline);
  if (!permit || get_cached_time() >= options.deadline) [[unlikely]]
    co_return metrics_.report_failure(rounds_.describe_memory_timeout());
  const MutationStamp stamp{MutationSource::client, options.is_replay, options.creation_time,
                            local_replica_.get_purge_epoch(mutation.key)};
  if (options.requires_local_replica) [[unlikely]]
    require_local_replica(plan);
  WriteRound::Handle round;
  WriteOutcome outcome = WriteOutcome::not_applied;
  int retry_count = 0;
  // A replica that acknowledged before a fence may have lost the write, so it is repeated.
  for (std::optional<uint64_t> fence_count;
       fence_count != rounds_.get_acknowledgement_fence_count();) {
    if (!store_.has_queue_space()) [[unlikely]] {
      co_await wait_for_local_log(retry_count > 0 || needs_local_replica(plan), options.deadline);
    }
    fence_count = rounds_.get_acknowledgement_fence_count();
    const MonotonicTime start_time = get_cached_time();
    const MonotonicTime round_deadline =
        std::min(options.deadline, start_time + kMaxWriteRoundDuration);
    // A round may send a queued write until it is released.
    if (round) outcome = merge_outcomes(outcome, round->get_write_outcome());
    round = rounds_.start_round(plan, mutation, stamp, round_deadline);
    const LogSequence sequence = deliveries_.get_last_submitted_sequence();
    co_await round->wait_for_outcome();
    round->record_wait(options.trace, start_time);
    if (round->has_succeeded()) {
      store_.record_acknowledgement(sequence);
      continue;
    }
    Error failure = round->describe_failure();
    if (failure.code == ErrorCode::stale_metadata) {
      // A replica may refuse the schema epoch of the request, which no later metadata changes.
      const MetadataEpoch refused_epoch = options.schema_epoch == MetadataEpoch()
                                              ? planned_epoch
                                              : std::min(planned_epoch, options.schema_epoch);
      co_await cluster_.wait_for_epoch(refused_epoch + 1, options.deadline);
      if (!directory_.is_current(replica_map)) break;
    }
    // A timeout before `round_deadline` means lost connections. A fence closes those of live
    // replicas.
    if (get_monotonic_time() < round_deadline) ++retry_count;
    // Only the local log can end a round as overloaded.
    if ((failure.code != ErrorCode::timeout && failure.code != ErrorCode::overloaded) ||
        get_monotonic_time() >= options.deadline ||
        retry_count > get_max_reconnect_count(replica_map)) {
      outcome = merge_outcomes(outcome, round->get_write_outcome());
      co_return add_outcome(metrics_.report_failure(std::move(failure)).error(), outcome,
                            has_lease);
    }
    fence_count.reset();
  }
  if (!directory_.is_current(replica_map)) [[unlikely]] {
    outcome = merge_outcomes(outcome, round->get_write_outcome());
    round.reset();
    permit.release();
    Result<> status = co_await repeat_write(mutation, options);
    co_return status ? status : add_outcome(std::move(status.error()), outcome, has_lease);
  }
  if (rounds_.is_bulk_load_active() && round->has_lagging_replica()) {
    co_await round->wait_for_lagging_replicas(options.deadline);
  }
  co_return {};
}

Task<Result<>> WriteCoordinator::coordinate_write(const ReplicaMap& replica_map, Mutation mutation,
                                                  RequestOptions options) {
  hot_keys_.classify_request(mutation.key, /*is_write=*/true);
  return execute_write(replica_map, mutation, options);
}

// A change is acknowledged once all nodes have it, which the local gate excludes, or else once its
// leases have expired.
Task<Result<>> WriteCoordinator::confirm_definition(PartitionKey key, RequestOptions options) {
  const std::shared_ptr<const ReplicaMap> map = directory_.find_replica_map(key.table_id);
  if (map == nullptr) {
    co_return make_error(ErrorCode::stale_metadata, "table id {} was dropped or truncated",
                         key.table_id);
  }
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(planner_.plan_request(*map, key, options, Operation::write, plan));
  const SchemaLeases::Write write{*map, key, plan, options};
  if (schema_leases_.try_use_lease(write)) co_return Result<>();
  Result<bool> has_lease = co_await schema_leases_.acquire_lease(write);
  if (!has_lease) co_return metrics_.report_failure(std::move(has_lease.error()));
  if (*has_lease) co_return Result<>();
  co_return metrics_.report_failure(
      {ErrorCode::timeout, "no majority of the replicas has confirmed the table's definition",
       plan.quorum.describe_failure(/*is_write=*/true).replicas});
}

Task<Result<>> WriteCoordinator::store_repaired_mutation(Mutation mutation, MutationStamp stamp) {
  if (cluster_.get_metadata() == nullptr) {
    co_return make_error(ErrorCode::not_ready, "the node has not loaded its metadata yet");
  }
  const PartitionKey& key = mutation.key;
  const std::shared_ptr<const ReplicaMap> map = directory_.find_replica_map(key.table_id);
  ReplicaPlan plan;
  if (map != nullptr) {
    // Whether the other replicas are alive does not matter here.
    std::ignore =
        directory_.plan_request(*map, key.token, ConsistencyLevel::one, Operation::write, plan);
  }
  // A former replica would keep the rows for ever, because no deletion reaches it.
  if (!plan.replicas.empty() && !plan.replicas[0].replica->is_local()) {
    co_return make_error(ErrorCode::not_ready, "the node is no replica of token {}", key.token);
  }
  if (plan.replicas.empty() || !local_replica_.can_serve_reads(key)) {
    // Streamed rows are too many to send on, and the other replicas have nearly all of them.
    for (const PlannedReplica& replica : plan.replicas) {
      if (replica.replica->is_local()) continue;
      deliveries_.mark_for_repair(replica.node, RepairCause::copied_range);
    }
    if (map == nullptr && key.table_id >= cluster_.get_metadata()->get_schema().next_table_id) {
      co_return make_error(ErrorCode::not_ready, "table id {} is not known yet", key.table_id);
    }
    const ReplicatedWrite write{mutation, {.stamp = stamp}};
    CO_RETURN_IF_ERROR(co_await local_replica_.submit_background_write(write));
    co_await local_replica_.wait_until_synced();
    co_return {};
  }

  plan.quorum.reset(ConsistencyLevel::one);
  plan.quorum.add_group(1);
  plan.quorum.add_member(0, /*is_live=*/true);
  for (PlannedReplica& replica : plan.replicas) replica.group = Quorum::kNoGroup;
  plan.replicas.front().group = 0;
  const Semaphore::Permit permit =
      co_await rounds_.acquire_memory(key.bytes.size() + mutation.partition.size(), kNoDeadline);
  co_await store_.wait_for_queue_space();
  const MonotonicTime deadline = get_monotonic_time() + kRepairedMutationTimeout;
  const WriteRound::Handle round = rounds_.start_round(plan, mutation, stamp, deadline);
  co_await round->wait_for_outcome();
  if (!round->has_succeeded()) {
    co_return std::unexpected(round->get_failure_cause().value_or(round->describe_failure()));
  }
  if (round->has_lagging_replica()) co_await round->wait_for_lagging_replicas(deadline);
  co_return {};
}

}  // namespace widecore::replication
