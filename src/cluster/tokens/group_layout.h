#pragma once

#include <span>
#include <vector>

#include "model/group_tokens.h"

namespace widecore::cluster {

// The number of ranges of a whole group, which holds 1 / grouping_count of each member's data. It
// is a multiple of kGroupSize, so that each member is first equally often.
uint32_t get_whole_range_count(uint32_t grouping_count);

// The replica groups of one datacenter.
struct GroupLayout {
  uint32_t grouping_count = 0;
  std::vector<ReplicaGroup> groups;    // By group id. One whose members have all left is empty.
  std::vector<uint32_t> range_counts;  // By group id, for the groups that have ranges.
  std::vector<GroupRange> ranges;      // Sorted by position.

  // A ring that is formed from unequal columns of nodes has more groups with fewer ranges. The
  // tokens record that only as the number of ranges.
  bool is_fractional(size_t group_id) const {
    return group_id < range_counts.size() && range_counts[group_id] != 0 &&
           range_counts[group_id] < get_whole_range_count(grouping_count);
  }
  // The fraction of the ring that ranges[index] covers.
  double get_range_size(size_t index) const;
};

// Reads the layout from the tokens of `member_ids`. Returns nullopt if a token belongs to no group.
std::optional<GroupLayout> decode_layout(std::span<const RingNode> nodes,
                                         std::span<const NodeId> member_ids,
                                         uint32_t grouping_count);

}  // namespace widecore::cluster
