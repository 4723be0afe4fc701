#include <gmock/gmock.h>

#include "model/replica_order.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

using enum ConsistencyLevel;
using testing::ElementsAre;

class TrackedReadTest : public testing::Test {
 protected:
  // Returns the `ordinal`th key whose preferred replica is `node`.
  std::string find_preferred_key(size_t node, int ordinal = 0) {
    for (int index = 0;; ++index) {
      std::string key = std::to_string(index);
      const Token token = compute_token(key);
      const NodeId preferred = get_replica_order(cluster.get_replica_map(), token).get_replica(0);
      if (preferred == cluster.get_node_id(node) && ordinal-- == 0) return key;
    }
  }
  Result<> write_value(size_t node, Timestamp timestamp, Bytes value,
                       ConsistencyLevel level = quorum) {
    return cluster.write_partition(node, key, make_row_write(1, 1, timestamp, value), level);
  }
  // Leaves the key delivered everywhere, and cached on node 0.
  void write_old_value() {
    ASSERT_OK(write_value(0, 10, "old", all));
    cluster.simulation.run_for(1s);
    for (int index = 0; index < 3; ++index) ASSERT_OK(cluster.read_rows(0, key));
  }
  double count_storage_reads(size_t node) {
    return cluster.simulation.run_task(cluster.get_machine(node), [&] {
      const storage::StoreStatistics statistics =
          cluster.get_node(node).stores[0]->get_statistics();
      return statistics.cache_hit_count + statistics.cache_miss_count;
    });
  }
  double count_reads(size_t node, const std::string& protocol) {
    return cluster.read_metric(node, "widecore_coordinator_reads_total", {{"protocol", protocol}});
  }
  void partition_nodes(size_t first, size_t second) {
    cluster.simulation.partition_machines(cluster.get_machine(first), cluster.get_machine(second));
  }
  void set_disk_latency(size_t node, Duration latency) {
    DiskOptions& disk = cluster.get_machine(node).get_disk().get_options();
    disk.min_latency = disk.max_latency = latency;
  }

  // Leaves the written keys delivered everywhere, and only on the disk of node 0.
  void move_data_to_disk() {
    cluster.simulation.run_for(1s);
    ASSERT_OK(cluster.simulation.run_task(
        cluster.get_machine(0), [&] { return cluster.get_node(0).stores[0]->compact_sstables(); }));
  }
  Task<Result<ReadResult>> read_on_first_node(std::string read_key) {
    co_return co_await cluster.get_node(0).coordinators[0]->read(
        cluster.get_replica_map(), {.key = make_partition_key(read_key), .now = kNow},
        ReplicaCluster::make_options(quorum));
  }

  ReplicaCluster cluster{{{1}, {1}, {1}}};
  const std::string key = find_preferred_key(0);
};

TEST_F(TrackedReadTest, OnlyPreferredReplicaReadsStorage) {
  constexpr int kKeyCount = 100;
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_OK(cluster.write_partition(index % 3, find_preferred_key(0, index),
                                      make_row_write(1, 1, 10, "value")));
  }
  cluster.simulation.run_for(10ms);
  for (size_t node = 0; node < 3; ++node) {
    for (int index = 0; index < kKeyCount; ++index) {
      EXPECT_THAT(cluster.read_rows(node, find_preferred_key(0, index)).value(),
                  ElementsAre("value"));
    }
    EXPECT_EQ(count_reads(node, "classic"), 0);
  }
  EXPECT_LT(count_storage_reads(1) + count_storage_reads(2), kKeyCount / 5);
  EXPECT_GT(count_reads(1, "tracked_remote"), kKeyCount * 0.9);
}

TEST_F(TrackedReadTest, SmallClusterSendsAllBatchedChecksToOnePeer) {
  constexpr int kKeyCount = 200;
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_OK(cluster.read_rows(0, find_preferred_key(0, index)));
  }
  const auto count_checks = [&](size_t node) {
    return cluster.read_metric(node, "widecore_replica_requests_total", {{"operation", "check"}});
  };
  EXPECT_GT(std::max(count_checks(1), count_checks(2)), kKeyCount * 0.9);
}

TEST_F(TrackedReadTest, StaysTrackedWhileThirdReplicaIsDown) {
  cluster.get_machine(2).kill_process();
  ASSERT_OK(write_value(1, 10, "value"));
  cluster.simulation.run_for(10s);
  EXPECT_THAT(cluster.read_rows(0, key).value(), ElementsAre("value"));
  EXPECT_EQ(count_reads(0, "tracked_local"), 1);
}

TEST_F(TrackedReadTest, CheckerReturnsWriteThatDataReplicaMissed) {
  write_old_value();
  partition_nodes(0, 2);
  ASSERT_OK(write_value(2, 20, "new"));
  // The write is no longer pending on node 1 for node 2, but still is for node 0.
  cluster.simulation.run_for(100ms);
  EXPECT_THAT(cluster.read_rows(0, key).value(), ElementsAre("new"));
}

