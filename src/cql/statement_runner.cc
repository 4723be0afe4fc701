#include "cql/statement_runner.h"

#include "cluster/cluster_service.h"
#include "cql/outdated_schema.h"

namespace widecore::cql {
namespace {

// Each refusal for stale metadata starts a fetch, so a request is repeated if that takes too long.
constexpr Duration kReplanInterval = 100ms;
constexpr Duration kReplanTimeout = 2s;

}  // namespace

Task<Result<>> StatementRunner::run_replan_loop(
    absl::FunctionRef<Task<Result<>>(RequestContext)> execute, FailedExecution first,
    Response& response) {
  Result<> status = std::unexpected(std::move(first.error));
  MetadataEpoch refused_epoch = first.metadata_epoch;
  MonotonicTime deadline = kNoDeadline;
  WriteOutcome outcome = WriteOutcome::not_applied;
  protocol::OperationKind operation = response.error_context.operation;
  std::vector<Uuid> applied_tables;
  std::vector<std::shared_ptr<const PreparedStatement>> batch_statements;
  for (bool is_first_failure = true; !status; is_first_failure = false) {
    const Error& error = status.error();
    if (error.may_be_applied()) operation = response.error_context.operation;
    outcome = merge_outcomes(outcome, error.outcome);
    if (error.retry_action == RetryAction::refresh_schema && is_first_failure) {
      CO_RETURN_IF_ERROR(co_await fetch_later_schema(cluster_, refused_epoch, error));
    } else if (error.retry_action == RetryAction::replan &&
               get_cached_time() >= response.deadline) {
      co_return make_error(ErrorCode::timeout,
                           "the timeout expired while the node waited for new metadata: {}",
                           error.message);
    } else if (error.retry_action == RetryAction::replan && get_cached_time() < deadline) {
      deadline = std::min(deadline, get_cached_time() + kReplanTimeout);
      if (!response.batch_statements.empty()) {
        batch_statements = std::exchange(response.batch_statements, {});
      }
      applied_tables.insert(applied_tables.end(), response.applied_tables.begin(),
                            response.applied_tables.end());
      co_await cluster_.wait_for_epoch(
          refused_epoch + 1, std::min(response.deadline, get_cached_time() + kReplanInterval));
      co_await processor_.recompile_statements(batch_statements);
    } else {
      break;
    }
    refused_epoch = cluster_.get_metadata()->get_epoch();
    status = co_await execute({first.arrival, applied_tables});
  }
  if (status || deadline == kNoDeadline || operation == protocol::OperationKind::read)
    co_return status;
  // Clients may have read an earlier execution's write, even if its table has been dropped since.
  // A write that has overlapped a schema change is denied only if its client must prepare it again.
  if (status.error().code != ErrorCode::unprepared) {
    outcome = merge_outcomes(outcome, WriteOutcome::unknown);
  }
  status.error().merge_outcome(outcome);
  response.error_context.operation = operation;
  co_return status;
}

}  // namespace widecore::cql
