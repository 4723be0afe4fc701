#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cql/parser/ast.h"

// The part of executing a schema statement that needs no I/O.
namespace widecore::cql {

// The most replicas that a keyspace may have in all datacenters together.
constexpr uint32_t kMaxTotalReplicationFactor = 16;

struct SchemaStatementResult {
  // The SCHEMA_CHANGE result. Absent (a VOID result) for TRUNCATE, and if the statement's
  // IF [NOT] EXISTS condition did not hold.
  std::optional<SchemaEvent> event;
  std::vector<std::string> warnings;
};

struct SchemaPlan {
  SchemaChange change;
  SchemaStatementResult result;  // For the client, if `change` is applied.
  // The error of apply_schema_change() that IF [NOT] EXISTS turns into success.
  std::optional<ErrorCode> ignored_error;
};

// `node_counts` has the number of nodes of each datacenter. `schema` supplies the factors
// that an ALTER KEYSPACE omits.
// Errors: invalid_argument: no keyspace is given or in use, or the change is too large.
//         invalid_configuration, syntax_error: bad keyspace options.
Result<SchemaPlan> plan_schema_statement(SchemaStatement statement,
                                         std::string_view current_keyspace,
                                         const NameMap<uint32_t>& node_counts,
                                         const Schema& schema);

// Returns what the client is told, given the `outcome` of applying plan.change.
Result<SchemaStatementResult> complete_schema_plan(SchemaPlan plan, Result<void> outcome);

// Returns the object that `statement` changes. `name` is empty for a keyspace.
QualifiedName get_statement_target(const SchemaStatement& statement,
                                   std::string_view current_keyspace);

// Returns the `replication` option that gives `settings`, in the form that drivers expect.
NameMap<std::string> format_replication_option(const ReplicationSettings& settings);

}  // namespace widecore::cql
