#pragma once

#include "cql/execution/batch_log.h"
#include "cql/execution/cell_collector.h"
#include "cql/execution/concurrent_read_limiter.h"
#include "cql/execution/long_job_runner.h"
#include "cql/execution/pause_detector.h"
#include "cql/execution/write_batcher.h"
#include "cql/execution/write_time_estimator.h"
#include "cql/query_options.h"
#include "cql/value/uuid_generator.h"
#include "cql/value/value_limits.h"
#include "model/schema.h"

namespace widecore::cql {

// Bounds the unpaged results that are being built.
struct UnpagedResultBudget {
  Semaphore memory{get_max_computed_bytes()};
  // While that or the heap is exhausted, only its holder enlarges a result.
  Semaphore large_result_mutex{1};
};

// What the statements of one core execute against.
struct ExecutionServices {
  cluster::ClusterService& cluster;
  replication::Coordinator& coordinator;
  const QueryOptions options;
  const Schema system_schema;
  WriteClock write_clock;
  UuidGenerator uuid_generator;
  PauseDetector pause_detector;
  WriteTimeEstimator write_times{write_clock, pause_detector, options.write_timeout};
  WriteBatcher write_batcher{options.write_batching_interval};
  LongJobRunner long_jobs;
  // Keeps new passwords from queueing on the auxiliary thread ahead of logins.
  Semaphore password_hash_mutex{1};
  // Separate, so that a read of listed partitions does not wait for whole scans.
  UnpagedResultBudget lookup_results;
  UnpagedResultBudget scan_results;
  ConcurrentReadLimiter concurrent_reads{get_max_computed_bytes()};
  BatchLog batch_log{cluster, coordinator, options};
  Counter& dead_rows = register_counter(
      "widecore_cql_dead_rows_total",
      "Deleted or expired rows, and deleted ranges, that queries read and did not return.");
};

inline WallSeconds get_statement_time(const EvaluationContext& context) {
  return context.now_microseconds / 1'000'000;
}

inline Task<Result<>> make_failed_task(Error error) { co_return std::unexpected(std::move(error)); }

// Sets `timeout` to the value of USING TIMEOUT, if that is given. Errors: invalid_argument.
Result<> evaluate_timeout(const std::optional<Term>& term, EvaluationContext& context,
                          Duration& timeout);

}  // namespace widecore::cql
