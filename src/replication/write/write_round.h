#pragma once

#include <absl/container/fixed_array.h>

#include <memory>

#include "replication/replica/local_replica.h"
#include "replication/request_trace.h"
#include "replication/write/resend_queue.h"
#include "replication/write/write_throttle.h"

namespace widecore::replication {

class WriteRoundFactory;

// Collects the replicas' acknowledgements of one write. When its owner releases it, the round keeps
// waiting for the remaining replicas in the background and then frees itself.
class WriteRound final : public PoolAllocated, private storage::WriteListener {
 public:
  struct Releaser {
    void operator()(WriteRound* round) const { round->release_round(); }
  };
  using Handle = std::unique_ptr<WriteRound, Releaser>;

  // Completes once the consistency level is reached, no write is in flight, too many have failed or
  // the round's deadline has expired.
  [[nodiscard]] ConditionVariable::Awaiter wait_for_outcome() { return has_outcome_.wait(); }
  // Adds the time from `start_time` to the outcome to `trace`, which may be null.
  void record_wait(RequestTrace* trace, MonotonicTime start_time) const {
    const Duration duration = get_cached_time() - start_time;
    if (duration >= RequestTrace::kMinWait && trace != nullptr && awaited_replica_ != nullptr)
        [[unlikely]] {
      trace->record_wait(duration, awaited_replica_->get_remote_endpoint());
    }
  }
  bool has_succeeded() const { return quorum_.is_reached(); }
  // `not_applied` if this core refused the write, and has sent it to no other replica so far.
  WriteOutcome get_write_outcome() const { return write_outcome_; }
  // Returns the error for the client. Requires !has_succeeded().
  Error describe_failure() const;
  // An error of one of the replicas that count.
  const std::optional<Error>& get_failure_cause() const { return quorum_.get_failure_cause(); }
  // Whether a replica is so far behind those that have acknowledged that the writer should wait.
  bool has_lagging_replica() const;
  // Returns once no replica is lagging, and well before `deadline`.
  Task<> wait_for_lagging_replicas(MonotonicTime deadline) const;

 private:
  friend class WriteRoundFactory;

  // The write to one replica.
  struct Attempt final : rpc::Call, ResendQueue::Write {
    void handle_response(Bytes payload) override;
    void handle_failure(const Error& error) override { round->complete_attempt(*this, &error); }
    void resend_write() override { round->resend_attempt(*this); }

    WriteRound* round = nullptr;
    PlannedReplica target;
    bool is_in_flight = false;
    bool is_acknowledged = false;
    bool awaits_resend = false;  // It stays in flight meanwhile.
    uint8_t reconnect_count = 0;
    // Set if the write is in this core's log, from which catch-up can repeat it.
    std::optional<PendingWrites::Ticket> ticket;
  };

  WriteRound(WriteRoundFactory& factory, const ReplicaPlan& plan, size_t charged_bytes,
             MonotonicTime deadline);
  ~WriteRound() = default;

  void send_to_replicas(const Mutation& mutation, const MutationStamp& stamp);
  void send_to_peer(Attempt& attempt);
  // Returns false unless `error` is a full queue, and the owner is still waiting.
  bool schedule_resend(Attempt& attempt, const Error& error);
  bool should_reconnect(const Attempt& attempt, const Error& error) const;
  void enqueue_attempt(Attempt& attempt, ResendQueue& queue);
  void resend_attempt(Attempt& attempt);
  void mark_attempt_started(Attempt& attempt);
  void on_write_durable(uint64_t tag, const storage::LogRecord& record) override;
  // `error` is null for an acknowledgement. This may free the round.
  void complete_attempt(Attempt& attempt, const Error* error);
  void mark_attempt_ended(Attempt& attempt, bool is_acknowledged);
  void record_failure(const Attempt& attempt, const Error& error);
  bool is_waiting_only_for_down_replicas() const;
  void abandon_unreachable_replicas();
  void cancel_remote_attempts();
  void cancel_attempt(Attempt& attempt);
  void handle_deadline();
  void release_round();
  void free_if_finished();

  WriteRoundFactory& factory_;
  const size_t charged_bytes_;
  const MonotonicTime deadline_;
  const SenderVersions versions_;
  ReplicatedWrite write_;
  Quorum quorum_;
  absl::FixedArray<Attempt, 3> attempts_;
  size_t in_flight_count_ = 0;
  // The replica that decided the outcome, or one that did not answer.
  const Replica* awaited_replica_ = nullptr;
  Event has_outcome_;
  Timer timer_;
  WriteOutcome write_outcome_ = WriteOutcome::not_applied;
  bool is_released_ = false;
};

// Starts the WriteRounds of one core, and bounds their memory.
class WriteRoundFactory {
 public:
  WriteRoundFactory(const ReplicationOptions& options, rpc::RpcService& rpc,
                    DeliveryTracker& deliveries, RequestGate& gate, LocalReplica& local_replica,
                    ReplicationMetrics& metrics)
      : options_(options),
        deliveries_(deliveries),
        gate_(gate),
        local_replica_(local_replica),
        metrics_(metrics),
        write_memory_(options.max_unfinished_write_bytes),
        write_throttle_(rpc) {}

  // Awaitable. Returns the permit that the owner holds for rounds of `mutation_bytes` in total, or
  // an empty one at `deadline`. See ReplicationOptions::max_unfinished_write_bytes.
  Semaphore::Awaiter acquire_memory(size_t mutation_bytes, MonotonicTime deadline);
  // The error for an empty permit.
  Error describe_memory_timeout() const;

  // Copies `mutation` to all replicas of `plan`, whose first must be this core. Replicas that are
  // considered down are tried too, so that a returning node misses nothing. One whose queue is
  // full, or whose connection is lost, gets the write again until the round is released, so the
  // mutation must outlive the handle.
  WriteRound::Handle start_round(const ReplicaPlan& plan, const Mutation& mutation,
                                 const MutationStamp& stamp, MonotonicTime deadline);

  bool is_bulk_load_active() const { return write_throttle_.is_bulk_load_active(); }

  // Counts the calls of Coordinator::fence_acknowledgements(). A request that sees it change starts
  // again.
  uint64_t get_acknowledgement_fence_count() const { return acknowledgement_fence_count_; }
  void record_acknowledgement_fence() { ++acknowledgement_fence_count_; }

 private:
  friend class WriteRound;

  // Returns null if `replica` has never refused a write as overloaded.
  ResendQueue* find_resend_queue(const Replica& replica);

  const ReplicationOptions& options_;
  DeliveryTracker& deliveries_;
  RequestGate& gate_;
  LocalReplica& local_replica_;
  ReplicationMetrics& metrics_;
  Semaphore write_memory_;
  WriteThrottle write_throttle_;
  std::map<const Replica*, ResendQueue> resend_queues_;
  uint64_t acknowledgement_fence_count_ = 0;
};

}  // namespace widecore::replication
