#include <gmock/gmock.h>

#include "replication/delivery/pending_writes.h"
#include "replication/messages/messages.h"
#include "replication/messages/replicated_write.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

using enum ConsistencyLevel;

constexpr Bytes kReplayedWrites = "widecore_catch_up_replayed_writes_total";
constexpr Bytes kPendingRecords = "widecore_catch_up_pending_records";

class CatchUpTest : public testing::Test {
 protected:
  explicit CatchUpTest(ReplicationOptions options = {})
      : cluster({{2}, {1}, {3}}, {.replication_factor = 3}, 1, options) {}

  // Writes new keys at QUORUM, alternately through nodes 0 and 1.
  void write_keys(size_t count, size_t value_size = 8) {
    const std::string row = make_row_write(1, 1, 10, std::string(value_size, 'x'));
    for (; count != 0; --count, ++key_count) {
      ASSERT_OK(cluster.write_partition(key_count % 2, std::to_string(key_count), row));
    }
  }
  size_t count_missing_keys(size_t node) {
    size_t missing_count = 0;
    for (size_t key = 0; key < key_count; ++key) {
      missing_count += cluster.read_from_store(node, std::to_string(key)).empty();
    }
    return missing_count;
  }
  double sum_metric(std::string_view name) {
    return cluster.read_metric(0, name) + cluster.read_metric(1, name) +
           cluster.read_metric(2, name);
  }
  void restart_node(size_t node) {
    cluster.get_machine(node).cut_power();
    cluster.start_node(node);
    ASSERT_TRUE(
        cluster.simulation.run_until([&] { return cluster.get_node(node).is_ready; }, 1min));
  }
  void isolate_third_node() { cluster.simulation.isolate_machine(cluster.get_machine(2)); }
  void heal_and_wait() {
    cluster.simulation.heal_network();
    cluster.simulation.run_for(20s);
  }
  // Records the peers that node `node` is asked to repair.
  void record_repairs(size_t node) {
    for (Coordinator* coordinator : cluster.get_node(node).coordinators) {
      coordinator->set_repair_function([this](NodeId peer) -> Task<Result<>> {
        repaired_peers.insert(peer);
        co_return {};
      });
    }
  }

  ReplicaCluster cluster;
  size_t key_count = 0;
  std::set<NodeId> repaired_peers;
};

TEST_F(CatchUpTest, HealthyClusterClearsPendingSetWithoutReplay) {
  write_keys(500);
  cluster.simulation.run_for(10ms);
  EXPECT_EQ(sum_metric(kPendingRecords), 0);
  cluster.simulation.run_for(10s);
  EXPECT_EQ(sum_metric(kReplayedWrites), 0);
}

TEST_F(CatchUpTest, SurvivorsShareReplayWithoutDuplicates) {
  isolate_third_node();
  cluster.simulation.run_for(10s);
  write_keys(6000);
  // The survivors close their idle connections after 1 min. A watermark that crosses the close is
  // lost, and its receiver then replays the writes too.
  cluster.simulation.run_for(70s);
  EXPECT_EQ(sum_metric(kPendingRecords), 2 * 6000);
  heal_and_wait();
  EXPECT_EQ(count_missing_keys(2), 0);
  EXPECT_EQ(cluster.read_metric(0, kReplayedWrites), 3000);
  EXPECT_EQ(cluster.read_metric(1, kReplayedWrites), 3000);
  EXPECT_EQ(sum_metric(kReplayedWrites), 6000);
  EXPECT_EQ(sum_metric(kPendingRecords), 0);
}

TEST_F(CatchUpTest, HolderDeliversWritesOfDeadCoordinator) {
  isolate_third_node();
  write_keys(500);
  cluster.get_machine(0).cut_power();
  cluster.simulation.reset_connections(cluster.get_machine(1), cluster.get_machine(2));
  cluster.simulation.run_for(10s);
  heal_and_wait();
  EXPECT_EQ(count_missing_keys(2), 0);
}

TEST_F(CatchUpTest, SurvivorsSettleTheLastWritesOfADeadCoordinatorWithinASecond) {
  write_keys(50);
  cluster.simulation.run_for(5s);
  ASSERT_OK(cluster.write_partition(2, "key", make_row_write(1, 1, 10, "value"), all));
  cluster.get_machine(2).cut_power();
  cluster.simulation.run_for(1s);
  EXPECT_EQ(cluster.read_metric(0, kReplayedWrites), 1);
  EXPECT_EQ(cluster.read_metric(1, kReplayedWrites), 1);
}

