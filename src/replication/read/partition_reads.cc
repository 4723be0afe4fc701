#include "replication/read/partition_reads.h"

#include "model/replica_order.h"
#include "replication/forwarding.h"
#include "replication/read/read_repair.h"
#include "replication/read/tie_breaker.h"

namespace widecore::replication {
namespace {

// Holds a typical result without growing.
constexpr size_t kInitialResultCapacity = 4_KiB;
// See RoundSettings::data_replica_timeout. It is well above a disk read.
constexpr Duration kDataReplicaTimeout = 1500us;
// One in this many cache misses of a key that another replica prefers loads it here, so that the
// hottest keys are cached on all replicas.
constexpr uint64_t kLocalLoadInterval = 32;
// See read_during_handover(), which leaves most of a read's timeout to its second attempt.
constexpr Duration kMaxStayingReplicaSilence = 10ms;
constexpr int kStayingReadTimeoutDivisor = 8;

// Near saturation every replica is slow, and the reads of cold caches would only add to the load.
Duration get_data_replica_timeout() {
  constexpr double kHighLoad = 0.7;
  return get_foreground_load() < kHighLoad ? kDataReplicaTimeout : 2 * kDataReplicaTimeout;
}

// The answers of a round, compared with each other.
struct AnswerSummary {
  AnswerSummary(const ReadRound& round, const ReplicaPlan& plan) {
    for (size_t index = 0; index < plan.replicas.size(); ++index) {
      const ByteBuffer* answer = round.find_answer(index);
      if (answer == nullptr) continue;
      if (answer->view() == kNothingPendingResponse) {
        has_check = true;
      } else {
        has_mismatch |= data != nullptr && data->view() != answer->view();
        data = answer;
      }
    }
  }

