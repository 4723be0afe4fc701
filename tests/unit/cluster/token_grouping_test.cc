// The placement of the tokens of replica groups, before, during and after transitions.

#include <gmock/gmock.h>

#include "cluster/membership/topology_change.h"
#include "cluster/tokens/replica_groups.h"
#include "cluster/tokens/token_allocator.h"
#include "model/features.h"
#include "model/group_tokens.h"

namespace widecore::cluster {
namespace {

using ReplicasByToken = std::map<Token, std::vector<NodeId>>;

ReplicationSettings make_settings(uint32_t east_factor, uint32_t west_factor = 0) {
  return {ReplicationStrategy::network_topology, 0, {{"east", east_factor}, {"west", west_factor}}};
}

// Appends nodes that are in three racks.
void add_nodes(Topology& topology, size_t count, const std::string& datacenter = "east") {
  std::vector<RingNode> nodes = topology.list_ring_nodes();
  for (size_t index = 0; index < count; ++index) {
    nodes.push_back({datacenter, std::to_string(nodes.size() % 3)});
  }
  allocate_tokens(nodes, {.grouping_count = 2, .ungrouped_token_count = 12});
  for (size_t id = topology.nodes.size(); id < nodes.size(); ++id) {
    topology.nodes.push_back({.id = static_cast<NodeId>(id),
                              .datacenter = datacenter,
                              .rack = nodes[id].rack,
                              .tokens = nodes[id].tokens});
  }
}

// The tokens of every group, also the vacant ones, and their neighbors.
std::set<Token> list_boundary_tokens(const Topology& topology) {
  std::set<Token> tokens = {kMinToken, kMaxToken};
  for (const NodeInfo& node : topology.nodes) {
    for (const Token token : node.tokens) {
      for (Token offset = -3; offset <= 3; ++offset) tokens.insert(token + offset);
    }
  }
  return tokens;
}

ReplicasByToken list_replicas(const ReplicaMap& map, const std::set<Token>& tokens) {
  ReplicasByToken replicas;
  for (const Token token : tokens) {
    std::ranges::copy(map.get_replicas(token), std::back_inserter(replicas[token]));
  }
  return replicas;
}

std::shared_ptr<const ReplicaMap> place_replicas(const Topology& topology,
                                                 const ReplicationSettings& settings) {
  return topology.place_replicas(topology.make_ring(), {.replication = settings});
}

std::vector<ReplicationSettings> list_example_settings() {
  return {make_settings(1), make_settings(2),    make_settings(3),
          make_settings(5), make_settings(3, 2), {ReplicationStrategy::simple, 3}};
}

size_t count_replica_pairs(size_t node_count, TokenGrouping grouping) {
  Topology topology{.token_grouping = grouping};
  add_nodes(topology, node_count);
  const auto map = place_replicas(topology, make_settings(3));
  size_t peer_count = 0;
  for (const NodeInfo& node : topology.nodes) peer_count += list_peers(*map, node.id).size();
  return peer_count / 2;
}

// Both datacenters have groups with vacancies.
class TokenGroupingTest : public testing::Test {
 protected:
  void form_cluster(TokenGrouping grouping, uint16_t feature_level = kLatestFeatureLevel) {
    Topology topology{.replica_groupings = 2, .token_grouping = grouping};
    add_nodes(topology, 9);
    add_nodes(topology, 1);
    add_nodes(topology, 4, "west");
    Schema schema{.feature_level = feature_level};
    schema = apply_schema_change(schema, CreateKeyspace{"ks", make_settings(3)}).value();
    const CreateTable table{{"ks", "rows"}, {{"key", CqlType(TypeKind::blob)}}, {"key"}};
    version_ = {std::make_shared<Schema>(apply_schema_change(schema, table).value()),
                std::make_shared<Topology>(std::move(topology))};
  }
  const Topology& get_topology() const { return *version_.topology; }
  bool apply_change(const TopologyChange& change) {
    const Result<MetadataVersion> next = apply_topology_change(version_, change, ++epoch_);
    if (next) version_ = *next;
    return next.has_value();
  }
  bool start_regrouping() { return apply_change(GroupTokens{get_topology().epoch}); }
  void admit_node(std::vector<NodeId> replaced_nodes = {}) {
    Topology topology = get_topology();
    add_nodes(topology, 1);
    NodeInfo node =
        replaced_nodes.empty() ? topology.nodes.back() : topology.nodes[replaced_nodes[0]];
    node.id = topology.nodes.back().id;
    version_ = apply_admission(version_, {node}, replaced_nodes, ++epoch_).value();
  }
  void finish_transition() {
    while (get_topology().transition) {
      ASSERT_TRUE(apply_change(AdvanceTransition{get_topology().transition->stage_epoch}));
    }
  }
  // Otherwise a token would get other replicas without a copy.
  void expect_transition_between_stable_placements(const std::function<void()>& start_transition) {
    const Topology before = get_topology();
    start_transition();
    const Topology moving = get_topology();
    ASSERT_TRUE(moving.is_moving_data());
    finish_transition();
    const std::set<Token> tokens = list_boundary_tokens(moving);
    for (const ReplicationSettings& settings : list_example_settings()) {
      const auto map = place_replicas(moving, settings);
      EXPECT_EQ(list_replicas(*map, tokens),
                list_replicas(*place_replicas(before, settings), tokens));
      EXPECT_EQ(list_replicas(*map->get_next_placement(), tokens),
                list_replicas(*place_replicas(get_topology(), settings), tokens));
    }
  }

