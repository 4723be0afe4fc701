#include "replication/request/read_round.h"

#include "base/assert.h"
#include "replication/messages/messages.h"
#include "replication/write_limits.h"

namespace widecore::replication {
namespace {

// For RoundSettings::abandons_silent_replica. It exceeds the round trip between continents.
constexpr Duration kSilenceTimeout = 400ms;
constexpr Duration kSilenceCheckInterval = 25ms;

}  // namespace

void ReadRound::Request::call_local_replica(LocalCall /*call*/) {
  WIDECORE_ASSERT(false, "a round asks the local replica, but its request has no local form");
}

ReadRound::ReadRound(ReadRoundFactory& factory, const ReplicaPlan& plan,
                     const RoundSettings& settings, Request& request)
    : factory_(factory),
      settings_(settings),
      request_(request),
      quorum_(plan.quorum),
      attempts_(plan.replicas.size()),
      timer_([this] { handle_timer(); }) {
  for (size_t index = 0; index < attempts_.size(); ++index) {
    attempts_[index].round = this;
    attempts_[index].target = &plan.replicas[index];
    attempts_[index].group = plan.replicas[index].group;
  }
  if (settings.verb.id == kCheckVerb.id || settings.data_replica_timeout) {
    settings_.kind = RequestKind::check;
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
  if (now >= settings_.deadline) return true;
  start_time_ = now;
  factory_.selector_.record_round(settings_.kind);
  if (settings_.verb.id == kReadVerb.id && !settings_.data_replica_timeout &&
      !settings_.is_expedited && !is_background(get_scheduling_class())) {
    settings_.is_expedited = factory_.selector_.try_spend_expedited_round(now);
  }
  start_required_attempts(now);
  return is_finished_;
}

bool ReadRound::has_replica_delayed_round(size_t replica_index) const {
  const Attempt& attempt = attempts_[replica_index];
  const auto is_answered_hedge = [&](const Attempt& other) {
    return other.state == State::answered && other.start_time > attempt.start_time;
  };
  return attempt.state == State::in_flight && (start_time_ + duration_ >= settings_.deadline ||
                                               std::ranges::any_of(attempts_, is_answered_hedge));
}

std::unexpected<Error> ReadRound::report_failure() const {
  return factory_.metrics_.report_failure(describe_failure());
}

ReadRound::Attempt* ReadRound::find_best_spare(Quorum::GroupIndex group, MonotonicTime now) {
  Attempt* best = nullptr;
  Duration best_cost = Duration::max();
  for (Attempt& attempt : attempts_) {
    if (attempt.state != State::unused || attempt.group != group) continue;
    if (const Duration cost = factory_.selector_.estimate_cost(*attempt.target, now);
        cost < best_cost) {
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
  if (!is_data_replica(attempt)) ReplicaSelector::record_request(settings_.kind, replica, now);
  if (replica.is_local()) return request_.call_local_replica(LocalCall(attempt));
  rpc::Peer& peer = settings_.verb.lane == replica.peer->get_lane()
                        ? *replica.peer
                        : factory_.rpc_.get_peer(replica.peer->get_endpoint(), settings_.verb.lane);
  attempt.peer = &peer;
  attempt.move_count = peer.get_move_count();
  const rpc::SendStatus status = peer.start_call(settings_.verb, attempt, [&](ByteBuffer& output) {
    request_.append_request(output, *attempt.target);
  });
  if (status != rpc::SendStatus::queued)
    return record_failure(attempt, peer.describe_send_failure(status));
  if (is_data_replica(attempt)) peer.send_ping();
  if (settings_.is_expedited) peer.expedite_output();
}

void ReadRound::handle_answer(Attempt& attempt, ByteBuffer response) {
  const MonotonicTime now = get_monotonic_time();
  const bool has_retracted_answer = retract_superseded_answers();
  attempt.state = State::answered;
  attempt.response = std::move(response);
  awaited_replica_ = attempt.target->replica;
  if (is_data_replica(attempt)) {
    factory_.selector_.record_data_replica_answer(*attempt.target->replica,
                                                  now - attempt.start_time, now);
  } else {
    factory_.selector_.record_answer(settings_.kind, *attempt.target->replica,
                                     now - attempt.start_time, now);
  }
  has_unverified_answer_ |=
      !attempt.target->replica->is_local() &&
      !factory_.deliveries_.has_acknowledged_writes(attempt.target->node, attempt.start_time);
  quorum_.record_answer(attempt.group);
  if (quorum_.is_reached()) return finish_after_local_answer(now);
  if (!request_.try_retain_answer(attempt.response.size())) [[unlikely]]
    return finish_round(now);
  if (has_retracted_answer) start_required_attempts(now);
}

// A later answer may reveal that an earlier one is from a process whose successor takes the writes.
bool ReadRound::retract_superseded_answers() {
  bool has_retracted_answer = false;
  for (Attempt& attempt : attempts_) {
    if (attempt.state != State::answered || attempt.peer == nullptr ||
        attempt.peer->get_move_count() == attempt.move_count) [[likely]] {
      continue;
    }
    quorum_.retract_answer(attempt.group);
    record_failure(attempt, {ErrorCode::connection_failed, "the replica has changed its address"});
    has_retracted_answer = true;
  }
  return has_retracted_answer;
}

void ReadRound::handle_failure(Attempt& attempt, const Error& error) {
  request_.record_error(error);
  // The connection may have led to an earlier process of the replica, so it gets a second one.
  // A write lasts long enough for several fences to close the connections of a healthy replica.
  const bool may_be_fenced = settings_.kind == RequestKind::forwarded_write &&
                             attempt.peer != nullptr && !attempt.peer->is_backing_off();
  is_data_replica_overloaded_ |= is_data_replica(attempt) && error.code == ErrorCode::overloaded;
  if (error.code == ErrorCode::connection_failed && attempt.target->is_live &&
      attempt.reconnect_count < (may_be_fenced ? kMaxRoundReconnectCount : 1)) {
    ++attempt.reconnect_count;
    attempt.state = State::unused;
    lower_score(attempt);
  } else {
    factory_.gate_.follow_refusal(*attempt.target->replica, error);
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
  lower_score(attempt);
  quorum_.record_failure(attempt.group, error);
}

void ReadRound::lower_score(const Attempt& attempt) {
  Replica& replica = *attempt.target->replica;
  if (!is_data_replica(attempt)) {
    ReplicaSelector::record_failure(settings_.kind, replica);
  } else if (!is_data_replica_overloaded_) {
    ReplicaSelector::record_data_replica_failure(replica, get_cached_time());
  }
}

void ReadRound::arm_hedge_timer(MonotonicTime now) {
  MonotonicTime wake_time = settings_.deadline;
  if (settings_.abandons_silent_replica)
    wake_time = std::min(wake_time, now + kSilenceCheckInterval);
  if (settings_.data_replica_timeout && attempts_[0].state == State::in_flight) {
    wake_time = std::min(wake_time, attempts_[0].start_time + *settings_.data_replica_timeout);
  }
  for (const Attempt& spare : attempts_) {
    if (spare.state != State::unused || spare.group == Quorum::kNoGroup ||
        quorum_.get_missing_count(spare.group) <= 0) {
      continue;
    }
    // At a constant interval, the timers of queued reads would add to an overload.
    const Duration delay = factory_.selector_.get_hedge_delay(
        settings_.kind, *spare.target, settings_.deadline - start_time_, now);
    wake_time = std::min(wake_time, now + std::max(delay, (now - start_time_) / 2));
  }
  timer_.arm_at(wake_time);
}

void ReadRound::handle_timer() {
  const MonotonicTime now = get_monotonic_time();
  if (now >= settings_.deadline) return finish_round(now);
  if (settings_.data_replica_timeout && attempts_[0].state == State::in_flight &&
      now - attempts_[0].start_time >= *settings_.data_replica_timeout) {
    return handle_data_replica_timeout(now);
  }
  if (settings_.abandons_silent_replica) return abandon_silent_replicas(now);
  for (Quorum::GroupIndex group = 0; group < quorum_.get_group_count() && !is_finished_; ++group) {
    Attempt* spare = quorum_.get_missing_count(group) > 0 ? find_best_spare(group, now) : nullptr;
    if (spare == nullptr) continue;
    if (!factory_.selector_.should_hedge(get_progress(now), *spare->target, now)) {
      ping_awaited_replicas();
      continue;
    }
    if (!try_spend_hedge(now)) return;
    start_attempt(*spare, now);
  }
  if (!is_finished_) arm_hedge_timer(now);
}

void ReadRound::handle_data_replica_timeout(MonotonicTime now) {
  const Duration elapsed = now - attempts_[0].start_time;
  if (!factory_.selector_.should_abandon_data_replica(*attempts_[0].target->replica, elapsed,
                                                      now)) {
    ping_awaited_replicas();
    return timer_.arm_at(std::min(settings_.deadline, now + elapsed));
  }
  factory_.metrics_.hedges.increment();
  finish_round(now);
}

void ReadRound::abandon_silent_replicas(MonotonicTime now) {
  for (Attempt& attempt : attempts_) {
    if (attempt.state == State::in_flight && attempt.peer != nullptr &&
        attempt.peer->is_silent_for(kSilenceTimeout)) {
      attempt.cancel_call();
      record_failure(attempt, {ErrorCode::connection_failed, "the replica answers no ping"});
    }
  }
  ping_awaited_replicas();
  start_required_attempts(now);
}

bool ReadRound::try_spend_hedge(MonotonicTime now) {
  if (factory_.selector_.try_spend_hedge(get_progress(now), now)) {
    factory_.metrics_.hedges.increment();
    return true;
  }
  factory_.metrics_.deferred_hedges.increment();
  ping_awaited_replicas();
  budget_retry_interval_ = ReplicaSelector::get_budget_retry_interval(budget_retry_interval_);
  timer_.arm_at(std::min(settings_.deadline, now + budget_retry_interval_));
  return false;
}

void ReadRound::ping_awaited_replicas() {
  for (const Attempt& attempt : attempts_) {
    rpc::Peer* peer = attempt.target->replica->peer;
    if (attempt.state == State::in_flight && peer != nullptr &&
        !peer->is_silent_for(Duration::max())) {
      peer->send_ping();
    }
  }
}

RoundProgress ReadRound::get_progress(MonotonicTime now) const {
  const auto silent = std::ranges::find_if(attempts_, [&](const Attempt& attempt) {
    return attempt.state == State::in_flight &&
           factory_.selector_.is_silent(*attempt.target->replica, now);
  });
  return {settings_.kind, start_time_, settings_.deadline,
          silent == attempts_.end() ? nullptr : silent->target->replica};
}

// This node may be the only one that still has a write which an unverified replica acknowledged.
void ReadRound::finish_after_local_answer(MonotonicTime now) {
  Attempt& first = attempts_[0];
  if (has_unverified_answer_ && first.target->replica->is_local() &&
      first.group != Quorum::kNoGroup) [[unlikely]] {
    for (const Attempt& attempt : attempts_) {
      factory_.deliveries_.get_peer_verification().require_verification(attempt.target->node);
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
    Replica& replica = *attempt.target->replica;
    if (is_data_replica(attempt)) {
      ReplicaSelector::record_data_replica_cancellation(replica, now - attempt.start_time, now);
    } else {
      ReplicaSelector::record_cancellation(settings_.kind, replica, now - attempt.start_time);
    }
  }
  waiter_.wake();
}

}  // namespace widecore::replication
