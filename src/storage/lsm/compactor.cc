#include "storage/lsm/compactor.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"

namespace widecore::storage {
namespace {

constexpr Duration kRetryDelay = 1s;
// Until the runs of a read part are resident, as after a restart, each costs a lookup a disk read.
constexpr double kLoadUrgency = 0.75;
// This long after the last flush, the merge for expected lookups precedes the tier merges.
constexpr Duration kBulkLoadTimeout = 2s;
// The runs that a bulk load left are no reason to delay the lookups that follow it.
constexpr double kMaxUrgencyWithoutFlushes = 0.25;
// On a saturated disk, the standby merges yield to lookups, and their parts become tiered.
constexpr double kMaxPacedUrgency = 0.6;
// The inputs of a step stay resident until it ends, so its resident output is at most this fraction
// of the budget.
constexpr uint64_t kBudgetToResidentFileRatio = 16;
// This fraction of the budget is never lent: it is for the next flush and the output of a step.
constexpr double kUnlentResidentFraction = 0.14;
// The last file of each span is smaller than the files that it may recycle.
constexpr double kMaxBaseSlackFraction = 0.125;
constexpr Duration kGarbageEstimatePeriod = 5s;
// Data that a step could not purge, because of older data elsewhere, is retried after this long.
constexpr Duration kResidualRetryDelay = 10min;
// The sweep rewrites 5.3 GiB of a core's data a day at most, and starts this long after the core.
constexpr uint64_t kSweepBytesPerSecond = 64_KiB;
constexpr Duration kInitialSweepDelay = 10min;
constexpr Duration kSweepRetryDelay = 1h;
constexpr double kMinUnproductiveOutputRatio = 0.9;
constexpr uint64_t kOversizedFileRatio = 2;  // To the target size.
// No flush waits while the run count is below this fraction of its limit.
constexpr size_t kUnpacedRunCountDivisor = 2;

Counter& register_output_counter(std::string kind) {
  return register_counter("widecore_compaction_written_bytes_total", "Bytes written by compaction",
                          {{"kind", std::move(kind)}});
}

template <typename Predicate>
RunList filter_runs(std::span<const std::shared_ptr<const Run>> runs, Predicate is_included) {
  RunList included;
  std::ranges::copy_if(runs, std::back_inserter(included),
                       [&](const auto& run) { return is_included(run->id); });
  return included;
}

// Without lookups, the merges of a standby part use only spare capacity.
bool is_paced(const RollingMerge& merge) {
  return merge.part->role == ReadRole::standby && merge.part->is_observed;
}

uint64_t measure_files_in_spans(const Run& run, const SpanList& spans) {
  uint64_t size_bytes = 0;
  for (const RunFile& file : run.files) {
    const TokenSpan* span = find_span_from(spans, file.span.first);
    if (span != nullptr && span->overlaps_span(file.span)) size_bytes += file.size_bytes;
  }
  return size_bytes;
}

// Ends `span` where the role of its first token ends.
TokenSpan limit_to_one_role(TokenSpan span, const SpanList& read_spans) {
  const TokenSpan* next = find_span_from(read_spans, span.first);
  if (next == nullptr) return span;
  return span.intersect_with({.last = next->first <= span.first ? next->last : next->first - 1});
}

}  // namespace

Compactor::Compactor(const LsmOptions& options, SSTableContext& context, VersionSet& versions)
    : options_(options),
      context_(context),
      versions_(versions),
      written_bytes_{&register_output_counter("tier"), &register_output_counter("rolling"),
                     &register_output_counter("standby"), &register_output_counter("middle"),
                     &register_output_counter("reclaim")},
      error_count_(register_counter("widecore_compaction_errors_total",
                                    "Compaction steps that failed and were retried")),
      flush_wait_count_(register_counter("widecore_compaction_flush_waits_total",
                                         "Flushes that waited for compaction")) {}

void Compactor::start_loops() {
  handle_version_change();
  spawn(SchedulingClass::compaction, run_step_loop());
  spawn(SchedulingClass::compaction, run_role_loop());
}

void Compactor::handle_version_change() {
  read_roles_.update_parts(versions_.get_tables());
  update_plan();
}

Task<> Compactor::run_role_loop() {
  while (true) {
    co_await is_role_update_due_.wait();
    is_role_update_due_.reset();
    if (read_roles_.update_parts(versions_.get_tables())) update_plan();
  }
}

void Compactor::update_plan() {
  const TablePartList& parts = read_roles_.get_parts();
  backlog_ = measure_backlog(parts, options_);
  // What an earlier start of the rolling merge frees is for the row cache.
  resident_set_.select_runs(parts, backlog_.observed_start_ratio / backlog_.expected_start_ratio);
  rolling_merges_ = plan_rolling_merges(parts, backlog_, options_);
  report_backlog();
  std::erase_if(cursors_, [&](const auto& entry) {
    return !versions_.get_tables().contains(entry.first.first);
  });
  wake_loop();
  has_progressed_.notify_all();
}

bool Compactor::has_recent_flush() const {
  return last_flush_time_ > get_monotonic_time() - kBulkLoadTimeout;
}

double Compactor::limit_without_flushes(double urgency) const {
  const bool may_flush_wait =
      has_recent_flush() || backlog_.max_run_count + 1 >= options_.max_run_count;
  return may_flush_wait ? urgency : std::min(urgency, kMaxUrgencyWithoutFlushes);
}

double Compactor::get_job_urgency() const {
  if (jobs_.empty()) return 0;
  return std::max(tier_pacer_.get_urgency(get_monotonic_time()),
                  limit_without_flushes(get_run_count_urgency(backlog_, options_)));
}

double Compactor::get_rolling_urgency() const {
  if (rolling_merges_.empty()) return 0;
  const double urgency = rolling_merges_.front().urgency;
  if (std::ranges::none_of(rolling_merges_, is_paced)) return urgency;
  return std::max(urgency,
                  std::min(standby_pacer_.get_urgency(get_monotonic_time()), kMaxPacedUrgency));
}

void Compactor::report_backlog() {
  backlog_reporter_.set_backlog(
      std::max({get_job_urgency(), get_rolling_urgency(), is_loading_ ? kLoadUrgency : 0,
                get_garbage_urgency(versions_.get_tables())}));
}

Task<Result<bool>> Compactor::load_read_chunk() {
  Result<bool> has_loaded = co_await resident_set_.load_missing_chunk(ReadRole::read);
  const bool is_loading = has_loaded.value_or(false);
  if (std::exchange(is_loading_, is_loading) != is_loading) report_backlog();
  co_return has_loaded;
}

void Compactor::record_flush(const std::map<TableId, Run>& runs) {
  last_flush_time_ = get_monotonic_time();
  pace_merges(runs);
  for (const auto& [table_id, run] : runs) {
    read_roles_.record_flush(table_id, run.size_bytes);
    const SSTable* previous = nullptr;
    for (const RunFile& file : run.files) {
      if (std::exchange(previous, file.sstable.get()) != file.sstable.get()) {
        resident_set_.track_sstable(file.sstable);
      }
    }
  }
}

// Only the merges that are still due from earlier flushes add to the debts.
void Compactor::pace_merges(const std::map<TableId, Run>& flushed_runs) {
  const auto measure_flush = [&](TableId table_id, const SpanList& spans) {
    const auto run = flushed_runs.find(table_id);
    return run == flushed_runs.end() ? 0 : measure_files_in_spans(run->second, spans);
  };
  std::map<std::pair<TableId, ReadRole>, double> tier_bytes_by_part;
  for (const MergeJob& job : jobs_) {
    if (!job.role) continue;
    double& bytes = tier_bytes_by_part[{job.table_id, *job.role}];
    bytes = std::max(
        bytes, get_required_tier_bytes(measure_flush(job.table_id, job.spans), job.input_bytes));
  }
  double tier_bytes = 0;
  for (const auto& [part, bytes] : tier_bytes_by_part) tier_bytes += bytes;
  double standby_bytes = 0;
  for (const RollingMerge& merge : rolling_merges_) {
    if (!is_paced(merge)) continue;
    standby_bytes +=
        get_required_standby_bytes(measure_flush(merge.part->table_id, merge.part->spans));
  }
  uint64_t flushed_bytes = 0;
  for (const auto& [table_id, run] : flushed_runs) flushed_bytes += run.size_bytes;
  const uint64_t step_bytes = std::max(flushed_bytes, get_target_file_size(backlog_, options_));
  tier_pacer_.record_flush(tier_bytes, step_bytes, last_flush_time_);
  standby_pacer_.record_flush(standby_bytes, step_bytes, last_flush_time_);
}

size_t Compactor::get_spare_resident_bytes() const {
  const ResidentBudget& budget = context_.resident_budget;
  const auto max_lent_bytes = static_cast<size_t>((1 - kUnlentResidentFraction) * budget.max_bytes);
  const size_t needed_bytes = std::max(resident_set_.get_selected_bytes(), budget.used_bytes);
  return max_lent_bytes - std::min(needed_bytes, max_lent_bytes);
}

void Compactor::set_lent_resident_bytes(size_t size_bytes) {
  // Selected chunks may have found no capacity.
  if (size_bytes < std::exchange(context_.resident_budget.lent_bytes, size_bytes)) wake_loop();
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
  next_sweep_time_ = get_monotonic_time() + kInitialSweepDelay;
  while (true) {
    co_await sleep_for(kGarbageEstimatePeriod);
    co_await update_garbage_estimates(false);
    if (get_monotonic_time() >= next_sweep_time_) {
      sweep_target_ = select_sweep_target(versions_.get_tables());
    }
    if (sweep_target_ || select_garbage_table(versions_.get_tables())) wake_loop();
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

Task<Semaphore::Permit> Compactor::pause_steps() {
  // An import or a discard waits for the end of the current step.
  const BacklogReporter backlog_reporter(SchedulingClass::compaction, 0.5);
  co_return co_await step_mutex_.acquire();
}

Task<> Compactor::wait_for_capacity() {
  if (backlog_.max_run_count < run_count_limit_) co_return;
  flush_wait_count_.increment();
  // The current step may be one that has no urgency of its own.
  const BacklogReporter backlog_reporter(SchedulingClass::compaction, 1);
  while (backlog_.max_run_count >= run_count_limit_) co_await has_progressed_.wait();
}

void Compactor::pace_flushes(double merged_fraction) {
  const size_t max_count = options_.max_run_count;
  const size_t initial_limit = initial_run_count_limit_.value_or(
      std::clamp(backlog_.max_run_count + 1, max_count / kUnpacedRunCountDivisor, max_count));
  initial_run_count_limit_ = merged_fraction < 1 ? std::optional(initial_limit) : std::nullopt;
  const size_t limit =
      initial_limit + static_cast<size_t>(merged_fraction * (max_count - initial_limit));
  if (std::exchange(run_count_limit_, limit) <= backlog_.max_run_count &&
      backlog_.max_run_count < limit) {
    has_progressed_.notify_all();
  }
}

Task<> Compactor::wait_until_idle() {
  while (!is_idle_) co_await has_progressed_.wait();
}

Task<Result<>> Compactor::compact_table(TableId table_id) {
  ++requested_job_count_;
  const BacklogReporter backlog_reporter(SchedulingClass::compaction, 0.25);  // The caller waits.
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

Task<> Compactor::run_step_loop() {
  while (true) {
    Semaphore::Permit permit = co_await step_mutex_.acquire();
    has_work_.reset();
    Result<bool> has_worked = co_await run_next_step();
    if (!has_worked && has_worked.error().code == ErrorCode::disk_full) {
      if (Result<bool> has_shrunk = co_await shrink_sstable(); has_shrunk != false) {
        has_worked = std::move(has_shrunk);
      }
    }
    permit.release();
    if (!has_worked) {
      error_count_.increment();
      log_error("compaction failed and will be retried: {}", has_worked.error().message);
      co_await sleep_for(kRetryDelay);
    } else if (!*has_worked && !has_work_.is_set()) {
      is_idle_ = true;
      has_progressed_.notify_all();
      co_await has_work_.wait();
    }
    co_await yield_if_needed();
  }
}

// Returns from the calling coroutine if `attempt` has failed or has done a step.
#define CO_RETURN_IF_DONE(attempt) \
  if (Result<bool> has_worked = (attempt); !has_worked || *has_worked) co_return has_worked

Task<Result<bool>> Compactor::run_next_step() {
  plan_tier_jobs();
  report_backlog();
  if (!is_tier_job_urgent()) {
    CO_RETURN_IF_DONE(co_await load_read_chunk());
    CO_RETURN_IF_DONE(co_await rewrite_sparse_file());
    if (!std::exchange(was_last_step_rolling_, false) ||
        !select_garbage_table(versions_.get_tables())) {
      CO_RETURN_IF_DONE(co_await advance_rolling_merges(true));
    }
  }
  if (!jobs_.empty()) {
    if (std::exchange(is_loading_, false)) report_backlog();
    if (requested_job_count_ == 0 &&
        should_purge_before_tier_merges(versions_.get_tables(), backlog_, options_)) {
      CO_RETURN_IF_DONE(co_await purge_garbage());
    }
    CO_RETURN_IF_ERROR(co_await advance_job(std::prev(jobs_.end())));
    co_return true;
  }
  CO_RETURN_IF_DONE(co_await purge_garbage());
  CO_RETURN_IF_DONE(co_await advance_rolling_merges(false));
  CO_RETURN_IF_DONE(co_await sweep_garbage());
  co_return co_await resident_set_.load_missing_chunk(ReadRole::standby);
}

#undef CO_RETURN_IF_DONE

// Lookups gain more from the rolling merge, unless the runs are so many that flushes may soon wait.
// A large job takes long to remove any.
bool Compactor::is_tier_job_urgent() const {
  const double priority = limit_without_flushes(get_tier_priority(backlog_, options_));
  if (jobs_.empty() || priority == 0) return false;
  return priority == 1 ||
         measure_span(list_job_inputs(jobs_.back()), TokenSpan()) <= options_.resident_budget_bytes;
}

void Compactor::plan_tier_jobs() {
  for (const auto& part : read_roles_.get_parts()) {
    // A merge within one of two parts must not move data out of their common base run.
    const auto runs = part->is_whole_table() ? std::span(part->runs) : part->get_upper_runs();
    const RunList free_runs = filter_runs(runs, [&](RunId run_id) {
      return std::ranges::none_of(jobs_, [&](const MergeJob& job) {
        return job.role.value_or(part->role) == part->role && job.run_ids.contains(run_id);
      });
    });
    std::set<RunId> run_ids = select_tier_runs(free_runs, options_);
    if (run_ids.empty()) continue;
    uint64_t input_bytes = 0;
    for (const auto& run : free_runs)
      input_bytes += run_ids.contains(run->id) ? run->size_bytes : 0;
    jobs_.push_back({part->table_id, part->role, part->spans, std::move(run_ids), input_bytes});
  }
}

RunList Compactor::list_job_inputs(const MergeJob& job) const {
  RunList inputs = restrict_runs(filter_runs(versions_.get_snapshot(job.table_id)->runs,
                                             [&](RunId id) { return job.run_ids.contains(id); }),
                                 job.spans);
  std::erase_if(inputs, [](const auto& run) { return run->files.empty(); });
  std::ranges::sort(inputs, std::greater(), &Run::size_bytes);
  return inputs;
}

Task<Result<>> Compactor::advance_job(std::list<MergeJob>::iterator job) {
  RunList inputs = list_job_inputs(*job);
  const auto span = select_step_span(inputs, job->cursor, get_target_file_size(backlog_, options_),
                                     job->garbage_rule);
  Result<> result;
  if (span) {
    const bool is_resident =
        job->role && may_stay_resident(*job->role, measure_span(inputs, TokenSpan()));
    const Result<Token> next_cursor = co_await run_step(
        {MergeKind::tier, job->table_id, std::move(inputs), *span, job->spans, is_resident});
    if (!next_cursor) {
      result = std::unexpected(next_cursor.error());
    } else if (job->cursor = *next_cursor; job->cursor != kMinToken) {
      co_return {};
    }
  }
  if (result && list_job_inputs(*job).size() > 1) {
    // Another run became the largest during the pass, which left data behind the cursor.
    job->cursor = kMinToken;
    co_return {};
  }
  if (job->outcome) *job->outcome = result;
  jobs_.erase(job);
  has_progressed_.notify_all();
  co_return result;
}

Token Compactor::get_cursor(TableId table_id, MergeKind kind) const {
  if (kind == MergeKind::rolling) return versions_.get_snapshot(table_id)->compaction_cursor;
  const auto cursor = cursors_.find({table_id, kind});
  return cursor == cursors_.end() ? kMinToken : cursor->second;
}

// Only a large partition makes a file oversized. Each pass would rewrite all of it, and leave the
// bulk load at most `max_run_count` flushes meanwhile.
bool Compactor::should_defer_merge(const RollingMerge& merge, TokenSpan span) const {
  if (merge.part->is_observed || !has_recent_flush()) return false;
  const auto files = merge.list_inputs().front()->get_files_from(span.first);
  return !files.empty() && files.front().span.overlaps_span(span) &&
         files.front().size_bytes > kOversizedFileRatio * get_target_file_size(backlog_, options_);
}

Task<Result<bool>> Compactor::advance_rolling_merges(bool only_for_lookups) {
  for (const RollingMerge& merge : std::vector(rolling_merges_)) {
    // A rolling merge that is always due must not starve a more urgent one of the standby spans.
    if (only_for_lookups && is_paced(merge)) break;
    if (only_for_lookups &&
        (merge.kind != MergeKind::rolling || (!merge.part->is_observed && has_recent_flush()))) {
      continue;
    }
    const TableId table_id = merge.part->table_id;
    const std::optional<TokenSpan> span = co_await select_rolling_span(
        merge, get_cursor(table_id, merge.kind), get_target_file_size(backlog_, options_));
    if (!span) continue;
    if (should_defer_merge(merge, *span)) {
      deferral_timer_.arm_at(last_flush_time_ + kBulkLoadTimeout);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const Token cursor,
                        co_await run_step({merge.kind, table_id, merge.list_inputs(), *span}));
    cursors_[{table_id, merge.kind}] = cursor;
    was_last_step_rolling_ = true;
    co_return true;
  }
  co_return false;
}

Task<Result<Token>> Compactor::reclaim_span(TableId table_id, TokenSpan span) {
  return run_step({MergeKind::reclaim, table_id, versions_.get_snapshot(table_id)->runs,
                   limit_to_one_role(span, read_roles_.get_read_spans(table_id))});
}

Task<Result<bool>> Compactor::purge_garbage() {
  const std::optional<TableId> table_id = select_garbage_table(versions_.get_tables());
  if (!table_id) co_return false;
  for (const Token cursor : {get_cursor(*table_id, MergeKind::reclaim), kMinToken}) {
    const auto span =
        select_step_span(versions_.get_snapshot(*table_id)->runs, cursor,
                         get_target_file_size(backlog_, options_), GarbageRule::substantial);
    if (!span) continue;
    CO_ASSIGN_OR_RETURN(const Token next_cursor, co_await reclaim_span(*table_id, *span));
    cursors_[{*table_id, MergeKind::reclaim}] = next_cursor;
    co_return true;
  }
  co_return false;
}

Task<Result<bool>> Compactor::sweep_garbage() {
  const std::optional<SweepTarget> target = std::exchange(sweep_target_, std::nullopt);
  if (!target) co_return false;
  const RunList runs = versions_.get_snapshot(target->table_id)->runs;
  const auto span = select_step_span(runs, target->first_token,
                                     get_target_file_size(backlog_, options_), GarbageRule::any);
  if (!span) co_return false;
  next_sweep_time_ = MonotonicTime::max();
  const Result<Token> next_token = co_await reclaim_span(target->table_id, *span);
  next_sweep_time_ = get_monotonic_time() + (next_token ? Duration() : kSweepRetryDelay);
  CO_RETURN_IF_ERROR(next_token);
  const TokenSpan merged_span{span->first, *next_token == kMinToken ? kMaxToken : *next_token - 1};
  next_sweep_time_ += std::chrono::seconds(measure_span(runs, merged_span) / kSweepBytesPerSecond);
  co_return true;
}

Task<Result<bool>> Compactor::rewrite_sparse_file() {
  for (const auto& [table_id, version] : versions_.get_tables()) {
    const auto span = select_sparse_span(*version, get_target_file_size(backlog_, options_));
    if (!span) continue;
    CO_RETURN_IF_ERROR(co_await reclaim_span(table_id, *span));
    co_return true;
  }
  co_return false;
}

Task<Result<bool>> Compactor::shrink_sstable() {
  const std::optional<ShrinkTarget> target = select_shrink_target(versions_.get_tables());
  if (!target) co_return false;
  SpanList spans;
  for (const RunFile& file : target->run->files) spans.push_back(file.span);
  CO_RETURN_IF_ERROR(co_await run_step({.kind = MergeKind::reclaim,
                                        .table_id = target->table_id,
                                        .inputs = {target->run},
                                        .span = {spans.front().first, spans.back().last},
                                        .included_spans = spans,
                                        .shrink_target = &*target}));
  co_return true;
}

Task<Result<CompactionOutput>> Compactor::merge_step_inputs(const Step& step,
                                                            SSTableWriterOptions writer_options,
                                                            Purger& purger) {
  CompactionStep merge(context_, step.inputs, step.span, writer_options, purger);
  merge.set_progress_listener(std::bind_front(&Compactor::pace_flushes, this));
  Result<CompactionOutput> output = co_await merge.merge_inputs();
  pace_flushes(1);  // An error may have ended the merge within a partition.
  co_return output;
}

Task<Result<Token>> Compactor::run_step(Step step) {
  CO_RETURN_IF_ERROR(co_await versions_.discard_failed_commits());
  const RunId target_id = step.inputs.front()->id;
  const RunList& current_runs = versions_.get_snapshot(step.table_id)->runs;
  const bool is_base = !current_runs.empty() && target_id == current_runs.front()->id;
  // The margin is for the index, and keeps the writer from ending the file before the input.
  const uint64_t input_size =
      step.shrink_target ? step.shrink_target->live_bytes : measure_span(step.inputs, step.span);
  uint64_t file_size = std::min(get_target_file_size(backlog_, options_),
                                std::max<uint64_t>(input_size + input_size / 16, kChunkSize));
  if (step.is_resident) {
    file_size =
        std::min(file_size, std::max(options_.resident_budget_bytes / kBudgetToResidentFileRatio,
                                     options_.min_file_size));
  }
  SSTableWriterOptions writer_options{.expected_size = file_size, .is_resident = step.is_resident};
  // The output of a requested compaction has tokens of both roles.
  const bool has_one_role =
      step.kind != MergeKind::tier || step.included_spans.front() != TokenSpan();
  writer_options.is_rarely_read =
      has_one_role && read_roles_.is_rarely_read(step.table_id, step.span.first);
  if (is_base) writer_options.max_slack_fraction = kMaxBaseSlackFraction;
  if (step.shrink_target) {
    writer_options.max_slack_fraction = 0;
  } else if (admit_merge_) {
    CO_RETURN_IF_ERROR(co_await admit_merge_(file_size));
  }
  Purger purger(purge_environment_ ? &*purge_environment_ : nullptr, versions_, step.inputs,
                step.span);
  CO_ASSIGN_OR_RETURN(const CompactionOutput output,
                      co_await merge_step_inputs(step, writer_options, purger));

  // After a step that freed much, the estimate is mostly of ranges whose horizon is about to pass.
  if (output.sstable && is_base && purge_environment_ &&
      output.sstable->get_index().data_size >
          kMinUnproductiveOutputRatio * measure_span(step.inputs, output.span)) {
    output.sstable->get_garbage() = {
        .residual_bytes = estimate_garbage(*output.sstable, *purge_environment_),
        .retry_time = get_monotonic_time() + kResidualRetryDelay};
  }
  if (output.sstable && step.shrink_target) {
    // The tombstones of other runs still cover the same rows.
    const SSTable& input = *step.inputs.front()->files.front().sstable;
    GarbageEstimate& garbage = output.sstable->get_garbage();
    garbage.must_be_rewritten = input.get_garbage().must_be_rewritten;
    garbage.deleted_bytes = static_cast<uint64_t>(
        static_cast<double>(input.get_garbage().deleted_bytes) *
        output.sstable->get_index().data_size / (input.get_index().data_size + 1));
  }
  if (step.kind != MergeKind::rolling) {
    (step.kind == MergeKind::tier ? tier_pacer_ : standby_pacer_)
        .record_merge(measure_span(step.inputs, output.span));
  }
  const Token next_cursor = output.span.last == kMaxToken ? kMinToken : output.span.last + 1;
  CO_RETURN_IF_ERROR(co_await versions_.commit_edit([&](VersionEdit& edit) {
    TableVersion& version = edit.edit_table(step.table_id);
    for (const auto& input : step.inputs) {
      Run run = version.copy_run(input->id);
      for (const TokenSpan included : step.included_spans) {
        if (included.overlaps_span(output.span))
          run.remove_span(included.intersect_with(output.span));
      }
      if (run.id == target_id && output.sstable) {
        for (RunFile& file : split_file(RunFile(output.sstable), step.included_spans)) {
          run.add_file(std::move(file));
        }
      }
      version.store_run(std::move(run));
    }
    if (output.sstable) resident_set_.track_sstable(output.sstable);
    if (step.kind == MergeKind::rolling) version.compaction_cursor = next_cursor;
  }));
  co_await purger.report_purged_partitions();
  if (output.sstable) {
    written_bytes_[std::to_underlying(step.kind)]->increment(output.sstable->get_index().data_size);
  }
  co_return next_cursor;
}

}  // namespace widecore::storage
