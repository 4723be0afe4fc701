#include "cluster/reachability.h"

#include "cluster/cluster_service.h"

namespace widecore::cluster {

bool is_in_minority(const ClusterService& cluster) {
  size_t up_count = 0;
  size_t down_count = 0;
  for (const NodeInfo& node : cluster.get_metadata()->get_nodes()) {
    if (node.is_participant()) ++(cluster.is_node_up(node.id) ? up_count : down_count);
  }
  return down_count > up_count;
}

}  // namespace widecore::cluster
