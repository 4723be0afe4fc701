#include "replication/read/read_coordinator.h"

namespace widecore::replication {
namespace {

// See read_during_handover(), which leaves most of a read's timeout to its second attempt.
constexpr int kCommonReplicaTimeoutDivisor = 8;

// `co_await` executes a read in `batcher`. It returns whether that has produced the result.
class BatchedReadAwaiter final : public BatchedRead {
 public:
  BatchedReadAwaiter(ReadBatcher& batcher, Operation operation)
      : batcher_(batcher), operation_(operation) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    waiter_ = Waiter(handle);
    batcher_.add_read(*this, operation_);
  }
  bool await_resume() const { return result_.has_value(); }

  ReadResult take_result() { return std::move(*result_); }
  Task<Result<ReadResult>> take_remainder() { return std::move(remainder_); }

 private:
  void handle_result(ReadResult& result) override {
    result_ = std::move(result);
    waiter_.wake();
  }
  void continue_read(Task<Result<ReadResult>> remainder) override {
    remainder_ = std::move(remainder);
    waiter_.wake();
  }

  ReadBatcher& batcher_;
  const Operation operation_;
  std::optional<ReadResult> result_;
  Task<Result<ReadResult>> remainder_;
  Waiter waiter_;
};

}  // namespace

std::optional<Task<Result<ReadResult>>> ReadCoordinator::start_read(BatchedRead& read) {
  const ReplicaMap& replica_map = *read.replica_map;
  if (coalescer_.count_read(read.command.key)) [[unlikely]] {
    return coalescer_.read_coalesced(*this, replica_map, read.command, read.options);
  }
  if (is_being_handed_over(replica_map, read.command.key.token)) [[unlikely]] {
    return read_during_handover(replica_map, read.command, read.options);
  }
  batcher_.add_read(read, Operation::read);
  return std::nullopt;
}

Task<Result<ReadResult>> ReadCoordinator::execute_read(const ReplicaMap& replica_map,
                                                       const ReadCommand& command,
                                                       RequestOptions options) {
  if (options.view != nullptr) [[unlikely]] {
    return view_reader_.execute_read(replica_map, command, options);
  }
  if (is_being_handed_over(replica_map, command.key.token)) [[unlikely]] {
    return read_during_handover(replica_map, command, options);
  }
  return read_from_replicas(replica_map, command, options, Operation::read);
}

Task<Result<ReadResult>> ReadCoordinator::read_from_replicas(const ReplicaMap& replica_map,
                                                             const ReadCommand& command,
                                                             RequestOptions options,
                                                             Operation operation) {
  if (is_background(get_scheduling_class())) [[unlikely]] {
    ReadPlan plan;
    CO_RETURN_IF_ERROR(planner_.plan_read(replica_map, command, options, operation, plan));
    co_return co_await single_reader_.execute_read({replica_map, command, options, std::move(plan)},
                                                   SingleReader::CacheState::unread);
  }
  BatchedReadAwaiter read(batcher_, operation);
  read.replica_map = &replica_map;
  read.command = command;
  read.options = options;
  if (co_await read) co_return read.take_result();
  co_return co_await read.take_remainder();
}

// A joint quorum reads the storage of three of four replicas, of which two have not cached the key.
// The two that stay need only a tracked read, but have no spare replica.
Task<Result<ReadResult>> ReadCoordinator::read_during_handover(const ReplicaMap& replica_map,
                                                               const ReadCommand& command,
                                                               RequestOptions options) {
  const Token token = command.key.token;
  if (planner_.do_common_replicas_suffice(replica_map, token, options.consistency)) {
    RequestOptions attempt = options;
    attempt.deadline =
        get_cached_time() + (options.deadline - get_cached_time()) / kCommonReplicaTimeoutDivisor;
    const NodeId local_node = cluster_.get_metadata()->get_local_node_id();
    Result<ReadResult> result = co_await (
        is_in_both_placements(replica_map, token, local_node)
            ? read_from_replicas(replica_map, command, attempt, Operation::common_replica_read)
            : forwarder_.forward_read(replica_map, command, attempt));
    if (result || result.error().code == ErrorCode::rate_limited) co_return result;
  }
  co_return co_await read_from_replicas(replica_map, command, options, Operation::read);
}

}  // namespace widecore::replication
