#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/serialization.h"

// The roles as which clients log in, and their permissions.
namespace widecore {

// The superuser that each node defines in its configuration. It is not a Role.
constexpr std::string_view kBuiltInRoleName = "admin";

enum class Permission : uint8_t { create, alter, drop, select, modify };
constexpr std::array<std::string_view, 5> kPermissionNames = {"CREATE", "ALTER", "DROP", "SELECT",
                                                              "MODIFY"};

// One bit for each Permission.
using PermissionSet = uint8_t;
constexpr PermissionSet get_permission_bit(Permission permission) {
  return 1 << std::to_underlying(permission);
}
constexpr PermissionSet kAllPermissions = (1 << kPermissionNames.size()) - 1;

// Permissions on a table, on a keyspace (`table` is empty) or on all keyspaces (both are empty).
struct Grant {
  std::string keyspace;
  std::string table;
  PermissionSet permissions = 0;
  WIDECORE_FIELDS(keyspace, table, permissions)
};

struct Role {
  // Never reused, so a connection of a dropped role gains nothing from a new role of that name.
  uint64_t id = 0;
  std::string password_hash;  // Empty: no password matches.
  bool can_login = false;
  bool is_superuser = false;
  std::vector<Grant> grants;    // At most one for each resource.
  std::string service_level{};  // The name of an existing one, or empty.
  WIDECORE_FIELDS(id, password_hash, can_login, is_superuser, grants, service_level)

  // `keyspace` and `table` name a resource as in Grant. A grant covers what its resource contains.
  bool has_permission(Permission permission, std::string_view keyspace,
                      std::string_view table) const;
};

using RoleMap = std::map<std::string, Role, std::less<>>;

// CREATE ROLE, ALTER ROLE, DROP ROLE, GRANT or REVOKE.
struct RoleChange {
  enum class Kind : uint8_t { create, alter, drop, grant, revoke };

  Kind kind = Kind::create;
  std::string role;
  std::optional<std::string> password_hash;
  std::optional<bool> can_login;
  std::optional<bool> is_superuser;
  Grant grant;
  WIDECORE_FIELDS(kind, role, password_hash, can_login, is_superuser, grant)
};

// Errors: already_exists, not_found: the role does or does not exist. invalid_argument.
Result<> apply_role_change(RoleMap& roles, const RoleChange& change, uint64_t new_role_id);
// Removes the grants on a table, or on a keyspace and its tables if `table` is empty.
void remove_grants(RoleMap& roles, std::string_view keyspace, std::string_view table);

// Returns text such as "<table ks.t>".
std::string format_resource(std::string_view keyspace, std::string_view table);

}  // namespace widecore
