#include "cql/execution/select_execution.h"

#include <algorithm>

#include "cql/execution/execution_services.h"
#include "cql/execution/row_liveness.h"
#include "cql/value/value_limits.h"
#include "replication/coordinator.h"
#include "replication/read/reconciliation.h"
#include "runtime/heap_pressure.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

// The partitions of an IN relation are read concurrently, and share this limit of result bytes.
constexpr size_t kMaxConcurrentReadBytes = ConcurrentReadLimiter::kMaxRequestBytes;
// Each step of a long read then takes about one time slice, here and on the replicas.
constexpr uint32_t kContinuationByteLimit = 64_KiB;
constexpr uint32_t kScanByteLimit = 128_KiB;
// An unpaged result reserves memory in these units, from its second one on.
constexpr size_t kResultMemoryUnitBytes = 128_KiB;
// The row limits of a scan's next step after one that has counted rows which the query omits.
constexpr uint32_t kMinResidualScanRowLimit = 1024;
// More rows of a system table are encoded on the auxiliary thread.
constexpr size_t kMaxInlineSystemRowCount = 100;

Result<uint32_t> evaluate_limit(const std::optional<Term>& term, EvaluationContext& context,
                                std::string_view name) {
  if (!term) return kNoRowLimit;
  ASSIGN_OR_RETURN(const auto limit, evaluate_integer_option(term, context, name));
  if (limit && *limit <= 0) return make_invalid_error("{} must be strictly positive", name);
  return limit.value_or(kNoRowLimit);
}

// Returns the byte limit with which one read covers `slice` in any partition of up to
// kDefaultByteLimit, which then needs no view. The result can exceed the partition,
// because two markers cut a deleted range around each group and each range of the slice.
uint32_t get_isolation_byte_limit(const Slice& slice) {
  constexpr size_t kMaxMarkerBytesBesidesPosition = 32;
  // Neither marker of a group is larger than a row.
  size_t limit = (slice.group_component_count != 0 ? 3 : 1) * size_t{kDefaultByteLimit};
  for (ByteReader reader(slice.ranges); !reader.is_at_end(); read_range(reader)) {
    limit += 2 * kMaxMarkerBytesBesidesPosition;
  }
  return limit + slice.ranges.size();
}

// Each result repeats the static cells, and up to kDefaultByteLimit they count against its limit.
uint32_t get_continuation_byte_limit(const ReadResult& previous_result) {
  const Bytes static_cells = parse_partition(previous_result.partition).header.static_cells;
  return kContinuationByteLimit + std::min<size_t>(static_cells.size(), kDefaultByteLimit);
}

bool is_cut_short(const Slice& slice, const ReadResult& result) {
  return result.has_more && result.live_row_count < slice.row_limit;
}

// Such a partition counts towards the row limit of a scan, even if the query omits it.
bool is_static_only_partition(const ScannedPartition& partition) {
  return partition.result.live_row_count == 0 &&
         !parse_partition(partition.result.partition).header.static_cells.empty();
}

UnpagedResultBudget& get_result_budget(ExecutionServices& services, bool is_user_table_scan) {
  return is_user_table_scan ? services.scan_results : services.lookup_results;
}

template <typename T>
Task<Result<T>> make_ready_task(T value) {
  co_return value;
}

}  // namespace

SelectExecution::SelectExecution(ExecutionServices& services, StatementPointer statement,
                                 Response& response)
    : services_(services),
      statement_(std::move(statement)),
      plan_(std::get<SelectPlan>(statement_->plan->body)),
      response_(response),
      context_{arena_, get_wall_microseconds(), &services.uuid_generator} {
  replica_map = statement_->replica_maps[0].get();
  options.schema_epoch = statement_->metadata_epoch;
}

