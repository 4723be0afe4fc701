#include <gmock/gmock.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

using enum ConsistencyLevel;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Bytes kKey = "user";

const std::string kRow = make_row_write(1, 1, 10, "value");

struct RecoveringReplica : RecoveryHooks {
  bool can_serve_reads(TableId, Token, Token) const override { return false; }
};

struct FixedPurgeState : PurgeHooks {
  Result<> admit_mutation(const PartitionKey&, const MutationStamp&) const override {
    if (refuses_mutations) return make_error(ErrorCode::conflict, "too old");
    return {};
  }
  WallSeconds get_purge_horizon(TableId, Token) const override { return horizon; }

  bool refuses_mutations = false;
  WallSeconds horizon = 0;
};

class HooksTest : public testing::Test {
 protected:
  Coordinator& get_coordinator(size_t node) { return *cluster.get_node(node).coordinators[0]; }

  ReplicaCluster cluster{{{1}, {1}, {1}}};
};

TEST_F(HooksTest, RecoveringReplicaNeverAnswersReads) {
  const RecoveringReplica recovering;
  get_coordinator(0).set_recovery_hooks(recovering);
  cluster.write_to_store(1, kKey, kRow);
  cluster.write_to_store(2, kKey, kRow);
  EXPECT_THAT(cluster.read_from_store(0, kKey), IsEmpty());
  EXPECT_THAT(cluster.read_rows(0, kKey, one).value(), ElementsAre("value"));
  EXPECT_EQ(cluster.scan_page(0, {.table_id = kTableId}, one).value().partitions.size(), 1);
  for (size_t node = 0; node < 3; ++node) {
    EXPECT_THAT(cluster.read_rows(node, kKey, quorum).value(), ElementsAre("value"));
    EXPECT_EQ(get_error_code(cluster.read_rows(node, kKey, all)), ErrorCode::unavailable);
  }
  EXPECT_OK(cluster.write_partition(1, kKey, kRow, all));
}

TEST_F(HooksTest, ReadFailsAtOnceIfOnlyADownReplicaCouldReplaceARecoveringOne) {
  const RecoveringReplica recovering;
  get_coordinator(0).set_recovery_hooks(recovering);
  cluster.get_machine(2).cut_power();
  cluster.simulation.run_for(10s);
  // The reads span several connection attempts to node 2, which nothing answers.
  for (int count = 0; count < 30; ++count) {
    const Duration start_time = cluster.simulation.get_elapsed_time();
    EXPECT_EQ(get_error_code(cluster.read_rows(1, kKey, quorum)), ErrorCode::unavailable);
    EXPECT_LT(cluster.simulation.get_elapsed_time() - start_time, 10ms);
    cluster.simulation.run_for(100ms);
  }
}

TEST_F(HooksTest, WriteFailsAtOnceIfOnlyADownReplicaCouldReplaceOneThatRefuses) {
  ASSERT_OK(cluster.write_partition(1, kKey, kRow));
  SimulatedDisk& full_disk = cluster.get_machine(0).get_disk();
  full_disk.get_options().capacity_bytes = full_disk.get_used_bytes();
  cluster.get_machine(2).cut_power();
  cluster.simulation.run_for(10s);
  ASSERT_FALSE(cluster.write_partition(1, kKey, kRow));
  cluster.simulation.run_for(2s);
  for (int count = 0; count < 30; ++count) {
    const Duration start_time = cluster.simulation.get_elapsed_time();
    EXPECT_EQ(get_error_code(cluster.write_partition(1, kKey, kRow)), ErrorCode::replica_failure);
    EXPECT_LT(cluster.simulation.get_elapsed_time() - start_time, 10ms);
    cluster.simulation.run_for(100ms);
  }
}

TEST_F(HooksTest, FenceDiscardsAcknowledgementThatWasAlreadyCounted) {
  cluster.get_machine(2).kill_process();
  DiskOptions& disk = cluster.get_machine(0).get_disk().get_options();
  disk.min_latency = disk.max_latency = 100ms;
  std::optional<Result<>> result;
  cluster.get_machine(0).spawn_task([&]() -> Task<> {
    result = co_await get_coordinator(0).write(cluster.get_replica_map(),
                                               {make_partition_key(kKey), kRow},
                                               ReplicaCluster::make_options(quorum));
  });
  cluster.simulation.run_for(10ms);
  ASSERT_THAT(cluster.read_from_store(1, kKey), ElementsAre("value"));
  cluster.get_machine(1).kill_process();
  cluster.simulation.run_task(cluster.get_machine(0), [&] {
    return get_coordinator(0).fence_acknowledgements(cluster.get_node_id(1));
  });
  EXPECT_THAT(cluster.read_from_store(0, kKey), ElementsAre("value"));
  cluster.simulation.run_for(2s);
  EXPECT_EQ(get_error_code(result.value()), ErrorCode::timeout);
}

