// The delivery of writes between datacenters with a round trip of 80 ms.

#include <gmock/gmock.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

class DatacenterDeliveryTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 6;
  static constexpr size_t kFirstRemoteIndex = 3;

  DatacenterDeliveryTest() {
    for (size_t local = 0; local < kFirstRemoteIndex; ++local) {
      for (size_t remote = kFirstRemoteIndex; remote < kNodeCount; ++remote) {
        SimulatedMachine& local_machine = cluster_.get_machine(local);
        cluster_.simulation.set_link_delay(local_machine, cluster_.get_machine(remote), 40ms);
        cluster_.simulation.set_link_delay(cluster_.get_machine(remote), local_machine, 40ms);
      }
    }
    cluster_.simulation.run_for(5s);
  }

  Task<> write_row(size_t node_index) {
    const std::string key = std::to_string(write_count_++);
    EXPECT_OK(co_await cluster_.get_node(node_index)
                  .coordinators[0]
                  ->write(cluster_.get_replica_map(), {make_partition_key(key), row_},
                          ReplicaCluster::make_options(ConsistencyLevel::local_quorum)));
  }
  Task<> write_rows(size_t node_index, Duration mean_interval) {
    for (const MonotonicTime end_time = get_monotonic_time() + 5s;
         get_monotonic_time() < end_time;) {
      co_await sleep_for(Duration(get_random().draw_below(2 * mean_interval.count())));
      spawn(write_row(node_index));
    }
  }
  // Runs until all writes are delivered.
  void run_writes(Duration local_interval, Duration remote_interval) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      const Duration interval = index < kFirstRemoteIndex ? local_interval : remote_interval;
      cluster_.get_machine(index).spawn_task([=, this] { return write_rows(index, interval); });
    }
    cluster_.simulation.run_for(8s);
    ASSERT_EQ(sum_metric("widecore_catch_up_pending_records"), 0);
  }
  double sum_metric(std::string_view name) {
    double sum = 0;
    for (size_t index = 0; index < kNodeCount; ++index) sum += cluster_.read_metric(index, name);
    return sum;
  }

  ReplicaCluster cluster_{
      {{1, "east"}, {1, "east"}, {1, "east"}, {1, "west"}, {1, "west"}, {1, "west"}},
      {ReplicationStrategy::network_topology, 0, {{"east", 3}, {"west", 3}}}};
  const std::string row_ = make_row_write(1, 1, 10, "value");
  size_t write_count_ = 0;
};

TEST_F(DatacenterDeliveryTest, RareRemoteWritesAreNotReplayedBesideFrequentLocalOnes) {
  run_writes(1ms, 20ms);
  EXPECT_EQ(sum_metric("widecore_catch_up_replayed_writes_total"), 0) << write_count_ << " writes";
}

TEST_F(DatacenterDeliveryTest, OtherDatacenterGetsFewerWatermarkReports) {
  const auto read_bytes = [&](size_t index) {
    return cluster_.read_metric(index, "widecore_rpc_received_bytes_total");
  };
  const double earlier_local_bytes = read_bytes(2);
  const double earlier_remote_bytes = read_bytes(5);
  cluster_.get_machine(0).spawn_task([this] { return write_rows(0, 2ms); });
  cluster_.simulation.run_for(6s);
  EXPECT_LT(read_bytes(5) - earlier_remote_bytes, 0.7 * (read_bytes(2) - earlier_local_bytes));
  EXPECT_EQ(sum_metric("widecore_catch_up_pending_records"), 0);
}

}  // namespace
}  // namespace widecore::replication
