#include "replication/write_round.h"

#include "base/assert.h"

namespace widecore::replication {
namespace {

// Added to each mutation's size, for its frame and log record headers.
constexpr size_t kWriteOverheadBytes = 64;
// Beyond this count, released rounds stop waiting for remote replicas.
constexpr int64_t kMaxBackgroundWriteCount = 16384;

// A replica with this many unacknowledged bytes and no response for this long counts as down.
constexpr size_t kMaxUnresponsiveBytes = 1_MiB;
constexpr Duration kUnresponsiveTimeout = 500ms;

constexpr Duration kMinThrottlePollInterval = 1ms;
constexpr Duration kMaxThrottlePollInterval = 16ms;

}  // namespace

Result<WriteRound::Handle> WriteRound::start_round(CoordinatorContext& context,
                                                   const ReplicaPlan& plan,
                                                   const Mutation& mutation,
                                                   const MutationStamp& stamp,
                                                   MonotonicTime deadline) {
  WIDECORE_ASSERT(plan.replicas.front().replica->is_local());
  const size_t charged_bytes =
      mutation.key.bytes.size() + mutation.partition.size() + kWriteOverheadBytes;
  const auto unfinished_bytes =
      static_cast<size_t>(context.metrics.unfinished_write_bytes.get_value());
  const size_t limit = context.options.max_unfinished_write_bytes;
  if (unfinished_bytes != 0 && unfinished_bytes + charged_bytes > limit) {
    return make_error(ErrorCode::overloaded,
                      "unfinished writes of {} bytes reach max_unfinished_write_bytes={}",
                      unfinished_bytes, limit);
  }
  Handle round(new WriteRound(context, plan, charged_bytes, deadline));
  round->send_to_replicas(mutation, stamp);
  return round;
}

WriteRound::WriteRound(CoordinatorContext& context, const ReplicaPlan& plan, size_t charged_bytes,
                       MonotonicTime deadline)
    : context_(context),
      charged_bytes_(charged_bytes),
      quorum_(plan.quorum),
      attempts_(plan.replicas.size()),
      deadline_timer_([this] { handle_deadline(); }) {
  for (size_t index = 0; index < attempts_.size(); ++index) {
    attempts_[index].round = this;
    attempts_[index].target = plan.replicas[index];
  }
  context_.metrics.unfinished_write_bytes.add_value(charged_bytes_ + sizeof(WriteRound));
  context_.write_throttle.record_write(charged_bytes_);
  deadline_timer_.arm_at(deadline);
}

void WriteRound::send_to_replicas(const Mutation& mutation, const MutationStamp& stamp) {
  ReplicatedWrite write{mutation, {.stamp = stamp, .is_own = true}};
  NodeList& peers = write.metadata.peers;
  for (size_t index = 1; index < attempts_.size(); ++index) {
    peers.push_back(attempts_[index].target.node);
  }
  if (const auto sequence = context_.local_replica.submit_write(write, this)) {
    write.stream_id = context_.deliveries.get_own_stream_id();
    write.stream_sequence = *sequence;
    mark_attempt_started(attempts_[0]);
  } else {
    record_failure(attempts_[0], sequence.error());
    if (quorum_.is_unreachable()) return;
  }
  write.metadata.is_own = false;
  for (size_t index = 1; index < attempts_.size(); ++index) {
    // The receiver's peers include this node instead of itself.
    peers[index - 1] = attempts_[0].target.node;
    send_to_peer(attempts_[index], write);
    peers[index - 1] = attempts_[index].target.node;
  }
  if (in_flight_count_ == 0 || quorum_.is_reached()) has_outcome_.set();
}

void WriteRound::send_to_peer(Attempt& attempt, const ReplicatedWrite& write) {
  Replica& replica = *attempt.target.replica;
  if (write.stream_id != kNoStream) {
    attempt.ticket = context_.deliveries.get_pending_writes().add_own_write(attempt.target.node,
                                                                            write.stream_sequence);
  }
  mark_attempt_started(attempt);
  const rpc::SendStatus status = replica.peer->start_call(
      kWriteVerb, attempt, [&](ByteBuffer& output) { append_replicated_write(output, write); });
  if (status != rpc::SendStatus::queued) {
    mark_attempt_ended(attempt, /*is_acknowledged=*/false);
    record_failure(attempt, replica.peer->describe_send_failure(status));
  } else if (attempt.ticket) {
    context_.deliveries.add_report_recipient(replica, write.stream_id, write.metadata.peers,
                                             write.stream_sequence);
  }
}

void WriteRound::mark_attempt_started(Attempt& attempt) {
  attempt.is_in_flight = true;
  ++in_flight_count_;
  attempt.target.replica->unacknowledged_write_bytes += charged_bytes_;
}

bool WriteRound::has_lagging_replica() const {
  size_t baseline_bytes = context_.options.max_unfinished_write_bytes;
  for (const Attempt& attempt : attempts_) {
    if (!attempt.is_acknowledged) continue;
    baseline_bytes = std::min(baseline_bytes, attempt.target.replica->unacknowledged_write_bytes);
  }
  return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
    return !attempt.is_acknowledged && attempt.target.is_in_local_datacenter &&
           context_.write_throttle.should_wait_for(*attempt.target.replica, baseline_bytes);
  });
}

