#include <gmock/gmock.h>

#include "replication/messages/messages.h"
#include "storage/lsm/lsm_tree.h"
#include "support/foreground_reads.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

constexpr Bytes kPendingRecords = "widecore_catch_up_pending_records";
constexpr Bytes kReplayedWrites = "widecore_catch_up_replayed_writes_total";
constexpr Bytes kThrottledWrites = "widecore_coordinator_throttled_writes_total";
constexpr size_t kConcurrency = 50;

class DegradedReplicaTest : public testing::Test {
 protected:
  explicit DegradedReplicaTest(ReplicationOptions options = {})
      : cluster({{1}, {1}, {1}}, {.replication_factor = 3}, 1, options) {}

  // Writes the keys below `key_count` through node 0, `concurrency` at a time, and counts the
  // errors.
  std::map<ErrorCode, size_t> write_keys(size_t key_count, size_t concurrency = kConcurrency) {
    const std::string row = make_row_write(1, 1, ++timestamp, std::string(500, 'x'));
    std::map<ErrorCode, size_t> error_counts;
    size_t next_key = 0;
    const auto run_writer = [&]() -> Task<> {
      while (next_key < key_count) {
        const std::string key = std::to_string(next_key++);
        const Result<> result = co_await cluster.get_node(0).coordinators[0]->write(
            cluster.get_replica_map(), {make_partition_key(key), row},
            ReplicaCluster::make_options(ConsistencyLevel::quorum));
        if (!result) ++error_counts[result.error().code];
        max_unfinished_bytes = std::max(
            max_unfinished_bytes, get_metric_value("widecore_coordinator_unfinished_write_bytes"));
      }
    };
    cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
      WaitGroup writers;
      for (size_t count = 0; count < concurrency; ++count) writers.spawn(run_writer());
      co_await writers.wait();
    });
    return error_counts;
  }
  void set_disk_latency(size_t node, Duration latency) {
    DiskOptions& disk = cluster.get_machine(node).get_disk().get_options();
    disk.min_latency = disk.max_latency = latency;
  }
  void compact_stores() {
    cluster.simulation.run_for(100ms);  // The third replica of the last writes syncs them.
    for (size_t node = 0; node < 3; ++node) {
      EXPECT_OK(cluster.simulation.run_task(cluster.get_machine(node), [&] {
        return cluster.get_node(node).stores[0]->compact_sstables();
      }));
    }
  }
  void cut_off_third_node() {
    cluster.simulation.isolate_machine(cluster.get_machine(2));
    cluster.simulation.run_for(10s);
  }

  ReplicaCluster cluster;
  int64_t timestamp = 10;
  double max_unfinished_bytes = 0;
};

