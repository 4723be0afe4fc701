#include "cql/statement_registry.h"

#include "cluster/cluster_service.h"

namespace widecore::cql {

StatementPointer StatementRegistry::attach_placement(
    std::shared_ptr<const StatementPlan> plan) const {
  const cluster::ClusterMetadata& metadata = *services_.cluster.get_metadata();
  std::vector<std::shared_ptr<const ReplicaMap>> replica_maps;
  for (const std::shared_ptr<const TableSchema>& table : plan->tables) {
    replica_maps.push_back(metadata.find_replica_map(table->keyspace));
    if (is_system_keyspace(table->keyspace)) continue;
    const auto current = metadata.get_schema().find_table(table->keyspace, table->name);
    if (current == nullptr || current->version != table->version) return nullptr;
  }
  return std::make_shared<PreparedStatement>(std::move(plan), std::move(replica_maps),
                                             metadata.get_epoch());
}

Result<StatementPointer> StatementRegistry::compile_text(std::string_view text,
                                                         std::string_view keyspace) const {
  ASSIGN_OR_RETURN(StatementPlan plan,
                   compile_statement(text, keyspace, services_.cluster.get_metadata()->get_schema(),
                                     services_.system_schema));
  return attach_placement(std::make_shared<StatementPlan>(std::move(plan)));
}

StatementPointer StatementRegistry::find_statement(Bytes id) {
  StatementPointer* const cached = cache_.find_statement(id);
  if (cached == nullptr) return nullptr;
  if ((*cached)->metadata_epoch != services_.cluster.get_metadata()->get_epoch()) [[unlikely]] {
    StatementPointer current = attach_placement((*cached)->plan);
    if (current == nullptr) {
      cache_.erase_statement(id);
      return nullptr;
    }
    *cached = std::move(current);
  }
  return *cached;
}

}  // namespace widecore::cql
