#include <gmock/gmock.h>

#include "cluster/messages.h"
#include "cluster/metadata_log/node_storage.h"
#include "cluster/tokens/replica_groups.h"
#include "cluster/transport.h"
#include "model/features.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

using testing::HasSubstr;

Uuid get_cluster_id(const TestNode& node) { return node.get_metadata().get_topology().cluster_id; }

void expect_refusal(MetadataCluster& cluster, TestNode& node, ErrorCode code, const char* reason) {
  MetadataCluster::start_node(node);
  const Result<> result = cluster.wait_for_start(node);
  ASSERT_EQ(get_error_code(result), code);
  EXPECT_THAT(result.error().message, HasSubstr(reason));
}

void wipe_node(TestNode& node) {
  node.machine->cut_power();
  node.machine->get_disk().wipe_contents();
}

TEST(FormationTest, SingleNodeFoundsClusterWithoutSeeds) {
  MetadataCluster cluster(1, 1);
  cluster.nodes[0].options.seeds.clear();
  ASSERT_TRUE(cluster.start_all_nodes());
  EXPECT_EQ(cluster.nodes[0].get_metadata().get_ring().get_node_tokens().size(), 30);
  EXPECT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("first")));
}

TEST(FormationTest, ThreeNodesAreVotersWhenTheyHaveStarted) {
  MetadataCluster cluster(1, 3);
  cluster.nodes[0].options.founding_delay = 0s;
  for (TestNode& node : cluster.nodes) MetadataCluster::start_node(node);
  for (TestNode& node : cluster.nodes) ASSERT_OK(cluster.wait_for_start(node));
  EXPECT_LT(cluster.simulation.get_elapsed_time(), 1s);
  cluster.nodes[0].machine->cut_power();
  EXPECT_OK(cluster.change_schema(cluster.nodes[1], make_keyspace("first")));
}

TEST(FormationTest, FormsOneClusterInAnyOrderDespitePowerLoss) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    MetadataCluster cluster(seed, 2 + seed % 6, 1);
    Random& random = cluster.simulation.get_random();
    for (int step = 0; step < 30; ++step) {
      MetadataCluster::start_node(cluster.nodes[random.draw_below(cluster.nodes.size())]);
      cluster.simulation.run_for(1ms * random.draw_below(random.draw_bool(0.5) ? 10 : 100));
    }
    ASSERT_TRUE(cluster.start_all_nodes());
    for (const TestNode& node : cluster.nodes) {
      EXPECT_EQ(get_cluster_id(node), get_cluster_id(cluster.nodes[0]));
      EXPECT_EQ(node.get_metadata().get_nodes().size(), cluster.nodes.size());
    }
  }
}

TEST(FormationTest, WaitsForEverySeedBeforeFounding) {
  MetadataCluster cluster(1, 3);
  MetadataCluster::start_node(cluster.nodes[0]);
  MetadataCluster::start_node(cluster.nodes[1]);
  cluster.simulation.run_for(30s);
  EXPECT_FALSE(cluster.nodes[0].start_result);
  EXPECT_TRUE(cluster.start_all_nodes());
}

TEST(FormationTest, FirstSeedWithEmptyDiskRejoinsAndNeverFounds) {
  MetadataCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& founder = cluster.nodes[0];
  const NodeInfo original = founder.get_metadata().get_local_node();
  const Uuid cluster_id = get_cluster_id(founder);
  for (TestNode& node : cluster.nodes) node.machine->cut_power();
  founder.machine->get_disk().wipe_contents();
  MetadataCluster::start_node(founder);
  cluster.simulation.run_for(30s);
  EXPECT_FALSE(founder.start_result);

  for (TestNode& node : cluster.nodes) node.options.assume_no_disk_rollback = true;
  ASSERT_TRUE(cluster.start_all_nodes());
  const NodeInfo& returned = founder.get_metadata().get_local_node();
  EXPECT_EQ(get_cluster_id(founder), cluster_id);
  EXPECT_EQ(returned.host_id, original.host_id);
  EXPECT_EQ(returned.tokens, original.tokens);
  EXPECT_NE(returned.incarnation, original.incarnation);
  EXPECT_EQ(cluster.get_consensus_status(founder).voters.size(), 3);
}

