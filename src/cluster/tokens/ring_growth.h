#pragma once

#include <set>

#include "cluster/tokens/group_layout.h"

namespace widecore::cluster {

// Inserts the ranges of the first group of `layout` that has none yet. They minimize the imbalance
// of ownership at 1 to 5 replicas once all vacancies are filled. Their positions are added to
// `used_positions`, which they avoid.
void insert_group_ranges(GroupLayout& layout, std::set<uint64_t>& used_positions);

}  // namespace widecore::cluster
