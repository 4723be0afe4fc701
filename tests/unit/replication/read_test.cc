#include <gmock/gmock.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

using enum ConsistencyLevel;
using testing::ElementsAre;

constexpr Bytes kKey = "user";

class ReadTest : public testing::Test {
 protected:
  // Returns the latencies of QUORUM reads of many keys through node 0, one every 200 us.
  Histogram measure_reads(int read_count) {
    Histogram latencies;
    cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
      WaitGroup reads;
      for (int index = 0; index < read_count; ++index) {
        reads.spawn(measure_read(std::to_string(index % 100), latencies));
        co_await sleep_for(200us);
      }
      co_await reads.wait();
    });
    return latencies;
  }

  Task<> measure_read(std::string key, Histogram& latencies) {
    const MonotonicTime start = get_monotonic_time();
    EXPECT_OK(co_await cluster.get_node(0).coordinators[0]->read(
        cluster.get_replica_map(), {.key = make_partition_key(key)},
        ReplicaCluster::make_options(quorum)));
    latencies.record_value(to_microseconds(get_monotonic_time() - start));
  }

  double count_hedges() { return cluster.read_metric(0, "widecore_coordinator_hedges_total"); }
  double count_served_reads(size_t node) {
    return cluster.read_metric(node, "widecore_replica_requests_total", {{"operation", "read"}});
  }

  // Rows that are written directly to a store are not tracked.
  ReplicaCluster cluster{
      {{2}, {3}, {1}}, {.replication_factor = 3}, 1, {.uses_tracked_reads = false}};
};

TEST_F(ReadTest, MatchingReplicaSendsOnlyFrameHeader) {
  ASSERT_OK(
      cluster.write_partition(0, kKey, make_row_write(1, 1, 10, std::string(20_KiB, 'x')), all));
  for (int index = 0; index < 3; ++index) ASSERT_OK(cluster.read_rows(0, kKey, all));
  const double initial_bytes = cluster.read_metric(0, "widecore_rpc_received_bytes_total");
  ASSERT_OK(cluster.read_rows(0, kKey));
  EXPECT_LT(cluster.read_metric(0, "widecore_rpc_received_bytes_total") - initial_bytes, 1_KiB);
}

TEST_F(ReadTest, ReplicaThatEndsItsPageEarlyLosesNoRow) {
  const std::string first(10_KiB, '1');
  const std::string second(10_KiB, '2');
  cluster.write_to_store(0, kKey, make_row_write(1, 1, 10, first));
  cluster.write_to_store(0, kKey, make_row_write(1, 2, 10, second));
  cluster.write_to_store(1, kKey, make_row_write(1, 3, 10, "3"));
  cluster.get_machine(2).kill_process();
  EXPECT_TRUE(cluster.read_rows(1, kKey, quorum, {}, 1_KiB).value() ==
              RowValues({first, second, "3"}));
}

TEST_F(ReadTest, LaterQuorumReadIsNotOlder) {
  ASSERT_OK(cluster.write_partition(0, kKey, make_row_write(1, 1, 10, "old"), all));
  cluster.write_to_store(0, kKey, make_row_write(1, 1, 20, "new"));
  cluster.get_machine(2).pause_process();
  EXPECT_THAT(cluster.read_rows(0, kKey).value(), ElementsAre("new"));
  cluster.get_machine(0).cut_power();
  cluster.get_machine(1).cut_power();
  cluster.start_node(1);
  cluster.get_machine(2).resume_process();
  cluster.simulation.run_for(10s);
  EXPECT_THAT(cluster.read_rows(2, kKey).value(), ElementsAre("new"));
}

TEST_F(ReadTest, OnlyBlockingRepairWaitsForStaleReplica) {
  cluster.get_machine(2).kill_process();
  cluster.get_machine(1).get_disk().get_options().min_latency = 100ms;
  cluster.get_machine(1).get_disk().get_options().max_latency = 100ms;
  for (const bool is_blocking : {false, true}) {
    const std::string key = is_blocking ? "blocking" : "background";
    cluster.write_to_store(0, key, make_row_write(1, 1, 10, "value"));
    ASSERT_OK(cluster.read_page(0, {.key = make_partition_key(key)}, quorum, is_blocking));
    EXPECT_EQ(cluster.read_from_store(1, key).size(), is_blocking);
    cluster.simulation.run_for(1s);
    EXPECT_THAT(cluster.read_from_store(1, key), ElementsAre("value"));
  }
}

