#include <gmock/gmock.h>

#include "runtime/metrics.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

bool is_down_everywhere(const MetadataCluster& cluster, const TestNode& target) {
  return std::ranges::all_of(cluster.nodes, [&](const TestNode& node) {
    return &node == &target || !node.services.back()->is_node_up(target.get_id());
  });
}

// Counts the times that `node` marks a peer down.
void count_down_marks(TestNode& node, size_t& count) {
  node.services.back()->add_liveness_listener([&count](NodeId, Liveness, Liveness new_liveness) {
    count += new_liveness == Liveness::down;
  });
}

TEST(FailureDetectorTest, MarksADeadNodeDownAndARestartedNodeUpAtOnce) {
  MetadataCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& node = cluster.nodes[1];
  std::vector<Liveness> transitions;
  cluster.nodes[0].services[1]->add_liveness_listener(
      [&](NodeId, Liveness, Liveness new_liveness) { transitions.push_back(new_liveness); });
  node.machine->cut_power();
  EXPECT_TRUE(cluster.wait_until([&] { return is_down_everywhere(cluster, node); }, 5s));
  // The new process then has lower versions than the old one.
  node.machine->set_clock_skew(-1h);
  MetadataCluster::start_node(node);
  ASSERT_OK(cluster.wait_for_start(node));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged(); }, 20ms));
  EXPECT_THAT(transitions, testing::ElementsAre(Liveness::down, Liveness::up, Liveness::serving));
}

TEST(FailureDetectorTest, AnnouncedStopTakesEffectAtOnce) {
  MetadataCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& node = cluster.nodes[2];
  cluster.simulation.run_task(*node.machine,
                              [&] { return node.services[0]->announce_liveness(Liveness::down); });
  EXPECT_TRUE(cluster.wait_until([&] { return is_down_everywhere(cluster, node); }, 10ms));
  EXPECT_TRUE(node.services[0]->is_node_up(node.get_id()));
}

TEST(FailureDetectorTest, BrokenLinkOrShortPauseMarksNobodyDown) {
  MetadataCluster cluster(1, 4);
  ASSERT_TRUE(cluster.start_all_nodes());
  size_t down_count = 0;
  for (TestNode& node : cluster.nodes) count_down_marks(node, down_count);
  cluster.simulation.partition_machines(*cluster.nodes[0].machine, *cluster.nodes[1].machine);
  cluster.simulation.run_for(30s);
  cluster.nodes[2].machine->pause_process();
  cluster.simulation.run_for(2s);
  cluster.nodes[2].machine->resume_process();
  cluster.simulation.run_for(10s);
  EXPECT_EQ(down_count, 0);
}

TEST(FailureDetectorTest, ViewOfAnIsolatedNodeDoesNotSpread) {
  MetadataCluster cluster(1, 20, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& isolated = cluster.nodes[7];
  size_t isolated_down_count = 0;
  size_t other_down_count = 0;
  for (TestNode& node : cluster.nodes) {
    count_down_marks(node, &node == &isolated ? isolated_down_count : other_down_count);
  }
  cluster.simulation.isolate_machine(*isolated.machine);
  cluster.simulation.run_for(60s);
  EXPECT_EQ(isolated_down_count, 19);
  cluster.simulation.heal_network();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged(); }, 3s));
  cluster.simulation.run_for(10s);
  EXPECT_EQ(other_down_count, 19);
}

TEST(FailureDetectorTest, RemovedNodesDoNotDelayTheEndOfAPartition) {
  MetadataCluster cluster(1, 5, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  for (int count = 0; count < 60; ++count) cluster.add_node(1);
  ASSERT_TRUE(cluster.start_all_nodes());
  RemoveNodes removal;
  for (; cluster.nodes.size() > 5; cluster.nodes.pop_back()) {
    removal.nodes.push_back(cluster.nodes.back().get_id());
    cluster.nodes.back().machine->cut_power();
  }
  TestNode& node = cluster.nodes[4];
  const auto change_topology = [&](const TopologyChange& change) {
    return cluster.simulation.run_task(*node.machine,
                                       [&] { return node.services[0]->change_topology(change); });
  };
  ASSERT_OK(change_topology(removal));
  while (const auto& transition = node.get_metadata().get_topology().transition) {
    ASSERT_OK(change_topology(AdvanceTransition{transition->stage_epoch}));
  }
  for (int round = 0; round < 10; ++round) {
    cluster.simulation.isolate_machine(*node.machine);
    cluster.simulation.run_for(15s);
    cluster.simulation.heal_network();
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged(); }, 2s));
  }
}

TEST(FailureDetectorTest, DetectsTheLossOfHalfOfTheIds) {
  MetadataCluster cluster(1, 60, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  for (NodeId id = 30; id < 60; ++id) cluster.get_node_by_id(id).machine->cut_power();
  cluster.simulation.run_for(6s);
  for (const TestNode& node : cluster.nodes) {
    if (!node.is_serving()) continue;
    for (NodeId id = 0; id < 60; ++id) ASSERT_EQ(node.services[0]->is_node_up(id), id < 30) << id;
  }
}

double measure_idle_frames_per_second(MetadataCluster& cluster) {
  const auto count_frames = [&] {
    double total = 0;
    for (TestNode& node : cluster.nodes) {
      total += cluster.simulation.run_task(
          *node.machine, [] { return get_metric_value("widecore_rpc_sent_frames_total"); });
    }
    return total;
  };
  cluster.simulation.run_for(2s);
  const double initial_count = count_frames();
  cluster.simulation.run_for(10s);
  return (count_frames() - initial_count) / 10 / cluster.nodes.size();
}

TEST(FailureDetectorTest, LargeClusterHasConstantTrafficAndDetectsFailures) {
  const double small_cluster_rate = [] {
    MetadataCluster small_cluster(1, 20, 1);
    EXPECT_TRUE(small_cluster.start_all_nodes());
    return measure_idle_frames_per_second(small_cluster);
  }();
  MetadataCluster cluster(1, 100, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  EXPECT_LE(measure_idle_frames_per_second(cluster), small_cluster_rate);
  ASSERT_OK(cluster.change_schema(cluster.nodes[50], make_keyspace("features")));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged(); }, 1s));
  cluster.nodes[60].machine->cut_power();
  EXPECT_TRUE(
      cluster.wait_until([&] { return is_down_everywhere(cluster, cluster.nodes[60]); }, 5s));
}

}  // namespace
}  // namespace widecore::cluster