TEST_F(TrackedReadTest, BatchedCheckRejectsOnlyKeyWithPendingWrite) {
  constexpr int kKeyCount = 100;  // More than one batch holds.
  constexpr int kChangedIndex = 70;
  std::vector<std::string> keys;
  for (int index = 0; index < kKeyCount; ++index) {
    keys.push_back(find_preferred_key(0, index));
    ASSERT_OK(cluster.write_partition(0, keys.back(), make_row_write(1, 1, 10, keys.back()), all));
  }
  // Many reads of writes that are still pending would make the coordinator skip batches.
  cluster.simulation.run_for(1s);
  for (const std::string& cached_key : keys) {
    for (int count = 0; count < 3; ++count) ASSERT_OK(cluster.read_rows(0, cached_key));
  }
  partition_nodes(0, 2);
  ASSERT_OK(cluster.write_partition(2, keys[kChangedIndex], make_row_write(1, 1, 20, "new")));

  std::vector<ReadCommand> commands;
  commands.reserve(keys.size());
  for (const std::string& read_key : keys)
    commands.push_back({.key = make_partition_key(read_key), .now = kNow});
  const auto count_frames = [&] {
    return cluster.read_metric(0, "widecore_rpc_sent_frames_total");
  };
  const auto count_unconfirmed_reads = [&] {
    return cluster.read_metric(0, "widecore_coordinator_unconfirmed_reads_total");
  };
  const double old_unconfirmed_count = count_unconfirmed_reads();
  const double old_frame_count = count_frames();
  const auto results = cluster.simulation.run_task(cluster.get_machine(0), [&] {
    std::vector<Task<Result<ReadResult>>> reads;
    reads.reserve(commands.size());
    for (const ReadCommand& command : commands) {
      reads.push_back(cluster.get_node(0).coordinators[0]->read(
          cluster.get_replica_map(), command, ReplicaCluster::make_options(quorum)));
    }
    return when_all(std::move(reads));
  });
  for (int index = 0; index < kKeyCount; ++index) {
    EXPECT_THAT(list_row_values({}, results[index].value()),
                ElementsAre(index == kChangedIndex ? "new" : keys[index]));
  }
  EXPECT_EQ(count_unconfirmed_reads() - old_unconfirmed_count, 1);
  EXPECT_LT(count_frames() - old_frame_count, kKeyCount / 4);
}

TEST_F(TrackedReadTest, MissesShareOneCheckThatRejectsOnlyKeyWithPendingWrite) {
  constexpr int kKeyCount = 40;
  constexpr int kChangedIndex = 30;
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_OK(cluster.write_partition(0, find_preferred_key(0, index),
                                      make_row_write(1, 1, 10, "old"), all));
  }
  move_data_to_disk();
  partition_nodes(0, 2);
  ASSERT_OK(cluster.write_partition(2, find_preferred_key(0, kChangedIndex),
                                    make_row_write(1, 1, 20, "new")));

  const double old_frame_count = cluster.read_metric(0, "widecore_rpc_sent_frames_total");
  const auto results = cluster.simulation.run_task(cluster.get_machine(0), [&] {
    std::vector<Task<Result<ReadResult>>> reads(kKeyCount);
    for (int index = 0; index < kKeyCount; ++index)
      reads[index] = read_on_first_node(find_preferred_key(0, index));
    return when_all(std::move(reads));
  });
  for (int index = 0; index < kKeyCount; ++index) {
    EXPECT_THAT(list_row_values({}, results[index].value()),
                ElementsAre(index == kChangedIndex ? "new" : "old"));
  }
  EXPECT_GE(cluster.read_metric(0, "widecore_cache_misses_total"), kKeyCount);
  EXPECT_LT(cluster.read_metric(0, "widecore_rpc_sent_frames_total") - old_frame_count,
            kKeyCount / 2);
}

TEST_F(TrackedReadTest, MissReturnsNoUndeliveredWriteThatArrivesAfterItsCheck) {
  ASSERT_OK(write_value(0, 10, "old", all));
  move_data_to_disk();
  // The schema lease of this write also covers the next one.
  ASSERT_OK(cluster.write_partition(0, "other", make_row_write(1, 1, 10, "value"), one));
  set_disk_latency(0, 8ms);
  std::optional<Result<ReadResult>> result;
  cluster.get_machine(0).spawn_task([&]() -> Task<> { result = co_await read_on_first_node(key); });
  cluster.simulation.run_for(2ms);
  set_disk_latency(0, 100us);
  cluster.simulation.isolate_machine(cluster.get_machine(0));
  ASSERT_FALSE(result.has_value());
  ASSERT_OK(write_value(0, 20, "new", one));
  ASSERT_FALSE(result.has_value());
  ASSERT_TRUE(cluster.simulation.run_until([&] { return result.has_value(); }, 2s));
  EXPECT_FALSE(result->has_value());
}

