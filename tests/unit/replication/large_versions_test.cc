#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

// Known issue: each replica exceeds the limit of atomic repair with rows that only the other has
// deleted, so the partition is repaired by the slice although its merge is small.
TEST(LargeVersionsTest, RepairOfASliceCopiesAllRowsOfItsBatch) {
  constexpr Bytes kKey = "user";
  ReplicaCluster cluster{
      {{1}, {1}, {1}}, {.replication_factor = 3}, 1, {.uses_tracked_reads = false}};
  cluster.get_machine(2).kill_process();
  const std::string large_value(10_KiB, 'x');
  for (uint32_t row = 0; row < 40; ++row) {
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
  ASSERT_OK(cluster.read_rows(0, kKey, ConsistencyLevel::quorum, {.ranges = ranges}));
  const RowValues rows = cluster.read_from_store(1, kKey);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(rows, testing::ElementsAre("first", "last")),
                          "has 1 element");
}

}  // namespace
}  // namespace widecore::replication
