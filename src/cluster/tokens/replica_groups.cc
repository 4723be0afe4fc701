#include "cluster/tokens/replica_groups.h"

#include <algorithm>
#include <map>

#include "cluster/tokens/group_membership.h"
#include "cluster/tokens/ring_division.h"
#include "cluster/tokens/ring_growth.h"

namespace widecore::cluster {
namespace {

// A node has at least this many tokens. A join takes whole ranges from some nodes, and a
// decommission gives whole ranges to some, so this bounds the balance.
constexpr uint32_t kMinTokenCount = 30;

// A multiple of the group size, so that each member is first equally often.
uint32_t get_group_range_count(uint32_t grouping_count) {
  const uint32_t step = kGroupSize * grouping_count;
  return (kMinTokenCount + step - 1) / step * kGroupSize;
}

struct GroupLayout {
  std::vector<ReplicaGroup> groups;  // By group id. One whose members have all left is empty.
  std::vector<GroupRange> ranges;    // Sorted by position.
};

// Returns nullopt if a token belongs to no group.
std::optional<GroupLayout> decode_layout(std::span<const RingNode> nodes,
                                         std::span<const NodeId> member_ids) {
  GroupLayout layout;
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
  for (const auto& [position, range] : ranges) layout.ranges.push_back(range);
  return layout;
}

RackAssignment index_racks(std::span<const RingNode> nodes, std::span<const NodeId> member_ids) {
  RackAssignment racks{std::vector<uint32_t>(nodes.size())};
  std::map<std::string_view, uint32_t> indexes;
  for (const NodeId id : member_ids) {
    racks.rack_indexes[id] = indexes.try_emplace(nodes[id].rack, indexes.size()).first->second;
    racks.rack_sizes.resize(indexes.size());
    ++racks.rack_sizes[racks.rack_indexes[id]];
  }
  return racks;
}

}  // namespace

void allocate_group_tokens(std::span<RingNode> nodes, std::span<const NodeId> member_ids,
                           uint32_t grouping_count) {
  std::optional<GroupLayout> layout = decode_layout(nodes, member_ids);
  if (!layout) return;
  auto& [groups, ranges] = *layout;
  const RackAssignment racks = index_racks(nodes, member_ids);
  for (const ReplicaGroup& group : groups) {
    if (!racks.has_enough_racks(group)) return;
  }
  std::vector<NodeId> new_ids(member_ids.begin(), member_ids.end());
  std::erase_if(new_ids, [&](NodeId id) { return !nodes[id].tokens.empty(); });
  const size_t old_group_count = groups.size();
  add_group_members(groups, new_ids, racks, grouping_count);

  std::set<uint64_t> used_positions;
  for (const RingNode& node : nodes) {
    for (const Token token : node.tokens) used_positions.insert(get_range_position(token));
  }
  const uint32_t range_count = get_group_range_count(grouping_count);
  if (old_group_count == 0) {
    ranges = divide_ring(groups, racks.rack_indexes, range_count, used_positions);
  } else {
    for (size_t id = old_group_count; id < groups.size(); ++id) {
      insert_group_ranges(ranges, std::span(groups).first(id + 1), range_count, used_positions);
    }
  }

  std::ranges::sort(new_ids);
  for (const GroupRange& range : ranges) {
    for (uint32_t index = 0; index < kGroupSize; ++index) {
      const std::optional<NodeId> member = groups[range.group_id][index];
      if (member && std::ranges::binary_search(new_ids, *member)) {
        nodes[*member].tokens.push_back(range.get_token(index));
      }
    }
  }
  for (const NodeId id : new_ids) std::ranges::sort(nodes[id].tokens);
}

std::set<NodeId> list_peers(const ReplicaMap& replica_map, NodeId node) {
  std::set<NodeId> peers;
  for (const size_t index : replica_map.list_node_ranges(node)) {
    const std::span<const NodeId> replicas = replica_map.get_range_replicas(index);
    peers.insert(replicas.begin(), replicas.end());
  }
  peers.erase(node);
  return peers;
}

}  // namespace widecore::cluster