TEST_F(TrackedReadTest, CheckerRemembersPendingWriteAfterFlushAndRestart) {
  struct PostponedReplay : PurgeHooks {
    Result<> admit_mutation(const PartitionKey&, const MutationStamp& stamp) const override {
      if (stamp.is_replayed) return make_error(ErrorCode::not_ready, "postponed");
      return {};
    }
  } hooks;
  cluster.get_node(0).coordinators[0]->set_purge_hooks(hooks);
  write_old_value();
  partition_nodes(0, 2);
  ASSERT_OK(write_value(2, 20, "new"));
  ASSERT_OK(cluster.simulation.run_task(
      cluster.get_machine(1), [&] { return cluster.get_node(1).stores[0]->flush_memtables(); }));
  cluster.get_machine(1).cut_power();
  cluster.start_node(1);
  cluster.simulation.run_for(10s);
  EXPECT_THAT(cluster.read_rows(0, key).value(), ElementsAre("new"));
}

TEST_F(TrackedReadTest, DataReplicaReadsAgainIfWriteArrivesDuringCheck) {
  write_old_value();
  partition_nodes(0, 2);
  cluster.simulation.run_for(10s);
  ASSERT_OK(write_value(2, 20, "new"));
  // The write reaches node 0, and node 1 learns that, while the check is held back.
  cluster.simulation.block_link(cluster.get_machine(0), cluster.get_machine(1));
  std::optional<Result<ReadResult>> result;
  cluster.get_machine(0).spawn_task([&]() -> Task<> {
    result = co_await cluster.get_node(0).coordinators[0]->read(
        cluster.get_replica_map(), {.key = make_partition_key(key), .now = kNow},
        {quorum, kNoDeadline});
  });
  cluster.simulation.run_for(100ms);
  cluster.simulation.unblock_link(cluster.get_machine(0), cluster.get_machine(2));
  cluster.simulation.unblock_link(cluster.get_machine(2), cluster.get_machine(0));
  cluster.simulation.run_for(1500ms);
  ASSERT_THAT(cluster.read_from_store(0, key), ElementsAre("new"));
  cluster.simulation.heal_network();
  cluster.simulation.run_for(5s);
  EXPECT_THAT(list_row_values({}, result.value().value()), ElementsAre("new"));
}

TEST_F(TrackedReadTest, UndeliveredWriteOfDataReplicaIsWrittenBack) {
  write_old_value();
  for (const size_t coordinator : {0, 1}) {
    const std::string value = fmt::format("new{}", coordinator);
    cluster.simulation.isolate_machine(cluster.get_machine(0));
    ASSERT_OK(write_value(0, 20 + coordinator, value, one));
    cluster.simulation.reset_connections(cluster.get_machine(0), cluster.get_machine(1));
    cluster.simulation.reset_connections(cluster.get_machine(0), cluster.get_machine(2));
    cluster.simulation.heal_network();
    cluster.get_machine(2).pause_process();
    cluster.simulation.run_for(5ms);
    EXPECT_THAT(cluster.read_rows(coordinator, key).value(), ElementsAre(value));
    EXPECT_THAT(cluster.read_from_store(1, key), ElementsAre(value));
    cluster.get_machine(2).resume_process();
  }
}

TEST_F(TrackedReadTest, RepairedRowIsPendingLikeAnyOther) {
  write_old_value();
  cluster.get_machine(2).kill_process();
  set_disk_latency(0, 100ms);
  const std::string row = make_row_write(1, 1, 20, "new");
  ASSERT_OK(cluster.simulation.run_task(cluster.get_machine(1), [&] {
    return cluster.get_node(1).coordinators[0]->store_repaired_mutation(
        {make_partition_key(key), row}, {.source = MutationSource::repair});
  }));
  EXPECT_THAT(cluster.read_rows(0, key).value(), ElementsAre("new"));
}

TEST_F(TrackedReadTest, PairComparesDataUntilRequestedRepairSucceeds) {
  write_old_value();
  cluster.get_machine(2).kill_process();
  cluster.write_to_store(1, key, make_row_write(1, 1, 20, "new"));
  Coordinator& checker = *cluster.get_node(1).coordinators[0];
  cluster.simulation.run_task(cluster.get_machine(1),
                              [&] { checker.request_repair(cluster.get_node_id(0)); });
  EXPECT_THAT(cluster.read_rows(0, key).value(), ElementsAre("new"));

  checker.set_repair_function([](NodeId) -> Task<Result<>> { co_return {}; });
  cluster.simulation.run_for(5s);
  const double digest_read_count = count_reads(0, "classic");
  ASSERT_OK(cluster.read_rows(0, key));
  EXPECT_EQ(count_reads(0, "classic"), digest_read_count);
}

TEST_F(TrackedReadTest, PausedPreferredReplicaDelaysFewReads) {
  write_old_value();
  cluster.get_machine(0).pause_process();
  Histogram latencies;
  for (int index = 0; index < 300; ++index) {
    const std::string cold_key = find_preferred_key(0, index);
    const Duration start = cluster.simulation.get_elapsed_time();
    ASSERT_OK(cluster.read_rows(1, cold_key));
    latencies.record_value(to_microseconds(cluster.simulation.get_elapsed_time() - start));
  }
  EXPECT_LT(latencies.get_quantile(0.97), 1000);
  EXPECT_LT(latencies.get_max(), 3000);
}

}  // namespace
}  // namespace widecore::replication
