#pragma once

#include <list>

#include "runtime/scheduling/backlog.h"
#include "storage/lsm/compaction_policy.h"
#include "storage/lsm/compaction_step.h"
#include "storage/lsm/merge_pacer.h"
#include "storage/lsm/purger.h"
#include "storage/lsm/read_roles.h"
#include "storage/lsm/resident_set.h"
#include "storage/lsm/version_set.h"

namespace widecore::storage {

// The background loop of an LSM tree. It performs one step at a time, and reports its backlog to
// the scheduler, which sets its rate.
// Ownership: one core; it is never destroyed while the loop can run.
class Compactor {
 public:
  Compactor(const LsmOptions& options, SSTableContext& context, VersionSet& versions);

  // Call once, after recovery.
  void start_loops();
  // Call after each commit.
  void handle_version_change();
  void record_lookup(TableId table_id, Token token) {
    if (read_roles_.record_lookup(table_id, token)) is_role_update_due_.set();
  }
  void set_expected_reads(std::function<SpanList(TableId)> list_spans) {
    read_roles_.set_expected_reads(std::move(list_spans));
    is_role_update_due_.set();
  }
  // Call within the commit that adds `runs`.
  void record_flush(const std::map<TableId, Run>& runs);

  const CompactionBacklog& get_backlog() const { return backlog_; }
  const ReadRoles& get_read_roles() const { return read_roles_; }
  // Tells whether a new upper file should be written as a resident one.
  bool may_stay_resident(ReadRole role, uint64_t size_bytes) const {
    return resident_set_.has_capacity_for(role, size_bytes);
  }
  // See LsmTree.
  size_t get_spare_resident_bytes() const;
  void set_lent_resident_bytes(size_t size_bytes);
  Task<> wait_for_capacity();
  Task<> wait_until_idle();
  // Call once. Until then nothing is purged.
  void enable_purging(PurgeEnvironment environment);
  void set_merge_admission(std::function<Task<Result<>>(uint64_t)> admit_merge) {
    admit_merge_ = std::move(admit_merge);
  }
  // Waits for the current step to end. No other starts while the permit is held.
  Task<Semaphore::Permit> pause_steps();
  // Merges all present runs of the table into one, and purges what it can. Calls must not overlap.
  Task<Result<>> compact_table(TableId table_id);

 private:
  // One pass over `spans` that merges a fixed set of runs.
  struct MergeJob {
    TableId table_id;
    // That of the part with the tier. A job of compact_table() has none.
    std::optional<ReadRole> role;
    SpanList spans{TokenSpan()};
    std::set<RunId> run_ids;
    uint64_t input_bytes = 0;
    Token cursor = kMinToken;
    GarbageRule garbage_rule = GarbageRule::none;
    // Receives the outcome of a job of compact_table().
    std::optional<Result<>>* outcome = nullptr;
  };
  // Merges the start of `span` of `inputs` into the first of them.
  struct Step {
    MergeKind kind = MergeKind::tier;
    TableId table_id;
    // Within `span`, they hold all data of their runs that lies in `included_spans`, and no other.
    RunList inputs;
    TokenSpan span;
    SpanList included_spans{TokenSpan()};
    bool is_resident = false;
    // Set for a step of shrink_sstable().
    const ShrinkTarget* shrink_target = nullptr;
  };

  Task<> run_step_loop();
  Task<> run_role_loop();
  // Each of these returns false if there was nothing to do.
  Task<Result<bool>> run_next_step();
  Task<Result<bool>> load_read_chunk();
  Task<Result<bool>> advance_rolling_merges(bool only_for_lookups);
  Task<Result<bool>> purge_garbage();
  // Removes, at a limited rate, the garbage that is too little for purge_garbage().
  Task<Result<bool>> sweep_garbage();
  Task<Result<bool>> rewrite_sparse_file();
  // A merge frees its inputs only as it passes their ends, so it may need a file's size for each
  // run. This needs only the live bytes of one file.
  Task<Result<bool>> shrink_sstable();

  bool has_recent_flush() const;
  bool should_defer_merge(const RollingMerge& merge, TokenSpan span) const;
  // Returns `urgency`, or less if no flush is about to wait for the tier merges.
  double limit_without_flushes(double urgency) const;
  double get_job_urgency() const;
  double get_rolling_urgency() const;
  void pace_merges(const std::map<TableId, Run>& flushed_runs);
  bool is_tier_job_urgent() const;
  void plan_tier_jobs();
  RunList list_job_inputs(const MergeJob& job) const;
  Task<Result<>> advance_job(std::list<MergeJob>::iterator job);
  // These return the token after the merged ones, which wraps.
  Task<Result<Token>> reclaim_span(TableId table_id, TokenSpan span);
  Task<Result<Token>> run_step(Step step);
  Task<Result<CompactionOutput>> merge_step_inputs(const Step& step,
                                                   SSTableWriterOptions writer_options,
                                                   Purger& purger);
  // Lets the runs approach their limit as the merge of a partition approaches its end. Otherwise
  // they could reach it early, and writes would stall for the whole remainder.
  void pace_flushes(double merged_fraction);
  Token get_cursor(TableId table_id, MergeKind kind) const;
  void update_plan();
  void report_backlog();
  void wake_loop();
  Task<> run_garbage_loop();
  Task<> update_garbage_estimates(bool includes_residual);

  const LsmOptions& options_;
  SSTableContext& context_;
  VersionSet& versions_;
  ResidentSet resident_set_{context_.resident_budget};
  ReadRoles read_roles_{options_};
  Event is_role_update_due_;
  CompactionBacklog backlog_;
  BacklogReporter backlog_reporter_{SchedulingClass::compaction};
  MergePacer tier_pacer_;
  MergePacer standby_pacer_;
  bool is_loading_ = false;
  // Flushes wait at this run count.
  size_t run_count_limit_ = options_.max_run_count;
  // Its first value for the large partition that is being merged.
  std::optional<size_t> initial_run_count_limit_;
  std::vector<RollingMerge> rolling_merges_;
  // Where the passes continue. That of the read part is in the manifest; the others find their
  // position again after a restart, because they skip what was merged recently.
  std::map<std::pair<TableId, MergeKind>, Token> cursors_;
  std::optional<PurgeEnvironment> purge_environment_;
  std::function<Task<Result<>>(uint64_t)> admit_merge_;
  Semaphore step_mutex_{1};
  // The newest job runs first, so that a long merge does not let small runs accumulate.
  std::list<MergeJob> jobs_;
  size_t requested_job_count_ = 0;
  // A rolling merge that is behind alternates with purging.
  bool was_last_step_rolling_ = false;
  MonotonicTime last_flush_time_ = MonotonicTime::min();
  // The garbage loop selects a target from this time on, and the step loop consumes it.
  MonotonicTime next_sweep_time_;
  std::optional<SweepTarget> sweep_target_;
  Timer deferral_timer_{[this] { wake_loop(); }};
  Event has_work_;
  bool is_idle_ = false;
  ConditionVariable has_progressed_;
  std::array<Counter*, kMergeKindCount> written_bytes_;
  Counter& error_count_;
  Counter& flush_wait_count_;
};

}  // namespace widecore::storage
