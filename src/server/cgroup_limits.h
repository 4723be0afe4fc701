#pragma once

#include <filesystem>
#include <optional>

#include "server/configuration.h"

namespace widecore::server {

// The lowest limits of the process's control group and its visible ancestors.
struct CgroupLimits {
  std::optional<double> cpu_count;  // The CPU quota divided by its period.
  std::optional<uint64_t> memory_bytes;
};

// Reads version 1 or 2, from proc/ and sys/ under `root`. It blocks. What is unreadable is no
// limit.
CgroupLimits read_cgroup_limits(const std::filesystem::path& root = "/");

// Lowers `cores` and `memory_per_core`, where they have their defaults, to fit `limits`.
// Errors: invalid_configuration: the memory does not fit.
Result<Configuration> fit_to_limits(Configuration configuration, const CgroupLimits& limits,
                                    const std::vector<int>& available_cpus);

}  // namespace widecore::server
