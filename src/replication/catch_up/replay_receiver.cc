#include "replication/catch_up/replay_receiver.h"

#include "replication/catch_up/catch_up_service.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/scheduling/disk_budget.h"
#include "runtime/scheduling/rate_limiter.h"
#include "storage/lsm/lsm_tree.h"

namespace widecore::replication {
namespace {

// Shorter than the effect of LocalReplica::mark_behind().
constexpr Duration kMarkRenewalInterval = 500ms;
// In multiples of the replay's duration. A longer compaction backlog has another cause.
constexpr int kMaxCompactionWaitFactor = 10;

// A former replica would keep the write for ever, because no deletion reaches it.
bool is_foreign_key(const CatchUpDependencies& context, const ReplayRequest& request,
                    const PartitionKey& key) {
  const auto& metadata = context.cluster.get_metadata();
  if (!metadata || !request.placement_epoch ||
      metadata->get_topology().placement_epoch < *request.placement_epoch) {
    return false;
  }
  const auto map = context.directory.find_replica_map(key.table_id);
  return map && std::ranges::count(map->list_joint_replicas(key.token),
                                   metadata->get_local_node_id()) == 0;
}

// Limits the rate of all senders together, because flushing and compacting their writes competes
// with reads.
class ReplayReceiver {
 public:
  ReplayReceiver(const CatchUpDependencies& context, CatchUpService& catch_up)
      : context_(context), catch_up_(catch_up) {}

  Task<Result<uint32_t>> handle_request(ReplayRequest request) {
    const BacklogReporter backlog_reporter(SchedulingClass::catch_up, kReplayBacklog);
    co_await catch_up_.wait_for_stored_writes();
    if (request.has_large_backlog) co_await pace_large_backlog(request);
    CO_RETURN_IF_ERROR(co_await mark_for_repair(request.unnamed_replicas));
    Result<uint32_t> refused_count =
        co_await store_replayed_writes(context_, request, DuplicatePolicy::skip);
    // A repair that has started meanwhile may miss the writes.
    CO_RETURN_IF_ERROR(co_await mark_for_repair(request.unnamed_replicas));
    co_return refused_count;
  }

 private:
  // A restarted sender repeats the writes of its last seconds, which a healthy replica already has.
  Task<> pace_large_backlog(const ReplayRequest& request) {
    const size_t missing_bytes = count_missing_bytes(request);
    if (missing_bytes == 0) co_return;
    // The limits below can delay a batch for longer than one mark lasts.
    Timer mark_timer([&] {
      context_.local_replica.mark_behind();
      mark_timer.arm_after(kMarkRenewalInterval);
    });
    if (2 * missing_bytes > request.writes.size()) {
      context_.local_replica.mark_behind();
      mark_timer.arm_after(kMarkRenewalInterval);
      last_large_batch_time_ = get_cached_time();
      if (!is_awaiting_compaction_) spawn(extend_forwarding_until_compacted());
    }
    // A restarted replica serves no reads until it has these writes.
    ByteReader reader(request.writes);
    if (!context_.local_replica.can_serve_reads(read_mutation(reader).key)) co_return;
    co_await rate_limiter_.wait_for_bytes(missing_bytes,
                                          context_.options.max_replay_bytes_per_second);
    // The foreground logs these writes, and they are flushed later.
    co_await wait_for_disk_budget(SchedulingClass::catch_up, 2 * missing_bytes);
  }

  // The size of the writes that this core has not stored yet.
  size_t count_missing_bytes(const ReplayRequest& request) const {
    size_t missing_bytes = 0;
    ByteReader origin_ids(request.origin_ids);
    for (ByteReader reader(request.writes); !reader.is_at_end();) {
      const size_t remaining_bytes = reader.get_remaining().size();
      ReplicatedWrite write = read_replicated_write(reader);
      if (reader.has_failed()) break;
      write.origin_id = read_origin_id(origin_ids);
      if (context_.deliveries.get_stored_writes().contains_write(write)) continue;
      missing_bytes += remaining_bytes - reader.get_remaining().size();
    }
    return missing_bytes;
  }

