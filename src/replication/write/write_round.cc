#include "replication/write/write_round.h"

#include "base/assert.h"
#include "replication/write_limits.h"

namespace widecore::replication {
namespace {

// Added to each mutation's size, for its frame and log record headers.
constexpr size_t kWriteOverheadBytes = 64;
// Beyond this count, released rounds stop waiting for remote replicas.
constexpr int64_t kMaxBackgroundWriteCount = 16384;

// A replica with this many unacknowledged bytes and no response for this long counts as down.
constexpr size_t kMaxUnresponsiveBytes = 1_MiB;
constexpr Duration kUnresponsiveTimeout = 500ms;

// For the throttle.
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 16ms;

}  // namespace

Semaphore::Awaiter WriteRoundFactory::acquire_memory(size_t mutation_bytes,
                                                     MonotonicTime deadline) {
  return write_memory_.acquire(std::min(mutation_bytes + kWriteOverheadBytes + sizeof(WriteRound),
                                        options_.max_unfinished_write_bytes),
                               deadline);
}

Error WriteRoundFactory::describe_memory_timeout() const {
  return {ErrorCode::overloaded,
          fmt::format("other writes occupied max_unfinished_write_bytes={} until the deadline",
                      options_.max_unfinished_write_bytes)};
}

ResendQueue* WriteRoundFactory::find_resend_queue(const Replica& replica) {
  const auto entry = resend_queues_.find(&replica);
  return entry == resend_queues_.end() ? nullptr : &entry->second;
}

WriteRound::Handle WriteRoundFactory::start_round(const ReplicaPlan& plan, const Mutation& mutation,
                                                  const MutationStamp& stamp,
                                                  MonotonicTime deadline) {
  WIDECORE_ASSERT(plan.replicas.front().replica->is_local());
  const size_t charged_bytes =
      mutation.key.bytes.size() + mutation.partition.size() + kWriteOverheadBytes;
  WriteRound::Handle round(new WriteRound(*this, plan, charged_bytes, deadline));
  round->send_to_replicas(mutation, stamp);
  return round;
}

WriteRound::WriteRound(WriteRoundFactory& factory, const ReplicaPlan& plan, size_t charged_bytes,
                       MonotonicTime deadline)
    : factory_(factory),
      charged_bytes_(charged_bytes),
      deadline_(deadline),
      versions_(plan.versions),
      quorum_(plan.quorum),
      attempts_(plan.replicas.size()),
      timer_([this] { handle_deadline(); }) {
  for (size_t index = 0; index < attempts_.size(); ++index) {
    attempts_[index].round = this;
    attempts_[index].target = plan.replicas[index];
  }
  factory_.metrics_.unfinished_write_bytes.add_value(charged_bytes_ + sizeof(WriteRound));
  factory_.write_throttle_.record_write(charged_bytes_);
  timer_.arm_at(deadline);
}

Error WriteRound::describe_failure() const {
  Error failure = quorum_.describe_failure(/*is_write=*/true);
  failure.merge_outcome(write_outcome_);
  return failure;
}

void WriteRound::send_to_replicas(const Mutation& mutation, const MutationStamp& stamp) {
  write_.mutation = mutation;
  write_.metadata.stamp = stamp;
  write_.metadata.is_own = true;
  const std::span<Attempt> remote_attempts = std::span(attempts_).subspan(1);
  for (const Attempt& attempt : remote_attempts) {
    write_.metadata.peers.push_back(attempt.target.node);
  }
  if (const auto sequence = factory_.local_replica_.submit_write(write_, this)) {
    write_.stream_id = factory_.deliveries_.get_own_stream_id();
    write_.stream_sequence = *sequence;
    write_outcome_ = WriteOutcome::unknown;
    mark_attempt_started(attempts_[0]);
  } else {
    record_failure(attempts_[0], sequence.error());
    if (quorum_.is_unreachable()) return;
  }
  write_.metadata.is_own = false;
  for (Attempt& attempt : remote_attempts) {
    if (write_.stream_id != kNoStream) {
      attempt.ticket = factory_.deliveries_.get_pending_writes().add_own_write(
          attempt.target.node, write_.stream_sequence);
    }
    mark_attempt_started(attempt);
    if (ResendQueue* queue = factory_.find_resend_queue(*attempt.target.replica);
        queue != nullptr && !queue->is_empty()) [[unlikely]] {
      enqueue_attempt(attempt, *queue);
    } else {
      send_to_peer(attempt);
    }
  }
  if (in_flight_count_ == 0 || quorum_.is_reached()) has_outcome_.set();
}

void WriteRound::send_to_peer(Attempt& attempt) {
  Replica& replica = *attempt.target.replica;
  // The receiver's peers include this node instead of itself.
  NodeId& receiver_entry = write_.metadata.peers[&attempt - &attempts_[1]];
  receiver_entry = attempts_[0].target.node;
  const rpc::SendStatus status =
      replica.peer->start_call(kWriteVerb, attempt, [&](ByteBuffer& output) {
        append_replicated_write(output, write_);
        append_sender_versions(output, versions_);
      });
  if (status == rpc::SendStatus::queued) [[likely]] {
    write_outcome_ = WriteOutcome::unknown;
    if (attempt.ticket) {
      factory_.deliveries_.add_report_recipient(replica, write_.stream_id, write_.metadata.peers,
                                                write_.stream_sequence);
    }
  } else if (const Error error = replica.peer->describe_send_failure(status);
             !schedule_resend(attempt, error)) {
    mark_attempt_ended(attempt, /*is_acknowledged=*/false);
    record_failure(attempt, error);
  }
  receiver_entry = attempt.target.node;
}

bool WriteRound::schedule_resend(Attempt& attempt, const Error& error) {
  if (error.code != ErrorCode::overloaded || is_released_) return false;
  attempt.target.replica->is_log_queue_full = true;
  enqueue_attempt(attempt, factory_.resend_queues_[attempt.target.replica]);
  return true;
}

// A fence closes the connections of a healthy replica, and another that counts may be frozen.
bool WriteRound::should_reconnect(const Attempt& attempt, const Error& error) const {
  if (error.code != ErrorCode::connection_failed || is_released_ || has_outcome_.is_set()) {
    return false;
  }
  const rpc::Peer& peer = *attempt.target.replica->peer;
  return attempt.target.is_live && attempt.target.group != Quorum::kNoGroup &&
         attempt.reconnect_count < kMaxRoundReconnectCount && !peer.is_backing_off() &&
         !peer.is_banned();
}

void WriteRound::enqueue_attempt(Attempt& attempt, ResendQueue& queue) {
  attempt.awaits_resend = true;
  queue.add_write(attempt, deadline_);
}

void WriteRound::resend_attempt(Attempt& attempt) {
  if (get_monotonic_time() >= deadline_) return;  // handle_deadline() cancels it.
  attempt.awaits_resend = false;
  send_to_peer(attempt);
  if (in_flight_count_ == 0) has_outcome_.set();
}

void WriteRound::mark_attempt_started(Attempt& attempt) {
  attempt.is_in_flight = true;
  ++in_flight_count_;
  attempt.target.replica->unacknowledged_write_bytes += charged_bytes_;
}

bool WriteRound::has_lagging_replica() const {
  size_t baseline_bytes = factory_.options_.max_unfinished_write_bytes;
  for (const Attempt& attempt : attempts_) {
    if (!attempt.is_acknowledged) continue;
    baseline_bytes = std::min(baseline_bytes, attempt.target.replica->unacknowledged_write_bytes);
  }
  return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
    return !attempt.is_acknowledged && attempt.target.is_in_local_datacenter &&
           factory_.write_throttle_.should_wait_for(*attempt.target.replica, baseline_bytes);
  });
}