TEST_F(ReadTest, BlockingRepairUsesSpareReplicaInsteadOfSlowDisk) {
  cluster.get_machine(1).get_disk().get_options().min_latency = 10s;
  cluster.get_machine(1).get_disk().get_options().max_latency = 10s;
  for (int index = 0; index < 20; ++index) {
    const std::string key = std::to_string(index);
    cluster.write_to_store(0, key, make_row_write(1, 1, 10, "value"));
    ASSERT_OK(cluster.read_rows(0, key));
    EXPECT_THAT(cluster.read_from_store(2, key), ElementsAre("value"));
  }
}

TEST_F(ReadTest, RepairOfASliceCopiesAllRowsOfItsBatch) {
  cluster.get_machine(2).kill_process();
  const std::string batch =
      merge_changes({make_row_write(1, 1, 10, "a"), make_row_write(1, 2, 10, "b")});
  ByteBuffer ranges;
  append_range(ranges, {make_prefix({1, 2}), kMaxPosition});
  int key_index = 0;
  for (const bool is_blocking : {false, true}) {
    for (const Slice slice :
         {Slice{.ranges = ranges}, Slice{.row_limit = 1}, Slice{.group_component_count = 1}}) {
      const std::string key = std::to_string(key_index++);
      cluster.write_to_store(0, key, batch);
      const ReadCommand command{.key = make_partition_key(key), .slice = slice};
      EXPECT_EQ(cluster.read_page(0, command, quorum, is_blocking).value().live_row_count, 1);
      cluster.simulation.run_for(100ms);
      EXPECT_THAT(cluster.read_from_store(1, key), ElementsAre("a", "b"));
    }
  }
}

// Node 1 has missed the batch that replaced its 400 KiB by a first and a last row.
class ShrunkPartitionTest : public ReadTest {
 protected:
  void SetUp() override { cluster.get_machine(2).kill_process(); }

  void write_versions(Bytes key) {
    for (uint32_t row = 0; row < 40; ++row) {
      cluster.write_to_store(1, key, make_row_write(2, row, 1, std::string(10_KiB, 'x')));
    }
    cluster.write_to_store(
        0, key,
        merge_changes({build_partition([](EntryWriter&) {}, {2, kNow}),
                       make_row_write(1, 1, 3, "first"), make_row_write(3, 1, 3, "last")}));
  }
};

TEST_F(ShrunkPartitionTest, RepairOfASliceCopiesAllRowsOfItsBatch) {
  write_versions(kKey);
  ByteBuffer ranges;
  append_range(ranges, {make_prefix({3}), kMaxPosition});
  EXPECT_THAT(cluster.read_rows(0, kKey, quorum, {.ranges = ranges}).value(), ElementsAre("last"));
  EXPECT_THAT(cluster.read_from_store(1, kKey), ElementsAre("first", "last"));
}

TEST_F(ShrunkPartitionTest, OneResultHasAllRows) {
  write_versions(kKey);
  const ReadCommand command{.key = make_partition_key(kKey), .now = kNow};
  const ReadResult result = cluster.read_page(0, command, quorum).value();
  EXPECT_FALSE(result.has_more);
  EXPECT_THAT(list_row_values(command.slice, result), ElementsAre("first", "last"));
}

// Only node 1 has the batch, and its result ends before the last row. Node 0 has the deletion of
// the older cell in the first row, so that row differs from the merge.
TEST_F(ReadTest, RepairCopiesNoRowOfAnIncompleteVersion) {
  cluster.write_to_store(0, kKey, build_partition([](EntryWriter&) {}, {2, kNow}));
  cluster.write_to_store(1, kKey, make_row_write(1, 1, 1, "deleted", 1));
  for (uint32_t row = 0; row < 40; ++row) {
    cluster.write_to_store(1, kKey, make_row_write(2, row, 1, std::string(10_KiB, 'x')));
  }
  cluster.write_to_store(
      1, kKey, merge_changes({make_row_write(1, 1, 3, "first"), make_row_write(3, 1, 3, "last")}));
  const ReadCommand command{.key = make_partition_key(kKey), .slice = {.row_limit = 1}};
  ASSERT_OK(cluster.read_page(0, command, all, false));
  for (int step = 0; step < 2000; ++step) {
    ASSERT_THAT(cluster.read_from_store(2, kKey),
                testing::AnyOf(testing::IsEmpty(), ElementsAre("first", "last")));
    cluster.simulation.run_for(10us);
  }
  EXPECT_THAT(cluster.read_from_store(2, kKey), ElementsAre("first", "last"));
}

