#include "model/replica_order.h"

#include <gtest/gtest.h>

#include <set>

namespace widecore {
namespace {

ReplicaMap make_replica_map(const std::vector<std::vector<Token>>& tokens_by_node) {
  std::vector<RingNode> nodes;
  nodes.reserve(tokens_by_node.size());
  for (const auto& tokens : tokens_by_node) nodes.push_back({"dc", "rack", tokens});
  return {std::make_shared<TokenRing>(std::move(nodes)), {.replication_factor = 3}};
}

void expect_spans_agree(const ReplicaMap& map, Token token) {
  for (const NodeId node : map.get_replicas(token)) {
    const auto count = std::ranges::count_if(
        list_preferred_spans(map, node),
        [&](const auto& span) { return span.first <= token && token <= span.second; });
    ASSERT_EQ(count, node == get_replica_order(map, token).get_replica(0) ? 1 : 0) << token;
  }
}

TEST(ReplicaOrderTest, EachReplicaIsPreferredForOneEqualSpanOfEachRange) {
  constexpr int kSampleCount = 1 << 16;
  constexpr Token kUnit = kMaxToken / 8;
  const ReplicaMap map = make_replica_map({{-7 * kUnit}, {-6 * kUnit}, {3 * kUnit}});
  std::map<std::pair<NodeId, NodeId>, int> counts_by_first_two;
  int span_count = 0;
  NodeId previous = get_replica_order(map, kMaxToken).get_replica(0);
  for (Token sample = -kSampleCount / 2; sample < kSampleCount / 2; ++sample) {
    const ReplicaOrder order = get_replica_order(map, sample << 48);
    expect_spans_agree(map, sample << 48);
    ++counts_by_first_two[{order.get_replica(0), order.get_replica(1)}];
    span_count += std::exchange(previous, order.get_replica(0)) != order.get_replica(0) ? 1 : 0;
  }
  EXPECT_LE(span_count, 9);
  EXPECT_EQ(counts_by_first_two.size(), 6);
  for (const auto& [nodes, count] : counts_by_first_two) EXPECT_NEAR(count, kSampleCount / 6.0, 4);
}

TEST(ReplicaOrderTest, NarrowAndWholeRingRangesListEachReplicaOnce) {
  for (const ReplicaMap& map :
       {make_replica_map({{0}, {1}, {2}}), make_replica_map({{0}}),
        make_replica_map({{0}, {2}, {2}}), make_replica_map({{kMaxToken}, {kMinToken + 1}})}) {
    for (const Token token : {kMinToken + 1, Token{0}, Token{1}, Token{2}, Token{3}, kMaxToken}) {
      const ReplicaOrder order = get_replica_order(map, token);
      ASSERT_LT(order.first_index, order.replicas.size());
      std::set<NodeId> nodes;
      for (size_t rank = 0; rank < order.replicas.size(); ++rank) {
        nodes.insert(order.get_replica(rank));
      }
      EXPECT_EQ(nodes.size(), map.get_ring().get_nodes().size());
      expect_spans_agree(map, token);
    }
  }
}

}  // namespace
}  // namespace widecore
