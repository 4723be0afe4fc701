#include "replication/routing/replica_selector.h"

#include "model/replica_order.h"

namespace widecore::replication {
namespace {

constexpr Duration kMaxResponsiveSilence = 10ms;
constexpr Duration kMinBudgetRetryInterval = 1ms;
// Another silent node gets the exemption from the budget after it has not been used for this long.
constexpr Duration kExemptionDuration = 100ms;
// The answer of a replica that is far behind causes a read repair, which writes the whole partition
// to all replicas. At the rate of ordinary hedges, those writes overload the cluster.
constexpr Duration kFarBehindHedgeDelay = 50ms;
constexpr Duration kRepairReadHedgeDelay = 2ms;
constexpr Duration kWriteHedgeDelay = 20ms;
constexpr Duration kScanHedgeDelay = 200ms;

// The wait for a data replica grows with the local disk queue. Without this limit, two abandoned
// reads during an overload of all replicas would move reads for seconds after it.
constexpr Duration kMaxDataRampPenalty = 250ms;

// The budget of the misses that leave a replica which is not persistently slow. It covers the onset
// of a failure. Under recurring stalls, cold reads would make more reads late than they rescue.
constexpr int kMaxMovedReadBurst = 32;
constexpr Duration kMovedReadInterval = 50ms;

// The sends of expedited rounds take at most about 1% of a core.
constexpr int kMaxExpeditedRoundBurst = 16;
constexpr Duration kExpeditedRoundInterval = 2ms;

// Penalties in the choice of replicas.
constexpr Duration kNonPreferredPenalty = 100us;
constexpr Duration kBehindPenalty = 5ms;
constexpr Duration kSlowScanPenalty = 30ms;
// Above every latency estimate of a replica that answers.
constexpr Duration kFarBehindPenalty = 40ms;
constexpr Duration kRemoteDatacenterPenalty = 50ms;
constexpr Duration kSuspectPenalty = 1h;

// A shorter delay is probably a stall of its CPU, after which it still has its cache.
bool is_persistently_slow(const Replica& replica, MonotonicTime now) {
  return replica.slow_start_time <= now - kMaxResponsiveSilence;
}

// Whether `target` can read `token` for this core, unless it has stopped answering pings.
bool can_be_remote_data_replica(const PlannedReplica& target, Token token, MonotonicTime now) {
  return target.is_live && !target.is_behind && target.is_in_local_datacenter &&
         target.group != Quorum::kNoGroup && !target.replica->is_local() &&
         !target.replica->data_ramp.excludes_key(token, now);
}

// Takes a token from a bucket that gains one in each `interval`, and is full at `refill_time`.
bool try_spend_token(MonotonicTime& refill_time, Duration interval, int max_burst,
                     MonotonicTime now) {
  const MonotonicTime next_refill_time = std::max(refill_time, now) + interval;
  if (next_refill_time > now + max_burst * interval) return false;
  refill_time = next_refill_time;
  return true;
}

// While the preferred replica is down, the next one in the order caches its keys. Otherwise each
// coordinator would load them, and compaction would merge them on all replicas.
NodeId find_caching_replica(const ReplicaMap& replica_map, const ReplicaPlan& plan, Token token) {
  const ReplicaOrder order = get_replica_order(replica_map, token);
  for (size_t rank = 0; rank < order.replicas.size(); ++rank) {
    const NodeId node = order.get_replica(rank);
    const auto target = std::ranges::find(plan.replicas, node, &PlannedReplica::node);
    if (target == plan.replicas.end() || target->replica->is_local() ||
        (target->is_live && !target->replica->peer->has_failed_to_connect())) {
      return node;
    }
  }
  return plan.replicas[0].node;
}

}  // namespace

Duration ReplicaSelector::estimate_cost(const PlannedReplica& target, MonotonicTime now) const {
  const Replica& replica = *target.replica;
  // A queue at this core's disk is no reason to read the cold caches of two other replicas.
  Duration cost = replica.is_local() ? Duration() : replica.read_latency.estimate_latency(now);
  if (replica.is_local() && local_score_.get_miss_ramp().excludes_all_keys(now)) {
    cost = kFarBehindPenalty / 2;
  }
  if (!target.is_preferred) cost = 2 * cost + kNonPreferredPenalty;
  if (target.is_behind) cost += kBehindPenalty;
  if (target.was_slow_in_scan) cost += kSlowScanPenalty;
  if (target.is_far_behind) cost += kFarBehindPenalty;
  if (!target.is_in_local_datacenter) cost += kRemoteDatacenterPenalty;
  if (!target.is_live || (!replica.is_local() && replica.peer->has_failed_to_connect())) {
    cost += kSuspectPenalty;
  }
  return cost;
}

size_t ReplicaSelector::choose_replica_before_cache(const ReplicaMap& replica_map,
                                                    const ReplicaPlan& plan,
                                                    const PartitionKey& key) {
  const NodeId preferred = get_replica_order(replica_map, key.token).get_replica(0);
  const auto target = std::ranges::find(plan.replicas, preferred, &PlannedReplica::node);
  const MonotonicTime now = get_cached_time();
  // A cache hit is better than any wait for a replica that has recently been slow.
  if (target == plan.replicas.end() || !can_be_remote_data_replica(*target, key.token, now) ||
      target->replica->slow_start_time != kNoDeadline || is_ping_overdue(*target->replica, now) ||
      !local_copies_.should_bypass_cache(key)) {
    return 0;
  }
  return target - plan.replicas.begin();
}

// It is the replica whose cache should hold the key, or one that relieves a slow local disk.
size_t ReplicaSelector::choose_data_replica(const ReplicaMap& replica_map, const ReplicaPlan& plan,
                                            const PartitionKey& key) {
  const Token token = key.token;
  const NodeId preferred = find_caching_replica(replica_map, plan, token);
  const MonotonicTime now = get_cached_time();
  const bool is_local_disk_slow = local_score_.get_miss_ramp().excludes_key(token, now);
  if (preferred == plan.replicas[0].node && !is_local_disk_slow) return 0;
  const auto is_suitable = [&](const PlannedReplica& target) {
    return (target.node == preferred || is_local_disk_slow) &&
           can_be_remote_data_replica(target, token, now) &&
           !(target.replica->peer->is_connected() && is_ping_overdue(*target.replica, now) &&
             try_spend_moved_read(*target.replica, now));
  };
  const auto target = std::ranges::find_if(plan.replicas, is_suitable);
  if (target == plan.replicas.end() ||
      (!is_local_disk_slow && local_copies_.should_load_locally(key))) {
    return 0;
  }
  return target - plan.replicas.begin();
}

bool ReplicaSelector::is_responsive(const Replica& replica, MonotonicTime now) {
  return replica.is_local() || replica.read_latency.get_silence(now) <= kMaxResponsiveSilence;
}

bool ReplicaSelector::is_silent(const Replica& replica, MonotonicTime now) const {
  if (replica.is_local()) return local_score_.get_miss_ramp().excludes_all_keys(now);
  return is_ping_overdue(replica, now);
}

bool ReplicaSelector::is_ping_overdue(const Replica& replica, MonotonicTime now) const {
  return replica.peer->is_silent_for(get_max_prompt_latency(now));
}

Duration ReplicaSelector::get_max_prompt_latency(MonotonicTime now) const {
  return std::max(get_data_replica_timeout(), get_min_hedge_delay(RequestKind::check, now));
}

bool ReplicaSelector::try_spend_moved_read(Replica& replica, MonotonicTime now) {
  replica.slow_start_time = std::min(replica.slow_start_time, now);
  return is_persistently_slow(replica, now) ||
         try_spend_token(moved_read_refill_time_, kMovedReadInterval, kMaxMovedReadBurst, now);
}

bool ReplicaSelector::try_spend_expedited_round(MonotonicTime now) {
  return try_spend_token(expedited_round_refill_time_, kExpeditedRoundInterval,
                         kMaxExpeditedRoundBurst, now);
}

Duration ReplicaSelector::get_min_hedge_delay(RequestKind kind, MonotonicTime now) const {
  return std::max(options_.min_hedge_delay,
                  2 * answer_latencies_[std::to_underlying(kind)].get_tail_latency(now));
}

Duration ReplicaSelector::get_hedge_delay(RequestKind kind, const PlannedReplica& spare,
                                          Duration timeout, MonotonicTime now) const {
  if (kind == RequestKind::forwarded_write) return kWriteHedgeDelay;
  if (kind == RequestKind::repair_read) return kRepairReadHedgeDelay;
  if (kind == RequestKind::scan) return kScanHedgeDelay;
  return std::min(spare.is_far_behind ? kFarBehindHedgeDelay : get_min_hedge_delay(kind, now),
                  get_max_hedge_delay(timeout));
}

// A hedge is useful once the round has waited as long as the spare replica is expected to take.
bool ReplicaSelector::should_hedge(const RoundProgress& round, const PlannedReplica& spare,
                                   MonotonicTime now) const {
  if (!is_adaptive(round.kind) || round.silent_replica != nullptr) return true;
  const Duration max_wait = get_max_hedge_delay(round.deadline - round.start_time);
  Duration spare_latency = get_min_hedge_delay(round.kind, now);
  if (round.kind != RequestKind::check) {
    spare_latency = std::max(spare_latency, local_score_.estimate_cold_read_latency(now));
  }
  if (spare.is_far_behind) spare_latency = max_wait;
  return now - round.start_time >= std::min(spare_latency, max_wait);
}

bool ReplicaSelector::try_claim_exemption(const Replica& silent_replica, MonotonicTime now) {
  if (silent_replica.is_local()) return true;
  const SocketAddress& address = silent_replica.peer->get_endpoint().address;
  if (now < exemption_end_time_ && address != exempt_address_) return false;
  exempt_address_ = address;
  exemption_end_time_ = now + kExemptionDuration;
  return true;
}

bool ReplicaSelector::try_spend_hedge(const RoundProgress& round, MonotonicTime now) {
  if (!is_adaptive(round.kind)) return true;
  if (round.silent_replica != nullptr && try_claim_exemption(*round.silent_replica, now))
    return true;
  if (hedge_budget_ < 1) return false;
  hedge_budget_ -= 1;
  return true;
}

// At a constant interval, the timers of an overloaded core's queued reads would consume it.
Duration ReplicaSelector::get_budget_retry_interval(Duration previous_interval) {
  return std::max(2 * previous_interval, kMinBudgetRetryInterval);
}

bool ReplicaSelector::should_abandon_data_replica(Replica& replica, Duration elapsed,
                                                  MonotonicTime now) {
  if (replica.is_local()) local_score_.check_disk();
  if (is_silent(replica, now)) return replica.is_local() || try_spend_moved_read(replica, now);
  const Duration cold_latency = local_score_.estimate_moved_miss_latency(now);
  // The alternative to this core is a digest read of two cold replicas, and to another replica it
  // is a cold read here with a check.
  return elapsed >= (replica.is_local()
                         ? std::max(cold_latency, LocalScore::kMinStalledLatency)
                         : cold_latency + get_min_hedge_delay(RequestKind::check, now)) &&
         try_spend_moved_read(replica, now);
}

void ReplicaSelector::record_round(RequestKind kind) {
  if (!is_adaptive(kind)) return;
  hedge_budget_ = std::min(hedge_budget_ + options_.max_hedge_ratio, kMaxHedgeBurst);
}

void ReplicaSelector::record_request(RequestKind kind, Replica& replica, MonotonicTime now) {
  if (is_adaptive(kind)) replica.read_latency.record_request(now);
}

void ReplicaSelector::record_answer(RequestKind kind, Replica& replica, Duration latency,
                                    MonotonicTime now) {
  if (!is_adaptive(kind)) return;
  replica.read_latency.record_answer(latency);
  answer_latencies_[std::to_underlying(kind)].record_sample(latency, now);
}

void ReplicaSelector::record_failure(RequestKind kind, Replica& replica) {
  if (is_adaptive(kind)) replica.read_latency.record_failure();
}

void ReplicaSelector::record_cancellation(RequestKind kind, Replica& replica, Duration elapsed) {
  if (is_adaptive(kind)) replica.read_latency.record_cancellation(elapsed);
}

void ReplicaSelector::record_data_replica_answer(Replica& replica, Duration latency,
                                                 MonotonicTime now) const {
  if (replica.slow_start_time != kNoDeadline && latency < get_max_prompt_latency(now))
      [[unlikely]] {
    replica.slow_start_time = kNoDeadline;
  }
}

void ReplicaSelector::record_data_replica_failure(Replica& replica, MonotonicTime now) {
  replica.data_ramp.record_avoidance(now, now + get_data_replica_timeout(), kMaxDataRampPenalty);
}

void ReplicaSelector::record_data_replica_cancellation(Replica& replica, Duration elapsed,
                                                       MonotonicTime now) {
  if (!is_persistently_slow(replica, now)) return;
  replica.data_ramp.record_avoidance(now - elapsed, now + get_data_replica_timeout(),
                                     kMaxDataRampPenalty);
}

}  // namespace widecore::replication
