#include "cql/execution/write_execution.h"

#include <algorithm>

#include "cql/execution/bound_modification.h"
#include "cql/execution/bound_values.h"
#include "model/merge.h"
#include "replication/coordinator.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

using protocol::OperationKind;

constexpr size_t kMaxConcurrentWrites = 256;
// The versions of a partition that one call merges, which bounds the time between yields.
constexpr size_t kMergeFanIn = 8;
// The memory of a mutation besides its key and partition.
constexpr size_t kMutationOverheadBytes = 64;

// Collects the mutations of one request, and then applies them.
class WriteSet {
 public:
  WriteSet(ExecutionServices& services, ConsistencyLevel consistency,
           std::optional<Timestamp> default_timestamp, replication::RequestTrace& trace)
      : services_(services),
        trace_(trace),
        context_{arena_, get_wall_microseconds()},
        consistency_(consistency),
        start_time_(get_cached_time()),
        timeout_(services.options.write_timeout),
        remaining_bytes_(services.options.max_write_bytes),
        default_timestamp_(default_timestamp
                               ? *default_timestamp
                               : services.write_clock.issue_timestamp(context_.now_microseconds)) {}

  // Sets the values for the statements that are added next.
  Result<> bind_values(std::span<const BindMarker> markers, std::span<const Value> values,
                       std::span<const std::string_view> names = {}) {
    bound_values_ = {};
    return bound_values_.bind_values(markers, values, names, context_);
  }
  // Applies the USING clause of a batch to all of its statements.
  Result<> set_defaults(const UsingPlan& using_plan) {
    ASSIGN_OR_RETURN(default_timestamp_, apply_using_clause(using_plan));
    return {};
  }

  // `plan` must not need current lists.
  Result<> add_blind_statement(const ModificationPlan& plan, const ReplicaMap& replica_map);
  Task<Result<>> add_statement(const ModificationPlan& plan, const ReplicaMap& replica_map);

  // `operation` is the request's kind, and is set to the step that fails.
  Task<Result<>> apply_mutations(OperationKind& operation) {
    return mutations_.size() == 1 ? write_mutation(mutations_[0], trace_)
                                  : apply_all_mutations(operation);
  }

 private:
  // Sets the timeout, and returns the timestamp.
  Result<Timestamp> apply_using_clause(const UsingPlan& using_plan);
  Result<> bind_modification(const ModificationPlan& plan, BoundModification& modification) {
    ASSIGN_OR_RETURN(const Timestamp timestamp, apply_using_clause(plan.using_plan));
    return modification.bind_values(timestamp);
  }
  Result<> add_mutation(const TableMutation& pending);
  Task<Result<ByteBuffer>> read_whole_slice(const ReplicaMap& replica_map, ReadCommand command);
  Task<> merge_mutations();
  Task<Result<>> apply_all_mutations(OperationKind& operation);
  Task<Result<>> write_all_mutations();

  replication::RequestOptions get_request_options() const {
    return {.consistency = consistency_,
            .deadline = start_time_ + timeout_,
            .creation_time = get_statement_time(context_)};
  }
  Task<Result<>> write_mutation(const TableMutation& pending, replication::RequestTrace& trace) {
    trace.table_id = pending.mutation.key.table_id;
    trace.token = pending.mutation.key.token;
    replication::RequestOptions options = get_request_options();
    options.trace = &trace;
    return services_.coordinator.write(*pending.replica_map, pending.mutation, options);
  }

  ExecutionServices& services_;
  replication::RequestTrace& trace_;
  ValueArena arena_;
  EvaluationContext context_;
  BoundValues bound_values_;
  ConsistencyLevel consistency_;
  const MonotonicTime start_time_;
  Duration timeout_;
  size_t remaining_bytes_;
  Timestamp default_timestamp_;
  absl::InlinedVector<TableMutation, 1> mutations_;
};

PartitionKey make_partition_key(const ModificationPlan& plan, Bytes key) {
  return {plan.table->table_id, compute_token(key), key};
}

Result<Timestamp> WriteSet::apply_using_clause(const UsingPlan& using_plan) {
  RETURN_IF_ERROR(evaluate_timeout(using_plan.timeout, context_, timeout_));
  ASSIGN_OR_RETURN(const std::optional<Timestamp> explicit_timestamp,
                   evaluate_integer_option(using_plan.timestamp, context_, "USING TIMESTAMP"));
  const Timestamp timestamp = explicit_timestamp.value_or(default_timestamp_);
  if (timestamp == kMissingTimestamp) {
    return make_invalid_error("timestamp {} is out of bounds", timestamp);
  }
  const int64_t max_lead = to_microseconds(services_.options.max_timestamp_lead);
  if (timestamp > context_.now_microseconds + max_lead) {
    return make_invalid_error(
        "timestamp {} is more than {} seconds in the future; timestamps are in microseconds",
        timestamp, max_lead / 1'000'000);
  }
  return timestamp;
}

