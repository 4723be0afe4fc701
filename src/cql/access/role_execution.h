#pragma once

#include "cluster/cluster_service.h"
#include "cql/execution/execution_services.h"
#include "cql/parser/ast.h"
#include "cql/session.h"
#include "runtime/task.h"

namespace widecore::cql {

// `keyspace` is the session's. Errors: invalid_argument, and those of the metadata log.
Task<Result<>> execute_role_statement(ExecutionServices& services, const RoleStatement& statement,
                                      const std::string& keyspace,
                                      cluster::SchemaPrecondition precondition, Response& response);
// Errors: invalid_argument: the role does not exist.
Result<> execute_list_statement(const Schema& schema, const ListStatement& statement,
                                Response& response);

}  // namespace widecore::cql
