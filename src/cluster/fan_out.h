#pragma once

#include <cmath>
#include <cstddef>

namespace widecore::cluster {

// Periodic work between the metadata leader and `node_count` nodes passes through a tree of two
// levels in a large cluster. Returns the greatest number of children of a node in it.
inline size_t get_fan_out(size_t node_count) {
  constexpr size_t kMaxDirectNodeCount = 32;
  return node_count <= kMaxDirectNodeCount ? node_count : std::ceil(std::sqrt(node_count));
}

}  // namespace widecore::cluster
