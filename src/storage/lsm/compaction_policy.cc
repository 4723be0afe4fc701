#include "storage/lsm/compaction_policy.h"

#include <algorithm>
#include <cmath>

#include "runtime/clock.h"
#include "runtime/scheduler.h"
#include "storage/lsm/resident_set.h"

namespace widecore::storage {
namespace {

// The rolling merge of the read parts starts at this fraction of the resident budget, less their
// share of the next flush. The rest is for the output of a tier merge.
constexpr double kMaxStartResidentRatio = 0.89;
constexpr double kFlushToBudgetRatio = 0.1;
// It starts earlier, down to this fraction, if that writes no more than the compression of the
// standby parts saves. The row cache gets the memory: journal/design/resident-memory.md.
constexpr double kMinStartResidentRatio = 0.45;
// Its urgency at a full budget, and at twice the budget or more. It stays below 1, at which the
// merge after a change of roles would delay lookups more than the extra reads do.
constexpr double kFullBudgetUrgency = 0.5;
constexpr double kMaxRollingUrgency = 0.75;
// The write budget: the most that it may write for each byte that the core flushes.
constexpr double kMaxRollingAmplification = 16;
// Limits write amplification when the resident budget is tiny compared with many small tables.
constexpr uint64_t kMaxDataToUpperRatio = 256;

// In a standby part, the base run has this many bytes for each byte of the upper runs, and so has
// the middle run for the remaining ones. Each of the two merges writes a byte about 4 times.
constexpr double kStandbySizeRatio = 6;
// The rolling merge may spend what compression saves of this many bytes for each one flushed to a
// standby part. All merges write about 9; the margin is for its steps, which free less than
// assumed.
constexpr double kCreditedStandbyAmplification = 6;
// The size ratio of a table with neither lookups nor a read part, such as one under a bulk load
// beside the lookups of another. It has no middle run.
constexpr double kUnreadSizeRatio = 2;
// The size of the upper runs gives a standby merge up to this urgency. After a bulk load, more
// would delay the first lookups.
constexpr double kMaxStandbyUrgency = 0.25;
// A pass finds twice the mean ratio of sizes at its cursor. Requiring nearly that keeps a partition
// that no step can split from being rewritten more often than other data.
constexpr double kMinCursorToMeanRatio = 1.5;

// A merge that is due runs this much faster than the flushes require on average.
constexpr double kCatchUpFactor = 1.25;

// With few files, their indexes and inodes stay in the CPU cache, and a commit is small.
constexpr uint64_t kFileCount = 96;
constexpr uint64_t kMaxFileSize = 256_MiB;

constexpr size_t kMinTierRunCount = 8;
constexpr uint64_t kMaxTierSizeRatio = 4;
constexpr uint64_t kMinTierRunSize = 256_KiB;  // All smaller runs count as this size.

// A step ends when its output file is full, so it never passes more files of its target run.
constexpr size_t kMaxStepFileCount = 64;

// A file or table is rewritten once this fraction of it is purgeable.
constexpr double kSubstantialGarbageRatio = 0.1;
// Reached at twice that ratio. At 1, a mass deletion would make compaction ignore read latency.
constexpr double kMaxGarbageUrgency = 0.8;
// Compaction that keeps up writes at least this many bytes for each flushed byte.
constexpr double kMinCompactionToFlushRatio = 2;
// The unused parts of a base run's files may have this fraction of its size, or the size of this
// many files, since each cursor leaves a file that is partly used.
constexpr double kMaxUnusedFraction = 0.03;
constexpr uint64_t kMaxUnusedFileCount = 3;

size_t get_urgent_run_count(const LsmOptions& options) { return options.max_run_count * 2 / 3; }

// Returns 0 for a `value` up to `low`, and 1 from `high`.
double normalize_value(double value, double low, double high) {
  return std::clamp((value - low) / (high - low), 0.0, 1.0);
}

double divide_sizes(uint64_t dividend, uint64_t divisor) { return dividend / (divisor + 1.0); }

double get_upper_ratio(const TablePart& part) {
  return divide_sizes(part.upper_bytes, part.runs.front()->size_bytes);
}

double get_rolling_urgency(double resident_ratio, double start_ratio) {
  return kFullBudgetUrgency * normalize_value(resident_ratio, start_ratio, 1) +
         (kMaxRollingUrgency - kFullBudgetUrgency) * normalize_value(resident_ratio, 1, 2);
}

// For a merge that no lookup waits for. Without lookups it uses only spare capacity for longer.
double get_standby_urgency(const TablePart& part, double size_ratio) {
  return kMaxStandbyUrgency *
         (part.is_observed
              ? normalize_value(size_ratio, 1 / kStandbySizeRatio, 1 / kUnreadSizeRatio)
              : normalize_value(size_ratio, 1 / kUnreadSizeRatio, 1));
}

// The base run may be older than the role, so this is the fraction for the newest run.
double get_compression_saving(const TablePart& part) {
  const Run& run = **std::ranges::max_element(part.runs, {}, &Run::id);
  if (run.files.empty()) return 0;
  const SSTableIndex& index = run.files.front().sstable->get_index();
  return divide_sizes(index.saved_size, index.get_uncompressed_size());
}

// A pass of the rolling merge rewrites the read parts, and frees twice the size at which it starts.
// Returns the start ratio at which it writes `added_amplification` more bytes for each flushed byte
// than at expected_start_ratio.
double lower_start_ratio(const CompactionBacklog& backlog, uint64_t budget_bytes,
                         double added_amplification) {
  const double amplification_at_full_budget =
      divide_sizes(backlog.read_bytes, backlog.total_bytes) *
      divide_sizes(backlog.read_bytes, 2 * budget_bytes);
  if (added_amplification == 0 || amplification_at_full_budget == 0)
    return backlog.expected_start_ratio;
  return std::max(kMinStartResidentRatio, 1 / (1 / backlog.expected_start_ratio +
                                               added_amplification / amplification_at_full_budget));
}

void plan_read_merge(const TablePartList& parts, bool is_observed, const CompactionBacklog& backlog,
                     std::vector<RollingMerge>& merges) {
  const double resident_ratio = is_observed ? backlog.observed_ratio : backlog.expected_ratio;
  const double start_ratio =
      is_observed ? backlog.observed_start_ratio : backlog.expected_start_ratio;
  if (resident_ratio < start_ratio) return;
  // The best part frees the most memory for each byte that is written.
  std::shared_ptr<const TablePart> best_part;
  double best_ratio = 0;
  for (const auto& part : parts) {
    if (part->role != ReadRole::read || part->is_observed != is_observed ||
        get_upper_ratio(*part) <= best_ratio) {
      continue;
    }
    best_part = part;
    best_ratio = get_upper_ratio(*part);
  }
  if (!best_part) return;
  // After a change of roles, this skips the spans that had the role before.
  merges.push_back({MergeKind::rolling, best_part, best_ratio / 2,
                    is_observed ? get_rolling_urgency(resident_ratio, start_ratio)
                                : get_standby_urgency(*best_part, best_ratio)});
}

void plan_standby_merges(const std::shared_ptr<const TablePart>& part,
                         std::vector<RollingMerge>& merges) {
  const bool is_unread = part->is_whole_table() && !part->is_observed;
  const double start_ratio = 1 / (is_unread ? kUnreadSizeRatio : kStandbySizeRatio);
  const double min_size_ratio = kMinCursorToMeanRatio * start_ratio;
  if (const double ratio = get_upper_ratio(*part); ratio >= start_ratio) {
    merges.push_back({MergeKind::standby, part, min_size_ratio, get_standby_urgency(*part, ratio)});
  }
  if (is_unread || part->runs.size() < 3) return;
  const uint64_t middle_bytes = part->runs[1]->size_bytes;
  if (const double ratio = divide_sizes(part->upper_bytes - middle_bytes, middle_bytes);
      ratio >= start_ratio) {
    merges.push_back({MergeKind::middle, part, min_size_ratio,
                      part->is_observed ? get_standby_urgency(*part, ratio) : 0});
  }
}

// Returns the tokens from `first` to the end of the next file of `target`, within `span`.
TokenSpan get_file_window(const Run& target, TokenSpan span, Token first) {
  const auto files = target.get_files_from(std::max(first, span.first));
  return span.intersect_with({first, files.empty() ? kMaxToken : files.front().span.last});
}

double get_garbage_ratio(const RunFile& file) {
  return static_cast<double>(file.sstable->get_garbage().bytes) /
         file.sstable->get_index().get_uncompressed_size();
}

double sum_garbage(const TableVersion& version) {
  double bytes = 0;
  for (const auto& run : version.runs) {
    for (const RunFile& file : run->files) bytes += get_garbage_ratio(file) * file.size_bytes;
  }
  return bytes;
}

bool has_garbage(const RunFile& file, GarbageRule rule) {
  if (rule == GarbageRule::none) return false;
  const double ratio = get_garbage_ratio(file);
  return rule == GarbageRule::any ? ratio > 0 : ratio >= kSubstantialGarbageRatio;
}

// Only the horizon that applies to all tokens counts, so that no rewrite leaves what was estimated.
uint64_t estimate_live_bytes(const SSTable& sstable, uint64_t used_bytes) {
  const SSTableIndex& index = sstable.get_index();
  CleanupRule rule = sstable.get_cleanup_rule(index.first_token);
  rule.replicated_horizon = 0;
  const double dead_ratio =
      divide_sizes(index.purge_statistics.estimate_cleanup(0, rule), index.get_uncompressed_size());
  return static_cast<uint64_t>(used_bytes * std::max(1 - dead_ratio, 0.0));
}

}  // namespace

CompactionBacklog measure_backlog(const TablePartList& parts, const LsmOptions& options) {
  CompactionBacklog backlog;
  uint64_t observed_bytes = 0;
  uint64_t expected_bytes = 0;
  double saved_standby_bytes = 0;
  for (const auto& part : parts) {
    backlog.total_bytes += part->get_size();
    backlog.max_run_count = std::max(backlog.max_run_count, part->runs.size());
    if (part->role != ReadRole::read) {
      if (part->is_observed)
        saved_standby_bytes += get_compression_saving(*part) * part->get_size();
      continue;
    }
    backlog.read_bytes += part->get_size();
    uint64_t& resident_bytes = part->is_observed ? observed_bytes : expected_bytes;
    for (const auto& run : part->get_upper_runs()) resident_bytes += measure_resident_size(*run);
  }
  const uint64_t budget =
      std::max(options.resident_budget_bytes, backlog.total_bytes / kMaxDataToUpperRatio);
  backlog.observed_ratio = divide_sizes(observed_bytes, budget);
  backlog.expected_ratio = divide_sizes(expected_bytes, budget);
  backlog.expected_start_ratio =
      kMaxStartResidentRatio -
      kFlushToBudgetRatio * divide_sizes(backlog.read_bytes, backlog.total_bytes);
  backlog.observed_start_ratio = lower_start_ratio(
      backlog, budget,
      kCreditedStandbyAmplification * saved_standby_bytes / (backlog.total_bytes + 1));
  return backlog;
}

double get_lag_ratio(const CompactionBacklog& backlog, const LsmOptions& options) {
  return std::max(backlog.observed_ratio,
                  static_cast<double>(backlog.max_run_count) / get_urgent_run_count(options));
}

double get_tier_priority(const CompactionBacklog& backlog, const LsmOptions& options) {
  const double urgent_run_count = get_urgent_run_count(options);
  return normalize_value(backlog.max_run_count, 0.5 * urgent_run_count, 0.85 * urgent_run_count);
}

double get_run_count_urgency(const CompactionBacklog& backlog, const LsmOptions& options) {
  const double urgent_run_count = get_urgent_run_count(options);
  return normalize_value(backlog.max_run_count, 0.75 * urgent_run_count, 0.95 * urgent_run_count);
}

// Each tier up to that of the largest merge rewrites every flushed byte once.
double get_required_tier_bytes(uint64_t flushed_bytes, uint64_t input_bytes) {
  const double tier_count =
      std::log(divide_sizes(input_bytes + 1, flushed_bytes)) / std::log(kMinTierRunCount);
  return kCatchUpFactor * std::max(tier_count, 1.0) * flushed_bytes;
}

// At its cursor, a pass finds twice the mean ratio of sizes.
double get_required_standby_bytes(uint64_t flushed_bytes) {
  return kCatchUpFactor * (1 + kStandbySizeRatio / 2) * flushed_bytes;
}

// The size grows steadily. If it doubled, the next pass would delete half of the files and allocate
// their space again.
uint64_t get_target_file_size(const CompactionBacklog& backlog, const LsmOptions& options) {
  return std::max(options.min_file_size,
                  std::min(align_down(backlog.total_bytes / kFileCount, 64_KiB), kMaxFileSize));
}

// A pass rewrites the read bytes, and frees twice the mean size of their upper runs. These receive
// the fraction read_bytes / total_bytes of the flushed bytes.
double get_max_read_bytes(uint64_t total_bytes, const LsmOptions& options) {
  return std::sqrt(kMaxRollingAmplification * 2 * (kMaxStartResidentRatio - kFlushToBudgetRatio) *
                   options.resident_budget_bytes * total_bytes);
}

RunList RollingMerge::list_inputs() const {
  return {part->runs.begin() + (kind == MergeKind::middle ? 1 : 0), part->runs.end()};
}

std::vector<RollingMerge> plan_rolling_merges(const TablePartList& parts,
                                              const CompactionBacklog& backlog,
                                              const LsmOptions& options) {
  std::vector<RollingMerge> merges;
  if (options.compaction_strategy == CompactionStrategy::tiered) return merges;
  plan_read_merge(parts, true, backlog, merges);
  plan_read_merge(parts, false, backlog, merges);
  for (const auto& part : parts) {
    if (part->role == ReadRole::standby) plan_standby_merges(part, merges);
  }
  std::ranges::sort(merges, {}, [](const RollingMerge& merge) {
    return std::tuple(-merge.urgency, merge.kind, merge.part->table_id);
  });
  return merges;
}

Task<std::optional<TokenSpan>> select_rolling_span(const RollingMerge& merge, Token cursor,
                                                   uint64_t target_file_size) {
  const RunList runs = merge.list_inputs();
  const auto sources = std::span(runs).subspan(1);
  for (const TokenSpan searched : {TokenSpan{.first = cursor}, TokenSpan{.last = cursor}}) {
    for (Token first = searched.first;
         const TokenSpan* span = find_span_from(merge.part->spans, first);) {
      const TokenSpan window = get_file_window(*runs.front(), *span, first);
      if (measure_span(sources, window) >
          merge.min_size_ratio * measure_span(std::span(runs).first(1), window)) {
        const auto step = select_step_span(runs, window.first, target_file_size, GarbageRule::none);
        // A file of the target that holds several spans would be rewritten at each change of roles.
        if (step && step->overlaps_span(window)) co_return step->intersect_with(*span);
      }
      if (window.last >= searched.last) break;
      first = window.last + 1;
      co_await yield_if_needed();
    }
  }
  co_return std::nullopt;
}

std::optional<TableId> select_garbage_table(const TableMap& tables) {
  for (const auto& [table_id, version] : tables) {
    if (sum_garbage(*version) > kSubstantialGarbageRatio * version->get_size()) return table_id;
  }
  return std::nullopt;
}

double get_garbage_urgency(const TableMap& tables) {
  double garbage_bytes = 0;
  double total_bytes = 1;
  for (const auto& [table_id, version] : tables) {
    garbage_bytes += sum_garbage(*version);
    total_bytes += version->get_size();
  }
  const double excess = garbage_bytes / total_bytes / kSubstantialGarbageRatio - 1;
  return kMaxGarbageUrgency * std::clamp(excess, 0.0, 1.0);
}

bool should_purge_before_tier_merges(const TableMap& tables, const CompactionBacklog& backlog,
                                     const LsmOptions& options) {
  const std::optional<TableId> table_id = select_garbage_table(tables);
  if (!table_id || backlog.max_run_count >= options.max_run_count) return false;
  const TableVersion& version = *tables.at(*table_id);
  const double max_flushed_bytes =
      options.max_run_count * kFlushToBudgetRatio * options.resident_budget_bytes;
  return version.get_size() - sum_garbage(version) <=
         kMinCompactionToFlushRatio * max_flushed_bytes;
}

std::optional<SweepTarget> select_sweep_target(const TableMap& tables) {
  std::vector<SweepTarget> targets;
  for (const auto& [table_id, version] : tables) {
    for (const auto& run : version->runs) {
      for (const RunFile& file : run->files) {
        // An estimate of one byte only marks a file for a requested compaction.
        if (file.sstable->get_garbage().bytes > 1) targets.push_back({table_id, file.span.first});
      }
    }
  }
  if (targets.empty()) return std::nullopt;
  return targets[get_random().draw_below(targets.size())];
}

std::optional<TokenSpan> select_sparse_span(const TableVersion& version,
                                            uint64_t target_file_size) {
  if (version.runs.empty()) return std::nullopt;
  const Run& base = *version.runs.front();
  std::map<const SSTable*, uint64_t> used_bytes;
  for (const RunFile& file : base.files) {
    if (file.is_partial()) used_bytes[file.sstable.get()] += file.size_bytes;
  }
  uint64_t unused_bytes = 0;
  for (const auto& [sstable, size] : used_bytes) {
    unused_bytes += sstable->get_index().data_size - std::min(size, sstable->get_index().data_size);
  }
  if (unused_bytes <= std::max<double>(kMaxUnusedFraction * base.size_bytes,
                                       kMaxUnusedFileCount * target_file_size)) {
    return std::nullopt;
  }
  return std::ranges::min_element(base.files, {},
                                  [&](const RunFile& file) {
                                    return file.is_partial()
                                               ? divide_sizes(used_bytes[file.sstable.get()],
                                                              file.sstable->get_index().data_size)
                                               : 1.0;
                                  })
      ->span;
}

std::optional<ShrinkTarget> select_shrink_target(const TableMap& tables) {
  std::optional<ShrinkTarget> target;
  for (const auto& [table_id, version] : tables) {
    for (const auto& run : version->runs) {
      std::map<uint64_t, Run> parts_by_file_number;
      for (const RunFile& file : run->files) {
        parts_by_file_number.try_emplace(file.sstable->get_descriptor().file_number, run->id)
            .first->second.add_file(file);
      }
      for (auto& [file_number, part] : parts_by_file_number) {
        const SSTable& sstable = *part.files.front().sstable;
        const uint64_t live_bytes = estimate_live_bytes(sstable, part.size_bytes);
        if (live_bytes > (1 - kSubstantialGarbageRatio) * sstable.get_index().data_size) continue;
        if (target && target->live_bytes <= live_bytes) continue;
        target = {table_id, std::make_shared<const Run>(std::move(part)), live_bytes};
      }
    }
  }
  return target;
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
  if (runs.size() + 1 >= std::max(kMinTierRunCount, options.max_run_count / 2)) {
    return collect_ids(runs.size() - std::min(runs.size(), kMinTierRunCount), runs.size());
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
