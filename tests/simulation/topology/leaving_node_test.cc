// A node dies during its decommission, and is replaced.

#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using cluster::TransitionStage;

// The parameter is the stage in which the node dies.
class LeavingNodeTest : public SafetyFixture, public testing::WithParamInterface<TransitionStage> {
 protected:
  static constexpr size_t kLeaving = 4;

  void SetUp() override {
    start_cluster({1, 1, 1, 1, 1});
    write_all_keys(1);
    leaving_id_ = get_node_id(kLeaving);
    ASSERT_OK(start_change(0, cluster::DecommissionNode{leaving_id_}));
    ASSERT_TRUE(simulation_.run_until(
        [this] { return get_topology().transition->stage == GetParam(); }, 1min));
    machines_[kLeaving]->cut_power();
    simulation_.run_for(10s);
    ASSERT_TRUE(get_topology().is_moving_data());
    write_all_keys(2);
  }
  void expect_complete_ring(size_t node_count) {
    ASSERT_TRUE(simulation_.run_until([this] { return is_serving(machines_.size() - 1); }, 2min))
        << describe_transition();
    wait_for_transition();
    EXPECT_EQ(get_topology().nodes[leaving_id_].state, cluster::MemberState::removed);
    EXPECT_EQ(get_topology().count_participants(), node_count);
    std::set<Token> tokens;
    for (const cluster::NodeInfo& node : get_topology().nodes) {
      EXPECT_EQ(node.tokens.empty(), !node.is_participant());
      for (const Token token : node.tokens) EXPECT_TRUE(tokens.insert(token).second) << token;
    }
    EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::all, 2), 0);
  }

  NodeId leaving_id_ = 0;
};

TEST_P(LeavingNodeTest, IsReplaced) {
  add_node(1, kLeaving);
  expect_complete_ring(5);
}

// The joining node fills the vacancies in the replica groups of the leaving one.
TEST_P(LeavingNodeTest, IsReplacedDuringAJoin) {
  const size_t joining = add_node();
  simulation_.run_for(5s);
  add_node(1, kLeaving);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(joining); }, 2min));
  expect_complete_ring(6);
}

INSTANTIATE_TEST_SUITE_P(Stages, LeavingNodeTest,
                         testing::Values(TransitionStage::copy, TransitionStage::handover));

}  // namespace
}  // namespace widecore::replication
