#include <gmock/gmock.h>

#include "cluster/membership/start_progress.h"
#include "runtime/process.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

class AddressChangeTest : public testing::Test {
 protected:
  void SetUp() override {
    for (TestNode& node : cluster.nodes) {
      for (const TestNode& seed : cluster.nodes) {
        node.options.seed_names.push_back(seed.machine->get_name());
      }
    }
    ASSERT_TRUE(cluster.start_all_nodes());
    cluster.simulation.run_for(2s);
  }

  // Returns the machine that has the old address. `node` is left stopped.
  SimulatedMachine& move_node(TestNode& node) {
    SimulatedMachine& spare = cluster.simulation.add_machine();
    node.machine->cut_power();
    cluster.simulation.swap_addresses(*node.machine, spare);
    node.options.client_address.ip = node.machine->get_address();
    return spare;
  }

  void expect_known_addresses() {
    ASSERT_TRUE(cluster.start_all_nodes());
    cluster.simulation.run_for(2s);
    for (const TestNode& observer : cluster.nodes) {
      for (const TestNode& node : cluster.nodes) {
        const NodeInfo& member = observer.get_metadata(1).get_node(node.get_id());
        EXPECT_EQ(member.address, node.get_address());
        EXPECT_EQ(member.client_address, node.options.client_address);
      }
    }
  }

  MetadataCluster cluster{1, 3};
  TestNode& node = cluster.nodes[2];
};

TEST_F(AddressChangeTest, ClientPortChanges) {
  node.machine->cut_power();
  node.options.client_address.port = 9043;
  expect_known_addresses();
}

TEST_F(AddressChangeTest, DiskFromBeforeAMoveStartsAtItsOldAddress) {
  const SimulatedDisk::Snapshot old_disk = node.machine->get_disk().take_snapshot();
  SimulatedMachine& spare = move_node(node);
  expect_known_addresses();
  node.machine->cut_power();
  cluster.simulation.swap_addresses(*node.machine, spare);
  node.options.client_address.ip = node.machine->get_address();
  node.machine->get_disk().restore_snapshot(old_disk);
  node.machine->set_clock_skew(-1h);
  expect_known_addresses();
}

TEST_F(AddressChangeTest, DiskFromBeforeAMoveRestartsItsProcessIfItStartsAlone) {
  const SimulatedDisk::Snapshot old_disk = node.machine->get_disk().take_snapshot();
  SimulatedMachine& spare = move_node(node);
  expect_known_addresses();
  node.machine->cut_power();
  cluster.simulation.swap_addresses(*node.machine, spare);
  node.options.client_address.ip = node.machine->get_address();
  node.machine->get_disk().restore_snapshot(old_disk);
  cluster.simulation.isolate_machine(*node.machine);
  MetadataCluster::start_node(node);
  ASSERT_OK(cluster.wait_for_start(node));
  cluster.simulation.heal_network();
  cluster.simulation.run_for(10s);
  EXPECT_EQ(node.machine->get_exit_status(), kReexecutionExitStatus);
  expect_known_addresses();
}

TEST_F(AddressChangeTest, NodeWithLostFilesKeepsItsIdAtTheAddressOfAnotherMember) {
  TestNode& other = cluster.nodes[1];
  const NodeId id = node.get_id();
  for (const std::vector<std::string>& file_names :
       std::vector<std::vector<std::string>>{{"metadata"}, {"raft"}, {"raft", "identity"}}) {
    SCOPED_TRACE(file_names.back());
    node.machine->cut_power();
    other.machine->cut_power();
    cluster.simulation.swap_addresses(*node.machine, *other.machine);
    std::swap(node.options.client_address, other.options.client_address);
    for (const std::string& file_name : file_names) {
      node.machine->get_disk().remove_file(
          fmt::format("{}/{}", MetadataCluster::kDirectory, file_name));
    }
    expect_known_addresses();
    EXPECT_EQ(node.get_id(), id);
  }
}

TEST_F(AddressChangeTest, RestartRemembersTheAddressesOfPeers) {
  move_node(node);
  expect_known_addresses();
  for (TestNode& other : cluster.nodes) other.machine->cut_power();
  MetadataCluster::start_node(cluster.nodes[0]);
  ASSERT_OK(cluster.wait_for_start(cluster.nodes[0]));
  EXPECT_EQ(cluster.nodes[0].get_metadata().get_node(node.get_id()).address, node.get_address());
}

