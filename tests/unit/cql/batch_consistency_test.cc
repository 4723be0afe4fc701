// The levels at which logged batches are stored and replayed.
#include <set>

#include "unit/cql/node_group.h"

namespace widecore::cql {
namespace {

using enum ConsistencyLevel;

class BatchConsistencyTest : public NodeGroupTest {
 protected:
  void create_table(std::string_view keyspace, std::string_view factors) {
    ASSERT_OK(execute_query(fmt::format(
        "CREATE KEYSPACE {} WITH replication = {{'class': 'NetworkTopologyStrategy', {}}}",
        keyspace, factors)));
    ASSERT_OK(execute_query(
        fmt::format("CREATE TABLE {}.t (p int, b int, PRIMARY KEY (p, b))", keyspace)));
    ASSERT_OK(execute_query(format_batch(0, 2, keyspace)));
  }
  static std::string format_batch(int batch_id, int partition_count,
                                  std::string_view keyspace = "k") {
    std::string text = "BEGIN BATCH";
    for (int key = 0; key < partition_count; ++key) {
      text += fmt::format(" INSERT INTO {}.t (p, b) VALUES ({}, {})", keyspace, key, batch_id);
    }
    return text + " APPLY BATCH";
  }
  void stop_nodes(std::initializer_list<int> indexes) {
    for (const int index : indexes) machines_[index]->kill_process();
    simulation_.run_for(20s);
  }
  void start_one_of_two_datacenters() {
    configurations_.resize(3, {.datacenter = "east"});
    configurations_.resize(6, {.datacenter = "west"});
    start_nodes();
    create_table("k", "'east': 3, 'west': 3");
    stop_nodes({3, 4, 5});
  }
  double sum_metric(std::string_view name) {
    double sum = 0;
    for (SimulatedMachine* machine : machines_) {
      if (!machine->is_running()) continue;
      sum += simulation_.run_task(*machine, [&] { return get_metric_value(name); });
    }
    return sum;
  }
};

TEST_F(BatchConsistencyTest, LevelIsRaisedToAQuorumOfEachKeyspaceAndNeverLowered) {
  configurations_.resize(2, {.datacenter = "east"});
  configurations_.resize(5, {.datacenter = "west"});
  start_nodes();
  create_table("k", "'east': 2, 'west': 3");
  create_table("w", "'west': 3");
  stop_nodes({4});
  EXPECT_OK(execute_query(format_batch(1, 2), three));
  EXPECT_EQ(get_error_code(execute_query("BEGIN BATCH INSERT INTO k.t (p, b) VALUES (0, 2) "
                                         "INSERT INTO w.t (p, b) VALUES (0, 2) APPLY BATCH",
                                         three)),
            ErrorCode::unavailable);
  stop_nodes({2, 3});
  EXPECT_EQ(get_error_code(execute_query(format_batch(3, 2), two)), ErrorCode::unavailable);
  EXPECT_EQ(count_rows("k.t WHERE b > 1 ALLOW FILTERING", two), 0);
}

TEST_F(BatchConsistencyTest, BatchIsCompletedWhileTheOtherDatacenterIsDown) {
  start_one_of_two_datacenters();
  // More than a coordinator writes concurrently.
  constexpr int kPartitionCount = 600;
  std::set<int> counts;
  for (int batch_id = 1; batch_id <= 16; ++batch_id) {
    machines_[1]->spawn_task([=, this]() -> Task<> {
      std::ignore = co_await send_query(1, format_batch(batch_id, kPartitionCount), local_quorum);
    });
    simulation_.run_for(1us * (1 << batch_id));
    machines_[1]->kill_process();
    simulation_.run_for(15s);
    counts.insert(
        count_rows(fmt::format("k.t WHERE b = {} ALLOW FILTERING", batch_id), local_quorum));
    machines_[1]->restart_process();
    simulation_.run_for(10s);
  }
  EXPECT_EQ(counts, (std::set{0, kPartitionCount}));
}

TEST_F(BatchConsistencyTest, BatchThatSucceededInOneDatacenterIsNotReplayed) {
  start_one_of_two_datacenters();
  ASSERT_OK(execute_query(format_batch(1, 2), local_one));
  simulation_.run_for(1s);
  for (const int index : {3, 4, 5}) machines_[index]->restart_process();
  simulation_.run_for(30s);
  EXPECT_EQ(count_rows("k.t WHERE b = 1 ALLOW FILTERING", local_quorum, 3), 2);
  EXPECT_EQ(sum_metric("widecore_cql_replayed_batches_total"), 0);
}

// The replay at LOCAL_QUORUM must not apply a QUORUM batch whose record only one disk has.
TEST_F(BatchConsistencyTest, LostRecordOfAnIsolatedDatacenterLeavesNoPartialBatch) {
  configurations_.resize(2, {.datacenter = "east"});
  configurations_.resize(4, {.datacenter = "west"});
  start_nodes();
  create_table("k", "'east': 2, 'west': 1");
  constexpr int kBatchCount = 100;
  constexpr int kPartitionCount = 12;
  // With these delays, the partition interrupts batches in each of their steps.
  for (const int east : {0, 1}) simulation_.set_link_delay(*machines_[2], *machines_[east], 20ms);
  for (int batch_id = 1; batch_id <= kBatchCount; ++batch_id) {
    machines_[2]->spawn_task([=, this]() -> Task<> {
      std::ignore = co_await send_query(2, format_batch(batch_id, kPartitionCount), quorum);
    });
    simulation_.run_for(1ms);
  }
  for (const int east : {0, 1}) {
    for (const int west : {2, 3}) {
      simulation_.partition_machines(*machines_[east], *machines_[west]);
      simulation_.reset_connections(*machines_[east], *machines_[west]);
    }
  }
  simulation_.run_for(30s);
  machines_[2]->cut_power();
  simulation_.heal_network();
  simulation_.run_for(1min);
  std::set<int> counts;
  for (int batch_id = 1; batch_id <= kBatchCount; ++batch_id) {
    counts.insert(count_rows(fmt::format("k.t WHERE b = {} ALLOW FILTERING", batch_id), quorum));
  }
  ASSERT_GE(*counts.begin(), 0);
  std::erase_if(counts, [](int count) { return count % kPartitionCount == 0; });
  EXPECT_TRUE(counts.empty());
}

TEST_F(BatchConsistencyTest, UnavailableRangeDelaysNoOtherPart) {
  configurations_.resize(5);
  for (server::Configuration& configuration : configurations_) configuration.replica_groupings = 0;
  start_nodes();
  create_table("k", "'datacenter1': 3");
  stop_nodes({3, 4});
  constexpr int kPartitionCount = 600;
  do {
    ASSERT_FALSE(execute_query(format_batch(1, kPartitionCount)));
  } while (response_.error_context.operation != protocol::OperationKind::logged_batch);
  simulation_.run_for(15s);
  std::set<int> counts;
  for (int key = 0; key < kPartitionCount; ++key) {
    counts.insert(count_rows(fmt::format("k.t WHERE p = {} AND b = 1", key), quorum));
  }
  EXPECT_EQ(counts, (std::set{-1, 1}));

  const double logged_bytes = sum_metric("widecore_log_record_bytes_total");
  simulation_.run_for(20s);
  EXPECT_EQ(sum_metric("widecore_log_record_bytes_total"), logged_bytes);
}

}  // namespace
}  // namespace widecore::cql
