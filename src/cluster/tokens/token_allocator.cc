#include "cluster/tokens/token_allocator.h"

#include <numeric>
#include <set>

#include "cluster/tokens/replica_groups.h"
#include "cluster/tokens/ungrouped_tokens.h"

namespace widecore::cluster {
namespace {

// The nodes with tokens come first. The others alternate between the racks, smallest first, since
// the replicated load can only be balanced while racks have similar sizes.
std::vector<NodeId> order_nodes(std::span<const RingNode> nodes) {
  std::vector<NodeId> ids(nodes.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::sort(ids, {}, [&](NodeId id) { return std::pair(nodes[id].tokens.empty(), id); });
  std::map<std::pair<std::string_view, std::string_view>, size_t> rack_sizes;
  std::vector<size_t> ranks(nodes.size());
  for (const NodeId id : ids) {
    const size_t rack_size = ++rack_sizes[{nodes[id].datacenter, nodes[id].rack}];
    if (nodes[id].tokens.empty()) ranks[id] = rack_size;
  }
  std::ranges::sort(ids, {}, [&](NodeId id) { return std::pair(ranks[id], id); });
  return ids;
}

}  // namespace

void allocate_tokens(std::span<RingNode> nodes, const AllocationOptions& options) {
  std::set<std::string> growing_datacenters;
  for (const RingNode& node : nodes) {
    if (node.tokens.empty() && options.grouping_count != 0)
      growing_datacenters.insert(node.datacenter);
  }
  for (const std::string& datacenter : growing_datacenters) {
    std::vector<NodeId> ids = order_nodes(nodes);
    std::erase_if(ids, [&](NodeId id) { return nodes[id].datacenter != datacenter; });
    allocate_group_tokens(nodes, ids, options.grouping_count);
  }
  if (std::ranges::none_of(nodes, [](const RingNode& node) { return node.tokens.empty(); })) return;
  allocate_ungrouped_tokens(nodes, order_nodes(nodes), options.ungrouped_token_count);
}

}  // namespace widecore::cluster
