#include "replication/routing/replica_selector.h"

#include "model/replica_order.h"

namespace widecore::replication {
namespace {

// A replica that has answered nothing for this long is hedged regardless of the budget. A replica
// that is merely overloaded keeps answering, so this exemption does not add to an overload.
constexpr Duration kSilenceThreshold = 3ms;
constexpr Duration kMaxResponsiveSilence = 10ms;
constexpr Duration kMinBudgetRetryInterval = 1ms;
// The answer of a replica that is far behind causes a read repair, which writes the whole partition
// to all replicas. At the rate of ordinary hedges, those writes overload the cluster.
constexpr Duration kFarBehindHedgeDelay = 50ms;
constexpr Duration kRepairReadHedgeDelay = 2ms;
constexpr Duration kWriteHedgeDelay = 20ms;
constexpr Duration kScanHedgeDelay = 200ms;

// Well above a disk read.
constexpr Duration kDataReplicaTimeout = 1500us;
// One in this many cache misses of a key that another replica prefers loads it here, so that the
// hottest keys are cached on all replicas.
constexpr uint64_t kLocalLoadInterval = 32;
// A busier core causes timeouts itself, and reading other replicas' cold caches would add to them.
constexpr double kMaxLoadForDiskTiming = 0.75;
// A classic read takes two disk reads more, so it does not replace a read that is merely queued.
constexpr Duration kMaxStalledDiskWait = 40ms;
constexpr Duration kMaxQueuedReadWait = 500ms;

// Penalties in the choice of replicas.
constexpr Duration kNonPreferredPenalty = 100us;
constexpr Duration kBehindPenalty = 5ms;
// Above every latency estimate of a replica that answers.
constexpr Duration kFarBehindPenalty = 40ms;
constexpr Duration kRemoteDatacenterPenalty = 50ms;
constexpr Duration kSuspectPenalty = 1h;

}  // namespace

Duration ReplicaSelector::estimate_cost(const PlannedReplica& target, MonotonicTime now) {
  const Replica& replica = *target.replica;
  Duration cost = replica.read_latency.estimate_latency(now);
  if (!target.is_preferred) cost = 2 * cost + kNonPreferredPenalty;
  if (target.is_behind || replica.disk.is_slow(now)) cost += kBehindPenalty;
  if (target.is_far_behind) cost += kFarBehindPenalty;
  if (!target.is_in_local_datacenter) cost += kRemoteDatacenterPenalty;
  if (!target.is_live || (!replica.is_local() && replica.peer->has_failed_to_connect())) {
    cost += kSuspectPenalty;
  }
  return cost;
}

// It is the replica whose cache should hold the key, or one that relieves a slow local disk.
size_t ReplicaSelector::choose_data_replica(const ReplicaMap& replica_map, const ReplicaPlan& plan,
                                            Token token) {
  const NodeId preferred = get_replica_order(replica_map, token).get_replica(0);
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

bool ReplicaSelector::is_responsive(const Replica& replica, MonotonicTime now) {
  return replica.is_local() || replica.read_latency.get_silence(now) <= kMaxResponsiveSilence;
}

bool ReplicaSelector::is_silent(const Replica& replica, MonotonicTime now) {
  const LatencyEstimator& latency = replica.read_latency;
  return latency.get_silence(now) >= std::max(kSilenceThreshold, 2 * latency.get_average());
}

Duration ReplicaSelector::get_hedge_delay(RequestKind kind, const PlannedReplica& spare) const {
  if (kind == RequestKind::forwarded_write) return kWriteHedgeDelay;
  if (kind == RequestKind::repair_read) return kRepairReadHedgeDelay;
  if (kind == RequestKind::scan) return kScanHedgeDelay;
  if (spare.is_far_behind) return kFarBehindHedgeDelay;
  return get_hedge_policy(kind).get_hedge_delay(spare.replica->read_latency.get_average());
}

bool ReplicaSelector::should_hedge(const RoundProgress& round, const PlannedReplica& spare,
                                   MonotonicTime now) {
  return !spare.is_far_behind || !is_adaptive(round.kind) || round.awaits_silent_replica ||
         now - round.start_time >= (round.deadline - round.start_time) / 4;
}

bool ReplicaSelector::try_spend_hedge(const RoundProgress& round) {
  return !is_adaptive(round.kind) || round.awaits_silent_replica ||
         get_hedge_policy(round.kind).try_spend_budget();
}

// At a constant interval, the timers of an overloaded core's queued reads would consume it.
Duration ReplicaSelector::get_budget_retry_interval(Duration previous_interval) {
  return std::max(2 * previous_interval, kMinBudgetRetryInterval);
}

// Near saturation every replica is slow, and the reads of cold caches would only add to the load.
Duration ReplicaSelector::get_data_replica_timeout() {
  constexpr double kHighLoad = 0.7;
  return get_foreground_load() < kHighLoad ? kDataReplicaTimeout : 2 * kDataReplicaTimeout;
}

bool ReplicaSelector::should_abandon_data_replica(const Replica& replica, Duration elapsed,
                                                  Duration timeout, MonotonicTime now) {
  const bool is_peer_silent = !replica.is_local() && replica.peer->is_silent_for(timeout);
  const bool is_disk_failing = (elapsed >= kMaxStalledDiskWait || replica.disk.is_slow(now)) &&
                               !replica.disk.is_making_progress(now);
  return is_disk_failing || is_peer_silent || elapsed >= kMaxQueuedReadWait;
}

void ReplicaSelector::record_round(RequestKind kind) {
  if (is_adaptive(kind)) get_hedge_policy(kind).record_read();
}

void ReplicaSelector::record_request(RequestKind kind, Replica& replica, MonotonicTime now) {
  if (is_adaptive(kind)) replica.read_latency.record_request(now);
}

void ReplicaSelector::record_answer(RequestKind kind, Replica& replica, Duration latency) {
  if (!is_adaptive(kind)) return;
  replica.read_latency.record_answer(latency);
  get_hedge_policy(kind).record_latency(latency);
}

void ReplicaSelector::record_failure(RequestKind kind, Replica& replica) {
  if (is_adaptive(kind)) replica.read_latency.record_failure();
}

void ReplicaSelector::record_cancellation(RequestKind kind, Replica& replica, Duration elapsed) {
  if (!is_adaptive(kind)) return;
  replica.read_latency.record_cancellation(elapsed);
  get_hedge_policy(kind).record_latency(elapsed);
}

void ReplicaSelector::record_storage_answer(Replica& replica, bool has_timed_out,
                                            MonotonicTime now) {
  replica.disk.record_answer(now, has_timed_out);
}

void ReplicaSelector::record_storage_timeout(Replica& replica, MonotonicTime now) {
  if (get_foreground_load() < kMaxLoadForDiskTiming) replica.disk.record_timeout(now);
}

}  // namespace widecore::replication
