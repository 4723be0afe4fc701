#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

// Each replica exceeds the limit of atomic repair with `row_count` rows of 10 KiB that only the
// other has deleted. Returns the rows of node 1 after a read of the last row of node 0's batch.
RowValues read_slice_of_large_versions(uint32_t row_count) {
  constexpr Bytes kKey = "user";
  ReplicaCluster cluster{
      {{1}, {1}, {1}}, {.replication_factor = 3}, 1, {.uses_tracked_reads = false}};
  cluster.get_machine(2).kill_process();
  const std::string large_value(10_KiB, 'x');
  for (uint32_t row = 0; row < row_count; ++row) {
    cluster.write_to_store(0, kKey, make_row_write(0, row, 4, large_value));
    cluster.write_to_store(1, kKey, make_row_deletion(0, row, 5));
    cluster.write_to_store(1, kKey, make_row_write(2, row, 1, large_value));
  }
  cluster.write_to_store(
      0, kKey,
      merge_changes({build_partition([](EntryWriter&) {}, {2, kNow}),
                     make_row_write(1, 1, 3, "first"), make_row_write(3, 1, 3, "last")}));
  ByteBuffer ranges;
  append_range(ranges, {make_prefix({3}), kMaxPosition});
  EXPECT_OK(cluster.read_rows(0, kKey, ConsistencyLevel::quorum, {.ranges = ranges}));
  return cluster.read_from_store(1, kKey);
}

TEST(LargeVersionsTest, RepairOfASliceCopiesAllRowsOfItsBatch) {
  for (const uint32_t row_count : {40, 400, 420}) {
    EXPECT_THAT(read_slice_of_large_versions(row_count), testing::ElementsAre("first", "last"));
  }
}

// A known issue: a core copies few partitions at a time.
TEST(OversizedVersionsTest, KnownIssueConcurrentReadsWaitForEachOther) {
  constexpr int kPartitionCount = 13;
  ReplicaCluster cluster{
      {{1}, {1}, {1}}, {.replication_factor = 3}, 1, {.uses_tracked_reads = false}};
  cluster.get_machine(2).kill_process();
  const std::string large_value(100_KiB, 'x');
  for (int index = 0; index < kPartitionCount; ++index) {
    for (uint32_t row = 0; row < 45; ++row) {
      cluster.write_to_store(0, std::to_string(index), make_row_deletion(0, row, 5));
      cluster.write_to_store(1, std::to_string(index), make_row_write(0, row, 4, large_value));
      if (row >= 4) continue;
      cluster.write_to_store(0, std::to_string(index), make_row_write(1, row, 4, large_value));
    }
  }
  cluster.simulation.set_network_options({.min_latency = 10ms, .max_latency = 10ms});
  ByteBuffer ranges;
  append_range(ranges, {make_prefix({0, 44}), make_prefix({0, 45})});
  const auto read_slice = [&](std::string key) -> Task<> {
    const ReadCommand command{make_partition_key(key), {.ranges = ranges}, kDefaultByteLimit, kNow};
    EXPECT_OK(co_await cluster.get_node(0).coordinators[0]->read(
        cluster.get_replica_map(), command,
        {ConsistencyLevel::quorum, get_monotonic_time() + 20s}));
  };
  const auto measure_reads = [&](int first_index, int end_index) {
    const Duration start_time = cluster.simulation.get_elapsed_time();
    cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
      WaitGroup reads;
      for (int index = first_index; index < end_index; ++index) {
        reads.spawn(read_slice(std::to_string(index)));
      }
      co_await reads.wait();
    });
    return to_seconds(cluster.simulation.get_elapsed_time() - start_time);
  };
  const double single_seconds = measure_reads(0, 1);
  const double concurrent_seconds = measure_reads(1, kPartitionCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(concurrent_seconds, 2 * single_seconds), "concurrent_seconds");
}

}  // namespace
}  // namespace widecore::replication
