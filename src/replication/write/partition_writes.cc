#include "replication/write/partition_writes.h"

#include "replication/forwarding.h"
#include "replication/write/write_round.h"
#include "replication/write_limits.h"

namespace widecore::replication {
namespace {

// A node that copies a range fences each source twice, and both sides close their connections.
constexpr int kMaxWriteReconnectCount = 4;
// In a topology change, all replicas of a range may do that to each other at once.
constexpr int kMaxTransitionReconnectCount = 32;
// The share of its time for which a write waits for the local log, if the other replicas suffice.
constexpr int kOptionalLogWaitDivisor = 8;
// Covers the header and the WriteMetadata of a log record.
constexpr size_t kMaxRecordOverheadBytes = 96;
constexpr Duration kRepairedMutationTimeout = 1min;

bool needs_local_replica(const ReplicaPlan& plan) {
  Quorum quorum = plan.quorum;
  for (const PlannedReplica& target : plan.replicas) {
    if (target.is_live && !target.replica->is_local()) quorum.record_answer(target.group);
  }
  return !quorum.is_reached();
}

// A write that bypasses the local log has to be replayed to it, so it waits for a queue that is
// merely full. A stalled disk must not delay every write.
Task<> wait_for_local_log(CoordinatorContext& context, bool is_required, MonotonicTime deadline) {
  if (is_required) co_return co_await context.store.wait_for_queue_space(deadline);
  if (context.is_behind()) co_return;
  const MonotonicTime now = get_cached_time();
  co_await context.store.wait_for_queue_space(now + (deadline - now) / kOptionalLogWaitDivisor);
  if (!context.store.has_queue_space()) context.mark_behind();
}

// The topology changed during the write, so a node that gains its range may have copied it already.
Task<Result<>> repeat_write(CoordinatorContext& context, Mutation mutation,
                            RequestOptions options) {
  const std::shared_ptr<const ReplicaMap> map =
      context.directory.find_replica_map(mutation.key.table_id);
  if (map == nullptr) {
    co_return make_error(ErrorCode::stale_metadata, "table id {} was dropped or truncated",
                         mutation.key.table_id);
  }
  Result<> outcome = co_await (context.directory.is_local_node_replica(*map, mutation.key.token)
                                   ? coordinate_write(context, *map, mutation, options)
                                   : forward_write(context, *map, mutation, options));
  if (!outcome) mark_outcome_unknown(outcome.error());
  co_return outcome;
}

Task<Result<>> execute_write(CoordinatorContext& context, const ReplicaMap& replica_map,
                             Mutation mutation, RequestOptions options) {
  CO_RETURN_IF_ERROR(validate_write(context, mutation));
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(
      context.plan_request(replica_map, mutation.key, options, Operation::write, plan));
  const cluster::Epoch planned_epoch = context.cluster.get_metadata()->get_epoch();
  if (SchemaLeases::is_lease_required(options.consistency)) {
    CO_RETURN_IF_ERROR(co_await context.schema_leases.acquire_lease(
        replica_map, mutation.key, plan.versions, options.deadline));
  }
  Semaphore::Permit permit = co_await WriteRound::acquire_memory(
      context, mutation.key.bytes.size() + mutation.partition.size(), options.deadline);
  if (!permit || get_cached_time() >= options.deadline) [[unlikely]]
    co_return context.report_failure(WriteRound::describe_memory_timeout(context));
  const MutationStamp stamp{MutationSource::client, options.is_replay, options.creation_time,
                            context.get_purge_epoch(mutation.key)};
  WriteRound::Handle round;
  bool may_be_applied = false;
  int retry_count = 0;
  // A replica that acknowledged before a fence may have lost the write, so it is repeated.
  for (std::optional<uint64_t> fence_count; fence_count != context.fence_count;) {
    if (!context.store.has_queue_space()) [[unlikely]] {
      co_await wait_for_local_log(context, retry_count > 0 || needs_local_replica(plan),
                                  options.deadline);
    }
    fence_count = context.fence_count;
    const MonotonicTime start_time = get_cached_time();
    const MonotonicTime round_deadline =
        std::min(options.deadline, start_time + kMaxWriteRoundDuration);
    round = WriteRound::start_round(context, plan, mutation, stamp, round_deadline);
    const LogSequence sequence = context.deliveries.get_last_submitted_sequence();
    co_await round->wait_for_outcome();
    round->record_wait(options.trace, start_time);
    may_be_applied |= round->may_be_applied();
    if (round->has_succeeded()) {
      context.store.record_acknowledgement(sequence);
      const LogSequence timely_sequence = context.store.is_sync_deferred()
                                              ? context.deliveries.get_last_submitted_sequence()
                                              : context.store.get_durable_sequence();
      if (context.log_lag.record_completed_write(sequence, timely_sequence, get_cached_time()))
          [[unlikely]] {
        context.mark_behind();
      }
      continue;
    }
    Error failure = round->describe_failure();
    if (failure.code == ErrorCode::stale_metadata) {
      co_await context.cluster.wait_for_epoch(planned_epoch + 1, options.deadline);
      if (!context.directory.is_current(replica_map)) break;
    }
    // A timeout before `round_deadline` means lost connections. A fence closes those of live
    // replicas.
    if (get_monotonic_time() < round_deadline) ++retry_count;
    // Only the local log can end a round as overloaded.
    if ((failure.code != ErrorCode::timeout && failure.code != ErrorCode::overloaded) ||
        get_monotonic_time() >= options.deadline ||
        retry_count > (replica_map.get_next_placement() ? kMaxTransitionReconnectCount
                                                        : kMaxWriteReconnectCount)) {
      if (may_be_applied) mark_outcome_unknown(failure);
      co_return context.report_failure(std::move(failure));
    }
    fence_count.reset();
  }
  if (!context.directory.is_current(replica_map)) [[unlikely]] {
    round.reset();
    permit.release();
    co_return co_await repeat_write(context, mutation, options);
  }
  if (context.write_throttle.is_bulk_load_active() && round->has_lagging_replica()) {
    co_await round->wait_for_lagging_replicas(options.deadline);
  }
  co_return {};
}

}  // namespace

Result<> validate_write(const CoordinatorContext& context, const Mutation& mutation) {
  const size_t size = mutation.key.bytes.size() + mutation.partition.size();
  const size_t limit = context.store.get_max_record_size() - kMaxRecordOverheadBytes;
  if (size <= limit) [[likely]]
    return {};
  return make_error(ErrorCode::invalid_argument,
                    "mutation of {} bytes exceeds the commit log segment size, which admits {} "
                    "bytes and grows with memory_per_core",
                    size, limit);
}

Task<Result<>> coordinate_write(CoordinatorContext& context, const ReplicaMap& replica_map,
                                Mutation mutation, RequestOptions options) {
  context.hot_keys.classify_request(mutation.key, /*is_write=*/true);
  return execute_write(context, replica_map, mutation, options);
}

Task<Result<>> coordinate_repaired_mutation(CoordinatorContext& context, Mutation mutation,
                                            MutationStamp stamp) {
  if (context.cluster.get_metadata() == nullptr) {
    co_return make_error(ErrorCode::not_ready, "the node has not loaded its metadata yet");
  }
  const PartitionKey& key = mutation.key;
  const std::shared_ptr<const ReplicaMap> map = context.directory.find_replica_map(key.table_id);
  ReplicaPlan plan;
  if (map != nullptr) {
    // Whether the other replicas are alive does not matter here.
    std::ignore = context.directory.plan_request(*map, key.token, ConsistencyLevel::one,
                                                 Operation::write, plan);
  }
  if (plan.replicas.empty() || !plan.replicas[0].replica->is_local() ||
      !context.local_replica.can_serve_reads(key)) {
    // Streamed rows are too many to send on, and the other replicas have nearly all of them.
    for (const PlannedReplica& replica : plan.replicas) {
      if (replica.replica->is_local()) continue;
      context.deliveries.mark_for_repair(replica.node, RepairCause::copied_range);
    }
    if (map == nullptr &&
        key.table_id >= context.cluster.get_metadata()->get_schema().next_table_id) {
      co_return make_error(ErrorCode::not_ready, "table id {} is not known yet", key.table_id);
    }
    const ReplicatedWrite write{mutation, {.stamp = stamp}};
    CO_RETURN_IF_ERROR(co_await context.local_replica.submit_background_write(write));
    co_await context.local_replica.wait_until_synced();
    co_return {};
  }

  plan.quorum.reset(ConsistencyLevel::one);
  plan.quorum.add_group(1);
  plan.quorum.add_member(0, /*is_live=*/true);
  for (size_t index = 1; index < plan.replicas.size(); ++index)
    plan.replicas[index].group = Quorum::kNoGroup;
  const Semaphore::Permit permit = co_await WriteRound::acquire_memory(
      context, key.bytes.size() + mutation.partition.size(), kNoDeadline);
  co_await context.store.wait_for_queue_space();
  const MonotonicTime deadline = get_monotonic_time() + kRepairedMutationTimeout;
  const WriteRound::Handle round =
      WriteRound::start_round(context, plan, mutation, stamp, deadline);
  co_await round->wait_for_outcome();
  if (!round->has_succeeded()) {
    co_return std::unexpected(round->get_failure_cause().value_or(round->describe_failure()));
  }
  if (round->has_lagging_replica()) co_await round->wait_for_lagging_replicas(deadline);
  co_return {};
}

}  // namespace widecore::replication
