#pragma once

#include <list>

#include "storage/lsm/compaction_policy.h"
#include "storage/lsm/purger.h"
#include "storage/lsm/read_shares.h"
#include "storage/lsm/resident_set.h"
#include "storage/lsm/version_set.h"

namespace widecore::storage {

// The background loop of an LSM tree. It performs one step at a time, in this order of priority:
// merging runs of similar size, loading resident runs, and the rolling merge into a base run.
// Ownership: one core; it is never destroyed while the loop can run.
class Compactor {
 public:
  Compactor(const LsmOptions& options, SSTableContext& context, VersionSet& versions,
            ResidentSet& resident_set);

  // Never returns.
  Task<> run_loop();
  // Call after recovery and after each commit.
  void handle_version_change();
  void record_flush(uint64_t size_bytes);

  const CompactionBacklog& get_backlog() const { return backlog_; }
  void set_catching_up(bool is_catching_up) { is_catching_up_ = is_catching_up; }
  Task<> wait_for_capacity();
  Task<> wait_until_idle();
  // Call once. Until then nothing is purged.
  void enable_purging(PurgeEnvironment environment);
  // Waits for the current step to end. No other starts while the permit is held.
  Task<Semaphore::Permit> pause_steps();
  // Merges all present runs of the table into one, and purges what it can. Calls must not overlap.
  Task<Result<>> compact_table(TableId table_id);

 private:
  // One pass over the token range that merges a fixed set of runs.
  struct MergeJob {
    TableId table_id = 0;
    std::set<RunId> run_ids;
    Token cursor = kMinToken;
    GarbageRule garbage_rule = GarbageRule::none;
    // Receives the outcome of a job of compact_table().
    std::optional<Result<>>* outcome = nullptr;
  };
  enum class StepKind : uint8_t { tier, rolling };

  // Returns false if there was nothing to do.
  Task<Result<bool>> run_next_step();
  void plan_tier_jobs();
  Task<Result<>> advance_job(std::list<MergeJob>::iterator job, RunList inputs);
  // Returns false if the table needs no change.
  Task<Result<bool>> advance_rolling_merge(TableId table_id);
  // Merges the start of `span` of `inputs` into the first of them. Returns the token after the
  // merged ones, which wraps.
  Task<Result<Token>> merge_span(TableId table_id, RunList inputs, TokenSpan span, StepKind kind);
  // Returns the tables that use the resident budget and the rolling merge.
  TableMap list_rolling_tables() const;
  void update_backlog();
  // Tells whether flushes are so fast, and lookups so rare, that extra reads cost less than
  // merging.
  bool do_writes_dominate() const;
  bool has_recent_reads() const;
  double get_rate(TableId table_id, StepKind kind) const;
  void wake_loop();
  Task<> run_garbage_loop();
  Task<> update_garbage_estimates(bool includes_residual);

  const LsmOptions& options_;
  SSTableContext& context_;
  VersionSet& versions_;
  ResidentSet& resident_set_;
  ReadShares read_shares_{context_};
  CompactionBacklog backlog_;
  bool is_catching_up_ = false;
  std::optional<PurgeEnvironment> purge_environment_;
  Semaphore step_mutex_{1};
  // The newest job runs first, so that a long merge does not let small runs accumulate.
  std::list<MergeJob> jobs_;
  size_t requested_job_count_ = 0;
  MonotonicTime last_flush_time_ = MonotonicTime::min();
  // Writes dominate until this time, or until the count of disk reads reaches this value.
  MonotonicTime write_dominance_deadline_ = MonotonicTime::min();
  uint64_t write_dominance_read_limit_ = 0;
  uint64_t read_count_at_flush_ = 0;
  Event has_work_;
  bool is_idle_ = false;
  ConditionVariable has_progressed_;
  Counter& tier_bytes_;
  Counter& rolling_bytes_;
  Counter& error_count_;
  Counter& flush_wait_count_;
};

}  // namespace widecore::storage
