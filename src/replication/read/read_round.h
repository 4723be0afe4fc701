#pragma once

#include <absl/container/fixed_array.h>
#include <absl/functional/function_ref.h>

#include "replication/coordinator_context.h"
#include "replication/request_trace.h"

namespace widecore::replication {

struct RoundSettings {
  rpc::Verb verb;
  // If null, the round hedges after `fixed_hedge_delay`, and its latencies are not recorded.
  HedgePolicy* hedge_policy = nullptr;
  Duration fixed_hedge_delay{};
  // If set, the plan's first replica must be among those that answer. If it takes longer than
  // this, and is silent or has a slow disk, the round fails as the hedge budget allows.
  std::optional<Duration> data_replica_timeout;
  // If set, the requests do not wait to share a send with others.
  bool is_expedited = false;
};

// Collects the answers of enough replicas to one idempotent request. It asks the fastest ones,
// replaces a failed one at once, and hedges a slow one. `co_await round` runs it, and tells whether
// it succeeded. The constructor's arguments must outlive the round.
class ReadRound {
 public:
  using RequestSerializer = absl::FunctionRef<void(ByteBuffer& output, NodeId receiver)>;

  ReadRound(CoordinatorContext& context, const ReplicaPlan& plan, RoundSettings settings,
            RequestSerializer append_request, MonotonicTime deadline);

  // Counts an empty answer of a replica, by its index in the plan, without asking it.
  void add_known_answer(size_t replica_index);

  bool is_complete() const { return quorum_.is_reached(); }
  // True if an answer may be from a process that has lost writes which this node counts as
  // delivered: see PeerVerification. The round has then also waited for the local replica.
  bool has_unverified_answer() const { return has_unverified_answer_; }
  // Returns null unless the replica answered.
  const ByteBuffer* find_answer(size_t replica_index) const {
    const Attempt& attempt = attempts_[replica_index];
    return attempt.state == State::answered ? &attempt.response : nullptr;
  }

  // Requires a round that succeeded.
  Bytes get_first_answer() const {
    return std::ranges::find(attempts_, State::answered, &Attempt::state)->response;
  }

  bool await_ready();
  void await_suspend(std::coroutine_handle<> handle) { waiter_ = Waiter(handle); }
  bool await_resume() const { return is_complete(); }

  // Adds the duration of the finished round to `trace`, which may be null.
  void record_wait(RequestTrace* trace) const {
    if (duration_ >= RequestTrace::kMinWait && trace != nullptr && awaited_replica_ != nullptr)
        [[unlikely]] {
      trace->record_wait(duration_, awaited_replica_->get_remote_endpoint());
    }
  }

  // Counts and returns the error for the client. Requires a round that failed.
  std::unexpected<Error> report_failure() const {
    return context_.report_failure(quorum_.describe_failure(/*is_write=*/false));
  }

 private:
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
    bool has_lost_connection = false;
    MonotonicTime start_time;
    ByteBuffer response;
    // Points into the task of a local request, which outlives a round that does not need it.
    Attempt** local_task_link = nullptr;
  };

  static Task<> run_local_attempt(Attempt* attempt, Task<Result<ByteBuffer>> request);
  static Duration estimate_cost(const PlannedReplica& target, MonotonicTime now);

  bool is_adaptive() const { return settings_.hedge_policy != nullptr; }
  Attempt* find_best_spare(Quorum::GroupIndex group, MonotonicTime now);
  void start_required_attempts(MonotonicTime now);
  void start_attempt(Attempt& attempt, MonotonicTime now);
  void handle_answer(Attempt& attempt, ByteBuffer response);
  void handle_failure(Attempt& attempt, const Error& error);
  void abandon_down_replicas(const Error& error);
  void record_failure(Attempt& attempt, const Error& error);
  void arm_hedge_timer(MonotonicTime now);
  void handle_timer();
  void handle_data_replica_timeout(MonotonicTime now);
  // Otherwise arms the timer for another try.
  bool try_spend_hedge(MonotonicTime now);
  bool is_waiting_for_silent_replica(MonotonicTime now) const;
  // Requires a reached quorum.
  void finish_after_local_answer(MonotonicTime now);
  void finish_round(MonotonicTime now);

  CoordinatorContext& context_;
  const RoundSettings settings_;
  const RequestSerializer append_request_;
  const MonotonicTime deadline_;
  Quorum quorum_;
  absl::FixedArray<Attempt, 3> attempts_;
  Timer timer_;
  Duration budget_retry_interval_{};
  MonotonicTime start_time_;
  Duration duration_{};
  // The replica that answered last, or in a failed round one that did not answer.
  const Replica* awaited_replica_ = nullptr;
  Waiter waiter_;
  bool has_data_replica_timed_out_ = false;
  bool has_unverified_answer_ = false;
  bool is_finished_ = false;
};

}  // namespace widecore::replication
