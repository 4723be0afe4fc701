#include <gtest/gtest-spi.h>

#include "replication/catch_up/catch_up_service.h"
#include "replication/coordinator.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

constexpr Duration kCheckpointInterval = 2s;
constexpr int kRestartCount = 8;

// The parameter is the number of nodes, all of which are replicas.
class RepeatedRestartTest : public testing::TestWithParam<int>, protected ClusterFixture {
 protected:
  RepeatedRestartTest() : ClusterFixture(GetParam()) {}

  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    ASSERT_OK(simulation.run_task(client, [&] { return workload.set_up(cluster.list_hosts()); }));
  }

  uint64_t count_log_records(size_t node) {
    return cluster.get_first_core(node).store->get_durable_sequence().get_value();
  }
  std::string read_checkpoint(size_t node) {
    return cluster.get_machine(node).get_disk().read_file("/data/core0/catch_up_cursors").value();
  }
  std::vector<std::string> read_checkpoints() {
    std::vector<std::string> checkpoints(node_count);
    for (size_t node = 0; node < node_count; ++node) checkpoints[node] = read_checkpoint(node);
    return checkpoints;
  }
  void write_all_partitions() {
    ASSERT_TRUE(simulation.run_task(
        client, [&] { return workload.access_all_partitions(ConsistencyLevel::all); }));
  }

  // Returns the number of writes, which no checkpoint of the cursors includes.
  uint64_t write_after_checkpoint() {
    simulation.run_for(5s);
    const uint64_t initial_record_count = count_log_records(0);
    // The cursors move, and so show the time of the next checkpoint, only after a write.
    std::vector<std::string> checkpoints = read_checkpoints();
    write_all_partitions();
    for (size_t node = 0; node < node_count; ++node) {
      EXPECT_TRUE(simulation.run_until([&] { return read_checkpoint(node) != checkpoints[node]; },
                                       2 * kCheckpointInterval));
    }
    // The next checkpoint includes that whole write.
    simulation.run_for(kCheckpointInterval + 100ms);
    checkpoints = read_checkpoints();
    const uint64_t checkpoint_record_count = count_log_records(0);
    EXPECT_GT(checkpoint_record_count, initial_record_count);
    for (int round = 0; round < 50; ++round) write_all_partitions();
    EXPECT_EQ(read_checkpoints(), checkpoints) << "a checkpoint has followed the writes";
    return count_log_records(0) - checkpoint_record_count;
  }

  // Each restart precedes the next checkpoint of the cursors, so it replays the writes again.
  void restart_all_nodes(uint64_t write_count) {
    for (size_t node = 0; node < node_count; ++node) cluster.get_machine(node).cut_power();
    cluster.start_all_nodes();
    simulation.run_for(800ms);
    double replayed_count = 0;
    for (size_t node = 0; node < node_count; ++node) {
      replayed_count += cluster.read_metric(node, "widecore_catch_up_replayed_writes_total");
    }
    EXPECT_GT(replayed_count, 0);
    // The restarts of the sender and of the receiver each make the writes pending.
    EXPECT_LE(replayed_count, 2 * write_count * node_count * (node_count - 1))
        << "write_count=" << write_count;
  }

  const size_t node_count = GetParam();
};

TEST_P(RepeatedRestartTest, EachReplicaStoresAWriteOnceAndSendsItAtMostTwicePerPeerAndRestart) {
  const uint64_t write_count = write_after_checkpoint();
  const uint64_t record_count = count_log_records(0);
  for (int restart = 0; restart < kRestartCount; ++restart) {
    SCOPED_TRACE(testing::Message() << "restart " << restart);
    restart_all_nodes(write_count);
    for (size_t node = 0; node < node_count; ++node) {
      EXPECT_EQ(count_log_records(node), record_count) << "node " << node;
    }
  }
}

// A known issue: a node loads the ids of the writes after its own checkpoint only, and a peer's
// checkpoint can be older.
TEST_P(RepeatedRestartTest, KnownIssueReplicaWithANewerCheckpointStoresWritesTwice) {
  const uint64_t write_count = write_after_checkpoint();
  const uint64_t record_count = count_log_records(0);
  const std::string peer_checkpoint = read_checkpoint(1);
  simulation.run_for(1s);  // The peers confirm the writes.
  ASSERT_OK(simulation.run_task(cluster.get_machine(0), [&] {
    return cluster.get_first_core(0).coordinator->get_catch_up().save_checkpoint();
  }));
  ASSERT_EQ(read_checkpoint(1), peer_checkpoint);
  restart_all_nodes(write_count);
  const uint64_t stored_count = count_log_records(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stored_count, record_count), "stored_count");
  EXPECT_GE(stored_count, record_count);
  EXPECT_LE(stored_count, record_count + write_count);
  for (int restart = 1; restart < kRestartCount; ++restart) {
    restart_all_nodes(write_count);
    EXPECT_EQ(count_log_records(0), stored_count) << "restart " << restart;
  }
}

TEST_P(RepeatedRestartTest, CheckpointDuringTheWritesCostsAtMostOneFurtherCopy) {
  constexpr Duration kWriteDuration = 5s;
  const uint64_t initial_record_count = count_log_records(0);
  const Duration end_time = simulation.get_elapsed_time() + kWriteDuration;
  while (simulation.get_elapsed_time() < end_time) ASSERT_NO_FATAL_FAILURE(write_all_partitions());
  const uint64_t record_count = count_log_records(0);
  const uint64_t write_count = record_count - initial_record_count;
  const uint64_t max_duplicate_count = write_count * kCheckpointInterval / kWriteDuration;
  // The limit is on the sum over all restarts, because a later one can still add a duplicate.
  for (int restart = 0; restart < kRestartCount; ++restart) {
    SCOPED_TRACE(testing::Message() << "restart " << restart);
    restart_all_nodes(write_count);
    for (size_t node = 0; node < node_count; ++node) {
      EXPECT_GE(count_log_records(node), record_count) << "node " << node;
      EXPECT_LE(count_log_records(node), record_count + max_duplicate_count) << "node " << node;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, RepeatedRestartTest, testing::Values(3, 5, 7));

}  // namespace
}  // namespace widecore::simulation
