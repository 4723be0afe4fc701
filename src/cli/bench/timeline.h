#pragma once

#include <map>
#include <span>

#include "cli/bench/load_generator.h"

namespace widecore::cli::bench {

// Parses a JSON object with the members of ExtraTraffic. Errors: invalid_argument.
Result<ExtraTraffic> parse_extra_traffic(std::string_view text);

// The operations of one group that were meant to be sent in one second.
struct GroupSecond {
  SecondCounts counts;
  // In nanoseconds from the intended send time.
  Histogram read_latency;
  Histogram write_latency;
  Histogram failure_latency;
  std::map<ErrorCode, uint64_t> read_error_counts;
  std::map<ErrorCode, uint64_t> write_error_counts;
  uint64_t wrong_answer_count = 0;

  void record_outcome(const OperationOutcome& outcome);
  void merge_from(const GroupSecond& other);
};

// Runs the workload at `options.rate` together with `options.extra_traffic`, and prints one line of
// JSON for each second, so that another program can inject faults and relate them to the latency.
// `generators` is indexed by core. Errors: corruption: an answer was wrong.
Task<Result<>> run_timeline(const BenchOptions& options,
                            std::span<const std::unique_ptr<LoadGenerator>> generators);

}  // namespace widecore::cli::bench
