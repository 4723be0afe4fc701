// Nodes that start without metadata, and may be a member or a stranger.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/membership/start_progress.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

using testing::HasSubstr;

void start_with_table(MetadataCluster& cluster, uint32_t replication_factor) {
  ASSERT_TRUE(cluster.start_all_nodes());
  cluster.simulation.run_for(5s);
  ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("features", replication_factor)));
  ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_table("features", "users")));
}

void expect_start_to_wait(MetadataCluster& cluster, TestNode& node, const char* reason) {
  MetadataCluster::start_node(node);
  cluster.simulation.run_for(30s);
  ASSERT_FALSE(node.start_result);
  EXPECT_THAT(node.services[0]->get_start_progress().get_wait_reason(), HasSubstr(reason));
}

// Nodes 3 and 4 are cut off together. Nodes 5 and 6 have their host ids, and are not started.
class SuccessorTest : public testing::Test {
 protected:
  void SetUp() override {
    start_with_table(cluster, 3);
    for (const size_t index : {3, 4}) {
      cluster.add_node().options.host_id = nodes[index].get_metadata().get_local_node().host_id;
    }
    for (const size_t index : {3, 4}) {
      for (const size_t other : {0, 1, 2, 5, 6}) {
        cluster.simulation.partition_machines(*nodes[index].machine, *nodes[other].machine);
      }
    }
  }

  MetadataCluster cluster{1, 5};
  std::deque<TestNode>& nodes = cluster.nodes;
};

TEST_F(SuccessorTest, WaitsAcrossRestartsForAReplicaThatAcceptsTheOriginal) {
  const NodeId id = nodes[3].get_id();
  for (int start = 0; start < 2; ++start) expect_start_to_wait(cluster, nodes[5], "10.0.0.5:7000");
  nodes[3].machine->cut_power();
  cluster.simulation.heal_network();
  ASSERT_OK(cluster.wait_for_start(nodes[5]));
  EXPECT_EQ(nodes[4].get_metadata(1).get_node(id).address, nodes[5].get_address());
}

TEST_F(SuccessorTest, TwoSuccessorsDoNotDisplaceOriginalsThatFormAQuorum) {
  expect_start_to_wait(cluster, nodes[5], "10.0.0.5:7000");
  expect_start_to_wait(cluster, nodes[6], "10.0.0.4:7000");
  cluster.simulation.heal_network();
  for (const size_t index : {5, 6}) {
    EXPECT_EQ(get_error_code(cluster.wait_for_start(nodes[index])),
              ErrorCode::invalid_configuration);
  }
  cluster.simulation.run_for(10s);
  ASSERT_TRUE(nodes[3].is_serving() && nodes[4].is_serving());
  EXPECT_EQ(cluster.get_consensus_status(nodes[3]).voters.size(), 5);
}

TEST_F(SuccessorTest, OperatorEndsTheWaitForADeadReplica) {
  for (const size_t index : {3, 4}) nodes[index].machine->cut_power();
  expect_start_to_wait(cluster, nodes[5], "confirm-disks");
  EXPECT_TRUE(cluster.confirm_disk(nodes[5]));
  EXPECT_OK(cluster.wait_for_start(nodes[5]));
  MetadataCluster::start_node(nodes[5]);
  EXPECT_OK(cluster.wait_for_start(nodes[5]));
}

TEST_F(SuccessorTest, OperatorEndsTheWaitOfTwoSuccessorsOnOneOfThem) {
  for (const size_t index : {3, 4}) nodes[index].machine->cut_power();
  for (const size_t index : {5, 6}) {
    expect_start_to_wait(cluster, nodes[index], "or are empty nodes in the same wait");
  }
  EXPECT_TRUE(nodes[5].services[0]->get_start_progress().force_takeover());
  for (const size_t index : {5, 6}) EXPECT_OK(cluster.wait_for_start(nodes[index]));
}

TEST(TakeoverTest, NewNodeAtTheAddressOfASoleReplicaLeavesItsIdentityAlone) {
  MetadataCluster cluster(1, 4);
  start_with_table(cluster, 1);
  TestNode& member = cluster.nodes[3];
  const NodeId id = member.get_id();
  TestNode& new_node = cluster.add_node();
  member.machine->cut_power();
  cluster.simulation.swap_addresses(*member.machine, *new_node.machine);
  std::swap(member.options.client_address, new_node.options.client_address);
  expect_start_to_wait(cluster, new_node, "the only replica");
  ASSERT_TRUE(cluster.start_all_nodes());
  EXPECT_EQ(member.get_id(), id);
  EXPECT_NE(new_node.get_id(), id);
}

