#include "replication/read/read_round.h"

namespace widecore::replication {
namespace {

// A replica that has answered nothing for this long is hedged regardless of the budget. A replica
// that is merely overloaded keeps answering, so this exemption does not add to an overload.
constexpr Duration kSilenceThreshold = 3ms;
constexpr Duration kMinBudgetRetryInterval = 1ms;
// The answer of a replica that is far behind causes a read repair, which writes the whole partition
// to all replicas. At the rate of ordinary hedges, those writes overload the cluster.
constexpr Duration kFarBehindHedgeDelay = 50ms;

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

ReadRound::ReadRound(CoordinatorContext& context, const ReplicaPlan& plan, RoundSettings settings,
                     RequestSerializer append_request, MonotonicTime deadline)
    : context_(context),
      settings_(settings),
      append_request_(append_request),
      deadline_(deadline),
      quorum_(plan.quorum),
      attempts_(plan.replicas.size()),
      timer_([this] { handle_timer(); }) {
  for (size_t index = 0; index < attempts_.size(); ++index) {
    attempts_[index].round = this;
    attempts_[index].target = &plan.replicas[index];
    attempts_[index].group = plan.replicas[index].group;
  }
  if (settings.data_replica_timeout)
    attempts_[0].group = quorum_.require_member(attempts_[0].group);
}

void ReadRound::add_known_answer(size_t replica_index) {
  attempts_[replica_index].state = State::answered;
  quorum_.record_answer(attempts_[replica_index].group);
}

bool ReadRound::await_ready() {
  if (quorum_.is_reached()) return true;
  const MonotonicTime now = get_monotonic_time();
  if (now >= deadline_) return true;
  start_time_ = now;
  if (is_adaptive()) settings_.hedge_policy->record_read();
  start_required_attempts(now);
  return is_finished_;
}

Duration ReadRound::estimate_cost(const PlannedReplica& target, MonotonicTime now) {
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

ReadRound::Attempt* ReadRound::find_best_spare(Quorum::GroupIndex group, MonotonicTime now) {
  Attempt* best = nullptr;
  Duration best_cost = Duration::max();
  for (Attempt& attempt : attempts_) {
    if (attempt.state != State::unused || attempt.group != group) continue;
    if (const Duration cost = estimate_cost(*attempt.target, now); cost < best_cost) {
      best = &attempt;
      best_cost = cost;
    }
  }
  return best;
}

// A local attempt may complete inline, so each step derives what is needed from the current state.
void ReadRound::start_required_attempts(MonotonicTime now) {
  for (Quorum::GroupIndex group = 0; group < quorum_.get_group_count(); ++group) {
    const auto is_in_flight = [&](const Attempt& attempt) {
      return attempt.state == State::in_flight && attempt.group == group;
    };
    while (!is_finished_ &&
           std::ranges::count_if(attempts_, is_in_flight) < quorum_.get_missing_count(group)) {
      if (quorum_.is_unreachable()) return finish_round(now);
      start_attempt(*find_best_spare(group, now), now);
    }
  }
  if (is_finished_) return;
  if (quorum_.is_stale()) return finish_round(now);
  arm_hedge_timer(now);
}

void ReadRound::start_attempt(Attempt& attempt, MonotonicTime now) {
  Replica& replica = *attempt.target->replica;
  attempt.state = State::in_flight;
  attempt.start_time = now;
  if (is_adaptive()) replica.read_latency.record_request(now);
  if (replica.is_local()) {
    ByteBuffer request;
    append_request_(request, attempt.target->node);
    // The task must start inline, in a foreground class, to link itself to the attempt.
    spawn(SchedulingClass::read,
          run_local_attempt(&attempt, context_.local_replica.execute_request(settings_.verb,
                                                                             std::move(request))));
    return;
  }
  rpc::Peer& peer = settings_.verb.lane == replica.peer->get_lane()
                        ? *replica.peer
                        : context_.rpc.get_peer(replica.peer->get_endpoint(), settings_.verb.lane);
  const rpc::SendStatus status = peer.start_call(settings_.verb, attempt, [&](ByteBuffer& output) {
    append_request_(output, attempt.target->node);
  });
  if (status != rpc::SendStatus::queued)
    return record_failure(attempt, peer.describe_send_failure(status));
  if (settings_.data_replica_timeout && &attempt == attempts_.data()) peer.send_ping();
  if (settings_.is_expedited) peer.expedite_output();
}

Task<> ReadRound::run_local_attempt(Attempt* attempt, Task<Result<ByteBuffer>> request) {
  attempt->local_task_link = &attempt;
  const SchedulingClass verb_class = attempt->round->settings_.verb.scheduling_class;
  if (is_background(verb_class)) request = run_in_class(verb_class, std::move(request));
  Result<ByteBuffer> response = co_await request;
  if (attempt == nullptr) co_return;
  attempt->local_task_link = nullptr;
  if (response) {
    attempt->round->handle_answer(*attempt, std::move(*response));
  } else {
    attempt->round->handle_failure(*attempt, response.error());
  }
}

void ReadRound::handle_answer(Attempt& attempt, ByteBuffer response) {
  const MonotonicTime now = get_monotonic_time();
  attempt.state = State::answered;
  attempt.response = std::move(response);
  awaited_replica_ = attempt.target->replica;
  if (is_adaptive()) {
    attempt.target->replica->read_latency.record_answer(now - attempt.start_time);
    settings_.hedge_policy->record_latency(now - attempt.start_time);
  }
  if (settings_.data_replica_timeout && &attempt == attempts_.data()) {
    attempt.target->replica->disk.record_answer(now, has_data_replica_timed_out_);
  }
  has_unverified_answer_ |=
      !attempt.target->replica->is_local() &&
      !context_.deliveries.has_acknowledged_writes(attempt.target->node, attempt.start_time);
  quorum_.record_answer(attempt.group);
  if (quorum_.is_reached()) finish_after_local_answer(now);
}

void ReadRound::handle_failure(Attempt& attempt, const Error& error) {
  // The connection may have led to an earlier process of the replica, so it gets a second one.
  if (error.code == ErrorCode::connection_failed && attempt.target->is_live &&
      !std::exchange(attempt.has_lost_connection, true)) {
    attempt.state = State::unused;
    if (is_adaptive()) attempt.target->replica->read_latency.record_failure();
  } else {
    context_.follow_refusal(*attempt.target->replica, error);
    record_failure(attempt, error);
    abandon_down_replicas(error);
  }
  if (quorum_.is_reached()) return finish_after_local_answer(get_monotonic_time());
  start_required_attempts(get_monotonic_time());
}

// Without the replica that refused, the request might have been unavailable from the start. It must
// not wait until its deadline for a replica that is marked down.
void ReadRound::abandon_down_replicas(const Error& error) {
  for (Attempt& attempt : attempts_) {
    if (attempt.target->is_live || attempt.target->replica->is_local() ||
        attempt.group == Quorum::kNoGroup) {
      continue;
    }
    if (attempt.state == State::in_flight) attempt.cancel_call();
    if (attempt.state == State::in_flight || attempt.state == State::unused) {
      record_failure(attempt, error);
    }
  }
}

void ReadRound::record_failure(Attempt& attempt, const Error& error) {
  attempt.state = State::failed;
  awaited_replica_ = attempt.target->replica;
  if (is_adaptive()) attempt.target->replica->read_latency.record_failure();
  quorum_.record_failure(attempt.group, error);
}

void ReadRound::arm_hedge_timer(MonotonicTime now) {
  MonotonicTime wake_time = deadline_;
  if (settings_.data_replica_timeout && attempts_[0].state == State::in_flight) {
    wake_time = std::min(wake_time, attempts_[0].start_time + *settings_.data_replica_timeout);
  }
  for (const Attempt& spare : attempts_) {
    if (spare.state != State::unused || spare.group == Quorum::kNoGroup ||
        quorum_.get_missing_count(spare.group) <= 0) {
      continue;
    }
    if (spare.target->is_far_behind && is_adaptive()) {
      wake_time = std::min(wake_time, now + kFarBehindHedgeDelay);
      continue;
    }
    const Duration spare_latency = spare.target->replica->read_latency.get_average();
    wake_time = std::min(
        wake_time, now + (is_adaptive() ? settings_.hedge_policy->get_hedge_delay(spare_latency)
                                        : settings_.fixed_hedge_delay));
  }
  timer_.arm_at(wake_time);
}

void ReadRound::handle_timer() {
  const MonotonicTime now = get_monotonic_time();
  if (now >= deadline_) return finish_round(now);
  if (settings_.data_replica_timeout && attempts_[0].state == State::in_flight &&
      now - attempts_[0].start_time >= *settings_.data_replica_timeout) {
    return handle_data_replica_timeout(now);
  }
  for (Quorum::GroupIndex group = 0; group < quorum_.get_group_count() && !is_finished_; ++group) {
    Attempt* spare = quorum_.get_missing_count(group) > 0 ? find_best_spare(group, now) : nullptr;
    if (spare == nullptr) continue;
    if (spare->target->is_far_behind && is_adaptive() && !is_waiting_for_silent_replica(now) &&
        now - start_time_ < (deadline_ - start_time_) / 4) {
      continue;
    }
    if (!try_spend_hedge(now)) return;
    start_attempt(*spare, now);
  }
  if (!is_finished_) arm_hedge_timer(now);
}

void ReadRound::handle_data_replica_timeout(MonotonicTime now) {
  Replica& replica = *attempts_[0].target->replica;
  if (!std::exchange(has_data_replica_timed_out_, true) &&
      get_foreground_load() < kMaxLoadForDiskTiming) {
    replica.disk.record_timeout(now);
  }
  const Duration elapsed = now - attempts_[0].start_time;
  const bool is_silent =
      !replica.is_local() && replica.peer->is_silent_for(*settings_.data_replica_timeout);
  const bool is_disk_failing = (elapsed >= kMaxStalledDiskWait || replica.disk.is_slow(now)) &&
                               !replica.disk.is_making_progress(now);
  if (!is_disk_failing && !is_silent && elapsed < kMaxQueuedReadWait) {
    if (!replica.is_local()) replica.peer->send_ping();
    return timer_.arm_at(std::min(deadline_, now + elapsed));
  }
  if (try_spend_hedge(now)) finish_round(now);
}

bool ReadRound::try_spend_hedge(MonotonicTime now) {
  if (!is_adaptive() || is_waiting_for_silent_replica(now) ||
      settings_.hedge_policy->try_spend_budget()) {
    context_.metrics.hedges.increment();
    return true;
  }
  context_.metrics.deferred_hedges.increment();
  // At a constant interval, the timers of an overloaded core's queued reads would consume it.
  budget_retry_interval_ = std::max(2 * budget_retry_interval_, kMinBudgetRetryInterval);
  timer_.arm_at(std::min(deadline_, now + budget_retry_interval_));
  return false;
}

bool ReadRound::is_waiting_for_silent_replica(MonotonicTime now) const {
  return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
    const LatencyEstimator& latency = attempt.target->replica->read_latency;
    return attempt.state == State::in_flight &&
           latency.get_silence(now) >= std::max(kSilenceThreshold, 2 * latency.get_average());
  });
}

// This node may be the only one that still has a write which an unverified replica acknowledged.
void ReadRound::finish_after_local_answer(MonotonicTime now) {
  Attempt& first = attempts_[0];
  if (has_unverified_answer_ && first.target->replica->is_local() &&
      first.group != Quorum::kNoGroup) [[unlikely]] {
    for (const Attempt& attempt : attempts_) {
      context_.deliveries.get_peer_verification().require_verification(attempt.target->node);
    }
    if (first.state == State::unused) return start_attempt(first, now);
    if (first.state == State::in_flight) return;
  }
  finish_round(now);
}

void ReadRound::finish_round(MonotonicTime now) {
  is_finished_ = true;
  duration_ = now - start_time_;
  timer_.cancel();
  for (Attempt& attempt : attempts_) {
    if (attempt.state != State::in_flight) continue;
    if (quorum_.get_missing_count(attempt.group) > 0) awaited_replica_ = attempt.target->replica;
    attempt.cancel_call();
    if (attempt.local_task_link != nullptr) *attempt.local_task_link = nullptr;
    if (!is_adaptive()) continue;
    attempt.target->replica->read_latency.record_cancellation(now - attempt.start_time);
    settings_.hedge_policy->record_latency(now - attempt.start_time);
  }
  waiter_.wake();
}

}  // namespace widecore::replication
