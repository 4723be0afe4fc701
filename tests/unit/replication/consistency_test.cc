#include <gmock/gmock.h>

#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

using enum ConsistencyLevel;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Bytes kKey = "user";

const std::string kRow = make_row_write(1, 1, 10, "value");

template <typename T>
std::tuple<ErrorCode, int, int> describe_error(const Result<T>& result) {
  if (result) return {ErrorCode::internal, -1, -1};
  return {result.error().code, result.error().replicas.required, result.error().replicas.received};
}

TEST(ConsistencyTest, EveryLevelReadsItsWritesThroughEveryNode) {
  ReplicaCluster cluster({{2}, {3}, {1}, {2}, {4}});
  for (const ConsistencyLevel level :
       {one, two, three, quorum, all, local_one, local_quorum, each_quorum}) {
    const std::string key(get_consistency_level_name(level));
    ASSERT_OK(cluster.write_partition(0, key, kRow, level));
    cluster.simulation.run_for(100ms);
    for (size_t node = 0; node < 5; ++node) {
      EXPECT_THAT(cluster.read_rows(node, key, level).value(), ElementsAre("value"));
      EXPECT_EQ(cluster.read_from_store(node, key).size(), cluster.is_replica(node, key));
    }
  }
  EXPECT_OK(cluster.write_partition(0, kKey, kRow, any));
  EXPECT_EQ(get_error_code(cluster.read_rows(0, kKey, any)), ErrorCode::invalid_argument);
  EXPECT_EQ(get_error_code(cluster.read_rows(0, kKey, serial)), ErrorCode::invalid_argument);
}

TEST(ConsistencyTest, CountsRequestsByRoute) {
  ReplicaCluster cluster({{2}, {2}, {2}, {2}});
  std::map<std::string, double> expected_counts;
  for (int index = 0; index < 60; ++index) {
    const std::string key = std::to_string(index);
    ASSERT_OK(cluster.write_partition(0, key, kRow));
    ++expected_counts[!cluster.is_replica(0, key)            ? "non_replica_node"
                      : cluster.get_owning_core(0, key) != 0 ? "other_core"
                                                             : "owning_core"];
  }
  ASSERT_EQ(expected_counts.size(), 3);
  for (const auto& [route, count] : expected_counts) {
    EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_requests_total", {{"route", route}}),
              count);
  }
}

TEST(ConsistencyTest, ReportsUnavailableAndAppliesNothing) {
  ReplicaCluster cluster;
  cluster.get_machine(2).kill_process();
  EXPECT_OK(cluster.write_partition(0, kKey, kRow));
  EXPECT_THAT(cluster.read_rows(0, kKey).value(), ElementsAre("value"));
  EXPECT_EQ(describe_error(cluster.read_rows(0, kKey, all)),
            std::tuple(ErrorCode::unavailable, 3, 2));

  cluster.get_machine(1).kill_process();
  cluster.simulation.run_for(10s);
  EXPECT_EQ(describe_error(cluster.write_partition(0, "other", kRow)),
            std::tuple(ErrorCode::unavailable, 2, 1));
  EXPECT_EQ(describe_error(cluster.scan_page(0, {.table_id = kTableId})),
            std::tuple(ErrorCode::unavailable, 2, 1));
  EXPECT_THAT(cluster.read_rows(0, "other", one).value(), IsEmpty());
  EXPECT_OK(cluster.write_partition(0, "other", kRow, one));
}

TEST(ConsistencyTest, TimesOutWhileReplicasArePaused) {
  ReplicaCluster cluster;
  ASSERT_OK(cluster.write_partition(0, kKey, kRow, all));
  cluster.get_machine(1).pause_process();
  cluster.get_machine(2).pause_process();
  EXPECT_EQ(describe_error(cluster.write_partition(0, kKey, kRow)),
            std::tuple(ErrorCode::timeout, 2, 1));
  EXPECT_EQ(describe_error(cluster.read_rows(0, kKey)), std::tuple(ErrorCode::timeout, 2, 1));
  EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_background_writes"), 0);
  EXPECT_EQ(cluster.read_metric(0, "widecore_coordinator_unfinished_write_bytes"), 0);
}

TEST(ConsistencyTest, CountsReplicasPerDatacenter) {
  ReplicaCluster cluster({{1, "east"}, {1, "east"}, {1, "east"}, {1, "west"}, {1, "west"}},
                         {ReplicationStrategy::network_topology, 0, {{"east", 3}, {"west", 2}}});
  ASSERT_OK(cluster.write_partition(0, kKey, kRow, each_quorum));
  EXPECT_THAT(cluster.read_from_store(3, kKey), ElementsAre("value"));
  EXPECT_THAT(cluster.read_from_store(4, kKey), ElementsAre("value"));

  cluster.get_machine(4).kill_process();
  cluster.simulation.run_for(10s);
  EXPECT_OK(cluster.write_partition(0, kKey, kRow, local_quorum));
  EXPECT_OK(cluster.read_rows(3, kKey, quorum));
  EXPECT_OK(cluster.read_rows(3, kKey, local_one));
  const auto unavailable = std::tuple(ErrorCode::unavailable, 2, 1);
  EXPECT_EQ(describe_error(cluster.read_rows(3, kKey, local_quorum)), unavailable);
  EXPECT_EQ(describe_error(cluster.read_rows(0, kKey, each_quorum)), unavailable);

  // An acknowledgement from the other datacenter does not replace a local one.
  cluster.get_machine(1).pause_process();
  cluster.get_machine(2).pause_process();
  EXPECT_EQ(describe_error(cluster.write_partition(0, kKey, kRow, local_quorum)),
            std::tuple(ErrorCode::timeout, 2, 1));
}

