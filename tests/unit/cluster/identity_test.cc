// The cluster id and the machine fingerprint.

#include <gmock/gmock.h>

#include "cluster/membership/start_progress.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

using testing::HasSubstr;

// Node 0 is the only seed.
class IdentityTest : public testing::Test {
 protected:
  void SetUp() override {
    for (TestNode& node : nodes) node.options.seeds = {nodes[0].get_address()};
    ASSERT_TRUE(cluster.start_all_nodes());
    cluster.simulation.run_for(5s);
    ASSERT_OK(cluster.change_schema(nodes[0], make_keyspace("features")));
    ASSERT_OK(cluster.change_schema(nodes[0], make_table("features", "users")));
    cluster_id = get_cluster_id(nodes[0]);
  }

  static Uuid get_cluster_id(const TestNode& node) {
    return node.get_metadata().get_topology().cluster_id;
  }

  static void wipe_node(TestNode& node) {
    node.machine->cut_power();
    node.machine->get_disk().wipe_contents();
  }

  Result<> start_node(TestNode& node) {
    MetadataCluster::start_node(node);
    return cluster.wait_for_start(node);
  }

  void expect_start_to_wait(TestNode& node, const char* reason) {
    MetadataCluster::start_node(node);
    cluster.simulation.run_for(60s);
    ASSERT_FALSE(node.start_result);
    EXPECT_THAT(node.services[0]->get_start_progress().get_wait_reason(), HasSubstr(reason));
  }

  // Stops `member`, and returns an empty machine with its address.
  TestNode& reassign_address(TestNode& member) {
    TestNode& new_node = cluster.add_node(1);
    member.machine->cut_power();
    cluster.simulation.swap_addresses(*member.machine, *new_node.machine);
    std::swap(member.options.client_address, new_node.options.client_address);
    return new_node;
  }

  static constexpr const char* kOtherMachineReason = "is not known to have that member's machine";

  MetadataCluster cluster{1, 4, 1};
  std::deque<TestNode>& nodes = cluster.nodes;
  Uuid cluster_id;
};

TEST_F(IdentityTest, UnreachableEmptySeedWithAClusterIdWaitsAndRejoins) {
  const NodeId id = nodes[0].get_id();
  wipe_node(nodes[0]);
  nodes[0].options.cluster_id = cluster_id;
  cluster.simulation.isolate_machine(*nodes[0].machine);
  expect_start_to_wait(nodes[0], "no member of cluster");
  cluster.simulation.heal_network();
  ASSERT_OK(cluster.wait_for_start(nodes[0]));
  EXPECT_EQ(get_cluster_id(nodes[0]), cluster_id);
  EXPECT_EQ(nodes[0].get_id(), id);
}

// The seed has the same input as at its first start.
TEST_F(IdentityTest, UnreachableEmptySeedWithPermissionFoundsASeparateCluster) {
  wipe_node(nodes[0]);
  cluster.simulation.isolate_machine(*nodes[0].machine);
  ASSERT_OK(start_node(nodes[0]));
  cluster.simulation.heal_network();
  cluster.simulation.run_for(30s);
  EXPECT_NE(get_cluster_id(nodes[0]), cluster_id);
  EXPECT_EQ(nodes[0].get_metadata().get_nodes().size(), 1);
  ASSERT_OK(cluster.change_schema(nodes[1], make_table("features", "other")));
  EXPECT_EQ(get_cluster_id(nodes[1]), cluster_id);
  EXPECT_FALSE(nodes[0].get_metadata().get_schema().keyspaces.contains("features"));
}

TEST_F(IdentityTest, EmptySeedIgnoresTheMembersOfAnotherCluster) {
  wipe_node(nodes[0]);
  nodes[0].options.cluster_id = generate_uuid(cluster.simulation.get_random());
  expect_start_to_wait(nodes[0], "no member of cluster");
}

TEST_F(IdentityTest, WrongClusterIdIsRefusedAndCanBeCorrected) {
  for (TestNode* node : {&nodes[3], &cluster.add_node(1)}) {
    node->options.cluster_id = generate_uuid(cluster.simulation.get_random());
    const Result<> started = start_node(*node);
    ASSERT_FALSE(started);
    EXPECT_EQ(started.error().code, ErrorCode::invalid_configuration);
    EXPECT_THAT(started.error().message, HasSubstr(format_uuid(cluster_id)));
    node->options.cluster_id = cluster_id;
    EXPECT_OK(start_node(*node));
  }
}

TEST_F(IdentityTest, NewNodeAtTheAddressOfADownMemberWaitsAndJoinsAsANewOne) {
  const NodeId member_id = nodes[3].get_id();
  TestNode& new_node = reassign_address(nodes[3]);
  expect_start_to_wait(new_node, kOtherMachineReason);
  ASSERT_OK(start_node(nodes[3]));
  ASSERT_OK(cluster.wait_for_start(new_node));
  EXPECT_EQ(nodes[3].get_id(), member_id);
  EXPECT_NE(new_node.get_id(), member_id);
}

TEST_F(IdentityTest, FounderOfANewClusterAtTheAddressOfASeedDoesNotJoinTheOldOne) {
  nodes[0].machine->kill_process();
  cluster.simulation.run_for(1s);  // The members now try to connect again.
  expect_start_to_wait(reassign_address(nodes[0]), kOtherMachineReason);
}

TEST_F(IdentityTest, AnotherDataDirectoryNeedsTheHostId) {
  const NodeInfo member = nodes[3].get_metadata().get_local_node();
  nodes[3].options.directory = "/other";
  expect_start_to_wait(nodes[3], kOtherMachineReason);
  nodes[3].options.host_id = member.host_id;
  ASSERT_OK(start_node(nodes[3]));
  EXPECT_EQ(nodes[3].get_id(), member.id);
}

TEST_F(IdentityTest, MovedMemberRejoinsOnItsNewMachineAfterADiskLoss) {
  const NodeId id = nodes[3].get_id();
  nodes[3].machine->cut_power();
  nodes[3].machine->replace_hardware();
  ASSERT_OK(start_node(nodes[3]));
  cluster.simulation.run_for(5s);
  wipe_node(nodes[3]);
  ASSERT_OK(start_node(nodes[3]));
  EXPECT_EQ(nodes[3].get_id(), id);
}

TEST_F(IdentityTest, StartOnAnotherMachineAtTheSameAddressFencesTheEarlierProcess) {
  nodes[2].machine->cut_power();
  nodes[3].machine->cut_power();
  nodes[3].machine->replace_hardware();
  expect_start_to_wait(nodes[3], "could form a quorum");
  expect_start_to_wait(nodes[3], "could form a quorum");
  MetadataCluster::start_node(nodes[2]);
  EXPECT_OK(cluster.wait_for_start(nodes[3]));
}

}  // namespace
}  // namespace widecore::cluster