TEST_F(ReadTest, RowDeletedOnOneReplicaDoesNotSplitTheResult) {
  cluster.get_machine(2).kill_process();
  int key_index = 0;
  for (const bool is_blocking : {false, true}) {
    for (const Slice slice : {Slice{.row_limit = 2}, Slice{.group_component_count = 1}}) {
      const std::string key = std::to_string(key_index++);
      cluster.write_to_store(
          0, key,
          merge_changes({make_row_write(1, 1, 10, "a"), make_row_write(2, 1, 10, "b"),
                         make_row_write(2, 2, 10, "c"), make_row_write(2, 3, 10, "d")}));
      cluster.write_to_store(1, key, make_row_deletion(2, 1, 20));
      const ReadCommand command{.key = make_partition_key(key), .slice = slice};
      EXPECT_THAT(
          list_row_values(slice, cluster.read_page(0, command, quorum, is_blocking).value()),
          ElementsAre("a", "c"));
      cluster.simulation.run_for(100ms);
      EXPECT_THAT(cluster.read_from_store(1, key), ElementsAre("a", "c", "d"));
    }
  }
}

TEST_F(ReadTest, LimitThatOnlyTheMergeReachesRepairsWholeBatches) {
  cluster.get_machine(2).kill_process();
  for (const uint32_t node : {0, 1}) {
    cluster.write_to_store(
        node, kKey,
        merge_changes({make_row_write(node, 1, 10, "a"), make_row_write(node, 2, 10, "b")}));
  }
  ASSERT_OK(cluster.read_rows(0, kKey, quorum, {.row_limit = 3}));
  EXPECT_THAT(cluster.read_from_store(0, kKey), ElementsAre("a", "b", "a", "b"));
}

// Node 1 lacks only the first row of the batch, and node 2, which is not read, lacks both.
TEST_F(ReadTest, RepairGivesAnUnreadReplicaAllRowsOfABatch) {
  cluster.write_to_store(0, kKey, make_row_write(1, 1, 10, "batch"));
  cluster.write_to_store(0, kKey, make_row_write(1, 2, 10, "batch"));
  for (const size_t node : {0, 1})
    cluster.write_to_store(node, kKey, make_row_write(1, 2, 20, "later"));
  cluster.get_machine(2).pause_process();
  ASSERT_OK(cluster.read_rows(0, kKey));
  cluster.get_machine(2).resume_process();
  cluster.simulation.run_for(1s);
  EXPECT_THAT(cluster.read_from_store(2, kKey), ElementsAre("batch", "later"));
}

TEST_F(ReadTest, ExhaustedBudgetSkipsOnlyTheRepairsOfResultsThatAQuorumStores) {
  constexpr int kKeyCount = 200;
  const std::string row = make_row_write(1, 1, 10, std::string(8_KiB, 'x'));
  for (int index = 0; index < kKeyCount; ++index) {
    for (const size_t node : {0, 1}) cluster.write_to_store(node, std::to_string(index), row);
  }
  cluster.write_to_store(2, "only local", row);
  cluster.write_to_store(0, "one peer", row);
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(cluster.read_rows(2, std::to_string(index)).value().size(), 1);
  }
  ASSERT_EQ(cluster.read_rows(2, "only local").value().size(), 1);
  EXPECT_NE(cluster.read_from_store(0, "only local").size() +
                cluster.read_from_store(1, "only local").size(),
            0);
  EXPECT_LT(cluster.read_metric(2, "widecore_coordinator_read_repairs_total"), kKeyCount / 4);

  cluster.get_machine(1).pause_process();
  ASSERT_EQ(cluster.read_rows(2, "one peer").value().size(), 1);
  EXPECT_EQ(cluster.read_from_store(2, "one peer").size(), 1);
}

TEST_F(ReadTest, WriteInFlightNeedsNoRepair) {
  cluster.get_machine(2).kill_process();
  cluster.get_machine(1).get_disk().get_options().min_latency = 20ms;
  cluster.get_machine(1).get_disk().get_options().max_latency = 20ms;
  ASSERT_OK(cluster.write_partition(0, kKey, make_row_write(1, 1, 10, "value"), one));
  EXPECT_THAT(cluster.read_rows(0, kKey, quorum, {.row_limit = 1}).value(), ElementsAre("value"));
  EXPECT_THAT(cluster.read_from_store(1, kKey), ElementsAre("value"));
  EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_read_mismatches_total"), 1);
  EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_read_repairs_total"), 0);
}

TEST_F(ReadTest, RepairsMoreThanLogSegmentHolds) {
  cluster.get_machine(2).kill_process();
  for (ColumnId column = 0; column < 8; ++column) {
    cluster.write_to_store(0, kKey, make_row_write(1, 1, 10, std::string(40_KiB, 'x'), column));
  }
  ASSERT_OK(cluster.read_rows(0, kKey));
  EXPECT_EQ(cluster.read_from_store(1, kKey).at(0).size(), 8 * 40_KiB);
}