TEST(TakeoverTest, SoleSeedWithAnEmptyDiskRejoins) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    MetadataCluster cluster(seed, 3, 1);
    TestNode& seed_node = cluster.nodes[0];
    for (TestNode& node : cluster.nodes) node.options.seeds = {seed_node.get_address()};
    if (seed % 2 == 0) seed_node.options.seeds.clear();
    start_with_table(cluster, 3);
    seed_node.machine->cut_power();
    seed_node.machine->get_disk().wipe_contents();
    cluster.simulation.run_for(700ms * seed);
    ASSERT_TRUE(cluster.start_all_nodes());
    EXPECT_NE(seed_node.get_metadata().get_schema().find_table("features", "users"), nullptr);
  }
}

// Nodes 0 and 1 are the seeds. They lose their disks, and start together.
void expect_empty_seeds_to_rejoin(uint64_t seed, bool is_lowest_seed_cut_off) {
  SCOPED_TRACE(seed);
  MetadataCluster cluster(seed, 6, 1);
  std::deque<TestNode>& nodes = cluster.nodes;
  for (TestNode& node : nodes) node.options.seeds.resize(2);
  start_with_table(cluster, 3);
  for (const size_t index : {0, 1}) {
    nodes[index].machine->cut_power();
    nodes[index].machine->get_disk().wipe_contents();
  }
  for (size_t index = 2; index < nodes.size() && is_lowest_seed_cut_off; ++index) {
    cluster.simulation.partition_machines(*nodes[0].machine, *nodes[index].machine);
  }
  cluster.simulation.run_for(1700ms * seed);
  for (const size_t index : {0, 1}) MetadataCluster::start_node(nodes[index]);
  cluster.simulation.run_for(10s);
  cluster.simulation.heal_network();
  for (const size_t index : {0, 1}) {
    ASSERT_OK(cluster.wait_for_start(nodes[index]));
    EXPECT_NE(nodes[index].get_metadata().get_schema().find_table("features", "users"), nullptr);
  }
}

TEST(TakeoverTest, AllSeedsWithEmptyDisksRejoin) {
  for (uint64_t seed = 0; seed < 6; ++seed) expect_empty_seeds_to_rejoin(seed, false);
}

TEST(TakeoverTest, AllSeedsWithEmptyDisksRejoinIfMembersReachOnlyTheSecond) {
  for (uint64_t seed = 0; seed < 6; ++seed) expect_empty_seeds_to_rejoin(seed, true);
}

// Nodes 0 and 1 are the seeds, by name. They start with empty disks at new addresses.
void expect_moved_seeds_to_rejoin(uint64_t seed, Duration downtime,
                                  bool has_earlier_resolver_timeout = false) {
  SCOPED_TRACE(seed);
  MetadataCluster cluster(seed, 6, 1);
  std::deque<TestNode>& nodes = cluster.nodes;
  for (TestNode& node : nodes) {
    node.options.seeds.resize(2);
    node.options.seed_names = {nodes[0].machine->get_name(), nodes[1].machine->get_name()};
  }
  start_with_table(cluster, 1);  // Successors that share a range would wait for each other.
  if (has_earlier_resolver_timeout) {
    cluster.simulation.set_network_options({.name_resolution_latency = 10s});
    for (const size_t index : {0, 1}) nodes[index].machine->cut_power();
    cluster.simulation.run_for(5s);
    cluster.simulation.set_network_options({});
    ASSERT_TRUE(cluster.start_all_nodes());
    cluster.simulation.run_for(20s);
  }
  cluster.simulation.run_for(130ms * seed);
  for (const size_t index : {0, 1}) {
    TestNode& node = nodes[index];
    node.options.host_id = node.get_metadata().get_local_node().host_id;
    node.machine->cut_power();
    node.machine->get_disk().wipe_contents();
    cluster.simulation.swap_addresses(*node.machine, cluster.simulation.add_machine());
    node.options.client_address.ip = node.machine->get_address();
  }
  cluster.simulation.run_for(downtime);
  for (const size_t index : {0, 1}) {
    nodes[index].options.seeds = {nodes[0].get_address(), nodes[1].get_address()};
    MetadataCluster::start_node(nodes[index]);
  }
  for (const size_t index : {0, 1}) {
    ASSERT_OK(cluster.wait_for_start(nodes[index]));
    EXPECT_NE(nodes[index].get_metadata().get_schema().find_table("features", "users"), nullptr);
  }
}

