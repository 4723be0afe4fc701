#pragma once

#include <memory>
#include <vector>

#include "cli/bench/load_generator.h"
#include "cli/bench/report.h"

namespace widecore::cli::bench {

// Runs a workload from core 0, with one LoadGenerator on each core of the runtime. Progress goes to
// the log.
class Benchmark {
 public:
  explicit Benchmark(const BenchOptions& options);

  // Loads what is missing, then measures. It stops after the first run with a wrong answer.
  Task<Result<BenchResult>> run_workload();

 private:
  using UserPhase = std::function<Task<Result<>>(LoadGenerator&)>;

  Task<Result<>> connect_generators();
  Task<Result<>> run_user_phase(std::string name, uint64_t user_count, UserPhase phase);
  Task<Result<>> load_missing_users();
  Task<Result<>> load_missing_candidates();
  Task<Result<>> load_user_part();
  Task<Result<>> load_users(UserId first_user, UserId end_user);
  Task<std::optional<ServerMetrics>> fetch_metrics();
  Task<> wait_for_compaction();
  Task<> record_intervals(const TrafficPhase& phase, RunResult& run);
  Task<RunResult> run_traffic(double rate, uint32_t duration_seconds, bool logs_progress);
  Task<bool> run_search_step(double rate);
  Task<double> search_rate();
  Task<bool> measure_rate(double rate);

  const BenchOptions& options_;
  const Dataset dataset_;
  WriteTracker tracker_;
  CandidateTracker candidate_tracker_;
  std::vector<std::unique_ptr<LoadGenerator>> generators_;
  uint64_t next_seed_;
  bool has_wrong_answer_ = false;
  BenchResult result_;
};

}  // namespace widecore::cli::bench