TEST_F(ReadTest, PassesManyDeletedRowsInFewRounds) {
  cluster.get_machine(2).kill_process();
  for (uint32_t batch = 0; batch < 10; ++batch) {
    std::vector<std::string> writes;
    std::vector<std::string> deletions;
    for (uint32_t row = batch * 500; row < (batch + 1) * 500; ++row) {
      writes.push_back(make_row_write(1, row, 10, std::to_string(row)));
      if (row < 4990) deletions.push_back(make_row_deletion(1, row, 20));
    }
    cluster.write_to_store(0, kKey, merge_changes(writes));
    cluster.write_to_store(1, kKey, merge_changes(deletions));
  }
  EXPECT_THAT(
      cluster.read_rows(0, kKey, quorum, {.row_limit = 1, .group_component_count = 1}).value(),
      ElementsAre("4990"));
  EXPECT_LT(count_served_reads(1), 10);
}

TEST_F(ReadTest, RandomDivergentReplicasMatchTheirFullMerge) {
  Random random(1);
  for (int index = 0; index < 200; ++index) {
    const std::string key = std::to_string(index);
    std::vector<std::string> changes;
    for (int64_t count = random.draw_between(1, 30); count > 0; --count) {
      changes.push_back(draw_change(random));
      const size_t skipped_node = random.draw_below(4);
      for (size_t node = 0; node < 3; ++node) {
        if (node != skipped_node) cluster.write_to_store(node, key, changes.back());
      }
    }
    for (int read_index = 0; read_index < 3; ++read_index) {
      ByteBuffer ranges;
      const Slice slice = draw_slice(random, ranges);
      ASSERT_EQ(
          cluster
              .read_rows(random.draw_below(3), key, quorum, slice, 1 << random.draw_between(4, 12))
              .value(),
          select_row_values(slice, merge_changes(changes)))
          << "key=" << key;
    }
  }
}

TEST_F(ReadTest, FirstRequestsAfterAPeersPowerLossSucceed) {
  const std::function<bool()> requests[] = {
      [&] {
        return cluster.write_partition(0, kKey, make_row_write(1, 1, 10, "value"), all).has_value();
      },
      [&] { return cluster.read_rows(0, kKey, all).has_value(); },
      [&] { return cluster.scan_page(0, {.table_id = kTableId}, all).has_value(); }};
  for (const auto& send_request : requests) {
    ASSERT_TRUE(send_request());
    cluster.simulation.run_for(1s);
    cluster.get_machine(1).cut_power();
    cluster.start_node(1);
    cluster.simulation.run_for(10s);
    EXPECT_TRUE(send_request());
  }
}

class CheckerChoiceTest : public ReadTest {
 protected:
  // The index of the node that follows node 0 in the order of node ids.
  const size_t checker = cluster.get_node_id(1) == cluster.get_node_id(0) + 1 ? 1 : 2;
};

TEST_F(CheckerChoiceTest, HealthyClusterRarelyHedgesAndUsesOneChecker) {
  measure_reads(500);
  const double initial_hedge_count = count_hedges();
  measure_reads(5000);
  EXPECT_LT(count_hedges() - initial_hedge_count, 200);
  EXPECT_GT(count_served_reads(checker), 5000);
  EXPECT_LT(count_served_reads(3 - checker), 200);
}

TEST_F(CheckerChoiceTest, PausedPeerCostsFewHedgesAndIsUsedAgain) {
  measure_reads(2000);
  const double initial_hedge_count = count_hedges();
  cluster.get_machine(checker).pause_process();
  EXPECT_LT(measure_reads(5000).get_max(), 1500);
  EXPECT_LT(count_hedges() - initial_hedge_count, 500);

  cluster.get_machine(checker).resume_process();
  measure_reads(2000);
  const double initial_read_count = count_served_reads(checker);
  measure_reads(2000);
  EXPECT_GT(count_served_reads(checker) - initial_read_count, 400);
}

TEST_F(CheckerChoiceTest, AvoidsSlowPeer) {
  cluster.simulation.set_link_delay(cluster.get_machine(checker), cluster.get_machine(0), 5ms);
  measure_reads(2000);
  const Histogram latencies = measure_reads(5000);
  EXPECT_LT(latencies.get_quantile(0.9), 200);
  EXPECT_LT(latencies.get_max(), 1500);
}

TEST_F(CheckerChoiceTest, HedgesStayWithinBudgetWhenAllPeersHaveVariableLatency) {
  cluster.simulation.set_network_options({.spike_probability = 0.2, .max_spike = 2ms});
  measure_reads(20000);
  EXPECT_LT(count_hedges(), 20000 * 0.15);
}

}  // namespace
}  // namespace widecore::replication
