#include "cql/access/role_execution.h"

#include "cluster/cluster_service.h"
#include "cql/plan/statement_plan.h"
#include "cql/value/temporal.h"
#include "runtime/cross_core.h"
#include "security/secrets.h"

namespace widecore::cql {
namespace {

using Row = std::vector<std::optional<std::string>>;
using Column = std::pair<std::string, TypeKind>;

std::string encode_boolean(bool value) { return {static_cast<char>(value)}; }

void add_permission_rows(const std::string& name, const Role& role, PermissionSet selected,
                         std::vector<Row>& rows) {
  for (const Grant& grant : role.grants) {
    for (size_t index = 0; index < kPermissionNames.size(); ++index) {
      if ((grant.permissions & selected & 1 << index) == 0) continue;
      rows.push_back({name, format_resource(grant.keyspace, grant.table),
                      std::string(kPermissionNames[index])});
    }
  }
}

void append_rows(std::string table_name, const std::vector<Column>& columns,
                 std::span<const Row> rows, Response& response) {
  const TableSchema table{.keyspace = "system_auth", .name = std::move(table_name)};
  std::vector<protocol::ColumnSpec> specs;
  specs.reserve(columns.size());
  for (const auto& [name, type] : columns) specs.push_back(make_column_spec(table, name, {type}));
  protocol::RowsMetadata(specs).append_rows_prefix(response.body, /*skip_metadata=*/false);
  protocol::append_int(response.body, rows.size());
  for (const Row& row : rows) {
    for (const std::optional<std::string>& value : row) {
      protocol::append_value(response.body,
                             value ? protocol::Value(Bytes(*value)) : protocol::Value());
    }
  }
}

// `is_conditional` stands for IF EXISTS or IF NOT EXISTS.
Result<> complete_change(Result<> outcome, bool is_conditional, Response& response) {
  if (!outcome) {
    const Error& error = outcome.error();
    if (error.code != ErrorCode::already_exists && error.code != ErrorCode::not_found)
      return outcome;
    if (!is_conditional) return make_invalid_error("{}", error.message);
  }
  protocol::append_void_result(response.body);
  return {};
}

std::optional<std::string> format_workload_type(WorkloadType type) {
  if (type == WorkloadType::unspecified) return std::nullopt;
  return std::string(kWorkloadTypeNames[std::to_underlying(type)]);
}

Result<> list_level_definitions(const Schema& schema,
                                const std::optional<std::string>& selected_name,
                                Response& response) {
  if (selected_name && !schema.service_levels.contains(*selected_name)) {
    return make_invalid_error("service level {:.200} does not exist", *selected_name);
  }
  std::vector<Row> rows;
  for (const auto& [name, level] : schema.service_levels) {
    if (selected_name && name != *selected_name) continue;
    std::optional<std::string> timeout;
    if (level.timeout != Duration::zero()) {
      ByteBuffer value;
      append_duration_value(value, {.nanoseconds = level.timeout.count()});
      timeout = value.view();
    }
    rows.push_back({name, timeout, format_workload_type(level.workload_type)});
  }
  append_rows("service_levels",
              {{"service_level", TypeKind::text},
               {"timeout", TypeKind::duration},
               {"workload_type", TypeKind::text}},
              rows, response);
  return {};
}

// `name` is that of a role's level, or empty.
void list_effective_options(const Schema& schema, const std::string& name, Response& response) {
  std::vector<Row> rows;
  if (const auto entry = schema.service_levels.find(name); entry != schema.service_levels.end()) {
    const ServiceLevel& level = entry->second;
    std::optional<std::string> timeout;
    if (level.timeout != Duration::zero())
      timeout = format_duration_value({.nanoseconds = level.timeout.count()});
    rows = {{"workload_type", name, format_workload_type(level.workload_type)},
            {"timeout", name, timeout}};
  }
  append_rows("effective_service_level",
              {{"service_level_option", TypeKind::text},
               {"effective_service_level", TypeKind::text},
               {"value", TypeKind::text}},
              rows, response);
}

}  // namespace

Task<Result<>> execute_role_statement(ExecutionServices& services, const RoleStatement& statement,
                                      const std::string& keyspace,
                                      cluster::SchemaPrecondition precondition,
                                      cluster::StatementOrigin origin, Response& response) {
  RoleChange change = statement.change;
  if (!change.grant.table.empty() && change.grant.keyspace.empty()) {
    if (keyspace.empty()) {
      co_return make_invalid_error("no keyspace has been specified for {}", change.grant.table);
    }
    change.grant.keyspace = keyspace;
  }
  if (const std::optional<std::string>& password = statement.password) {
    if (password->empty() || password->size() > security::kMaxPasswordSize) {
      co_return make_invalid_error("a password has 1 to {} bytes", security::kMaxPasswordSize);
    }
    const Semaphore::Permit permit = co_await services.password_hash_mutex.acquire();
    // The statement may have expired, or lost its permission, in that queue.
    CO_RETURN_IF_ERROR(precondition(services.cluster.get_metadata()->get_schema()));
    // Another hash closes the connections of the role, so an unchanged password keeps its hash.
    const Role* role = services.cluster.get_metadata()->get_schema().find_role(change.role);
    const std::string old_hash =
        role != nullptr && change.kind == RoleChange::Kind::alter ? role->password_hash : "";
    const bool is_unchanged = !old_hash.empty() && co_await run_on_auxiliary_thread([&] {
      return security::verify_password(old_hash, *password);
    });
    change.password_hash = old_hash;
    if (!is_unchanged) {
      change.password_hash =
          co_await run_on_auxiliary_thread([&] { return security::hash_password(*password); });
    }
  }
  co_return complete_change(
      co_await services.cluster.change_schema(std::move(change), precondition, origin),
      statement.is_conditional, response);
}

Result<> execute_list_statement(const Schema& schema, const ListStatement& statement,
                                Response& response) {
  if (statement.role && schema.find_role(*statement.role) == nullptr) {
    return make_invalid_error("role {} does not exist", *statement.role);
  }
  std::vector<Row> rows;
  for (const auto& [name, role] : *schema.roles) {
    if (statement.role && name != *statement.role) continue;
    if (statement.permissions) {
      add_permission_rows(name, role, *statement.permissions, rows);
    } else {
      rows.push_back({name, encode_boolean(role.is_superuser), encode_boolean(role.can_login)});
    }
  }
  const bool lists_roles = !statement.permissions;
  const TypeKind type = lists_roles ? TypeKind::boolean : TypeKind::text;
  append_rows(lists_roles ? "roles" : "permissions",
              {{"role", TypeKind::text},
               {lists_roles ? "super" : "resource", type},
               {lists_roles ? "login" : "permission", type}},
              rows, response);
  return {};
}

Task<Result<>> execute_service_level_statement(ExecutionServices& services,
                                               const ServiceLevelStatement& statement,
                                               cluster::SchemaPrecondition precondition,
                                               Response& response) {
  co_return complete_change(co_await services.cluster.change_schema(statement.change, precondition),
                            statement.is_conditional, response);
}

Result<> list_service_levels(const Schema& schema, const ListServiceLevelsStatement& statement,
                             Response& response) {
  using enum ListServiceLevelsStatement::Subject;
  if (statement.subject == levels) return list_level_definitions(schema, statement.name, response);
  if (statement.name && schema.find_role(*statement.name) == nullptr) {
    return make_invalid_error("role {:.200} does not exist", *statement.name);
  }
  if (statement.subject == effective_options) {
    list_effective_options(schema, schema.find_role(*statement.name)->service_level, response);
    return {};
  }
  std::vector<Row> rows;
  for (const auto& [name, role] : *schema.roles) {
    if (role.service_level.empty() || (statement.name && name != *statement.name)) continue;
    rows.push_back({name, role.service_level});
  }
  append_rows("role_attributes", {{"role", TypeKind::text}, {"service_level", TypeKind::text}},
              rows, response);
  return {};
}

}  // namespace widecore::cql
