#include "replication/write_round.h"

#include "base/assert.h"

namespace widecore::replication {
namespace {

// Added to each mutation's size, for its frame and log record headers.
constexpr size_t kWriteOverheadBytes = 64;
// Beyond this count, released rounds stop waiting for remote replicas.
constexpr int64_t kMaxBackgroundWriteCount = 16384;

// Without back-pressure, a client that waits for a quorum outruns the slowest replica until that
// replica's queue overflows. The delay grows linearly with the replica's backlog between the two
// sizes. A replica that has stopped acknowledging delays nothing.
constexpr size_t kThrottleStartBytes = 512_KiB;
constexpr size_t kThrottleFullBytes = 2_MiB;
constexpr Duration kMaxThrottleDelay = 50ms;
constexpr Duration kMaxThrottledSilence = 100ms;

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

Duration WriteRound::get_throttle_delay() const {
  size_t backlog_bytes = kThrottleStartBytes;
  for (const Attempt& attempt : attempts_) {
    const Replica& replica = *attempt.target.replica;
    if (attempt.is_in_flight && attempt.target.is_in_local_datacenter &&
        get_cached_time() - replica.last_acknowledgement_time < kMaxThrottledSilence) {
      backlog_bytes = std::max(backlog_bytes, replica.unacknowledged_write_bytes);
    }
  }
  const auto excess_bytes =
      static_cast<int64_t>(std::min(backlog_bytes, kThrottleFullBytes) - kThrottleStartBytes);
  return kMaxThrottleDelay * excess_bytes / int64_t{kThrottleFullBytes - kThrottleStartBytes};
}

void WriteRound::on_write_durable(uint64_t /*tag*/, const storage::LogRecord& /*record*/) {
  complete_attempt(attempts_[0], nullptr);
}

void WriteRound::complete_attempt(Attempt& attempt, const Error* error) {
  mark_attempt_ended(attempt, error == nullptr);
  if (error != nullptr) {
    record_failure(attempt, *error);
  } else {
    attempt.target.replica->last_acknowledgement_time = get_cached_time();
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
    return attempt.is_pending() && attempt.target.is_live;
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
