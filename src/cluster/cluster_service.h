#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/cluster_metadata.h"
#include "cluster/cluster_options.h"
#include "cluster/membership/node_status.h"
#include "cluster/membership/topology_change.h"
#include "cluster/schema/statement_order.h"
#include "runtime/synchronization.h"
#include "runtime/task.h"

namespace widecore::rpc {
class RpcService;
struct LogHistory;
}  // namespace widecore::rpc

namespace widecore::cluster {

class ClockGate;
class ClusterController;
class RequestRefusal;
class StartProgress;

// The metadata log as the local node sees it.
struct ConsensusStatus {
  std::vector<NodeId> voters;
  std::optional<NodeId> leader;
  // A removed node or a lost Raft state, which `voters` omits, still counts towards the quorum.
  bool has_former_voter = false;
};

// Refuses a schema change. It runs on core 0, with a schema that has every change which was
// committed before the statement started.
using SchemaPrecondition = std::function<Result<>(const Schema& schema)>;

// One core's view of the cluster. The metadata log and the failure detector run on core 0, which
// sends their results to the other cores. Every function may be called on any core, on that core's
// instance, unless it says otherwise. Those that need core 0 and return a Result also have the
// errors of run_on_core_until().
class ClusterService {
 public:
  ClusterService(rpc::RpcService& rpc, ClusterOptions options);
  ~ClusterService();

  // Loads the persisted metadata, or else founds or joins a cluster, waiting for the seeds without
  // a time limit. A restart needs no other node. On success all cores have metadata, and the
  // reachable peers are marked up. Call on core 0, after RpcService::start_listening(), with the
  // instances of all cores by core id. Only the add_ functions may be called earlier.
  // Errors: invalid_configuration: the options contradict the persisted metadata, or the cluster
  //         refuses the node. unsupported_version, and those of the filesystem.
  Task<Result<>> start(std::vector<ClusterService*> services_by_core);

  // The current snapshot. Copy the pointer to use it after a suspension.
  const std::shared_ptr<const ClusterMetadata>& get_metadata() const { return metadata_; }

  // Whether this core may assign timestamps. ClockService updates it.
  ClockGate& get_clock_gate() const { return *clock_gate_; }
  // Whether this core may start requests.
  RequestRefusal& get_request_refusal() const { return *request_refusal_; }
  rpc::RpcService& get_rpc() const { return rpc_; }

  bool has_announced_stop(NodeId id) const { return statuses_[id].has_announced_stop; }
  // The local node is always up, and any other that is not a participant is down.
  bool is_node_up(NodeId id) const { return get_liveness(id) != Liveness::down; }
  Liveness get_liveness(NodeId id) const {
    return id < statuses_.size() ? statuses_[id].liveness : Liveness::down;
  }
  // The value for system.local and system.peers. A node reports a version once all of its cores
  // have it. A peer that is down is given the local node's, so that drivers do not wait for it.
  Uuid get_schema_version(NodeId id) const;

  // Listeners run on this core, inline, after the change is visible here. They are not called for
  // the first snapshot. One call may cover several entries of the log, or none if only addresses
  // have changed.
  using MetadataListener =
      std::function<void(const ClusterMetadata& old_metadata, const ClusterMetadata& new_metadata)>;
  void add_metadata_listener(MetadataListener listener);
  // `node` is always in get_metadata().
  using LivenessListener =
      std::function<void(NodeId node, Liveness old_liveness, Liveness new_liveness)>;
  void add_liveness_listener(LivenessListener listener);

  // Applies `change` exactly once, linearizably. Also if the change is rejected, this completes
  // only when all local cores have applied the log up to it, and the live peers have too or
  // schema_agreement_timeout has expired. It also waits until no quorum can use a definition
  // that this change, or an earlier one of the same tables, has ended: see SchemaBarrier.
  // Errors: those of `precondition` and of apply_schema_change(), unchanged.
  //         invalid_configuration: see apply_schema_change() in
  //         cluster/membership/topology_change.h. unavailable: nothing was applied: no metadata
  //         quorum, too few replicas, or a DROP or TRUNCATE whose `origin` shows that a later
  //         statement has overtaken it. timeout: the change may or may not be applied, or too few
  //         replicas confirmed it.
  Task<Result<>> change_schema(SchemaChange change, SchemaPrecondition precondition = {},
                               StatementOrigin origin = {});

  // Whether this core has a TableChange::redefinition of the table, but some quorum may still
  // accept the old definition. No request for the table may start meanwhile.
  bool is_table_blocked(TableId table_id) const { return blocked_tables_.contains(table_id); }
  // Returns false if the table is still blocked at `deadline`.
  Task<bool> wait_for_table_release(TableId table_id, MonotonicTime deadline) const;

