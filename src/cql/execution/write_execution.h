#pragma once

#include <functional>
#include <span>

#include "cql/execution/execution_services.h"
#include "cql/prepared_statement.h"
#include "cql/session.h"
#include "protocol/request.h"
#include "runtime/task.h"

// Executes writes, and stores a VOID result in `response.body`. The changes to one partition are
// applied atomically. `response.error_context.operation` must hold the kind of the request, which
// tells whether a batch is logged. Errors: invalid_argument, overloaded: nothing was applied;
// those of the Coordinator.
namespace widecore::cql {

// `statement` is an INSERT, UPDATE or DELETE.
Task<Result<>> execute_modification(ExecutionServices& services, Session& session,
                                    ArrivalInterval arrival, StatementPointer statement,
                                    const protocol::QueryParameters& parameters,
                                    Response& response);

// `statement` is a BEGIN BATCH statement.
Task<Result<>> execute_batch_statement(ExecutionServices& services, Session& session,
                                       RequestContext context, StatementPointer statement,
                                       const protocol::QueryParameters& parameters,
                                       Response& response);

using BatchEntryCompiler = std::function<Task<Result<StatementPointer>>(std::string_view text)>;

// `statements` has one for each entry of `request`, which is null for an unprepared entry. Those
// are compiled one at a time, since a plan can be far larger than its text. After an error of
// `compile_entry`, nothing was applied.
Task<Result<>> execute_batch_request(ExecutionServices& services, Session& session,
                                     RequestContext context,
                                     std::span<const StatementPointer> statements,
                                     BatchEntryCompiler compile_entry,
                                     const protocol::BatchRequest& request, Response& response);

}  // namespace widecore::cql
