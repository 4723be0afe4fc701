#include "cql/execution/select_execution.h"

#include <algorithm>

#include "cql/execution/bound_values.h"
#include "cql/execution/page_builder.h"
#include "cql/execution/system_table_reader.h"
#include "cql/value/value_limits.h"
#include "replication/coordinator.h"
#include "runtime/heap_pressure.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

// The partitions of an IN relation are read concurrently, and share this limit of result bytes.
constexpr size_t kMaxConcurrentReadBytes = 8_MiB;
constexpr size_t kMinConcurrentReads = kMaxConcurrentReadBytes / kDefaultByteLimit;
constexpr size_t kMaxConcurrentReads = 256;
// Each step of a long read then takes about one time slice, here and on the replicas.
constexpr uint32_t kContinuationByteLimit = 64_KiB;
constexpr uint32_t kScanByteLimit = 128_KiB;
// More rows of a system table are encoded on the auxiliary thread.
constexpr size_t kMaxInlineSystemRowCount = 100;

Result<uint32_t> evaluate_limit(const std::optional<Term>& term, EvaluationContext& context,
                                std::string_view name) {
  if (!term) return kNoRowLimit;
  ASSIGN_OR_RETURN(const auto limit, evaluate_integer_option(term, context, name));
  if (limit && *limit <= 0) return make_invalid_error("{} must be strictly positive", name);
  return limit.value_or(kNoRowLimit);
}

template <typename T>
Task<Result<T>> make_ready_task(T value) {
  co_return value;
}

// Issues the reads of one page, and passes their results to a PageBuilder.
class SelectExecution {
 public:
  SelectExecution(ExecutionServices& services, const PreparedStatement& statement,
                  replication::RequestTrace& trace)
      : services_(services),
        trace_(trace),
        plan_(std::get<SelectPlan>(statement.plan->body)),
        replica_map_(statement.replica_maps[0].get()),
        can_skip_metadata_(statement.can_skip_metadata),
        context_{arena_, get_wall_microseconds()},
        request_options_{.schema_epoch = statement.metadata_epoch} {}

  Result<> bind_request(std::span<const BindMarker> markers,
                        const protocol::QueryParameters& parameters, ByteBuffer& output);

  // A system table must be loaded before it is read.
  bool is_system_table() const { return replica_map_ == nullptr; }
  Task<> load_system_table();

  // Whether the page starts with the only selected partition.
  bool is_single_partition() const { return keys_.size() == 1 && !paging_state_; }
  Task<Result<ReadResult>> read_single_partition() {
    page_->begin_partition(keys_[0]);
    command_ = make_command(keys_[0], ranges_);
    return read_partition(command_, trace_);
  }
  bool is_partition_hot() const { return services_.coordinator.is_hot_key(command_.key); }
  Task<Result<>> read_all_partitions();
  Task<Result<>> continue_partition();

  PageBuilder& get_page() { return *page_; }
  Result<> finish_page() {
    trace_.dead_row_count = page_->get_dead_row_count();
    if (trace_.dead_row_count != 0) services_.dead_rows.increment(trace_.dead_row_count);
    return page_->finish_page(has_more_partitions_);
  }

 private:
  bool is_scan() const { return plan_.restrictions.partition_key.empty(); }
  Result<> bind_keys();
  Result<> bind_deadline(ConsistencyLevel consistency);
  Result<PageOptions> bind_page_options(const protocol::QueryParameters& parameters);

  ReadCommand make_command(Bytes key, Bytes ranges) const {
    return {.key = {plan_.table->table_id, compute_token(key), key},
            .slice = page_->get_slice(ranges),
            .now = get_statement_time(context_),
            .bypass_cache = plan_.bypasses_cache};
  }
  Task<Result<ReadResult>> read_partition(const ReadCommand& command,
                                          replication::RequestTrace& trace) {
    if (system_table_) return make_ready_task(system_table_->read_partition(command));
    trace.table_id = command.key.table_id;
    trace.token = command.key.token;
    request_options_.trace = &trace;
    return services_.coordinator.read(*replica_map_, command, request_options_);
  }
  Task<Result<ScanResult>> scan_partitions(const ScanCommand& command) {
    if (system_table_) return make_ready_task(system_table_->scan_partitions(command));
    trace_.table_id = command.table_id;
    request_options_.trace = nullptr;  // A scan runs on several cores at once.
    return services_.coordinator.scan(*replica_map_, command, request_options_);
  }
  Task<Result<>> consume_partition(Bytes key, const ReadResult& result);
  Task<Result<>> read_listed_partitions();
  Task<Result<>> scan_token_range();
  // Lets a query that finds few rows return a short page instead of a timeout error.
  bool must_wait_for_memory() const;
  Task<Result<>> wait_for_memory();
  void end_page_if_slow() {
    if (get_cached_time() >= page_deadline_) page_->end_page_early();
  }

