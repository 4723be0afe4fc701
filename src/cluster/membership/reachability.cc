#include "cluster/membership/reachability.h"

#include "cluster/cluster_service.h"
#include "model/quorum_rule.h"

namespace widecore::cluster {

bool is_in_majority(const ClusterService& cluster) {
  size_t participant_count = 0;
  size_t up_count = 0;
  for (const NodeInfo& node : cluster.get_metadata()->get_nodes()) {
    if (!node.is_participant()) continue;
    ++participant_count;
    up_count += cluster.is_node_up(node.id);
  }
  return is_quorum(up_count, participant_count);
}

}  // namespace widecore::cluster