TEST_F(AddressChangeTest, IsolatedCopyDoesNotDisplaceTheOriginal) {
  TestNode& copy = cluster.add_node();
  copy.machine->get_disk().get_options() = node.machine->get_disk().get_options();
  copy.machine->get_disk().restore_snapshot(node.machine->get_disk().take_snapshot());
  cluster.simulation.isolate_machine(*copy.machine);
  MetadataCluster::start_node(copy);
  cluster.simulation.run_for(20s);
  cluster.simulation.heal_network();
  const Result<> outcome = cluster.wait_for_start(copy);
  ASSERT_EQ(get_error_code(outcome), ErrorCode::invalid_configuration);
  EXPECT_THAT(outcome.error().message, testing::HasSubstr("is running at 10.0.0.3:7000"));
  EXPECT_TRUE(node.is_serving());
}

TEST_F(AddressChangeTest, DiskReturnsAfterACrashDuringItsClaim) {
  TestNode& moved = cluster.add_node();
  const NodeId id = node.get_id();
  node.machine->cut_power();
  moved.machine->get_disk().restore_snapshot(node.machine->get_disk().take_snapshot());
  MetadataCluster::start_node(moved);
  cluster.simulation.set_link_delay(*moved.machine, *cluster.nodes[1].machine, 100ms);
  ASSERT_TRUE(cluster.simulation.run_until(
      [&] { return cluster.nodes[0].get_metadata().get_node(id).address == moved.get_address(); },
      30s));
  moved.machine->cut_power();
  node.machine->get_disk().restore_snapshot(moved.machine->get_disk().take_snapshot());
  MetadataCluster::start_node(node);
  cluster.simulation.run_for(20s);
  EXPECT_TRUE(node.is_serving());
}

class ReplacedMachineTest : public AddressChangeTest {
 protected:
  // The successor has an empty disk, and is down when the replaced machine starts.
  void SetUp() override {
    AddressChangeTest::SetUp();
    successor = &cluster.add_node();
    node.options.host_id = successor->options.host_id =
        node.get_metadata().get_local_node().host_id;
    node.machine->cut_power();
    cluster.simulation.run_for(5s);
    MetadataCluster::start_node(*successor);
    ASSERT_OK(cluster.wait_for_start(*successor));
    cluster.simulation.run_for(5s);
    successor->machine->cut_power();
    for (int start = 0; start < 2; ++start) {
      MetadataCluster::start_node(node);
      cluster.simulation.run_for(20s);
    }
    ASSERT_FALSE(node.start_result);
    EXPECT_THAT(node.services[0]->get_start_progress().get_wait_reason(),
                testing::HasSubstr("this disk is superseded"));
  }

  TestNode* successor = nullptr;
};

TEST_F(ReplacedMachineTest, DoesNotLockOutItsSuccessor) {
  cluster.confirm_disk(node);
  cluster.simulation.run_for(5s);
  MetadataCluster::start_node(*successor);
  ASSERT_OK(cluster.wait_for_start(*successor));
  EXPECT_EQ(get_error_code(cluster.wait_for_start(node)), ErrorCode::invalid_configuration);
  EXPECT_TRUE(successor->is_serving());
}

// The metadata on this disk has the successor's claim, which the disk must not take for its own.
TEST_F(ReplacedMachineTest, StaysSupersededWithADamagedIdentityFile) {
  node.machine->cut_power();
  for (const std::string& path : node.machine->get_disk().list_files()) {
    if (path.ends_with("/identity")) node.machine->get_disk().corrupt_byte(path, 26);
  }
  MetadataCluster::start_node(node);
  cluster.simulation.run_for(20s);
  ASSERT_FALSE(node.start_result);
  ASSERT_TRUE(node.services[0]->get_start_progress().force_takeover());
  EXPECT_OK(cluster.wait_for_start(node));
}

// The second start reads the rebuilt identity file.
TEST_F(ReplacedMachineTest, DoesNotLockOutItsSuccessorAfterRebuildingItsIdentityFile) {
  node.machine->cut_power();
  node.machine->get_disk().corrupt_byte(fmt::format("{}/identity", MetadataCluster::kDirectory),
                                        14);
  for (int start = 0; start < 2; ++start) {
    MetadataCluster::start_node(node);
    cluster.simulation.run_for(20s);
    ASSERT_FALSE(node.start_result);
    EXPECT_THAT(node.services[0]->get_start_progress().get_wait_reason(),
                testing::HasSubstr("this disk is superseded"));
  }
  MetadataCluster::start_node(*successor);
  EXPECT_OK(cluster.wait_for_start(*successor));
}

