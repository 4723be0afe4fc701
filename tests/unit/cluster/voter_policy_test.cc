#include "cluster/voter_policy.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace widecore::cluster
