#include "storage/sstable/file_pool.h"

#include "runtime/synchronization.h"
#include "support/coroutine_test.h"
#include "support/foreground_reads.h"

namespace widecore::storage {
namespace {

Task<uint64_t> get_available_bytes() {
  co_return (co_await get_disk_space("/data")).value().available_bytes;
}

// With this latency and foreground reads, the scheduler lets 4 MiB be freed in 256 ms.
const MachineOptions kMachineOptions{.disk = {.min_latency = 1ms, .max_latency = 1ms}};

TEST(FilePoolTest, FreesSpaceGraduallyUnlessTheDiskIsFull) {
  run_in_simulation(
      []() -> Task<> {
        CO_ASSERT_OK(co_await create_directories("/data"));
        co_await start_foreground_reads();
        FilePool pool("/data");
        for (const uint64_t max_free_bytes : {1_MiB, 0_MiB}) {
          pool.release_file((co_await pool.acquire_file(32_MiB)).value());
          const uint64_t initial_bytes = co_await get_available_bytes();
          WaitGroup removal;
          removal.spawn(pool.remove_surplus_files(max_free_bytes));
          co_await sleep_for(1150ms);
          EXPECT_EQ(co_await get_available_bytes() - initial_bytes,
                    max_free_bytes == 0 ? 32_MiB : 18_MiB);
          co_await removal.wait();
          EXPECT_TRUE((co_await pool.list_files()).value().empty());
        }
      },
      kMachineOptions);
}

TEST(FilePoolTest, RemovalKeepsUpWithAllocation) {
  run_in_simulation(
      []() -> Task<> {
        CO_ASSERT_OK(co_await create_directories("/data"));
        co_await start_foreground_reads();
        FilePool pool("/data");
        PooledFile growing = (co_await pool.acquire_file(4_MiB)).value();
        pool.release_file((co_await pool.acquire_file(64_MiB)).value());
        const uint64_t initial_bytes = co_await get_available_bytes();
        WaitGroup removal;
        removal.spawn(pool.remove_surplus_files(1_MiB));
        CO_ASSERT_OK(co_await pool.extend_file(growing.file, 52_MiB));
        co_await sleep_for(500ms);
        EXPECT_GE(co_await get_available_bytes(), initial_bytes);
        co_await removal.wait();
      },
      kMachineOptions);
}

TEST(FilePoolTest, FreeingSpaceMakesNoReadLate) {
  // Freeing 4 MiB occupies this device for 4 ms.
  const auto device = std::make_shared<SimulatedDevice>(SimulatedDevice{100'000, 1e9});
  run_in_simulation(
      []() -> Task<> {
        CO_ASSERT_OK(co_await create_directories("/data"));
        FilePool pool("/data");
        const PooledFile read_file = (co_await pool.acquire_file(4_KiB)).value();
        PooledFile shrinking = (co_await pool.acquire_file(16_MiB)).value();
        pool.release_file((co_await pool.acquire_file(16_MiB)).value());
        bool is_done = false;
        const auto free_space = [&]() -> Task<> {
          EXPECT_OK(co_await FilePool::shrink_file(shrinking.file, 1_MiB + 4_KiB));
          co_await pool.remove_surplus_files(1_MiB);
          is_done = true;
        };
        spawn(SchedulingClass::compaction, free_space());
        Duration max_latency{};
        while (!is_done) {
          const MonotonicTime start_time = get_monotonic_time();
          EXPECT_OK(co_await run_in_class(SchedulingClass::read, read_file.file.read_at(0, 4_KiB)));
          max_latency = std::max(max_latency, get_monotonic_time() - start_time);
        }
        EXPECT_LT(max_latency, 2ms);
        EXPECT_EQ(shrinking.file.get_size(), 1_MiB + 4_KiB);
        EXPECT_EQ(pool.get_free_bytes(), 0);
      },
      {.disk = {.device = device, .min_latency = 600us, .max_latency = 600us}});
}

}  // namespace
}  // namespace widecore::storage
