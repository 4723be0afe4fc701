#include "model/service_levels.h"

#include <algorithm>

namespace widecore {
namespace {

constexpr size_t kMaxNameSize = 128;
constexpr size_t kMaxLevelCount = 100;

Result<> add_service_level(ServiceLevelMap& levels, const std::string& name) {
  if (levels.contains(name)) {
    return make_error(ErrorCode::already_exists, "service level {} already exists", name);
  }
  const auto is_control_character = [](unsigned char byte) { return byte < ' '; };
  if (name.empty() || name.size() > kMaxNameSize ||
      std::ranges::any_of(name, is_control_character)) {
    return make_error(ErrorCode::invalid_argument,
                      "a service level name has 1 to {} bytes, and no control character",
                      kMaxNameSize);
  }
  if (levels.size() >= kMaxLevelCount) {
    return make_error(ErrorCode::invalid_argument, "at most {} service levels may exist",
                      kMaxLevelCount);
  }
  levels.try_emplace(name);
  return {};
}

Result<> set_role_level(RoleMap& roles, const std::string& role_name,
                        const std::string& level_name) {
  if (role_name == kBuiltInRoleName) {
    return make_error(ErrorCode::invalid_argument,
                      "the built-in role {} cannot have a service level", role_name);
  }
  const auto role = roles.find(role_name);
  if (role == roles.end()) {
    return make_error(ErrorCode::not_found, "role {:.200} does not exist", role_name);
  }
  role->second.service_level = level_name;
  return {};
}

}  // namespace

Result<> apply_service_level_change(ServiceLevelMap& levels, RoleMap& roles,
                                    const ServiceLevelChange& change) {
  using enum ServiceLevelChange::Kind;
  if (change.kind == detach) return set_role_level(roles, change.role, {});
  if (change.kind == create) RETURN_IF_ERROR(add_service_level(levels, change.name));
  const auto entry = levels.find(change.name);
  if (entry == levels.end()) {
    return make_error(ErrorCode::not_found, "service level {:.200} does not exist", change.name);
  }
  if (change.kind == attach) return set_role_level(roles, change.role, change.name);
  if (change.kind == drop) {
    for (auto& [name, role] : roles) {
      if (role.service_level == change.name) role.service_level.clear();
    }
    levels.erase(entry);
    return {};
  }
  ServiceLevel& level = entry->second;
  level.workload_type = change.workload_type.value_or(level.workload_type);
  level.timeout = change.timeout.value_or(level.timeout);
  return {};
}

}  // namespace widecore
