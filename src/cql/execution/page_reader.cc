#include "cql/execution/page_reader.h"

#include <algorithm>

#include "cql/execution/execution_services.h"
#include "cql/execution/row_liveness.h"
#include "replication/coordinator.h"
#include "replication/read/reconciliation.h"
#include "runtime/heap_pressure.h"

namespace widecore::cql {
namespace {

// Each step of a long read then takes about one time slice, here and on the replicas.
constexpr uint32_t kContinuationByteLimit = 64_KiB;
// An unpaged result reserves memory in these units, from its second one on.
constexpr size_t kResultMemoryUnitBytes = 128_KiB;
// More rows of a system table are encoded on the auxiliary thread.
constexpr size_t kMaxInlineSystemRowCount = 100;

// Each result repeats the static cells, and up to kDefaultByteLimit they count against its limit.
uint32_t get_continuation_byte_limit(const ReadResult& previous_result) {
  const Bytes static_cells = parse_partition(previous_result.partition).header.static_cells;
  return kContinuationByteLimit + std::min<size_t>(static_cells.size(), kDefaultByteLimit);
}

UnpagedResultBudget& get_result_budget(const BoundSelect& select) {
  return select.is_scan() && !select.is_system_table() ? select.services.scan_results
                                                       : select.services.lookup_results;
}

}  // namespace

Result<> finish_page(ExecutionServices& services, PageBuilder& page, bool has_more_partitions,
                     Response& response) {
  const uint32_t dead_row_count = response.trace.dead_row_count = page.get_dead_row_count();
  if (dead_row_count != 0) services.dead_rows.increment(dead_row_count);
  return page.finish_page(has_more_partitions);
}

PageReader::PageReader(BoundSelect& select, Response& response)
    : select_(select), response_(response), options_(select.get_request_options()) {}

void PageReader::adopt_page(std::unique_ptr<PageBuilder> page, const ReadCommand& command) {
  page_ = std::move(page);
  command_ = command;
}

Task<Result<>> PageReader::finish_or_restart_page(
    Result<> status, absl::FunctionRef<Task<Result<>>()> read_partitions) {
  while (!status && status.error().code == ErrorCode::conflict) {
    begin_page();
    status = co_await read_partitions();
  }
  co_return status ? finish_page(select_.services, *page_, has_more_partitions_, response_)
                   : status;
}

Task<Result<>> PageReader::resume_previous_page() {
  if (!select_.paging_state) co_return Result<>();
  command_.key.bytes = select_.paging_state->partition_key;
  page_->resume_partition(*select_.paging_state);
  co_return co_await continue_partition(/*byte_limit=*/std::nullopt);
}

Task<Result<>> PageReader::finish_partition() { return continue_partition(kContinuationByteLimit); }

Task<> PageReader::load_system_table() {
  BytesList key_prefix;
  const Restrictions& restrictions = select_.plan.restrictions;
  if (select_.keys.size() == 1 && select_.plan.table->partition_key_count == 1) {
    key_prefix.push_back(select_.keys[0]);
    if (!restrictions.clustering_prefix.empty() && !restrictions.clustering_prefix[0].is_tuple) {
      const auto candidates =
          evaluate_candidates(restrictions.clustering_prefix[0], select_.context);
      if (candidates && candidates->size() == 1) key_prefix.push_back(candidates->front());
    }
  }
  std::vector<SystemRow> rows =
      co_await read_system_table(select_.services, *select_.plan.table, key_prefix);
  system_table_ =
      co_await select_.services.long_jobs.run_job(rows.size() > kMaxInlineSystemRowCount, [&] {
        return std::make_unique<SystemTableReader>(*select_.plan.table, std::exchange(rows, {}));
      });
}

Task<Result<ReadResult>> PageReader::read_partition(const ReadCommand& read_command,
                                                    replication::RequestTrace& trace) {
  if (system_table_) return make_ready_task(system_table_->read_partition(read_command));
  trace.table_id = read_command.key.table_id;
  trace.token = read_command.key.token;
  options_.trace = &trace;
  if (select_.legacy_keys.contains(read_command.key.bytes)) [[unlikely]] {
    return read_with_legacy_key(read_command, options_);
  }
  if (is_view_active()) [[unlikely]]
    return read_from_replicas(read_command, options_);
  return select_.services.coordinator.read(*select_.replica_map, read_command, options_);
}

Task<Result<ReadResult>> PageReader::read_from_replicas(const ReadCommand& read_command,
                                                        replication::RequestOptions read_options) {
  Result<ReadResult> result =
      co_await select_.services.coordinator.read(*select_.replica_map, read_command, read_options);
  if (!result || read_options.view == nullptr || !read_options.view->is_lost) co_return result;
  co_return make_error(ErrorCode::conflict, "the view of the partition is lost");
}

Task<Result<ReadResult>> PageReader::read_with_legacy_key(
    const ReadCommand& read_command, replication::RequestOptions read_options) {
  ReadCommand legacy_command = read_command;
  legacy_command.key = select_.make_command(select_.legacy_keys.at(read_command.key.bytes), {}).key;
  replication::RequestOptions legacy_options = read_options;
  if (is_view_active()) legacy_options.view = &views_->legacy;
  CO_ASSIGN_OR_RETURN(const ReadResult legacy,
                      co_await read_from_replicas(legacy_command, legacy_options));
  CO_ASSIGN_OR_RETURN(const ReadResult current,
                      co_await read_from_replicas(read_command, read_options));
  co_return replication::reconcile_results(read_command, read_command.slice,
                                           std::array{&legacy, &current});
}

Task<Result<ScanResult>> PageReader::scan_partitions(const ScanCommand& scan_command) {
  if (system_table_) return make_ready_task(system_table_->scan_partitions(scan_command));
  response_.trace.table_id = scan_command.table_id;
  response_.trace.is_scan = true;
  options_.trace = nullptr;  // A scan runs on several cores at once.
  return select_.services.coordinator.scan(*select_.replica_map, scan_command, options_);
}

void PageReader::end_page_if_slow() {
  if (get_cached_time() >= select_.page_deadline && !select_.has_strict_deadline)
    page_->end_page_early();
}

// An admission permit rests on an estimate. Unpaged results that grow side by side could exceed any
// limit.
bool PageReader::try_reserve_result_memory() {
  const size_t size = page_->get_output_size();
  if (select_.page_options.page_size != kNoRowLimit || page_->is_page_complete() ||
      large_result_permit_) {
    return true;
  }
  if (size > select_.services.options.page_bytes && is_heap_exhausted()) return false;
  while (result_memory_permits_.size() < size / kResultMemoryUnitBytes) {
    // A buffer's capacity is up to twice its size.
    Semaphore::Permit permit =
        get_result_budget(select_).memory.try_acquire(2 * kResultMemoryUnitBytes);
    if (!permit) return false;
    result_memory_permits_.push_back(std::move(permit));
  }
  return true;
}

Task<Result<>> PageReader::wait_for_memory() {
  UnpagedResultBudget& budget = get_result_budget(select_);
  large_result_permit_ = co_await budget.large_result_mutex.acquire(1, options_.deadline);
  result_memory_permits_.clear();
  if (large_result_permit_) co_return Result<>();
  co_return make_error(ErrorCode::overloaded,
                       "an unpaged result of over {} bytes found no memory before its timeout",
                       page_->get_output_size());
}

Task<Result<>> PageReader::resume_result(const ReadResult& result) {
  while (page_->is_result_suspended()) {
    co_await yield_if_needed();
    CO_RETURN_IF_ERROR(page_->resume_result(result));
  }
  co_return Result<>();
}

// Continuing after residual rows would need a view, and a read for each group. So the read is
// repeated from its start, until the query's own count reaches the limit.
Task<Result<>> PageReader::consume_result(const ReadResult& result) {
  record_read_size(response_, result);
  // try_reserve_result_memory() covers a larger, unpaged result.
  const size_t page_bytes = std::min(page_->get_output_size(), select_.services.options.page_bytes);
  CO_RETURN_IF_ERROR(
      response_.memory.reserve_for_result(std::max(result.partition.size(), page_bytes)));
  if (!is_cut_by_residual_rows(select_.plan.layout, command_.slice, result, command_.now))
      [[likely]] {
    const bool is_insufficient = needs_view(command_, result);
    if (is_insufficient && !should_end_page_with(result)) [[unlikely]] {
      co_return co_await read_through_view(command_, result, /*is_widened=*/false);
    }
    CO_RETURN_IF_ERROR(page_->consume_result(result));
    CO_RETURN_IF_ERROR(co_await resume_result(result));
    if (is_insufficient) page_->end_page_early();
    co_return Result<>();
  }
  ReadCommand widened = command_;
  ReadResult latest;
  const ReadResult* longest = &result;
  while (replication::widen_slice(widened.slice, {&longest, 1})) {
    widened.byte_limit = std::min(command_.byte_limit, get_isolation_byte_limit(widened.slice));
    CO_ASSIGN_OR_RETURN(latest, co_await read_partition(widened, response_.trace));
    longest = &latest;
    const RowCounts counts = count_rows(select_.plan.layout, command_.slice, latest, command_.now);
    if (!latest.has_more || counts.live_count >= command_.slice.row_limit) break;
    // The byte limit came before any residual row, so the first result reaches further.
    if (latest.live_row_count < widened.slice.row_limit && counts.residual_count == 0) {
      longest = &result;
      break;
    }
  }
  const bool is_widened = longest != &result;
  if (is_widened ? needs_view(widened, latest) : can_open_view()) {
    co_return co_await read_through_view(is_widened ? widened : command_, *longest, is_widened);
  }
  CO_RETURN_IF_ERROR(page_->consume_result(*longest, is_widened));
  co_return co_await resume_result(*longest);
}

bool PageReader::can_open_view() const {
  return !is_view_active() && !select_.is_system_table() &&
         select_.services.coordinator.supports_read_views();
}

bool PageReader::needs_view(const ReadCommand& read_command, const ReadResult& result) const {
  return (is_cut_short(read_command.slice, result) ||
          (views_ != nullptr && views_->required_keys.contains(read_command.key.bytes))) &&
         can_open_view();
}

bool PageReader::should_end_page_with(const ReadResult& result) const {
  const Duration quarter_timeout = (options_.deadline - select_.page_deadline) / 2;
  return get_cached_time() >= select_.page_deadline - quarter_timeout &&
         !select_.has_strict_deadline && select_.page_options.page_size != kNoRowLimit &&
         select_.filter.is_empty() && select_.plan.aggregates.empty() &&
         count_rows(select_.plan.layout, command_.slice, result, command_.now).live_count != 0;
}

Task<Result<>> PageReader::read_through_view(ReadCommand first_command,
                                             const ReadResult& earlier_result, bool is_widened) {
  if (views_ == nullptr) views_ = std::make_unique<Views>();
  // The step of a scan cuts small partitions too, which must not displace cached ones.
  first_command.bypass_cache |= select_.is_scan();
  // It repeats a discarded read, and includes the next one so that the view adds no round trip.
  first_command.byte_limit += kContinuationByteLimit;
  const auto read_rows = [&]() -> Task<Result<>> {
    uint32_t byte_limit = 0;
    {
      CO_ASSIGN_OR_RETURN(const ReadResult result,
                          co_await read_partition(first_command, response_.trace));
      record_read_size(response_, result);
      byte_limit = get_continuation_byte_limit(result);
      CO_RETURN_IF_ERROR(page_->consume_result(result, is_widened));
      CO_RETURN_IF_ERROR(co_await resume_result(result));
    }
    end_page_if_slow();
    co_return co_await continue_partition(byte_limit);
  };
  options_.view = &views_->current;
  options_.view->expected_result = &earlier_result;
  Result<> status = co_await read_rows();
  options_.view = nullptr;
  select_.services.coordinator.close_view(first_command.key.token, views_->current);
  if (views_->legacy.is_open()) {
    select_.services.coordinator.close_view(
        compute_token(select_.legacy_keys.at(first_command.key.bytes)), views_->legacy);
  }
  co_return status;
}

Task<Result<>> PageReader::continue_partition(std::optional<uint32_t> byte_limit) {
  ByteBuffer unread_ranges;
  while (page_->needs_partition_rows()) {
    if (byte_limit && can_open_view()) {
      if (views_ == nullptr) views_ = std::make_unique<Views>();
      views_->required_keys.emplace(command_.key.bytes);
      co_return make_error(ErrorCode::conflict, "the partition needs a view");
    }
    unread_ranges.clear();
    intersect_ranges(select_.ranges, get_unread_range(page_->get_slice({}), page_->get_boundary()),
                     unread_ranges);
    command_ = select_.make_command(command_.key.bytes, page_->get_slice(unread_ranges));
    if (byte_limit) command_.byte_limit = *byte_limit;
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await read_partition(command_, response_.trace));
    byte_limit = get_continuation_byte_limit(result);
    CO_RETURN_IF_ERROR(co_await consume_result(result));
    end_page_if_slow();
    if (!try_reserve_result_memory()) [[unlikely]]
      CO_RETURN_IF_ERROR(co_await wait_for_memory());
    co_await yield_if_needed();
  }
  co_return Result<>();
}

Task<Result<>> PageReader::consume_partition(Bytes key, const ReadResult& result) {
  page_->begin_partition(key);
  command_ = select_.make_command(key, page_->get_slice(select_.ranges));
  CO_RETURN_IF_ERROR(co_await consume_result(result));
  if (page_->needs_partition_rows())
    CO_RETURN_IF_ERROR(co_await continue_partition(kContinuationByteLimit));
  if (!try_reserve_result_memory()) [[unlikely]]
    CO_RETURN_IF_ERROR(co_await wait_for_memory());
  co_await yield_if_needed();
  co_return Result<>();
}

}  // namespace widecore::cql