Result<> SelectExecution::bind_keys() {
  const Restrictions& restrictions = plan_.restrictions;
  if (!is_scan()) {
    ASSIGN_OR_RETURN(keys_, evaluate_partition_keys(restrictions, context_));
    ASSIGN_OR_RETURN(legacy_keys_, evaluate_legacy_keys(*plan_.table, restrictions, keys_,
                                                        bound_values_, context_));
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
  if (consistency == ConsistencyLevel::any && !is_system_table()) {
    return make_invalid_error("consistency level ANY is only supported for writes");
  }
  Duration timeout = is_scan() ? services_.options.scan_timeout : services_.options.read_timeout;
  RETURN_IF_ERROR(evaluate_timeout(plan_.timeout, context_, timeout));
  const MonotonicTime now = get_cached_time();
  options.consistency = consistency;
  options.deadline = now + timeout;
  options.has_blocking_read_repair = plan_.table->options.has_blocking_read_repair;
  page_deadline_ = now + timeout / 2;
  return {};
}

Result<> SelectExecution::bind_page_options(const protocol::QueryParameters& parameters) {
  page_options_ = {
      .byte_limit = std::min(services_.options.max_unpaged_result_bytes, get_max_computed_bytes()),
      .skips_metadata = parameters.skip_metadata && statement_->can_skip_metadata};
  ASSIGN_OR_RETURN(page_options_.limit, evaluate_limit(plan_.limit, context_, "LIMIT"));
  ASSIGN_OR_RETURN(page_options_.per_partition_limit,
                   evaluate_limit(plan_.per_partition_limit, context_, "PER PARTITION LIMIT"));
  if (parameters.page_size > 0) {
    if (plan_.sort_column_count != 0) {
      return make_invalid_error(
          "Cannot page queries with both ORDER BY and a IN restriction on the partition key; "
          "remove one of them, or disable paging for this query");
    }
    page_options_.page_size = parameters.page_size;
    page_options_.byte_limit = services_.options.page_bytes;
  }
  if (plan_.sort_column_count != 0 && plan_.aggregates.empty()) {
    page_options_.per_partition_limit =
        std::min(page_options_.per_partition_limit, page_options_.limit);
  }
  if (!parameters.paging_state.empty()) {
    ASSIGN_OR_RETURN(paging_state_, decode_paging_state(parameters.paging_state, *plan_.table));
    const Bytes key = paging_state_->partition_key;
    if (is_scan() ? !token_range_.contains(compute_token(key))
                  : std::ranges::count(keys_, key) == 0) {
      return make_paging_state_error();
    }
    if (is_scan() && have_legacy_keys_moved(plan_.table->legacy_key_stage) &&
        are_legacy_keys_read(paging_state_->legacy_key_stage)) {
      return make_invalid_error(
          "an upgrade has moved partitions of this table since the previous page; restart the "
          "scan");
    }
    page_options_.limit = std::min(page_options_.limit, paging_state_->remaining_limit);
  }
  return {};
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
    return std::make_unique<SystemTableReader>(*plan_.table, std::exchange(rows, {}));
  });
}

Result<> SelectExecution::bind_request(const protocol::QueryParameters& parameters) {
  RETURN_IF_ERROR(bound_values_.bind_values(statement_->plan->markers, parameters.values,
                                            parameters.value_names, context_));
  RETURN_IF_ERROR(bind_keys());
  RETURN_IF_ERROR(bind_deadline(parameters.consistency));
  return bind_page_options(parameters);
}

ReadCommand SelectExecution::make_command(Bytes key, const Slice& slice) const {
  return {.key = {plan_.table->table_id, compute_token(key), key},
          .slice = slice,
          .byte_limit = get_isolation_byte_limit(slice),
          .now = get_statement_time(context_),
          .bypass_cache = plan_.bypasses_cache};
}

void SelectExecution::set_trace(const ReadCommand& read_command, replication::RequestTrace& trace) {
  trace.table_id = read_command.key.table_id;
  trace.token = read_command.key.token;
  options.trace = &trace;
}

Task<Result<ReadResult>> SelectExecution::read_partition(const ReadCommand& read_command,
                                                         replication::RequestTrace& trace) {
  if (system_table_) return make_ready_task(system_table_->read_partition(read_command));
  set_trace(read_command, trace);
  if (legacy_keys_.contains(read_command.key.bytes)) [[unlikely]] {
    return read_with_legacy_key(read_command, options);
  }
  if (is_view_active()) [[unlikely]]
    return read_from_replicas(read_command, options);
  return services_.coordinator.read(*replica_map, read_command, options);
}

