#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/bench/options.h"
#include "cli/bench/server_metrics.h"
#include "cli/bench/statistics.h"

namespace widecore::cli::bench {

// A part of a run. The intervals of a run are its time series.
struct RunInterval {
  uint32_t end_second = 0;
  uint32_t duration_seconds = 0;
  SecondCounts totals;
  double steal_fraction = 0;
  std::optional<ServerMetrics> metrics_before;
  std::optional<ServerMetrics> metrics_after;
};

struct RunResult {
  double rate = 0;
  uint64_t seed = 0;
  uint32_t replication_factor = 1;
  double mean_row_bytes = 0;
  RunStatistics statistics;
  std::optional<ServerMetrics> metrics_before;
  std::optional<ServerMetrics> metrics_after;
  double steal_fraction = 0;  // Of the generator's machine.
  std::vector<RunInterval> intervals;

  // Names the background work that fell behind during the run; empty if none did.
  std::string_view find_growing_backlog() const;
  // At most 1% of reads and of writes are late, no answer is wrong, and no backlog grows.
  bool has_passed() const;
};

struct BenchResult {
  // The given rate, or the highest that passed all measured runs; 0 if the search found none.
  double rate = 0;
  std::vector<RunResult> search_steps;
  std::vector<RunResult> runs;  // Includes those of rates that failed their confirmation.
};

// These two return one line.
std::string format_interval(const RunInterval& interval);
std::string format_run(const RunResult& run);
std::string format_result_text(const BenchOptions& options, const BenchResult& result);
std::string format_result_json(const BenchOptions& options, const BenchResult& result);

}  // namespace widecore::cli::bench
