#pragma once

#include "cql/execution/execution_services.h"
#include "cql/prepared_statement.h"
#include "cql/session.h"
#include "protocol/request.h"
#include "runtime/task.h"

namespace widecore::cql {

// Writes one page of the SELECT `statement` to `response.body`.
// Errors: invalid_argument; protocol_error: a foreign paging state; those of the Coordinator.
Task<Result<>> execute_select(ExecutionServices& services, StatementPointer statement,
                              const protocol::QueryParameters& parameters, Response& response);

}  // namespace widecore::cql
