#include <gmock/gmock.h>

#include "server/admin/health.h"
#include "server/automation/safe_restart.h"
#include "simulation/fixtures/topology_fixture.h"

namespace widecore::replication {
namespace {

using testing::Contains;
using testing::HasSubstr;

class AutomationTest : public TopologyFixture {
 protected:
  void start_racks(std::initializer_list<const char*> racks) {
    for (const char* rack : racks) locations_.push_back({"a", rack});
    replication_ = {.strategy = ReplicationStrategy::network_topology,
                    .datacenter_factors = {{"a", 3}}};
    start_cluster(std::vector<uint32_t>(racks.size(), 1));
    write_all_keys(1);
    simulation_.run_for(10s);
  }
  // Those that any running node reports.
  std::vector<std::string> list_problems() {
    std::vector<std::string> problems;
    for (size_t index = 0; index < machines_.size(); ++index) {
      if (!machines_[index]->is_running()) continue;
      const auto assess_health = [&] { return server::assess_health(*nodes_[index]); };
      std::ranges::move(simulation_.run_task(*machines_[index], assess_health).problems,
                        std::back_inserter(problems));
    }
    return problems;
  }
};

class SafeRestartTest : public AutomationTest {
 protected:
  void request_restart(size_t index) {
    machines_[index]->spawn_task([this, index]() -> Task<> {
      Event request;
      request.set();
      co_await server::serve_restart_request(*nodes_[index], request);
    });
  }
  // Starts each node that exits, like a supervisor. Returns the most nodes that did not serve at
  // once.
  size_t restart_all_nodes() {
    for (size_t index = 0; index < machines_.size(); ++index) request_restart(index);
    size_t max_absent_count = 0;
    int step_count = 0;
    for (size_t restart_count = 0; restart_count < machines_.size(); simulation_.run_for(10ms)) {
      size_t absent_count = 0;
      for (size_t index = 0; index < machines_.size(); ++index) {
        absent_count += !is_serving(index);
        if (machines_[index]->is_running()) continue;
        EXPECT_EQ(machines_[index]->get_exit_status(), server::kRestartExitStatus);
        start_node(index);
        ++restart_count;
      }
      max_absent_count = std::max(max_absent_count, absent_count);
      if (++step_count > 10min / 10ms) return SIZE_MAX;
    }
    return max_absent_count;
  }
};

TEST_F(SafeRestartTest, SimultaneousRequestsStopOneReplicaAtATime) {
  start_racks({"1", "2", "3"});
  EXPECT_EQ(restart_all_nodes(), 1U);
}

TEST_F(SafeRestartTest, WaitsForADeadReplicaAndSaysSo) {
  start_racks({"1", "2", "3"});
  stop_node(2);
  request_restart(1);
  simulation_.run_for(1min);
  ASSERT_TRUE(is_serving(1));
  EXPECT_THAT(list_problems(), Contains(HasSubstr("10.0.0.2 waits to restart")));
  start_node(2);
  ASSERT_TRUE(simulation_.run_until([&] { return !machines_[1]->is_running(); }, 1min));
  EXPECT_TRUE(has_recovered(2));
}

class DeadNodeRemovalTest : public AutomationTest {
 protected:
  DeadNodeRemovalTest() { configuration_.remove_dead_node_after_s = 10min; }
  size_t count_members() { return get_topology().count_participants(); }
};

TEST_F(DeadNodeRemovalTest, RemovesANodeOnlyAfterAnUninterruptedDelay) {
  start_racks({"1", "2", "3", "1", "2", "3"});
  stop_node(5);
  simulation_.run_for(9min);
  start_node(5);
  simulation_.run_for(1min);
  stop_node(5);
  simulation_.run_for(9min);
  ASSERT_EQ(count_members(), 6U);
  simulation_.run_for(3min);
  ASSERT_EQ(count_members(), 5U);
  ASSERT_FALSE(get_topology().transition);
  for (size_t index = 0; index < 5; ++index) expect_stored_keys(index, 1);
}

TEST_F(DeadNodeRemovalTest, IsOffByDefault) {
  configuration_.remove_dead_node_after_s = server::Configuration().remove_dead_node_after_s;
  start_racks({"1", "2", "3", "1", "2", "3"});
  stop_node(5);
  simulation_.run_for(20min);
  EXPECT_EQ(count_members(), 6U);
}

TEST_F(DeadNodeRemovalTest, KeepsTheLastNodeOfARack) {
  start_racks({"1", "2", "1", "2", "3"});
  stop_node(4);
  simulation_.run_for(12min);
  EXPECT_EQ(count_members(), 5U);
  EXPECT_THAT(list_problems(), Contains(HasSubstr("rack 3 has no other live node")));
}

TEST_F(DeadNodeRemovalTest, KeepsEnoughNodesForTheReplicationFactor) {
  start_racks({"1", "1", "1"});
  stop_node(2);
  simulation_.run_for(12min);
  EXPECT_EQ(count_members(), 3U);
  EXPECT_THAT(list_problems(), Contains(HasSubstr("does not remove the dead node 10.0.0.3")));
}

TEST_F(DeadNodeRemovalTest, WaitsWhileAPeerIsDown) {
  start_racks({"1", "2", "3", "1", "2", "3"});
  stop_node(5);
  simulation_.run_for(5min);
  stop_node(4);
  simulation_.run_for(7min);
  EXPECT_EQ(count_members(), 6U);
  EXPECT_THAT(list_problems(), Contains(HasSubstr("10.0.0.6 yet: 10.0.0.5 is down")));
}

TEST_F(DeadNodeRemovalTest, KeepsTheNodesOfAFailedRack) {
  start_racks({"1", "2", "3", "1", "2", "3", "3", "3"});
  for (const size_t index : {5, 6, 7}) stop_node(index);
  simulation_.run_for(12min);
  EXPECT_EQ(count_members(), 8U);
}

TEST_F(DeadNodeRemovalTest, KeepsANodeThatAPeerReaches) {
  start_racks({"1", "2", "3", "1", "2", "3"});
  for (const size_t index : {0, 1, 2, 3})
    simulation_.partition_machines(*machines_[5], *machines_[index]);
  simulation_.run_for(12min);
  EXPECT_EQ(count_members(), 6U);
}

}  // namespace
}  // namespace widecore::replication