  MetadataVersion version_;
  MetadataEpoch epoch_;
};

TEST_F(TokenGroupingTest, DiffersFromDriversOnlyInTheLaterTokensOfAGroup) {
  form_cluster(TokenGrouping::grouped);
  const auto driver_ring = std::make_shared<const TokenRing>(get_topology().list_ring_nodes());
  for (const ReplicationSettings& settings : list_example_settings()) {
    const ReplicaMap driver_map(driver_ring, settings);
    const auto map = place_replicas(get_topology(), settings);
    for (const Token token : list_boundary_tokens(get_topology())) {
      const Token first_token = decode_group_token(token) ? token & ~Token{3} : token;
      ASSERT_THAT(map->get_replicas(token),
                  testing::ElementsAreArray(driver_map.get_replicas(first_token)));
    }
  }
}

TEST_F(TokenGroupingTest, OnlyMembersOfOneCompleteGroupShareARange) {
  EXPECT_EQ(count_replica_pairs(9, TokenGrouping::ungrouped), 27);
  EXPECT_EQ(count_replica_pairs(9, TokenGrouping::grouped), 18);
  EXPECT_GT(count_replica_pairs(42, TokenGrouping::ungrouped), 500);
  EXPECT_EQ(count_replica_pairs(42, TokenGrouping::grouped), 84);
}

TEST_F(TokenGroupingTest, EveryTransitionLeadsFromOneStablePlacementToTheNext) {
  const std::function<void()> operations[] = {
      [this] { admit_node(); }, [this] { admit_node({2}); },
      [this] { EXPECT_TRUE(apply_change(RemoveNodes{{9}})); },
      [this] { EXPECT_TRUE(apply_change(ExtendTransition{DecommissionNode{4}})); }};
  for (const auto& start_operation : operations) {
    for (const TokenGrouping grouping : {TokenGrouping::ungrouped, TokenGrouping::grouped}) {
      form_cluster(grouping);
      expect_transition_between_stable_placements(start_operation);
      EXPECT_EQ(get_topology().token_grouping, grouping);
    }
    form_cluster(TokenGrouping::ungrouped);
    expect_transition_between_stable_placements([&] {
      EXPECT_TRUE(start_regrouping());
      start_operation();
    });
    EXPECT_EQ(get_topology().token_grouping, TokenGrouping::grouped);
  }
}

TEST_F(TokenGroupingTest, RemovalMovesOnlyTheRangesOfTheRemovedNode) {
  form_cluster(TokenGrouping::grouped);
  ASSERT_TRUE(apply_change(RemoveNodes{{4}}));
  for (const ReplicationSettings& settings : list_example_settings()) {
    const auto map = place_replicas(get_topology(), settings);
    for (size_t index = 0; index < map->get_ring().get_tokens().size(); ++index) {
      ASSERT_EQ(map->is_range_moving(index),
                std::ranges::count(map->get_range_replicas(index), 4) != 0);
    }
  }
}

TEST_F(TokenGroupingTest, CancellationRestoresTheOldPlacement) {
  form_cluster(TokenGrouping::ungrouped);
  ASSERT_TRUE(start_regrouping());
  ASSERT_TRUE(apply_change(CancelTransition{get_topology().transition->start_epoch}));
  EXPECT_EQ(get_topology().token_grouping, TokenGrouping::ungrouped);
  EXPECT_FALSE(start_regrouping());
  finish_transition();
  EXPECT_TRUE(start_regrouping());
}

TEST_F(TokenGroupingTest, RegroupingNeedsTheFeatureAndTheCurrentUngroupedTopology) {
  form_cluster(TokenGrouping::ungrouped, std::to_underlying(Feature::grouped_tokens) - 1);
  EXPECT_FALSE(start_regrouping());
  form_cluster(TokenGrouping::grouped);
  EXPECT_FALSE(start_regrouping());
  form_cluster(TokenGrouping::ungrouped);
  EXPECT_FALSE(apply_change(GroupTokens{get_topology().epoch + 1}));
}

}  // namespace
}  // namespace widecore::cluster
