#include <gmock/gmock.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

using enum ConsistencyLevel;
using testing::ElementsAre;

constexpr Bytes kKey = "user";

// Node 0 coordinates all reads.
class ReadRepairTest : public testing::Test {
 protected:
  Task<> expect_row_count(std::string key, Slice slice, uint32_t row_count) {
    const ReadCommand command{make_partition_key(key), slice, kDefaultByteLimit, kNow};
    const Result<ReadResult> result = co_await cluster.get_node(0).coordinators[0]->read(
        cluster.get_replica_map(), command, {quorum, get_monotonic_time() + 2s});
    CO_ASSERT_OK(result);
    EXPECT_EQ(result->live_row_count, row_count);
  }
  Task<> expect_write(std::string key, std::string partition) {
    EXPECT_OK(co_await cluster.get_node(0).coordinators[0]->write(
        cluster.get_replica_map(), {make_partition_key(key), partition},
        ReplicaCluster::make_options(quorum)));
  }
  double read_counter(std::string_view name) {
    return cluster.read_metric(0, fmt::format("widecore_coordinator_{}_total", name));
  }
  void set_disk_latency(size_t node, Duration latency) {
    auto& options = cluster.get_machine(node).get_disk().get_options();
    options.min_latency = options.max_latency = latency;
  }
  // Gives each node 1 MiB of `kKey`, in group 2.
  void write_large_partition() {
    for (uint32_t row = 0; row < 100; ++row) {
      const std::string change = make_row_write(2, row, 1, std::string(10_KiB, 'x'));
      for (const size_t node : {0, 1, 2}) cluster.write_to_store(node, kKey, change);
    }
  }

  ReplicaCluster cluster{
      {{1}, {1}, {1}}, {.replication_factor = 3}, 1, {.uses_tracked_reads = false}};
  const std::string batch =
      merge_changes({make_row_write(1, 1, 3, "first"), make_row_write(3, 1, 3, "last")});
};

// Each write displaces the previous row from the slice before node 1 has synced that one.
TEST_F(ReadRepairTest, DisplacedRowsNeedNoRepair) {
  cluster.get_machine(2).kill_process();
  set_disk_latency(1, 5ms);
  uint32_t row = 1000;
  ASSERT_OK(cluster.write_partition(0, kKey, make_row_write(1, row, 1, "value")));
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    WaitGroup requests;
    while (--row > 500) {
      requests.spawn(expect_write(std::string(kKey), make_row_write(1, row, 1, "value")));
      requests.spawn(expect_row_count(std::string(kKey), {.row_limit = 1}, 1));
      requests.spawn(expect_row_count(std::string(kKey), {.group_component_count = 1}, 1));
      co_await sleep_for(1ms);
    }
    co_await requests.wait();
  });
  EXPECT_GT(read_counter("read_mismatches"), 100);
  EXPECT_EQ(read_counter("read_repairs"), 0);
}

TEST_F(ReadRepairTest, ConcurrentReadsOfAPartitionShareOneRepair) {
  cluster.get_machine(2).kill_process();
  cluster.write_to_store(0, kKey, batch);
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    WaitGroup reads;
    // Reads with different limits are not coalesced.
    for (uint32_t limit = 1; limit <= 100; ++limit) {
      reads.spawn(expect_row_count(std::string(kKey), {.row_limit = limit}, std::min(limit, 2U)));
    }
    co_await reads.wait();
  });
  EXPECT_EQ(read_counter("read_repairs"), 1);
  EXPECT_GT(read_counter("shared_read_repairs"), 50);
  EXPECT_THAT(cluster.read_from_store(1, kKey), ElementsAre("first", "last"));
}

// The repairs total eight times the commit log queue of a node.
TEST_F(ReadRepairTest, RepairsThatEveryQuorumNeedsLeaveRoomForWrites) {
  constexpr int kKeyCount = 500;
  cluster.get_machine(2).kill_process();
  for (int index = 0; index < kKeyCount; ++index) {
    cluster.write_to_store(0, std::to_string(index),
                           make_row_write(1, 1, 10, std::string(16_KiB, 'x')));
  }
  for (const size_t node : {0, 1}) set_disk_latency(node, 1ms);
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    WaitGroup reads;
    WaitGroup writes;
    for (int index = 0; index < kKeyCount; ++index)
      reads.spawn(expect_row_count(std::to_string(index), {}, 1));
    double max_write_bytes = 0;
    while (reads.get_pending_count() != 0) {
      writes.spawn(expect_write(std::string(kKey), batch));
      max_write_bytes = std::max(max_write_bytes,
                                 get_metric_value("widecore_coordinator_unfinished_write_bytes"));
      co_await sleep_for(1ms);
    }
    co_await writes.wait();
    EXPECT_LT(max_write_bytes, 640_KiB);
  });
  EXPECT_EQ(read_counter("read_repairs"), kKeyCount);
  EXPECT_GT(read_counter("delayed_read_repairs"), 0);
  for (const size_t node : {0, 1}) {
    EXPECT_EQ(cluster.read_metric(node, "widecore_storage_rejected_writes_total"), 0);
  }
}

TEST_F(ReadRepairTest, SliceOfALargePartitionRepairsAllRowsOfItsBatch) {
  write_large_partition();
  cluster.get_machine(2).kill_process();
  cluster.write_to_store(0, kKey, batch);
  EXPECT_THAT(cluster.read_rows(0, kKey, quorum, {.row_limit = 1}).value(), ElementsAre("first"));
  const RowValues rows = cluster.read_from_store(1, kKey);
  EXPECT_TRUE(rows.front() == "first" && rows.back() == "last");
  EXPECT_EQ(read_counter("read_repair_copies"), 1);
}

TEST_F(ReadRepairTest, ReadDoesNotWaitForACopyIfOtherReplicasStoreItsRows) {
  write_large_partition();
  for (const size_t node : {1, 2}) cluster.write_to_store(node, kKey, batch);
  cluster.read_from_store(0, kKey);  // Node 0 then answers from its cache.
  set_disk_latency(0, 2s);
  EXPECT_THAT(cluster.read_rows(0, kKey, quorum, {.row_limit = 1}).value(), ElementsAre("first"));
  set_disk_latency(0, 100us);
  cluster.simulation.run_for(10s);
  EXPECT_TRUE(cluster.read_from_store(0, kKey).back() == "last");
}

TEST_F(ReadRepairTest, LateWriteToALargePartitionStartsNoCopy) {
  write_large_partition();
  cluster.get_machine(2).kill_process();
  cluster.write_to_store(1, kKey, batch);
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    WaitGroup reads;
    reads.spawn(expect_row_count(std::string(kKey), {.row_limit = 1}, 1));
    co_await sleep_for(10ms);
    EXPECT_EQ(reads.get_pending_count(), 1);
    EXPECT_OK(
        co_await cluster.get_node(0).stores[0]->apply_mutation({make_partition_key(kKey), batch}));
    co_await reads.wait();
  });
  cluster.simulation.run_for(1s);
  EXPECT_EQ(read_counter("read_repair_copies"), 0);
}

}  // namespace
}  // namespace widecore::replication
