#pragma once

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
Task<Result<>> execute_modification(ExecutionServices& services, ClientClock& client,
                                    ArrivalInterval arrival, StatementPointer statement,
                                    const protocol::QueryParameters& parameters,
                                    Response& response);

// `statement` is a BEGIN BATCH statement.
Task<Result<>> execute_batch_statement(ExecutionServices& services, ClientClock& client,
                                       ArrivalInterval arrival, StatementPointer statement,
                                       const protocol::QueryParameters& parameters,
                                       Response& response);

// `statements` has one for each entry of `request`.
Task<Result<>> execute_batch_request(ExecutionServices& services, ClientClock& client,
                                     ArrivalInterval arrival,
                                     std::span<const StatementPointer> statements,
                                     const protocol::BatchRequest& request, Response& response);

}  // namespace widecore::cql
