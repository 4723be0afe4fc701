#include "cluster/membership/reachability.h"

#include "cluster/cluster_service.h"

namespace widecore::cluster {
namespace {

// Returns the number of participants that are up, minus the number of those that are down.
int count_surplus_up_nodes(const ClusterService& cluster) {
  int surplus = 0;
  for (const NodeInfo& node : cluster.get_metadata()->get_nodes()) {
    if (node.is_participant()) surplus += cluster.is_node_up(node.id) ? 1 : -1;
  }
  return surplus;
}

}  // namespace

bool is_in_majority(const ClusterService& cluster) { return count_surplus_up_nodes(cluster) > 0; }

}  // namespace widecore::cluster