  ExecutionServices& services_;
  replication::RequestTrace& trace_;
  const SelectPlan& plan_;
  const ReplicaMap* const replica_map_;
  const bool can_skip_metadata_;
  std::optional<SystemTableReader> system_table_;
  ValueArena arena_;
  EvaluationContext context_;
  BoundValues bound_values_;
  replication::RequestOptions request_options_;
  MonotonicTime page_deadline_;
  Semaphore::Permit large_result_permit_;

  BytesList keys_;
  TokenRange token_range_;
  Bytes ranges_;
  RowFilter filter_;
  std::optional<PagingState> paging_state_;

  std::optional<PageBuilder> page_;
  ReadCommand command_;  // Its key is that of the page's current partition.
  ScanResult scan_result_;
  ByteBuffer
      scanned_key_;  // That of the page's current partition, which may outlast `scan_result_`.
  bool has_more_partitions_ = false;
};

Result<> SelectExecution::bind_keys() {
  const Restrictions& restrictions = plan_.restrictions;
  if (!is_scan()) {
    ASSIGN_OR_RETURN(keys_, evaluate_partition_keys(restrictions, context_));
  }
  if (!restrictions.token_bounds.empty()) {
    ASSIGN_OR_RETURN(token_range_, evaluate_token_range(restrictions, context_));
    const auto is_outside = [&](Bytes key) { return !token_range_.contains(compute_token(key)); };
    keys_.erase(std::remove_if(keys_.begin(), keys_.end(), is_outside), keys_.end());
  }
  ASSIGN_OR_RETURN(ranges_, evaluate_clustering_ranges(restrictions, context_));
  return filter_.bind_values(plan_, context_);
}

Result<> SelectExecution::bind_deadline(ConsistencyLevel consistency) {
  if (consistency == ConsistencyLevel::any && replica_map_ != nullptr) {
    return make_invalid_error("consistency level ANY is only supported for writes");
  }
  Duration timeout = is_scan() ? services_.options.scan_timeout : services_.options.read_timeout;
  RETURN_IF_ERROR(evaluate_timeout(plan_.timeout, context_, timeout));
  const MonotonicTime now = get_cached_time();
  request_options_.consistency = consistency;
  request_options_.deadline = now + timeout;
  request_options_.has_blocking_read_repair = plan_.table->options.has_blocking_read_repair;
  page_deadline_ = now + timeout / 2;
  return {};
}

Result<PageOptions> SelectExecution::bind_page_options(
    const protocol::QueryParameters& parameters) {
  PageOptions options{
      .byte_limit = std::min(services_.options.max_unpaged_result_bytes, get_max_computed_bytes()),
      .skips_metadata = parameters.skip_metadata && can_skip_metadata_};
  ASSIGN_OR_RETURN(options.limit, evaluate_limit(plan_.limit, context_, "LIMIT"));
  ASSIGN_OR_RETURN(options.per_partition_limit,
                   evaluate_limit(plan_.per_partition_limit, context_, "PER PARTITION LIMIT"));
  if (parameters.page_size > 0) {
    if (plan_.sort_column_count != 0) {
      return make_invalid_error(
          "Cannot page queries with both ORDER BY and a IN restriction on the partition key; "
          "remove one of them, or disable paging for this query");
    }
    options.page_size = parameters.page_size;
    options.byte_limit = services_.options.page_bytes;
  }
  if (plan_.sort_column_count != 0 && plan_.aggregates.empty()) {
    options.per_partition_limit = std::min(options.per_partition_limit, options.limit);
  }
  if (!parameters.paging_state.empty()) {
    ASSIGN_OR_RETURN(paging_state_, decode_paging_state(parameters.paging_state, *plan_.table));
    const Bytes key = paging_state_->partition_key;
    if (is_scan() ? !token_range_.contains(compute_token(key))
                  : std::ranges::count(keys_, key) == 0) {
      return make_paging_state_error();
    }
    options.limit = std::min(options.limit, paging_state_->remaining_limit);
  }
  return options;
}