TEST(TakeoverTest, AllSeedsWithEmptyDisksRejoinAtNewAddresses) {
  for (uint64_t seed = 0; seed < 4; ++seed) expect_moved_seeds_to_rejoin(seed, 10s);
}

TEST(TakeoverTest, AllSeedsWithEmptyDisksRejoinAtNewAddressesBeforeTheyAreMarkedDown) {
  for (uint64_t seed = 0; seed < 8; ++seed) expect_moved_seeds_to_rejoin(seed, 0s);
}

TEST(TakeoverTest, AllSeedsWithEmptyDisksRejoinAtNewAddressesAfterAnEarlierResolverTimeout) {
  for (uint64_t seed = 0; seed < 2; ++seed) expect_moved_seeds_to_rejoin(seed, 0s, true);
}

// Returns whether the lowest seed has started before name resolution becomes fast again.
bool expect_seeds_to_rejoin_after_slow_resolution(Duration latency) {
  MetadataCluster cluster(1, 6, 1);
  std::deque<TestNode>& nodes = cluster.nodes;
  for (TestNode& node : nodes) {
    node.options.seeds.resize(2);
    node.options.seed_names = {nodes[0].machine->get_name(), nodes[1].machine->get_name()};
  }
  start_with_table(cluster, 3);
  cluster.simulation.set_network_options({.name_resolution_latency = latency});
  for (const size_t index : {0, 1}) {
    nodes[index].machine->cut_power();
    nodes[index].machine->get_disk().wipe_contents();
  }
  for (const size_t index : {0, 1}) MetadataCluster::start_node(nodes[index]);
  const bool has_started =
      cluster.simulation.run_until([&] { return nodes[0].start_result.has_value(); }, 2min);
  cluster.simulation.set_network_options({});
  for (const size_t index : {0, 1}) {
    EXPECT_OK(cluster.wait_for_start(nodes[index]));
    EXPECT_NE(nodes[index].get_metadata().get_schema().find_table("features", "users"), nullptr);
  }
  return has_started;
}

TEST(TakeoverTest, AllSeedsWithEmptyDisksRejoinDespiteSlowNameResolution) {
  EXPECT_TRUE(expect_seeds_to_rejoin_after_slow_resolution(600ms));
}

TEST(TakeoverTest, KnownIssueEmptySeedsWaitWhileNameResolutionTimesOut) {
  const bool has_started = expect_seeds_to_rejoin_after_slow_resolution(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_started), "has_started");
}

TEST(TakeoverTest, NewClusterFormsAtTheAddressOfAStoppedMember) {
  // Node 2 is a seed of the old cluster, and node 3 is not.
  for (const auto& [index, seed_count] : {std::pair(2, 2), std::pair(3, 2), std::pair(3, 1)}) {
    SCOPED_TRACE(fmt::format("index={} seed_count={}", index, seed_count));
    MetadataCluster cluster(1, 4, 1);
    start_with_table(cluster, 3);
    TestNode& founder = cluster.nodes[index];
    TestNode& second_node = cluster.add_node();
    founder.machine->cut_power();
    founder.machine->get_disk().wipe_contents();
    founder.options.seeds = {founder.get_address(), second_node.get_address()};
    founder.options.seeds.resize(seed_count);
    second_node.options.seeds = founder.options.seeds;
    MetadataCluster::start_node(founder);
    cluster.simulation.run_for(5s);
    MetadataCluster::start_node(second_node);
    ASSERT_OK(cluster.wait_for_start(second_node));
    EXPECT_EQ(second_node.get_metadata().get_nodes().size(), 2);
    EXPECT_EQ(cluster.nodes[0].get_metadata().get_nodes().size(), 4);
  }
}

// The members keep connecting to the address in their `seeds`.
TEST(TakeoverTest, NewClusterFormsAtTheFormerAddressOfAMovedSeed) {
  MetadataCluster cluster(1, 3, 1);
  TestNode& seed_node = cluster.nodes[0];
  for (TestNode& node : cluster.nodes) node.options.seeds = {seed_node.get_address()};
  start_with_table(cluster, 3);
  TestNode& founder = cluster.add_node();
  founder.options.seeds = seed_node.options.seeds;
  seed_node.machine->cut_power();
  cluster.simulation.swap_addresses(*seed_node.machine, *founder.machine);
  for (TestNode* node : {&seed_node, &founder}) {
    MetadataCluster::start_node(*node);
    ASSERT_OK(cluster.wait_for_start(*node));
    cluster.simulation.run_for(10s);
  }
  EXPECT_EQ(founder.get_metadata().get_nodes().size(), 1);
  EXPECT_EQ(seed_node.get_metadata().get_nodes().size(), 3);
}