Task<Result<ReadResult>> SelectExecution::read_from_replicas(
    const ReadCommand& read_command, replication::RequestOptions read_options) {
  Result<ReadResult> result =
      co_await services_.coordinator.read(*replica_map, read_command, read_options);
  if (!result || read_options.view == nullptr || !read_options.view->is_lost) co_return result;
  co_return make_error(ErrorCode::conflict, "the view of the partition is lost");
}

Task<Result<ReadResult>> SelectExecution::read_with_legacy_key(
    const ReadCommand& read_command, replication::RequestOptions read_options) {
  ReadCommand legacy_command = read_command;
  legacy_command.key = make_command(legacy_keys_.at(read_command.key.bytes), {}).key;
  replication::RequestOptions legacy_options = read_options;
  if (is_view_active()) legacy_options.view = &views_->legacy;
  CO_ASSIGN_OR_RETURN(const ReadResult legacy,
                      co_await read_from_replicas(legacy_command, legacy_options));
  CO_ASSIGN_OR_RETURN(const ReadResult current,
                      co_await read_from_replicas(read_command, read_options));
  co_return replication::reconcile_results(read_command, read_command.slice,
                                           std::array{&legacy, &current});
}

Task<Result<ScanResult>> SelectExecution::scan_partitions(const ScanCommand& scan_command) {
  if (system_table_) return make_ready_task(system_table_->scan_partitions(scan_command));
  response_.trace.table_id = scan_command.table_id;
  options.trace = nullptr;  // A scan runs on several cores at once.
  return services_.coordinator.scan(*replica_map, scan_command, options);
}

std::optional<Task<Result<>>> SelectExecution::start_page(RequestListener& listener) {
  listener_ = &listener;
  if (!is_single_partition() || is_system_table() || !legacy_keys_.empty()) [[unlikely]]
    return read_page();
  prepare_single_read();
  set_trace(command, response_.trace);
  std::optional<Task<Result<ReadResult>>> read = services_.coordinator.start_read(*this);
  if (!read) return std::nullopt;
  return await_single_partition(std::move(*read));
}

Task<Result<>> SelectExecution::read_page() {
  if (is_system_table()) co_await load_system_table();
  if (is_single_partition()) {
    prepare_single_read();
    co_return co_await await_single_partition(read_partition(command, response_.trace));
  }
  begin_page();
  co_return co_await finish_or_restart_page(co_await read_all_partitions());
}

void SelectExecution::prepare_single_read() {
  command =
      make_command(keys_[0], PageBuilder::get_first_slice(plan_, filter_, page_options_, ranges_));
}

void SelectExecution::handle_result(ReadResult& result) {
  if (is_cut_short(command.slice, result) ||
      is_cut_by_residual_rows(plan_.layout, command.slice, result, command.now)) [[unlikely]] {
    return continue_read(make_ready_task(std::move(result)));
  }
  begin_single_partition();
  record_read_size(result);
  if (const Result<> status = page_->consume_result(result); !status) [[unlikely]] {
    // Only a request that ends as a task is planned again after stale_metadata.
    return listener_->continue_request(make_failed_task(status.error()));
  }
  if (page_->is_result_suspended()) [[unlikely]] {
    return listener_->continue_request(resume_single_partition(std::move(result)));
  }
  if (page_->needs_partition_rows()) return listener_->continue_request(finish_single_partition());
  listener_->finish_request(finish_page());
}

void SelectExecution::continue_read(Task<Result<ReadResult>> remainder) {
  listener_->continue_request(await_single_partition(std::move(remainder)));
}

Task<Result<>> SelectExecution::await_single_partition(Task<Result<ReadResult>> first_read) {
  {
    const Result<ReadResult> result = co_await first_read;
    if (!result) co_return std::unexpected(result.error());
    begin_single_partition();
    if (Result<> status = co_await consume_result(*result); !status) [[unlikely]] {
      co_return co_await finish_or_restart_page(std::move(status));
    }
  }
  if (page_->needs_partition_rows()) co_return co_await finish_single_partition();
  co_return finish_page();
}