// Such writes have no stream, like those of a coordinator whose log queue is full.
TEST_F(CatchUpTest, TakeoverSendsNoWriteOfAnotherStream) {
  constexpr int kWriteCount = 3000;
  const std::string row = make_row_write(1, 1, 10, "value");
  for (int count = 0; count < kWriteCount; ++count) {
    write_keys(2);
    ByteBuffer request;
    append_replicated_write(
        request, {{make_partition_key("key"), row}, {.peers = {cluster.get_node_id(2)}}});
    ASSERT_OK(cluster.simulation.run_task(cluster.get_machine(2), [&] {
      return cluster.get_node(2).rpc_services[0]->call_raw(
          cluster.get_node(1).rpc_services[0]->get_local_endpoint(), kWriteVerb, std::move(request),
          get_monotonic_time() + 1s);
    }));
  }
  cluster.simulation.run_for(20s);
  EXPECT_EQ(sum_metric(kReplayedWrites), kWriteCount);
  EXPECT_EQ(sum_metric(kPendingRecords), 0);
}

// The coordinator completes the replay while node 1 is still reading its log for one batch.
TEST_F(CatchUpTest, SegmentsReleasedDuringATakeoverCauseNoRepair) {
  isolate_third_node();
  const std::string row = make_row_write(1, 1, 10, std::string(8_KiB, 'x'));
  for (int key = 0; key < 2000; ++key)
    ASSERT_OK(cluster.write_partition(0, std::to_string(key), row));
  cluster.simulation.run_for(20s);
  DiskOptions& disk = cluster.get_machine(1).get_disk().get_options();
  disk.min_latency = disk.max_latency = 100ms;
  cluster.simulation.heal_network();
  cluster.simulation.partition_machines(cluster.get_machine(0), cluster.get_machine(2));
  while (cluster.read_metric(1, kReplayedWrites) == 0) cluster.simulation.run_for(10ms);
  heal_and_wait();
  EXPECT_EQ(sum_metric(kPendingRecords), 0);
  EXPECT_EQ(sum_metric("widecore_catch_up_dropped_records_total"), 0);
}

TEST_F(CatchUpTest, BacklogSurvivesFlushAndPowerLossOfAllHolders) {
  isolate_third_node();
  write_keys(1000, 2_KiB);
  cluster.simulation.run_for(10s);
  write_keys(50);
  for (const size_t node : {0, 1}) {
    cluster.simulation.run_task(cluster.get_machine(node), [&] {
      return run_on_all_cores(
          [&] { return cluster.get_node(node).stores[get_core_id()]->flush_memtables(); });
    });
    restart_node(node);
  }
  heal_and_wait();
  EXPECT_EQ(count_missing_keys(2), 0);
  EXPECT_EQ(sum_metric(kPendingRecords), 0);
  EXPECT_EQ(sum_metric("widecore_catch_up_peers_needing_repair"), 0);
}

TEST_F(CatchUpTest, ReplayResumesAfterCrashOfReceiver) {
  cluster.get_machine(2).kill_process();
  write_keys(4000, 512);
  cluster.start_node(2);
  while (cluster.read_metric(0, kReplayedWrites) < 500) cluster.simulation.run_for(1ms);
  ASSERT_LT(cluster.read_metric(0, kReplayedWrites), 2000);
  restart_node(2);
  heal_and_wait();
  EXPECT_EQ(count_missing_keys(2), 0);
  EXPECT_LT(cluster.read_metric(0, kReplayedWrites) + cluster.read_metric(1, kReplayedWrites),
            4400);
}

TEST_F(CatchUpTest, WriteReachesReplicaThatItsCoordinatorCannotReach) {
  cluster.simulation.partition_machines(cluster.get_machine(0), cluster.get_machine(2));
  write_keys(100);
  cluster.simulation.run_for(20s);
  EXPECT_EQ(count_missing_keys(2), 0);
}

TEST_F(CatchUpTest, DamagedLogIsReportedAndIntactRecordsAreSent) {
  cluster.get_machine(2).kill_process();
  write_keys(2000, 512);
  cluster.get_machine(0).kill_process();
  SimulatedDisk& disk = cluster.get_machine(1).get_disk();
  for (const std::string& path : disk.list_files("/core0/log")) {
    if (path.ends_with(".log")) disk.corrupt_byte(path, 100_KiB + 100);
  }
  record_repairs(1);
  cluster.start_node(2);
  heal_and_wait();
  EXPECT_THAT(count_missing_keys(2), testing::AllOf(testing::Gt(0), testing::Lt(30)));
  EXPECT_THAT(repaired_peers, testing::ElementsAre(cluster.get_node_id(2)));
}

TEST_F(CatchUpTest, DamagedCursorFileReplaysWholeLogAndRequestsRepair) {
  cluster.get_machine(2).kill_process();
  write_keys(200);
  cluster.simulation.run_for(5s);
  cluster.get_machine(0).kill_process();
  cluster.get_machine(1).get_disk().write_file("/core0/catch_up_cursors", "WCCURS");
  restart_node(1);
  record_repairs(1);
  cluster.start_node(2);
  heal_and_wait();
  EXPECT_EQ(count_missing_keys(2), 0);
  EXPECT_THAT(repaired_peers, testing::ElementsAre(cluster.get_node_id(2)));
}

