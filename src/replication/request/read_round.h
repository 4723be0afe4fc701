#pragma once

#include <absl/container/fixed_array.h>

#include "replication/delivery/delivery_tracker.h"
#include "replication/replica/request_gate.h"
#include "replication/replication_metrics.h"
#include "replication/request_trace.h"
#include "replication/routing/replica_selector.h"

namespace widecore::replication {

class ReadRoundFactory;

struct RoundSettings {
  rpc::Verb verb;
  RequestKind kind = RequestKind::read;
  MonotonicTime deadline = kNoDeadline;
  // If set, the plan's first replica must be among those that answer, and the others only check. If
  // it takes longer than this, the round may fail: see should_abandon_data_replica().
  std::optional<Duration> data_replica_timeout;
  // If set, the requests do not wait to share a send with others.
  bool is_expedited = false;
  // For a round without spare replicas: if set, it fails early if a replica answers no ping.
  bool abandons_silent_replica = false;
  // If not null, it receives the duration of a long round.
  RequestTrace* trace = nullptr;
};

// Collects the answers of enough replicas to one idempotent request. It asks the fastest ones,
// replaces a failed one at once, and hedges a slow one. `co_await round` runs it, and tells whether
// it succeeded. See ReadRoundFactory.
class ReadRound {
  struct Attempt;

 public:
  // The request to this core's own replica, which is a function call and not a message.
  class LocalCall {
   public:
    // The answer is empty, and `result` receives that of `task`. The task may outlive the round,
    // and then does not change `result`.
    template <typename T>
    void start_task(Task<Result<T>> task, T& result) const {
      // The task must start inline, in a foreground class, to link itself to the attempt.
      spawn(SchedulingClass::read, run_local_attempt(attempt_, std::move(task), result));
    }

   private:
    friend class ReadRound;
    explicit LocalCall(Attempt& attempt) : attempt_(&attempt) {}

    Attempt* attempt_;
  };

  // What a round asks of each replica.
  class Request {
   public:
    virtual void append_request(ByteBuffer& output, const PlannedReplica& receiver) = 0;
    // Needed only if the round may ask this core.
    virtual void call_local_replica(LocalCall call);
    // A request that was sent has ended with `error`. A cancelled one has no such call.
    virtual void record_error(const Error& /*error*/) {}
    // The round would retain an answer of `response_bytes` while it waits for others. If this
    // returns false, it fails instead.
    virtual bool try_retain_answer(size_t /*response_bytes*/) { return true; }

   protected:
    ~Request() = default;
  };

  // Counts an empty answer of a replica, by its index in the plan, without asking it.
  void add_known_answer(size_t replica_index);

  bool is_complete() const { return quorum_.is_reached(); }
  // True if an answer may be from a process that has lost writes which this node counts as
  // delivered: see PeerVerification. The round has then also waited for the local replica.
  bool has_unverified_answer() const { return has_unverified_answer_; }
  // Whether the data replica has refused the read, because its disk is overloaded.
  bool is_data_replica_overloaded() const { return is_data_replica_overloaded_; }
  // Returns null unless the replica answered.
  const ByteBuffer* find_answer(size_t replica_index) const {
    const Attempt& attempt = attempts_[replica_index];
    return attempt.state == State::answered ? &attempt.response : nullptr;
  }

  bool has_replica_failed(size_t replica_index) const {
    return attempts_[replica_index].state == State::failed;
  }

  // Whether the finished round has awaited the replica until a hedge answered, or its deadline.
  bool has_replica_delayed_round(size_t replica_index) const;

  // Requires a round that succeeded.
  Bytes get_first_answer() const {
    return std::ranges::find(attempts_, State::answered, &Attempt::state)->response;
  }

  bool await_ready();
  void await_suspend(std::coroutine_handle<> handle) { waiter_ = Waiter(handle); }
  bool await_resume() const {
    record_wait(settings_.trace);
    return is_complete();
  }

  // Adds the duration of the finished round to `trace`, which may be null.
  void record_wait(RequestTrace* trace) const {
    if (duration_ >= RequestTrace::kMinWait && trace != nullptr && awaited_replica_ != nullptr)
        [[unlikely]] {
      trace->record_wait(duration_, awaited_replica_->get_remote_endpoint());
    }
  }

  // Both require a round that failed. The second also counts the error as that of a request.
  Error describe_failure() const { return quorum_.describe_failure(/*is_write=*/false); }
  std::unexpected<Error> report_failure() const;

 private:
  friend class ReadRoundFactory;

  enum class State : uint8_t { unused, in_flight, answered, failed };