void SelectExecution::begin_single_partition() {
  response_.is_partition_hot = services_.coordinator.is_hot_key(command.key);
  response_.is_replica_behind = services_.coordinator.is_behind();
  begin_page();
  page_->begin_partition(keys_[0]);
}

Task<Result<>> SelectExecution::resume_single_partition(ReadResult result) {
  CO_RETURN_IF_ERROR(co_await resume_result(result));
  co_return co_await finish_single_partition();
}

Task<Result<>> SelectExecution::finish_single_partition() {
  co_return co_await finish_or_restart_page(co_await continue_partition(kContinuationByteLimit));
}

void SelectExecution::begin_page() {
  if (listener_ != nullptr && page_ == nullptr) response_.body = listener_->acquire_body_buffer();
  page_ = std::make_unique<PageBuilder>(plan_, filter_, context_, page_options_,
                                        get_statement_time(context_), response_.body);
}

Result<> SelectExecution::finish_page() {
  const uint32_t dead_row_count = response_.trace.dead_row_count = page_->get_dead_row_count();
  if (dead_row_count != 0) services_.dead_rows.increment(dead_row_count);
  return page_->finish_page(has_more_partitions_);
}

Task<Result<>> SelectExecution::finish_or_restart_page(Result<> status) {
  while (!status && status.error().code == ErrorCode::conflict) {
    begin_page();
    status = co_await read_all_partitions();
  }
  co_return status ? finish_page() : status;
}

void SelectExecution::end_page_if_slow() {
  if (get_cached_time() >= page_deadline_) page_->end_page_early();
}

// An admission permit rests on an estimate. Unpaged results that grow side by side could exceed any
// limit.
bool SelectExecution::try_reserve_result_memory() {
  const size_t size = page_->get_output_size();
  if (page_options_.page_size != kNoRowLimit || page_->is_page_complete() || large_result_permit_) {
    return true;
  }
  if (size > services_.options.page_bytes && is_heap_exhausted()) return false;
  while (result_memory_permits_.size() < size / kResultMemoryUnitBytes) {
    // A buffer's capacity is up to twice its size.
    Semaphore::Permit permit = get_result_budget(services_, is_scan() && !is_system_table())
                                   .memory.try_acquire(2 * kResultMemoryUnitBytes);
    if (!permit) return false;
    result_memory_permits_.push_back(std::move(permit));
  }
  return true;
}

Task<Result<>> SelectExecution::wait_for_memory() {
  UnpagedResultBudget& budget = get_result_budget(services_, is_scan() && !is_system_table());
  large_result_permit_ = co_await budget.large_result_mutex.acquire(1, options.deadline);
  result_memory_permits_.clear();
  if (large_result_permit_) co_return Result<>();
  co_return make_error(ErrorCode::overloaded,
                       "an unpaged result of over {} bytes found no memory before its timeout",
                       page_->get_output_size());
}

void SelectExecution::record_read_size(const ReadResult& result) {
  response_.trace.max_read_bytes =
      std::max(response_.trace.max_read_bytes, result.partition.size());
}

Task<Result<>> SelectExecution::resume_result(const ReadResult& result) {
  while (page_->is_result_suspended()) {
    co_await yield_if_needed();
    CO_RETURN_IF_ERROR(page_->resume_result(result));
  }
  co_return Result<>();
}

// Continuing after residual rows would need a view, and a read for each group. So the read is
// repeated from its start, until the query's own count reaches the limit.
Task<Result<>> SelectExecution::consume_result(const ReadResult& result) {
  record_read_size(result);
  if (!is_cut_by_residual_rows(plan_.layout, command.slice, result, command.now)) [[likely]] {
    const bool is_insufficient = needs_view(command, result);
    if (is_insufficient && !should_end_page_with(result)) [[unlikely]] {
      co_return co_await read_through_view(command, result, /*is_widened=*/false);
    }
    CO_RETURN_IF_ERROR(page_->consume_result(result));
    CO_RETURN_IF_ERROR(co_await resume_result(result));
    if (is_insufficient) page_->end_page_early();
    co_return Result<>();
  }
  ReadCommand widened = command;
  ReadResult latest;
  const ReadResult* longest = &result;
  while (replication::widen_slice(widened.slice, {&longest, 1})) {
    widened.byte_limit = std::min(command.byte_limit, get_isolation_byte_limit(widened.slice));
    CO_ASSIGN_OR_RETURN(latest, co_await read_partition(widened, response_.trace));
    longest = &latest;
    const RowCounts counts = count_rows(plan_.layout, command.slice, latest, command.now);
    if (!latest.has_more || counts.live_count >= command.slice.row_limit) break;
    // The byte limit came before any residual row, so the first result reaches further.
    if (latest.live_row_count < widened.slice.row_limit && counts.residual_count == 0) {
      longest = &result;
      break;
    }
  }
  const bool is_widened = longest != &result;
  if (is_widened ? needs_view(widened, latest) : can_open_view()) {
    co_return co_await read_through_view(is_widened ? widened : command, *longest, is_widened);
  }
  CO_RETURN_IF_ERROR(page_->consume_result(*longest, is_widened));
  co_return co_await resume_result(*longest);
}