TEST_F(CatchUpTest, RestartWithTruncatedAndCorruptBacklogSendsTheRestAndRequestsRepair) {
  cluster.get_machine(2).kill_process();
  write_keys(2000, 512);
  cluster.get_machine(0).kill_process();
  cluster.get_machine(1).cut_power();
  SimulatedDisk& disk = cluster.get_machine(1).get_disk();
  std::vector<std::string> paths = disk.list_files("/core0/log");
  std::erase_if(paths, [&](const std::string& path) {
    return disk.read_file(path)->find("xxxx", 200_KiB) == std::string::npos;
  });
  ASSERT_GE(paths.size(), 2);
  disk.write_file(paths[0], disk.read_file(paths[0])->substr(0, 200_KiB + 100));
  disk.corrupt_byte(paths[1], disk.read_file(paths[1])->find("xxxx", 100_KiB));
  restart_node(1);
  record_repairs(1);
  cluster.start_node(2);
  heal_and_wait();
  EXPECT_THAT(count_missing_keys(2), testing::AllOf(testing::Gt(1), testing::Lt(100)));
  EXPECT_TRUE(repaired_peers.contains(cluster.get_node_id(2)));
  EXPECT_GT(cluster.read_metric(1, "widecore_catch_up_dropped_records_total"), 1);
}

// The write was addressed before its range moved from `former_owner` to `new_owner`, and arrives
// after the copy. No repair function is set, so only a replay can deliver it.
TEST(CatchUpOwnerTest, WriteHeldForAFormerOwnerReachesTheNewOwner) {
  constexpr Bytes kKey = "moved";
  ReplicaCluster cluster({{1}, {1}, {1}, {1}});
  std::vector<size_t> nodes{0, 1, 2, 3};
  std::ranges::partition(nodes, [&](size_t node) { return cluster.is_replica(node, kKey); });
  const size_t holder = nodes[0];
  const size_t new_owner = nodes[2];
  const size_t former_owner = nodes[3];
  const std::string row = make_row_write(1, 1, 10, "value");
  ByteBuffer request;
  append_replicated_write(
      request, {{make_partition_key(kKey), row},
                {.peers = {cluster.get_node_id(nodes[1]), cluster.get_node_id(former_owner)}}});
  cluster.get_machine(new_owner).kill_process();
  ASSERT_OK(cluster.simulation.run_task(cluster.get_machine(nodes[1]), [&] {
    return cluster.get_node(nodes[1]).rpc_services[0]->call_raw(
        cluster.get_node(holder).rpc_services[0]->get_local_endpoint(), kWriteVerb,
        std::move(request), get_monotonic_time() + 1s);
  }));
  cluster.simulation.run_for(10s);
  cluster.start_node(new_owner);
  cluster.simulation.run_for(20s);
  EXPECT_THAT(cluster.read_from_store(new_owner, kKey), testing::ElementsAre("value"));
  for (const size_t node : nodes) EXPECT_EQ(cluster.read_metric(node, kPendingRecords), 0);
}

class CatchUpQuotaTest : public CatchUpTest {
 protected:
  CatchUpQuotaTest() : CatchUpTest({.max_backlog_bytes = 512_KiB}) {}
};

TEST_F(CatchUpQuotaTest, DroppedBacklogRequestsRepairAlsoAfterRestart) {
  isolate_third_node();
  cluster.get_machine(0).get_disk().get_options().max_latency = 5ms;
  write_keys(1000, 4_KiB);
  cluster.simulation.run_for(10s);
  EXPECT_GT(cluster.read_metric(1, "widecore_catch_up_dropped_records_total"), 0);
  EXPECT_LE(cluster.read_metric(1, "widecore_catch_up_retained_log_bytes"), 768_KiB);
  restart_node(1);
  record_repairs(1);
  heal_and_wait();
  EXPECT_THAT(repaired_peers, testing::ElementsAre(cluster.get_node_id(2)));
  EXPECT_EQ(cluster.read_metric(1, "widecore_catch_up_peers_needing_repair"), 0);
}

