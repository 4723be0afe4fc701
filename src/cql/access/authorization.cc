#include "cql/access/authorization.h"

#include "cql/ddl/schema_plan.h"

namespace widecore::cql {
namespace {

class Authorizer {
 public:
  Authorizer(const std::string& role_name, const Role& role) : role_name_(role_name), role_(role) {}

  Result<> require_permission(Permission permission, std::string_view keyspace,
                              std::string_view table = {}) const {
    if (role_.has_permission(permission, keyspace, table)) return {};
    return make_error(ErrorCode::unauthorized, "role {} has no {} permission on {}", role_name_,
                      kPermissionNames[std::to_underlying(permission)],
                      format_resource(keyspace, table));
  }

  Result<> check_utility(const UtilityPlan& plan) const {
    if (const auto* statement = std::get_if<SchemaStatement>(&plan.statement)) {
      const QualifiedName target = get_statement_target(*statement, plan.keyspace);
      return std::visit([&](const auto& change) { return check_change(change, target); },
                        statement->change);
    }
    bool is_allowed = std::holds_alternative<UseStatement>(plan.statement) ||
                      std::holds_alternative<DescribeStatement>(plan.statement);
    if (const auto* list = std::get_if<ListStatement>(&plan.statement)) {
      is_allowed = list->role == role_name_;
    } else if (const auto* levels = std::get_if<ListServiceLevelsStatement>(&plan.statement)) {
      is_allowed = levels->subject != ListServiceLevelsStatement::Subject::levels &&
                   levels->name == role_name_;
    } else if (const auto* statement = std::get_if<RoleStatement>(&plan.statement)) {
      const RoleChange& change = statement->change;
      is_allowed = change.kind == RoleChange::Kind::alter && change.role == role_name_ &&
                   !change.can_login && !change.is_superuser;
    }
    return is_allowed ? Result<>() : make_superuser_error();
  }

  std::unexpected<Error> make_superuser_error() const {
    return make_error(ErrorCode::unauthorized,
                      "this statement needs a superuser, and role {} is not one", role_name_);
  }

 private:
  template <typename Change, typename... Candidates>
  static constexpr bool kIsOneOf = (std::is_same_v<Change, Candidates> || ...);

  template <typename Change>
  Result<> check_change(const Change& change, const QualifiedName& target) const {
    using enum Permission;
    // The grants on an alias give access to its tables, which also can no longer be dropped.
    if constexpr (kIsOneOf<Change, CreateAlias, AlterAlias>) {
      for (const QualifiedName& table : change.tables) {
        for (const Permission permission : {select, modify, alter}) {
          RETURN_IF_ERROR(require_permission(permission, target.keyspace, table.name));
        }
      }
    }
    if constexpr (kIsOneOf<Change, CreateKeyspace>) return require_permission(create, {});
    if constexpr (kIsOneOf<Change, CreateTable, CreateType, CreateAlias>) {
      return require_permission(create, target.keyspace);
    }
    // A type is covered by the permissions on its keyspace.
    const std::string_view table = kIsOneOf<Change, AlterType, DropType> ? Bytes() : target.name;
    if constexpr (kIsOneOf<Change, AlterKeyspace, AlterTable, AlterType, AlterAlias>) {
      return require_permission(alter, target.keyspace, table);
    }
    if constexpr (kIsOneOf<Change, DropKeyspace, DropTable, DropType, DropAlias>) {
      return require_permission(drop, target.keyspace, table);
    }
    if constexpr (kIsOneOf<Change, TruncateTable>) {
      return require_permission(modify, target.keyspace, table);
    }
    return make_superuser_error();
  }

  const std::string& role_name_;
  const Role& role_;
};

}  // namespace

Result<const Role*> find_login_role(const Schema& schema, const RoleLogin& login) {
  const Role* role = schema.find_role(login.name);
  if (role == nullptr || role->id != login.role_id || !role->can_login) {
    return make_error(ErrorCode::unauthorized, "role {} was dropped or may no longer log in",
                      login.name);
  }
  if (role->password_hash != login.password_hash) {
    return make_error(ErrorCode::unauthorized, "the password of role {} has changed; log in again",
                      login.name);
  }
  return role;
}

void refresh_service_level(const Schema& schema, Session& session) {
  if (std::exchange(session.service_level_change_count, schema.change_count) == schema.change_count)
    return;
  const Result<const Role*> role = find_login_role(schema, *session.login);
  const auto entry =
      role ? schema.service_levels.find((*role)->service_level) : schema.service_levels.end();
  session.service_level = entry == schema.service_levels.end() ? ServiceLevel() : entry->second;
}

Result<> authorize_statement(const Schema& schema, const RoleLogin& login,
                             const StatementPlan& plan) {
  ASSIGN_OR_RETURN(const Role* role, find_login_role(schema, login));
  if (role->is_superuser) return {};
  const Authorizer authorizer(login.name, *role);
  if (const auto* utility = std::get_if<UtilityPlan>(&plan.body)) {
    return authorizer.check_utility(*utility);
  }
  const bool is_select = std::holds_alternative<SelectPlan>(plan.body);
  for (const std::shared_ptr<const TableSchema>& table : plan.tables) {
    if (is_select && is_system_keyspace(table->keyspace)) {
      // These tell of other roles, and of the keys in all tables.
      if (table->name != "clients" && table->name != "large_partitions") continue;
      return authorizer.make_superuser_error();
    }
    RETURN_IF_ERROR(authorizer.require_permission(
        is_select ? Permission::select : Permission::modify, table->keyspace, table->name));
  }
  return {};
}

}  // namespace widecore::cql
