#include "unit/cluster/metadata_cluster.h"

// A proposal is delayed until its statement has timed out and has been repeated on another node.
namespace widecore::cluster {
namespace {

const DropTable kDropTable{{"features", "users"}};

class LateProposalTest : public testing::TestWithParam<int> {
 protected:
  // Only the leader is a replica of the table.
  void SetUp() override {
    for (size_t index = 1; index < 5; ++index) cluster.nodes[index].options.datacenter = "other";
    ASSERT_TRUE(cluster.start_all_nodes());
    simulation.run_for(10s);
    ASSERT_EQ(cluster.get_consensus_status(leader).leader, leader.get_id());
    ASSERT_OK(cluster.change_schema(
        leader, CreateKeyspace{"features",
                               {ReplicationStrategy::network_topology, 0, {{"datacenter1", 1}}}}));
    ASSERT_OK(cluster.change_schema(leader, make_table("features", "users")));
  }

  // Returns when `sender` is about to propose it.
  void start_drop() {
    sender.machine->spawn_task([this]() -> Task<> {
      outcome = co_await sender.services[0]->change_schema(kDropTable, [this](const Schema&) {
        is_proposing = true;
        return Result<>();
      });
    });
    ASSERT_TRUE(simulation.run_until([this] { return is_proposing; }, 10s));
  }
  void drop_and_create_table() {
    ASSERT_TRUE(simulation.run_until([this] { return outcome.has_value(); }, 20s));
    std::ignore = cluster.change_schema(leader, kDropTable);
    ASSERT_OK(cluster.change_schema(leader, make_table("features", "users")));
  }
  void expect_table_to_remain() {
    simulation.run_for(20s);
    EXPECT_NE(leader.get_metadata().get_schema().find_table("features", "users"), nullptr);
  }

  MetadataCluster cluster{1, 5};
  Simulation& simulation = cluster.simulation;
  TestNode& leader = cluster.nodes[0];
  TestNode& sender = cluster.nodes[1];
  bool is_proposing = false;
  std::optional<Result<>> outcome;
};

// The parameter selects one of three relays, and the time of its pause.
INSTANTIATE_TEST_SUITE_P(FaultTimes, LateProposalTest, testing::Range(0, 36));

TEST_P(LateProposalTest, PausedRelayDropsNoNewTable) {
  simulation.partition_machines(*sender.machine, *leader.machine);
  simulation.run_for(10s);
  const auto relays = cluster.nodes | std::views::drop(2);
  for (TestNode& relay : relays) simulation.set_link_delay(*sender.machine, *relay.machine, 200ms);
  ASSERT_NO_FATAL_FAILURE(start_drop());
  simulation.run_for(GetParam() / 3 * 200ms + 500ms);
  SimulatedMachine& relay = *relays[GetParam() % 3].machine;
  relay.pause_process();
  simulation.run_for(200ms);
  simulation.isolate_machine(*sender.machine);
  ASSERT_NO_FATAL_FAILURE(drop_and_create_table());
  relay.resume_process();
  expect_table_to_remain();
}

}  // namespace
}  // namespace widecore::cluster
