#include "model/features.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

TEST(LogClientTest, SchemaChangesUseOneRelayWhileTheLeadersRackIsUnreachable) {
  constexpr size_t kRackCount = 3;
  MetadataCluster cluster{1, 9};
  for (size_t index = 0; index < cluster.nodes.size(); ++index) {
    cluster.nodes[index].options.rack = fmt::format("rack{}", index % kRackCount);
  }
  ASSERT_TRUE(cluster.start_all_nodes());
  cluster.simulation.run_for(30s);
  ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("features")));
  const ConsensusStatus consensus = cluster.get_consensus_status(cluster.nodes[0]);
  ASSERT_TRUE(consensus.leader);
  const std::string leader_rack = cluster.get_node_by_id(*consensus.leader).options.rack;
  const std::string sender_rack = leader_rack == "rack1" ? "rack0" : "rack1";
  for (TestNode& first : cluster.nodes) {
    for (TestNode& second : cluster.nodes) {
      if (first.options.rack != leader_rack || second.options.rack != sender_rack) continue;
      cluster.simulation.partition_machines(*first.machine, *second.machine);
    }
  }
  cluster.simulation.run_for(10s);
  int table_count = 0;
  for (TestNode& sender : cluster.nodes) {
    if (sender.options.rack != sender_rack) continue;
    for (int attempt = 0; attempt < 6; ++attempt) {
      const Duration start_time = cluster.simulation.get_elapsed_time();
      const std::string name = fmt::format("table{}", ++table_count);
      ASSERT_OK(cluster.change_schema(sender, make_table("features", name)));
      if (attempt != 0) EXPECT_LT(cluster.simulation.get_elapsed_time() - start_time, 2s) << name;
    }
  }
}

TEST(LogClientTest, FeatureLevelWaitsForTheEndOfARemoval) {
  MetadataCluster cluster{1, 4};
  TestNode& observer = cluster.nodes[0];
  TestNode& old_node = cluster.nodes[3];
  for (TestNode& node : cluster.nodes) node.options.max_feature_level = kLatestFeatureLevel - 1;
  ASSERT_TRUE(cluster.start_all_nodes());
  const NodeId old_id = old_node.get_id();
  old_node.machine->cut_power();
  const auto change_topology = [&](const TopologyChange& change) {
    return cluster.simulation.run_task(
        *observer.machine, [&] { return observer.services[0]->change_topology(change); });
  };
  ASSERT_OK(change_topology(RemoveNodes{{old_id}}));
  for (TestNode& node : cluster.nodes | std::views::take(3)) {
    node.options.max_feature_level = kLatestFeatureLevel;
    node.machine->kill_process();
    MetadataCluster::start_node(node);
    ASSERT_OK(cluster.wait_for_start(node));
    cluster.confirm_disk(node);
    cluster.simulation.run_for(10s);
  }
  const auto get_feature_level = [&] { return observer.get_metadata().get_schema().feature_level; };
  EXPECT_LT(get_feature_level(), kLatestFeatureLevel);
  while (const auto transition = observer.get_metadata().get_topology().transition) {
    ASSERT_OK(change_topology(AdvanceTransition{transition->stage_epoch}));
  }
  EXPECT_TRUE(cluster.wait_until([&] { return get_feature_level() == kLatestFeatureLevel; }, 30s));
}

}  // namespace
}  // namespace widecore::cluster
