#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

// The parameter is the replication factor.
class FullDiskReadTest : public testing::TestWithParam<uint32_t> {};

TEST_P(FullDiskReadTest, QuorumThatAgreesAnswersIfNoReplicaAcceptsARepair) {
  const uint32_t node_count = GetParam();
  // Tracked reads know nothing of writes that bypass replication.
  ReplicaCluster cluster(std::vector(node_count, NodeLayout{1}), {.replication_factor = node_count},
                         1, {.uses_tracked_reads = false});
  for (size_t node = 0; node < node_count; ++node) {
    cluster.write_to_store(node, node <= node_count / 2 ? "acknowledged" : "failed",
                           make_row_write(1, 1, 10, "value"));
    auto& disk = cluster.get_machine(node).get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes();
  }
  cluster.simulation.run_for(5s);
  for (size_t node = 0; node < node_count; ++node) {
    ASSERT_FALSE(cluster.write_partition(node, "other", make_row_write(1, 1, 10, "value"),
                                         ConsistencyLevel::one));
    for (const Slice slice : {Slice{}, Slice{.row_limit = 1}}) {
      const auto read_values = [&](Bytes key) {
        return cluster.read_rows(node, key, ConsistencyLevel::quorum, slice)
            .value_or(RowValues{"error"});
      };
      EXPECT_THAT(read_values("acknowledged"), testing::ElementsAre("value"));
      EXPECT_THAT(read_values("failed"), testing::IsEmpty());
    }
  }
}

void fill_disks(ReplicaCluster& cluster, size_t node_count) {
  for (size_t node = 0; node < node_count; ++node) {
    auto& disk = cluster.get_machine(node).get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes();
  }
  cluster.simulation.run_for(5s);
}

TEST_P(FullDiskReadTest, ResultThatAQuorumSupersedesNeedsNoRepair) {
  const uint32_t node_count = GetParam();
  ReplicaCluster cluster(std::vector(node_count, NodeLayout{1}), {.replication_factor = node_count},
                         1, {.uses_tracked_reads = false});
  for (size_t node = 0; node < node_count; ++node) {
    cluster.write_to_store(node, "key", make_row_write(1, 1, 10 + node, std::to_string(node)));
  }
  fill_disks(cluster, node_count);
  // A quorum has this value or a later one, so it may have been acknowledged.
  const std::string expected_value = std::to_string(node_count / 2);
  for (size_t node = 0; node < node_count; ++node) {
    EXPECT_THAT(
        cluster.read_rows(node, "key", ConsistencyLevel::quorum).value_or(RowValues{"error"}),
        testing::ElementsAre(expected_value));
  }
}

TEST_P(FullDiskReadTest, RepairUsesTheReserveIfEachReplicaLacksAnotherRow) {
  const uint32_t node_count = GetParam();
  for (const Slice slice : {Slice{}, Slice{.row_limit = 10}}) {
    ReplicaCluster cluster(std::vector(node_count, NodeLayout{1}),
                           {.replication_factor = node_count}, 1, {.uses_tracked_reads = false});
    for (uint32_t node = 0; node < node_count; ++node) {
      for (uint32_t row = 0; row < node_count; ++row) {
        if (row != node) cluster.write_to_store(node, "key", make_row_write(1, row, 10, "value"));
      }
    }
    fill_disks(cluster, node_count);
    for (size_t node = 0; node < node_count; ++node) {
      EXPECT_EQ(
          cluster.read_rows(node, "key", ConsistencyLevel::quorum, slice).value_or(RowValues()),
          RowValues(node_count, "value"));
      EXPECT_FALSE(cluster.write_partition(node, "other", make_row_write(1, 1, 10, "value"),
                                           ConsistencyLevel::one));
    }
  }
}

TEST(FullDiskReserveTest, KnownIssueRepairsUseUpTheReserve) {
  constexpr uint32_t kNodeCount = 3;
  constexpr int kKeyCount = 100;
  ReplicaCluster cluster(std::vector(kNodeCount, NodeLayout{1}), {.replication_factor = kNodeCount},
                         1, {.uses_tracked_reads = false});
  const std::string value(16_KiB, 'v');
  for (int key = 0; key < kKeyCount; ++key) {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      cluster.write_to_store(node, std::to_string(key), make_row_write(1, node, 10, value));
    }
  }
  // Another process takes the space of the recycled files too.
  for (int round = 0; round < 3; ++round) fill_disks(cluster, kNodeCount);
  int failure_count = 0;
  for (int key = 0; key < kKeyCount; ++key) {
    failure_count += !cluster.read_rows(0, std::to_string(key), ConsistencyLevel::quorum);
  }
  EXPECT_LT(failure_count, kKeyCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

INSTANTIATE_TEST_SUITE_P(Factors, FullDiskReadTest, testing::Values(3, 5));

}  // namespace
}  // namespace widecore::replication
