#include "cql/ddl/ddl.h"

namespace widecore::cql {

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
  Result<void> outcome =
      co_await cluster.change_schema(plan.change, std::move(precondition), origin);
  co_return complete_schema_plan(std::move(plan), std::move(outcome));
}

}  // namespace widecore::cql
