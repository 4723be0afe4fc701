#include "runtime/uring/numa_layout.h"

#include <linux/mempolicy.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <map>

#include "runtime/uring/memory.h"

namespace widecore {

unsigned get_numa_node() {
  unsigned node = 0;
  getcpu(nullptr, &node);
  return node;
}

std::vector<NumaPart> divide_by_numa_node(std::span<char> memory,
                                          std::span<const unsigned> numa_nodes_by_core) {
  const size_t core_count = numa_nodes_by_core.size();
  std::map<unsigned, std::vector<size_t>> cores_by_node;
  NumaPart whole{memory};
  for (size_t core = 0; core < core_count; ++core) {
    cores_by_node[numa_nodes_by_core[core]].push_back(core);
    whole.cores.push_back(core);
  }
  std::vector<NumaPart> parts;
  size_t start = 0;
  size_t preceding_core_count = 0;
  for (auto& [node, cores] : cores_by_node) {
    preceding_core_count += cores.size();
    const size_t end =
        memory.size() / kSegmentBytes * preceding_core_count / core_count * kSegmentBytes;
    if (end == start) return {std::move(whole)};
    parts.push_back({memory.subspan(start, end - start), std::move(cores), node});
    start = end;
  }
  return parts;
}

void bind_to_numa_node(const NumaPart& part) {
  constexpr size_t kWordBits = 64;
  std::vector<uint64_t> mask(part.numa_node / kWordBits + 1);
  mask.back() = uint64_t{1} << part.numa_node % kWordBits;
  // The kernel ignores the last bit of the count.
  syscall(SYS_mbind, part.memory.data(), part.memory.size(), MPOL_PREFERRED, mask.data(),
          mask.size() * kWordBits + 1, 0);
}

}  // namespace widecore
