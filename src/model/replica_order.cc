#include "model/replica_order.h"

namespace widecore {

std::vector<std::pair<Token, Token>> list_preferred_spans(const ReplicaMap& replica_map,
                                                          NodeId node) {
  std::vector<std::pair<Token, Token>> spans;
  for (const size_t range_index : replica_map.list_node_ranges(node)) {
    // A replacement has the tokens of the node that it replaces, which makes empty ranges.
    const std::span<const Token> tokens = replica_map.get_ring().get_tokens();
    if (range_index != 0 && tokens[range_index - 1] == tokens[range_index]) continue;
    const std::span<const NodeId> replicas = replica_map.get_range_replicas(range_index);
    const size_t index = std::ranges::find(replicas, node) - replicas.begin();
    const RangeDivision division(replica_map.get_ring(), range_index, replicas.size());
    const __uint128_t part_width = __uint128_t{2} * division.half_part_width;
    if (index == replicas.size() || index * part_width > division.max_offset) continue;
    const auto get_token = [&](__uint128_t offset) {
      return static_cast<Token>(division.first_token +
                                std::min<__uint128_t>(offset, division.max_offset));
    };
    const Token first = get_token(index * part_width);
    const Token last = get_token((index + 1) * part_width - 1);
    if (first <= last) {
      spans.emplace_back(first, last);
    } else {
      spans.emplace_back(first, kMaxToken);
      spans.emplace_back(kMinToken, last);
    }
  }
  std::ranges::sort(spans);
  return spans;
}

}  // namespace widecore
