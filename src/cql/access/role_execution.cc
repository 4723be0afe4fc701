#include "cql/access/role_execution.h"

#include "cluster/cluster_service.h"
#include "cql/plan/statement_plan.h"
#include "runtime/cross_core.h"
#include "security/secrets.h"

namespace widecore::cql {
namespace {

using Row = std::array<std::string, 3>;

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

}  // namespace

Task<Result<>> execute_role_statement(ExecutionServices& services, const RoleStatement& statement,
                                      const std::string& keyspace,
                                      cluster::SchemaPrecondition precondition,
                                      Response& response) {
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
  if (Result<> outcome = co_await services.cluster.change_schema(std::move(change), precondition);
      !outcome) {
    const Error& error = outcome.error();
    if (error.code != ErrorCode::already_exists && error.code != ErrorCode::not_found) {
      co_return outcome;
    }
    if (!statement.is_conditional) co_return make_invalid_error("{}", error.message);
  }
  protocol::append_void_result(response.body);
  co_return Result<>();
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
  const TableSchema table{.keyspace = "system_auth", .name = lists_roles ? "roles" : "permissions"};
  const CqlType type{lists_roles ? TypeKind::boolean : TypeKind::text};
  protocol::RowsMetadata({make_column_spec(table, "role", {TypeKind::text}),
                          make_column_spec(table, lists_roles ? "super" : "resource", type),
                          make_column_spec(table, lists_roles ? "login" : "permission", type)})
      .append_rows_prefix(response.body, /*skip_metadata=*/false);
  protocol::append_int(response.body, rows.size());
  for (const Row& row : rows) {
    for (const Bytes value : row) protocol::append_value(response.body, value);
  }
  return {};
}

}  // namespace widecore::cql
