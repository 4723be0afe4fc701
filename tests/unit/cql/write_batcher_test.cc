#include "cql/execution/write_batcher.h"

#include <gmock/gmock.h>

#include "runtime/socket.h"
#include "support/coroutine_test.h"

namespace widecore::cql {
namespace {

constexpr Duration kInterval = 1ms;

// Keeps the core busy until it batches fully, and then runs `function`.
template <typename Function>
void run_on_busy_core(Function function) {
  run_in_simulation(
      [&]() -> Task<> {
        Event is_finished;
        WaitGroup load;
        const auto spin = [&]() -> Task<> {
          while (!is_finished.is_set()) co_await yield_now();
        };
        load.spawn(spin());
        while (scale_batching_interval(kInterval) < kInterval) co_await sleep_for(10ms);
        co_await function();
        is_finished.set();
        co_await load.wait();
      },
      {.task_cost = 20us});
}

TEST(WriteBatcherTest, IdleCoreDelaysNoWrite) {
  run_in_simulation([]() -> Task<> {
    WriteBatcher batcher(kInterval);
    const MonotonicTime start_time = get_monotonic_time();
    for (int count = 0; count < 3; ++count) co_await batcher.wait_for_batch();
    EXPECT_EQ(get_monotonic_time(), start_time);
  });
}

TEST(WriteBatcherTest, BusyCoreStartsWritesInOrderAfterTheInterval) {
  run_on_busy_core([]() -> Task<> {
    WriteBatcher batcher(kInterval);
    co_await batcher.wait_for_batch();
    const MonotonicTime start_time = get_monotonic_time();
    std::vector<int> indexes;
    const auto write = [&](int index) -> Task<> {
      co_await batcher.wait_for_batch();
      EXPECT_GT(get_monotonic_time() - start_time, kInterval / 2);
      indexes.push_back(index);
    };
    WaitGroup writes;
    for (int index = 0; index < 3; ++index) writes.spawn(write(index));
    co_await writes.wait();
    EXPECT_THAT(indexes, testing::ElementsAre(0, 1, 2));
  });
}

TEST(WriteBatcherTest, FullBatchDoesNotWaitForTheInterval) {
  run_on_busy_core([]() -> Task<> {
    WriteBatcher batcher(100 * kInterval);
    co_await batcher.wait_for_batch();
    const MonotonicTime start_time = get_monotonic_time();
    const auto write = [&]() -> Task<> { co_await batcher.wait_for_batch(); };
    WaitGroup writes;
    for (size_t count = 0; count < WriteBatcher::kMaxBatchSize; ++count) writes.spawn(write());
    co_await writes.wait();
    EXPECT_LT(get_monotonic_time() - start_time, 10 * kInterval);
  });
}

}  // namespace
}  // namespace widecore::cql