bool SelectExecution::can_open_view() const {
  return !is_view_active() && !is_system_table() && services_.coordinator.supports_read_views();
}

bool SelectExecution::needs_view(const ReadCommand& read_command, const ReadResult& result) const {
  return (is_cut_short(read_command.slice, result) ||
          (views_ != nullptr && views_->required_keys.contains(read_command.key.bytes))) &&
         can_open_view();
}

bool SelectExecution::should_end_page_with(const ReadResult& result) const {
  const Duration quarter_timeout = (options.deadline - page_deadline_) / 2;
  return get_cached_time() >= page_deadline_ - quarter_timeout &&
         page_options_.page_size != kNoRowLimit && filter_.is_empty() && plan_.aggregates.empty() &&
         count_rows(plan_.layout, command.slice, result, command.now).live_count != 0;
}

Task<Result<>> SelectExecution::read_through_view(ReadCommand first_command,
                                                  const ReadResult& earlier_result,
                                                  bool is_widened) {
  if (views_ == nullptr) views_ = std::make_unique<Views>();
  // The step of a scan cuts small partitions too, which must not displace cached ones.
  first_command.bypass_cache |= is_scan();
  // It repeats a discarded read, and includes the next one so that the view adds no round trip.
  first_command.byte_limit += kContinuationByteLimit;
  const auto read_rows = [&]() -> Task<Result<>> {
    uint32_t byte_limit = 0;
    {
      CO_ASSIGN_OR_RETURN(const ReadResult result,
                          co_await read_partition(first_command, response_.trace));
      record_read_size(result);
      byte_limit = get_continuation_byte_limit(result);
      CO_RETURN_IF_ERROR(page_->consume_result(result, is_widened));
      CO_RETURN_IF_ERROR(co_await resume_result(result));
    }
    end_page_if_slow();
    co_return co_await continue_partition(byte_limit);
  };
  options.view = &views_->current;
  options.view->expected_result = &earlier_result;
  Result<> status = co_await read_rows();
  options.view = nullptr;
  services_.coordinator.close_view(first_command.key.token, views_->current);
  if (views_->legacy.is_open()) {
    services_.coordinator.close_view(compute_token(legacy_keys_.at(first_command.key.bytes)),
                                     views_->legacy);
  }
  co_return status;
}

Task<Result<>> SelectExecution::continue_partition(std::optional<uint32_t> byte_limit) {
  ByteBuffer unread_ranges;
  while (page_->needs_partition_rows()) {
    if (byte_limit && can_open_view()) {
      if (views_ == nullptr) views_ = std::make_unique<Views>();
      views_->required_keys.emplace(command.key.bytes);
      co_return make_error(ErrorCode::conflict, "the partition needs a view");
    }
    unread_ranges.clear();
    intersect_ranges(ranges_, get_unread_range(page_->get_slice({}), page_->get_boundary()),
                     unread_ranges);
    command = make_command(command.key.bytes, page_->get_slice(unread_ranges));
    if (byte_limit) command.byte_limit = *byte_limit;
    CO_ASSIGN_OR_RETURN(const ReadResult result, co_await read_partition(command, response_.trace));
    byte_limit = get_continuation_byte_limit(result);
    CO_RETURN_IF_ERROR(co_await consume_result(result));
    end_page_if_slow();
    if (!try_reserve_result_memory()) [[unlikely]]
      CO_RETURN_IF_ERROR(co_await wait_for_memory());
    co_await yield_if_needed();
  }
  co_return Result<>();
}