// Node 1 has one core, so it exceeds the quota with writes that the three cores of node 2 retain.
TEST_F(CatchUpQuotaTest, ResentWriteDoesNotReportADroppedBacklogAsDelivered) {
  constexpr Bytes kDroppedRecords = "widecore_catch_up_dropped_records_total";
  cluster.simulation.isolate_machine(cluster.get_machine(0));
  cluster.simulation.run_for(10s);
  const std::string row = make_row_write(1, 1, 10, std::string(3_KiB, 'x'));
  for (; key_count < 260; ++key_count) {
    ASSERT_OK(cluster.write_partition(1, std::to_string(key_count), row));
  }
  bool is_overloaded = true;
  const CoreId core = cluster.get_owning_core(2, "resent");
  rpc::RpcService& receiver = *cluster.get_node(2).rpc_services[core];
  receiver.replace_raw_handler(
      kWriteVerb, [&, handler = receiver.replace_raw_handler(kWriteVerb, {})](
                      const rpc::Responder& responder, Bytes payload) {
        if (!is_overloaded) return handler(responder, payload);
        responder.send_error({ErrorCode::overloaded, "the log queue is full"});
      });
  std::optional<Result<>> outcome;
  cluster.get_machine(1).spawn_task([&]() -> Task<> {
    outcome = co_await cluster.get_node(1).coordinators[0]->write(
        cluster.get_replica_map(), {make_partition_key("resent"), row},
        {quorum, get_monotonic_time() + 8s});
  });
  ASSERT_EQ(cluster.read_metric(1, kDroppedRecords), 0);
  cluster.simulation.run_for(3s);
  ASSERT_GT(cluster.read_metric(1, kDroppedRecords), 0);
  is_overloaded = false;
  ASSERT_TRUE(cluster.simulation.run_until([&] { return outcome.has_value(); }, 10s));
  ASSERT_OK(*outcome);
  heal_and_wait();
  ASSERT_EQ(cluster.read_metric(2, kDroppedRecords), 0);
  EXPECT_EQ(count_missing_keys(0), 0);
}

TEST_F(CatchUpQuotaTest, RecentBacklogOfALivePeerIsKept) {
  auto& disk_options = cluster.get_machine(2).get_disk().get_options();
  const auto initial_options = disk_options;
  disk_options.min_latency = disk_options.max_latency = 3s;
  write_keys(1000, 4_KiB);
  cluster.simulation.run_for(3s);
  ASSERT_GT(cluster.read_metric(1, "widecore_catch_up_retained_log_bytes"), 768_KiB);
  disk_options = initial_options;
  heal_and_wait();
  EXPECT_EQ(sum_metric("widecore_catch_up_dropped_records_total"), 0);
  EXPECT_EQ(count_missing_keys(2), 0);
}

class CatchUpRateTest : public CatchUpTest {
 protected:
  CatchUpRateTest() : CatchUpTest({.max_replay_bytes_per_second = 100_KiB}) {}
};

TEST_F(CatchUpRateTest, ReceiverLimitsTheRateOfAllSenders) {
  isolate_third_node();
  cluster.simulation.run_for(10s);
  write_keys(9000, 1_KiB);  // The last 2,048 records of each log are not limited.
  cluster.simulation.heal_network();
  while (sum_metric(kReplayedWrites) == 0) cluster.simulation.run_for(10ms);
  cluster.simulation.run_for(5s);
  // The receiver has three cores.
  EXPECT_THAT(sum_metric(kReplayedWrites), testing::AllOf(testing::Gt(1000), testing::Lt(1700)));
  heal_and_wait();
  EXPECT_EQ(count_missing_keys(2), 0);
}

TEST(PendingWritesTest, ReplayedCopiesAreNoLargeBacklogOfAThirdReplica) {
  constexpr StreamId kOwnStreamId = 10;
  for (const StreamId stream_id : {kOwnStreamId, kOwnStreamId + 1}) {
    PendingWrites pending;
    for (LogSequence sequence{1}; sequence < LogSequence(2000); ++sequence) {
      pending.add_received_write({{}, {.peers = {1}}, stream_id, sequence}, sequence);
    }
    EXPECT_EQ(pending.has_large_backlog(1), stream_id == kOwnStreamId);
    EXPECT_EQ(pending.get_cursor(1), LogSequence(1));
  }
}

TEST(BacklogTest, MemoryIsBoundedAndNoRecordIsLost) {
  Backlog backlog;
  for (LogSequence sequence{1}; sequence < LogSequence(10'000'000); sequence += 2) {
    backlog.append_record(sequence, sequence + 5);
  }
  EXPECT_LT(backlog.get_interval_count(), 2500);
  for (LogSequence sequence{1}; sequence < LogSequence(10'000'000); sequence += 202) {
    ASSERT_TRUE(backlog.contains_record(sequence));
    ASSERT_TRUE(sequence > LogSequence(2'000'000) || !backlog.contains_record(sequence + 1));
  }
  backlog.remove_below_stream_sequence(LogSequence(5'000'006));
  EXPECT_THAT(backlog.get_first_sequence(), testing::AllOf(testing::Le(LogSequence(5'000'001)),
                                                           testing::Gt(LogSequence(4'990'000))));
  EXPECT_EQ(backlog.find_run_end(), LogSequence(9'999'999));
}

}  // namespace
}  // namespace widecore::replication