Result<> WriteSet::add_mutation(const TableMutation& pending) {
  const Mutation& mutation = pending.mutation;
  const size_t size =
      kMutationOverheadBytes + mutation.key.bytes.size() + mutation.partition.size();
  if (size > remaining_bytes_) {
    return make_invalid_error("the write exceeds the size limit of {} bytes",
                              services_.options.max_write_bytes);
  }
  remaining_bytes_ -= size;
  if (!parse_partition(mutation.partition).is_empty()) mutations_.push_back(pending);
  return {};
}

Result<> WriteSet::add_blind_statement(const ModificationPlan& plan,
                                       const ReplicaMap& replica_map) {
  BoundModification modification(plan, context_, services_.write_clock);
  RETURN_IF_ERROR(bind_modification(plan, modification));
  ASSIGN_OR_RETURN(const Bytes partition, modification.encode_partition(remaining_bytes_));
  for (const Bytes key : modification.get_partition_keys()) {
    RETURN_IF_ERROR(
        add_mutation({plan.table, &replica_map, {make_partition_key(plan, key), partition}}));
  }
  return {};
}

Task<Result<>> WriteSet::add_statement(const ModificationPlan& plan,
                                       const ReplicaMap& replica_map) {
  co_await yield_if_needed();
  if (!plan.needs_current_lists) co_return add_blind_statement(plan, replica_map);
  BoundModification modification(plan, context_, services_.write_clock);
  CO_RETURN_IF_ERROR(bind_modification(plan, modification));
  ReadCommand command{.slice = {.ranges = modification.encode_read_ranges()},
                      .now = get_statement_time(context_)};
  for (const Bytes key : modification.get_partition_keys()) {
    command.key = make_partition_key(plan, key);
    CO_ASSIGN_OR_RETURN(const ByteBuffer current, co_await read_whole_slice(replica_map, command));
    CO_ASSIGN_OR_RETURN(const Bytes partition,
                        modification.encode_partition(remaining_bytes_, current));
    CO_RETURN_IF_ERROR(add_mutation({plan.table, &replica_map, {command.key, partition}}));
  }
  co_return Result<>();
}

Task<Result<ByteBuffer>> WriteSet::read_whole_slice(const ReplicaMap& replica_map,
                                                    ReadCommand command) {
  const Bytes ranges = command.slice.ranges;
  ByteBuffer partition;
  ByteBuffer unread_ranges;
  while (partition.size() <= services_.options.max_write_bytes) {
    CO_ASSIGN_OR_RETURN(const ReadResult result, co_await services_.coordinator.read(
                                                     replica_map, command, get_request_options()));
    const ByteBuffer previous = std::exchange(partition, {});
    merge_partitions(std::array{previous.view(), result.partition.view()}, partition);
    unread_ranges.clear();
    if (!result.has_more ||
        !intersect_ranges(ranges, {.start = result.resume_position}, unread_ranges)) {
      co_return partition;
    }
    command.slice.ranges = unread_ranges;
  }
  co_return make_invalid_error("the rows that a list operation reads exceed {} bytes",
                               services_.options.max_write_bytes);
}

// Leaves one mutation for each partition.
Task<> WriteSet::merge_mutations() {
  std::ranges::sort(mutations_, {},
                    [](const TableMutation& pending) { return pending.mutation.key; });
  for (size_t previous_count = 0; previous_count != mutations_.size();) {
    previous_count = mutations_.size();
    size_t merged_count = 0;
    for (size_t index = 0; index < previous_count;) {
      TableMutation merged = mutations_[index];
      absl::InlinedVector<Bytes, kMergeFanIn> versions;
      while (index < previous_count && versions.size() < kMergeFanIn &&
             mutations_[index].mutation.key == merged.mutation.key) {
        versions.push_back(mutations_[index++].mutation.partition);
      }
      if (versions.size() > 1) {
        ByteBuffer partition;
        merge_partitions(versions, partition);
        merged.mutation.partition = arena_.store_buffer(std::move(partition));
        co_await yield_if_needed();
      }
      mutations_[merged_count++] = merged;
    }
    mutations_.resize(merged_count);
  }
}

