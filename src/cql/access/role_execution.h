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
                                      cluster::SchemaPrecondition precondition,
                                      cluster::StatementOrigin origin, Response& response);
// Errors: invalid_argument: the role does not exist.
Result<> execute_list_statement(const Schema& schema, const ListStatement& statement,
                                Response& response);

// Errors: invalid_argument, and those of the metadata log.
Task<Result<>> execute_service_level_statement(ExecutionServices& services,
                                               const ServiceLevelStatement& statement,
                                               cluster::SchemaPrecondition precondition,
                                               Response& response);
// Errors: invalid_argument: the level or the role does not exist.
Result<> list_service_levels(const Schema& schema, const ListServiceLevelsStatement& statement,
                             Response& response);

}  // namespace widecore::cql
