#include "cluster/tokens/group_layout.h"

#include <algorithm>
#include <map>

namespace widecore::cluster {
namespace {

// A node has about this many tokens. A join takes whole ranges from some nodes, and a decommission
// gives whole ranges to some, so this bounds the balance.
constexpr uint32_t kTokenCount = 30;

}  // namespace

uint32_t get_whole_range_count(uint32_t grouping_count) {
  const uint32_t step = kGroupSize * grouping_count;
  return (kTokenCount + step - 1) / step * kGroupSize;
}

double GroupLayout::get_range_size(size_t index) const {
  if (ranges.size() == 1) return 1;
  const uint64_t start = ranges[index == 0 ? ranges.size() - 1 : index - 1].position;
  return static_cast<double>(ranges[index].position - start) * 0x1p-64;
}

std::optional<GroupLayout> decode_layout(std::span<const RingNode> nodes,
                                         std::span<const NodeId> member_ids,
                                         uint32_t grouping_count) {
  GroupLayout layout{grouping_count};
  std::map<uint64_t, GroupRange> ranges;
  for (const NodeId id : member_ids) {
    for (const Token token : nodes[id].tokens) {
      const std::optional<GroupToken> decoded = decode_group_token(token);
      if (!decoded) return std::nullopt;
      const GroupRange& range = decoded->range;
      ranges.try_emplace(range.position, range);
      layout.groups.resize(std::max<size_t>(layout.groups.size(), range.group_id + 1));
      layout.groups[range.group_id][decoded->member_index] = id;
    }
  }
  layout.range_counts.resize(layout.groups.size());
  for (const auto& [position, range] : ranges) {
    layout.ranges.push_back(range);
    ++layout.range_counts[range.group_id];
  }
  return layout;
}

}  // namespace widecore::cluster
