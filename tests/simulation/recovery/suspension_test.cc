#include <gtest/gtest-spi.h>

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
  void drain_and_stop(size_t index) {
    run_on_node(index, 0, [](auto& node) {
      return node.cluster->announce_liveness(cluster::Liveness::down);
    });
    machines_[index]->kill_process();
  }
  void terminate_process(size_t index) {
    machines_[index]->send_termination_signal();
    ASSERT_TRUE(simulation_.run_until([&] { return !machines_[index]->is_running(); }, 1min));
  }
  void expect_wait_after_reboot(size_t index) {
    simulation_.run_for(1min);
    machines_[index]->cut_power();
    start_node(index);
    const bool is_verified = simulation_.run_until([&] { return has_recovered(index); }, 1min);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_verified), "is_verified");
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

TEST_F(SuspensionTest, DrainedNodeStaysSuspendedUntilItsNextStart) {
  start_nodes(5);
  run_on_node(4, 0,
              [](auto& node) { return node.cluster->announce_liveness(cluster::Liveness::down); });
  EXPECT_FALSE(wait_for_suspension_count(1, 9s));
  ASSERT_TRUE(wait_for_suspension_count(1, 5s));
  EXPECT_FALSE(wait_for_suspension_count(0, 1min));
  machines_[4]->cut_power();
  start_node(4);
  wait_for_recovery(4);
  EXPECT_TRUE(wait_for_suspension_count(0, 1s));
}

TEST_F(SuspensionTest, ClusterRebootsAfterItsNodesWereStoppedOneAtATime) {
  start_nodes(5);
  for (const size_t index : {4, 3, 2, 1, 0}) {
    run_on_node(index, 0, [](auto& node) {
      return node.cluster->announce_liveness(cluster::Liveness::down);
    });
    machines_[index]->cut_power();
    simulation_.run_for(20s);
  }
  for (size_t index = 0; index < 5; ++index) {
    start_node(index);
    simulation_.run_for(20s);
  }
  for (size_t index = 0; index < 5; ++index) ASSERT_NO_FATAL_FAILURE(wait_for_recovery(index));
  ASSERT_TRUE(wait_for_suspension_count(0, 20s));
  simulation_.run_for(5s);
  EXPECT_EQ(count_failed_reads(4, ConsistencyLevel::all, 1), 0);
}

TEST_F(SuspensionTest, FirstThreeOfFiveStoppedNodesServeAfterTheirStart) {
  replication_.replication_factor = 5;
  start_nodes(5);
  for (const size_t index : {4, 3, 2, 1, 0}) {
    drain_and_stop(index);
    simulation_.run_for(index == 3 ? 6min : 20s);
  }
  for (const size_t index : {4, 3, 2}) start_node(index);
  simulation_.run_for(40s);
  for (const size_t index : {4, 3, 2}) ASSERT_TRUE(has_recovered(index)) << index;
  EXPECT_EQ(count_failed_reads(4, ConsistencyLevel::quorum, 1), 0);
}

TEST_F(SuspensionTest, DatacenterServesAloneAfterASlowStopOfTheCluster) {
  start_datacenters(3, 3, make_settings(3, 3));
  write_all_keys(1);
  simulation_.run_for(5s);
  for (const size_t index : {5, 4, 3, 2, 1, 0}) {
    drain_and_stop(index);
    simulation_.run_for(20s);
  }
  for (const size_t index : {3, 4, 5}) start_node(index);
  simulation_.run_for(40s);
  ASSERT_TRUE(has_recovered(3));
  EXPECT_EQ(count_failed_reads(3, ConsistencyLevel::local_quorum, 1), 0);
}

TEST_F(SuspensionTest, PartitionedDatacenterServesWhileItsLinkFlaps) {
  start_datacenters(3, 2, make_settings(3, 2));
  write_all_keys(1);
  simulation_.run_for(5s);
  for (int partition_count = 0; partition_count < 3; ++partition_count) {
    for (const size_t east : {0, 1, 2}) {
      for (const size_t west : {3, 4}) {
        simulation_.partition_machines(*machines_[east], *machines_[west]);
      }
    }
    EXPECT_FALSE(simulation_.run_until([&] { return !get_topology().suspensions.empty(); }, 30s));
    EXPECT_EQ(count_failed_reads(3, ConsistencyLevel::local_quorum, 1), 0);
    simulation_.heal_network();
    simulation_.run_for(400ms);
  }
}

