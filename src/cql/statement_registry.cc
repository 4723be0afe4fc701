#include "cql/statement_registry.h"

#include <algorithm>

#include "cluster/cluster_service.h"
#include "cql/outdated_schema.h"
#include "cql/statement_id.h"
#include "cql/statement_summary.h"

namespace widecore::cql {
namespace {

// Compiling this much takes up to about 0.3 ms.
constexpr size_t kMaxInlineTextSize = 4_KiB;

// Protocol v4 cannot announce other result columns, and a stable id outlasts a new column of
// SELECT *, a new field of a user type, and a change of `frozen`, which decides whether writetime()
// and ttl() return a list. Without a type history it outlasts every change.
bool can_skip_metadata(const StatementPlan& plan, const Schema& schema) {
  const auto* select = std::get_if<SelectPlan>(&plan.body);
  return select != nullptr && !select->is_wildcard && schema.type_history != nullptr &&
         std::ranges::none_of(
             select->outputs,
             [](const Term& output) { return output.type.contains_kind(TypeKind::user_type); }) &&
         std::ranges::none_of(select->layout.inputs, [](const RowInput& input) {
           return input.attribute != RowInput::Attribute::value && !input.column->type.is_native();
         });
}

// A cast can name a user type that no column has, and whose change leaves the table's version.
bool has_current_user_types(const StatementPlan& plan, const Schema& schema) {
  const auto is_current = [&](this const auto& self, const CqlType& type) -> bool {
    if (type.kind != TypeKind::user_type) return std::ranges::all_of(type.parameters, self);
    const KeyspaceSchema* keyspace = schema.find_keyspace(type.keyspace);
    return keyspace != nullptr && resolve_type(*keyspace, type) == type;
  };
  return std::ranges::all_of(plan.hinted_types, is_current);
}

// scylla-driver adopts the marker types of a repeated PREPARE, and then cannot encode a value that
// lacks a new field. So a statement with such markers stays prepared while its id is unchanged.
// So does one that names an alias, whose switch must not cost clients two more round trips.
bool needs_recompilation(const PreparedStatement& statement, std::string_view text) {
  const auto has_user_type = [](const BindMarker& marker) {
    return marker.type.contains_kind(TypeKind::user_type);
  };
  return text.size() <= kMaxInlineTextSize &&
         (std::ranges::any_of(statement.plan->markers, has_user_type) ||
          std::ranges::any_of(statement.plan->tables, &TableSchema::is_alias));
}

Result<PreparedStatement> compile_with_id(std::string_view text, std::string_view keyspace,
                                          std::optional<StatementIdKind> id_kind,
                                          const Schema& schema, const Schema& system_schema,
                                          bool* uses_schema = nullptr) {
  ASSIGN_OR_RETURN(StatementPlan plan,
                   compile_statement(text, keyspace, schema, system_schema, uses_schema));
  PreparedStatement statement{.plan = std::make_shared<StatementPlan>(std::move(plan))};
  if (!id_kind) return statement;
  statement.id_kind = *id_kind;
  statement.summary = summarize_statement(text);
  statement.id = compute_statement_id(*id_kind, *statement.plan, text, keyspace, schema);
  statement.marker_digest = compute_marker_digest(*statement.plan, schema);
  statement.earlier_marker_types = list_earlier_marker_types(*statement.plan, schema);
  const bool is_write = std::holds_alternative<ModificationPlan>(statement.plan->body) ||
                        std::holds_alternative<BatchPlan>(statement.plan->body);
  if ((is_write || needs_recompilation(statement, text)) && schema.type_history != nullptr) {
    statement.text = text;
    statement.session_keyspace = keyspace;
  }
  return statement;
}

}  // namespace

StatementPointer StatementRegistry::attach_placement(PreparedStatement statement) const {
  const cluster::ClusterMetadata& metadata = *services_.cluster.get_metadata();
  statement.replica_maps.clear();
  for (const std::shared_ptr<const TableSchema>& table : statement.plan->tables) {
    statement.replica_maps.push_back(metadata.find_replica_map(table->keyspace));
    if (is_system_keyspace(table->keyspace)) continue;
    const auto current = metadata.get_schema().find_table_or_alias(table->keyspace, table->name);
    if (current == nullptr || current->version != table->version) return nullptr;
  }
  statement.metadata_epoch = metadata.get_epoch();
  statement.can_skip_metadata = can_skip_metadata(*statement.plan, metadata.get_schema());
  return std::make_shared<PreparedStatement>(std::move(statement));
}

Task<Result<StatementPointer>> StatementRegistry::compile_text(
    std::string_view text, std::string keyspace, std::optional<StatementIdKind> id_kind) {
  bool has_caught_up = false;
  while (true) {
    const auto metadata = services_.cluster.get_metadata();
    bool uses_schema = false;
    Result<PreparedStatement> compiled =
        co_await services_.long_jobs.run_job(text.size() > kMaxInlineTextSize, [&] {
          return compile_with_id(text, keyspace, id_kind, metadata->get_schema(),
                                 services_.system_schema, &uses_schema);
        });
    if (!compiled) {
      Error& error = compiled.error();
      // The statement may name an object whose creation this node has missed.
      if (error.code == ErrorCode::invalid_argument && uses_schema &&
          !std::exchange(has_caught_up, true)) {
        CO_RETURN_IF_ERROR(
            co_await fetch_later_schema(services_.cluster, metadata->get_epoch(), error));
        continue;
      }
      co_return std::unexpected(std::move(error));
    }
    // A table may have changed during the compilation.
    if (auto statement = attach_placement(std::move(*compiled))) co_return statement;
  }
}

Task<Result<StatementPointer>> StatementRegistry::compile_for_session(Session& session,
                                                                      std::string_view text,
                                                                      std::string keyspace) {
  CO_ASSIGN_OR_RETURN(const StatementPointer compiled,
                      co_await compile_text(text, keyspace, session.statement_id_kind));
  const auto metadata = services_.cluster.get_metadata();
  const std::vector<AlternativeId> alternatives = co_await services_.long_jobs.run_job(
      text.size() > kMaxInlineTextSize,
      [&] { return list_alternative_ids(*compiled, text, keyspace, metadata->get_schema()); });
  auto statement = std::make_shared<PreparedStatement>(*compiled);
  statement->id = select_prepared_id(session, compiled->id, alternatives);
  co_return statement;
}

Task<bool> StatementRegistry::recompile_statement(const PreparedStatement& statement) {
  if (find_statement(statement.id) != nullptr) co_return true;
  if (statement.text.empty()) co_return false;
  Session session{.statement_id_kind = statement.id_kind, .unprepared_ids = {statement.id}};
  const Result<StatementPointer> compiled =
      co_await compile_for_session(session, statement.text, statement.session_keyspace);
  if (!compiled || (*compiled)->id != statement.id) co_return false;
  co_return cache_.insert_statement(statement.id, *compiled).has_value();
}

StatementPointer StatementRegistry::refresh_statement(const PreparedStatement& statement) const {
  const Schema& schema = services_.cluster.get_metadata()->get_schema();
  StatementPointer current = attach_placement(statement);
  if (current != nullptr && has_current_user_types(*current->plan, schema)) return current;
  // Without a type history, an equal id does not imply compatible types.
  if (statement.text.empty() || schema.type_history == nullptr) return nullptr;
  if (!needs_recompilation(statement, statement.text)) return nullptr;
  Result<PreparedStatement> compiled =
      compile_with_id(statement.text, statement.session_keyspace, statement.id_kind, schema,
                      services_.system_schema);
  if (!compiled || compiled->id != statement.id) return nullptr;
  return attach_placement(std::move(*compiled));
}

StatementPointer StatementRegistry::find_statement(Bytes id) {
  const StatementPointer* const cached = cache_.find_statement(id);
  if (cached == nullptr) return nullptr;
  if ((*cached)->metadata_epoch == services_.cluster.get_metadata()->get_epoch()) [[likely]]
    return *cached;
  StatementPointer current = refresh_statement(**cached);
  if (current != nullptr && cache_.insert_statement(id, current)) return current;
  cache_.erase_statement(id);
  return nullptr;
}

}  // namespace widecore::cql
