#include "server/event_publisher.h"

#include <map>

#include "cluster/cluster_service.h"
#include "cluster/membership/reachability.h"
#include "server/cql_server.h"

namespace widecore::server {
namespace {

using cluster::ClusterMetadata;
using cluster::Liveness;
using protocol::NodeChangeType;

constexpr Duration kLossConfirmationDelay = 30s;

protocol::NodeChange make_node_change(NodeChangeType type, const cluster::NodeInfo& node) {
  return {type, std::string(node.client_address.ip.view()), node.client_address.port};
}

// Drivers know a node by its address, so to them one that has moved is removed and added.
void publish_ring_changes(CqlServer& server, const ClusterMetadata& old_metadata,
                          const ClusterMetadata& new_metadata) {
  const auto is_listed_in = [](const ClusterMetadata& metadata, const cluster::NodeInfo& node) {
    return node.id < metadata.get_nodes().size() &&
           metadata.get_node(node.id).is_in_current_ring() &&
           metadata.get_node(node.id).client_address == node.client_address;
  };
  for (const cluster::NodeInfo& node : old_metadata.get_nodes()) {
    if (!node.is_in_current_ring() || is_listed_in(new_metadata, node)) continue;
    const bool is_address_in_use =
        std::ranges::any_of(new_metadata.get_nodes(), [&](const cluster::NodeInfo& other) {
          return other.is_in_current_ring() && other.client_address == node.client_address;
        });
    server.publish_event(make_node_change(
        is_address_in_use ? NodeChangeType::moved : NodeChangeType::removed, node));
  }
  for (const cluster::NodeInfo& node : new_metadata.get_nodes()) {
    if (node.is_in_current_ring() && !is_listed_in(old_metadata, node)) {
      server.publish_event(make_node_change(NodeChangeType::added, node));
    }
  }
}

// Some drivers stop using a node after a DOWN event. A node outside of a majority may be the one
// that is cut off, so it reports unreachable peers as down only while it is in a majority.
class StatusPublisher {
 public:
  StatusPublisher(const cluster::ClusterService& cluster, CqlServer& server)
      : cluster_(cluster), server_(server) {}

  void operator()(NodeId node, Liveness old_liveness, Liveness new_liveness) {
    if (new_liveness == old_liveness) return;
    // A node that is cut off keeps losing peers, so these were down for the whole majority.
    if (get_monotonic_time() >= last_loss_time_ + kLossConfirmationDelay) {
      std::erase_if(is_reported_by_lost_peer_, [](const auto& entry) { return entry.second; });
    }
    if (new_liveness == Liveness::down) last_loss_time_ = get_monotonic_time();
    if (new_liveness == Liveness::serving) {
      is_reported_by_lost_peer_.erase(node);
      publish_status(NodeChangeType::up, node);
    } else if (old_liveness == Liveness::serving) {
      // What a node has announced itself is also true in a minority.
      if (new_liveness == Liveness::up || cluster_.has_announced_stop(node) ||
          node == cluster_.get_metadata()->get_local_node().id) {
        publish_status(NodeChangeType::down, node);
      } else {
        is_reported_by_lost_peer_.emplace(node, false);
      }
    }
    publish_lost_peers();
  }

 private:
  void publish_lost_peers() {
    const bool should_report = cluster::is_in_majority(cluster_);
    for (auto& [peer, is_reported] : is_reported_by_lost_peer_) {
      if (std::exchange(is_reported, should_report) == should_report) continue;
      if (should_report || cluster_.get_metadata()->get_node(peer).is_participant()) {
        publish_status(should_report ? NodeChangeType::down : NodeChangeType::up, peer);
      }
    }
    std::erase_if(is_reported_by_lost_peer_, [&](const auto& entry) {
      return !cluster_.get_metadata()->get_node(entry.first).is_participant();
    });
  }

  void publish_status(NodeChangeType type, NodeId node) {
    const cluster::Topology& topology = cluster_.get_metadata()->get_topology();
    if (!topology.owns_client_address(topology.nodes[node])) return;
    server_.publish_event(make_node_change(type, topology.nodes[node]));
  }

  const cluster::ClusterService& cluster_;
  CqlServer& server_;
  // For each peer that became unreachable while it served: whether its last event was DOWN.
  std::map<NodeId, bool> is_reported_by_lost_peer_;
  MonotonicTime last_loss_time_;
};

}  // namespace

void publish_cluster_events(cluster::ClusterService& cluster, CqlServer& server) {
  cluster.add_metadata_listener(
      [&server](const ClusterMetadata& old_metadata, const ClusterMetadata& new_metadata) {
        publish_ring_changes(server, old_metadata, new_metadata);
        for (const SchemaEvent& event :
             diff_schemas(old_metadata.get_schema(), new_metadata.get_schema())) {
          server.publish_event(event);
        }
      });
  cluster.add_liveness_listener(StatusPublisher(cluster, server));
}

}  // namespace widecore::server
