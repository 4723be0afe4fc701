#include "simulation/fixtures/cluster_fixture.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

// The parameter is the number of nodes, all of which are replicas.
class RepeatedRestartTest : public testing::TestWithParam<int>, protected ClusterFixture {
 protected:
  RepeatedRestartTest() : ClusterFixture(GetParam()) {}

  uint64_t count_log_records(size_t node) {
    return cluster.get_first_core(node).store->get_durable_sequence().get_value();
  }

  const size_t node_count = GetParam();
};

TEST_P(RepeatedRestartTest, EachReplicaStoresAWriteOnceAndSendsItAtMostTwicePerPeerAndRestart) {
  cluster.start_all_nodes();
  simulation.run_for(3s);
  ASSERT_OK(simulation.run_task(client, [&] { return workload.set_up(cluster.list_hosts()); }));
  // The writes must lie between two checkpoints of the cursors, which are at even seconds.
  simulation.run_for(6s);
  const uint64_t initial_record_count = count_log_records(0);
  for (int round = 0; round < 50; ++round) {
    ASSERT_TRUE(simulation.run_task(
        client, [&] { return workload.access_all_partitions(ConsistencyLevel::all); }));
  }
  const uint64_t record_count = count_log_records(0);
  const uint64_t write_count = record_count - initial_record_count;

  // Each restart precedes the next checkpoint of the cursors, so it replays the writes again.
  for (int restart = 0; restart < 8; ++restart) {
    for (size_t node = 0; node < node_count; ++node) cluster.get_machine(node).cut_power();
    cluster.start_all_nodes();
    simulation.run_for(800ms);
    double replayed_count = 0;
    uint64_t stored_count = 0;
    for (size_t node = 0; node < node_count; ++node) {
      replayed_count += cluster.read_metric(node, "widecore_catch_up_replayed_writes_total");
      stored_count += count_log_records(node);
    }
    EXPECT_EQ(stored_count, record_count * node_count) << "restart " << restart;
    EXPECT_GT(replayed_count, 0);
    // The restarts of the sender and of the receiver each make the writes pending.
    EXPECT_LE(replayed_count, 2 * write_count * node_count * (node_count - 1))
        << "restart " << restart << ", write_count=" << write_count;
  }
}

// A node loads the ids of its own pending writes only, and a peer's checkpoint can be older.
TEST_P(RepeatedRestartTest, CheckpointDuringTheWritesCostsAtMostOneFurtherCopy) {
  cluster.start_all_nodes();
  simulation.run_for(3s);
  ASSERT_OK(simulation.run_task(client, [&] { return workload.set_up(cluster.list_hosts()); }));
  const uint64_t initial_record_count = count_log_records(0);
  const Duration end_time = simulation.get_elapsed_time() + 5s;
  while (simulation.get_elapsed_time() < end_time) {
    ASSERT_TRUE(simulation.run_task(
        client, [&] { return workload.access_all_partitions(ConsistencyLevel::all); }));
  }
  const uint64_t record_count = count_log_records(0);
  const uint64_t write_count = record_count - initial_record_count;
  for (int restart = 0; restart < 8; ++restart) {
    for (size_t node = 0; node < node_count; ++node) cluster.get_machine(node).cut_power();
    cluster.start_all_nodes();
    simulation.run_for(800ms);
    for (size_t node = 0; node < node_count; ++node) {
      EXPECT_GE(count_log_records(node), record_count) << "restart " << restart;
      EXPECT_LE(count_log_records(node), record_count + write_count) << "restart " << restart;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, RepeatedRestartTest, testing::Values(3, 5, 7));

}  // namespace
}  // namespace widecore::simulation
