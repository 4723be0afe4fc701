#pragma once

#include <optional>
#include <set>

#include "storage/lsm/lsm_options.h"
#include "storage/lsm/table_part.h"

// The decisions of compaction, as functions without I/O. docs/internals/sstable-format.md describes
// them.
namespace widecore::storage {

struct CompactionBacklog {
  uint64_t total_bytes = 0;
  uint64_t read_bytes = 0;   // Of the read parts.
  size_t max_run_count = 0;  // Of any part.
  // The upper runs of the observed read parts as a fraction of what fits in memory. Above 1,
  // lookups need extra disk reads.
  double observed_ratio = 0;
  // The same for the expected read parts.
  double expected_ratio = 0;
  // The value of `observed_ratio` from which the rolling merge runs, and that of `expected_ratio`.
  double observed_start_ratio = 0;
  double expected_start_ratio = 0;

  double get_resident_ratio() const { return std::max(observed_ratio, expected_ratio); }
};

CompactionBacklog measure_backlog(const TablePartList& parts, const LsmOptions& options);

// Above 1, compaction does not keep up.
double get_lag_ratio(const CompactionBacklog& backlog, const LsmOptions& options);
// From 0 to 1: how much the number of runs favours the tier merges over the rolling merge.
double get_tier_priority(const CompactionBacklog& backlog, const LsmOptions& options);
// From 0 to 1. It rises once the tier merges lag, and reaches 1 before the lag ratio does.
double get_run_count_urgency(const CompactionBacklog& backlog, const LsmOptions& options);
// Returns the bytes that a part's tier merges must merge for a flush of `flushed_bytes` into it,
// while the largest of them has `input_bytes`.
double get_required_tier_bytes(uint64_t flushed_bytes, uint64_t input_bytes);
// The same for one merge of the kind `standby` or `middle`.
double get_required_standby_bytes(uint64_t flushed_bytes);
uint64_t get_target_file_size(const CompactionBacklog& backlog, const LsmOptions& options);
// The write budget: how many of `total_bytes` may have the read role.
double get_max_read_bytes(uint64_t total_bytes, const LsmOptions& options);

enum class MergeKind : uint8_t {
  tier,     // Runs of similar size, or all runs on request.
  rolling,  // The upper runs of a read part, into the base run.
  standby,  // The upper runs of a standby part, into the base run.
  middle,   // The other upper runs of a standby part, into its middle run.
  reclaim,  // All runs, in order to free the space of purgeable or unused data.
};
inline constexpr size_t kMergeKindCount = 5;

// A merge that passes over a part again and again, one step at a time.
struct RollingMerge {
  MergeKind kind = MergeKind::rolling;
  std::shared_ptr<const TablePart> part;
  // A span is merged only if the other runs have this many bytes in it for each of the target's.
  double min_size_ratio = 0;
  double urgency = 0;  // From 0 to 1.

  // The first is the target.
  RunList list_inputs() const;
};

// Returns the rolling merges that are due, in descending order of urgency.
std::vector<RollingMerge> plan_rolling_merges(const TablePartList& parts,
                                              const CompactionBacklog& backlog,
                                              const LsmOptions& options);
// Returns the first tokens at or after `cursor`, which wraps, that are worth a step of `merge`.
Task<std::optional<TokenSpan>> select_rolling_span(const RollingMerge& merge, Token cursor,
                                                   uint64_t target_file_size);

// Returns a table with so much purgeable data that a pass over it should remove it.
std::optional<TableId> select_garbage_table(const TableMap& tables);
// From 0 to below 1. It rises with the share of purgeable data in all tables.
double get_garbage_urgency(const TableMap& tables);
// On a slow disk a tier merge is always due, and none reaches the garbage of the base run. A pass
// over the garbage table merges all runs too, so a short one goes first until flushes wait.
bool should_purge_before_tier_merges(const TableMap& tables, const CompactionBacklog& backlog,
                                     const LsmOptions& options);
struct SweepTarget {
  TableId table_id;
  Token first_token = kMinToken;
};
// Returns the start of a random file with any purgeable data. A cursor would have to be saved, or
// restarts would keep a pass of many days from reaching the last files.
std::optional<SweepTarget> select_sweep_target(const TableMap& tables);
// If much of the base run's files is no longer used, returns a used span of the worst file.
std::optional<TokenSpan> select_sparse_span(const TableVersion& version, uint64_t target_file_size);

struct ShrinkTarget {
  TableId table_id;
  std::shared_ptr<const Run> run;  // Only the used spans of one SSTable.
  uint64_t live_bytes = 0;
};
// Of the SSTables that a rewrite without any other would make substantially smaller, returns the
// one whose output needs the least space.
std::optional<ShrinkTarget> select_shrink_target(const TableMap& tables);

// Returns runs of similar size that should be merged into one, or none. `runs` is in
// descending order of size.
std::set<RunId> select_tier_runs(const RunList& runs, const LsmOptions& options);

// Which files a step rewrites for their purgeable data alone.
enum class GarbageRule : uint8_t { none, substantial, any };

// Returns the tokens, at or after `cursor`, over which the next step merges `runs` into the first
// of them, or nothing if that is complete. It skips the files that need no change.
std::optional<TokenSpan> select_step_span(const RunList& runs, Token cursor,
                                          uint64_t target_file_size, GarbageRule garbage_rule);

}  // namespace widecore::storage
