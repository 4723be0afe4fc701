#include "storage/lsm/compaction_policy.h"

#include <algorithm>
#include <cmath>

namespace widecore::storage {
namespace {

// The rolling compaction starts at the lower fill ratio, at 1/32 of the maximum rate, which it
// reaches at the upper one. Its rate settles where it removes as much as flushes add.
constexpr double kStartFillRatio = 0.5;
constexpr double kMaxRateFillRatio = 0.9;
constexpr double kRateDoublingCount = 5;
// At the maximum rate, compaction delays lookups and the commit log's syncs.
constexpr double kLowPriorityRateFraction = 0.25;
// Limits write amplification when the resident budget is tiny compared with the data.
constexpr uint64_t kMaxDataToUpperRatio = 256;
// While writes dominate, this fraction of the data may be outside the base runs.
constexpr double kMaxDeferredUpperFraction = 0.9;

// With few files, their indexes and inodes stay in the CPU cache, and a commit is small.
constexpr uint64_t kFileCount = 96;
constexpr uint64_t kMaxFileSize = 256_MiB;

constexpr size_t kMinTierRunCount = 8;
constexpr uint64_t kMaxTierSizeRatio = 4;
constexpr double kMinDeferredTierFraction = 0.2;  // Of the table's size.
constexpr uint64_t kMinTierRunSize = 256_KiB;     // All smaller runs count as this size.

// A step ends when its output file is full, so it never passes more files of its target run.
constexpr size_t kMaxStepFileCount = 64;

// A file or table is rewritten once this fraction of it is purgeable.
constexpr double kSubstantialGarbageRatio = 0.1;

size_t get_urgent_run_count(const LsmOptions& options) { return options.max_run_count * 2 / 3; }

bool is_rolling_active(const CompactionBacklog& backlog, const LsmOptions& options) {
  return options.compaction_strategy == CompactionStrategy::rolling &&
         backlog.fill_ratio >= kStartFillRatio;
}

double get_garbage_ratio(const RunFile& file) {
  return static_cast<double>(file.sstable->get_garbage().bytes) /
         file.sstable->get_index().data_size;
}

bool has_garbage(const RunFile& file, GarbageRule rule) {
  if (rule == GarbageRule::none) return false;
  const double ratio = get_garbage_ratio(file);
  return rule == GarbageRule::any ? ratio > 0 : ratio >= kSubstantialGarbageRatio;
}

}  // namespace

CompactionBacklog measure_backlog(const TableMap& tables, const ReadShares& read_shares,
                                  uint64_t resident_bytes, bool do_writes_dominate,
                                  const LsmOptions& options) {
  CompactionBacklog backlog;
  for (const auto& [table_id, version] : tables) {
    backlog.total_bytes += version->get_size();
    if (!read_shares.is_rarely_read(table_id)) backlog.upper_bytes += version->get_upper_size();
    backlog.max_run_count = std::max(backlog.max_run_count, version->runs.size());
  }
  backlog.fill_ratio = backlog.resident_ratio =
      static_cast<double>(std::max(backlog.upper_bytes, resident_bytes)) /
      std::max(options.resident_budget_bytes, backlog.total_bytes / kMaxDataToUpperRatio + 1);
  if (do_writes_dominate) {
    backlog.fill_ratio =
        std::min(backlog.fill_ratio,
                 backlog.upper_bytes / (kMaxDeferredUpperFraction * backlog.total_bytes + 1));
  }
  return backlog;
}

double get_lag_ratio(const CompactionBacklog& backlog, const LsmOptions& options) {
  const double run_ratio =
      static_cast<double>(backlog.max_run_count) / get_urgent_run_count(options);
  return options.compaction_strategy == CompactionStrategy::rolling
             ? std::max(backlog.fill_ratio, run_ratio)
             : run_ratio;
}

// The size grows steadily. If it doubled, the next pass would delete half of the files and allocate
// their space again.
uint64_t get_target_file_size(const CompactionBacklog& backlog, const LsmOptions& options) {
  return std::max(options.min_file_size,
                  std::min(align_down(backlog.total_bytes / kFileCount, 64_KiB), kMaxFileSize));
}

uint32_t get_compaction_shares(const CompactionBacklog& backlog, bool has_reads,
                               const LsmOptions& options) {
  // The run count raises the shares between half of the limit and the limit.
  const double run_pressure = 2.0 * backlog.max_run_count / options.max_run_count - 1;
  // Beyond the budget every lookup pays extra disk reads, which soon cost more than compaction.
  const double fill_ratio = has_reads ? backlog.fill_ratio : std::min(backlog.fill_ratio, 1.0);
  const double fill_pressure =
      is_rolling_active(backlog, options) ? fill_ratio - kStartFillRatio : 0;
  return static_cast<uint32_t>(
      std::clamp(std::max(run_pressure * 1000, fill_pressure * 800), 50.0, 1000.0));
}

double get_rolling_rate(const CompactionBacklog& backlog, const LsmOptions& options) {
  const double headroom = std::clamp(
      (kMaxRateFillRatio - backlog.fill_ratio) / (kMaxRateFillRatio - kStartFillRatio), 0.0, 1.0);
  return options.max_compaction_bytes_per_second / std::exp2(headroom * kRateDoublingCount);
}

double get_low_priority_rate(const CompactionBacklog& backlog, const LsmOptions& options) {
  const double run_pressure = 2.0 * backlog.max_run_count / get_urgent_run_count(options) - 1;
  return std::max(
      std::max(kLowPriorityRateFraction, run_pressure) * options.max_compaction_bytes_per_second,
      get_rolling_rate(backlog, options));
}

std::optional<TableId> select_rolling_table(const TableMap& tables,
                                            const CompactionBacklog& backlog,
                                            const LsmOptions& options) {
  if (!is_rolling_active(backlog, options)) return std::nullopt;
  // The best table frees the most upper bytes for each byte that is written.
  std::optional<TableId> best_table;
  double best_ratio = 0;
  for (const auto& [table_id, version] : tables) {
    const double ratio = version->get_upper_size() / (version->get_size() + 1.0);
    if (ratio <= best_ratio) continue;
    best_ratio = ratio;
    best_table = table_id;
  }
  return best_table;
}

bool is_run_count_urgent(size_t run_count, const LsmOptions& options) {
  return run_count >= get_urgent_run_count(options);
}

bool should_defer_tier(const RunList& runs, const TableVersion& version,
                       const CompactionBacklog& backlog, const LsmOptions& options) {
  uint64_t size = 0;
  for (const auto& run : runs) size += run->size_bytes;
  return is_rolling_active(backlog, options) &&
         !is_run_count_urgent(version.runs.size(), options) && runs.size() > 1 &&
         size > options.resident_budget_bytes &&
         size >= kMinDeferredTierFraction * version.get_size();
}

std::optional<TableId> select_garbage_table(const TableMap& tables) {
  for (const auto& [table_id, version] : tables) {
    double garbage_bytes = 0;
    for (const auto& run : version->runs) {
      for (const RunFile& file : run->files)
        garbage_bytes += get_garbage_ratio(file) * file.size_bytes;
    }
    if (garbage_bytes > kSubstantialGarbageRatio * version->get_size()) return table_id;
  }
  return std::nullopt;
}

std::set<RunId> select_tier_runs(const RunList& runs, const LsmOptions& options) {
  const auto collect_ids = [&](size_t first, size_t end) {
    std::set<RunId> ids;
    for (size_t index = first; index < end; ++index) ids.insert(runs[index]->id);
    return ids;
  };
  for (size_t end = runs.size(); end >= kMinTierRunCount; --end) {
    const uint64_t max_size =
        std::max(runs[end - 1]->size_bytes, kMinTierRunSize) * kMaxTierSizeRatio;
    size_t first = end - 1;
    while (first > 0 && runs[first - 1]->size_bytes <= max_size) --first;
    if (end - first >= kMinTierRunCount) return collect_ids(first, end);
  }
  // No tier is full, yet the runs approach the limit at which flushes wait.
  if (runs.size() >= std::max(kMinTierRunCount, options.max_run_count / 2)) {
    return collect_ids(runs.size() - kMinTierRunCount, runs.size());
  }
  return {};
}

std::optional<TokenSpan> select_step_span(const RunList& runs, Token cursor,
                                          uint64_t target_file_size, GarbageRule garbage_rule) {
  if (runs.empty()) return std::nullopt;
  const auto find_upper_token = [&](Token token) {
    std::optional<Token> lowest;
    for (const auto& run : std::span(runs).subspan(1)) {
      const auto next = run->find_next_token(token);
      if (next && (!lowest || *next < *lowest)) lowest = next;
    }
    return lowest;
  };
  const Run& target = *runs.front();
  std::optional<Token> first = find_upper_token(cursor);
  // The previous step may have consumed only a part of a file, whose space is not free until then.
  if (const auto files = target.get_files_from(cursor); !files.empty() && files[0].is_partial()) {
    first = std::min(first.value_or(kMaxToken), files[0].span.first);
  }
  for (const RunFile& file : target.get_files_from(cursor)) {
    if (first && file.span.first >= *first) break;
    if (has_garbage(file, garbage_rule)) first = file.span.first;
  }
  if (!first) return std::nullopt;

  TokenSpan span{.first = *first};
  const auto files = target.get_files_from(span.first);
  uint64_t target_bytes = 0;
  for (const RunFile& file : files.first(std::min(files.size(), kMaxStepFileCount))) {
    if (file.span.first <= span.first) {
      span.first = file.span.first;
    } else if (!file.is_partial() && !has_garbage(file, garbage_rule) &&
               file.size_bytes >= target_file_size / 2 &&
               find_upper_token(file.span.first).value_or(kMaxToken) > file.span.last) {
      span.last = file.span.first - 1;
      break;
    }
    target_bytes += file.size_bytes;
    if (target_bytes > 2 * target_file_size) break;
  }
  return span;
}

}  // namespace widecore::storage