TEST(FormationTest, NewNodeNeedsATransitionOnceTablesExist) {
  MetadataCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("features")));
  cluster.add_node(3);
  ASSERT_TRUE(cluster.start_all_nodes());
  ASSERT_OK(cluster.change_schema(cluster.nodes[3], make_table("features", "users")));
  EXPECT_FALSE(cluster.nodes[0].get_metadata().get_topology().transition);
  const TestNode& joiner = cluster.add_node();
  ASSERT_TRUE(cluster.start_all_nodes());
  EXPECT_EQ(joiner.get_metadata().get_local_node().state, MemberState::joining);
  const std::vector<double> ownership =
      joiner.get_metadata().find_replica_map("features")->compute_ownership();
  EXPECT_EQ(ownership[joiner.get_id()], 0);
}

TEST(FormationTest, FormsCompleteGroupsThoughTheRacksStartOneAfterAnother) {
  MetadataCluster cluster(1, 3, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  while (cluster.nodes.size() < 9) {
    const size_t rack_number = cluster.nodes.size() / 3 + 1;
    cluster.add_node(1).options.rack = fmt::format("rack{}", rack_number);
    ASSERT_TRUE(cluster.start_all_nodes());
  }
  const ReplicationSettings settings{
      ReplicationStrategy::network_topology, 0, {{"datacenter1", 3}}};
  ASSERT_OK(cluster.change_schema(cluster.nodes[0], CreateKeyspace{"features", settings}));
  for (const TestNode& node : cluster.nodes) {
    const auto replica_map = node.get_metadata().find_replica_map("features");
    EXPECT_EQ(list_peers(*replica_map, node.get_id()).size(), 4);
    EXPECT_NEAR(replica_map->compute_ownership()[node.get_id()], 1.0 / 3, 0.001);
  }
}

TEST(FormationTest, JoinThatRacesWithTheFirstTableMovesNoTokenAfterIt) {
  std::set<bool> orders;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    MetadataCluster cluster(seed, 3, 1);
    ASSERT_TRUE(cluster.start_all_nodes());
    TestNode& founder = cluster.nodes[0];
    ASSERT_OK(cluster.change_schema(founder, make_keyspace("features")));
    for (TestNode& node : cluster.nodes) {
      DiskOptions& disk = node.machine->get_disk().get_options();
      disk.min_latency = disk.max_latency = 1ms;
    }
    const std::vector<Token> old_tokens = founder.get_metadata().get_local_node().tokens;
    MetadataCluster::start_node(cluster.add_node(1));
    cluster.simulation.run_for(200us * seed);
    founder.machine->spawn_task([&]() -> Task<> {
      EXPECT_OK(co_await founder.services[0]->change_schema(make_table("features", "users")));
    });
    ASSERT_TRUE(cluster.start_all_nodes());
    const bool is_table_first = founder.get_metadata().get_topology().transition.has_value();
    EXPECT_EQ(founder.get_metadata().get_local_node().tokens == old_tokens, is_table_first);
    orders.insert(is_table_first);
  }
  EXPECT_EQ(orders.size(), 2);
}

TEST(FormationTest, RefusesAnotherClusterName) {
  MetadataCluster cluster(1, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& foreign_node = cluster.add_node();
  foreign_node.options.cluster_name = "other";
  expect_refusal(cluster, foreign_node, ErrorCode::invalid_configuration, "seed 10.0.0.1:7000");
  cluster.nodes[0].options.cluster_name = "renamed";
  expect_refusal(cluster, cluster.nodes[0], ErrorCode::invalid_configuration, "named 'test'");
}

TEST(FormationTest, IgnoresAnotherClusterAtAMembersAddress) {
  MetadataCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& foreign_node = cluster.nodes[2];
  const NodeId old_id = foreign_node.get_id();
  wipe_node(foreign_node);
  foreign_node.options.seeds.clear();
  cluster.simulation.isolate_machine(*foreign_node.machine);  // Otherwise it rejoins.
  MetadataCluster::start_node(foreign_node);
  ASSERT_OK(cluster.wait_for_start(foreign_node));
  cluster.simulation.heal_network();
  cluster.simulation.run_for(10s);
  ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("features")));
  EXPECT_FALSE(cluster.nodes[0].services[0]->is_node_up(old_id));
  EXPECT_TRUE(foreign_node.get_metadata().get_schema().keyspaces.empty());

  expect_refusal(cluster, cluster.add_node(), ErrorCode::invalid_configuration,
                 "belongs to cluster");
}

