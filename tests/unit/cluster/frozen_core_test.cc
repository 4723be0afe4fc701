#include <gtest/gtest-spi.h>

#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

// `node` has three cores, and is not the leader.
class FrozenCoreMetadataTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.start_all_nodes());
    cluster.simulation.run_for(10s);
    leader = &cluster.get_node_by_id(*cluster.get_consensus_status(cluster.nodes[0]).leader);
    for (TestNode& follower : cluster.nodes) {
      if (&follower != leader) other = std::exchange(node, &follower);
    }
  }

  bool has_keyspace(CoreId core, std::string_view name) const {
    return node->get_metadata(core).get_schema().find_keyspace(name) != nullptr;
  }

  void expect_healthy_cores_to_get_keyspace(const std::string& name) {
    EXPECT_OK(cluster.change_schema(*leader, make_keyspace(name)));
    for (const CoreId core : {0, 1})
      EXPECT_TRUE(cluster.wait_until([&] { return has_keyspace(core, name); }, 5s)) << core;
  }

  // Also expects that no core returns to older metadata.
  void resume_and_converge() {
    std::array<MetadataEpoch, 3> epochs{};
    const auto is_converged = [&] {
      for (CoreId core = 0; core < epochs.size(); ++core) {
        const MetadataEpoch epoch = node->get_metadata(core).get_epoch();
        EXPECT_TRUE(std::exchange(epochs[core], epoch) <= epoch) << core;
      }
      return cluster.is_converged();
    };
    node->machine->resume_process();
    EXPECT_TRUE(cluster.simulation.run_until(is_converged, 60s));
  }

  // The data lane from core 0 of `node` to `peer`.
  const rpc::Peer& get_data_peer(const TestNode& peer) {
    const rpc::Endpoint endpoint = node->get_metadata().get_node(peer.get_id()).get_endpoint();
    return *cluster.simulation.run_task(*node->machine, [&]() -> Task<rpc::Peer*> {
      co_return &node->rpc->get_peer(endpoint, rpc::Lane::foreground);
    });
  }

  MetadataCluster cluster{1, 5, 3};
  TestNode* leader = nullptr;
  TestNode* node = nullptr;
  TestNode* other = nullptr;
};

TEST_F(FrozenCoreMetadataTest, HealthyCoresGetMetadataAfterJoins) {
  node->machine->pause_core(2);
  for (const size_t node_count : {6, 7}) {
    MetadataCluster::start_node(cluster.add_node());
    ASSERT_TRUE(cluster.wait_until(
        [&] { return leader->get_metadata().get_nodes().size() == node_count; }, 60s));
    expect_healthy_cores_to_get_keyspace(fmt::format("keyspace{}", node_count));
  }
  resume_and_converge();
}

TEST_F(FrozenCoreMetadataTest, KnownIssueFirstCoreGetsNoMetadataAfterAJoinWithARemovedHostId) {
  const auto change_topology = [&](const TopologyChange& change) {
    return cluster.simulation.run_task(
        *leader->machine, [&] { return leader->services[0]->change_topology(change); });
  };
  const NodeId removed_id = other->get_id();
  other->machine->cut_power();
  ASSERT_OK(change_topology(RemoveNodes{{removed_id}}));
  while (const auto transition = leader->get_metadata().get_topology().transition) {
    ASSERT_OK(change_topology(AdvanceTransition{transition->stage_epoch}));
  }
  cluster.simulation.run_for(10s);
  node->machine->pause_core(2);
  TestNode& successor = cluster.add_node();
  successor.options.host_id = leader->get_metadata().get_node(removed_id).host_id;
  MetadataCluster::start_node(successor);
  ASSERT_TRUE(
      cluster.wait_until([&] { return leader->get_metadata().get_nodes().size() == 6; }, 60s));
  ASSERT_OK(cluster.change_schema(*leader, make_keyspace("later")));
  const auto wait_for_keyspace = [&](CoreId core) {
    return cluster.wait_until([&] { return has_keyspace(core, "later"); }, 5s);
  };
  EXPECT_TRUE(wait_for_keyspace(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_for_keyspace(0)), "wait_for_keyspace");
  node->machine->resume_process();
  EXPECT_TRUE(wait_for_keyspace(0));
}

TEST_F(FrozenCoreMetadataTest, FirstCoreGetsMetadataButBansAMovedNodeUntilAllCoresKnowIt) {
  node->machine->pause_core(2);
  const SocketAddress old_address = other->get_address();
  other->machine->cut_power();
  cluster.simulation.swap_addresses(*other->machine, cluster.simulation.add_machine());
  other->options.client_address.ip = other->machine->get_address();
  MetadataCluster::start_node(*other);
  ASSERT_OK(cluster.wait_for_start(*other));
  expect_healthy_cores_to_get_keyspace("moved");
  EXPECT_EQ(node->get_metadata(1).get_node(other->get_id()).address, other->get_address());
  const rpc::Peer& peer = get_data_peer(*other);
  EXPECT_TRUE(peer.is_banned());
  EXPECT_EQ(node->get_metadata(2).get_node(other->get_id()).address, old_address);

  resume_and_converge();
  EXPECT_FALSE(peer.is_banned());
  EXPECT_EQ(peer.get_endpoint().address, other->get_address());
}

TEST_F(FrozenCoreMetadataTest, SchemaChangeEndsIfTheFirstCoreStopsDuringIt) {
  cluster.simulation.isolate_machine(*node->machine);  // The change waits for the leader.
  std::optional<Result<>> status;
  size_t check_count = 0;
  node->machine->spawn_task(
      [&]() -> Task<> {
        status = co_await node->services[1]->change_schema(make_keyspace("abandoned"),
                                                           [&](const Schema&) -> Result<> {
                                                             ++check_count;
                                                             return {};
                                                           });
      },
      1);
  cluster.simulation.run_for(100ms);
  node->machine->pause_core(0);
  cluster.simulation.heal_network();
  ASSERT_TRUE(cluster.wait_until([&] { return status.has_value(); }, 4s));
  ASSERT_EQ(get_error_code(*status), ErrorCode::timeout);
  EXPECT_TRUE(status->error().message.contains("may or may not have been applied"));

  resume_and_converge();
  cluster.simulation.run_for(20s);
  EXPECT_EQ(check_count, 0);
  EXPECT_FALSE(has_keyspace(0, "abandoned"));
}

}  // namespace
}  // namespace widecore::cluster