Task<> WriteRound::wait_for_lagging_replicas(MonotonicTime deadline) const {
  context_.metrics.throttled_writes.increment();
  const MonotonicTime start_time = get_monotonic_time();
  const MonotonicTime end_time =
      start_time + std::min(WriteThrottle::kMaxDelay, (deadline - start_time) / 2);
  for (Duration interval = kMinThrottlePollInterval;
       get_monotonic_time() < end_time && has_lagging_replica();
       interval = std::min(2 * interval, kMaxThrottlePollInterval)) {
    co_await sleep_until(std::min(end_time, get_monotonic_time() + interval));
  }
}

void WriteRound::on_write_durable(uint64_t /*tag*/, const storage::LogRecord& /*record*/) {
  complete_attempt(attempts_[0], nullptr);
}

void WriteRound::complete_attempt(Attempt& attempt, const Error* error) {
  mark_attempt_ended(attempt, error == nullptr);
  if (error != nullptr) {
    record_failure(attempt, *error);
  } else {
    attempt.is_acknowledged = true;
    attempt.target.replica->last_acknowledgement_time = get_cached_time();
    attempt.target.replica->is_log_queue_full = false;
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
    context_.deliveries.get_pending_writes().complete_own_write(attempt.target.node,
                                                                *attempt.ticket, is_acknowledged);
  }
  context_.deliveries.schedule_reports();
  if (!has_outcome_.is_set()) awaited_replica_ = attempt.target.replica;
  attempt.is_in_flight = false;
  --in_flight_count_;
  attempt.target.replica->unacknowledged_write_bytes -= charged_bytes_;
}

void WriteRound::record_failure(const Attempt& attempt, const Error& error) {
  context_.metrics.unacknowledged_writes.increment();
  if (error.code == ErrorCode::overloaded) attempt.target.replica->is_log_queue_full = true;
  quorum_.record_failure(attempt.target.group, error);
  if (quorum_.is_unreachable()) has_outcome_.set();
}

// A local write cannot be cancelled, so the round stays until the store reports it.
void WriteRound::cancel_remote_attempts() {
  for (Attempt& attempt : attempts_) {
    if (!attempt.is_pending()) continue;
    attempt.cancel_call();
    mark_attempt_ended(attempt, /*is_acknowledged=*/false);
    context_.metrics.unacknowledged_writes.increment();
  }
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
  context_.metrics.unfinished_write_bytes.add_value(
      -static_cast<int64_t>(charged_bytes_ + sizeof(WriteRound)));
  context_.metrics.background_writes.add_value(1);
  if (context_.metrics.background_writes.get_value() > kMaxBackgroundWriteCount ||
      is_waiting_only_for_down_replicas()) {
    cancel_remote_attempts();
  }
  free_if_finished();
}

void WriteRound::free_if_finished() {
  if (!is_released_ || in_flight_count_ != 0) return;
  context_.metrics.background_writes.add_value(-1);
  delete this;
}

}  // namespace widecore::replication
