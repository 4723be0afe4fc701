#pragma once

#include <chrono>

#include "model/roles.h"

// Service levels give the requests of a role a timeout and a class. See docs/manual/cql.md.
namespace widecore {

enum class WorkloadType : uint8_t {
  unspecified,  // Writes are bulk requests if their connection looks like a bulk load.
  interactive,  // No request is a bulk request.
  batch,        // All writes and lookups are bulk requests.
};
constexpr std::array<std::string_view, 3> kWorkloadTypeNames = {"unspecified", "interactive",
                                                                "batch"};

struct ServiceLevel {
  WorkloadType workload_type = WorkloadType::unspecified;
  // Replaces the configured timeouts of reads, writes and scans. 0: they apply.
  std::chrono::nanoseconds timeout{};
  WIDECORE_FIELDS(workload_type, timeout)
};

using ServiceLevelMap = std::map<std::string, ServiceLevel, std::less<>>;

// CREATE, ALTER, DROP, ATTACH or DETACH SERVICE LEVEL.
struct ServiceLevelChange {
  enum class Kind : uint8_t { create, alter, drop, attach, detach };

  Kind kind = Kind::create;
  std::string name;  // Empty for `detach`.
  std::string role;  // Of `attach` and `detach`.
  std::optional<WorkloadType> workload_type;
  std::optional<std::chrono::nanoseconds> timeout;
  WIDECORE_FIELDS(kind, name, role, workload_type, timeout)
};

// A dropped level is detached from its roles.
// Errors: already_exists, not_found: the level or the role does or does not exist.
// invalid_argument.
Result<> apply_service_level_change(ServiceLevelMap& levels, RoleMap& roles,
                                    const ServiceLevelChange& change);

}  // namespace widecore
