#include "model/placement.h"

#include <gmock/gmock.h>

#include <set>

#include "base/random.h"

namespace widecore {
namespace {

// Node ids 0 to 5 are A to F.
std::shared_ptr<const TokenRing> make_example_ring() {
  return std::make_shared<const TokenRing>(std::vector<RingNode>{{"east", "r1", {-300}},
                                                                 {"east", "r1", {-200}},
                                                                 {"east", "r2", {-100}},
                                                                 {"east", "r1", {0}},
                                                                 {"east", "r3", {100}},
                                                                 {"east", "r2", {200}}});
}

std::string name_replicas(const ReplicaMap& map, Token token) {
  std::string names;
  for (const NodeId node : map.get_replicas(token)) names += static_cast<char>('A' + node);
  return names;
}

ReplicationSettings make_network_topology(std::map<std::string, uint32_t, std::less<>> factors) {
  return {ReplicationStrategy::network_topology, 0, std::move(factors)};
}

TEST(PlacementTest, SimpleStrategyTakesTheNextDistinctNodes) {
  const ReplicaMap map(make_example_ring(), {ReplicationStrategy::simple, 3});
  EXPECT_EQ(name_replicas(map, -300), "ABC");
  EXPECT_EQ(name_replicas(map, -299), "BCD");
  EXPECT_EQ(name_replicas(map, 200), "FAB");
  EXPECT_EQ(name_replicas(map, 201), "ABC");
  EXPECT_EQ(name_replicas({make_example_ring(), {ReplicationStrategy::simple, 9}}, 0), "DEFABC");
}

TEST(PlacementTest, NetworkTopologyStrategyPrefersNewRacks) {
  const ReplicaMap map(make_example_ring(), make_network_topology({{"east", 3}}));
  EXPECT_EQ(name_replicas(map, -300), "ACE");
  EXPECT_EQ(name_replicas(map, -200), "BCE");
  EXPECT_EQ(name_replicas(map, 201), "ACE");
  EXPECT_EQ(name_replicas({make_example_ring(), make_network_topology({{"east", 4}})}, -300),
            "ABCE");
}

TEST(PlacementTest, WalksEachDatacenterSeparately) {
  const auto ring = std::make_shared<const TokenRing>(std::vector<RingNode>{
      {"east", "r1", {0, 40}}, {"west", "r1", {10}}, {"east", "r1", {20}}, {"west", "r1", {30}}});
  const ReplicaMap map(ring, make_network_topology({{"east", 1}, {"north", 3}, {"west", 1}}));
  EXPECT_EQ(name_replicas(map, 15), "CD");
  EXPECT_EQ(name_replicas(map, 35), "AB");
  EXPECT_EQ(map.get_settings().get_total_factor(), 5);
}

TEST(PlacementTest, MatchesAWalkOfTheRingFromEveryRange) {
  Random random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<RingNode> nodes(random.draw_between(1, 9));
    const uint32_t max_rack_count = random.draw_between(1, 5);
    std::set<std::string> racks;
    for (RingNode& node : nodes) {
      node = {"east", std::to_string(random.draw_below(max_rack_count))};
      node.tokens.resize(random.draw_between(1, 4));
      std::ranges::generate(node.tokens, std::ref(random));
      racks.insert(node.rack);
    }
    const uint32_t factor = random.draw_between(1, 6);
    const auto ring = std::make_shared<const TokenRing>(nodes);
    const ReplicaMap map(ring, make_network_topology({{"east", factor}}));
    const size_t range_count = ring->get_tokens().size();
    std::vector<size_t> first_node_ranges;
    for (size_t range = 0; range < range_count; ++range) {
      ReplicaSelector selector(factor, nodes.size(), racks.size());
      for (size_t index = range; !selector.is_complete(); ++index) {
        const NodeId owner = ring->get_token_owner(index % range_count);
        selector.offer_node(owner, std::stoi(nodes[owner].rack));
      }
      ASSERT_TRUE(std::ranges::equal(map.get_range_replicas(range), selector.get_replicas()))
          << "round=" << round << " range=" << range;
      if (std::ranges::count(selector.get_replicas(), 0) != 0) first_node_ranges.push_back(range);
    }
    ASSERT_EQ(map.list_node_ranges(0), first_node_ranges) << "round=" << round;
  }
}

TEST(PlacementTest, EmptyRingHasNoReplicas) {
  const ReplicaMap map(std::make_shared<const TokenRing>(std::vector<RingNode>()),
                       {ReplicationStrategy::simple, 3});
  EXPECT_EQ(name_replicas(map, 0), "");
}

TEST(PlacementTest, FindsTheSameRangeAsALinearSearch) {
  Random random(1);
  for (const size_t token_count : {1, 2, 7, 64, 500}) {
    std::vector<Token> tokens = {kMaxToken - static_cast<Token>(token_count % 2)};
    while (tokens.size() < token_count) tokens.push_back(static_cast<Token>(random()));
    const TokenRing ring({{"east", "r1", tokens}});
    std::vector<Token> probes = {kMinToken, kMaxToken};
    for (const Token token : tokens) {
      probes.insert(probes.end(), {token, token - 1, static_cast<Token>(random())});
    }
    std::ranges::sort(tokens);
    for (const Token probe : probes) {
      const size_t index = std::ranges::count_if(tokens, [&](Token end) { return end < probe; });
      ASSERT_EQ(ring.find_range_index(probe), index % token_count);
      ASSERT_EQ(ring.find_range_end(probe), index < token_count ? tokens[index] : kMaxToken);
    }
  }
}

}  // namespace
}  // namespace widecore
