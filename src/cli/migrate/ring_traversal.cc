#include "cli/migrate/ring_traversal.h"

#include <algorithm>
#include <filesystem>

#include "runtime/record_file.h"

namespace widecore::migrate {
namespace {

constexpr RecordFormat kCheckpointFormat{"WCMIGRAT", 2};
constexpr size_t kRangeCount = 256;
constexpr uint64_t kRangeWidth = UINT64_MAX / kRangeCount + 1;
constexpr Duration kCheckpointInterval = 1s;
// A checkpoint with more deferred rows is saved less often.
constexpr size_t kMaxSavedRowsPerInterval = 20'000;
// The delay doubles with each failure that follows no progress.
constexpr Duration kFirstRetryDelay = 250ms;
constexpr int kMaxRetryCount = 8;
// A value with a shorter TTL may expire in the target first.
constexpr int32_t kMinSampleTtlSeconds = 60;

// Range I is (get_range_bound(I), get_range_bound(I + 1)].
Token get_range_bound(size_t index) {
  if (index == kRangeCount) return kMaxToken;
  return static_cast<Token>(static_cast<uint64_t>(kMinToken) + index * kRangeWidth);
}

size_t get_range_index(const ScanCursor& cursor) {
  return (static_cast<uint64_t>(cursor.last_token - 1) - static_cast<uint64_t>(kMinToken)) /
         kRangeWidth;
}

// Repeats `read` after transient errors.
template <typename T>
Task<Result<T>> read_with_retries(const ScanCursor& cursor, std::function<Task<Result<T>>()> read) {
  for (int retry_count = 0;; ++retry_count) {
    Result<T> result = co_await read();
    if (result || !is_transient(result.error().code) || retry_count == kMaxRetryCount) {
      co_return result;
    }
    fmt::print(stderr, "Retrying after token {}: {}\n", cursor.after_token, result.error().message);
    co_await sleep_for(kFirstRetryDelay * (1 << retry_count));
  }
}

}  // namespace

bool is_transient(ErrorCode code) {
  using enum ErrorCode;
  return code == timeout || code == connection_failed || code == unavailable ||
         code == overloaded || code == rate_limited || code == not_ready || code == replica_failure;
}

Task<Result<bool>> RingTraversal::load_checkpoint() {
  const std::string& path = options_.checkpoint_path;
  Result<Checkpoint> saved = co_await load_record_file<Checkpoint>(kCheckpointFormat, path);
  checkpoint_.sent_writes.resize(kRangeCount);
  std::vector<Token> last_tokens;
  for (size_t index = 0; index < kRangeCount; ++index) {
    checkpoint_.completed_tokens.push_back(get_range_bound(index));
    last_tokens.push_back(get_range_bound(index + 1));
  }
  if (!saved && saved.error().code == ErrorCode::not_found) co_return false;
  if (!saved || saved->identity != checkpoint_.identity ||
      saved->completed_tokens.size() != kRangeCount || saved->sent_writes.size() != kRangeCount) {
    co_return make_error(
        ErrorCode::invalid_argument,
        "cannot resume: {}; delete the file to start again, or choose another "
        "--checkpoint",
        saved ? path + " belongs to another command, or to other tables, snapshots or flags"
              : saved.error().message);
  }
  // A crash has left the file of a finished run. Resuming would succeed without reading a row.
  if (saved->completed_tokens == last_tokens) co_return false;
  for (size_t index = 0; index < kRangeCount; ++index) {
    const ScanCursor cursor{.after_token = get_range_bound(index),
                            .last_token = saved->completed_tokens[index]};
    if (cursor.is_at_end()) continue;
    const auto check_row = [&] { return check_oldest_row_is_in_target(cursor); };
    CO_ASSIGN_OR_RETURN(const bool is_in_target,
                        co_await read_with_retries<bool>(cursor, check_row));
    if (is_in_target) continue;
    fmt::print(stderr, "Starting again: the target lacks a row that {} lists as done\n", path);
    co_return false;
  }
  checkpoint_ = std::move(*saved);
  fmt::print(stderr, "Resuming at {:.1f}% from {}\n", compute_completed_percent(), path);
  co_return true;
}

Task<Result<>> RingTraversal::save_checkpoint() {
  const Semaphore::Permit permit = co_await checkpoint_mutex_.acquire();
  co_return co_await save_record_file(
      kCheckpointFormat, std::filesystem::absolute(options_.checkpoint_path), checkpoint_);
}

RingTraversal::SentWrites RingTraversal::get_sent_writes(const ScanCursor& cursor) const {
  return checkpoint_.sent_writes[get_range_index(cursor)];
}

Task<Result<>> RingTraversal::save_sent_writes(const ScanCursor& cursor, SentWrites writes) {
  checkpoint_.sent_writes[get_range_index(cursor)] = writes;
  return save_checkpoint();
}

// A TRUNCATE keeps the id of a table. The oldest row of a page is the least likely to have had a
// dual write since.
Task<Result<bool>> RingTraversal::check_oldest_row_is_in_target(ScanCursor cursor) {
  CO_ASSIGN_OR_RETURN(std::vector<Row> rows, co_await source_.read_page(cursor));
  std::erase_if(rows, [](const Row& row) {
    if (row.null_key_index) return true;
    return !row.values.empty() && std::ranges::all_of(row.values, [](const TimedValue& value) {
      return value.ttl != 0 && value.ttl < kMinSampleTtlSeconds;
    });
  });
  if (rows.empty()) co_return true;
  const Row& oldest = *std::ranges::min_element(rows, {}, [](const Row& row) -> int64_t {
    if (row.values.empty()) return INT64_MAX;  // CQL does not show the timestamp of a row marker.
    return std::ranges::max_element(row.values, {}, &TimedValue::timestamp)->timestamp;
  });
  Result<std::optional<Row>> lookup = co_await target_.read_row(oldest.key);
  // The target refuses the key of a skipped row.
  if (!lookup && lookup.error().code == ErrorCode::invalid_argument) co_return true;
  CO_ASSIGN_OR_RETURN(const std::optional<Row> copy, std::move(lookup));
  if (copy) co_return true;
  // It may just have been deleted in both.
  CO_ASSIGN_OR_RETURN(const std::optional<Row> original, co_await source_.read_row(oldest.key));
  co_return !original;
}

double RingTraversal::compute_completed_percent() const {
  double width = 0;
  for (size_t index = 0; index < kRangeCount; ++index) {
    width += static_cast<double>(checkpoint_.completed_tokens[index] - get_range_bound(index));
  }
  return 100 * width / static_cast<double>(kRangeWidth) / kRangeCount;
}

Task<Result<>> RingTraversal::record_rows(size_t row_count) {
  row_count_ += row_count;
  return wait_for_rate_limit(row_count);
}

Task<Result<>> RingTraversal::scan_rows(PageFunction read_page, ScanCursor cursor,
                                        RowFunction visit_row, bool is_rate_limited) {
  const auto read_next_page = [&] { return read_page(cursor); };
  while (!cursor.is_at_end()) {
    CO_ASSIGN_OR_RETURN(std::vector<Row> rows,
                        co_await read_with_retries<std::vector<Row>>(cursor, read_next_page));
    for (Row& row : rows) visit_row(row);
    CO_RETURN_IF_ERROR(co_await wait_for_rate_limit(is_rate_limited ? rows.size() : 0));
  }
  co_return {};
}

Task<Result<>> RingTraversal::scan_ring(PageFunction read_page, RowFunction visit_row,
                                        bool is_rate_limited) {
  size_t started_count = 0;
  size_t completed_count = 0;
  const auto scan_ranges = [&]() -> Task<> {
    for (; status_ && started_count < kRangeCount; ++completed_count) {
      const size_t index = started_count++;
      Result<> result =
          co_await scan_rows(read_page, {get_range_bound(index), get_range_bound(index + 1)},
                             visit_row, is_rate_limited);
      if (status_) status_ = std::move(result);
    }
  };
  WaitGroup workers;
  for (uint32_t index = 0; index < options_.scan_count; ++index) workers.spawn(scan_ranges());
  while (!co_await workers.wait_until(get_monotonic_time() + kCheckpointInterval)) {
    fmt::print(stderr, "Checking the rows: {}% of the ring\n", 100 * completed_count / kRangeCount);
  }
  co_return status_;
}

Task<Result<>> RingTraversal::wait_for_rate_limit(size_t row_count) {
  if (options_.max_rows_per_second != 0 && status_) {
    const MonotonicTime now = get_monotonic_time();
    next_page_time_ = std::max(next_page_time_, now) +
                      Duration(1s) * static_cast<int64_t>(row_count) / options_.max_rows_per_second;
    co_await sleep_for(next_page_time_ - now);
  }
  co_return status_;
}

Task<> RingTraversal::run_worker(const RangeFunction& process_range) {
  while (status_ && next_range_index_ < kRangeCount) {
    Token& completed_token = checkpoint_.completed_tokens[next_range_index_];
    const Token last_token = get_range_bound(++next_range_index_);
    for (int retry_count = 0; status_ && completed_token != last_token; ++retry_count) {
      const Token initial_token = completed_token;
      Result<> result = co_await process_range(
          {.after_token = completed_token, .last_token = last_token}, completed_token);
      if (result || !status_) break;
      if (completed_token != initial_token) retry_count = 0;
      if (!is_transient(result.error().code) || retry_count == kMaxRetryCount) {
        status_ = std::move(result);
        break;
      }
      fmt::print(stderr, "Retrying after token {}: {}\n", completed_token, result.error().message);
      co_await sleep_for(kFirstRetryDelay * (1 << retry_count));
    }
  }
}

Task<Result<>> RingTraversal::process_ranges(RangeFunction process_range,
                                             CheckFunction check_source) {
  CO_ASSIGN_OR_RETURN(const bool is_resumed, co_await load_checkpoint());
  if (check_source && !is_resumed) CO_RETURN_IF_ERROR(co_await check_source());
  const std::string path = std::filesystem::absolute(options_.checkpoint_path);
  if (Result<> saved = co_await save_checkpoint(); !saved) {
    co_return make_error(saved.error().code, "{}; pass --checkpoint with a writable path",
                         saved.error().message);
  }
  const MonotonicTime start_time = get_monotonic_time();
  const double initial_percent = compute_completed_percent();
  WaitGroup workers;
  for (uint32_t index = 0; index < options_.scan_count; ++index) {
    workers.spawn(run_worker(process_range));
  }
  for (bool has_ended = false; !has_ended;) {
    const auto interval_count =
        static_cast<int64_t>(1 + checkpoint_.deferred_rows.size() / kMaxSavedRowsPerInterval);
    has_ended =
        co_await workers.wait_until(get_monotonic_time() + interval_count * kCheckpointInterval);
    const double percent = compute_completed_percent();
    const Result<> saved = co_await save_checkpoint();
    if (status_) status_ = saved;
    if (has_ended) break;
    const double seconds = to_seconds(get_monotonic_time() - start_time);
    fmt::print(stderr, "{:.1f}% of the ring, {} rows, {:.0f} rows/s{}\n", percent, row_count_,
               static_cast<double>(row_count_) / seconds,
               percent > initial_percent
                   ? fmt::format(", {:.0f} s left",
                                 seconds * (100 - percent) / (percent - initial_percent))
                   : "");
  }
  if (status_) {
    CO_RETURN_IF_ERROR(co_await remove_file(path));
    co_return co_await sync_directory(get_parent_directory(path));
  }
  co_return make_error(status_.error().code, "{}. The command resumes from {}",
                       status_.error().message, path);
}

}  // namespace widecore::migrate
