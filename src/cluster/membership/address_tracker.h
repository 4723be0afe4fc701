#pragma once

#include <set>
#include <span>

#include "cluster/membership/failure_detector.h"
#include "cluster/membership/start_progress.h"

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

  // `disk_claim_version` is that of the last claim that belongs to the data directory.
  // `save_attempt` stores the version of each new claim before it is published.
  void start(uint64_t disk_claim_version, bool continues_claim, uint64_t machine_fingerprint,
             std::function<Task<>(uint64_t)> save_attempt);

  // Whether the greatest known claim of the local node is that of this process.
  bool owns_identity() const;
  std::optional<uint64_t> get_claim_version() const { return claim_version_; }
  // Of the claim that the last one of this process has replaced.
  uint64_t get_superseded_claim_version() const { return superseded_claim_version_; }
  // Makes owns_identity() true, and tells the reachable members. If it is false, this waits for
  // one other member, without a time limit. If another disk has superseded the local one, it waits
  // for StartProgress::force_takeover().
  // Errors: invalid_configuration: another process runs as this node, or a member is too old.
  Task<Result<>> claim_identity();
  // Like claim_identity(), but waits until so many nodes have saved the claim that the earlier
  // process of this node can complete no quorum, even if it has restarted after a drain. This
  // one `has_data` if it has the data directory of that process, or a copy. `list_banned_nodes`
  // returns nodes with which that process will never exchange data.
  using BannedNodeSource = std::function<Task<std::set<NodeId>>()>;
  Task<Result<>> fence_predecessor(bool has_data, BannedNodeSource list_banned_nodes);
  // False while an earlier process may be able to use the local vote in a majority.
  bool is_predecessor_vote_fenced() const { return is_predecessor_vote_fenced_; }
  // Completes when the exchanges that were requested before the call have ended.
  Task<> wait_for_exchanges();
  // From now on, the process ends when owns_identity() becomes false. Its peers have then fenced
  // it, and only a start verifies a disk. It starts again if the later claim is from this machine.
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
  std::set<NodeId> list_missing_voters(const std::set<NodeId>& fenced_nodes) const;
  Task<std::set<NodeId>> list_missing_replicas(const std::set<NodeId>& fenced_nodes,
                                               const std::set<NodeId>& banned_nodes);
  bool is_disk_superseded() const;
  bool is_claim_from_this_machine() const;
  // Publishes a claim, or else waits briefly if the disk is superseded.
  Task<> attempt_claim(std::vector<rpc::Endpoint> peers);
  Task<> publish_claim(std::vector<rpc::Endpoint> peers);
  Task<Result<AddressResponse>> exchange_claims(rpc::Endpoint peer,
                                                std::optional<NodeId> probed_node = {});
  Task<Result<AddressResponse>> answer_request(rpc::Endpoint source, AddressRequest request);
  Task<bool> is_running_elsewhere(NodeId id, SocketAddress address);
  Task<> run_requested_exchange(rpc::Endpoint peer);
  Task<> query_own_claim(rpc::Endpoint peer);
  Result<AddressClaim> answer_claim_query(const ClaimQuery& query) const;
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
  bool is_predecessor_vote_fenced_ = false;
  std::optional<uint64_t> claim_version_;
  uint64_t disk_claim_version_ = 0;
  std::function<Task<>(uint64_t)> save_attempt_;
  uint64_t machine_tag_ = 0;  // The lowest bits of each claim version of this process.
  uint64_t superseded_claim_version_ = 0;
  std::set<rpc::Endpoint> pending_peers_;
  ConditionVariable exchange_ended_;
  std::vector<SocketAddress> logged_addresses_;  // By NodeId.
  Counter& address_changes_ =
      register_counter("widecore_node_address_changes_total",
                       "Changes of a member's address that this node has seen.");
};

}  // namespace widecore::cluster
