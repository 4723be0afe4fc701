#pragma once

#include "replication/routing/local_copy_policy.h"
#include "replication/routing/local_score.h"

namespace widecore::replication {

// The requests that go to only as many replicas as they need, and are hedged.
enum class RequestKind : uint8_t {
  // The replicas answer from memory.
  check,
  read,
  forwarded_read,
  // The latencies of these say nothing about ordinary reads, so they are not recorded.
  forwarded_write,
  repair_read,
  scan,
};

// The state of an incomplete round whose hedge delay has expired.
struct RoundProgress {
  RequestKind kind = RequestKind::read;
  MonotonicTime start_time;
  MonotonicTime deadline;
  // Null, or a replica with a request in flight for which ReplicaSelector::is_silent() holds.
  const Replica* silent_replica = nullptr;
};

// Decides which replicas of a plan are asked and when, from the responses that this core has
// received. Its decisions affect only latency and load, never a result. One instance per core.
class ReplicaSelector {
 public:
  ReplicaSelector(const ReplicationOptions& options, LocalScore& local_score,
                  LocalCopyPolicy& local_copies)
      : options_(options), local_score_(local_score), local_copies_(local_copies) {}

  // Ordering of replicas.

  // A round asks the replicas in ascending order of this value.
  Duration estimate_cost(const PlannedReplica& target, MonotonicTime now) const;
  // For a tracked read that has not looked into the local cache. Returns the index in `plan` of the
  // preferred replica if it should be asked at once, and otherwise 0.
  size_t choose_replica_before_cache(const ReplicaMap& replica_map, const ReplicaPlan& plan,
                                     const PartitionKey& key);
  // For a tracked read that missed the local cache. Returns the index in `plan` of the remote
  // replica that should read its storage, or 0 for this core.
  size_t choose_data_replica(const ReplicaMap& replica_map, const ReplicaPlan& plan,
                             const PartitionKey& key);
  // Whether `target` probably has the recent writes, so that an optional read of it is useful.
  static bool is_current(const PlannedReplica& target) { return !target.is_behind; }
  // Whether `target` coordinates reads better than a local replica that is catching up.
  static bool can_relieve_coordinator(const PlannedReplica& target) {
    return !target.is_far_behind;
  }
  // Whether a read that has no spare replica should depend on `replica`.
  static bool is_responsive(const Replica& replica, MonotonicTime now);
  // Whether `replica` has not answered a ping for much longer than a check takes. This
  // core is silent while its disk is slow.
  bool is_silent(const Replica& replica, MonotonicTime now) const;

  // Hedging.

  // The time after which an incomplete round considers sending its request to `spare`.
  Duration get_hedge_delay(RequestKind kind, const PlannedReplica& spare, Duration timeout,
                           MonotonicTime now) const;
  // Bounds a read's hedge delay, which the latencies of other reads can raise above its `timeout`.
  static Duration get_max_hedge_delay(Duration timeout) { return timeout / 4; }
  // If false, the round considers `spare` again after another hedge delay.
  bool should_hedge(const RoundProgress& round, const PlannedReplica& spare,
                    MonotonicTime now) const;
  // If false, the round tries again after get_budget_retry_interval(). Hedges around one silent
  // node need no budget. On a saturated network all nodes are silent at times.
  bool try_spend_hedge(const RoundProgress& round, MonotonicTime now);
  // `previous_interval` is zero for the first retry of a round.
  static Duration get_budget_retry_interval(Duration previous_interval);
  // The time after which a tracked read considers giving up its data replica.
  static Duration get_data_replica_timeout() { return LocalScore::kMinSlowLatency; }
  // Call at and after that timeout. If false, the round asks again when `elapsed` has doubled.
  bool should_abandon_data_replica(Replica& replica, Duration elapsed, MonotonicTime now);

  // Whether a round that reads the storage of several replicas may have sends of its own. Such
  // rounds are rare and follow other waits, unless a replica lags or the level demands them.
  bool try_spend_expedited_round(MonotonicTime now);

  // Recording. Each request is followed by one answer, failure or cancellation.

  void record_round(RequestKind kind);
  static void record_request(RequestKind kind, Replica& replica, MonotonicTime now);
  void record_answer(RequestKind kind, Replica& replica, Duration latency, MonotonicTime now);
  static void record_failure(RequestKind kind, Replica& replica);
  // The round ended `elapsed` after the request, without its answer.
  static void record_cancellation(RequestKind kind, Replica& replica, Duration elapsed);
  // The latency of a data replica includes its disk, so only these record it.
  void record_data_replica_answer(Replica& replica, Duration latency, MonotonicTime now) const;
  void record_remote_result(TableId table_id, size_t result_bytes) {
    local_copies_.record_result_size(table_id, result_bytes);
  }
  static void record_data_replica_failure(Replica& replica, MonotonicTime now);
  static void record_data_replica_cancellation(Replica& replica, Duration elapsed,
                                               MonotonicTime now);

 private:
  static bool is_adaptive(RequestKind kind) { return kind <= RequestKind::forwarded_read; }
  bool is_ping_overdue(const Replica& replica, MonotonicTime now) const;
  Duration get_min_hedge_delay(RequestKind kind, MonotonicTime now) const;
  // The longest time that a responsive replica takes for a ping or a cache hit.
  Duration get_max_prompt_latency(MonotonicTime now) const;
  bool try_claim_exemption(const Replica& silent_replica, MonotonicTime now);
  // Returns whether a miss may leave `replica`, which is slow, for a replica with a cold cache.
  bool try_spend_moved_read(Replica& replica, MonotonicTime now);

  static constexpr double kMaxHedgeBurst = 256;

  const ReplicationOptions& options_;
  LocalScore& local_score_;
  LocalCopyPolicy& local_copies_;
  // By adaptive kind. A request that loses to a hedge is no sample, so one slow replica does not
  // raise them.
  LatencyTracker answer_latencies_[std::to_underlying(RequestKind::forwarded_read) + 1];
  double hedge_budget_ = kMaxHedgeBurst;
  // The remote node whose hedges need no budget, until `exemption_end_time_`.
  SocketAddress exempt_address_;
  MonotonicTime exemption_end_time_;
  MonotonicTime moved_read_refill_time_;  // When the budget of moved reads is full again.
  MonotonicTime expedited_round_refill_time_;
};

}  // namespace widecore::replication