// `result` is the first read of the partition.
Task<Result<>> SelectExecution::consume_partition(Bytes key, const ReadResult& result) {
  page_->begin_partition(key);
  command = make_command(key, page_->get_slice(ranges_));
  CO_RETURN_IF_ERROR(co_await consume_result(result));
  if (page_->needs_partition_rows())
    CO_RETURN_IF_ERROR(co_await continue_partition(kContinuationByteLimit));
  end_page_if_slow();
  if (!try_reserve_result_memory()) [[unlikely]]
    CO_RETURN_IF_ERROR(co_await wait_for_memory());
  co_await yield_if_needed();
  co_return Result<>();
}

Task<std::vector<Result<ReadResult>>> SelectExecution::read_concurrently(
    std::span<const ReadCommand> commands, ConcurrentReadLimiter::Reservation& reservation) {
  std::vector<replication::RequestTrace> traces(commands.size());
  size_t retained_count = commands.size();
  const auto read_one_partition = [&](size_t index) -> Task<Result<ReadResult>> {
    CO_ASSIGN_OR_RETURN(ReadResult result, co_await read_partition(commands[index], traces[index]));
    const size_t size = result.partition.size();
    services_.concurrent_reads.record_result(plan_.table->table_id, size);
    if (index != 0 && index < retained_count &&
        !services_.concurrent_reads.try_retain_result(reservation, size)) {
      retained_count = index;
    }
    co_return index < retained_count ? std::move(result) : ReadResult();
  };
  std::vector<Task<Result<ReadResult>>> reads;
  reads.reserve(commands.size());
  for (size_t index = 0; index < commands.size(); ++index)
    reads.push_back(read_one_partition(index));
  std::vector<Result<ReadResult>> results = co_await when_all(std::move(reads));
  response_.trace.add_concurrent_parts(traces);
  results.resize(retained_count);
  co_return results;
}

Task<Result<>> SelectExecution::read_listed_partitions() {
  std::span<const Bytes> keys = keys_;
  if (paging_state_) keys = {std::ranges::find(keys, paging_state_->partition_key) + 1, keys.end()};
  const uint32_t isolation_limit = get_isolation_byte_limit(page_->get_slice(ranges_));
  const size_t min_read_count = std::max<size_t>(kMaxConcurrentReadBytes / isolation_limit, 1);
  size_t max_read_count = ConcurrentReadLimiter::kMaxReadCount;
  while (!keys.empty() && !page_->is_page_complete()) {
    const size_t demand =
        std::clamp<size_t>(page_->get_row_demand(), min_read_count, max_read_count);
    ConcurrentReadLimiter::Reservation reservation = services_.concurrent_reads.reserve_reads(
        plan_.table->table_id, std::min(keys.size(), demand));
    const size_t read_count = reservation.read_count;
    const uint32_t byte_limit =
        read_count <= min_read_count ? isolation_limit : kMaxConcurrentReadBytes / read_count;
    std::vector<ReadCommand> commands;
    for (const Bytes key : keys.first(read_count)) {
      commands.emplace_back(make_command(key, page_->get_slice(ranges_))).byte_limit = byte_limit;
    }
    std::vector<Result<ReadResult>> results = co_await read_concurrently(commands, reservation);
    for (Result<ReadResult>& result : results) {
      if (page_->is_page_complete()) break;
      if (!result) co_return std::unexpected(std::move(result.error()));
      // A partition within the default limit comes from one read, and needs no view.
      if (byte_limit < isolation_limit && is_cut_short(commands[0].slice, *result)) {
        max_read_count = min_read_count;
        break;
      }
      CO_RETURN_IF_ERROR(co_await consume_partition(keys[0], *result));
      keys = keys.subspan(1);
    }
  }
  has_more_partitions_ = !keys.empty();
  co_return Result<>();
}

