#include "model/roles.h"

#include <algorithm>

namespace widecore {
namespace {

constexpr size_t kMaxRoleNameSize = 128;
constexpr size_t kMaxRoleCount = 1000;

Result<> add_role(RoleMap& roles, const std::string& name, uint64_t id) {
  if (roles.contains(name)) {
    return make_error(ErrorCode::already_exists, "role {} already exists", name);
  }
  // A colon ends the name in HTTP credentials, and a NUL in CQL credentials.
  const auto is_forbidden = [](unsigned char byte) { return byte < ' ' || byte == ':'; };
  if (name.empty() || name.size() > kMaxRoleNameSize || std::ranges::any_of(name, is_forbidden)) {
    return make_error(ErrorCode::invalid_argument,
                      "a role name has 1 to {} bytes, and no colon or control character",
                      kMaxRoleNameSize);
  }
  if (roles.size() >= kMaxRoleCount) {
    return make_error(ErrorCode::invalid_argument, "at most {} roles may exist", kMaxRoleCount);
  }
  roles[name].id = id;
  return {};
}

PermissionSet& find_or_add_permissions(Role& role, const Grant& resource) {
  for (Grant& grant : role.grants) {
    if (grant.keyspace == resource.keyspace && grant.table == resource.table)
      return grant.permissions;
  }
  return role.grants.emplace_back(resource.keyspace, resource.table).permissions;
}

}  // namespace

bool Role::has_permission(Permission permission, std::string_view keyspace,
                          std::string_view table) const {
  return is_superuser || std::ranges::any_of(grants, [&](const Grant& grant) {
           return (grant.permissions & get_permission_bit(permission)) != 0 &&
                  (grant.keyspace.empty() || grant.keyspace == keyspace) &&
                  (grant.table.empty() || grant.table == table);
         });
}

Result<> apply_role_change(RoleMap& roles, const RoleChange& change, uint64_t new_role_id) {
  using enum RoleChange::Kind;
  if (change.role == kBuiltInRoleName) {
    return make_error(ErrorCode::invalid_argument,
                      "role {} is defined by the setting superuser_password_file", change.role);
  }
  if (change.kind == create) RETURN_IF_ERROR(add_role(roles, change.role, new_role_id));
  const auto entry = roles.find(change.role);
  if (entry == roles.end()) {
    return make_error(ErrorCode::not_found, "role {} does not exist", change.role);
  }
  Role& role = entry->second;
  if (change.kind == drop) {
    roles.erase(entry);
  } else if (change.kind == grant) {
    find_or_add_permissions(role, change.grant) |= change.grant.permissions;
  } else if (change.kind == revoke) {
    find_or_add_permissions(role, change.grant) &= ~change.grant.permissions;
    std::erase_if(role.grants, [](const Grant& each) { return each.permissions == 0; });
  } else {
    role.password_hash = change.password_hash.value_or(role.password_hash);
    role.can_login = change.can_login.value_or(role.can_login);
    role.is_superuser = change.is_superuser.value_or(role.is_superuser);
  }
  return {};
}

void remove_grants(RoleMap& roles, std::string_view keyspace, std::string_view table) {
  for (auto& [name, role] : roles) {
    std::erase_if(role.grants, [&](const Grant& grant) {
      return grant.keyspace == keyspace && (table.empty() || grant.table == table);
    });
  }
}

std::string format_resource(std::string_view keyspace, std::string_view table) {
  if (keyspace.empty()) return "<all keyspaces>";
  if (table.empty()) return fmt::format("<keyspace {}>", keyspace);
  return fmt::format("<table {}.{}>", keyspace, table);
}

}  // namespace widecore
