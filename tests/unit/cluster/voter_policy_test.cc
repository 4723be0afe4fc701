#include "cluster/metadata_log/voter_policy.h"

#include <gmock/gmock.h>

#include <set>

namespace widecore::cluster {
namespace {

// Applies the planned changes to a group of `voters`. Node N has the server id N + 1.
std::vector<raft::ServerId> choose_voters(const std::vector<MemberState>& states,
                                          std::vector<raft::ServerId> voters = {1}) {
  Topology topology;
  for (const MemberState state : states) {
    NodeInfo& node = topology.nodes.emplace_back();
    node.id = topology.nodes.size() - 1;
    node.incarnation = topology.nodes.size();
    node.tokens = {Token{node.id}};
    node.state = state;
  }
  raft::Configuration configuration{.voters = std::move(voters)};
  while (auto next = plan_configuration_change(
             topology, configuration, [](NodeId) { return NodeHealth::up; },
             [](raft::ServerId) { return true; })) {
    configuration = std::move(*next);
  }
  return configuration.voters;
}

TEST(VoterPolicyTest, JoiningNodesVoteOnlyToReachThreeVoters) {
  using enum MemberState;
  using testing::UnorderedElementsAre;
  EXPECT_THAT(choose_voters({normal, joining, joining, normal, normal}),
              UnorderedElementsAre(1, 4, 5));
  EXPECT_THAT(choose_voters({normal, joining, joining, normal}), UnorderedElementsAre(1, 2, 4));
  EXPECT_THAT(choose_voters({normal, normal, normal, normal, normal}), testing::SizeIs(5));
}

TEST(VoterPolicyTest, FourOfFiveNodesKeepThreeVoters) {
  using enum MemberState;
  EXPECT_THAT(choose_voters({normal, normal, normal, normal, removed}, {1, 2, 3, 4, 5}),
              testing::ElementsAre(1, 2, 3));
}

TEST(VoterPolicyTest, CancellationOfJoinsLeavesAMajority) {
  using enum MemberState;
  EXPECT_THAT(choose_voters({normal, joining, joining}), testing::ElementsAre(1));
  EXPECT_THAT(choose_voters({normal, normal, normal, leaving, leaving, joining, joining}),
              testing::UnorderedElementsAre(1, 2, 3));
}

// Node N is in the rack `racks[N]`, and has the server id N + 1. Returns the racks of the voters.
std::string choose_voter_racks(std::string_view racks, std::vector<raft::ServerId> voters,
                               const std::set<NodeId>& failed_nodes = {},
                               bool suspends_failed_nodes = false) {
  Topology topology;
  if (suspends_failed_nodes) {
    for (const NodeId id : failed_nodes) topology.suspensions.try_emplace(id);
  }
  for (const char rack : racks) {
    const NodeId id = topology.nodes.size();
    topology.nodes.push_back(
        {.id = id, .incarnation = id + 1U, .rack = {rack}, .tokens = {Token{id}}});
  }
  raft::Configuration configuration{.voters = std::move(voters)};
  while (auto next = plan_configuration_change(
             topology, configuration,
             [&](NodeId id) {
               return failed_nodes.contains(id) ? NodeHealth::failed : NodeHealth::up;
             },
             [&](raft::ServerId server) { return !failed_nodes.contains(server - 1); })) {
    configuration = std::move(*next);
  }
  std::string voter_racks;
  for (const raft::ServerId voter : configuration.voters) voter_racks += racks[voter - 1];
  std::ranges::sort(voter_racks);
  return voter_racks;
}

TEST(VoterPolicyTest, FailedRackGivesNoOtherRackAMajority) {
  EXPECT_EQ(choose_voter_racks("aaabbbccc", {1, 2, 4, 5, 7}, {0, 1, 2}), "abbcc");
  EXPECT_EQ(choose_voter_racks("aabc", {1, 3, 4}, {3}), "abc");
}

TEST(VoterPolicyTest, TwoSuspendedVotersLoseTheirVotesUnlessARackWouldHaveAMajority) {
  const auto choose_racks = [](std::string_view racks, const std::set<NodeId>& suspended_nodes) {
    return choose_voter_racks(racks, {1, 2, 3, 4, 5}, suspended_nodes,
                              /*suspends_failed_nodes=*/true);
  };
  EXPECT_EQ(choose_racks("aaaaa", {0}), "aaaaa");
  EXPECT_EQ(choose_racks("aaaaa", {0, 1}), "aaa");
  EXPECT_EQ(choose_racks("aabbc", {0, 2}), "abc");
  EXPECT_EQ(choose_racks("aabbc", {0, 1}), "aabbc");
}

TEST(VoterPolicyTest, ThirdRackEndsTheMajorityOfTheFirst) {
  EXPECT_EQ(choose_voter_racks("aaabbc", {1, 2, 3, 4, 5}), "aabbc");
  EXPECT_EQ(choose_voter_racks("aabc", {1, 2, 3}), "abc");
  EXPECT_EQ(choose_voter_racks("aaaabc", {1, 2, 3, 4, 5}), "abc");
}

}  // namespace
}  // namespace widecore::cluster
