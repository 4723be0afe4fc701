#include <gmock/gmock.h>

#include "simulation/fixtures/topology_fixture.h"

namespace widecore::replication {
namespace {

using cluster::MemberState;

// The metadata log must survive the loss of one disk from the moment that a node is removed.
class VoterHandoverTest : public TopologyFixture {
 protected:
  void start_with_data(size_t node_count) {
    start_cluster(std::vector<uint32_t>(node_count, 1));
    write_all_keys(1);
    simulation_.run_for(5s);
  }

  // The indexes of the nodes that do or do not vote, in the metadata of node 0.
  std::vector<size_t> list_nodes(bool is_voter) {
    const std::vector<NodeId> voters =
        run_on_node(0, 0, [](auto& node) { return node.cluster->get_consensus_status(); }).voters;
    std::vector<size_t> indexes;
    for (size_t index = 0; index < machines_.size(); ++index) {
      const auto has_address = [&](NodeId id) {
        return get_topology().nodes[id].address.ip == machines_[index]->get_address();
      };
      if (std::ranges::any_of(voters, has_address) == is_voter) indexes.push_back(index);
    }
    return indexes;
  }

  Result<> start_change(cluster::TopologyChange change) {
    return run_on_node(0, 0, [&](auto& node) { return node.cluster->change_topology(change); });
  }
  void wait_until_transition_ends() {
    ASSERT_TRUE(simulation_.run_until([this] { return !get_topology().transition; }, 1min))
        << describe_transition();
  }

