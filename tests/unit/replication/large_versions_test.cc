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
  for (const uint32_t row_count : {40, 400}) {
    EXPECT_THAT(read_slice_of_large_versions(row_count), testing::ElementsAre("first", "last"));
  }
}

TEST(LargeVersionsTest, KnownIssueVersionsAboveTheReadLimitAreRepairedByTheSlice) {
  const RowValues rows = read_slice_of_large_versions(420);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(rows, testing::ElementsAre("first", "last")),
                          "has 1 element");
}

}  // namespace
}  // namespace widecore::replication
