#pragma once

#include <optional>
#include <set>

#include "storage/lsm/lsm_options.h"
#include "storage/lsm/read_shares.h"
#include "storage/lsm/table_version.h"

// The decisions of compaction, as functions without I/O. docs/sstable-format.md describes them.
namespace widecore::storage {

struct CompactionBacklog {
  uint64_t total_bytes = 0;
  uint64_t upper_bytes = 0;  // Without rarely read tables.
  size_t max_run_count = 0;  // Of any table.
  // upper_bytes as a fraction of what fits in memory. Above 1, lookups need extra disk reads.
  double resident_ratio = 0;
  // upper_bytes as a fraction of what should remain outside the base runs at present.
  double fill_ratio = 0;
};

// `resident_bytes` can exceed the size of the upper runs, since memory is released in chunks.
// While writes dominate, the upper runs may be a large part of the data instead.
CompactionBacklog measure_backlog(const TableMap& tables, const ReadShares& read_shares,
                                  uint64_t resident_bytes, bool do_writes_dominate,
                                  const LsmOptions& options);

// Above 1, compaction does not keep up.
double get_lag_ratio(const CompactionBacklog& backlog, const LsmOptions& options);
uint64_t get_target_file_size(const CompactionBacklog& backlog, const LsmOptions& options);
uint32_t get_compaction_shares(const CompactionBacklog& backlog, bool has_reads,
                               const LsmOptions& options);
// Returns the output rate of the rolling compaction, in bytes per second.
double get_rolling_rate(const CompactionBacklog& backlog, const LsmOptions& options);
// The same for work that no lookup waits for. It rises as the work that waits for it accumulates.
double get_low_priority_rate(const CompactionBacklog& backlog, const LsmOptions& options);

// Returns the table whose upper runs should be merged into its base run now.
std::optional<TableId> select_rolling_table(const TableMap& tables,
                                            const CompactionBacklog& backlog,
                                            const LsmOptions& options);

// Tells whether the runs are so many that compaction should spare no resource.
bool is_run_count_urgent(size_t run_count, const LsmOptions& options);

// Tells whether a merge of the tier `runs` should wait for the rolling compaction, which would soon
// rewrite its output, and which removes all upper runs for not much more.
bool should_defer_tier(const RunList& runs, const TableVersion& version,
                       const CompactionBacklog& backlog, const LsmOptions& options);

// Returns a table with so much purgeable data that the rolling compaction should remove it.
std::optional<TableId> select_garbage_table(const TableMap& tables);

// Returns runs of similar size that should be merged into one, or none. `runs` is in descending
// order of size.
std::set<RunId> select_tier_runs(const RunList& runs, const LsmOptions& options);

// Which files a step rewrites for their purgeable data alone.
enum class GarbageRule : uint8_t { none, substantial, any };

// Returns the tokens, at or after `cursor`, over which the next step merges `runs` into the first
// of them, or nothing if that is complete. It skips the files that need no change.
std::optional<TokenSpan> select_step_span(const RunList& runs, Token cursor,
                                          uint64_t target_file_size, GarbageRule garbage_rule);

}  // namespace widecore::storage