  // Node 0, which leads, loses its disk before it can change the voters again. It has no vote
  // until the quorum of the restarted voters readmits it.
  void expect_quorum_after_disk_loss(const std::vector<size_t>& remaining_nodes) {
    for (SimulatedMachine* machine : machines_) machine->cut_power();
    machines_[0]->get_disk().wipe_contents();
    configuration_.assume_no_disk_rollback = true;
    for (const size_t index : remaining_nodes) start_node(index);
    simulation_.run_for(20s);
    const size_t index = remaining_nodes.back();
    ASSERT_TRUE(is_serving(index));
    EXPECT_OK(run_on_node(index, 0, [](auto& node) { return node.cluster->catch_up_with_log(); }));
  }
};

TEST_F(VoterHandoverTest, DecommissionPassesTheVoteToANodeThatIsDown) {
  start_with_data(4);
  const std::vector<size_t> voters = list_nodes(/*is_voter=*/true);
  const size_t successor = list_nodes(/*is_voter=*/false).at(0);
  stop_node(successor);
  ASSERT_OK(start_change(cluster::DecommissionNode{get_node_id(voters[2])}));
  wait_until_transition_ends();
  expect_quorum_after_disk_loss({0, voters[1], successor});
}

TEST_F(VoterHandoverTest, RemovalPassesTheVoteToANodeThatIsDown) {
  // Without moving ranges, the removal needs no second live replica.
  start_cluster({1, 1, 1, 1});
  ASSERT_OK(run_on_node(
      0, 0, [](auto& node) { return node.cluster->change_schema(DropKeyspace{"ks"}); }));
  simulation_.run_for(5s);
  const std::vector<size_t> voters = list_nodes(/*is_voter=*/true);
  const size_t successor = list_nodes(/*is_voter=*/false).at(0);
  const NodeId dead_id = get_node_id(voters[2]);
  stop_node(successor);
  stop_node(voters[2]);
  ASSERT_OK(start_change(cluster::RemoveNodes{{dead_id}}));
  wait_until_transition_ends();
  expect_quorum_after_disk_loss({0, voters[1], successor});
}

TEST_F(VoterHandoverTest, ReplacementEndsWithTheVoteOnTheNewNode) {
  start_with_data(3);
  stop_node(2);
  const size_t replacement = add_node(1, 2);
  ASSERT_TRUE(simulation_.run_until([this] { return get_topology().is_moving_data(); }, 1min));
  wait_until_transition_ends();
  expect_quorum_after_disk_loss({0, 1, replacement});
}

TEST_F(VoterHandoverTest, CancellationRemovesNoVoterThatReplacedALeavingNode) {
  start_with_data(5);
  for (SimulatedMachine* machine : machines_) machine->get_disk().get_options().max_latency = 20ms;
  const size_t first_joining = add_node();
  add_node();
  ASSERT_TRUE(simulation_.run_until([this] { return get_topology().nodes.size() == 7; }, 1min));
  for (const size_t index : {3, 4}) {
    ASSERT_OK(start_change(cluster::DecommissionNode{get_node_id(index)}));
  }
  // A broken link keeps the transition in its copy stage.
  for (const size_t index : {1, 2, 3, 4}) {
    simulation_.partition_machines(*machines_[index], *machines_[first_joining]);
  }
  simulation_.run_for(10s);
  ASSERT_OK(start_change(cluster::CancelTransition{get_topology().transition->start_epoch}));
  expect_quorum_after_disk_loss({0, 1, 2, 3, 4});
}

// Each read barrier and each commit takes 300 ms. So the cancellation is in the log, but
// uncommitted, when the replacement could get a vote. As a voter, it would be needed for the commit
// of that promotion, and for the verification of the restarted voter.
TEST_F(VoterHandoverTest, ReplacementGetsNoVoteAfterItsCancellation) {
  start_with_data(3);
  stop_node(2);
  simulation_.set_link_delay(*machines_[1], *machines_[0], 300ms);
  const cluster::CancelTransition cancellation{get_metadata()->get_epoch() + 1};
  const size_t replacement = add_node(1, 2);
  simulation_.run_for(450ms);
  machines_[0]->spawn_task([&]() -> Task<> {
    std::ignore = co_await first_cores_[0]->cluster->change_topology(cancellation);
  });
  ASSERT_TRUE(simulation_.run_until([this] { return get_topology().is_moving_data(); }, 300ms));
  simulation_.run_for(250ms);
  machines_[replacement]->cut_power();
  ASSERT_TRUE(simulation_.run_until([this] { return !get_topology().is_moving_data(); }, 10s));
  start_node(2);
  wait_until_transition_ends();
  EXPECT_THAT(list_nodes(/*is_voter=*/true), testing::ElementsAre(0, 1, 2));
}

TEST_F(VoterHandoverTest, LeavingNodeHasNoVoteWhenItIsRemoved) {
  replication_.replication_factor = 1;
  start_with_data(5);
  for (const size_t leaving : {4, 3, 2, 1}) {
    ASSERT_OK(start_change(cluster::DecommissionNode{get_node_id(leaving)}));
    wait_until_transition_ends();
    const cluster::ConsensusStatus consensus =
        run_on_node(0, 0, [](auto& node) { return node.cluster->get_consensus_status(); });
    EXPECT_FALSE(consensus.has_former_voter) << "leaving=" << leaving;
    EXPECT_GE(consensus.voters.size(), std::min<size_t>(leaving, 3));
    machines_[leaving]->cut_power();
  }
}

TEST_F(VoterHandoverTest, DecommissionWaitsWhileTheRemainingNodesHaveNoQuorum) {
  start_cluster({1, 1, 1});
  ASSERT_OK(run_on_node(
      0, 0, [](auto& node) { return node.cluster->change_schema(DropKeyspace{"ks"}); }));
  simulation_.run_for(5s);
  const NodeId leaving_id = get_node_id(2);
  stop_node(1);
  ASSERT_OK(start_change(cluster::DecommissionNode{leaving_id}));
  simulation_.run_for(20s);
  EXPECT_EQ(get_topology().nodes[leaving_id].state, MemberState::leaving);
  EXPECT_THAT(describe_transition(), testing::HasSubstr("the metadata log needs the vote of"));
  start_node(1);
  wait_until_transition_ends();
}

}  // namespace
}  // namespace widecore::replication