TEST_F(ReplacedMachineTest, SuccessorStartsWithADamagedIdentityFile) {
  node.machine->cut_power();
  successor->machine->get_disk().corrupt_byte(
      fmt::format("{}/identity", MetadataCluster::kDirectory), 14);
  MetadataCluster::start_node(*successor);
  EXPECT_OK(cluster.wait_for_start(*successor));
}

TEST_F(ReplacedMachineTest, BecomesTheMemberOnCommand) {
  ASSERT_TRUE(node.services[0]->get_start_progress().force_takeover());
  EXPECT_OK(cluster.wait_for_start(node));
}

TEST_F(AddressChangeTest, CopyWaitsForAPeerThatFormsAQuorumWithTheOriginal) {
  TestNode& copy = cluster.add_node();
  copy.machine->get_disk().restore_snapshot(node.machine->get_disk().take_snapshot());
  for (const TestNode* first : {&cluster.nodes[0], &node}) {
    for (const TestNode* second : {&cluster.nodes[1], &copy}) {
      cluster.simulation.partition_machines(*first->machine, *second->machine);
    }
  }
  for (int start = 0; start < 2; ++start) {
    MetadataCluster::start_node(copy);
    cluster.simulation.run_for(20s);
    ASSERT_FALSE(copy.start_result);
    EXPECT_FALSE(cluster.change_schema(cluster.nodes[1], make_keyspace("minority")));
  }
  ASSERT_OK(cluster.change_schema(node, make_keyspace("majority")));
  node.machine->cut_power();
  cluster.simulation.heal_network();
  ASSERT_OK(cluster.wait_for_start(copy));
  EXPECT_OK(cluster.change_schema(copy, make_table("majority", "users")));
}

// Node 1 has seen the drain, but not the restart of the original beside node 0.
TEST_F(AddressChangeTest, CopyOfADrainedNodeWaitsForAnUnreachablePeer) {
  TestNode& copy = cluster.add_node();
  cluster.simulation.run_task(*node.machine,
                              [&] { return node.services[0]->announce_liveness(Liveness::down); });
  node.machine->kill_process();
  copy.machine->get_disk().restore_snapshot(node.machine->get_disk().take_snapshot());
  for (const TestNode* other : {&copy, &cluster.nodes[1]}) {
    cluster.simulation.partition_machines(*node.machine, *other->machine);
    cluster.simulation.partition_machines(*cluster.nodes[0].machine, *other->machine);
  }
  MetadataCluster::start_node(node);
  MetadataCluster::start_node(copy);
  cluster.simulation.run_for(20s);
  ASSERT_TRUE(node.is_serving());
  ASSERT_FALSE(copy.start_result);
  node.machine->cut_power();
  ASSERT_TRUE(copy.services[0]->get_start_progress().force_takeover());
  EXPECT_OK(cluster.wait_for_start(copy));
}

TEST_F(AddressChangeTest, MovedVoterNeedsAConfirmationToVoteForARemoval) {
  const TopologyChange removal = RemoveNodes{{cluster.nodes[0].get_id()}};
  cluster.nodes[0].machine->cut_power();
  move_node(node);
  MetadataCluster::start_node(node);
  cluster.simulation.run_for(20s);
  ASSERT_FALSE(node.start_result);
  TestNode& survivor = cluster.nodes[1];
  const auto remove_node = [&] {
    return cluster.simulation.run_task(
        *survivor.machine, [&] { return survivor.services[0]->change_topology(removal); });
  };
  ASSERT_EQ(get_error_code(remove_node()), ErrorCode::unavailable);
  ASSERT_TRUE(cluster.confirm_disk(node));
  EXPECT_OK(cluster.wait_for_start(node));
  EXPECT_OK(remove_node());
}

// A copy waits for a member that is cut off with the original, and whose removal is interrupted.
class InterruptedFenceTest : public AddressChangeTest {
 protected:
  void SetUp() override {
    AddressChangeTest::SetUp();
    copy = &cluster.add_node();
    copy->machine->get_disk().restore_snapshot(node.machine->get_disk().take_snapshot());
    for (const TestNode* isolated : {&unreachable, &node}) {
      for (const TestNode* other : {&survivor, copy}) {
        cluster.simulation.partition_machines(*isolated->machine, *other->machine);
      }
    }
    cluster.simulation.run_for(10s);
    MetadataCluster::start_node(*copy);
    cluster.simulation.run_for(20s);
    ASSERT_FALSE(copy->start_result);
    removal = RemoveNodes{{unreachable.get_id()}};
    survivor.machine->spawn_task(
        [&]() -> Task<> { std::ignore = co_await survivor.services[0]->change_topology(removal); });
    // This is after the check of the removal, and before any election.
    cluster.simulation.run_for(500ms);
    survivor.machine->cut_power();
    cluster.simulation.run_for(20s);
    MetadataCluster::start_node(survivor);
    ASSERT_OK(cluster.wait_for_start(survivor));
  }

