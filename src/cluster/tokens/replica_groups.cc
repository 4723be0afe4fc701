#include "cluster/tokens/replica_groups.h"

#include <algorithm>
#include <map>

#include "cluster/tokens/first_groups.h"
#include "cluster/tokens/fractional_groups.h"
#include "cluster/tokens/ring_division.h"
#include "cluster/tokens/ring_growth.h"

namespace widecore::cluster {
namespace {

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

void grow_ring(GroupLayout& layout, std::span<const NodeId> new_ids, const RackAssignment& racks,
               std::set<uint64_t>& used_positions) {
  std::vector<NodeId> remaining_ids;
  for (const NodeId id : new_ids) {
    if (!fill_fractional_groups(layout, id, racks)) remaining_ids.push_back(id);
  }
  add_group_members(layout, remaining_ids, racks);
  while (layout.range_counts.size() < layout.groups.size()) {
    insert_group_ranges(layout, used_positions);
  }
}

}  // namespace

void allocate_group_tokens(std::span<RingNode> nodes, std::span<const NodeId> member_ids,
                           uint32_t grouping_count) {
  std::optional<GroupLayout> layout = decode_layout(nodes, member_ids, grouping_count);
  if (!layout) return;
  const std::vector<ReplicaGroup>& groups = layout->groups;
  const RackAssignment racks = index_racks(nodes, member_ids);
  for (const ReplicaGroup& group : groups) {
    if (!racks.has_enough_racks(group)) return;
  }
  std::vector<NodeId> new_ids(member_ids.begin(), member_ids.end());
  std::erase_if(new_ids, [&](NodeId id) { return !nodes[id].tokens.empty(); });

  std::set<uint64_t> used_positions;
  for (const RingNode& node : nodes) {
    for (const Token token : node.tokens) used_positions.insert(get_range_position(token));
  }
  if (groups.empty()) {
    *layout = divide_ring(form_first_groups(new_ids, racks, grouping_count), racks.rack_indexes,
                          grouping_count, used_positions);
  } else {
    grow_ring(*layout, new_ids, racks, used_positions);
  }

  std::ranges::sort(new_ids);
  for (const GroupRange& range : layout->ranges) {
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
