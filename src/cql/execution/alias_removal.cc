#include "cql/execution/alias_removal.h"

#include <algorithm>

namespace widecore::cql {
namespace {

// Returns the alias `target` if it has read a table that is not among `remaining_tables`.
std::shared_ptr<const TableSchema> find_reduced_alias(
    const Schema& schema, const QualifiedName& target,
    std::span<const QualifiedName> remaining_tables) {
  auto alias = schema.find_table_or_alias(target.keyspace, target.name);
  const auto is_removed = [&](const std::string& name) {
    return std::ranges::count(remaining_tables, name, &QualifiedName::name) == 0 &&
           !schema.find_table(target.keyspace, name)->is_loading;
  };
  return alias != nullptr && std::ranges::any_of(alias->target_tables, is_removed) ? alias
                                                                                   : nullptr;
}

}  // namespace

Task<Result<cluster::SchemaPrecondition>> prepare_alias_removal(
    ExecutionServices& services, const SchemaChange& change, QualifiedName target,
    cluster::SchemaPrecondition precondition) {
  std::vector<QualifiedName> remaining_tables;
  if (const auto* alteration = std::get_if<AlterAlias>(&change)) {
    remaining_tables = alteration->tables;
  } else if (!std::holds_alternative<DropAlias>(change)) {
    co_return precondition;
  }
  CO_RETURN_IF_ERROR(co_await services.cluster.catch_up_with_log());
  const auto metadata = services.cluster.get_metadata();
  const Schema& schema = metadata->get_schema();
  if (const auto alias = find_reduced_alias(schema, target, remaining_tables)) {
    CO_RETURN_IF_ERROR(precondition(schema));
    if (const Result<> status = co_await services.batch_log.complete_alias_batches(*alias);
        !status) {
      co_return make_error(ErrorCode::unavailable,
                           "alias {}.{} cannot remove a table until its logged batches are known "
                           "to be complete: {}",
                           target.keyspace, target.name, status.error().message);
    }
  }
  co_return [=, change_count = schema.change_count](const Schema& latest_schema) -> Result<> {
    RETURN_IF_ERROR(precondition(latest_schema));
    const auto alias = find_reduced_alias(latest_schema, target, remaining_tables);
    if (alias == nullptr || alias->alias_change_count <= change_count) return {};
    return make_error(ErrorCode::unavailable,
                      "alias {}.{} has changed during the statement, which was not applied",
                      target.keyspace, target.name);
  };
}

}  // namespace widecore::cql