TEST_F(HooksTest, FenceOnEitherSideBesideAPausedReplicaFailsNoWrite) {
  ASSERT_OK(cluster.write_partition(0, kKey, kRow, all));
  cluster.get_machine(2).pause_process();
  DiskOptions& disk = cluster.get_machine(1).get_disk().get_options();
  disk.min_latency = disk.max_latency = 50ms;
  for (const size_t fencing_node : {0, 1}) {
    std::optional<Result<>> result;
    cluster.get_machine(0).spawn_task([&]() -> Task<> {
      result = co_await get_coordinator(0).write(cluster.get_replica_map(),
                                                 {make_partition_key(kKey), kRow},
                                                 ReplicaCluster::make_options(quorum));
    });
    cluster.simulation.run_for(10ms);
    EXPECT_FALSE(result.has_value());
    cluster.simulation.run_task(cluster.get_machine(fencing_node), [&] {
      return get_coordinator(fencing_node)
          .fence_acknowledgements(cluster.get_node_id(1 - fencing_node));
    });
    ASSERT_TRUE(cluster.simulation.run_until([&] { return result.has_value(); }, 2s));
    EXPECT_OK(result.value());
  }
}

TEST(ForwardedFenceTest, RepeatedFencesBesideAPausedReplicaFailNoWrite) {
  ReplicaCluster cluster{{{1}, {1}, {1}, {1}}};
  std::string key = "key";
  while (cluster.is_replica(0, key)) key += "x";
  ASSERT_OK(cluster.write_partition(0, key, kRow, all));
  cluster.get_machine(3).pause_process();
  for (const size_t index : {1, 2}) {
    DiskOptions& disk = cluster.get_machine(index).get_disk().get_options();
    disk.min_latency = disk.max_latency = 60ms;
  }
  Coordinator& coordinator = *cluster.get_node(0).coordinators[0];
  std::optional<Result<>> result;
  cluster.get_machine(0).spawn_task([&]() -> Task<> {
    result = co_await coordinator.write(cluster.get_replica_map(), {make_partition_key(key), kRow},
                                        {quorum, get_monotonic_time() + 1500ms});
  });
  for (int fence_count = 0; fence_count < 4; ++fence_count) {
    cluster.simulation.run_for(50ms);
    for (const size_t index : {1, 2}) {
      cluster.simulation.run_task(cluster.get_machine(0), [&] {
        return coordinator.fence_acknowledgements(cluster.get_node_id(index));
      });
    }
  }
  ASSERT_TRUE(cluster.simulation.run_until([&] { return result.has_value(); }, 2s));
  EXPECT_OK(result.value());
}

TEST_F(HooksTest, RefusedMutationIsAnExplicitFailure) {
  FixedPurgeState purge_state;
  purge_state.refuses_mutations = true;
  get_coordinator(0).set_purge_hooks(purge_state);
  get_coordinator(1).set_purge_hooks(purge_state);
  const Result<> result = cluster.write_partition(0, kKey, kRow);
  ASSERT_EQ(get_error_code(result), ErrorCode::replica_failure);
  EXPECT_EQ(result.error().replicas.failed, 2);
  cluster.simulation.run_for(10s);
  EXPECT_THAT(cluster.read_from_store(0, kKey), IsEmpty());
  EXPECT_EQ(cluster.read_metric(2, "widecore_catch_up_peers_needing_repair"), 2);
}

TEST_F(HooksTest, TombstoneBelowPurgeHorizonIsNotRepaired) {
  FixedPurgeState purge_state;
  get_coordinator(0).set_purge_hooks(purge_state);
  cluster.write_to_store(0, kKey, make_row_deletion(1, 1, 10));
  for (const WallSeconds horizon : {kNow + 1, kNow}) {
    purge_state.horizon = horizon;
    ASSERT_OK(cluster.scan_page(0, {.table_id = kTableId}, all));
    ASSERT_OK(cluster.read_rows(0, kKey, all));
    EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_read_repairs_total"), horizon == kNow);
  }
}

}  // namespace
}  // namespace widecore::replication