  void expect_only_original_to_have_quorum() {
    EXPECT_EQ(get_error_code(cluster.wait_for_start(*copy)), ErrorCode::timeout);
    EXPECT_THAT(copy->services[0]->get_start_progress().get_wait_reason(),
                testing::HasSubstr("waiting for 10.0.0.1:7000"));
    ASSERT_TRUE(survivor.get_metadata().get_node(unreachable.get_id()).is_participant());
    EXPECT_OK(cluster.change_schema(node, make_keyspace("original")));
    EXPECT_EQ(get_error_code(cluster.change_schema(survivor, make_keyspace("fork"))),
              ErrorCode::unavailable);
  }

  TestNode& unreachable = cluster.nodes[0];
  TestNode& survivor = cluster.nodes[1];
  TestNode* copy = nullptr;
  TopologyChange removal;
};

TEST_F(InterruptedFenceTest, CopyNeitherServesNorVotes) { expect_only_original_to_have_quorum(); }

TEST_F(InterruptedFenceTest, CopyWaitsAfterARestart) {
  MetadataCluster::start_node(*copy);
  expect_only_original_to_have_quorum();
}

TEST_F(InterruptedFenceTest, ReturnOfTheMemberEndsTheWait) {
  ASSERT_OK(cluster.change_schema(node, make_keyspace("original")));
  node.machine->cut_power();
  cluster.simulation.heal_network();
  ASSERT_OK(cluster.wait_for_start(*copy));
  EXPECT_OK(cluster.change_schema(*copy, make_table("original", "users")));
}

TEST_F(InterruptedFenceTest, OperatorEndsTheWait) {
  for (TestNode* isolated : {&unreachable, &node}) isolated->machine->cut_power();
  for (TestNode* waiting : {copy, &survivor}) ASSERT_TRUE(cluster.confirm_disk(*waiting));
  ASSERT_OK(cluster.wait_for_start(*copy));
  EXPECT_OK(cluster.simulation.run_task(
      *copy->machine, [&] { return copy->services[0]->change_topology(removal); }));
}

TEST_F(AddressChangeTest, AllNodesCrashAndMoveWhileOneLosesItsDisk) {
  ASSERT_OK(cluster.change_schema(node, make_keyspace("features")));
  ASSERT_OK(cluster.change_schema(node, make_table("features", "users")));
  node.options.host_id = node.get_metadata().get_local_node().host_id;
  for (TestNode& moved_node : cluster.nodes) move_node(moved_node);
  node.machine->get_disk().wipe_contents();
  ASSERT_FALSE(cluster.start_all_nodes());
  for (const size_t index : {0, 1}) EXPECT_TRUE(cluster.confirm_disk(cluster.nodes[index]));
  expect_known_addresses();
}

TEST_F(AddressChangeTest, EmptyNodeWithAHostIdTakesOverOnlyThatMemberAndOnlyWhenItIsDown) {
  TestNode& successor = cluster.add_node();
  successor.options.host_id = node.get_metadata().get_local_node().host_id;
  MetadataCluster::start_node(successor);
  cluster.simulation.run_for(10s);
  EXPECT_FALSE(successor.start_result);
  node.machine->cut_power();
  ASSERT_OK(cluster.wait_for_start(successor));
  EXPECT_EQ(successor.get_id(), node.get_id());
  EXPECT_TRUE(successor.get_metadata().get_local_node().has_rejoined);

  const NodeId id = successor.get_id();
  successor.machine->cut_power();
  successor.machine->get_disk().wipe_contents();
  successor.options.host_id = Uuid{{1}};
  MetadataCluster::start_node(successor);
  ASSERT_OK(cluster.wait_for_start(successor));
  EXPECT_NE(successor.get_id(), id);
  EXPECT_EQ(
      successor.get_metadata().get_topology().find_node_by_address(successor.get_address())->id,
      successor.get_id());
}

}  // namespace
}  // namespace widecore::cluster