Task<> WriteRound::wait_for_lagging_replicas(MonotonicTime deadline) const {
  factory_.metrics_.throttled_writes.increment();
  const MonotonicTime start_time = get_monotonic_time();
  const MonotonicTime end_time =
      start_time + std::min(WriteThrottle::kMaxDelay, (deadline - start_time) / 2);
  for (Duration interval = kMinPollInterval;
       get_monotonic_time() < end_time && has_lagging_replica();
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_until(std::min(end_time, get_monotonic_time() + interval));
  }
}

void WriteRound::Attempt::handle_response(Bytes payload) {
  if (!payload.empty()) {
    round->factory_.local_replica_.get_lookup_load_monitor().record_replica_load(
        static_cast<LookupLoad>(payload[0]));
  }
  round->complete_attempt(*this, nullptr);
}

void WriteRound::on_write_durable(uint64_t /*tag*/, const storage::LogRecord& /*record*/) {
  complete_attempt(attempts_[0], nullptr);
}

void WriteRound::complete_attempt(Attempt& attempt, const Error* error) {
  if (error != nullptr && schedule_resend(attempt, *error)) return;
  if (error != nullptr && should_reconnect(attempt, *error)) {
    ++attempt.reconnect_count;
    attempt.awaits_resend = true;
    return resend_attempt(attempt);
  }
  mark_attempt_ended(attempt, error == nullptr);
  if (error != nullptr) {
    factory_.gate_.follow_refusal(*attempt.target.replica, *error);
    record_failure(attempt, *error);
  } else {
    attempt.is_acknowledged = true;
    attempt.target.replica->last_acknowledgement_time = get_cached_time();
    attempt.target.replica->is_log_queue_full = false;
    if (ResendQueue* queue = factory_.find_resend_queue(*attempt.target.replica)) {
      queue->record_acknowledgement();
    }
    quorum_.record_answer(attempt.target.group);
  }
  if (quorum_.get_failure_cause()) [[unlikely]]
    abandon_unreachable_replicas();
  if (quorum_.is_reached() || in_flight_count_ == 0) has_outcome_.set();
  free_if_finished();
}