  // Applies `change` exactly once, and completes when all local cores have it.
  // Errors: those of apply_topology_change(); unavailable and timeout as above.
  Task<Result<>> change_topology(TopologyChange change);

  // Completes when all local cores have every change that was committed before the call.
  // Errors: unavailable: there is no metadata quorum.
  Task<Result<>> catch_up_with_log();
  // Like catch_up_with_log(), but first commits the address claim of this process. A suspension
  // that is still in force afterwards ends for no earlier process of this node.
  // Errors: unavailable, timeout: there is no metadata quorum.
  Task<Result<>> pass_log_barrier();
  // Completes when all local cores have every schema change that succeeded before the call. It
  // needs no leader. Errors: unavailable: most voters do not answer. timeout.
  Task<Result<>> catch_up_with_voters();
  // Completes when all local cores have every change that one of `nodes` had before the call.
  // Errors: unavailable: none answers. timeout.
  Task<Result<>> catch_up_with_any_node(std::vector<NodeId> nodes);

  // Completes when all local cores have `epoch`, which `source`, a core 0, has. It needs neither
  // the metadata quorum nor a writable disk. Concurrent calls share fetches.
  // Errors: timeout. not_ready: the node is starting.
  Task<Result<>> fetch_metadata(rpc::Endpoint source, MetadataEpoch epoch, MonotonicTime deadline);
  // A restart does not revert this epoch. On a full or slow disk it is behind get_metadata(). Core
  // 0.
  MetadataEpoch get_saved_epoch() const;
  // Returns the metadata with which the process started, and null in later calls. Core 0.
  std::shared_ptr<const ClusterMetadata> take_initial_metadata() {
    return std::move(initial_metadata_);
  }

  // Returns false if this core does not have `epoch` by `deadline`.
  Task<bool> wait_for_epoch(MetadataEpoch epoch, MonotonicTime deadline) const;

  // Tells the peers that this node is now `serving`, or `down` because it is about to stop. It
  // waits for the reachable neighbours, for at most probe_timeout.
  Task<> announce_liveness(Liveness liveness);

  Task<ConsensusStatus> get_consensus_status();
  // False until this node's Raft state is verified, and while a lost vote is not replaced. Core 0.
  bool is_metadata_group_complete() const;

  // Core 0, also before and during start().
  StartProgress& get_start_progress();
  // Records the operator's assertion that the disk was not restored from a copy, and that no
  // earlier process of this node runs. This process then waits for no voter that is down, and skips
  // the address fence. Returns whether it was in such a wait. Core 0, also before and during
  // start().
  bool confirm_disk();
  // Has the newest known addresses. Null until the node is a member. Core 0, also during start().
  std::shared_ptr<const Topology> get_known_topology() const;
  // What keeps this node from the metadata log. Each text follows the node's name. Core 0.
  std::vector<std::string> list_problems() const;
  // See NodeStorage::has_failing_save(). Core 0.
  bool has_failing_save() const;
  // Starts a new metadata group from what the reachable members have. Core 0.
  // Errors: invalid_argument: the log has a quorum. Those of replace_raft_group().
  Task<Result<>> recover_metadata_quorum(std::set<NodeId> lost_nodes);

 private:
  friend class CorePublisher;

  void install_metadata(std::shared_ptr<const ClusterMetadata> metadata);
  void install_blocked_tables(const std::set<TableId>& blocked_tables);
  void install_history(const rpc::LogHistory& history);
  void install_addresses(const Topology& topology, NodeId local_node_id);
  // Until install_addresses() has the addresses of `topology`.
  void ban_moved_nodes(const Topology& topology);
  void admit_peers();
  void install_status(NodeId id, const NodeStatus& status);
  void refresh_status(NodeId id);

  rpc::RpcService& rpc_;
  const std::unique_ptr<ClockGate> clock_gate_;
  const std::unique_ptr<RequestRefusal> request_refusal_;
  std::unique_ptr<ClusterController> owned_controller_;  // On core 0 only.
  ClusterController* controller_ = nullptr;              // Core 0's; used only there.
  std::shared_ptr<const ClusterMetadata> metadata_;
  std::shared_ptr<const ClusterMetadata> initial_metadata_;
  std::set<TableId> blocked_tables_;
  bool admits_peers_ = false;  // See CorePublisher::admit_peers().
  mutable ConditionVariable metadata_changed_;
  std::vector<NodeStatus> statuses_;  // By NodeId, for the nodes of metadata_.
  // By NodeId. Gossip about a new node may arrive before the node itself.
  std::vector<NodeStatus> reported_statuses_;
  std::vector<MetadataListener> metadata_listeners_;
  std::vector<LivenessListener> liveness_listeners_;
};

}  // namespace widecore::cluster
