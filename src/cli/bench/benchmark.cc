#include "cli/bench/benchmark.h"

#include <numeric>

#include "base/logging.h"
#include "cli/bench/cpu_times.h"
#include "cli/bench/timeline.h"
#include "runtime/cross_core.h"

namespace widecore::cli::bench {
namespace {

constexpr Duration kProgressInterval = 5s;
constexpr Duration kStartDelay = 100ms;
constexpr Duration kPauseAfterFailure = 2s;
constexpr double kMinRate = 100;
constexpr double kSearchPrecision = 1.05;
constexpr double kConfirmationBackoff = 0.9;
constexpr int kMaxConfirmationCount = 8;
constexpr uint32_t kIngestSampleSize = 10000;

}  // namespace

Benchmark::Benchmark(const BenchOptions& options)
    : options_(options),
      dataset_(options.dataset),
      tracker_(dataset_, get_wall_time().time_since_epoch() / 1ms),
      candidate_tracker_(options.has_candidates() ? options.ranking.candidate_count : 0),
      generators_(get_core_count()),
      next_seed_(options.seed) {}

Task<Result<>> Benchmark::connect_generators() {
  auto results = co_await run_on_all_cores([this]() -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(auto table, co_await FeatureTable::open(options_, dataset_, tracker_));
    auto candidates =
        options_.has_candidates()
            ? std::make_unique<CandidateTable>(options_, candidate_tracker_, table->get_session())
            : nullptr;
    std::unique_ptr<LoadGenerator>& generator = generators_[get_core_id()];
    generator = std::make_unique<LoadGenerator>(options_, dataset_, tracker_, std::move(table),
                                                std::move(candidates));
    if (options_.has_candidates())
      co_return co_await generator->get_candidates().prepare_statements();
    co_return {};
  });
  for (Result<>& result : results) CO_RETURN_IF_ERROR(std::move(result));
  co_return {};
}

Task<Result<>> Benchmark::run_user_phase(std::string name, uint64_t user_count, UserPhase phase) {
  const MonotonicTime start_time = get_monotonic_time();
  std::vector<Result<>> results;
  const auto run_everywhere = [&]() -> Task<> {
    results = co_await run_on_all_cores([&] { return phase(*generators_[get_core_id()]); });
  };
  WaitGroup running;
  running.spawn(run_everywhere());
  while (!co_await running.wait_until(get_monotonic_time() + kProgressInterval)) {
    const auto counts = co_await run_on_all_cores(
        [this] { return generators_[get_core_id()]->get_finished_user_count(); });
    log_info("{}: {} of {} partitions", name, std::reduce(counts.begin(), counts.end()),
             user_count);
  }
  for (Result<>& result : results) {
    if (!result) co_return make_error(result.error().code, "{}: {}", name, result.error().message);
  }
  log_info("{}: {} partitions in {:.1f} s", name, user_count,
           to_seconds(get_monotonic_time() - start_time));
  co_return {};
}

Task<Result<>> Benchmark::load_missing_users() {
  FeatureTable& table = generators_[0]->get_table();
  CO_ASSIGN_OR_RETURN(const uint32_t loaded_count, co_await table.read_loaded_user_count());
  const uint32_t user_count = options_.dataset.user_count;
  log_info("{} has {} loaded users", format_table_name(options_, dataset_), loaded_count);
  if (loaded_count >= user_count) co_return {};
  CO_RETURN_IF_ERROR(co_await load_users(loaded_count, user_count));
  co_return co_await table.write_loaded_user_count(user_count);
}

Task<Result<>> Benchmark::load_missing_candidates() {
  CandidateTable& table = generators_[0]->get_candidates();
  CO_ASSIGN_OR_RETURN(const uint32_t loaded_count, co_await table.read_loaded_count());
  const uint32_t count = options_.ranking.candidate_count;
  log_info("{} candidates are loaded", loaded_count);
  if (loaded_count >= count) co_return {};
  CO_RETURN_IF_ERROR(co_await run_user_phase(
      "load of candidates", count - loaded_count,
      [&](LoadGenerator& generator) { return generator.load_candidates(loaded_count, count); }));
  co_return co_await table.write_loaded_count(count);
}

// The last part records the whole load. If another part is missing, reads report wrong answers.
Task<Result<>> Benchmark::load_user_part() {
  const auto [index, count] = options_.load_part;
  if (index >= count) {
    co_return make_error(ErrorCode::invalid_argument,
                         "--load-part: index {} is not less than count {}", index, count);
  }
  const uint64_t user_count = options_.dataset.user_count;
  CO_RETURN_IF_ERROR(
      co_await load_users(user_count * index / count, user_count * (index + 1) / count));
  if (index + 1 != count) co_return {};
  co_return co_await generators_[0]->get_table().write_loaded_user_count(user_count);
}