  // The request to one replica.
  struct Attempt final : rpc::Call {
    void handle_response(Bytes payload) override {
      round->handle_answer(*this, ByteBuffer(payload));
    }
    void handle_failure(const Error& error) override { round->handle_failure(*this, error); }

    ReadRound* round = nullptr;
    const PlannedReplica* target = nullptr;
    Quorum::GroupIndex group = 0;
    State state = State::unused;
    uint8_t reconnect_count = 0;
    uint32_t move_count = 0;          // That of `peer` at `start_time`.
    const rpc::Peer* peer = nullptr;  // Null unless the request was sent to another node.
    MonotonicTime start_time;
    ByteBuffer response;
    // Points into the task of a local request, which outlives a round that does not need it.
    Attempt** local_task_link = nullptr;
  };

  ReadRound(ReadRoundFactory& factory, const ReplicaPlan& plan, const RoundSettings& settings,
            Request& request);

  template <typename T>
  static Task<> run_local_attempt(Attempt* attempt, Task<Result<T>> task, T& result) {
    attempt->local_task_link = &attempt;
    const SchedulingClass verb_class = attempt->round->settings_.verb.scheduling_class;
    if (is_background(verb_class)) task = run_in_class(verb_class, std::move(task));
    Result<T> outcome = co_await task;
    if (attempt == nullptr) co_return;
    attempt->local_task_link = nullptr;
    if (!outcome) co_return attempt->round->handle_failure(*attempt, outcome.error());
    result = std::move(*outcome);
    attempt->round->handle_answer(*attempt, {});
  }

  bool is_data_replica(const Attempt& attempt) const {
    return settings_.data_replica_timeout && &attempt == attempts_.data();
  }
  void lower_score(const Attempt& attempt);
  Attempt* find_best_spare(Quorum::GroupIndex group, MonotonicTime now);
  void start_required_attempts(MonotonicTime now);
  void start_attempt(Attempt& attempt, MonotonicTime now);
  void handle_answer(Attempt& attempt, ByteBuffer response);
  // Returns whether there was such an answer.
  bool retract_superseded_answers();
  void handle_failure(Attempt& attempt, const Error& error);
  void abandon_down_replicas(const Error& error);
  void record_failure(Attempt& attempt, const Error& error);
  void arm_hedge_timer(MonotonicTime now);
  void handle_timer();
  void handle_data_replica_timeout(MonotonicTime now);
  void abandon_silent_replicas(MonotonicTime now);
  // Otherwise arms the timer for another try.
  bool try_spend_hedge(MonotonicTime now);
  // A ping tells a frozen replica from one that waits for its disk.
  void ping_awaited_replicas();
  RoundProgress get_progress(MonotonicTime now) const;
  // Requires a reached quorum.
  void finish_after_local_answer(MonotonicTime now);
  void finish_round(MonotonicTime now);

  ReadRoundFactory& factory_;
  RoundSettings settings_;
  Request& request_;
  Quorum quorum_;
  absl::FixedArray<Attempt, 3> attempts_;
  Timer timer_;
  Duration budget_retry_interval_{};
  MonotonicTime start_time_;
  Duration duration_{};
  // The replica that answered last, or in a failed round one that did not answer.
  const Replica* awaited_replica_ = nullptr;
  Waiter waiter_;
  bool is_data_replica_overloaded_ = false;
  bool has_unverified_answer_ = false;
  bool is_finished_ = false;
};

// Creates the ReadRounds of one core.
class ReadRoundFactory {
 public:
  ReadRoundFactory(rpc::RpcService& rpc, ReplicaSelector& selector, DeliveryTracker& deliveries,
                   RequestGate& gate, ReplicationMetrics& metrics)
      : rpc_(rpc), selector_(selector), deliveries_(deliveries), gate_(gate), metrics_(metrics) {}

  // `plan` and `request` must outlive the round.
  ReadRound create_round(const ReplicaPlan& plan, const RoundSettings& settings,
                         ReadRound::Request& request) {
    return {*this, plan, settings, request};
  }

  ReplicaSelector& get_selector() const { return selector_; }

 private:
  friend class ReadRound;

  rpc::RpcService& rpc_;
  ReplicaSelector& selector_;
  DeliveryTracker& deliveries_;
  RequestGate& gate_;
  ReplicationMetrics& metrics_;
};

// A request that is never sent to this core: `serialize(output, receiver)` appends its payload.
template <typename Function>
class RemoteRequest final : public ReadRound::Request {
 public:
  explicit RemoteRequest(Function serialize) : serialize_(std::move(serialize)) {}

  void append_request(ByteBuffer& output, const PlannedReplica& receiver) override {
    serialize_(output, receiver);
  }

 private:
  Function serialize_;
};

}  // namespace widecore::replication