Task<> SelectExecution::load_system_table() {
  BytesList key_prefix;
  const Restrictions& restrictions = plan_.restrictions;
  if (keys_.size() == 1 && plan_.table->partition_key_count == 1) {
    key_prefix.push_back(keys_[0]);
    if (!restrictions.clustering_prefix.empty() && !restrictions.clustering_prefix[0].is_tuple) {
      const auto candidates = evaluate_candidates(restrictions.clustering_prefix[0], context_);
      if (candidates && candidates->size() == 1) key_prefix.push_back(candidates->front());
    }
  }
  std::vector<SystemRow> rows = co_await read_system_table(services_, *plan_.table, key_prefix);
  system_table_ = co_await services_.long_jobs.run_job(rows.size() > kMaxInlineSystemRowCount, [&] {
    return SystemTableReader(*plan_.table, std::exchange(rows, {}));
  });
}

Result<> SelectExecution::bind_request(std::span<const BindMarker> markers,
                                       const protocol::QueryParameters& parameters,
                                       ByteBuffer& output) {
  RETURN_IF_ERROR(
      bound_values_.bind_values(markers, parameters.values, parameters.value_names, context_));
  RETURN_IF_ERROR(bind_keys());
  RETURN_IF_ERROR(bind_deadline(parameters.consistency));
  ASSIGN_OR_RETURN(const PageOptions options, bind_page_options(parameters));
  page_.emplace(plan_, filter_, context_, options, get_statement_time(context_), output);
  return {};
}

// An admission permit covers one page. Unpaged results that grow side by side could exceed any
// limit.
bool SelectExecution::must_wait_for_memory() const {
  return page_->get_output_size() > services_.options.page_bytes && !page_->is_page_complete() &&
         !large_result_permit_ && is_heap_exhausted();
}

Task<Result<>> SelectExecution::wait_for_memory() {
  large_result_permit_ =
      co_await services_.large_result_mutex.acquire(1, request_options_.deadline);
  if (large_result_permit_) co_return Result<>();
  co_return make_error(ErrorCode::overloaded,
                       "an unpaged result of over {} bytes found no memory before its timeout",
                       services_.options.page_bytes);
}

Task<Result<>> SelectExecution::continue_partition() {
  ByteBuffer unread_ranges;
  while (page_->needs_partition_rows()) {
    unread_ranges.clear();
    intersect_ranges(ranges_, get_unread_range(page_->get_slice({}), page_->get_boundary()),
                     unread_ranges);
    command_ = make_command(command_.key.bytes, unread_ranges);
    command_.byte_limit = kContinuationByteLimit;
    CO_ASSIGN_OR_RETURN(const ReadResult result, co_await read_partition(command_, trace_));
    CO_RETURN_IF_ERROR(page_->consume_result(result));
    end_page_if_slow();
    if (must_wait_for_memory()) [[unlikely]]
      CO_RETURN_IF_ERROR(co_await wait_for_memory());
    co_await yield_if_needed();
  }
  co_return Result<>();
}

// `result` is the first read of the partition.
Task<Result<>> SelectExecution::consume_partition(Bytes key, const ReadResult& result) {
  command_.key.bytes = key;
  page_->begin_partition(key);
  CO_RETURN_IF_ERROR(page_->consume_result(result));
  if (page_->needs_partition_rows()) CO_RETURN_IF_ERROR(co_await continue_partition());
  end_page_if_slow();
  if (must_wait_for_memory()) [[unlikely]]
    CO_RETURN_IF_ERROR(co_await wait_for_memory());
  co_await yield_if_needed();
  co_return Result<>();
}