TEST_F(DegradedReplicaTest, BacklogOnSlowDiskFailsNoWriteAndIsDelivered) {
  cut_off_third_node();
  set_disk_latency(0, 10ms);
  EXPECT_THAT(write_keys(10'000), testing::IsEmpty());
  EXPECT_GE(cluster.read_metric(0, kPendingRecords), 10'000);

  cluster.simulation.heal_network();
  cluster.simulation.run_for(1min);
  EXPECT_EQ(cluster.read_metric(0, kPendingRecords), 0);
  for (const Bytes key : {"0", "5000", "9999"}) {
    EXPECT_EQ(cluster.read_from_store(2, key), cluster.read_from_store(0, key));
  }
}

TEST_F(DegradedReplicaTest, NoWriteWaitsForDownReplicaAndAllReachItLater) {
  cluster.get_machine(2).pause_process();
  EXPECT_THAT(write_keys(10), testing::IsEmpty());
  cluster.simulation.run_for(20s);
  EXPECT_THAT(write_keys(5000, /*concurrency=*/4), testing::IsEmpty());
  EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_background_writes"), 0);
  cluster.get_machine(2).resume_process();
  cluster.simulation.run_for(20s);
  EXPECT_EQ(cluster.read_metric(0, kPendingRecords), 0);
  EXPECT_EQ(cluster.read_from_store(2, "4999"), cluster.read_from_store(0, "4999"));
}

TEST_F(DegradedReplicaTest, ReturningReplicaRarelyNeedsReadRepairWhileItIsBehind) {
  constexpr size_t kKeyCount = 10'000;
  cut_off_third_node();
  EXPECT_THAT(write_keys(kKeyCount), testing::IsEmpty());
  set_disk_latency(2, 20ms);
  cluster.simulation.heal_network();
  while (cluster.read_metric(0, kReplayedWrites) < 500) cluster.simulation.run_for(10ms);

  for (size_t key = kKeyCount - 200; key < kKeyCount; ++key) {
    EXPECT_EQ(cluster.read_rows(2, std::to_string(key)).value().size(), 1);
  }
  ASSERT_GT(cluster.read_metric(0, kPendingRecords), 200);
  // The exceptions are hedges to the returning replica, and its reads before it has reconnected.
  for (size_t node = 0; node < 3; ++node) {
    EXPECT_LT(cluster.read_metric(node, "widecore_coordinator_read_repairs_total"), 5);
  }

  // Without enough other replicas it coordinates reads itself.
  cluster.get_machine(1).kill_process();
  EXPECT_EQ(cluster.read_rows(2, std::to_string(kKeyCount - 1)).value().size(), 1);
}

TEST_F(DegradedReplicaTest, IsolatedReplicaForwardsReadsAlthoughTheOthersLackItsWrites) {
  constexpr size_t kKeyCount = 20'000;
  cut_off_third_node();
  const std::string row = make_row_write(1, 1, 1, std::string(2_KiB, 'x'));
  for (int count = 0; count < 2000; ++count) {
    ASSERT_OK(
        cluster.write_partition(2, fmt::format("isolated {}", count), row, ConsistencyLevel::one));
  }
  EXPECT_THAT(write_keys(kKeyCount), testing::IsEmpty());
  cluster.simulation.run_for(1s);
  for (size_t node = 0; node < 3; ++node) set_disk_latency(node, 20ms);
  cluster.simulation.heal_network();
  while (cluster.read_metric(0, kReplayedWrites) < 200) cluster.simulation.run_for(10ms);
  EXPECT_OK(cluster.write_partition(2, "connect", row, ConsistencyLevel::all));

  for (size_t key = kKeyCount - 10; key < kKeyCount; ++key) {
    EXPECT_EQ(cluster.read_rows(2, std::to_string(key)).value().size(), 1);
  }
  EXPECT_EQ(cluster.read_metric(2, "widecore_coordinator_read_repairs_total"), 0);
}

TEST_F(DegradedReplicaTest, IsolatedReplicaServesReadsAtOneWithoutWaitingForAPeer) {
  EXPECT_THAT(write_keys(10), testing::IsEmpty());
  ASSERT_OK(cluster.read_rows(2, "0", ConsistencyLevel::all));
  cluster.simulation.isolate_machine(cluster.get_machine(2));
  for (int count = 0; count < 200; ++count) {
    ASSERT_OK(cluster.read_rows(2, "0", ConsistencyLevel::one));
    cluster.simulation.run_for(50ms);
  }
}

TEST_F(DegradedReplicaTest, ReplayIsNotLimitedToOneBatchPerRoundTrip) {
  cut_off_third_node();
  EXPECT_THAT(write_keys(10'000), testing::IsEmpty());
  cluster.simulation.heal_network();
  cluster.simulation.set_link_delay(cluster.get_machine(2), cluster.get_machine(0), 50ms);
  while (cluster.read_metric(0, kReplayedWrites) == 0) cluster.simulation.run_for(10ms);
  cluster.simulation.run_for(1s);
  // That is 20 round trips, and a batch has about 60 of these writes.
  EXPECT_GT(cluster.read_metric(0, kReplayedWrites), 3000);
}

TEST_F(DegradedReplicaTest, DuplicatesFromARestartedNodeDoNotMarkItsPeersAsBehind) {
  EXPECT_THAT(write_keys(10'000), testing::IsEmpty());
  cluster.get_machine(2).kill_process();
  cluster.simulation.run_for(3s);
  cluster.start_node(2);
  for (int step = 0; step < 100; ++step) {
    cluster.simulation.run_for(100ms);
    ASSERT_EQ(cluster.read_metric(0, "widecore_catch_up_is_behind"), 0);
  }
  EXPECT_GT(cluster.read_metric(2, kReplayedWrites), 5000);
}

TEST_F(DegradedReplicaTest, ReturningReplicaStaysBehindUntilItHasCompactedTheReplay) {
  constexpr Bytes kIsBehind = "widecore_catch_up_is_behind";
  cut_off_third_node();
  EXPECT_THAT(write_keys(60'000), testing::IsEmpty());
  storage::LsmTree& tree = cluster.get_node(2).stores[0]->get_tree();
  DiskOptions& disk = cluster.get_machine(2).get_disk().get_options();
  const DiskOptions fast_disk = disk;
  set_disk_latency(2, 5ms);
  cluster.simulation.heal_network();
  while (cluster.read_metric(0, kReplayedWrites) < 60'000) cluster.simulation.run_for(10ms);
  set_disk_latency(2, 1s);
  cluster.simulation.run_for(3s);
  ASSERT_TRUE(tree.has_compaction_backlog());
  EXPECT_EQ(cluster.read_metric(2, kIsBehind), 1);

  disk = fast_disk;
  cluster.simulation.run_for(10s);
  EXPECT_FALSE(tree.has_compaction_backlog());
  EXPECT_EQ(cluster.read_metric(2, kIsBehind), 0);
}

class SlowReplayTest : public DegradedReplicaTest {
 protected:
  SlowReplayTest() : DegradedReplicaTest({.max_replay_bytes_per_second = 16_KiB}) {}
};

TEST_F(SlowReplayTest, ReplicaStaysBehindWhileTheRateLimitDelaysItsBatches) {
  const auto is_behind = [&] { return cluster.read_metric(2, "widecore_catch_up_is_behind") == 1; };
  cut_off_third_node();
  EXPECT_THAT(write_keys(5000), testing::IsEmpty());
  cluster.simulation.heal_network();
  for (int step = 0; step < 1000 && !is_behind(); ++step) cluster.simulation.run_for(10ms);
  for (int step = 0; step < 200; ++step) {
    ASSERT_TRUE(is_behind()) << "step " << step;
    cluster.simulation.run_for(100ms);
  }
  while (cluster.read_metric(0, kReplayedWrites) < 5000) cluster.simulation.run_for(1s);
  cluster.simulation.run_for(5s);
  EXPECT_FALSE(is_behind());
}

// It has no lookups meanwhile, so its merges alone would use only spare capacity.
TEST_F(DegradedReplicaTest, ReturningReplicaCompactsTheReplayOnABusyDisk) {
  cut_off_third_node();
  EXPECT_THAT(write_keys(60'000), testing::IsEmpty());
  // The variation makes foreground requests late, which keeps the budget at its floor.
  DiskOptions& disk = cluster.get_machine(2).get_disk().get_options();
  disk.min_latency = 100us;
  disk.max_latency = 10ms;
  cluster.simulation.run_task(cluster.get_machine(2), start_foreground_reads);
  cluster.simulation.run_for(5s);
  cluster.simulation.heal_network();
  const Duration start_time = cluster.simulation.get_elapsed_time();
  while (cluster.read_metric(0, kReplayedWrites) < 60'000) cluster.simulation.run_for(10ms);
  const Duration replay_duration = cluster.simulation.get_elapsed_time() - start_time;
  const storage::LsmTree& tree = cluster.get_node(2).stores[0]->get_tree();
  ASSERT_TRUE(tree.has_compaction_backlog());
  EXPECT_TRUE(cluster.simulation.run_until([&] { return !tree.has_compaction_backlog(); },
                                           replay_duration / 5));
}

TEST_F(DegradedReplicaTest, SlowPeerCausesNoHedgeToAReplicaThatIsFarBehind) {
  constexpr size_t kKeyCount = 10'000;
  cut_off_third_node();
  EXPECT_THAT(write_keys(kKeyCount), testing::IsEmpty());
  set_disk_latency(2, 20ms);
  cluster.simulation.heal_network();
  while (cluster.read_metric(0, kReplayedWrites) < 500) cluster.simulation.run_for(10ms);

  cluster.simulation.set_link_delay(cluster.get_machine(1), cluster.get_machine(0), 8ms);
  for (size_t key = kKeyCount - 100; key < kKeyCount; ++key) {
    EXPECT_EQ(cluster.read_rows(0, std::to_string(key)).value().size(), 1);
  }
  ASSERT_GT(cluster.read_metric(0, kPendingRecords), 1000);
  EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_read_repairs_total"), 0);

  cluster.get_machine(1).pause_process();
  EXPECT_EQ(cluster.read_rows(0, std::to_string(kKeyCount - 1)).value().size(), 1);
}

TEST_F(DegradedReplicaTest, BulkLoadWaitsForAReplicaWhoseWritesStall) {
  cluster.get_machine(2).spawn_task([this]() -> Task<> {
    while (true) {
      co_await sleep_for(200ms);
      set_disk_latency(2, 700ms);  // Below the write timeout.
      co_await sleep_for(10ms);
      set_disk_latency(2, 200us);
      co_await sleep_for(1s);
    }
  });
  EXPECT_THAT(write_keys(50'000), testing::IsEmpty());
  EXPECT_GT(cluster.read_metric(0, kThrottledWrites), 0);
  EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_unacknowledged_replica_writes_total"), 0);
}

// The writes in flight exceed the log queue of node 1, which stores them in a part of the timeout.
TEST_F(DegradedReplicaTest, NewerWritesStarveNoneAtAFullLogQueue) {
  cluster.get_machine(2).kill_process();
  set_disk_latency(1, 4ms);
  EXPECT_THAT(write_keys(30'000, /*concurrency=*/3000), testing::IsEmpty());
  EXPECT_GT(cluster.read_metric(1, "widecore_storage_rejected_writes_total"), 0);
}

// A round fails at the local log and at node 2, while its write to node 1 is still queued.
TEST_F(DegradedReplicaTest, OverloadedWriteIsNotSentFromTheResendQueue) {
  cluster.get_machine(2).kill_process();
  set_disk_latency(0, 10s);
  set_disk_latency(1, 20ms);
  const std::string row = make_row_write(1, 1, 1, std::string(4_KiB, 'x'));
  std::vector<std::string> refused_keys;
  const auto write_key = [&](int index) -> Task<> {
    co_await sleep_for(index * 100us);
    const std::string key = std::to_string(index);
    const Result<> result = co_await cluster.get_node(0).coordinators[0]->write(
        cluster.get_replica_map(), {make_partition_key(key), row},
        ReplicaCluster::make_options(ConsistencyLevel::quorum));
    if (!result && !result.error().may_be_applied()) refused_keys.push_back(key);
  };
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    WaitGroup writers;
    for (int index = 0; index < 3000; ++index) writers.spawn(write_key(index));
    co_await writers.wait();
  });
  cluster.simulation.run_for(1s);
  ASSERT_FALSE(refused_keys.empty());
  const auto is_stored = [&](const std::string& key) {
    return !cluster.read_from_store(1, key).empty();
  };
  EXPECT_EQ(std::ranges::count_if(refused_keys, is_stored), 0);
}

TEST_F(DegradedReplicaTest, FrozenReplicaDelaysEachBulkWriterAtMostOnce) {
  EXPECT_THAT(write_keys(5000), testing::IsEmpty());
  cluster.get_machine(2).pause_process();
  EXPECT_THAT(write_keys(10'000), testing::IsEmpty());
  EXPECT_LE(cluster.read_metric(0, kThrottledWrites), kConcurrency);
}

TEST_F(DegradedReplicaTest, SlowReplicaDelaysNoWriteAtAnOrdinaryRate) {
  set_disk_latency(2, 500ms);
  for (int round = 0; round < 200; ++round) {
    EXPECT_THAT(write_keys(kConcurrency), testing::IsEmpty());
    cluster.simulation.run_for(15ms);
  }
  EXPECT_GT(cluster.read_metric(0, kPendingRecords), 2000);
  EXPECT_EQ(cluster.read_metric(0, kThrottledWrites), 0);
}

TEST_F(DegradedReplicaTest, SlowDiskDelaysFewCacheMissesOfAnyCoordinator) {
  constexpr size_t kKeyCount = 6000;
  EXPECT_THAT(write_keys(kKeyCount), testing::IsEmpty());
  compact_stores();
  set_disk_latency(2, 50ms);
  // All in virtual time.
  size_t delayed_count = 0;
  for (size_t key = 0; key < kKeyCount; ++key) {
    const Duration start_time = cluster.simulation.get_elapsed_time();
    EXPECT_EQ(cluster.read_rows(key % 2 == 0 ? 0 : 2, std::to_string(key)).value().size(), 1);
    delayed_count += cluster.simulation.get_elapsed_time() - start_time > 1500us;
  }
  EXPECT_THAT(delayed_count, testing::AllOf(testing::Gt(0), testing::Lt(kKeyCount / 50)));
}

TEST_F(DegradedReplicaTest, ReplicaPassesItsReadsOnOnlyWhileItsLogLagsBehindThePeers) {
  // Returns whether node 0 coordinates its reads after it has coordinated some writes.
  const auto is_reading_locally = [&] {
    EXPECT_THAT(write_keys(2000, /*concurrency=*/4), testing::IsEmpty());
    cluster.simulation.run_for(100ms);
    const double read_count = cluster.read_metric(0, "widecore_coordinator_reads_total");
    EXPECT_EQ(cluster.read_rows(0, "0").value().size(), 1);
    return cluster.read_metric(0, "widecore_coordinator_reads_total") > read_count;
  };
  EXPECT_TRUE(is_reading_locally());
  set_disk_latency(0, 20ms);
  EXPECT_FALSE(is_reading_locally());
  for (const size_t node : {1, 2}) set_disk_latency(node, 20ms);
  EXPECT_TRUE(is_reading_locally());
}

TEST_F(DegradedReplicaTest, StalledDiskIsAvoidedBesideNodesThatReportNoDiskLatency) {
  constexpr size_t kKeyCount = 2000;
  EXPECT_THAT(write_keys(kKeyCount), testing::IsEmpty());
  compact_stores();
  for (const size_t node : {0, 1}) {
    cluster.get_node(node).rpc_services[0]->replace_raw_handler(kDiskLatencyVerb, {});
  }
  set_disk_latency(2, 10s);  // Above the read timeout.
  size_t delayed_count = 0;
  for (size_t key = 0; key < kKeyCount; ++key) {
    const Duration start_time = cluster.simulation.get_elapsed_time();
    EXPECT_EQ(cluster.read_rows(2, std::to_string(key)).value().size(), 1);
    delayed_count += cluster.simulation.get_elapsed_time() - start_time > 1500us;
  }
  EXPECT_THAT(delayed_count, testing::AllOf(testing::Gt(0), testing::Lt(kKeyCount / 50)));
}

TEST_F(DegradedReplicaTest, ShortDiskStallCausesNoReadsOnOtherReplicas) {
  constexpr size_t kKeyCount = 300;
  EXPECT_THAT(write_keys(kKeyCount), testing::IsEmpty());
  compact_stores();
  for (size_t node = 0; node < 3; ++node) set_disk_latency(node, 5ms);
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    const auto read_key = [&](std::string key) -> Task<> {
      const ReadCommand command{.key = make_partition_key(key)};
      EXPECT_OK(co_await cluster.get_node(0).coordinators[0]->read(
          cluster.get_replica_map(), command,
          ReplicaCluster::make_options(ConsistencyLevel::quorum)));
    };
    WaitGroup readers;
    for (size_t key = 0; key < kKeyCount; ++key) readers.spawn(read_key(std::to_string(key)));
    co_await readers.wait();
  });
  double disk_read_count = 0;
  for (size_t node = 0; node < 3; ++node) {
    disk_read_count += cluster.read_metric(node, "widecore_sstable_disk_reads_total");
  }
  EXPECT_EQ(disk_read_count, kKeyCount);
}

class SmallWriteQueueTest : public DegradedReplicaTest {
 protected:
  SmallWriteQueueTest() : DegradedReplicaTest({.max_unfinished_write_bytes = 1_MiB}) {}
};

TEST_F(SmallWriteQueueTest, DeadNodeAndStalledDiskGiveExplicitErrorsAndRecoverAutomatically) {
  cluster.get_machine(2).kill_process();
  set_disk_latency(1, 3s);
  EXPECT_THAT(write_keys(10'000, /*concurrency=*/5000),
              testing::UnorderedElementsAre(testing::Key(ErrorCode::timeout),
                                            testing::Key(ErrorCode::overloaded)));
  EXPECT_THAT(max_unfinished_bytes,
              testing::AllOf(testing::Gt(900_KiB), testing::Lt(1_MiB + 4_KiB)));

  set_disk_latency(1, 200us);
  cluster.simulation.run_for(10s);
  EXPECT_THAT(write_keys(1000), testing::IsEmpty());
}

}  // namespace
}  // namespace widecore::replication
