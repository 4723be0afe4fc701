#pragma once

#include <absl/functional/function_ref.h>

#include "cql/query_processor.h"

namespace widecore::cql {

// Executes a request again whose plan was outdated. No other layer evaluates a statement twice:
// those below only resend its mutations, and report the result in Error::outcome.
// Ownership: the core of `processor`.
class StatementRunner {
 public:
  StatementRunner(cluster::ClusterService& cluster, QueryProcessor& processor)
      : cluster_(cluster), processor_(processor) {}

  static bool can_replan(const Error& error) {
    return error.retry_action == RetryAction::replan ||
           error.retry_action == RetryAction::refresh_schema;
  }

  // The first execution of a request, which needs no runner unless it fails.
  struct FailedExecution {
    Error error;
    MetadataEpoch metadata_epoch;  // At its start.
    ArrivalInterval arrival;
  };

  // Requires can_replan(first.error), and the `response` of that execution. The outcome of an error
  // covers all executions. The other contracts are those of QueryProcessor::execute_request().
  template <typename Request>
  Task<Result<>> replan_request(Session& session, const Request& request, FailedExecution first,
                                Response& response) {
    const auto execute = [&](RequestContext context) {
      return processor_.execute_request(session, request, response, context);
    };
    co_return co_await run_replan_loop(execute, std::move(first), response);
  }

 private:
  Task<Result<>> run_replan_loop(absl::FunctionRef<Task<Result<>>(RequestContext)> execute,
                                 FailedExecution first, Response& response);

  cluster::ClusterService& cluster_;
  QueryProcessor& processor_;
};

}  // namespace widecore::cql