// The members have restarted with the address of an empty node as their sole seed.
class MovedSoleSeedTest : public testing::Test {
 protected:
  void SetUp() override {
    for (TestNode& node : nodes) node.options.seeds = {nodes[0].get_address()};
    start_with_table(cluster, 3);
    host_id = nodes[0].get_metadata().get_local_node().host_id;
    nodes[0].machine->cut_power();
    cluster.add_node();
    for (TestNode& node : nodes) node.options.seeds = {nodes[3].get_address()};
    for (const size_t index : {1, 2}) {
      nodes[index].machine->kill_process();
      MetadataCluster::start_node(nodes[index]);
      ASSERT_TRUE(cluster.wait_for_start(nodes[index]));
      cluster.confirm_disk(nodes[index]);
    }
    expect_start_to_wait(cluster, nodes[3], "set host_id");
  }

  MetadataCluster cluster{1, 3};
  std::deque<TestNode>& nodes = cluster.nodes;
  Uuid host_id;
};

TEST_F(MovedSoleSeedTest, WaitsAndRejoinsByItsHostId) {
  cluster.simulation.isolate_machine(*nodes[3].machine);
  cluster.simulation.run_for(10s);
  ASSERT_FALSE(nodes[3].start_result);
  cluster.simulation.heal_network();
  cluster.simulation.run_for(5s);
  nodes[3].options.host_id = host_id;
  MetadataCluster::start_node(nodes[3]);
  ASSERT_OK(cluster.wait_for_start(nodes[3]));
  EXPECT_EQ(nodes[3].get_metadata().get_nodes().size(), 3);
}

TEST_F(MovedSoleSeedTest, FoundsAClusterOnCommand) {
  ASSERT_TRUE(nodes[3].services[0]->get_start_progress().force_takeover());
  ASSERT_OK(cluster.wait_for_start(nodes[3]));
  EXPECT_EQ(nodes[3].get_metadata().get_nodes().size(), 1);
}

class EmptySoleSeedTest : public testing::Test {
 protected:
  void SetUp() override {
    for (TestNode& node : cluster.nodes) node.options.seeds = {seed_node.get_address()};
    start_with_table(cluster, 3);
    old_host_id = seed_node.get_metadata().get_local_node().host_id;
    seed_node.machine->cut_power();
    seed_node.machine->get_disk().wipe_contents();
    seed_node.options.host_id = parse_uuid("00000000-0000-4000-8000-000000000001");
    cluster.simulation.run_for(10s);
  }

  MetadataCluster cluster{1, 3};
  TestNode& seed_node = cluster.nodes[0];
  Uuid old_host_id;
};

TEST_F(EmptySoleSeedTest, NewClusterWithOtherHostIdsDoesNotJoinTheOldOne) {
  ASSERT_NO_FATAL_FAILURE(expect_start_to_wait(cluster, seed_node, "found another cluster"));
  ASSERT_TRUE(seed_node.services[0]->get_start_progress().force_takeover());
  ASSERT_OK(cluster.wait_for_start(seed_node));
  EXPECT_EQ(seed_node.get_metadata().get_nodes().size(), 1);
  EXPECT_EQ(cluster.nodes[1].get_metadata().get_nodes().size(), 3);
}

TEST_F(EmptySoleSeedTest, IsolatedSeedWaitsForAMember) {
  seed_node.options.host_id = old_host_id;
  seed_node.options.needs_founding_permission = true;
  cluster.simulation.isolate_machine(*seed_node.machine);
  ASSERT_NO_FATAL_FAILURE(expect_start_to_wait(cluster, seed_node, "found-cluster"));
  cluster.simulation.heal_network();
  ASSERT_OK(cluster.wait_for_start(seed_node));
  EXPECT_EQ(seed_node.get_metadata().get_nodes().size(), 3);
}

