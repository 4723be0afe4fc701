#pragma once

#include <span>
#include <vector>

#include "model/group_tokens.h"

namespace widecore::cluster {

// Inserts `range_count` ranges of the last of `groups` into `ranges`, which is sorted and not
// empty. They minimize the imbalance of ownership at 1 to 5 replicas once all vacancies are filled.
// Their positions are added to `used_positions`, which they avoid.
void insert_group_ranges(std::vector<GroupRange>& ranges, std::span<const ReplicaGroup> groups,
                         uint32_t range_count, std::set<uint64_t>& used_positions);

}  // namespace widecore::cluster
