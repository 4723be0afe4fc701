#pragma once

#include <span>
#include <vector>

namespace widecore {

// The memory of the cores of one NUMA node.
struct NumaPart {
  std::span<char> memory;
  std::vector<size_t> cores;
  unsigned numa_node = 0;
};

// The NUMA node of the CPU that runs the calling thread.
unsigned get_numa_node();

// Divides `memory`, which is aligned to segments, into whole segments for each NUMA node, in
// proportion to its cores. The result has one part if a NUMA node would get no segment.
std::vector<NumaPart> divide_by_numa_node(std::span<char> memory,
                                          std::span<const unsigned> numa_nodes_by_core);

// Exempts the memory from automatic NUMA balancing, which would move a core's huge page to the
// NUMA node of any other core that reads a message from it. A failure leaves only that risk.
void bind_to_numa_node(const NumaPart& part);

}  // namespace widecore
