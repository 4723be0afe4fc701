#include "server/cgroup_limits.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <map>

namespace widecore::server {
namespace {

namespace fs = std::filesystem;

CgroupLimits read_limits(std::string memberships, std::map<std::string, std::string> files) {
  const fs::path root = fs::temp_directory_path() / fmt::format("cgroup_test_{}", getpid());
  files["../../../proc/self/cgroup"] = std::move(memberships);
  for (const auto& [name, text] : files) {
    const fs::path path = (root / "sys/fs/cgroup" / name).lexically_normal();
    fs::create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }
  const CgroupLimits limits = read_cgroup_limits(root);
  fs::remove_all(root);
  return limits;
}

TEST(CgroupLimitsTest, TakesTheLowestLimitOfAllAncestors) {
  const CgroupLimits limits = read_limits("0::/pod/node", {{"pod/cpu.max", "250000 100000"},
                                                           {"pod/memory.max", "2000"},
                                                           {"pod/node/cpu.max", "max 100000"},
                                                           {"pod/node/memory.max", "1000"},
                                                           {"other/memory.max", "10"}});
  EXPECT_EQ(limits.cpu_count, 2.5);
  EXPECT_EQ(limits.memory_bytes, 1000);
}

TEST(CgroupLimitsTest, ReadsVersion1InAContainer) {
  const CgroupLimits limits = read_limits("4:memory:/docker/1\n2:cpu,cpuacct:/docker/1",
                                          {{"cpu,cpuacct/cpu.cfs_quota_us", "50000"},
                                           {"cpu,cpuacct/cpu.cfs_period_us", "100000"},
                                           {"memory/memory.limit_in_bytes", "1000"}});
  EXPECT_EQ(limits.cpu_count, 0.5);
  EXPECT_EQ(limits.memory_bytes, 1000);
}

TEST(CgroupLimitsTest, UnlimitedGroupHasNoLimits) {
  const CgroupLimits limits = read_limits(
      "0::/\n1:cpu:/",
      {{"memory.max", "max"}, {"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100000"}});
  EXPECT_FALSE(limits.cpu_count || limits.memory_bytes);
}

TEST(CgroupLimitsTest, LowersOnlyTheDefaults) {
  const std::vector<int> cpus = {0, 1, 2, 3};
  const Configuration fitted = *fit_to_limits({}, {2.5, 1000_MiB}, cpus);
  EXPECT_EQ(fitted.cores, 2);
  EXPECT_EQ(fitted.memory_per_core.bytes, 400_MiB);
  EXPECT_EQ(fit_to_limits({}, {.cpu_count = 0.5}, cpus)->cores, 1);
  EXPECT_EQ(fit_to_limits({}, {8, 64_GiB}, cpus)->memory_per_core.bytes, 1_GiB);
  EXPECT_EQ(fit_to_limits({.cores = 3}, {.cpu_count = 1}, cpus)->cores, 3);
  EXPECT_THAT(
      fit_to_limits({.memory_per_core = {2_GiB}}, {.memory_bytes = 4_GiB}, cpus).error().message,
      testing::HasSubstr("memory limit of 4096M; raise the limit"));
  EXPECT_FALSE(fit_to_limits({}, {.memory_bytes = 128_MiB}, cpus));
}

}  // namespace
}  // namespace widecore::server