  Task<Result<>> mark_for_repair(const std::set<NodeId>& peers) {
    bool has_new_mark = false;
    for (const NodeId peer : peers) {
      if (const auto& metadata = context_.cluster.get_metadata();
          !metadata || peer >= metadata->get_nodes().size()) {
        co_return make_error(ErrorCode::not_ready, "node {} is not in the local metadata yet",
                             peer);
      }
      has_new_mark |= !context_.deliveries.needs_repair(peer);
      context_.deliveries.mark_for_repair(peer, RepairCause::copied_range);
    }
    if (has_new_mark) CO_RETURN_IF_ERROR(co_await catch_up_.save_checkpoint());
    co_return {};
  }

  // A replay outruns compaction. Lookups that read each of its runs would saturate the disk.
  Task<> extend_forwarding_until_compacted() {
    is_awaiting_compaction_ = true;
    // This core has no lookups meanwhile, so its merges report little backlog of their own.
    const BacklogReporter backlog_reporter(SchedulingClass::compaction, kAwaitedWorkBacklog);
    const MonotonicTime start_time = get_cached_time();
    while (context_.store.get_tree().has_compaction_backlog() &&
           get_cached_time() - last_large_batch_time_ <=
               kMaxCompactionWaitFactor * (last_large_batch_time_ - start_time)) {
      context_.local_replica.mark_behind();
      co_await sleep_for(kMarkRenewalInterval);
    }
    is_awaiting_compaction_ = false;
  }

  const CatchUpDependencies& context_;
  CatchUpService& catch_up_;
  RateLimiter rate_limiter_{ReplayRequest::kTimeout / 2};
  MonotonicTime last_large_batch_time_;
  bool is_awaiting_compaction_ = false;
};

}  // namespace

void register_replay_handler(const CatchUpDependencies& context, CatchUpService& catch_up) {
  context.rpc.register_call_handler<ReplayRequest>(
      [receiver = std::make_shared<ReplayReceiver>(context, catch_up)](
          const rpc::Endpoint& /*source*/, ReplayRequest request) {
        return receiver->handle_request(request);
      });
}

Task<Result<uint32_t>> store_replayed_writes(const CatchUpDependencies& context,
                                             ReplayRequest request, DuplicatePolicy policy) {
  LocalReplica& replica = context.local_replica;
  co_await context.store.wait_for_spare_capacity();
  uint32_t refused_count = 0;
  ByteReader origin_ids(request.origin_ids);
  for (ByteReader reader(request.writes); !reader.is_at_end();) {
    co_await yield_if_needed();
    // Another sender of the same write must not run between the test and the submission.
    if (!context.store.has_queue_space()) co_await context.store.wait_for_queue_space();
    CO_ASSIGN_OR_RETURN(ReplicatedWrite write, replica.parse_write(reader));
    write.origin_id = read_origin_id(origin_ids);
    if (is_foreign_key(context, request, write.mutation.key)) continue;
    if (policy == DuplicatePolicy::skip &&
        context.deliveries.get_stored_writes().contains_write(write)) {
      context.metrics.duplicate_writes.increment();
      continue;
    }
    // The log is retained until the replicas that already have this write confirm it.
    for (const NodeId peer : context.directory.list_remote_replicas(write.mutation.key)) {
      context.deliveries.get_pending_writes().add_peer(peer);
    }
    const Result<LogSequence> sequence = replica.submit_write(write, nullptr);
    if (!sequence && is_transient(sequence.error().code)) {
      co_return std::unexpected(sequence.error());
    }
    refused_count += !sequence;
  }
  // This includes the first copies of the duplicates, which may still be queued.
  co_await replica.wait_until_synced();
  co_return refused_count;
}

bool is_transient(ErrorCode code) {
  return code == ErrorCode::disk_full || code == ErrorCode::io_error ||
         code == ErrorCode::not_ready;
}

}  // namespace widecore::replication