TEST(FormationTest, RefusesChangedOrInvalidSettings) {
  MetadataCluster cluster(1, 1);
  TestNode& node = cluster.nodes[0];
  node.options.ignore_msb = 0;
  expect_refusal(cluster, node, ErrorCode::invalid_configuration, "ignore_msb=0");
  node.options.ignore_msb = 12;
  MetadataCluster::start_node(node);
  ASSERT_OK(cluster.wait_for_start(node));
  node.options.rack = "rack2";
  expect_refusal(cluster, node, ErrorCode::invalid_configuration, "rack=rack2");
}

uint64_t get_incarnation(const TestNode& node) {
  return node.get_metadata().get_local_node().incarnation;
}

// The log still accepts a change when `node` is needed for the quorum.
void expect_node_votes(MetadataCluster& cluster, TestNode& node) {
  cluster.simulation.run_for(5s);
  cluster.nodes[&node == &cluster.nodes[2] ? 1 : 2].machine->cut_power();
  EXPECT_OK(cluster.change_schema(node, make_keyspace("last")));
}

TEST(FormationTest, RebuildsADamagedFile) {
  for (const std::string_view file_name : {"identity", "raft", "metadata"}) {
    for (const size_t index : {0, 1}) {
      SCOPED_TRACE(file_name);
      MetadataCluster cluster(1, 3);
      ASSERT_TRUE(cluster.start_all_nodes());
      TestNode& node = cluster.nodes[index];
      ASSERT_OK(cluster.change_schema(node, make_keyspace("features")));
      ASSERT_OK(cluster.change_schema(node, make_table("features", "users")));
      const uint64_t incarnation = get_incarnation(node);
      node.machine->cut_power();
      node.machine->get_disk().corrupt_byte(
          fmt::format("{}/{}", MetadataCluster::kDirectory, file_name), 14);
      ASSERT_TRUE(cluster.start_all_nodes());
      expect_node_votes(cluster, node);
      EXPECT_EQ(get_incarnation(node) != incarnation, file_name == "raft");
    }
  }
}

TEST(FormationTest, VoterWithAnOldDiskDoesNotVoteUnderItsOldId) {
  MetadataCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& node = cluster.nodes[1];
  const uint64_t incarnation = get_incarnation(node);
  const auto old_disk = node.machine->get_disk().take_snapshot();
  cluster.nodes[2].machine->cut_power();
  ASSERT_OK(cluster.change_schema(node, make_keyspace("features")));
  cluster.nodes[0].machine->cut_power();
  for (int restoration = 0; restoration < 2; ++restoration) {
    node.machine->cut_power();
    node.machine->get_disk().restore_snapshot(old_disk);
    if (!cluster.nodes[0].machine->is_running()) MetadataCluster::start_node(cluster.nodes[0]);
    cluster.simulation.run_for(100ms);
    ASSERT_TRUE(cluster.start_all_nodes());
    cluster.simulation.run_for(10s);
    EXPECT_NE(get_incarnation(node), incarnation);
  }
  expect_node_votes(cluster, node);
  EXPECT_NE(node.get_metadata().get_schema().find_keyspace("features"), nullptr);
}

