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
                    max_free_bytes == 0 ? 32_MiB : 16_MiB);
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

}  // namespace
}  // namespace widecore::storage
