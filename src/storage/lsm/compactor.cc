#include "storage/lsm/compactor.h"

#include <algorithm>
#include <limits>

#include "base/logging.h"
#include "storage/lsm/compaction_step.h"

namespace widecore::storage {
namespace {

// The backlog of a replay is not urgent, and the maximum rate delays the commit log's syncs.
constexpr double kCatchUpRateFraction = 0.3;
constexpr Duration kRetryDelay = 1s;
// The core counts as serving requests for this long after a read or a flush.
constexpr Duration kActivityWindow = 2s;
// Writes dominate above this flush rate, with less than one lookup's disk read for this many bytes.
constexpr double kMinDominantFlushBytesPerSecond = 4_MiB;
constexpr uint64_t kMinDominantFlushBytesPerRead = 8_KiB;
constexpr Duration kWriteDominanceCheckPeriod = 100ms;
constexpr Duration kGarbageEstimatePeriod = 5s;
// Data that a step could not purge, because of older data elsewhere, is retried after this long.
constexpr Duration kResidualRetryDelay = 10min;

Counter& register_output_counter(std::string kind) {
  return register_counter("widecore_compaction_written_bytes_total", "Bytes written by compaction",
                          {{"kind", std::move(kind)}});
}

template <typename Predicate>
RunList filter_runs(const TableVersion& version, Predicate is_included) {
  RunList runs = version.runs;
  std::erase_if(runs, [&](const auto& run) { return !is_included(run->id); });
  return runs;
}

}  // namespace

Compactor::Compactor(const LsmOptions& options, SSTableContext& context, VersionSet& versions,
                     ResidentSet& resident_set)
    : options_(options),
      context_(context),
      versions_(versions),
      resident_set_(resident_set),
      tier_bytes_(register_output_counter("tier")),
      rolling_bytes_(register_output_counter("rolling")),
      error_count_(register_counter("widecore_compaction_errors_total",
                                    "Compaction steps that failed and were retried")),
      flush_wait_count_(register_counter("widecore_compaction_flush_waits_total",
                                         "Flushes that waited for compaction")) {}

void Compactor::handle_version_change() {
  read_shares_.classify_tables(versions_.get_tables());
  resident_set_.select_runs(list_rolling_tables());
  update_backlog();
  wake_loop();
  has_progressed_.notify_all();
}

TableMap Compactor::list_rolling_tables() const {
  return read_shares_.remove_rarely_read_tables(versions_.get_tables());
}

void Compactor::update_backlog() {
  if (read_shares_.classify_tables(versions_.get_tables())) {
    resident_set_.select_runs(list_rolling_tables());
  }
  backlog_ = measure_backlog(versions_.get_tables(), read_shares_,
                             context_.resident_budget.used_bytes, do_writes_dominate(), options_);
  set_scheduling_shares(SchedulingClass::compaction,
                        get_compaction_shares(backlog_, has_recent_reads(), options_));
}

void Compactor::record_flush(uint64_t size_bytes) {
  const MonotonicTime now = get_monotonic_time();
  const Duration max_interval(
      static_cast<int64_t>(size_bytes * 1e9 / kMinDominantFlushBytesPerSecond));
  const uint64_t max_read_count = size_bytes / kMinDominantFlushBytesPerRead;
  const uint64_t read_count = context_.foreground_read_count.get_value();
  if (last_flush_time_ > now - max_interval &&
      read_count - read_count_at_flush_ <= max_read_count) {
    write_dominance_deadline_ =
        now + std::min(max_interval, now - last_flush_time_ + kActivityWindow);
    write_dominance_read_limit_ = read_count + max_read_count;
  }
  last_flush_time_ = now;
  read_count_at_flush_ = read_count;
  update_backlog();
}

bool Compactor::do_writes_dominate() const {
  return get_monotonic_time() < write_dominance_deadline_ &&
         context_.foreground_read_count.get_value() <= write_dominance_read_limit_;
}

void Compactor::wake_loop() {
  is_idle_ = false;
  has_work_.set();
}

void Compactor::enable_purging(PurgeEnvironment environment) {
  purge_environment_ = std::move(environment);
  spawn(SchedulingClass::compaction, run_garbage_loop());
}

Task<> Compactor::run_garbage_loop() {
  while (true) {
    co_await sleep_for(kGarbageEstimatePeriod);
    co_await update_garbage_estimates(false);
    if (select_garbage_table(versions_.get_tables())) wake_loop();
  }
}

Task<> Compactor::update_garbage_estimates(bool includes_residual) {
  for (const auto& [table_id, version] : TableMap(versions_.get_tables())) {
    for (const auto& run : version->runs) {
      for (const RunFile& file : run->files) {
        // A full compaction relies on its own estimates.
        if (!includes_residual && requested_job_count_ != 0) co_return;
        GarbageEstimate& garbage = file.sstable->get_garbage();
        garbage.bytes = estimate_garbage(*file.sstable, *purge_environment_);
        if (!includes_residual && get_cached_time() < garbage.retry_time) {
          garbage.bytes -= std::min(garbage.bytes, garbage.residual_bytes);
        }
        co_await yield_if_needed();
      }
    }
  }
}

Task<Semaphore::Permit> Compactor::pause_steps() { co_return co_await step_mutex_.acquire(); }

Task<> Compactor::wait_for_capacity() {
  if (backlog_.max_run_count >= options_.max_run_count) flush_wait_count_.increment();
  while (backlog_.max_run_count >= options_.max_run_count) co_await has_progressed_.wait();
}

Task<> Compactor::wait_until_idle() {
  while (!is_idle_) co_await has_progressed_.wait();
}

Task<Result<>> Compactor::compact_table(TableId table_id) {
  ++requested_job_count_;
  // A running step would write a file that has no estimate.
  Semaphore::Permit permit = co_await pause_steps();
  if (purge_environment_) co_await update_garbage_estimates(true);
  std::optional<Result<>> outcome;
  MergeJob job{.table_id = table_id, .garbage_rule = GarbageRule::any, .outcome = &outcome};
  for (const auto& run : versions_.get_snapshot(table_id)->runs) job.run_ids.insert(run->id);
  jobs_.push_back(std::move(job));
  permit.release();
  wake_loop();
  while (!outcome) co_await has_progressed_.wait();
  --requested_job_count_;
  co_return *outcome;
}

Task<> Compactor::run_loop() {
  while (true) {
    Semaphore::Permit permit = co_await step_mutex_.acquire();
    has_work_.reset();
    update_backlog();
    const Result<bool> has_worked = co_await run_next_step();
    permit.release();
    if (!has_worked) {
      error_count_.increment();
      log_error("compaction failed and will be retried: {}", has_worked.error().message);
      co_await sleep_for(kRetryDelay);
    } else if (!*has_worked && (do_writes_dominate() || read_shares_.has_rarely_read_table() ||
                                backlog_.fill_ratio < backlog_.resident_ratio)) {
      co_await has_work_.wait_for(kWriteDominanceCheckPeriod);
    } else if (!*has_worked && !has_work_.is_set()) {
      is_idle_ = true;
      has_progressed_.notify_all();
      co_await has_work_.wait();
    }
    co_await yield_if_needed();
  }
}

Task<Result<bool>> Compactor::run_next_step() {
  plan_tier_jobs();
  for (auto job = jobs_.end(); job != jobs_.begin();) {
    --job;
    const TableVersion& version = *versions_.get_snapshot(job->table_id);
    RunList inputs =
        filter_runs(version, [&](RunId run_id) { return job->run_ids.contains(run_id); });
    if (!job->outcome && !read_shares_.is_rarely_read(job->table_id) &&
        should_defer_tier(inputs, version, backlog_, options_)) {
      continue;
    }
    CO_RETURN_IF_ERROR(co_await advance_job(job, std::move(inputs)));
    co_return true;
  }
  if (!do_writes_dominate()) {
    CO_ASSIGN_OR_RETURN(const bool has_loaded, co_await resident_set_.load_missing_chunk());
    if (has_loaded) co_return true;
  }
  auto table_id = select_rolling_table(list_rolling_tables(), backlog_, options_);
  if (!table_id) table_id = select_garbage_table(versions_.get_tables());
  if (!table_id) co_return false;
  co_return co_await advance_rolling_merge(*table_id);
}

void Compactor::plan_tier_jobs() {
  for (const auto& [table_id, version] : versions_.get_tables()) {
    const RunList free_runs = filter_runs(*version, [&](RunId run_id) {
      return std::ranges::none_of(
          jobs_, [&](const MergeJob& job) { return job.run_ids.contains(run_id); });
    });
    std::set<RunId> run_ids = select_tier_runs(free_runs, options_);
    if (!run_ids.empty()) jobs_.push_back({.table_id = table_id, .run_ids = std::move(run_ids)});
  }
}

Task<Result<>> Compactor::advance_job(std::list<MergeJob>::iterator job, RunList inputs) {
  const auto span = select_step_span(inputs, job->cursor, get_target_file_size(backlog_, options_),
                                     job->garbage_rule);
  Result<> result;
  if (span) {
    const Result<Token> next_cursor =
        co_await merge_span(job->table_id, std::move(inputs), *span, StepKind::tier);
    if (next_cursor) {
      job->cursor = *next_cursor;
      co_return {};
    }
    result = std::unexpected(next_cursor.error());
  } else if (inputs.size() > 1) {
    // Another run became the largest during the pass, which left data behind the cursor.
    job->cursor = kMinToken;
    co_return {};
  }
  if (job->outcome) *job->outcome = result;
  jobs_.erase(job);
  has_progressed_.notify_all();
  co_return result;
}

Task<Result<bool>> Compactor::advance_rolling_merge(TableId table_id) {
  const TableVersion& version = *versions_.get_snapshot(table_id);
  const uint64_t file_size = get_target_file_size(backlog_, options_);
  for (const Token cursor : {version.compaction_cursor, kMinToken}) {
    if (const auto span =
            select_step_span(version.runs, cursor, file_size, GarbageRule::substantial)) {
      CO_RETURN_IF_ERROR(co_await merge_span(table_id, version.runs, *span, StepKind::rolling));
      co_return true;
    }
  }
  co_return false;
}

Task<Result<Token>> Compactor::merge_span(TableId table_id, RunList inputs, TokenSpan span,
                                          StepKind kind) {
  const RunId target_id = inputs.front()->id;
  const bool is_base = target_id == versions_.get_snapshot(table_id)->runs.front()->id;
  const SSTableWriterOptions writer_options{
      .expected_size = get_target_file_size(backlog_, options_),
      .is_resident =
          !is_base && backlog_.resident_ratio <= 1 && !read_shares_.is_rarely_read(table_id)};
  const auto get_step_rate = [&] {
    if (backlog_.fill_ratio < backlog_.resident_ratio && !do_writes_dominate()) update_backlog();
    return get_rate(table_id, kind);
  };
  Purger purger(purge_environment_ ? &*purge_environment_ : nullptr, versions_, inputs, span);
  CO_ASSIGN_OR_RETURN(
      const CompactionOutput output,
      co_await CompactionStep(context_, inputs, span, writer_options, purger, get_step_rate)
          .merge_inputs());

  if (output.sstable && is_base && purge_environment_) {
    output.sstable->get_garbage() = {
        .residual_bytes = estimate_garbage(*output.sstable, *purge_environment_),
        .retry_time = get_monotonic_time() + kResidualRetryDelay};
  }
  const Token next_cursor = output.span.last == kMaxToken ? kMinToken : output.span.last + 1;
  CO_RETURN_IF_ERROR(co_await versions_.commit_edit([&](VersionEdit& edit) {
    TableVersion& version = edit.edit_table(table_id);
    for (const auto& input : inputs) {
      Run run = version.copy_run(input->id);
      run.remove_span(output.span);
      if (run.id == target_id && output.sstable) run.add_file(RunFile(output.sstable));
      version.store_run(std::move(run));
    }
    if (output.sstable) resident_set_.track_sstable(output.sstable);
    if (kind == StepKind::rolling) version.compaction_cursor = next_cursor;
  }));
  co_await purger.invalidate_purged_partitions();
  if (output.sstable) {
    (kind == StepKind::tier ? tier_bytes_ : rolling_bytes_)
        .increment(output.sstable->get_index().data_size);
  }
  co_return next_cursor;
}

bool Compactor::has_recent_reads() const {
  return context_.last_foreground_read_time > get_monotonic_time() - kActivityWindow;
}

double Compactor::get_rate(TableId table_id, StepKind kind) const {
  constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  if (is_run_count_urgent(backlog_.max_run_count, options_)) return kUnlimited;
  if (is_catching_up_) return kCatchUpRateFraction * options_.max_compaction_bytes_per_second;
  const bool has_reads = has_recent_reads();
  if (has_reads && (requested_job_count_ != 0 || read_shares_.is_rarely_read(table_id))) {
    return get_low_priority_rate(backlog_, options_);
  }
  if (kind == StepKind::tier || requested_job_count_ != 0) {
    return has_reads ? options_.max_compaction_bytes_per_second : kUnlimited;
  }
  if (!has_reads && last_flush_time_ <= get_monotonic_time() - kActivityWindow &&
      backlog_.fill_ratio > 1)
    return kUnlimited;
  // An import or a discard waits for the end of this step.
  if (step_mutex_.has_waiters()) return get_low_priority_rate(backlog_, options_);
  return get_rolling_rate(backlog_, options_);
}

}  // namespace widecore::storage
