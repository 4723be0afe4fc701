#include <gmock/gmock.h>
#include <linux/mempolicy.h>
#include <sys/syscall.h>

#include <map>
#include <thread>

#include "runtime/cross_core.h"
#include "runtime/runtime.h"
#include "runtime/uring/memory.h"
#include "runtime/uring/numa_layout.h"
#include "runtime/uring/worker_thread.h"

namespace widecore {
namespace {

#ifndef WIDECORE_SANITIZE
using testing::ElementsAre;
using Blocks = std::vector<std::string>;

Blocks allocate_blocks(size_t total_bytes, size_t block_bytes) {
  Blocks blocks(total_bytes / block_bytes, std::string(block_bytes - 1, 'x'));
  return blocks;
}

size_t count_blocks_outside(const Blocks& blocks, std::span<const char> arena) {
  return std::ranges::count_if(blocks, [&](const std::string& block) {
    return block.data() < arena.data() || block.data() >= arena.data() + arena.size();
  });
}

TEST(NumaTest, DividesWholeSegmentsByCoreCount) {
  const std::span<char> memory = map_memory_arena(7 * kSegmentBytes).value();
  const std::vector<NumaPart> parts = divide_by_numa_node(memory, std::vector{3U, 0U, 3U});
  ASSERT_EQ(parts.size(), 2);
  EXPECT_THAT(parts[0].cores, ElementsAre(1));
  EXPECT_THAT(parts[1].cores, ElementsAre(0, 2));
  EXPECT_EQ(parts[0].memory.size(), 2 * kSegmentBytes);
  EXPECT_EQ(parts[1].memory.size(), 5 * kSegmentBytes);
  EXPECT_EQ(parts[1].memory.data(), memory.data() + 2 * kSegmentBytes);
  EXPECT_EQ(divide_by_numa_node(memory.first(kSegmentBytes), std::vector{0U, 1U}).size(), 1);
}

// Returns the number of the first step that fails.
int allocate_from_two_arenas() {
  const std::span<char> memory = map_memory_arena(256_MiB).value();
  const std::array arenas = {memory.first(128_MiB), memory.last(128_MiB)};
  const std::array ids = {install_memory_arena(arenas[0]), install_memory_arena(arenas[1])};
  int failed_step = 0;
  // The second thread could take the segments that the first has freed.
  for (const size_t index : {1, 0}) {
    std::jthread([&] {
      const ArenaBinding binding(ids[index]);
      for (const size_t block_bytes : {1_KiB, 64_KiB, 1_MiB}) {
        if (count_blocks_outside(allocate_blocks(64_MiB, block_bytes), arenas[index]) != 0)
          failed_step = 1;
      }
      if (index != 0) return;
      if (count_blocks_outside(allocate_blocks(300_MiB, 64_KiB), arenas[0]) == 0) failed_step = 2;
      allocate_blocks(kSegmentBytes, 64_KiB);
      if (count_blocks_outside(allocate_blocks(32_MiB, 64_KiB), arenas[0]) != 0) failed_step = 3;
    });
  }
  return failed_step;
}

TEST(NumaTest, BoundThreadUsesItsArenaUnlessThatIsExhausted) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(allocate_from_two_arenas()), testing::ExitedWithCode(0), "");
}

size_t count_remote_blocks() {
  return std::ranges::count_if(allocate_blocks(128_MiB, 64_KiB), [](const std::string& block) {
    int node = -1;
    syscall(SYS_get_mempolicy, &node, nullptr, 0, block.data(), MPOL_F_NODE | MPOL_F_ADDR);
    return std::cmp_not_equal(node, get_numa_node());
  });
}

Task<int> allocate_on_each_core_in_turn() {
  size_t remote_count = 0;
  for (const CoreId core : {1, 0, 1})
    remote_count += co_await run_on_core(core, count_remote_blocks);
  fmt::print(stderr, "remote_count={}\n", remote_count);
  co_return remote_count != 0;
}

TEST(NumaTest, MemoryOfACoreIsOnItsNumaNode) {
  std::map<unsigned, int> cpus_by_node;
  for (const int cpu : get_available_cpus()) {
    std::jthread([&] {
      set_thread_affinity({&cpu, 1});
      cpus_by_node[get_numa_node()] = cpu;
    });
  }
  if (cpus_by_node.size() < 2) GTEST_SKIP() << "the machine has one NUMA node";
  const RuntimeOptions options{
      .core_count = 2,
      .cpus = {cpus_by_node.begin()->second, cpus_by_node.rbegin()->second},
      .memory_bytes_per_core = 256_MiB};
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(run_runtime(options, allocate_on_each_core_in_turn).value()),
              testing::ExitedWithCode(0), "");
}
#endif

}  // namespace
}  // namespace widecore
