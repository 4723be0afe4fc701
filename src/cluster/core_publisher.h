#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_service.h"
#include "cluster/metadata_log/metadata_state.h"
#include "runtime/synchronization.h"

namespace widecore::cluster {

// Copies the metadata and the node statuses from core 0 to the ClusterService of every core.
class CorePublisher {
 public:
  CorePublisher(std::vector<ClusterService*> services_by_core, NodeId local_node_id)
      : services_by_core_(std::move(services_by_core)), local_node_id_(local_node_id) {}

  // These complete when all cores have their arguments. Calls must not overlap.
  Task<> publish_metadata(const MetadataState& state, const std::set<TableId>& blocked_tables);
  Task<> publish_blocked_tables(const std::set<TableId>& blocked_tables);
  const std::set<TableId>& get_blocked_tables() const {
    return services_by_core_[0]->blocked_tables_;
  }
  // Until this call, the cores exchange only control messages with other nodes. They must have
  // metadata.
  Task<> admit_peers();

  // Publishes `status` in the background.
  void update_status(NodeId id, const NodeStatus& status);
  // Completes when all cores have the earlier updates.
  Task<> flush_statuses();

 private:
  Task<> publish_addresses(const Topology& topology);

  std::vector<ClusterService*> services_by_core_;
  NodeId local_node_id_;
  std::map<NodeId, NodeStatus> pending_statuses_;
  Semaphore status_mutex_{1};
};

}  // namespace widecore::cluster