Task<Result<>> WriteSet::apply_all_mutations(OperationKind& operation) {
  co_await merge_mutations();
  if (operation != OperationKind::logged_batch || mutations_.size() < 2) {
    co_return co_await write_all_mutations();
  }
  consistency_ = BatchLog::raise_consistency(consistency_);
  operation = OperationKind::batch_log;
  CO_ASSIGN_OR_RETURN(BatchLog::Record record,
                      co_await services_.batch_log.store_batch(mutations_, get_request_options()));
  operation = OperationKind::logged_batch;
  Result<> status = co_await write_all_mutations();
  if (status) {
    spawn(services_.batch_log.delete_record(std::move(record)));
  } else {
    // Only a timeout of type BATCH tells a client that the batch will be completed.
    status.error().code = ErrorCode::timeout;
  }
  co_return status;
}

Task<Result<>> WriteSet::write_all_mutations() {
  bool may_be_applied = false;
  Result<> status;
  for (std::span<const TableMutation> rest = mutations_; !rest.empty() && status;) {
    std::vector<Task<Result<>>> writes;
    std::vector<replication::RequestTrace> traces(std::min(rest.size(), kMaxConcurrentWrites));
    for (; writes.size() < traces.size(); rest = rest.subspan(1)) {
      writes.push_back(write_mutation(rest[0], traces[writes.size()]));
    }
    std::vector<Result<>> results = co_await when_all(std::move(writes));
    trace_.add_concurrent_parts(traces);
    for (Result<>& result : results) {
      may_be_applied = may_be_applied || result || result.error().code != ErrorCode::unavailable;
      if (!result && status) status = std::move(result);
    }
  }
  // `unavailable` would promise that nothing was applied.
  if (!status && status.error().code == ErrorCode::unavailable && may_be_applied) {
    status.error().code = ErrorCode::replica_failure;
  }
  co_return status;
}

void store_void_result(Response& response) {
  response.body.clear();
  protocol::append_void_result(response.body);
}

}  // namespace

Task<Result<>> execute_modification(ExecutionServices& services, StatementPointer statement,
                                    const protocol::QueryParameters& parameters,
                                    Response& response) {
  const auto& plan = std::get<ModificationPlan>(statement->plan->body);
  const ReplicaMap& replica_map = *statement->replica_maps[0];
  WriteSet writes(services, parameters.consistency, parameters.default_timestamp, response.trace);
  CO_RETURN_IF_ERROR(
      writes.bind_values(statement->plan->markers, parameters.values, parameters.value_names));
  if (plan.needs_current_lists) {
    CO_RETURN_IF_ERROR(co_await writes.add_statement(plan, replica_map));
  } else {
    CO_RETURN_IF_ERROR(writes.add_blind_statement(plan, replica_map));
  }
  store_void_result(response);
  co_return co_await writes.apply_mutations(response.error_context.operation);
}

Task<Result<>> execute_batch_statement(ExecutionServices& services, StatementPointer statement,
                                       const protocol::QueryParameters& parameters,
                                       Response& response) {
  const auto& plan = std::get<BatchPlan>(statement->plan->body);
  WriteSet writes(services, parameters.consistency, parameters.default_timestamp, response.trace);
  CO_RETURN_IF_ERROR(
      writes.bind_values(statement->plan->markers, parameters.values, parameters.value_names));
  CO_RETURN_IF_ERROR(writes.set_defaults(plan.using_plan));
  for (size_t index = 0; index < plan.modifications.size(); ++index) {
    CO_RETURN_IF_ERROR(
        co_await writes.add_statement(plan.modifications[index], *statement->replica_maps[index]));
  }
  store_void_result(response);
  co_return co_await writes.apply_mutations(response.error_context.operation);
}

Task<Result<>> execute_batch_request(ExecutionServices& services,
                                     std::span<const StatementPointer> statements,
                                     const protocol::BatchRequest& request, Response& response) {
  WriteSet writes(services, request.consistency, request.default_timestamp, response.trace);
  for (size_t index = 0; index < statements.size(); ++index) {
    const PreparedStatement& statement = *statements[index];
    const auto* plan = std::get_if<ModificationPlan>(&statement.plan->body);
    if (plan == nullptr) {
      co_return make_invalid_error("a batch may contain only INSERT, UPDATE and DELETE statements");
    }
    CO_RETURN_IF_ERROR(writes.bind_values(statement.plan->markers, request.entries[index].values));
    CO_RETURN_IF_ERROR(co_await writes.add_statement(*plan, *statement.replica_maps[0]));
  }
  store_void_result(response);
  co_return co_await writes.apply_mutations(response.error_context.operation);
}

}  // namespace widecore::cql
