#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "cluster/cluster_options.h"
#include "cluster/membership/start_progress.h"
#include "cluster/messages.h"
#include "cluster/metadata_log/node_storage.h"
#include "cluster/transport.h"

namespace widecore::cluster {

// The epoch of a founder's state.
inline constexpr MetadataEpoch kFirstEpoch{1};

// Errors: invalid_configuration: `identity` has another cluster than ClusterOptions::cluster_id.
Result<> check_cluster_id(const ClusterOptions& options, const NodeIdentity& identity);

// Makes a new node a member, and tells other new nodes about the cluster. It runs on core 0.
//
// Only the lowest seed founds a cluster, and only after every other seed has first denied having
// one and then durably recorded the new id. So while one seed keeps its disk, the seed list cannot
// yield a second cluster. Before that, each seed asks the nodes that have connected to it,
// and joins their cluster if that knows its seeds or its host id. If the cluster cannot tell,
// the operator decides. A node with ClusterOptions::cluster_id acts as if it had recorded that id.
class ClusterFormation {
 public:
  // `list_voter_addresses` and `find_topology` return nothing until the node is a member.
  ClusterFormation(const ClusterOptions& options, NodeIdentity identity, rpc::RpcService& rpc,
                   Transport& transport, NodeStorage& storage, StartProgress& progress,
                   const std::set<SocketAddress>& contacts,
                   std::function<std::vector<SocketAddress>()> list_voter_addresses,
                   std::function<const Topology*()> find_topology,
                   std::function<bool(NodeId)> is_node_up);

  // Founds or joins a cluster, without a time limit, and returns a state that includes
  // `local_node`. A founder's Raft state must then be bootstrapped from it. Errors:
  // invalid_configuration, unsupported_version: the node is refused. Those of NodeStorage.
  Task<Result<MetadataState>> become_member(NodeInfo local_node);

 private:
  enum class Recognition : uint8_t { unknown, ambiguous, known };

  // What one round of discovery requests to the other seeds found.
  struct Discovery {
    std::optional<Uuid> cluster_id;
    std::vector<SocketAddress> voter_addresses;
    std::optional<Error> unreachable_seed_error;
    // A peer that is connected, but has not answered in time.
    std::optional<SocketAddress> unresponsive_peer;
  };

  Task<Result<std::optional<MetadataState>>> attempt_membership(const NodeInfo& local_node);
  Task<Result<Discovery>> discover_cluster(std::vector<SocketAddress> seeds,
                                           DiscoveryRequest request);
  Task<Recognition> recognize_requester(const DiscoveryRequest& request) const;
  Task<Result<std::optional<MetadataState>>> attempt_join(const NodeInfo& local_node,
                                                          std::vector<SocketAddress> voters);
  MetadataState make_initial_state(NodeInfo local_node) const;
  // Does nothing if the node already has a cluster id.
  Task<Result<>> record_cluster_id(Uuid cluster_id, bool is_founding);
  bool is_lowest_seed() const;
  bool is_replacement() const { return options_.replaced_address || options_.replaced_host_id; }
  void report_wait(std::string_view reason);

  const ClusterOptions& options_;
  std::vector<SocketAddress> seeds_ = options_.seeds;
  NodeIdentity identity_;
  rpc::RpcService& rpc_;
  Transport& transport_;
  NodeStorage& storage_;
  StartProgress& progress_;
  const std::set<SocketAddress>& contacts_;  // The nodes that have connected to this one.
  const std::function<const Topology*()> find_topology_;
  const std::function<bool(NodeId)> is_node_up_;
  Semaphore identity_mutex_{1};
  // ClusterOptions::founding_delay after all other seeds had first answered.
  std::optional<MonotonicTime> founding_time_;
  // A contact that has answered with DiscoveryResponse::may_succeed_member.
  std::optional<SocketAddress> ambiguous_contact_;
  bool has_unreachable_voter_ = false;
};

}  // namespace widecore::cluster
