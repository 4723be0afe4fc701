#include "cli/bench/load_generator.h"

#include "cli/bench/server_metrics.h"
#include "model/quorum_rule.h"
#include "runtime/cross_core.h"
#include "runtime/metrics.h"
#include "runtime/unix_time.h"

namespace widecore::cli::bench {
namespace {

constexpr size_t kClosedLoopConcurrency = 64;
constexpr size_t kMaxInFlightCount = 20000;
constexpr UserId kNoUser = -1;
constexpr uint64_t kUnknownUserCount = uint64_t{1} << 40;

// A read sees earlier writes only if their replica sets must overlap.
Freshness determine_freshness(const BenchOptions& options) {
  size_t replica_count = get_quorum_size(options.replication_factor);
  switch (options.consistency) {
    case ConsistencyLevel::one:
    case ConsistencyLevel::local_one:
      replica_count = 1;
      break;
    case ConsistencyLevel::two:
    case ConsistencyLevel::three:
      replica_count = static_cast<uint32_t>(options.consistency);
      break;
    default:
      break;
  }
  const bool overlaps =
      do_quorums_intersect(replica_count, replica_count, options.replication_factor);
  return {.includes_loaded_rows = overlaps && options.has_loaded_rows,
          .includes_acknowledged_writes = overlaps,
          .write_timeout = std::chrono::milliseconds(options.timeout_ms)};
}

}  // namespace

LoadGenerator::LoadGenerator(const BenchOptions& options, const Dataset& dataset,
                             WriteTracker& tracker, std::unique_ptr<FeatureTable> table,
                             std::unique_ptr<CandidateTable> candidates)
    : options_(options),
      dataset_(dataset),
      tracker_(tracker),
      table_(std::move(table)),
      candidates_(std::move(candidates)),
      freshness_(determine_freshness(options)),
      read_users_(options.dataset.user_count, options.traffic.read_skew),
      write_users_(options.dataset.user_count, options.traffic.write_skew) {}

Task<Result<>> LoadGenerator::process_users(UserId first_user, UserId end_user,
                                            UserFunction function) {
  finished_user_count_ = 0;
  UserId next_user = first_user + get_core_id();
  const auto run_worker = [&]() -> Task<Result<>> {
    while (next_user < end_user) {
      Result<> result = co_await function(std::exchange(next_user, next_user + get_core_count()));
      if (!result) {
        next_user = end_user;
        co_return result;
      }
      ++finished_user_count_;
    }
    co_return {};
  };
  std::vector<Task<Result<>>> workers(kClosedLoopConcurrency);
  std::ranges::generate(workers, std::ref(run_worker));
  co_return co_await when_all_succeed(std::move(workers));
}

Task<Result<>> LoadGenerator::load_users(UserId first_user, UserId end_user, uint32_t pass) {
  return process_users(first_user, end_user, [this, pass](UserId user) -> Task<Result<>> {
    const uint32_t version_count = options_.dataset.max_version_count;
    for (uint32_t version = pass * version_count / kLoadPassCount;
         version < (pass + 1) * version_count / kLoadPassCount; ++version) {
      CO_RETURN_IF_ERROR(co_await table_->load_version(user, version));
    }
    co_return {};
  });
}

Task<Result<>> LoadGenerator::load_candidates(CandidateId first_id, CandidateId end_id) {
  return process_users(first_id, end_id,
                       [this](CandidateId id) { return candidates_->load_candidate(id); });
}

Task<Result<>> LoadGenerator::verify_users(UserId first_user, UserId end_user) {
  return process_users(first_user, end_user, [this](UserId user) -> Task<Result<>> {
    for (const ReadKind kind : {ReadKind::newest, ReadKind::first_rows}) {
      if (kind == ReadKind::newest && options_.traffic.newest_weight == 0) continue;
      const AnswerChecker checker(dataset_, tracker_, {kind, user}, freshness_);
      CO_ASSIGN_OR_RETURN(const client::ResultSet rows,
                          co_await table_->read_rows_for_setup({kind, user}));
      CO_RETURN_IF_ERROR(checker.check_rows(rows));
    }
    co_return {};
  });
}

ReadRequest LoadGenerator::draw_read(const TrafficPhase& phase, Random& random) const {
  const TrafficOptions& traffic = options_.traffic;
  ReadRequest request;
  request.user = random.draw_bool(traffic.unknown_user_fraction)
                     ? kUnknownUserCount + random.draw_below(kUnknownUserCount)
                     : read_users_.draw_index(random);
  if (phase.user) request.user = *phase.user;
  const double choice = random.draw_fraction() * (traffic.newest_weight + traffic.history_weight +
                                                  traffic.first_rows_weight);
  if (choice < traffic.history_weight) {
    request.kind = ReadKind::history;
    request.feature = random.draw_below(dataset_.get_feature_count(request.user));
  } else if (choice < traffic.history_weight + traffic.first_rows_weight) {
    request.kind = ReadKind::first_rows;
  }
  return request;
}

void LoadGenerator::record_outcome(const TrafficPhase& phase, OperationOutcome outcome) {
  const bool is_read = outcome.is_read;
  const Error* const error = outcome.error;
  outcome.latency = get_monotonic_time() - outcome.intended_time;
  const double budget_ms = is_read ? options_.read_budget_ms : options_.write_budget_ms;
  outcome.is_late = error != nullptr || to_seconds(outcome.latency) * 1000 > budget_ms;
  if (phase.observe_outcome) return phase.observe_outcome(outcome);

  statistics_.seconds[(outcome.intended_time - phase.start_time) / 1s].record_operation(
      is_read, outcome.is_late, error != nullptr);
  if (error != nullptr) {
    outcome.latency =
        std::max<Duration>(outcome.latency, std::chrono::milliseconds(options_.timeout_ms));
    ++statistics_.error_counts[error->code];
    if (statistics_.first_error.empty()) statistics_.first_error = error->message;
  }
  (is_read ? statistics_.read_latency : statistics_.write_latency)
      .record_value(outcome.latency.count());
  if (outcome.wrong_answer != nullptr && statistics_.wrong_answer_count++ == 0)
    statistics_.first_wrong_answer = outcome.wrong_answer->message;
}

Task<> LoadGenerator::run_read(const TrafficPhase& phase, ReadRequest request,
                               MonotonicTime intended_time) {
  const AnswerChecker checker(dataset_, tracker_, request, freshness_);
  const Result<client::ResultSet> rows = co_await table_->read_rows(request);
  const Result<> check = rows ? checker.check_rows(*rows) : Result<>();
  record_outcome(phase, {request.user, /*is_read=*/true, intended_time,
                         rows ? nullptr : &rows.error(), check ? nullptr : &check.error()});
}

Task<> LoadGenerator::run_bid(const TrafficPhase& phase, ReadRequest request,
                              std::vector<CandidateId> ids, MonotonicTime intended_time) {
  CandidateTable::ReadOutcome outcome;
  const auto read_candidates = [&]() -> Task<> {
    outcome = co_await candidates_->read_candidates(std::move(ids),
                                                    freshness_.includes_acknowledged_writes);
  };
  WaitGroup candidate_read;
  candidate_read.spawn(read_candidates());
  const AnswerChecker checker(dataset_, tracker_, request, freshness_);
  const Result<client::ResultSet> rows = co_await table_->read_rows(request);
  const Result<> check = rows ? checker.check_rows(*rows) : Result<>();
  co_await candidate_read.wait();
  if (!rows) outcome.status = std::unexpected(rows.error());
  if (!check) outcome.check = check;
  record_outcome(phase, {request.user, /*is_read=*/true, intended_time,
                         outcome.status ? nullptr : &outcome.status.error(),
                         outcome.check ? nullptr : &outcome.check.error()});
}

Task<> LoadGenerator::run_candidate_write(const TrafficPhase& phase, CandidateId id,
                                          MonotonicTime intended_time) {
  const Result<> result = co_await candidates_->write_candidate(id);
  record_outcome(phase,
                 {kNoUser, /*is_read=*/false, intended_time, result ? nullptr : &result.error()});
}

Task<> LoadGenerator::run_write(const TrafficPhase& phase, UserId user, uint32_t feature,
                                MonotonicTime intended_time) {
  const size_t feature_index = dataset_.get_feature_index(user, feature);
  const FeatureKind kind = dataset_.get_feature_kind(user, feature);
  const WriteVersion version =
      kind == FeatureKind::deleted
          ? tracker_.begin_ordered_write(feature_index, get_wall_microseconds())
          : WriteVersion{tracker_.begin_write(feature_index)};
  const EventTime time = version.time;
  if (kind == FeatureKind::expiring) {
    tracker_.record_send_time(feature_index, time, get_wall_time());
  }
  const Result<client::ResultSet> result = co_await table_->write_row(user, feature, version);
  if (result) tracker_.acknowledge_write(feature_index, time);
  record_outcome(phase,
                 {user, /*is_read=*/false, intended_time, result ? nullptr : &result.error()});
}

bool LoadGenerator::draw_is_read(const TrafficPhase& phase, Random& random) const {
  return !random.draw_bool(phase.write_fraction.value_or(options_.traffic.write_fraction));
}

Task<> LoadGenerator::run_operation(const TrafficPhase& phase, bool is_read, Random& random,
                                    MonotonicTime intended_time) {
  if (is_read && candidates_ != nullptr && !phase.user) {
    const ReadRequest request = draw_read(phase, random);
    return run_bid(phase, request, candidates_->draw_candidates(random), intended_time);
  }
  if (is_read) return run_read(phase, draw_read(phase, random), intended_time);
  const UserId user = phase.user ? *phase.user : write_users_.draw_index(random);
  return run_write(phase, user, random.draw_below(dataset_.get_feature_count(user)), intended_time);
}

template <typename Function>
Task<> LoadGenerator::run_arrivals(const TrafficPhase& phase, double rate, Random& random,
                                   Function start_operation) {
  const Error rejection{ErrorCode::overloaded, "the generator has too many requests in flight"};
  WaitGroup operations;
  double offset_seconds = 0;
  while (true) {
    offset_seconds -= std::log(1 - random.draw_fraction()) / rate;
    const Duration offset(static_cast<int64_t>(offset_seconds * 1e9));
    if (offset >= std::chrono::seconds(phase.duration_seconds)) break;
    const MonotonicTime intended_time = phase.start_time + offset;
    if (intended_time > get_monotonic_time()) co_await sleep_until(intended_time);
    co_await yield_if_needed();
    statistics_.send_delay.record_value(
        std::max(get_monotonic_time() - intended_time, Duration()).count());
    const bool is_rejected = operations.get_pending_count() >= kMaxInFlightCount;
    operations.spawn(start_operation(intended_time, is_rejected ? &rejection : nullptr));
  }
  co_await operations.wait();
}

Task<> LoadGenerator::run_open_loop(const TrafficPhase& phase, Random& random) {
  return run_arrivals(phase, phase.rate, random, [&](MonotonicTime time, const Error* rejection) {
    const bool is_read = draw_is_read(phase, random);
    if (rejection == nullptr) return run_operation(phase, is_read, random, time);
    return invoke_as_task([=, this, &phase] {
      record_outcome(phase, {phase.user.value_or(0), is_read, time, rejection});
    });
  });
}

Task<> LoadGenerator::run_candidate_writes(const TrafficPhase& phase, Random& random) {
  const double rate = options_.ranking.candidate_write_rate / get_core_count();
  if (candidates_ == nullptr || !phase.writes_candidates || rate == 0) co_return;
  co_await run_arrivals(phase, rate, random, [&](MonotonicTime time, const Error* rejection) {
    if (rejection == nullptr)
      return run_candidate_write(phase, candidates_->draw_written_candidate(random), time);
    return invoke_as_task([=, this, &phase] {
      record_outcome(phase, {kNoUser, /*is_read=*/false, time, rejection});
    });
  });
}

Task<> LoadGenerator::run_closed_loop(const TrafficPhase& phase, Random& random) {
  const MonotonicTime end_time = phase.start_time + std::chrono::seconds(phase.duration_seconds);
  for (auto now = std::max(phase.start_time, get_monotonic_time()); now < end_time;
       now = get_monotonic_time()) {
    co_await run_operation(phase, draw_is_read(phase, random), random, now);
    co_await yield_if_needed();
  }
}

Task<> LoadGenerator::run_observed_traffic(TrafficPhase phase) {
  Random random(mix_bits(phase.seed) + get_core_id());
  WaitGroup loops;
  loops.spawn(run_open_loop(phase, random));
  loops.spawn(run_candidate_writes(phase, random));
  co_await loops.wait();
}

Task<> LoadGenerator::run_traffic(TrafficPhase phase) {
  statistics_ = {};
  statistics_.seconds.resize(phase.duration_seconds);
  Random random(mix_bits(phase.seed) + get_core_id());
  co_await sleep_until(phase.start_time);
  const double initial_busy_seconds = get_metric_value(kBusySecondsMetric);
  WaitGroup loops;
  loops.spawn(run_candidate_writes(phase, random));
  if (phase.concurrency == 0) loops.spawn(run_open_loop(phase, random));
  for (uint32_t index = 0; index < phase.concurrency; ++index) {
    loops.spawn(run_closed_loop(phase, random));
  }
  co_await loops.wait();
  statistics_.generator_busy_seconds = get_metric_value(kBusySecondsMetric) - initial_busy_seconds;
  statistics_.thread_count = 1;
}

}  // namespace widecore::cli::bench
