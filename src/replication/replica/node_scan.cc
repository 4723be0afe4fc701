#include "replication/replica/node_scan.h"

#include <algorithm>

#include "replication/replica/scan_merge.h"
#include "runtime/cross_core.h"
#include "storage/store.h"
#include "storage/table_statistics.h"

namespace widecore::replication {
namespace {

using storage::TokenSpan;

// What exceeds a limit is discarded, so steps aim below the byte limit, and half of it ends the
// page. They aim above the row limit, because the caller needs all of those rows.
constexpr double kByteLimitTarget = 0.8;
constexpr double kRowLimitTarget = 1.1;
// A smaller first step would read as many blocks.
constexpr double kMinStepBytes = 8_KiB;
// A step is at most this many times as wide as the earlier ones together.
constexpr double kMaxStepGrowth = 8;

uint64_t get_distance(Token first, Token last) {
  return static_cast<uint64_t>(last) - static_cast<uint64_t>(first);
}

double count_tokens(Token first, Token last) {
  return static_cast<double>(get_distance(first, last)) + 1;
}

// Returns the end of the span of about `width` tokens from `first`, but at most `last`.
Token find_step_end(Token first, Token last, double width) {
  if (first >= last || width >= static_cast<double>(get_distance(first, last))) return last;
  return static_cast<Token>(static_cast<uint64_t>(first) + static_cast<uint64_t>(width));
}

// Extends `span` to whole stripes, of which each core owns an equal part.
TokenSpan align_to_stripes(TokenSpan span, uint32_t ignore_msb) {
  if (ignore_msb == 0) return {};
  const auto offset_mask = static_cast<Token>(UINT64_MAX >> ignore_msb);
  return {span.first & ~offset_mask, span.last | offset_mask};
}

// Returns how many consecutive cores, from that of `span.first` and with wrapping, own `span`.
uint32_t count_owning_cores(TokenSpan span, uint32_t ignore_msb) {
  const uint32_t core_count = get_core_count();
  if (span.is_empty() || get_distance(span.first, span.last) > UINT64_MAX >> ignore_msb) {
    return core_count;
  }
  const bool is_wrapped =
      get_stripe_offset(span.last, ignore_msb) < get_stripe_offset(span.first, ignore_msb);
  const uint32_t end_core =
      get_owning_core(span.last, core_count, ignore_msb) + 1 + (is_wrapped ? core_count : 0);
  return std::min(end_core - get_owning_core(span.first, core_count, ignore_msb), core_count);
}

// Returns the number of tokens whose stored data is expected to fill a page.
double estimate_page_width(storage::Store& store, const ScanCommand& command) {
  const TokenSpan sample =
      align_to_stripes({command.first_token, command.last_token}, store.get_ignore_msb());
  const storage::StoredVolume volume = estimate_volume(store, command.table_id, sample);
  const double page_bytes =
      volume.uncompressed_bytes + volume.partition_count * sizeof(ScannedPartition);
  if (page_bytes == 0) return count_tokens(kMinToken, kMaxToken);
  double target_bytes = kByteLimitTarget * command.byte_limit;
  if (volume.row_count != 0) {
    target_bytes =
        std::min(target_bytes, kRowLimitTarget * command.row_limit * page_bytes / volume.row_count);
  }
  return count_tokens(sample.first, sample.last) * std::max(target_bytes, kMinStepBytes) /
         (page_bytes * get_core_count());
}

// Returns how much wider than its steps so far the span that fills `page` is expected to be.
double estimate_growth(const ScanCommand& command, const ScanPage& page) {
  const double byte_count = command.byte_limit - page.get_remaining_bytes();
  const double row_count = command.row_limit - page.get_remaining_row_count();
  double growth = kMaxStepGrowth;
  if (byte_count != 0) {
    growth = std::min(growth, kByteLimitTarget * command.byte_limit / byte_count - 1);
  }
  if (row_count != 0)
    growth = std::min(growth, kRowLimitTarget * command.row_limit / row_count - 1);
  return growth;
}

// Bounds a step that has far more data than expected, such as one in memtables. A core that stops
// early only shortens the page.
uint32_t get_core_limit(uint32_t limit, uint32_t min_limit, uint32_t core_count) {
  return static_cast<uint32_t>(
      std::min<uint64_t>(limit, uint64_t{limit} * 2 / core_count + min_limit));
}

Task<Result<std::vector<ScanResult>>> scan_owning_cores(ScanCommand step, uint32_t ignore_msb,
                                                        const CoreScan& scan_core) {
  const CoreId first_core = get_owning_core(step.first_token, get_core_count(), ignore_msb);
  const uint32_t core_count = count_owning_cores({step.first_token, step.last_token}, ignore_msb);
  step.row_limit = get_core_limit(step.row_limit, 16, core_count);
  step.byte_limit = get_core_limit(step.byte_limit, 16_KiB, core_count);
  std::vector<Task<Result<ScanResult>>> calls;
  calls.reserve(core_count);
  for (uint32_t index = 0; index < core_count; ++index) {
    calls.push_back(
        run_on_core((first_core + index) % get_core_count(), [&] { return scan_core(step); }));
  }
  std::vector<Result<ScanResult>> outcomes = co_await when_all(std::move(calls));
  std::vector<ScanResult> results;
  for (Result<ScanResult>& outcome : outcomes) {
    CO_ASSIGN_OR_RETURN(results.emplace_back(), std::move(outcome));
  }
  co_return results;
}

}  // namespace

Task<Result<ScanResult>> scan_node(storage::Store& store, const ScanCommand& command,
                                   const CoreScan& scan_core) {
  ScanPage page(command);
  ScanCommand step = command;
  for (double width = estimate_page_width(store, command);;) {
    step.last_token = find_step_end(step.first_token, command.last_token, width);
    step.row_limit = page.get_remaining_row_count();
    step.byte_limit = page.get_remaining_bytes();
    CO_ASSIGN_OR_RETURN(std::vector<ScanResult> results,
                        co_await scan_owning_cores(step, store.get_ignore_msb(), scan_core));
    ScanMerger merger(std::move(results));
    for (ScanMerger::Versions versions; !page.is_full() && merger.read_next(versions);) {
      page.append_partition(std::move(*versions.front()));
      co_await yield_if_needed();
    }
    if (page.is_full() || merger.has_more() || step.last_token == command.last_token) {
      co_return page.finish(merger.has_more());
    }
    if (!page.is_empty() && page.get_remaining_bytes() <= command.byte_limit / 2) {
      co_return page.finish(/*has_more=*/true);
    }
    width = count_tokens(command.first_token, step.last_token) * estimate_growth(command, page);
    step.first_token = step.last_token + 1;
    step.after_key = {};
  }
}

}  // namespace widecore::replication