Task<Result<>> Benchmark::load_users(UserId first_user, UserId end_user) {
  for (uint32_t pass = 0; pass < kLoadPassCount; ++pass) {
    CO_RETURN_IF_ERROR(
        co_await run_user_phase(fmt::format("load pass {} of {}", pass + 1, kLoadPassCount),
                                end_user - first_user, [&](LoadGenerator& generator) {
                                  return generator.load_users(first_user, end_user, pass);
                                }));
  }
  co_return {};
}

Task<std::optional<ServerMetrics>> Benchmark::fetch_metrics() {
  return fetch_server_metrics(generators_[0]->get_table().get_session().get_topology().addresses,
                              options_.metrics_port);
}

// The closed-loop load outruns compaction, unlike production traffic. This forces nothing.
Task<> Benchmark::wait_for_compaction() {
  for (double previous_bytes = std::numeric_limits<double>::infinity();;) {
    const std::optional<ServerMetrics> metrics = co_await fetch_metrics();
    if (!metrics || metrics->backlog_bytes >= previous_bytes) break;
    // Once the wait has begun, it includes the standby spans, which the ratio does not count.
    if (previous_bytes == std::numeric_limits<double>::infinity() &&
        metrics->max_backlog_ratio <= 1)
      break;
    log_info("waiting for the load's compaction backlog of {:.0f} MB",
             metrics->backlog_bytes / 1e6);
    previous_bytes = metrics->backlog_bytes;
    co_await sleep_for(kProgressInterval);
  }
}

// An operation that is still in flight kStartDelay after its interval counts only in the run.
Task<> Benchmark::record_intervals(const TrafficPhase& phase, RunResult& run) {
  const uint32_t interval_seconds = phase.duration_seconds > 30 ? 10 : 2;
  CpuTimes cpu_times = read_cpu_times();
  for (uint32_t end = interval_seconds; end <= phase.duration_seconds; end += interval_seconds) {
    const MonotonicTime end_time = phase.start_time + std::chrono::seconds(end);
    co_await sleep_until(end_time);
    const CpuTimes previous_cpu_times = std::exchange(cpu_times, read_cpu_times());
    RunInterval interval{.end_second = end,
                         .duration_seconds = interval_seconds,
                         .steal_fraction = compute_steal_fraction(previous_cpu_times, cpu_times),
                         .metrics_before = run.intervals.empty()
                                               ? run.metrics_before
                                               : run.intervals.back().metrics_after};
    if (run.metrics_before) interval.metrics_after = co_await fetch_metrics();
    co_await sleep_until(end_time + kStartDelay);
    const auto counts = co_await run_on_all_cores([&] {
      SecondCounts sum;
      const auto& seconds = generators_[get_core_id()]->get_statistics().seconds;
      for (uint32_t index = end - interval_seconds; index < end; ++index)
        sum.add_counts(seconds[index]);
      return sum;
    });
    for (const SecondCounts& count : counts) interval.totals.add_counts(count);
    log_info("{}", format_interval(interval));
    run.intervals.push_back(std::move(interval));
  }
}

Task<RunResult> Benchmark::run_traffic(double rate, uint32_t duration_seconds, bool logs_progress) {
  RunResult run{.rate = rate,
                .seed = next_seed_++,
                .replication_factor = options_.replication_factor,
                .mean_row_bytes = dataset_.get_mean_row_bytes()};
  run.metrics_before = co_await fetch_metrics();
  const TrafficPhase phase{rate / get_core_count(),
                           (options_.concurrency + get_core_count() - 1) / get_core_count(),
                           get_monotonic_time() + kStartDelay, duration_seconds, run.seed};
  const CpuTimes initial_cpu_times = read_cpu_times();
  WaitGroup progress;
  if (logs_progress) progress.spawn(record_intervals(phase, run));
  co_await run_on_all_cores([&] { return generators_[get_core_id()]->run_traffic(phase); });
  run.steal_fraction = compute_steal_fraction(initial_cpu_times, read_cpu_times());
  co_await progress.wait();
  run.metrics_after = co_await fetch_metrics();
  for (const auto& generator : generators_) run.statistics.merge_from(generator->get_statistics());
  if (options_.concurrency != 0) {
    const SecondCounts totals = run.statistics.compute_totals();
    run.rate = static_cast<double>(totals.read_count + totals.write_count - totals.error_count) /
               duration_seconds;
  }
  if (!run.statistics.first_error.empty())
    log_warning("first error: {}", run.statistics.first_error);
  if (run.statistics.wrong_answer_count != 0) {
    log_error("first wrong answer: {}", run.statistics.first_wrong_answer);
    has_wrong_answer_ = true;
  }
  co_return run;
}

