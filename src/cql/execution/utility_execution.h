#pragma once

#include "cql/execution/execution_services.h"
#include "cql/prepared_statement.h"
#include "cql/session.h"
#include "runtime/task.h"

namespace widecore::cql {

// Executes USE, DESCRIBE, a role statement or a schema statement.
// Errors: invalid_argument; those of execute_schema_statement().
Task<Result<>> execute_utility(ExecutionServices& services, StatementPointer statement,
                               Session& session, Response& response);

}  // namespace widecore::cql