TEST(ConsistencyTest, RefusesWritesBeyondMemoryLimit) {
  ReplicaCluster cluster({{1}, {1}, {1}}, {.replication_factor = 3}, 1,
                         {.max_unfinished_write_bytes = 64_KiB});
  cluster.get_machine(1).pause_process();
  cluster.get_machine(2).pause_process();
  const std::string row = make_row_write(1, 1, 10, std::string(8_KiB, 'x'));
  const auto results = cluster.simulation.run_task(cluster.get_machine(0), [&] {
    std::vector<Task<Result<>>> writes;
    writes.reserve(20);
    for (int index = 0; index < 20; ++index) {
      writes.push_back(cluster.get_node(0).coordinators[0]->write(
          cluster.get_replica_map(), {make_partition_key(kKey), row},
          ReplicaCluster::make_options(quorum)));
    }
    return when_all(std::move(writes));
  });
  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(get_error_code(results[index]),
              index < 7 ? ErrorCode::timeout : ErrorCode::overloaded);
  }
}

// One register with increasing values, written and read through all nodes while they fail.
class RegisterWorkload {
 public:
  explicit RegisterWorkload(ReplicaCluster& cluster) : cluster_(cluster) {}

  void start_clients(size_t node) {
    for (const bool is_writer : {true, false, false}) {
      cluster_.get_machine(node).spawn_task([=, this] { return run_client(node, is_writer); });
    }
  }

  size_t read_count = 0;

 private:
  Task<> run_client(size_t node_index, bool is_writer) {
    const ReplicaCluster::Node& node = cluster_.get_node(node_index);
    const ReadCommand command{.key = make_partition_key(kKey), .now = kNow};
    while (true) {
      co_await sleep_for(get_random().draw_below(20'000) * 1us);
      if (!node.is_ready) continue;
      const RequestOptions options{quorum, get_monotonic_time() + 50ms};
      if (is_writer) {
        const int64_t value = ++last_written_;
        const std::string row = make_row_write(1, 1, value, std::to_string(value));
        if (co_await node.coordinators[0]->write(cluster_.get_replica_map(), {command.key, row},
                                                 options)) {
          last_observed_ = std::max(last_observed_, value);
        }
        continue;
      }
      const int64_t min_value = last_observed_;
      const auto result =
          co_await node.coordinators[0]->read(cluster_.get_replica_map(), command, options);
      if (!result) continue;
      const RowValues rows = list_row_values({}, *result);
      const int64_t value = rows.empty() ? 0 : std::stoll(rows.front());
      EXPECT_GE(value, min_value) << "seed=" << cluster_.simulation.get_seed();
      last_observed_ = std::max(last_observed_, value);
      ++read_count;
    }
  }

  ReplicaCluster& cluster_;
  int64_t last_written_ = 0;
  // The greatest value that a write acknowledged or a read returned.
  int64_t last_observed_ = 0;
};

TEST(ConsistencyTest, QuorumReadsAreFreshAndMonotonicUnderFaults) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const size_t node_count = seed % 2 == 0 ? 4 : 5;
    ReplicaCluster cluster(std::vector<NodeLayout>(node_count),
                           {.replication_factor = node_count == 4 ? 3U : 5U}, seed);
    Simulation& simulation = cluster.simulation;
    simulation.set_network_options({.spike_probability = 0.05, .max_spike = 20ms});
    RegisterWorkload workload(cluster);
    for (size_t node = 0; node < node_count; ++node) workload.start_clients(node);
    Random& random = simulation.get_random();
    for (int step = 0; step < 40; ++step) {
      const size_t node = random.draw_below(node_count);
      SimulatedMachine& other =
          cluster.get_machine((node + random.draw_between(1, node_count - 1)) % node_count);
      const uint64_t fault = random.draw_below(8);
      if (fault < 3) simulation.block_link(cluster.get_machine(node), other);
      if (fault == 3) simulation.reset_connections(cluster.get_machine(node), other);
      if (fault == 4) {
        cluster.get_machine(node).cut_power();
        cluster.start_node(node);
        workload.start_clients(node);
      }
      if (fault > 5) simulation.heal_network();
      simulation.run_for(100ms);
    }
    EXPECT_GT(workload.read_count, 500) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace widecore::replication
