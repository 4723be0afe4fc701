#include "cluster/tokens/fractional_groups.h"

#include <algorithm>
#include <set>

namespace widecore::cluster {
namespace {

// The bounds of the node's ownership, relative to the mean of the other nodes.
constexpr double kMinShare = 0.75;
constexpr double kMaxShare = 1.1;

std::vector<double> compute_group_sizes(const GroupLayout& layout) {
  std::vector<double> sizes(layout.groups.size());
  for (size_t index = 0; index < layout.ranges.size(); ++index) {
    sizes[layout.ranges[index].group_id] += layout.get_range_size(index);
  }
  return sizes;
}

// The mean size of the groups of a node in the rack of `node`, or in any if it is the first there.
double compute_node_share(const GroupLayout& layout, std::span<const double> group_sizes,
                          NodeId node, const RackAssignment& racks) {
  const uint32_t rack_index = racks.rack_indexes[node];
  for (const bool is_any_rack : {false, true}) {
    std::set<NodeId> members;
    double total_size = 0;
    for (size_t id = 0; id < layout.groups.size(); ++id) {
      for (const std::optional<NodeId>& member : layout.groups[id]) {
        if (!member || (!is_any_rack && racks.rack_indexes[*member] != rack_index)) continue;
        members.insert(*member);
        total_size += group_sizes[id];
      }
    }
    if (!members.empty()) return total_size / members.size();
  }
  return 1;
}

}  // namespace

// The tokens do not tell which vacancies one node has left. Its groups have few members in total,
// so this prefers the groups that add the fewest peers.
bool fill_fractional_groups(GroupLayout& layout, NodeId node, const RackAssignment& racks) {
  std::vector<size_t> candidate_ids;
  for (size_t id = 0; id < layout.groups.size(); ++id) {
    ReplicaGroup group = layout.groups[id];
    if (!layout.is_fractional(id) || count_vacancies(group) == 0) continue;
    fill_vacancy(group, node);
    if (racks.has_enough_racks(group)) candidate_ids.push_back(id);
  }
  if (candidate_ids.empty()) return false;
  const std::vector<double> sizes = compute_group_sizes(layout);
  const double node_share = compute_node_share(layout, sizes, node, racks);
  std::set<std::optional<NodeId>> peers = {std::nullopt};
  std::vector<size_t> filled_ids;
  double filled_size = 0;
  while (!candidate_ids.empty()) {
    const auto best = std::ranges::min_element(candidate_ids, {}, [&](size_t id) {
      const auto is_new_peer = [&](std::optional<NodeId> peer) { return !peers.contains(peer); };
      return std::pair(std::ranges::count_if(layout.groups[id], is_new_peer), -sizes[id]);
    });
    const size_t id = *best;
    candidate_ids.erase(best);
    if (filled_size + sizes[id] > kMaxShare * node_share) continue;
    filled_size += sizes[id];
    filled_ids.push_back(id);
    peers.insert(layout.groups[id].begin(), layout.groups[id].end());
  }
  if (filled_size < kMinShare * node_share) return false;
  for (const size_t id : filled_ids) fill_vacancy(layout.groups[id], node);
  return true;
}

}  // namespace widecore::cluster