TEST_F(SuspensionTest, DatacenterWithoutReplicasIsSuspended) {
  start_datacenters(4, 2, make_settings(3, 0));
  simulation_.run_for(5s);
  for (const size_t index : {4, 5}) machines_[index]->cut_power();
  EXPECT_TRUE(wait_for_suspension_count(2, 20s));
}

TEST_F(SuspensionTest, OnlyNodeOfADatacenterIsSuspended) {
  start_datacenters(4, 1, make_settings(2, 1));
  write_all_keys(1);
  simulation_.run_for(5s);
  machines_[4]->cut_power();
  ASSERT_TRUE(wait_for_suspension_count(1, 20s));
  simulation_.run_for(10s);
  machines_[1]->cut_power();
  start_node(1);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(1));
  simulation_.run_for(5s);
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::quorum, 1), 0);
}

TEST_F(SuspensionTest, DrainedDatacenterIsSuspended) {
  start_datacenters(4, 2, make_settings(3, 2));
  simulation_.run_for(5s);
  for (const size_t index : {4, 5}) drain_and_stop(index);
  EXPECT_TRUE(wait_for_suspension_count(2, 6min));
}

TEST_F(SuspensionTest, NodeRebootsBesideTwoSuspendedVoters) {
  replication_.replication_factor = 5;
  start_nodes(5);
  for (const size_t count : {1, 2}) {
    machines_[5 - count]->cut_power();
    ASSERT_TRUE(wait_for_suspension_count(count, 20s));
    simulation_.run_for(5s);
  }
  machines_[2]->cut_power();
  start_node(2);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(2));
  simulation_.run_for(5s);
  EXPECT_EQ(count_failed_reads(2, ConsistencyLevel::quorum, 1), 0);
  for (const size_t index : {3, 4}) start_node(index);
  ASSERT_TRUE(wait_for_suspension_count(0, 1min));
  simulation_.run_for(20s);
  const auto get_status = [](auto& node) { return node.cluster->get_consensus_status(); };
  EXPECT_THAT(run_on_node(0, 0, get_status).voters, testing::SizeIs(5));
}

TEST_F(SuspensionTest, KnownIssueVoterRebootsBesideTheDeadOnlyNodeOfARack) {
  for (const char* rack : {"a", "b", "c", "a", "a"}) locations_.push_back({"dc", rack});
  start_nodes(5);
  machines_[2]->cut_power();
  ASSERT_TRUE(wait_for_suspension_count(1, 20s));
  expect_wait_after_reboot(1);
}

TEST_F(SuspensionTest, KnownIssueNodeRebootsBesideASuspendedRackOfVoters) {
  for (const char* rack : {"a", "b", "c", "b", "c"}) locations_.push_back({"dc", rack});
  start_nodes(5);
  for (const size_t index : {2, 4}) machines_[index]->cut_power();
  ASSERT_TRUE(wait_for_suspension_count(2, 30s));
  expect_wait_after_reboot(1);
}

TEST_F(SuspensionTest, KnownIssueNodeRebootsBesideTwoDrainedVoters) {
  replication_.replication_factor = 5;
  start_nodes(5);
  for (const size_t index : {3, 4}) drain_and_stop(index);
  ASSERT_TRUE(wait_for_suspension_count(2, 6min));
  expect_wait_after_reboot(1);
}

TEST_F(SuspensionTest, DatacenterWithTwoReplicasStartsWithoutMostVoters) {
  start_datacenters(3, 2, make_settings(3, 2));
  write_all_keys(1);
  simulation_.run_for(5s);
  for (const size_t index : {4, 3, 2, 1, 0}) {
    drain_and_stop(index);
    simulation_.run_for(20s);
  }
  for (const size_t index : {3, 4}) start_node(index);
  simulation_.run_for(40s);
  EXPECT_EQ(count_failed_reads(3, ConsistencyLevel::local_quorum, 1), 0);
}

TEST_F(SuspensionTest, KnownIssueDatacenterStartsWithoutMostVotersAfterALongStop) {
  start_datacenters(3, 2, make_settings(3, 2));
  write_all_keys(1);
  simulation_.run_for(5s);
  for (const size_t index : {4, 3, 2, 1, 0}) {
    terminate_process(index);
    simulation_.run_for(index == 4 ? 6min : 20s);
  }
  for (const size_t index : {3, 4}) start_node(index);
  simulation_.run_for(40s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_failed_reads(3, ConsistencyLevel::local_quorum, 1), 0),
                          "count_failed_reads");
}