// Without the replica that failed, the write might have been unavailable from the start. It must
// not wait until its deadline for one that is marked down and ignores connection attempts.
void WriteRound::abandon_unreachable_replicas() {
  for (Attempt& attempt : attempts_) {
    if (!attempt.is_pending() || attempt.target.is_live ||
        !attempt.target.replica->peer->has_connect_timed_out()) {
      continue;
    }
    attempt.cancel_call();
    mark_attempt_ended(attempt, /*is_acknowledged=*/false);
    record_failure(attempt, {ErrorCode::connection_failed, "a replica is down"});
  }
}

void WriteRound::mark_attempt_ended(Attempt& attempt, bool is_acknowledged) {
  if (attempt.ticket) {
    factory_.deliveries_.get_pending_writes().complete_own_write(attempt.target.node,
                                                                 *attempt.ticket, is_acknowledged);
  }
  factory_.deliveries_.schedule_reports();
  if (!has_outcome_.is_set()) awaited_replica_ = attempt.target.replica;
  attempt.is_in_flight = false;
  --in_flight_count_;
  attempt.target.replica->unacknowledged_write_bytes -= charged_bytes_;
}

void WriteRound::record_failure(const Attempt& attempt, const Error& error) {
  factory_.metrics_.unacknowledged_writes.increment();
  if (error.code == ErrorCode::overloaded) attempt.target.replica->is_log_queue_full = true;
  quorum_.record_failure(attempt.target.group, error);
  if (quorum_.is_unreachable()) has_outcome_.set();
}

// A local write cannot be cancelled, so the round stays until the store reports it.
void WriteRound::cancel_remote_attempts() {
  for (Attempt& attempt : attempts_) {
    if (attempt.is_pending() || attempt.awaits_resend) cancel_attempt(attempt);
  }
}

void WriteRound::cancel_attempt(Attempt& attempt) {
  attempt.cancel_call();
  attempt.awaits_resend = false;
  attempt.leave_resend_queue();
  mark_attempt_ended(attempt, /*is_acknowledged=*/false);
  factory_.metrics_.unacknowledged_writes.increment();
}

void WriteRound::handle_deadline() {
  if (!has_outcome_.is_set()) awaited_replica_ = attempts_[0].target.replica;
  cancel_remote_attempts();
  has_outcome_.set();
  free_if_finished();
}

// Such a round leaves its write to catch-up. Otherwise thousands of them would fail in one task
// each time that a connection attempt times out.
bool WriteRound::is_waiting_only_for_down_replicas() const {
  return std::ranges::none_of(attempts_, [](const Attempt& attempt) {
    const Replica& replica = *attempt.target.replica;
    const bool is_unresponsive = replica.unacknowledged_write_bytes > kMaxUnresponsiveBytes &&
                                 get_cached_time() - std::max(replica.last_acknowledgement_time,
                                                              replica.last_probe_response_time) >
                                     kUnresponsiveTimeout;
    return attempt.is_pending() && attempt.target.is_live && !is_unresponsive;
  });
}

void WriteRound::release_round() {
  is_released_ = true;
  factory_.metrics_.unfinished_write_bytes.add_value(
      -static_cast<int64_t>(charged_bytes_ + sizeof(WriteRound)));
  factory_.metrics_.background_writes.add_value(1);
  for (Attempt& attempt : attempts_) {
    if (attempt.awaits_resend) cancel_attempt(attempt);
  }
  if (factory_.metrics_.background_writes.get_value() > kMaxBackgroundWriteCount ||
      is_waiting_only_for_down_replicas()) {
    cancel_remote_attempts();
  }
  free_if_finished();
}

void WriteRound::free_if_finished() {
  if (!is_released_ || in_flight_count_ != 0) return;
  factory_.metrics_.background_writes.add_value(-1);
  delete this;
}

}  // namespace widecore::replication
