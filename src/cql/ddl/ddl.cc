#include "cql/ddl/ddl.h"

namespace widecore::cql {
namespace {

// A driver encodes a field that the application's object lacks as null, so a program that still
// has the old name would erase the field. The metadata log applies such renames of 0.3.0.
Result<> check_renamed_type_is_unused(const Schema& schema, const SchemaChange& change) {
  const auto* alteration = std::get_if<AlterType>(&change);
  if (alteration == nullptr || alteration->renamed_fields.empty()) return {};
  ASSIGN_OR_RETURN(const Schema new_schema, apply_schema_change(schema, change));
  const auto& [keyspace_name, type_name] = alteration->target;
  const KeyspaceSchema& keyspace = *schema.find_keyspace(keyspace_name);
  if (keyspace.user_types == new_schema.find_keyspace(keyspace_name)->user_types) return {};
  for (const auto& [table_name, table] : keyspace.tables) {
    if (!has_user_type(*table, type_name)) continue;
    return make_error(ErrorCode::invalid_argument,
                      "cannot rename a field of type {}.{} while table {} uses it, because clients "
                      "with the old name would store null; add a field with the new name instead",
                      keyspace_name, type_name, table_name);
  }
  return {};
}

}  // namespace

Task<Result<SchemaStatementResult>> execute_schema_statement(
    cluster::ClusterService& cluster, SchemaStatement statement, std::string current_keyspace,
    cluster::SchemaPrecondition precondition, cluster::StatementOrigin origin) {
  // Replication settings are checked against the nodes, and one may have joined a moment ago.
  if (statement.keyspace_options.contains("replication")) {
    CO_RETURN_IF_ERROR(co_await cluster.catch_up_with_log());
  }
  NameMap<uint32_t> node_counts;
  for (const cluster::NodeInfo& node : cluster.get_metadata()->get_nodes()) {
    if (node.is_in_next_ring()) ++node_counts[node.datacenter];
  }
  CO_ASSIGN_OR_RETURN(SchemaPlan plan,
                      plan_schema_statement(std::move(statement), current_keyspace, node_counts,
                                            cluster.get_metadata()->get_schema()));
  const auto check_schema = [&](const Schema& schema) -> Result<> {
    if (precondition) RETURN_IF_ERROR(precondition(schema));
    return check_renamed_type_is_unused(schema, plan.change);
  };
  Result<void> outcome = co_await cluster.change_schema(plan.change, check_schema, origin);
  co_return complete_schema_plan(std::move(plan), std::move(outcome));
}

}  // namespace widecore::cql
