#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/cluster_service.h"
#include "cql/parser/ast.h"
#include "runtime/task.h"

namespace widecore::cql {

struct SchemaStatementResult {
  // The SCHEMA_CHANGE result. Absent (a VOID result) for TRUNCATE, and if the statement's
  // IF [NOT] EXISTS condition did not hold.
  std::optional<SchemaEvent> event;
  std::vector<std::string> warnings;
};

// Commits `statement` to the metadata log. `current_keyspace` is the session's, or empty.
// Errors: those of apply_schema_change() and of the metadata log, except that `not_found` becomes
//         `invalid_argument`. The names for `already_exists` come from get_statement_target().
Task<Result<SchemaStatementResult>> execute_schema_statement(cluster::ClusterService& cluster,
                                                             SchemaStatement statement,
                                                             std::string current_keyspace);

// Returns the object that `statement` changes. `name` is empty for a keyspace.
QualifiedName get_statement_target(const SchemaStatement& statement,
                                   std::string_view current_keyspace);

}  // namespace widecore::cql
