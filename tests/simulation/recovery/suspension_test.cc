#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

class SuspensionTest : public SafetyFixture {
 protected:
  void start_nodes(size_t node_count) {
    start_cluster(std::vector<uint32_t>(node_count, 1));
    write_all_keys(1);
    simulation_.run_for(5s);
  }
  bool wait_for_suspension_count(size_t count, Duration timeout) {
    return simulation_.run_until([&] { return get_topology().suspensions.size() == count; },
                                 timeout);
  }
};

TEST_F(SuspensionTest, DeadNodeIsSuspendedAndResumesAtItsStart) {
  start_nodes(5);
  const MetadataEpoch initial_epoch = get_topology().epoch;
  machines_[4]->cut_power();
  ASSERT_TRUE(wait_for_suspension_count(1, 20s));
  EXPECT_GT(get_topology().suspensions.begin()->second.epoch, initial_epoch);
  write_all_keys(2);
  start_node(4);
  wait_for_recovery(4);
  ASSERT_TRUE(wait_for_suspension_count(0, 1s));
  EXPECT_EQ(count_failed_reads(4, ConsistencyLevel::all, 2), 0);
}

TEST_F(SuspensionTest, IsolatedNodeResumesWithoutTheReadTimeout) {
  start_nodes(5);
  simulation_.isolate_machine(*machines_[4]);
  ASSERT_TRUE(wait_for_suspension_count(1, 20s));
  write_all_keys(2);
  simulation_.heal_network();
  const auto knows_suspension = [&] {
    return !first_cores_[4]->cluster->get_metadata()->get_topology().suspensions.empty();
  };
  ASSERT_TRUE(simulation_.run_until(knows_suspension, 20s));
  ASSERT_TRUE(wait_for_suspension_count(0, 500ms));
  simulation_.run_for(5s);
  EXPECT_EQ(count_failed_reads(4, ConsistencyLevel::all, 2), 0);
}

TEST_F(SuspensionTest, DrainedNodeIsSuspendedAfterFiveMinutes) {
  start_nodes(5);
  run_on_node(4, 0,
              [](auto& node) { return node.cluster->announce_liveness(cluster::Liveness::down); });
  machines_[4]->cut_power();
  EXPECT_FALSE(wait_for_suspension_count(1, 290s));
  EXPECT_TRUE(wait_for_suspension_count(1, 20s));
}

TEST_F(SuspensionTest, ThreeNodesThatFailTogetherAreNotSuspended) {
  start_nodes(9);
  for (const size_t index : {6, 7, 8}) machines_[index]->cut_power();
  EXPECT_FALSE(simulation_.run_until([&] { return !get_topology().suspensions.empty(); }, 1min));
  start_node(6);
  EXPECT_TRUE(wait_for_suspension_count(2, 30s));
}

TEST_F(SuspensionTest, NodeWithAStalledDiskIsSuspendedUntilItSyncs) {
  start_nodes(5);
  auto& options = machines_[4]->get_disk().get_options();
  const auto initial_options = options;
  options.min_latency = options.max_latency = 40s;
  for (int key = 0; key < 20; ++key) {
    if (is_replica(0, std::to_string(key))) {
      ASSERT_OK(write_partition(0, key, make_partition(key, 1)));
    }
  }
  ASSERT_TRUE(wait_for_suspension_count(1, 15s));
  options = initial_options;
  EXPECT_FALSE(wait_for_suspension_count(0, 20s));
  EXPECT_TRUE(wait_for_suspension_count(0, 20s));
}

TEST_F(SuspensionTest, FourNodesSuspendNone) {
  start_nodes(4);
  machines_[3]->cut_power();
  EXPECT_FALSE(wait_for_suspension_count(1, 1min));
}

}  // namespace
}  // namespace widecore::replication
