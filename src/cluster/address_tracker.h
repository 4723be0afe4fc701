#pragma once

#include <set>
#include <span>

#include "cluster/failure_detector.h"
#include "cluster/start_progress.h"

namespace widecore::cluster {

// Claims the local addresses for the local node, spreads the claims of all nodes, and ends the
// process if another one has claimed its identity. It runs on core 0.
// See journal/design/address-changes.md.
class AddressTracker {
 public:
  AddressTracker(const ClusterOptions& options, NodeId local_node_id, rpc::RpcService& rpc,
                 Transport& transport, MetadataReplica& replica, FailureDetector& failure_detector,
                 StartProgress& progress)
      : options_(options),
        local_node_id_(local_node_id),
        rpc_(rpc),
        transport_(transport),
        replica_(replica),
        failure_detector_(failure_detector),
        progress_(progress) {}

  void start();

  // Whether the topology has the addresses of this process for the local node.
  bool owns_identity() const;
  // Makes owns_identity() true, and tells the reachable members. If it is false, this waits for
  // one other member, without a time limit.
  // Errors: invalid_configuration: another process runs as this node, or a member is too old.
  Task<Result<>> claim_identity();
  // Like claim_identity(), but waits until so many nodes have saved the claim that the earlier
  // process of this node can complete no quorum, even if it has restarted after a drain. If
  // this one `has_data`, it waits for none of `lost_nodes`, whose removal or succession may need
  // its vote. The fence can then be provisional, and a call without `lost_nodes` must complete it.
  Task<Result<>> fence_predecessor(bool has_data, const std::set<NodeId>& lost_nodes);
  bool is_fence_provisional() const { return provisional_fence_nodes_.has_value(); }
  // Whether the earlier process needs some of `nodes` for a majority of the voters, or can form
  // none. The fence must be provisional.
  bool is_vote_fenced_without(std::set<NodeId> nodes) const;
  // Completes when the exchanges that were requested before the call have ended.
  Task<> wait_for_exchanges();
  // From now on, the process ends when owns_identity() becomes false. Its peers have then fenced
  // it, and only a start verifies a disk.
  void enforce_ownership();
  // Call after each publication of the metadata.
  void handle_publication();

  // Exchanges claims with `peer` in the background.
  void request_exchange(const rpc::Endpoint& peer);
  // Exchanges claims with those of `peers` that answer soon, and returns their number.
  Task<size_t> exchange_with_peers(std::vector<rpc::Endpoint> peers);

 private:
  struct ProbeResult {
    std::vector<rpc::Endpoint> peers;   // The processes that have answered.
    std::set<NodeId> confirming_nodes;  // See AddressResponse::is_confirmation.
  };

  Task<Result<ProbeResult>> probe_for_other_process();
  Task<std::set<NodeId>> list_missing_nodes(bool has_data, const std::set<NodeId>& fenced_nodes);
  Task<> publish_claim(std::vector<rpc::Endpoint> peers);
  Task<Result<AddressResponse>> exchange_claims(rpc::Endpoint peer,
                                                std::optional<NodeId> probed_node = {});
  Task<Result<AddressResponse>> answer_request(rpc::Endpoint source, AddressRequest request);
  Task<bool> is_running_elsewhere(NodeId id, SocketAddress address);
  Task<> run_requested_exchange(rpc::Endpoint peer);
  Task<> run_seed_loop();
  Task<> run_seed_connection_loop();
  bool needs_seeds() const;
  const NodeInfo& get_local_node() const { return replica_.get_topology().nodes[local_node_id_]; }

  const ClusterOptions& options_;
  const NodeId local_node_id_;
  rpc::RpcService& rpc_;
  Transport& transport_;
  MetadataReplica& replica_;
  FailureDetector& failure_detector_;
  StartProgress& progress_;
  bool is_ownership_enforced_ = false;
  std::optional<std::set<NodeId>> provisional_fence_nodes_;  // Those that have saved the claim.
  std::set<rpc::Endpoint> pending_peers_;
  ConditionVariable exchange_ended_;
  std::vector<SocketAddress> logged_addresses_;  // By NodeId.
  Counter& address_changes_ =
      register_counter("widecore_node_address_changes_total",
                       "Changes of a member's address that this node has seen.");
};

}  // namespace widecore::cluster
