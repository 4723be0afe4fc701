#include "server/cgroup_limits.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>

namespace widecore::server {
namespace {

namespace fs = std::filesystem;

// The rest is for code, stacks, socket buffers and fragmentation.
constexpr uint64_t kBudgetPercent = 80;
constexpr uint64_t kMinMemoryPerCore = 64_MiB;

// "max" and -1 mean that there is no limit.
std::optional<int64_t> read_limit(const fs::path& path) {
  int64_t number = 0;
  return std::ifstream(path) >> number && number > 0 ? std::optional(number) : std::nullopt;
}

template <typename T>
void lower_limit(std::optional<T>& limit, T value) {
  limit = std::min(limit.value_or(value), value);
}

void read_directory(const fs::path& directory, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (const auto bytes = read_limit(directory / name)) {
      lower_limit<uint64_t>(limits.memory_bytes, *bytes);
    }
  }
  double quota = 0;
  double period = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  if (quota > 0 && period > 0) lower_limit(limits.cpu_count, quota / period);
}

}  // namespace

CgroupLimits read_cgroup_limits(const fs::path& root) {
  CgroupLimits limits;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // ID:CONTROLLERS:PATH. Version 2 has no controllers, and version 1 a mount for each list.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    // In a container, the mount itself may be the process's group.
    fs::path directory = root / "sys/fs/cgroup" / fields[1];
    read_directory(directory, limits);
    for (const fs::path& component : fs::path(fields[2]).relative_path()) {
      read_directory(directory /= component, limits);
    }
  }
  return limits;
}

Result<Configuration> fit_to_limits(Configuration configuration, const CgroupLimits& limits,
                                    const std::vector<int>& available_cpus) {
  uint32_t core_count = make_runtime_options(configuration, available_cpus).core_count;
  // A core that exceeds its share of the quota would be stopped until the period ends.
  if (configuration.cores == 0 && configuration.cpus.ids.empty() && limits.cpu_count &&
      *limits.cpu_count < core_count) {
    configuration.cores = core_count = std::max(1U, static_cast<uint32_t>(*limits.cpu_count));
  }
  if (!limits.memory_bytes) return configuration;
  uint64_t& bytes = configuration.memory_per_core.bytes;
  if (bytes == Configuration().memory_per_core.bytes) {
    const uint64_t share = *limits.memory_bytes / 100 * kBudgetPercent / core_count;
    bytes = std::clamp(share / 1_MiB * 1_MiB, kMinMemoryPerCore, bytes);
  }
  if (bytes * core_count < *limits.memory_bytes) return configuration;
  return make_error(ErrorCode::invalid_configuration,
                    "{} cores with memory_per_core={}M exceed the cgroup's memory limit of {}M; "
                    "raise the limit, or reduce cores or memory_per_core",
                    core_count, bytes / 1_MiB, *limits.memory_bytes / 1_MiB);
}

}  // namespace widecore::server