TEST_F(EmptySoleSeedTest, ReplacementFoundsNoCluster) {
  seed_node.options.replaced_host_id = old_host_id;
  cluster.simulation.isolate_machine(*seed_node.machine);
  ASSERT_NO_FATAL_FAILURE(expect_start_to_wait(cluster, seed_node, "replace_address"));
  cluster.simulation.heal_network();
  ASSERT_OK(cluster.wait_for_start(seed_node));
  EXPECT_EQ(seed_node.get_metadata().get_nodes().size(), 4);
}

TEST(TakeoverTest, NodeWithoutALinkToTheLeaderIsAdmitted) {
  MetadataCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  cluster.simulation.run_for(5s);
  const TestNode& leader =
      cluster.get_node_by_id(*cluster.get_consensus_status(cluster.nodes[0]).leader);
  TestNode& new_node = cluster.add_node();
  cluster.simulation.partition_machines(*leader.machine, *new_node.machine);
  MetadataCluster::start_node(new_node);
  ASSERT_OK(cluster.wait_for_start(new_node));
  EXPECT_EQ(leader.get_metadata().get_nodes().size(), 4);
}

TEST(TakeoverTest, EmptyNodeWithoutSeedsRejoinsByItsHostId) {
  MetadataCluster cluster(1, 4, 1);
  start_with_table(cluster, 3);
  TestNode& node = cluster.nodes[3];
  node.options.host_id = node.get_metadata().get_local_node().host_id;
  node.options.seeds.clear();
  node.machine->cut_power();
  node.machine->get_disk().wipe_contents();
  EXPECT_TRUE(cluster.start_all_nodes());
}

TEST(TakeoverTest, NodeWithDataButNoMetadataFoundsNoCluster) {
  MetadataCluster cluster(1, 1);
  cluster.nodes[0].options.has_stored_data = true;
  expect_start_to_wait(cluster, cluster.nodes[0], "empty the data directory");
  EXPECT_FALSE(cluster.nodes[0].services[0]->get_start_progress().force_takeover());
}

TEST(TakeoverTest, NodeWithForeignDataOrAnotherShardingIsNotAdmitted) {
  MetadataCluster cluster(1, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  cluster.add_node().options.has_stored_data = true;
  cluster.add_node().options.ignore_msb = 12;
  for (const size_t index : {1, 2}) {
    MetadataCluster::start_node(cluster.nodes[index]);
    EXPECT_EQ(get_error_code(cluster.wait_for_start(cluster.nodes[index])),
              ErrorCode::invalid_configuration);
  }
  EXPECT_EQ(cluster.nodes[0].get_metadata().get_nodes().size(), 1);
}

// The copies have the same input as two nodes that have moved, which must serve.
TEST(IndistinguishableStartTest, SecondQuorumOfTwoCopiesEndsWithThePartition) {
  MetadataCluster cluster(1, 3);
  std::deque<TestNode>& nodes = cluster.nodes;
  start_with_table(cluster, 3);
  for (const size_t index : {1, 2}) {
    cluster.add_node().machine->get_disk().restore_snapshot(
        nodes[index].machine->get_disk().take_snapshot());
  }
  for (const size_t index : {1, 2}) {
    for (const size_t other : {0, 3, 4}) {
      cluster.simulation.partition_machines(*nodes[index].machine, *nodes[other].machine);
    }
    MetadataCluster::start_node(nodes[index + 2]);
  }
  cluster.simulation.run_for(20s);
  ASSERT_OK(cluster.change_schema(nodes[1], make_keyspace("first")));
  ASSERT_OK(cluster.change_schema(nodes[0], make_keyspace("second")));
  // Otherwise the healing delivers requests from before the divergence, which carry the claims.
  for (const size_t index : {1, 2}) {
    for (const size_t other : {0, 3, 4}) {
      cluster.simulation.reset_connections(*nodes[index].machine, *nodes[other].machine);
    }
  }
  // The two logs are never merged, and the originals stop when they learn of their copies.
  cluster.simulation.heal_network();
  cluster.simulation.run_for(30s);
  for (const size_t index : {1, 2}) {
    EXPECT_EQ(nodes[index].machine->get_exit_status(), EXIT_FAILURE);
    MetadataCluster::start_node(nodes[index]);
  }
  cluster.simulation.run_for(30s);
  for (const size_t index : {1, 2}) EXPECT_FALSE(nodes[index].is_serving());
  for (const size_t index : {0, 3, 4}) {
    ASSERT_TRUE(nodes[index].is_serving());
    EXPECT_EQ(nodes[index].get_metadata().get_schema().find_keyspace("first"), nullptr);
  }
}

}  // namespace
}  // namespace widecore::cluster