bool SelectExecution::has_residual_rows(const ScanCommand& scan_command,
                                        const ScanResult& result) const {
  return plan_.layout.may_have_residual_rows &&
         std::ranges::any_of(result.partitions, [&](const ScannedPartition& partition) {
           const RowCounts counts =
               count_rows(plan_.layout, scan_command.slice, partition.result, scan_command.now);
           return counts.residual_count != 0 || counts.has_residual_static_row;
         });
}

Task<Result<>> SelectExecution::scan_token_range() {
  ScanCommand scan_command{.table_id = plan_.table->table_id,
                           .first_token = token_range_.first,
                           .last_token = token_range_.last,
                           .byte_limit = kScanByteLimit,
                           .now = get_statement_time(context_)};
  if (paging_state_) {
    scan_command.after_key = paging_state_->partition_key;
    scan_command.first_token = compute_token(scan_command.after_key);
  }
  has_more_partitions_ = scan_command.first_token <= scan_command.last_token;
  const bool may_have_legacy_keys = get_legacy_key_stage(*plan_.table) != LegacyKeyStage::absent;
  const auto read_remainder = [this](const ReadCommand& part) {
    return services_.coordinator.read(*replica_map, part, options);
  };
  ScanResult result;  // The next command points into it.
  while (has_more_partitions_ && !page_->is_page_complete()) {
    scan_command.slice = page_->get_slice(ranges_);
    scan_command.row_limit = page_->get_row_demand();
    if (scan_command.slice.row_limit < kMinResidualScanRowLimit &&
        has_residual_rows(scan_command, result)) {
      scan_command.slice.row_limit = kMinResidualScanRowLimit;
      scan_command.row_limit = std::max(scan_command.row_limit, kMinResidualScanRowLimit);
    }
    if (!plan_.returns_static_only_row &&
        std::ranges::any_of(result.partitions, is_static_only_partition)) {
      scan_command.row_limit = std::max(scan_command.row_limit, kMinResidualScanRowLimit);
    }
    CO_ASSIGN_OR_RETURN(result, co_await scan_partitions(scan_command));
    has_more_partitions_ = result.has_more;
    for (ScannedPartition& partition : result.partitions) {
      if (page_->is_page_complete()) {
        has_more_partitions_ = true;
        break;
      }
      // An empty key only marks the token at which the next scan starts.
      bool is_omitted = partition.key.empty();
      if (may_have_legacy_keys && !is_omitted) {
        CO_ASSIGN_OR_RETURN(
            is_omitted,
            co_await check_is_obsolete(*plan_.table, partition, scan_command.now, read_remainder));
      }
      if (!is_omitted) {
        scanned_key_.assign(partition.key);
        const Slice slice = page_->get_slice(ranges_);
        // Continuing a partition that the scan's totals have cut could show a part of a batch.
        if (is_cut_short(slice, partition.result) && !can_open_view()) {
          command = make_command(scanned_key_, slice);
          command.bypass_cache = true;
          CO_ASSIGN_OR_RETURN(partition.result, co_await read_partition(command, response_.trace));
        }
        CO_RETURN_IF_ERROR(co_await consume_partition(scanned_key_, partition.result));
      }
      scan_command.first_token = partition.token;
      scan_command.after_key = partition.key;
    }
    end_page_if_slow();
  }
  co_return Result<>();
}

Task<Result<>> SelectExecution::read_all_partitions() {
  if (paging_state_) {
    command.key.bytes = paging_state_->partition_key;
    page_->resume_partition(*paging_state_);
    CO_RETURN_IF_ERROR(co_await continue_partition(/*byte_limit=*/std::nullopt));
  }
  if (!is_scan()) co_return co_await read_listed_partitions();
  // Drivers wait for system tables when they connect, so those are not background work.
  co_return co_await run_in_class(system_table_ ? get_scheduling_class() : SchedulingClass::scan,
                                  scan_token_range());
}

Task<Result<>> execute_select(ExecutionServices& services, StatementPointer statement,
                              const protocol::QueryParameters& parameters, Response& response) {
  SelectExecution execution(services, std::move(statement), response);
  CO_RETURN_IF_ERROR(execution.bind_request(parameters));
  co_return co_await execution.read_page();
}

}  // namespace widecore::cql
