#include "cluster/tokens/token_allocator.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "cluster/cluster_options.h"

namespace widecore::cluster {
namespace {

const AllocationOptions kUngroupedOptions{.ungrouped_token_count =
                                              ClusterOptions().tokens_per_node};

std::vector<RingNode> allocate_cluster(size_t node_count, size_t rack_count) {
  std::vector<RingNode> nodes;
  nodes.reserve(node_count);
  for (size_t index = 0; index < node_count; ++index) {
    nodes.push_back({"east", std::to_string(index % rack_count)});
  }
  allocate_tokens(nodes, kUngroupedOptions);
  return nodes;
}

// A prefix of the nodes is the cluster as it was before the others joined.
ReplicaMap place_replicas(std::span<const RingNode> nodes, const char* datacenter = "east") {
  return {std::make_shared<const TokenRing>(std::vector(nodes.begin(), nodes.end())),
          {ReplicationStrategy::network_topology, 0, {{datacenter, 3}}}};
}

void expect_balanced(std::span<const double> loads, double tolerance) {
  const double mean = std::accumulate(loads.begin(), loads.end(), 0.0) / loads.size();
  EXPECT_GE(std::ranges::min(loads) / mean, 1 - tolerance) << loads.size() << " loads";
  EXPECT_LE(std::ranges::max(loads) / mean, 1 + tolerance) << loads.size() << " loads";
}

// The number of tokens in [kMinToken, token) that `core` owns, as a fraction of the ring.
double measure_core_prefix(Token token, uint32_t core, uint32_t core_count, uint32_t ignore_msb) {
  const double stripe_count = std::exp2(ignore_msb);
  const double stripes = (static_cast<double>(token) * 0x1p-64 + 0.5) * stripe_count;
  const double last_part = std::clamp(std::fmod(stripes, 1) * core_count - core, 0.0, 1.0);
  return (std::floor(stripes) + last_part) / core_count / stripe_count;
}

std::vector<double> compute_core_ownership(const ReplicaMap& map, uint32_t ignore_msb) {
  constexpr uint32_t kCoreCount = 32;
  const auto tokens = map.get_ring().get_tokens();
  std::vector<double> loads(map.get_ring().get_nodes().size() * kCoreCount);
  for (size_t index = 0; index < tokens.size(); ++index) {
    const Token start = index == 0 ? tokens.back() : tokens[index - 1];
    for (uint32_t core = 0; core < kCoreCount; ++core) {
      const double load = measure_core_prefix(tokens[index], core, kCoreCount, ignore_msb) -
                          measure_core_prefix(start, core, kCoreCount, ignore_msb) +
                          (index == 0 ? 1.0 / kCoreCount : 0);
      for (const NodeId node : map.get_range_replicas(index))
        loads[node * kCoreCount + core] += load;
    }
  }
  return loads;
}

TEST(TokenAllocatorTest, BalancesNodesAndCoresUpToAThousandNodes) {
  const std::vector<RingNode> nodes = allocate_cluster(1000, 1);
  for (const size_t node_count : {3, 4, 5, 7, 10, 40, 50, 100, 300, 1000}) {
    const ReplicaMap map = place_replicas(std::span(nodes).first(node_count));
    expect_balanced(map.compute_ownership(), 0.1);
    expect_balanced(compute_core_ownership(map, ClusterOptions().ignore_msb), 0.1);
  }
}

TEST(TokenAllocatorTest, BalancesEqualRacks) {
  for (const size_t rack_count : {2, 3, 5}) {
    SCOPED_TRACE(rack_count);
    const std::vector<RingNode> nodes = allocate_cluster(60, rack_count);
    expect_balanced(place_replicas(std::span(nodes).first(30)).compute_ownership(), 0.1);
    expect_balanced(place_replicas(nodes).compute_ownership(), 0.1);
  }
}

// The nodes of one rack have adjacent addresses, so they tend to get adjacent ids.
TEST(TokenAllocatorTest, BalancesRacksThatJoinTogetherInRackOrder) {
  for (const size_t rack_count : {4, 5, 10}) {
    SCOPED_TRACE(rack_count);
    std::vector<RingNode> nodes;
    nodes.reserve(40);
    for (size_t index = 0; index < 40; ++index) {
      nodes.push_back({"east", std::to_string(index * rack_count / 40)});
    }
    allocate_tokens(nodes, kUngroupedOptions);
    expect_balanced(place_replicas(nodes).compute_ownership(), 0.1);
  }
}

TEST(TokenAllocatorTest, StaysBalancedWhenGrowingFromFortyToFiftyNodes) {
  for (const size_t rack_count : {1, 3, 5, 10}) {
    SCOPED_TRACE(rack_count);
    std::vector<RingNode> nodes = allocate_cluster(40, rack_count);
    expect_balanced(place_replicas(nodes).compute_ownership(), 0.1);
    while (nodes.size() < 50) nodes.push_back({"east", std::to_string(nodes.size() % rack_count)});
    allocate_tokens(nodes, kUngroupedOptions);
    const ReplicaMap map = place_replicas(nodes);
    expect_balanced(map.compute_ownership(), 0.15);
    expect_balanced(compute_core_ownership(map, ClusterOptions().ignore_msb), 0.15);
  }
}

TEST(TokenAllocatorTest, BalancesEachDatacenterWithDistinctTokens) {
  std::vector<RingNode> nodes(10, {"east", "rack1"});
  nodes.resize(20, {"west", "rack1"});
  allocate_tokens(nodes, {.ungrouped_token_count = 16});
  expect_balanced(std::span<const double>(place_replicas(nodes).compute_ownership()).first(10),
                  0.1);
  expect_balanced(
      std::span<const double>(place_replicas(nodes, "west").compute_ownership()).last(10), 0.1);
  std::set<Token> tokens;
  for (const RingNode& node : nodes) tokens.insert(node.tokens.begin(), node.tokens.end());
  EXPECT_EQ(tokens.size(), 20 * 16);
}

TEST(TokenAllocatorTest, JoiningLaterGivesTheSameTokens) {
  std::vector<RingNode> nodes = allocate_cluster(5, 1);
  nodes.resize(8, {"east", "0"});
  allocate_tokens(nodes, kUngroupedOptions);
  const std::vector<RingNode> expected = allocate_cluster(8, 1);
  for (size_t id = 0; id < nodes.size(); ++id) EXPECT_EQ(nodes[id].tokens, expected[id].tokens);
}

}  // namespace
}  // namespace widecore::cluster
