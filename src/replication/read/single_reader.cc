#include "replication/read/single_reader.h"

#include "replication/read/data_replica_round.h"
#include "replication/read/reconciliation.h"

namespace widecore::replication {
namespace {

constexpr Duration kThirdReplicaTimeout = 2ms;
// Each differing result exists as a message, decoded, as a copy, merged, and as a repair.
constexpr size_t kMismatchCopyCount = 5;

}  // namespace

size_t SingleReader::choose_remote_data_replica(const ReplicaMap& replica_map, const ReadPlan& plan,
                                                const PartitionKey& key, CacheState state) {
  // A remote data replica needs one check for each other answer, and only this core's is at hand.
  if (!plan.is_tracked || plan.quorum.get_missing_count(0) != 2) return 0;
  ReplicaSelector& selector = rounds_.get_selector();
  const size_t index = state == CacheState::unread
                           ? selector.choose_replica_before_cache(replica_map, plan, key)
                           : selector.choose_data_replica(replica_map, plan, key);
  return index != 0 && rule_.is_nothing_pending(key, plan.replicas[index].node) ? index : 0;
}

Task<Result<ReadResult>> SingleReader::execute_read(PartitionRead read, CacheState state) {
  const ReadCommand& command = read.command;
  const PartitionKey& key = command.key;
  const ReadPlan& plan = read.plan;
  const ReadRepairer::ReadStart start = repairer_.start_read(key);
  bool is_cached =
      state != CacheState::missed && local_replica_.try_read_cached(command, read.local_result);
  // Without its own copy, this core needs the storage of two other replicas instead of one.
  if (!is_cached && !local_replica_.can_serve_reads(key)) [[unlikely]]
    local_replica_.mark_behind();

  if (!is_cached && state != CacheState::local_only) {
    if (const size_t index =
            choose_remote_data_replica(read.replica_map, plan, key, CacheState::missed)) {
      DataReplicaRound round(rounds_, plan, index, command, read.options);
      co_await round.run_round();
      CO_ASSIGN_OR_RETURN(std::optional<ReadResult> result, round.decode_result());
      if (result) {
        metrics_.remote_tracked_reads.increment();
        co_return std::move(*result);
      }
    }
  }

  // A replica that cannot confirm a check answers as in a digest read. If that leaves the read
  // undecided, a digest round follows.
  ResultMemory::Reservation memory(result_memory_, plan);
  bool is_tracked = plan.is_tracked;
  const auto prepare_next_round = [&] {
    if (memory.has_failed()) return;
    is_tracked = false;
    is_cached = local_replica_.try_read_cached(command, read.local_result);
  };
  for (;; prepare_next_round()) {
    if (memory.has_failed() ||
        (is_cached && !memory.try_reserve(read.local_result.partition.size()))) [[unlikely]] {
      read.local_result = {};
      CO_RETURN_IF_ERROR(co_await memory.wait_for_memory(read.options.deadline));
      is_cached = local_replica_.try_read_cached(command, read.local_result);
    }
    const TrackedReadRule::View view = rule_.open_view(key);
    is_tracked &= rule_.is_synced(view);
    RoundSettings settings{.verb = kReadVerb,
                           .deadline = read.options.deadline,
                           .is_expedited = hot_keys_.is_heavy(key.table_id, key.token),
                           .trace = read.options.trace};
    if (is_tracked && !is_cached) {
      settings.data_replica_timeout = ReplicaSelector::get_data_replica_timeout();
    }
    PartitionRound round(rounds_, local_replica_, plan, settings,
                         {.command = command, .coordinator = plan.replicas[0].node},
                         read.local_result);
    round.limit_memory(memory);
    if (is_tracked) round.request_checks(rule_, view);
    // After a cache miss the peers get no digest, so that all disks are read concurrently.
    if (is_cached) round.add_cached_answer();
    if (!co_await round.run_round()) {
      if (memory.has_failed()) continue;
      // The other replicas' disks would have to do more than the excess of this one.
      if (settings.data_replica_timeout && !round.get_round().is_data_replica_overloaded()) {
        continue;
      }
      co_return round.get_round().report_failure();
    }
    CO_RETURN_IF_ERROR(round.decode_answers());
    ReadResult* result = round.find_common_result();

    if (!round.get_checkers().empty()) {
      if (result == nullptr || !rule_.is_confirmed(key, view, round.get_checkers(),
                                                   !round.get_round().has_unverified_answer())) {
        continue;
      }
      metrics_.local_tracked_reads.increment();
      co_return std::move(*result);
    }
    if (result == nullptr && round.get_result_bytes() > ResultMemory::kMaxUnreservedBytes &&
        !memory.try_reserve(kMismatchCopyCount * round.get_result_bytes())) [[unlikely]] {
      continue;
    }
    metrics_.digest_reads.increment();
    // Every replica caches a hot partition, and many reads overlap each of its writes.
    if (result == nullptr && plan.is_tracked && hot_keys_.is_hot(key)) [[unlikely]] {
      result = co_await read_third_replica(read, round);
    }
    if (result != nullptr) [[likely]]
      co_return std::move(*result);
    co_return co_await repairer_.resolve_mismatch(read, start, round);
  }
}

// Two equal answers are the result of a quorum. Unlike a read repair, this does not wait for the
// sync of a write in flight.
Task<ReadResult*> SingleReader::read_third_replica(PartitionRead& read,
                                                   const PartitionRound& round) {
  const ReplicaPlan& plan = read.plan;
  if (plan.replicas.size() != 3 || plan.quorum.get_missing_count(0) != 2 ||
      round.get_round().has_unverified_answer()) {
    co_return nullptr;
  }
  const PlannedReplica* third = nullptr;
  for (size_t index = 0; index < plan.replicas.size(); ++index) {
    const PlannedReplica& target = plan.replicas[index];
    if (target.group != 0) co_return nullptr;
    if (round.find_result(index) == nullptr && target.is_live &&
        ReplicaSelector::is_current(target)) {
      third = &target;
    }
  }
  if (third == nullptr) co_return nullptr;

  const ReplicaPlan third_plan = make_single_replica_plan(plan, *third);
  // If the third replica is this core, no result of `round` is `read.local_result`.
  PartitionRound third_round(
      rounds_, local_replica_, third_plan,
      {.verb = kReadVerb,
       .kind = RequestKind::repair_read,
       .deadline = std::min(read.options.deadline, get_cached_time() + kThirdReplicaTimeout),
       .is_expedited = true},
      round.get_request(), read.local_result);
  if (!co_await third_round.run_round() || third_round.get_round().has_unverified_answer() ||
      !third_round.decode_answers()) {
    co_return nullptr;
  }
  for (size_t index = 0; index < plan.replicas.size(); ++index) {
    ReadResult* result = round.find_result(index);
    if (result != nullptr && are_results_equal(*result, *third_round.find_result(0))) {
      co_return result;
    }
  }
  co_return nullptr;
}

}  // namespace widecore::replication
