#pragma once

#include "cql/execution/execution_services.h"
#include "cql/prepared_statement.h"
#include "cql/session.h"
#include "runtime/task.h"

namespace widecore::cql {

// Executes USE, DESCRIBE, a role statement or a schema statement.
// Errors: invalid_argument; those of execute_schema_statement().
//         unavailable: a role or schema statement has waited too long since `arrival`.
Task<Result<>> execute_utility(ExecutionServices& services, ArrivalInterval arrival,
                               std::optional<int64_t> client_timestamp, StatementPointer statement,
                               Session& session, Response& response);

}  // namespace widecore::cql
