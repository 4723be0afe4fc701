#pragma once

#include <functional>

#include "cli/bench/candidate_table.h"
#include "cli/bench/feature_table.h"
#include "cli/bench/statistics.h"
#include "cli/bench/zipf.h"

namespace widecore::cli::bench {

struct OperationOutcome {
  UserId user = 0;
  bool is_read = false;
  MonotonicTime intended_time;
  const Error* error = nullptr;
  const Error* wrong_answer = nullptr;
  Duration latency{};
  bool is_late = false;  // Also if it failed.
};

struct TrafficPhase {
  double rate = 0;           // Operations per second of this thread.
  uint32_t concurrency = 0;  // If not 0, this thread's operations in flight; replaces `rate`.
  MonotonicTime start_time;
  uint32_t duration_seconds = 0;
  uint64_t seed = 0;
  std::optional<double> write_fraction;  // The default is that of the options.
  std::optional<UserId> user;            // If set, all operations are for this user.
  // If set, it replaces the generator's statistics.
  std::function<void(const OperationOutcome&)> observe_outcome;
  bool writes_candidates = true;  // If the workload has any.
};

// Generates one thread's share of the load. Ownership: the core that created it.
class LoadGenerator {
 public:
  // `candidates` is null unless the workload has them.
  LoadGenerator(const BenchOptions& options, const Dataset& dataset, WriteTracker& tracker,
                std::unique_ptr<FeatureTable> table, std::unique_ptr<CandidateTable> candidates);

  FeatureTable& get_table() { return *table_; }
  CandidateTable& get_candidates() { return *candidates_; }
  // The statistics of the running or last phase.
  const RunStatistics& get_statistics() const { return statistics_; }
  // The number of users that the running load_users() or verify_users() has finished.
  uint64_t get_finished_user_count() const { return finished_user_count_; }

  // These work in a closed loop on this thread's share of the users from `first_user` to
  // `end_user`.
  Task<Result<>> load_users(UserId first_user, UserId end_user, uint32_t pass);
  Task<Result<>> load_candidates(CandidateId first_id, CandidateId end_id);
  // Errors: also corruption, for a wrong answer.
  Task<Result<>> verify_users(UserId first_user, UserId end_user);

  // Sends operations at Poisson arrival times, whatever is outstanding, or in a closed loop. Awaits
  // them all.
  Task<> run_traffic(TrafficPhase phase);
  // An open loop that reports to `phase.observe_outcome`. Several may run concurrently.
  Task<> run_observed_traffic(TrafficPhase phase);

 private:
  using UserFunction = std::function<Task<Result<>>(UserId)>;

  Task<Result<>> process_users(UserId first_user, UserId end_user, UserFunction function);
  // Spawns `start_operation(intended_time, rejection)` `rate` times per second. `rejection` is an
  // error that the operation must record instead of being sent, or null.
  template <typename Function>
  Task<> run_arrivals(const TrafficPhase& phase, double rate, Random& random,
                      Function start_operation);
  Task<> run_open_loop(const TrafficPhase& phase, Random& random);
  Task<> run_candidate_writes(const TrafficPhase& phase, Random& random);
  Task<> run_closed_loop(const TrafficPhase& phase, Random& random);
  bool draw_is_read(const TrafficPhase& phase, Random& random) const;
  Task<> run_operation(const TrafficPhase& phase, bool is_read, Random& random,
                       MonotonicTime intended_time);
  ReadRequest draw_read(const TrafficPhase& phase, Random& random) const;
  Task<> run_read(const TrafficPhase& phase, ReadRequest request, MonotonicTime intended_time);
  Task<> run_bid(const TrafficPhase& phase, ReadRequest request, std::vector<CandidateId> ids,
                 MonotonicTime intended_time);
  Task<> run_candidate_write(const TrafficPhase& phase, CandidateId id,
                             MonotonicTime intended_time);
  Task<> run_write(const TrafficPhase& phase, UserId user, uint32_t feature,
                   MonotonicTime intended_time);
  void record_outcome(const TrafficPhase& phase, OperationOutcome outcome);

  const BenchOptions& options_;
  const Dataset& dataset_;
  WriteTracker& tracker_;
  const std::unique_ptr<FeatureTable> table_;
  const std::unique_ptr<CandidateTable> candidates_;
  const Freshness freshness_;
  const ZipfDistribution read_users_;
  const ZipfDistribution write_users_;
  RunStatistics statistics_;
  uint64_t finished_user_count_ = 0;
};

}  // namespace widecore::cli::bench