// Only the leader, node 0, has received the later messages of node 1.
TEST(FormationTest, VoterWithAnOldDiskTakesANewIdWhenItsWitnessReturns) {
  MetadataCluster cluster(1, 3);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& node = cluster.nodes[1];
  cluster.simulation.run_for(5s);
  const uint64_t incarnation = get_incarnation(node);
  const auto old_disk = node.machine->get_disk().take_snapshot();
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(cluster.change_schema(node, make_keyspace(fmt::format("keyspace{}", index))));
  }
  cluster.nodes[0].machine->cut_power();
  node.machine->cut_power();
  node.machine->get_disk().restore_snapshot(old_disk);
  MetadataCluster::start_node(node);
  ASSERT_OK(cluster.wait_for_start(node));
  cluster.simulation.run_for(10s);
  ASSERT_EQ(get_incarnation(node), incarnation);
  ASSERT_TRUE(cluster.start_all_nodes());
  cluster.simulation.run_for(10s);
  EXPECT_NE(get_incarnation(node), incarnation);
  expect_node_votes(cluster, node);
}

// Sends node 0 the JoinRequest of the previous release.
Result<MetadataState> request_join_as_old_version(MetadataCluster& cluster,
                                                  bool needs_relay = false) {
  const TestNode& old_node = cluster.add_node(1);
  old_node.machine->start_process([]() -> Task<> { co_return; });
  TestNode& member = cluster.nodes[0];
  const auto send_join_request = [&]() -> Task<Result<MetadataState>> {
    auto* rpc = new rpc::RpcService({.cluster_name = "test", .address = old_node.get_address()});
    Transport transport(*rpc);
    transport.set_cluster_id(member.get_metadata().get_topology().cluster_id);
    JoinRequest request;
    request.node.address = old_node.get_address();
    request.node.core_count = 1;
    request.node.incarnation = 1;
    request.feature_level = kLatestFeatureLevel - 1;
    request.needs_relay = needs_relay;
    co_return co_await transport.call({member.get_address()}, request, 10s);
  };
  return cluster.simulation.run_task(*old_node.machine, send_join_request);
}

Task<> lower_stored_feature_level() {
  NodeStorage storage(MetadataCluster::kDirectory);
  MetadataState state = (co_await storage.load_state())->metadata.value();
  auto schema = std::make_shared<Schema>(*state.schema);
  schema->feature_level = kLatestFeatureLevel - 1;
  state.schema = schema;
  CO_ASSERT_OK(co_await storage.save_metadata(state));
}

TEST(FormationTest, JoinOfAnOldVersionAndNewFeatureLevelExcludeEachOther) {
  int admission_count = 0;
  int upgrade_count = 0;
  for (Duration join_delay{}; join_delay < 1500ms; join_delay += 10ms) {
    MetadataCluster cluster(1, 4, 1);
    ASSERT_TRUE(cluster.start_all_nodes());
    // Without a table, an admission is never appended behind an unapplied entry.
    ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("features")));
    ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_table("features", "users")));
    cluster.simulation.run_for(5s);
    for (const TestNode& node : cluster.nodes) {
      node.machine->cut_power();
      node.machine->start_process(lower_stored_feature_level);
    }
    cluster.simulation.run_for(1s);
    // Node 3 runs long enough to witness the Raft state of the others, but not to confirm an
    // upgrade.
    for (TestNode& node : cluster.nodes) MetadataCluster::start_node(node);
    cluster.simulation.run_for(500ms);
    cluster.nodes[3].machine->cut_power();
    for (const TestNode& node : cluster.nodes) {
      for (const TestNode& peer : cluster.nodes) {
        if (&peer != &node) cluster.simulation.set_link_delay(*node.machine, *peer.machine, 20ms);
      }
    }
    cluster.simulation.run_for(10s);
    MetadataCluster::start_node(cluster.nodes[3]);
    cluster.simulation.run_for(join_delay);
    const Result<MetadataState> response =
        request_join_as_old_version(cluster, /*needs_relay=*/true);
    cluster.simulation.run_for(5s);
    const bool is_admitted =
        response.has_value() || cluster.nodes[0].get_metadata().get_topology().nodes.size() == 5;
    const bool is_upgraded =
        cluster.nodes[0].get_metadata().get_schema().feature_level == kLatestFeatureLevel;
    EXPECT_NE(is_admitted, is_upgraded) << "join_delay=" << join_delay / 1ms << " ms";
    if (is_admitted) ++admission_count;
    if (is_upgraded) ++upgrade_count;
  }
  EXPECT_GT(admission_count, 0);
  EXPECT_GT(upgrade_count, 0);
}

