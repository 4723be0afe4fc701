#pragma once

#include <optional>
#include <set>

#include "cluster/membership/cluster_formation.h"
#include "cluster/membership/membership_manager.h"
#include "cluster/metadata_log/fork_detector.h"
#include "cluster/metadata_log/log_client.h"

namespace widecore::cluster {

// Owns and starts the parts of the cluster module that run on core 0.
class ClusterController {
 public:
  ClusterController(rpc::RpcService& rpc, ClusterOptions options)
      : options_(std::move(options)), rpc_(rpc) {
    // A member may connect while start() loads the state, and then keeps that connection.
    rpc_.set_contact_listener([this](const SocketAddress& address) { contacts_.insert(address); });
  }

  // See ClusterService::start(). The other functions need it to have succeeded.
  Task<Result<>> start(std::vector<ClusterService*> services_by_core);

  // Errors: not_ready, timeout.
  Task<Result<>> fetch_metadata(rpc::Endpoint source, MetadataEpoch epoch, MonotonicTime deadline);
  // See the functions of ClusterService with these names.
  StartProgress& get_start_progress() { return start_progress_; }
  Task<Result<>> change_schema(const SchemaChange& change, const SchemaPrecondition& precondition,
                               StatementOrigin origin);
  Task<Result<>> change_topology(const TopologyChange& change);
  Task<Result<>> recover_metadata_quorum(std::set<NodeId> lost_nodes);
  Task<Result<>> pass_log_barrier();
  bool confirm_disk();
  std::shared_ptr<const Topology> get_known_topology() const {
    return member_ ? member_->replica.get_state().topology : nullptr;
  }
  std::vector<std::string> list_problems() const;
  bool has_failing_save() const { return storage_.has_failing_save(); }

  MetadataEpoch get_saved_epoch() const { return member_->replica.get_saved_epoch(); }
  LogClient& get_log_client() { return member_->log_client; }
  FailureDetector& get_failure_detector() { return member_->failure_detector; }
  ConsensusStatus get_consensus_status() const;
  bool is_metadata_group_complete() const {
    return member_->raft.is_verified() && has_all_voters();
  }

 private:
  // The parts that exist once the node is a member.
  struct Member {
    Member(ClusterController& controller, StoredNodeState stored, NodeId local_node_id);

    MetadataReplica replica;
    ForkDetector fork_detector;
    FailureDetector failure_detector;
    AddressTracker address_tracker;
    RaftDriver raft;
    MembershipManager membership_manager;
    LogClient log_client;
  };

  Task<Result<>> acquire_membership(const NodeInfo& local_node, StoredNodeState& stored);
  Result<NodeId> find_local_node_id(const StoredNodeState& stored,
                                    const NodeInfo& local_node) const;
  std::vector<SocketAddress> list_voter_addresses() const;
  // Saves in `identity_` whether an earlier process of `member` needs a fence. That process had the
  // metadata of `disk_epoch`.
  Task<> record_move(NodeInfo member, MetadataEpoch disk_epoch);
  Task<> try_save_identity();
  // These call AddressTracker::claim_identity() and, if needed, fence_predecessor(), and save the
  // result.
  Task<Result<>> claim_identity();
  Task<Result<>> take_over_identity();
  Task<std::set<NodeId>> list_nodes_banned_by_predecessor();
  Task<Result<>> announce_start();
  bool has_all_voters() const;
  Task<> wait_for_voters();

  const ClusterOptions options_;
  rpc::RpcService& rpc_;
  Transport transport_{rpc_};
  NodeStorage storage_{options_.directory};
  StartProgress start_progress_;
  NodeIdentity identity_;             // Set once the node is a member.
  std::set<SocketAddress> contacts_;  // The nodes that connected before this one was a member.
  std::optional<ClusterFormation> formation_;
  std::optional<CorePublisher> publisher_;
  std::unique_ptr<Member> member_;
  uint64_t logged_claim_version_ = 0;  // Of the last claim that this process has committed.
};

}  // namespace widecore::cluster
