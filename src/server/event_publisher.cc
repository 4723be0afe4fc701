#include "server/event_publisher.h"

#include "cluster/cluster_service.h"
#include "server/cql_server.h"

namespace widecore::server {
namespace {

using cluster::ClusterMetadata;
using cluster::Liveness;
using protocol::NodeChangeType;

protocol::NodeChange make_node_change(NodeChangeType type, const cluster::NodeInfo& node) {
  return {type, std::string(node.client_address.ip.view()), node.client_address.port};
}

// Publishes `type` for each client address that is in the ring of `metadata` but not in that of
// `other`.
void publish_node_differences(CqlServer& server, NodeChangeType type,
                              const ClusterMetadata& metadata, const ClusterMetadata& other) {
  for (const cluster::NodeInfo& node : metadata.get_nodes()) {
    if (!node.is_in_current_ring()) continue;
    const bool is_in_other =
        node.id < other.get_nodes().size() && other.get_node(node.id).is_in_current_ring();
    if (!is_in_other) server.publish_event(make_node_change(type, node));
  }
}

}  // namespace

void publish_cluster_events(cluster::ClusterService& cluster, CqlServer& server) {
  cluster.add_metadata_listener(
      [&server](const ClusterMetadata& old_metadata, const ClusterMetadata& new_metadata) {
        publish_node_differences(server, NodeChangeType::removed, old_metadata, new_metadata);
        publish_node_differences(server, NodeChangeType::added, new_metadata, old_metadata);
        for (const SchemaEvent& event :
             diff_schemas(old_metadata.get_schema(), new_metadata.get_schema())) {
          server.publish_event(event);
        }
      });
  cluster.add_liveness_listener([&](NodeId node, Liveness old_liveness, Liveness new_liveness) {
    const bool is_serving = new_liveness == Liveness::serving;
    if (is_serving == (old_liveness == Liveness::serving)) return;
    server.publish_event(make_node_change(is_serving ? NodeChangeType::up : NodeChangeType::down,
                                          cluster.get_metadata()->get_node(node)));
  });
}

}  // namespace widecore::server
