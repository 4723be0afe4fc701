#include <gmock/gmock.h>

#include "server/admin/admin_command.h"
#include "server/admin/health.h"
#include "server/automation/safe_restart.h"
#include "simulation/fixtures/topology_fixture.h"

namespace widecore::replication {
namespace {

class StopHazardTest : public TopologyFixture {
 protected:
  std::vector<std::string> list_stop_hazards(size_t index) {
    const auto assess_health = [&] { return server::assess_health(*nodes_[index]); };
    return simulation_.run_task(*machines_[index], assess_health).stop_hazards;
  }
  std::optional<std::string> find_unreadiness_reason(size_t index, server::Readiness readiness) {
    return simulation_.run_task(*machines_[index], [&] {
      return server::find_unreadiness_reason(*nodes_[index], readiness);
    });
  }

  // Returns when the node serves. Its disk is so slow that it still loads its cache.
  void restart_with_slow_cache_load(size_t index) {
    write_all_keys(1);
    compact_node(index);
    for (int key = 0; key < kKeyCount; ++key) {
      ASSERT_OK(read_partition(index, key, ConsistencyLevel::one));
    }
    run_on_node(index, 0, [](server::CoreServices& node) { return node.store->save_cache_keys(); });
    DiskOptions& disk = machines_[index]->get_disk().get_options();
    disk.device = std::make_shared<SimulatedDevice>(SimulatedDevice{1e6, 50'000});
    restart_process(index);
    ASSERT_TRUE(simulation_.run_until([&] { return has_recovered(index); }, 1min));
  }
};

TEST_F(StopHazardTest, DeadJoiningNodeCountsAsAMissingReplica) {
  start_cluster({1, 1, 1});
  simulation_.run_for(10s);
  EXPECT_THAT(list_stop_hazards(0), testing::IsEmpty());
  const size_t new_node = add_node();
  ASSERT_TRUE(simulation_.run_until([&] { return get_topology().is_moving_data(); }, 1min));
  machines_[new_node]->cut_power();
  simulation_.run_for(5s);
  EXPECT_THAT(list_stop_hazards(0), testing::Contains("QUORUM requests in keyspace ks"));
}

TEST_F(StopHazardTest, JoiningNodeRestartsOnlyOnceItServes) {
  start_cluster({1, 1, 1});
  simulation_.run_for(10s);
  const size_t new_node = add_node();
  ASSERT_TRUE(simulation_.run_until([&] { return get_topology().is_moving_data(); }, 1min));
  const server::AutomationStatus& status = nodes_[new_node]->get_automation_status();
  ASSERT_TRUE(simulation_.run_until([&] { return status.has_begun_join; }, 1min));
  ASSERT_TRUE(get_topology().is_moving_data());
  Event request;
  request.set();
  SimulatedMachine& machine = *machines_[new_node];
  machine.spawn_task([&] { return server::serve_restart_request(*nodes_[new_node], request); });
  ASSERT_TRUE(simulation_.run_until([&] { return !machine.is_running(); }, 5min));
  EXPECT_EQ(machine.get_exit_status(), server::kRestartExitStatus);
  EXPECT_FALSE(get_topology().is_moving_data());
}

TEST_F(StopHazardTest, ReplicaThatIsBehindCountsAsMissing) {
  configuration_.max_replay_rate = {512_KiB};
  start_cluster({1, 1, 1});
  simulation_.isolate_machine(*machines_[1]);
  simulation_.run_for(30s);
  // A backlog of more than 2048 records counts as large.
  for (int version = 1; version <= 8; ++version) write_all_keys(version);
  simulation_.heal_network();
  const NodeId id = get_node_id(1);
  const auto is_up = [&](size_t index) { return first_cores_[index]->cluster->is_node_up(id); };
  ASSERT_TRUE(simulation_.run_until([&] { return is_up(0) && is_up(2); }, 1min));
  for (int step = 0; read_metric(1, "widecore_catch_up_is_behind") == 0; ++step) {
    ASSERT_LT(step, 3000);
    simulation_.run_for(10ms);
  }
  EXPECT_THAT(list_stop_hazards(0), testing::Contains("QUORUM requests in keyspace ks"));
  const auto assess_health = [&] { return server::assess_health(*nodes_[0]); };
  EXPECT_THAT(simulation_.run_task(*machines_[0], assess_health).problems,
              testing::ElementsAre(testing::StartsWith("10.0.0.2 is behind")));
  simulation_.run_for(3min);
  EXPECT_THAT(list_stop_hazards(0), testing::IsEmpty());
}

TEST_F(StopHazardTest, RollingRestartWaitsUntilTheCacheIsLoaded) {
  using server::Readiness;
  start_cluster({1, 1, 1});
  ASSERT_NO_FATAL_FAILURE(restart_with_slow_cache_load(1));
  EXPECT_THAT(
      list_stop_hazards(0),
      testing::ElementsAre("the latency budget of reads, while 10.0.0.2 is loading its cache"));
  EXPECT_THAT(list_stop_hazards(1), testing::IsEmpty());
  EXPECT_EQ(find_unreadiness_reason(1, Readiness::serves_all_ranges), "is loading its cache");
  EXPECT_EQ(find_unreadiness_reason(1, Readiness::serves_clients), std::nullopt);
  machines_[1]->get_disk().get_options().device->bytes_per_second = 1e9;
  ASSERT_TRUE(simulation_.run_until([&] { return first_cores_[1]->store->is_cache_warm(); }, 1min));
  EXPECT_THAT(list_stop_hazards(0), testing::IsEmpty());
  EXPECT_EQ(find_unreadiness_reason(1, Readiness::serves_all_ranges), std::nullopt);
}

TEST_F(StopHazardTest, CacheOfAVoterWithoutACommonRangeIsNoHazard) {
  locations_ = {{"a", "r"}, {"b", "r"}, {"b", "r"}};
  replication_ = {.strategy = ReplicationStrategy::network_topology,
                  .datacenter_factors = {{"b", 2}}};
  start_cluster({1, 1, 1});
  ASSERT_NO_FATAL_FAILURE(restart_with_slow_cache_load(1));
  EXPECT_THAT(list_stop_hazards(0), testing::IsEmpty());
  EXPECT_THAT(list_stop_hazards(2), testing::Contains(testing::EndsWith("is loading its cache")));
}

TEST_F(StopHazardTest, NodeThatCopiesGainedRangesIsReady) {
  start_cluster({1, 1, 1, 1});
  write_all_keys(1);
  const cluster::TopologyChange change = cluster::DecommissionNode{get_node_id(3)};
  ASSERT_OK(run_on_node(
      3, 0, [&](server::CoreServices& node) { return node.cluster->change_topology(change); }));
  ASSERT_TRUE(simulation_.run_until([&] { return !has_recovered(0); }, 1min));
  machines_[3]->cut_power();
  EXPECT_EQ(find_unreadiness_reason(0, server::Readiness::serves_all_ranges), std::nullopt);
  EXPECT_FALSE(has_recovered(0));
}

TEST_F(StopHazardTest, EachDatacenterKeepsItsQuorum) {
  locations_ = {{"a", "r"}, {"a", "r"}, {"a", "r"}, {"b", "r"}, {"b", "r"}, {"b", "r"}};
  replication_ = {.strategy = ReplicationStrategy::network_topology,
                  .datacenter_factors = {{"a", 3}, {"b", 3}}};
  start_cluster({1, 1, 1, 1, 1, 1});
  simulation_.run_for(10s);
  stop_node(1);
  EXPECT_THAT(list_stop_hazards(0), testing::ElementsAre("LOCAL_QUORUM requests in keyspace ks"));
  EXPECT_THAT(list_stop_hazards(3), testing::IsEmpty());
}

TEST_F(StopHazardTest, DatacenterWithTwoReplicasKeepsItsQuorum) {
  locations_ = {{"a", "r"}, {"a", "r"}, {"b", "r"}};
  replication_ = {.strategy = ReplicationStrategy::network_topology,
                  .datacenter_factors = {{"a", 2}, {"b", 1}}};
  start_cluster({1, 1, 1});
  simulation_.run_for(10s);
  const auto check_stop = [&](size_t index, const server::AdminArguments& arguments) {
    server::AdminCall call{*nodes_[index], arguments};
    return simulation_.run_task(
        *machines_[index], [&] { return server::make_check_safe_to_stop_command().execute(call); });
  };
  const server::AdminArguments allows_outage = {{"allow_local_quorum_outage", "true"}};
  EXPECT_THAT(list_stop_hazards(0), testing::ElementsAre("LOCAL_QUORUM requests in keyspace ks"));
  EXPECT_THAT(list_stop_hazards(2), testing::ElementsAre("LOCAL_ONE requests in keyspace ks",
                                                         "LOCAL_QUORUM requests in keyspace ks"));
  for (const size_t index : {0, 2}) {
    EXPECT_FALSE(check_stop(index, {}));
    EXPECT_OK(check_stop(index, allows_outage));
  }
  stop_node(1);
  EXPECT_FALSE(check_stop(0, allows_outage));
}

TEST_F(StopHazardTest, LastOfTwoLocalReplicasIsNeededForLocalOne) {
  locations_ = {{"a", "r"}, {"a", "r"}, {"b", "r"}, {"b", "r"}, {"b", "r"}};
  replication_ = {.strategy = ReplicationStrategy::network_topology,
                  .datacenter_factors = {{"a", 2}, {"b", 3}}};
  start_cluster({1, 1, 1, 1, 1});
  simulation_.run_for(10s);
  stop_node(1);
  const server::AdminArguments arguments = {{"allow_local_quorum_outage", "true"}};
  server::AdminCall call{*nodes_[0], arguments};
  const Result<server::Json> result = simulation_.run_task(
      *machines_[0], [&] { return server::make_check_safe_to_stop_command().execute(call); });
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("LOCAL_ONE requests in keyspace ks"));
}

}  // namespace
}  // namespace widecore::replication
