#include "cluster/tokens/first_groups.h"

#include <algorithm>
#include <set>

namespace widecore::cluster {
namespace {

using Groups = std::vector<WeightedGroup>;
using Columns = std::array<std::span<const NodeId>, kGroupSize>;

bool have_enough_racks(const Groups& groups, const RackAssignment& racks) {
  return std::ranges::all_of(
      groups, [&](const WeightedGroup& group) { return racks.has_enough_racks(group.members); });
}

// The nodes of each column divide one interval equally. Each part between two boundaries is a
// group, with one node of each column. Each grouping rotates the outer columns against the middle
// one by one more node, so columns of equal size give each node two peers for each grouping, and a
// middle column that differs by one node adds two peers in total.
Groups align_columns(const Columns& columns, uint32_t grouping_count) {
  const uint64_t length = columns[0].size() * columns[1].size() * columns[2].size();
  const size_t node_count = columns[0].size() + columns[1].size() + columns[2].size();
  const double unit_length = static_cast<double>(length * kGroupSize) / node_count;
  Groups groups;
  for (size_t shift = 0; shift < grouping_count; ++shift) {
    for (uint64_t start = 0, end = 0; start < length; start = end) {
      WeightedGroup& group = groups.emplace_back();
      end = length;
      for (size_t column = 0; column < kGroupSize; ++column) {
        const size_t row_count = columns[column].size();
        const uint64_t row = start / (length / row_count);
        end = std::min(end, (row + 1) * (length / row_count));
        group.members[column] =
            columns[column][(row + shift + column * shift * (row_count - 1)) % row_count];
      }
      group.weight = static_cast<double>(end - start) / unit_length;
    }
  }
  return groups;
}

// `node_ids` is sorted by rack. The column of the middle size, or the one that differs, is second.
Columns divide_by_rack(std::span<const NodeId> node_ids, const RackAssignment& racks) {
  Columns columns;
  for (std::span<const NodeId>& column : columns) {
    column = node_ids.first(racks.rack_sizes[racks.rack_indexes[node_ids.front()]]);
    node_ids = node_ids.subspan(column.size());
  }
  if (columns[0].size() == columns[2].size()) return columns;
  if (columns[1].size() == columns[2].size()) std::swap(columns[0], columns[1]);
  if (columns[1].size() == columns[0].size()) std::swap(columns[2], columns[1]);
  return columns;
}

// Puts the nodes on a circle, and forms every group whose members are at certain distances of about
// a third of it. By symmetry, all nodes have equal weights. Each distinct distance adds two peers.
Groups rotate_triples(std::span<const NodeId> node_ids, const RackAssignment& racks,
                      uint32_t grouping_count) {
  const size_t count = node_ids.size();
  Groups groups;
  std::set<size_t> distances;
  for (size_t shortest = count / kGroupSize; shortest > 0; --shortest) {
    const size_t middle = (count - shortest) / 2;
    const size_t longest = count - shortest - middle;
    distances.insert({shortest, middle, longest});
    if (distances.size() > grouping_count + 1) break;
    Groups rotations;
    for (size_t index = 0; index < count; ++index) {
      rotations.push_back({{node_ids[index], node_ids[(index + shortest) % count],
                            node_ids[(index + shortest + middle) % count]}});
    }
    if (!have_enough_racks(rotations, racks)) break;
    groups.insert(groups.end(), rotations.begin(), rotations.end());
  }
  const double weight = static_cast<double>(count * grouping_count) / kGroupSize;
  for (WeightedGroup& group : groups) group.weight = weight / groups.size();
  return groups;
}

// Returns no groups if none of the symmetric layouts spans the racks.
Groups form_symmetric_groups(std::vector<NodeId> node_ids, const RackAssignment& racks,
                             uint32_t grouping_count) {
  std::ranges::sort(node_ids, {}, [&](NodeId id) {
    const uint32_t rack_index = racks.rack_indexes[id];
    return std::tuple(-int64_t{racks.rack_sizes[rack_index]}, rack_index, id);
  });
  const std::span<const NodeId> ids = node_ids;
  if (racks.rack_sizes.size() == kGroupSize) {
    return align_columns(divide_by_rack(ids, racks), grouping_count);
  }
  if (ids.size() % kGroupSize != 0) return rotate_triples(ids, racks, grouping_count);
  const size_t row_count = ids.size() / kGroupSize;
  const Groups groups =
      align_columns({ids.first(row_count), ids.subspan(row_count, row_count), ids.last(row_count)},
                    grouping_count);
  return have_enough_racks(groups, racks) ? groups : Groups();
}

}  // namespace

Groups form_first_groups(std::span<const NodeId> node_ids, const RackAssignment& racks,
                         uint32_t grouping_count) {
  // With fewer rows, the groupings would repeat pairs of nodes.
  const size_t row_count = (node_ids.size() + kGroupSize - 1) / kGroupSize;
  Groups groups;
  if (row_count >= std::max(grouping_count, kGroupSize)) {
    groups = form_symmetric_groups({node_ids.begin(), node_ids.end()}, racks, grouping_count);
  }
  if (!groups.empty()) return groups;
  GroupLayout layout{grouping_count};
  add_group_members(layout, node_ids, racks);
  for (const ReplicaGroup& group : layout.groups) groups.push_back({group});
  return groups;
}

}  // namespace widecore::cluster
