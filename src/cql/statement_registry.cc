#include "cql/statement_registry.h"

#include "cluster/cluster_service.h"

namespace widecore::cql {
namespace {

// Compiling this much takes up to about 0.3 ms.
constexpr size_t kMaxInlineTextSize = 4_KiB;

}  // namespace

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

Task<Result<StatementPointer>> StatementRegistry::compile_text(std::string_view text,
                                                               std::string keyspace) {
  while (true) {
    const auto metadata = services_.cluster.get_metadata();
    CO_ASSIGN_OR_RETURN(StatementPlan plan,
                        co_await services_.long_jobs.run_job(text.size() > kMaxInlineTextSize, [&] {
                          return compile_statement(text, keyspace, metadata->get_schema(),
                                                   services_.system_schema);
                        }));
    // A table may have changed during the compilation.
    if (auto statement = attach_placement(std::make_shared<StatementPlan>(std::move(plan)))) {
      co_return statement;
    }
  }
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
