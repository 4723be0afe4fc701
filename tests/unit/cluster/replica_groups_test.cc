#include "cluster/tokens/replica_groups.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <set>

#include "cluster/cluster_options.h"
#include "cluster/tokens/token_allocator.h"

namespace widecore::cluster {
namespace {

using Nodes = std::vector<RingNode>;

void admit_nodes(Nodes& nodes, uint32_t grouping_count = ClusterOptions().replica_groupings) {
  allocate_tokens(nodes, {grouping_count, ClusterOptions().tokens_per_node});
}

// Admits the nodes together, and assigns them to the racks in turn.
void add_nodes(Nodes& nodes, size_t count, size_t rack_count, uint32_t grouping_count = 2) {
  for (size_t index = 0; index < count; ++index) {
    nodes.push_back({"east", std::to_string(nodes.size() % rack_count)});
  }
  admit_nodes(nodes, grouping_count);
}

Nodes form_cluster(size_t node_count, size_t rack_count, uint32_t grouping_count = 2) {
  Nodes nodes;
  add_nodes(nodes, node_count, rack_count, grouping_count);
  return nodes;
}

ReplicaMap place_replicas(const Nodes& nodes, uint32_t factor, const char* datacenter = "east") {
  return {std::make_shared<const TokenRing>(nodes, TokenGrouping::grouped),
          {ReplicationStrategy::network_topology, 0, {{datacenter, factor}}}};
}

// The greatest difference of a replica's ownership from the mean, relative to the mean.
double measure_imbalance(const Nodes& nodes, uint32_t factor, const char* datacenter = "east") {
  std::vector<double> loads = place_replicas(nodes, factor, datacenter).compute_ownership();
  std::erase(loads, 0);
  const double mean = std::accumulate(loads.begin(), loads.end(), 0.0) / loads.size();
  return std::max(std::ranges::max(loads) / mean - 1, 1 - std::ranges::min(loads) / mean);
}

// The greatest difference of a node's ownership from the mean of its rack, relative to that mean.
double measure_rack_imbalance(const Nodes& nodes, uint32_t factor) {
  const std::vector<double> loads = place_replicas(nodes, factor).compute_ownership();
  std::map<std::string, std::vector<double>> rack_loads;
  for (size_t id = 0; id < nodes.size(); ++id) rack_loads[nodes[id].rack].push_back(loads[id]);
  double imbalance = 0;
  for (const auto& [rack, values] : rack_loads) {
    const double mean = std::accumulate(values.begin(), values.end(), 0.0) / values.size();
    for (const double load : values) imbalance = std::max(imbalance, std::abs(load / mean - 1));
  }
  return imbalance;
}

size_t count_max_peers(const Nodes& nodes, const char* datacenter = "east") {
  const ReplicaMap map = place_replicas(nodes, 3, datacenter);
  size_t max_count = 0;
  for (size_t id = 0; id < nodes.size(); ++id) {
    max_count = std::max(max_count, list_peers(map, id).size());
  }
  return max_count;
}

void expect_complete_groups(const Nodes& nodes, size_t peer_count = 4) {
  SCOPED_TRACE(nodes.size());
  EXPECT_EQ(count_max_peers(nodes), peer_count);
  for (const uint32_t factor : {1, 2, 3, 5}) {
    EXPECT_LE(measure_imbalance(nodes, factor), 0.1) << "replication factor " << factor;
  }
}

TEST(ReplicaGroupsTest, FormsCompleteGroupsFromAnyMultipleOfThreeNodes) {
  for (const size_t rack_count : {1, 3}) {
    for (const size_t node_count : {6, 9, 12, 15, 39}) {
      expect_complete_groups(form_cluster(node_count, rack_count));
    }
  }
  expect_complete_groups(form_cluster(999, 1));
}

TEST(ReplicaGroupsTest, GroupsSpanAnyNumberOfEqualRacks) {
  for (const size_t rack_count : {2, 4, 5, 6}) {
    const Nodes nodes = form_cluster(6 * rack_count, rack_count);
    EXPECT_EQ(count_max_peers(nodes), 4) << rack_count;
    EXPECT_LE(measure_imbalance(nodes, 3), 0.001) << rack_count;
  }
}

TEST(ReplicaGroupsTest, EachGroupingAddsTwoPeers) {
  for (const uint32_t grouping_count : {1, 2, 3, 4}) {
    expect_complete_groups(form_cluster(21, 3, grouping_count), 2 * grouping_count);
  }
}

TEST(ReplicaGroupsTest, BalancesThreeReplicasAtAnyNodeCount) {
  for (const size_t node_count : {4, 5, 7, 8, 10, 11, 16, 40, 41}) {
    EXPECT_LE(measure_imbalance(form_cluster(node_count, 1), 3), 0.1) << node_count;
  }
  for (const size_t rack_count : {3, 5, 10}) {
    EXPECT_LE(measure_imbalance(form_cluster(40, rack_count), 3), 0.1) << rack_count;
  }
}

TEST(ReplicaGroupsTest, FormsAnyNodeCountWithTwoMorePeersAndEqualOwnership) {
  const auto check_cluster = [](size_t node_count, size_t rack_count, uint32_t grouping_count) {
    SCOPED_TRACE(testing::Message() << "node_count=" << node_count << " rack_count=" << rack_count
                                    << " grouping_count=" << grouping_count);
    const Nodes nodes = form_cluster(node_count, rack_count, grouping_count);
    EXPECT_LE(count_max_peers(nodes), 2 * grouping_count + 2);
    for (const uint32_t factor : {1, 3}) EXPECT_LE(measure_rack_imbalance(nodes, factor), 0.001);
  };
  for (const size_t rack_count : {1, 2, 3, 4, 5}) {
    for (size_t node_count = 7; node_count <= 20; ++node_count) {
      check_cluster(node_count, rack_count, 2);
    }
    for (const uint32_t grouping_count : {1, 2, 3, 4}) {
      for (const size_t node_count : {40, 41})
        check_cluster(node_count, rack_count, grouping_count);
    }
  }
  check_cluster(1000, 3, 2);
}

TEST(ReplicaGroupsTest, RacksOfAnySizeAreBalancedIfThereAreThree) {
  Nodes nodes;
  for (const auto& [rack, size] : {std::pair("0", 12), {"1", 7}, {"2", 5}}) {
    nodes.insert(nodes.end(), size, {"east", rack});
  }
  admit_nodes(nodes);
  EXPECT_LE(measure_rack_imbalance(nodes, 3), 0.001);
  EXPECT_LE(count_max_peers(nodes), 11);
}

TEST(ReplicaGroupsTest, SixJoinsToFractionalGroupsAddNoPeersAndKeepTheBalance) {
  for (const size_t rack_count : {1, 3}) {
    Nodes nodes = form_cluster(40, rack_count);
    while (nodes.size() < 64) {
      const Nodes old_nodes = nodes;
      add_nodes(nodes, 1, rack_count);
      SCOPED_TRACE(nodes.size());
      for (size_t id = 0; id < old_nodes.size(); ++id) {
        ASSERT_EQ(nodes[id].tokens, old_nodes[id].tokens);
      }
      EXPECT_LE(measure_rack_imbalance(nodes, 3), 0.1);
      if ((nodes.size() - 40) % 6 != 0) continue;
      EXPECT_LE(count_max_peers(nodes), 6);
      for (const uint32_t factor : {1, 2, 5}) EXPECT_LE(measure_rack_imbalance(nodes, factor), 0.1);
    }
  }
}

TEST(ReplicaGroupsTest, JoinTakesAllFractionalGroupsOfADecommissionedNode) {
  for (const size_t rack_count : {1, 3, 5}) {
    const Nodes original_nodes = form_cluster(19, rack_count);
    for (size_t id = 0; id < original_nodes.size(); ++id) {
      Nodes nodes = original_nodes;
      nodes[id].tokens.clear();
      admit_nodes(nodes);
      EXPECT_EQ(nodes[id].tokens, original_nodes[id].tokens) << id;
    }
  }
}

TEST(ReplicaGroupsTest, EverySixthJoinCompletesTheGroupsAndNoTokenMoves) {
  for (const auto& [first_count, rack_count] : {std::pair(1, 1), {3, 3}, {42, 3}}) {
    Nodes nodes = form_cluster(first_count, rack_count);
    while (nodes.size() < 60) {
      const Nodes old_nodes = nodes;
      add_nodes(nodes, 1, rack_count);
      for (size_t id = 0; id < old_nodes.size(); ++id) {
        ASSERT_EQ(nodes[id].tokens, old_nodes[id].tokens);
      }
      if (nodes.size() % 6 == 0) expect_complete_groups(nodes);
      if (nodes.size() >= 24) EXPECT_LE(measure_imbalance(nodes, 3), 0.2) << nodes.size();
    }
  }
}

TEST(ReplicaGroupsTest, SeveralNodesJoinAtOnceInAnyRackOrder) {
  Nodes nodes = form_cluster(9, 3);
  for (const char* rack : {"2", "2", "0", "0", "1", "1"}) nodes.push_back({"east", rack});
  admit_nodes(nodes);
  expect_complete_groups(nodes);
  for (const char* rack : {"1", "1", "2", "2", "0", "0"}) {
    nodes.push_back({"east", rack});
    admit_nodes(nodes);
  }
  expect_complete_groups(nodes);
}

TEST(ReplicaGroupsTest, JoinsFillTheVacanciesOfDecommissionedNodes) {
  const Nodes original_nodes = form_cluster(18, 1);
  for (size_t second_id = 1; second_id < original_nodes.size(); ++second_id) {
    Nodes nodes = original_nodes;
    nodes.erase(nodes.begin() + second_id);
    EXPECT_LE(measure_imbalance(nodes, 3), 0.1) << second_id;
    nodes.erase(nodes.begin());
    add_nodes(nodes, 1, 1);
    add_nodes(nodes, 1, 1);
    expect_complete_groups(nodes);
  }
}

TEST(ReplicaGroupsTest, DecommissionOfCompleteGroupsAddsNoPeersAndJoinsRestoreTheBalance) {
  for (const size_t rack_count : {1, 3}) {
    Nodes original_nodes = form_cluster(24, rack_count);
    while (original_nodes.size() < 42) add_nodes(original_nodes, 1, rack_count);
    for (const size_t first_id : {24, 30, 36}) {
      SCOPED_TRACE(first_id);
      Nodes nodes = original_nodes;
      nodes.erase(nodes.begin() + first_id, nodes.begin() + first_id + 6);
      EXPECT_EQ(count_max_peers(nodes), 4);
      // No token moves, so only the nodes that joined last can leave without a loss of balance.
      for (const uint32_t factor : {1, 2, 3, 5}) {
        EXPECT_LE(measure_imbalance(nodes, factor), first_id == 36 ? 0.1 : 0.25) << factor;
      }
      while (nodes.size() < 42) add_nodes(nodes, 1, rack_count);
      expect_complete_groups(nodes);
    }
  }
}

TEST(ReplicaGroupsTest, DatacentersHaveTheirOwnGroupsAndDistinctTokens) {
  Nodes nodes = form_cluster(12, 3);
  for (size_t index = 0; index < 12; ++index) {
    nodes.push_back({"west", "rack1"});
    admit_nodes(nodes);
  }
  expect_complete_groups(nodes);
  EXPECT_EQ(count_max_peers(nodes, "west"), 4);
  EXPECT_LE(measure_imbalance(nodes, 3, "west"), 0.1);
  const TokenRing ring(nodes);
  EXPECT_EQ(std::ranges::adjacent_find(ring.get_tokens()), ring.get_tokens().end());
}

TEST(ReplicaGroupsTest, DatacentersOfEqualShapeSendNearlyAllWritesToFewRemoteNodes) {
  Nodes nodes;
  for (const char* datacenter : {"east", "west", "north"}) {
    for (size_t index = 0; index < 42; ++index) {
      nodes.push_back({datacenter, std::to_string(index % 3)});
    }
    admit_nodes(nodes);
  }
  const auto ring = std::make_shared<const TokenRing>(nodes, TokenGrouping::grouped);
  const ReplicaMap map(
      ring, {ReplicationStrategy::network_topology, 0, {{"east", 3}, {"west", 3}, {"north", 3}}});
  for (size_t id = 0; id < nodes.size(); ++id) {
    std::set<NodeId> replicas;
    for (const size_t index : map.list_node_ranges(id)) {
      if (ring->get_range_fraction(index) < 1e-8) continue;
      replicas.insert(map.get_range_replicas(index).begin(), map.get_range_replicas(index).end());
    }
    EXPECT_EQ(replicas.size(), 3 * 5) << id;
  }
  const std::vector<double> loads = ReplicaMap(ring, {.replication_factor = 3}).compute_ownership();
  for (size_t first_id = 0; first_id < nodes.size(); first_id += 42) {
    EXPECT_NEAR(std::accumulate(&loads[first_id], &loads[first_id] + 42, 0.0), 1, 0.2) << first_id;
  }
}

TEST(ReplicaGroupsTest, DatacenterWithUngroupedTokensGrowsWithoutGroups) {
  Nodes nodes = form_cluster(5, 1, 0);
  add_nodes(nodes, 3, 1);
  const Nodes expected = form_cluster(8, 1, 0);
  for (size_t id = 0; id < nodes.size(); ++id) EXPECT_EQ(nodes[id].tokens, expected[id].tokens);
}

TEST(ReplicaGroupsTest, RacksThatJoinAfterTheGroupsAreStillBalanced) {
  Nodes nodes = form_cluster(6, 1);
  for (size_t index = 0; index < 12; ++index) {
    nodes.push_back({"east", std::to_string(1 + index / 6)});
    admit_nodes(nodes);
  }
  EXPECT_LE(measure_imbalance(nodes, 3), 0.15);
}

}  // namespace
}  // namespace widecore::cluster