Task<Result<>> SelectExecution::read_listed_partitions() {
  std::span<const Bytes> keys = keys_;
  if (paging_state_) keys = {std::ranges::find(keys, paging_state_->partition_key) + 1, keys.end()};
  size_t max_read_count = kMaxConcurrentReads;
  while (!keys.empty() && !page_->is_page_complete()) {
    const size_t read_count =
        std::min(keys.size(),
                 std::clamp<size_t>(page_->get_row_demand(), kMinConcurrentReads, max_read_count));
    const uint32_t byte_limit = kMaxConcurrentReadBytes / std::max(read_count, kMinConcurrentReads);
    std::vector<ReadCommand> commands;
    for (const Bytes key : keys.first(read_count)) {
      commands.emplace_back(make_command(key, ranges_)).byte_limit = byte_limit;
    }
    std::vector<Task<Result<ReadResult>>> reads;
    reads.reserve(commands.size());
    std::vector<replication::RequestTrace> traces(commands.size());
    for (size_t index = 0; index < commands.size(); ++index) {
      reads.push_back(read_partition(commands[index], traces[index]));
    }
    std::vector<Result<ReadResult>> results = co_await when_all(std::move(reads));
    trace_.add_concurrent_parts(traces);
    for (Result<ReadResult>& result : results) {
      if (page_->is_page_complete()) break;
      if (!result) co_return std::unexpected(std::move(result.error()));
      // A partition within the default limit must come from one read, to show batches as a whole.
      if (byte_limit < kDefaultByteLimit && result->has_more &&
          result->live_row_count < commands[0].slice.row_limit) {
        max_read_count = kMinConcurrentReads;
        break;
      }
      CO_RETURN_IF_ERROR(co_await consume_partition(keys[0], *result));
      keys = keys.subspan(1);
    }
  }
  has_more_partitions_ = !keys.empty();
  co_return Result<>();
}

Task<Result<>> SelectExecution::scan_token_range() {
  ScanCommand command{.table_id = plan_.table->table_id,
                      .first_token = token_range_.first,
                      .last_token = token_range_.last,
                      .byte_limit = kScanByteLimit,
                      .now = get_statement_time(context_)};
  if (paging_state_) {
    command.after_key = paging_state_->partition_key;
    command.first_token = compute_token(command.after_key);
  }
  has_more_partitions_ = command.first_token <= command.last_token;
  while (has_more_partitions_ && !page_->is_page_complete()) {
    command.slice = page_->get_slice(ranges_);
    command.row_limit = page_->get_row_demand();
    CO_ASSIGN_OR_RETURN(scan_result_, co_await scan_partitions(command));
    has_more_partitions_ = scan_result_.has_more;
    for (const ScannedPartition& partition : scan_result_.partitions) {
      if (page_->is_page_complete()) {
        has_more_partitions_ = true;
        break;
      }
      // An empty key only marks the token at which the next scan starts.
      if (!partition.key.empty()) {
        scanned_key_.assign(partition.key);
        CO_RETURN_IF_ERROR(co_await consume_partition(scanned_key_, partition.result));
      }
      command.first_token = partition.token;
      command.after_key = partition.key;
    }
    end_page_if_slow();
  }
  co_return Result<>();
}

Task<Result<>> SelectExecution::read_all_partitions() {
  if (paging_state_) {
    command_.key.bytes = paging_state_->partition_key;
    page_->resume_partition(*paging_state_);
    CO_RETURN_IF_ERROR(co_await continue_partition());
  }
  if (!is_scan()) co_return co_await read_listed_partitions();
  // Drivers wait for system tables when they connect, so those are not background work.
  co_return co_await run_in_class(system_table_ ? get_scheduling_class() : SchedulingClass::scan,
                                  scan_token_range());
}

}  // namespace

Task<Result<>> execute_select(ExecutionServices& services, StatementPointer statement,
                              const protocol::QueryParameters& parameters, Response& response) {
  SelectExecution execution(services, *statement, response.trace);
  CO_RETURN_IF_ERROR(execution.bind_request(statement->plan->markers, parameters, response.body));
  if (execution.is_system_table()) [[unlikely]]
    co_await execution.load_system_table();
  if (execution.is_single_partition()) [[likely]] {
    const Result<ReadResult> result = co_await execution.read_single_partition();
    if (!result) co_return std::unexpected(result.error());
    response.is_partition_hot = execution.is_partition_hot();
    response.is_replica_behind = services.coordinator.is_behind();
    CO_RETURN_IF_ERROR(execution.get_page().consume_result(*result));
    if (execution.get_page().needs_partition_rows()) {
      CO_RETURN_IF_ERROR(co_await execution.continue_partition());
    }
  } else {
    CO_RETURN_IF_ERROR(co_await execution.read_all_partitions());
  }
  co_return execution.finish_page();
}

}  // namespace widecore::cql
