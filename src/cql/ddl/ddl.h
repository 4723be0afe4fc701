#pragma once

#include <string>

#include "base/result.h"
#include "cluster/cluster_service.h"
#include "cql/ddl/schema_plan.h"
#include "runtime/task.h"

namespace widecore::cql {

// Commits `statement` to the metadata log. `current_keyspace` is the session's, or empty.
// Errors: those of plan_schema_statement(), apply_schema_change() and the metadata log, except that
//         `not_found` becomes `invalid_argument`. The names for `already_exists` come from
//         get_statement_target().
Task<Result<SchemaStatementResult>> execute_schema_statement(
    cluster::ClusterService& cluster, SchemaStatement statement, std::string current_keyspace,
    cluster::SchemaPrecondition precondition, cluster::StatementOrigin origin);

}  // namespace widecore::cql