TEST_F(SuspensionTest, KnownIssueFirstStoppedNodeRefusesClientsWithoutMostVoters) {
  start_datacenters(4, 3, make_settings(3, 3));
  write_all_keys(1);
  simulation_.run_for(5s);
  terminate_process(6);
  ASSERT_TRUE(wait_for_suspension_count(1, 20s));
  write_all_keys(2);
  for (const size_t index : {5, 4, 3, 2, 1, 0}) {
    simulation_.run_for(20s);
    terminate_process(index);
  }
  for (const size_t index : {4, 5, 6}) start_node(index);
  simulation_.run_for(40s);
  EXPECT_GT(count_failed_reads(6, ConsistencyLevel::local_quorum, 2), 0);
  EXPECT_EQ(count_failed_reads(5, ConsistencyLevel::local_quorum, 2), 0);
}

TEST_F(SuspensionTest, AllOtherNodesRebootSoonAfterAPlannedStop) {
  start_nodes(5);
  terminate_process(4);
  ASSERT_TRUE(wait_for_suspension_count(1, 20s));
  simulation_.run_for(15s);
  for (const size_t index : {3, 2, 1, 0}) {
    terminate_process(index);
    machines_[index]->cut_power();
  }
  for (const size_t index : {0, 1, 2, 3}) start_node(index);
  for (const size_t index : {0, 1, 2, 3}) ASSERT_NO_FATAL_FAILURE(wait_for_recovery(index));
}

TEST_F(SuspensionTest, OneFurtherDrainKeepsASuspension) {
  start_nodes(5);
  terminate_process(4);
  ASSERT_TRUE(wait_for_suspension_count(1, 20s));
  simulation_.run_for(10s);
  terminate_process(3);
  machines_[3]->cut_power();
  start_node(3);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(3));
}

TEST_F(SuspensionTest, FurtherDrainsKeepTheSuspensionOfALongOutage) {
  start_nodes(7);
  terminate_process(6);
  simulation_.run_for(6min);
  for (const size_t index : {5, 4, 3}) terminate_process(index);
  EXPECT_THAT(get_topology().suspensions, testing::SizeIs(1));
}

// The joining node cannot copy its ranges from nodes 1 and 4, which stalls the transition.
class StalledJoinSuspensionTest : public SuspensionTest {
 protected:
  static constexpr size_t kDead = 4;
  static constexpr size_t kJoining = 5;

  void SetUp() override {
    start_nodes(5);
    add_node();
    for (const size_t index : {size_t{1}, kDead}) {
      simulation_.partition_machines(*machines_[kJoining], *machines_[index]);
    }
    ASSERT_TRUE(simulation_.run_until([&] { return get_topology().is_moving_data(); }, 1min));
    simulation_.run_for(2s);
    machines_[kDead]->cut_power();
    simulation_.heal_network();
    ASSERT_TRUE(wait_for_suspension_count(1, 20s));
    simulation_.run_for(20s);
  }
};

TEST_F(StalledJoinSuspensionTest, NeighborRebootsAndTransitionWaitsForTheSuspendedNode) {
  write_all_keys(2);
  machines_[3]->cut_power();
  start_node(3);
  ASSERT_NO_FATAL_FAILURE(wait_for_recovery(3));
  simulation_.run_for(1min);
  EXPECT_EQ(count_failed_reads(3, ConsistencyLevel::quorum, 2), 0);
  ASSERT_TRUE(get_topology().is_moving_data());
  EXPECT_THAT(describe_transition(), testing::HasSubstr("10.0.0.5:7000 is down"));
  start_node(kDead);
  ASSERT_NO_FATAL_FAILURE(wait_for_transition());
  simulation_.run_for(20s);
  for (const size_t index : {kDead, kJoining}) expect_stored_keys(index, 2);
}

TEST_F(StalledJoinSuspensionTest, SuspendedNodeIsRemoved) {
  ASSERT_OK(start_change(0, cluster::RemoveNodes{{get_topology().suspensions.begin()->first}}));
  ASSERT_NO_FATAL_FAILURE(wait_for_transition());
  expect_stored_keys(kJoining, 1);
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