  const ByteBuffer* data = nullptr;  // Empty if it stands for the cached local result.
  bool has_check = false;
  bool has_mismatch = false;
};

bool is_being_handed_over(const ReplicaMap& replica_map, Token token) {
  return replica_map.are_reads_joint() &&
         replica_map.is_range_moving(replica_map.get_ring().find_range_index(token));
}

// Whether `node` is a replica of a moving `token` in both placements.
bool is_staying(const ReplicaMap& replica_map, Token token, NodeId node) {
  return std::ranges::count(replica_map.get_replicas(token), node) != 0 &&
         std::ranges::count(replica_map.get_next_placement()->get_replicas(token), node) != 0;
}

bool can_track_read(const CoordinatorContext& context, const ReplicaMap& replica_map,
                    const ReplicaPlan& plan, const ReadCommand& command,
                    ConsistencyLevel consistency) {
  // A checker that has finished the handover has nothing pending for a replica that is leaving.
  if (is_being_handed_over(replica_map, command.key.token)) [[unlikely]] {
    for (const PlannedReplica& target : plan.replicas) {
      if (target.group == Quorum::kNoGroup && !target.replica->is_local()) continue;
      if (!is_staying(replica_map, command.key.token, target.node)) return false;
    }
  }
  // ALL and BYPASS CACHE compare the stored rows, so that they can serve to verify them.
  return context.options.uses_tracked_reads && !command.bypass_cache &&
         consistency != ConsistencyLevel::all && plan.quorum.get_group_count() == 1 &&
         plan.quorum.get_missing_count(0) > 1;
}

// A pair of replicas that awaits a repair, as after a topology change, reads the storage of both.
void prefer_repaired_checkers(const DeliveryTracker& deliveries, ReplicaPlan& plan) {
  for (PlannedReplica& target : plan.replicas) {
    if (!target.is_preferred || !deliveries.needs_repair(target.node)) continue;
    for (PlannedReplica& spare : plan.replicas) {
      if (spare.is_preferred || !spare.is_live || spare.group != target.group ||
          deliveries.needs_repair(spare.node)) {
        continue;
      }
      std::swap(target.is_preferred, spare.is_preferred);
      break;
    }
  }
}

// Returns the index in `plan` of the remote replica whose cache should hold `key`, or of one that
// relieves a slow local disk. Returns 0 if this core reads it.
size_t choose_data_replica(const ReplicaMap& replica_map, const ReplicaPlan& plan,
                           const PartitionKey& key) {
  const NodeId preferred = get_replica_order(replica_map, key.token).get_replica(0);
  // The data replica needs one check for each other answer, and only this core's is at hand.
  if (plan.quorum.get_missing_count(0) != 2) return 0;
  const MonotonicTime now = get_cached_time();
  const bool is_local_disk_slow = plan.replicas[0].replica->disk.is_slow(now);
  if (preferred == plan.replicas[0].node && !is_local_disk_slow) return 0;
  const auto is_suitable = [&](const PlannedReplica& target) {
    return (target.node == preferred || is_local_disk_slow) && target.is_live &&
           !target.is_behind && target.is_in_local_datacenter && target.group != Quorum::kNoGroup &&
           !target.replica->disk.is_slow(now) &&
           target.replica->read_latency.estimate_latency(now) <= get_data_replica_timeout();
  };
  const auto target = std::ranges::find_if(plan.replicas, is_suitable);
  if (target == plan.replicas.end() ||
      (!is_local_disk_slow && get_random().draw_below(kLocalLoadInterval) == 0)) {
    return 0;
  }
  return target - plan.replicas.begin();
}

// A tracked read in which this core checks and `data_replica` reads. Returns nothing if either may
// have a write that the other lacks, or if the replica fails or is slow.
Task<std::optional<ReadResult>> read_from_data_replica(CoordinatorContext& context,
                                                       const ReplicaPlan& full_plan,
                                                       PlannedReplica data_replica,
                                                       const ReadCommand& command,
                                                       const RequestOptions& options) {
  if (!context.local_replica.is_nothing_pending(command.key, data_replica.node))
    co_return std::nullopt;
  ReplicaPlan plan{.replicas = {data_replica}};
  plan.quorum.add_group(1);
  plan.quorum.add_member(0, /*is_live=*/true);
  const ReadRequest request{.command = command,
                            .mode = ReadMode::tracked_data,
                            .coordinator = full_plan.replicas[0].node,
                            .versions = full_plan.versions};
  const auto append_request = [&](ByteBuffer& output, NodeId /*receiver*/) {
    append_read_request(output, request);
  };
  ReadRound round(context, plan,
                  {.verb = kReadVerb,
                   .hedge_policy = &context.hedge_policy,
                   .data_replica_timeout = get_data_replica_timeout()},
                  append_request, options.deadline);
  co_await round;
  round.record_wait(options.trace);
  if (!round.is_complete() || round.has_unverified_answer() || round.get_first_answer().empty()) {
    co_return std::nullopt;
  }
  Result<ReadResult> result = deserialize<ReadResult>(round.get_first_answer());
  if (!result) co_return std::nullopt;
  co_return std::move(*result);
}

Task<Result<ReadResult>> read_from_replicas(CoordinatorContext& context,
                                            const ReplicaMap& replica_map,
                                            const ReadCommand& command, RequestOptions options,
                                            Operation operation) {
  const PartitionKey& key = command.key;
  context.deliveries.prefetch_last_write(key);
  ReplicaPlan plan;
  CO_RETURN_IF_ERROR(context.plan_request(replica_map, key, options, operation, plan));
  const NodeId local_node = plan.replicas[0].node;
  ReadResult local_result;
  local_result.partition.reserve(kInitialResultCapacity);
  bool is_tracked = can_track_read(context, replica_map, plan, command, options.consistency);
  if (is_tracked && !context.deliveries.get_repair_marks().empty()) [[unlikely]] {
    prefer_repaired_checkers(context.deliveries, plan);
  }
  auto outcome = ReadBatcher::Outcome::unconfirmed;
  if (is_tracked)
    outcome = co_await context.read_batcher.try_read(plan, command, local_result, options);
  if (outcome == ReadBatcher::Outcome::confirmed) {
    context.metrics.local_tracked_reads.increment();
    co_return local_result;
  }

  const ReadStart start(context, key);
  bool is_cached = outcome != ReadBatcher::Outcome::uncached &&
                   context.local_replica.try_read_cached(command, local_result);

  // Without its own copy, this core needs the storage of two other replicas instead of one.
  if (!is_cached && !context.local_replica.can_serve_reads(key)) [[unlikely]]
    context.mark_behind();

  if (is_tracked && !is_cached) {
    if (const size_t index = choose_data_replica(replica_map, plan, key)) {
      std::optional<ReadResult> result =
          co_await read_from_data_replica(context, plan, plan.replicas[index], command, options);
      if (result) {
        context.metrics.remote_tracked_reads.increment();
        co_return std::move(*result);
      }
    }
  }

  // A tracked round that does not decide the read is followed by a classic one.
  for (;; is_tracked = false,
          is_cached = context.local_replica.try_read_cached(command, local_result)) {
    // The local view lacks nothing as long as this stays the partition's last write.
    const LogSequence last_write = context.deliveries.get_last_write(key);
    is_tracked &= last_write <= context.store.get_durable_sequence();
    ReadRequest request{.command = command, .coordinator = local_node, .versions = plan.versions};
    const auto append_request = [&](ByteBuffer& output, NodeId receiver) {
      const bool is_check = is_tracked && receiver != local_node &&
                            context.deliveries.is_delivered(receiver, last_write);
      request.mode = is_check ? ReadMode::check : ReadMode::classic;
      append_read_request(output, request);
    };
    RoundSettings settings{kReadVerb, &context.hedge_policy};
    settings.is_expedited = context.hot_keys.is_heavy(key.table_id, key.token);
    if (is_tracked && !is_cached) settings.data_replica_timeout = get_data_replica_timeout();
    ReadRound round(context, plan, settings, append_request, options.deadline);
    // After a cache miss the peers get no digest, so that all disks are read concurrently.
    if (is_cached) {
      round.add_known_answer(0);
      if (!round.is_complete()) request.expected_digest = compute_digest(local_result);
    }
    co_await round;
    round.record_wait(options.trace);
    if (!round.is_complete()) {
      if (settings.data_replica_timeout) continue;
      co_return round.report_failure();
    }

    const AnswerSummary answers(round, plan);
    if (answers.has_check) {
      if (answers.has_mismatch || context.deliveries.get_last_write(key) != last_write) continue;
      // A checker that has just told this node of a rollback counts it as verified.
      if (round.has_unverified_answer() || !context.local_replica.can_serve_reads(key)) continue;
      context.metrics.local_tracked_reads.increment();
    } else {
      context.metrics.classic_reads.increment();
    }
    const ByteBuffer* data = answers.has_mismatch ? nullptr : answers.data;
    // Every replica caches a hot partition, and many reads overlap each of its writes.
    if (data == nullptr && context.hot_keys.is_hot(key) &&
        can_track_read(context, replica_map, plan, command, options.consistency)) [[unlikely]] {
      data = co_await break_tie(context, plan, round, request, options.deadline);
    }
    if (data == nullptr) [[unlikely]] {
      MismatchResolver resolver(context, plan, command, options, start);
      co_return co_await resolver.resolve_answers(round, local_result);
    }
    if (data->empty()) co_return local_result;
    co_return deserialize<ReadResult>(*data);
  }
}

// Whether the responsive replicas that stay satisfy `consistency` in both placements. If this node
// leaves, no other may, or the two could forward a read to each other.
bool do_staying_replicas_suffice(CoordinatorContext& context, const ReplicaMap& replica_map,
                                 Token token, ConsistencyLevel consistency) {
  ReplicaPlan plan;
  if (!context.directory.plan_request(replica_map, token, consistency, Operation::staying_read,
                                      plan)) {
    return false;
  }
  const auto is_silent = [](const PlannedReplica& target) {
    return target.group != Quorum::kNoGroup && !target.replica->is_local() &&
           target.replica->read_latency.get_silence(get_cached_time()) > kMaxStayingReplicaSilence;
  };
  const auto is_leaving = [&](NodeId node) { return !is_staying(replica_map, token, node); };
  return std::ranges::none_of(plan.replicas, is_silent) &&
         (!is_leaving(plan.replicas[0].node) ||
          std::ranges::count_if(replica_map.get_replicas(token), is_leaving) == 1);
}

// A joint quorum reads the storage of three of four replicas, of which two have not cached the key.
// The two that stay need only a tracked read, but have no spare replica.
Task<Result<ReadResult>> read_during_handover(CoordinatorContext& context,
                                              const ReplicaMap& replica_map,
                                              const ReadCommand& command, RequestOptions options) {
  const Token token = command.key.token;
  if (do_staying_replicas_suffice(context, replica_map, token, options.consistency)) {
    RequestOptions attempt = options;
    attempt.deadline =
        get_cached_time() + (options.deadline - get_cached_time()) / kStayingReadTimeoutDivisor;
    const NodeId local_node = context.cluster.get_metadata()->get_local_node_id();
    Result<ReadResult> result = co_await (
        is_staying(replica_map, token, local_node)
            ? read_from_replicas(context, replica_map, command, attempt, Operation::staying_read)
            : forward_read(context, replica_map, command, attempt));
    if (result || result.error().code == ErrorCode::rate_limited) co_return result;
  }
  co_return co_await read_from_replicas(context, replica_map, command, options, Operation::read);
}

Task<Result<ReadResult>> execute_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                                      const ReadCommand& command, RequestOptions options) {
  if (is_being_handed_over(replica_map, command.key.token)) [[unlikely]] {
    return read_during_handover(context, replica_map, command, options);
  }
  return read_from_replicas(context, replica_map, command, options, Operation::read);
}

}  // namespace

Task<Result<ReadResult>> coordinate_read(CoordinatorContext& context, const ReplicaMap& replica_map,
                                         const ReadCommand& command, RequestOptions options) {
  return admit_read(execute_read, context, replica_map, command, options);
}

Task<Result<ReadResult>> admit_read(ReadCoalescer::ReadFunction read, CoordinatorContext& context,
                                    const ReplicaMap& replica_map, const ReadCommand& command,
                                    RequestOptions options) {
  using enum HotKeyMonitor::Verdict;
  const HotKeyMonitor::Verdict verdict =
      context.hot_keys.classify_request(command.key, /*is_write=*/false);
  if (verdict == ordinary) [[likely]]
    return read(context, replica_map, command, options);
  return context.read_coalescer.read_coalesced(read, context, replica_map, command, options);
}

}  // namespace widecore::replication