// A rate fails only if it fails twice: one disturbance of the machine would end the search early.
Task<bool> Benchmark::run_search_step(double rate) {
  for (int attempt = 0; attempt < 2 && !has_wrong_answer_; ++attempt) {
    const RunResult& step =
        result_.search_steps.emplace_back(co_await run_traffic(rate, options_.step_seconds, false));
    log_info("search: {}", format_run(step));
    if (step.has_passed()) co_return true;
    co_await sleep_for(kPauseAfterFailure);
  }
  co_return false;
}

// Doubles or halves the rate until the outcome changes, then bisects. Returns 0 if nothing passes.
Task<double> Benchmark::search_rate() {
  double passed_rate = 0;
  double failed_rate = 0;
  for (double rate = options_.start_rate; rate >= kMinRate && !has_wrong_answer_;) {
    (co_await run_search_step(rate) ? passed_rate : failed_rate) = rate;
    if (failed_rate == 0 || passed_rate == 0) {
      rate = failed_rate == 0 ? rate * 2 : rate / 2;
    } else if (failed_rate > passed_rate * kSearchPrecision) {
      rate = std::round(std::sqrt(passed_rate * failed_rate));
    } else {
      break;
    }
  }
  co_return passed_rate;
}

Task<bool> Benchmark::measure_rate(double rate) {
  for (uint32_t index = 0; index < options_.run_count && !has_wrong_answer_; ++index) {
    const RunResult& run =
        result_.runs.emplace_back(co_await run_traffic(rate, options_.duration_seconds, true));
    log_info("run {} of {}: {}", index + 1, options_.run_count, format_run(run));
    if (!run.has_passed() && options_.searches_rate()) co_return false;
  }
  co_return !has_wrong_answer_;
}

Task<Result<BenchResult>> Benchmark::run_workload() {
  CO_RETURN_IF_ERROR(co_await FeatureTable::create_schema(options_, dataset_));
  CO_RETURN_IF_ERROR(co_await connect_generators());
  if (options_.load_part.second != 0) {
    CO_RETURN_IF_ERROR(co_await load_user_part());
    co_return BenchResult();
  }
  const auto verify_users = [this](uint32_t user_count) {
    return run_user_phase("verify", user_count, [user_count](LoadGenerator& generator) {
      return generator.verify_users(0, user_count);
    });
  };
  if (options_.has_loaded_rows) CO_RETURN_IF_ERROR(co_await load_missing_users());
  if (options_.has_candidates()) CO_RETURN_IF_ERROR(co_await load_missing_candidates());
  tracker_.set_load_end_time(get_wall_time());
  if (!options_.skips_compaction_wait) co_await wait_for_compaction();
  if (options_.warms_cache && !options_.skips_cache_warmup)
    CO_RETURN_IF_ERROR(co_await verify_users(options_.dataset.user_count));
  if (options_.prints_timeline) {
    CO_RETURN_IF_ERROR(co_await run_timeline(options_, generators_));
    co_return BenchResult();
  }
  if (options_.warmup_seconds != 0) {
    const RunResult warmup = co_await run_traffic(
        options_.rate != 0 ? options_.rate : options_.start_rate, options_.warmup_seconds, true);
    log_info("warm-up: {}", format_run(warmup));
  }

  if (!options_.searches_rate()) {
    if (co_await measure_rate(options_.rate)) result_.rate = result_.runs.back().rate;
  } else {
    double rate = co_await search_rate();
    for (int count = 0; count < kMaxConfirmationCount && rate != 0 && result_.rate == 0; ++count) {
      if (co_await measure_rate(rate)) result_.rate = rate;
      rate = std::round(rate * kConfirmationBackoff);
    }
  }
  if (has_wrong_answer_)
    co_return make_error(ErrorCode::corruption, "the server gave a wrong answer");
  if (!options_.has_loaded_rows) {
    CO_RETURN_IF_ERROR(
        co_await verify_users(std::min(kIngestSampleSize, options_.dataset.user_count)));
  }
  co_return std::move(result_);
}

}  // namespace widecore::cli::bench