TEST(FormationTest, UpgradedClusterAdmitsNoOldVersion) {
  MetadataCluster cluster(1, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  const Result<MetadataState> state = request_join_as_old_version(cluster);
  ASSERT_EQ(get_error_code(state), ErrorCode::invalid_configuration);
  EXPECT_THAT(state.error().message, testing::HasSubstr("it runs an older version"));
}

TEST(FormationTest, UpgradedClusterRejectsConnectionsOfAnOldVersion) {
  MetadataCluster cluster(1, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  const TestNode& old_node = cluster.add_node(1);
  old_node.machine->start_process([]() -> Task<> { co_return; });
  const std::string reply =
      cluster.simulation.run_task(*old_node.machine, [&]() -> Task<std::string> {
        Socket socket((co_await connect_to(cluster.nodes[0].get_address())).value());
        rpc::append_preamble(socket.get_output(), {.max_version = rpc::kMinProtocolVersion,
                                                   .cluster_name_hash = compute_hash("test"),
                                                   .source = {old_node.get_address()}});
        co_await socket.wait_for_input(1, get_monotonic_time() + 1s);
        co_return std::string(socket.get_input());
      });
  EXPECT_THAT(reply, testing::HasSubstr("upgrade widecore on this node"));
}

TEST(FormationTest, FeatureLevelRisesOnlyWithTheConfirmedTopology) {
  MetadataState state{
      .topology = std::make_shared<const Topology>(Topology{.epoch = MetadataEpoch(7)}),
      .schema = std::make_shared<const Schema>()};
  const auto confirm_level = [&](MetadataEpoch topology_epoch, uint16_t level) {
    const AdmissionCommand command{.confirmed_feature_level = std::pair(topology_epoch, level)};
    EXPECT_OK(
        state.apply_entry({.index = state.get_next_index(), .command = encode_command(command)}));
    return state.schema->feature_level;
  };
  EXPECT_EQ(confirm_level(MetadataEpoch(6), 1), 0);
  EXPECT_EQ(confirm_level(MetadataEpoch(7), 1), 1);
  EXPECT_EQ(confirm_level(MetadataEpoch(7), 0), 1);
}

TEST(FormationTest, MovesVotesToRacksThatJoinLater) {
  MetadataCluster cluster(1, 5, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  cluster.simulation.run_for(2s);
  for (const char* rack : {"rack2", "rack2", "rack3"}) cluster.add_node(1).options.rack = rack;
  ASSERT_TRUE(cluster.start_all_nodes());
  cluster.simulation.run_for(10s);
  const MetadataEpoch epoch = cluster.nodes[0].get_metadata().get_epoch();
  cluster.simulation.run_for(10s);
  EXPECT_EQ(cluster.nodes[0].get_metadata().get_epoch(), epoch);
  for (size_t index = 0; index < 5; ++index) cluster.nodes[index].machine->cut_power();
  cluster.simulation.run_for(5s);
  EXPECT_OK(cluster.change_schema(cluster.nodes[5], make_keyspace("features")));
}

TEST(FormationTest, KeepsFiveVotersAndReplacesAFailedOne) {
  MetadataCluster cluster(1, 8, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  cluster.simulation.run_for(2s);
  for (int round = 0; round < 3; ++round) {
    TestNode& observer = *std::ranges::find_if(cluster.nodes, &TestNode::is_serving);
    const ConsensusStatus status = cluster.get_consensus_status(observer);
    ASSERT_EQ(status.voters.size(), 5);
    cluster.get_node_by_id(status.voters[0]).machine->cut_power();
    cluster.simulation.run_for(40s);
  }
  TestNode& survivor = *std::ranges::find_if(cluster.nodes, &TestNode::is_serving);
  EXPECT_OK(cluster.change_schema(survivor, make_keyspace("features")));
  for (const NodeId voter : cluster.get_consensus_status(survivor).voters) {
    EXPECT_TRUE(cluster.get_node_by_id(voter).is_serving());
  }
}

}  // namespace
}  // namespace widecore::cluster
