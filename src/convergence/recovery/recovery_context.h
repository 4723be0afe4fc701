#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_service.h"
#include "convergence/recovery/recovery_gate.h"
#include "convergence/recovery/recovery_messages.h"
#include "convergence/recovery/replicated_spans.h"
#include "replication/coordinator.h"
#include "replication/delivery/delivery_tracker.h"
#include "rpc/rpc_service.h"
#include "runtime/metrics.h"
#include "storage/store.h"

namespace widecore::convergence {

class PurgeService;
class RepairService;

// The services of one core. Each is used only on that core.
struct RecoveryCore {
  storage::Store* store = nullptr;
  cluster::ClusterService* cluster = nullptr;
  replication::Coordinator* coordinator = nullptr;
  RepairService* repair = nullptr;
  RecoveryGate* gate = nullptr;
  const PurgeGate* purge_gate = nullptr;
  rpc::RpcService* rpc = nullptr;
};

// The state that the parts of recovery and of topology changes share, on core 0.
class RecoveryContext {
 public:
  RecoveryContext(rpc::RpcService& rpc_service, std::vector<RecoveryCore> recovery_cores,
                  PurgeService& purge_service, std::string state_path);

  // Starts a new boot, durably, and records what the local files show to be lost.
  Task<Result<>> load_state(bool has_saved_metadata);
  // Completes when the state as of the call is durable. Concurrent calls share writes.
  Task<Result<>> save_state();
  // Whether the last write of the state failed.
  bool has_save_error() const { return has_save_error_; }
  // Completes when every core's gate reflects `unverified`, `released` and the losses as of the
  // call.
  Task<> publish_restrictions();

  // Publishes and saves the losses that were added to the state, and wakes the rebuilder.
  Task<Result<>> commit_losses();
  // Durably notes on all cores that `peers` may lack data that no replay will deliver.
  Task<Result<>> request_repairs(
      std::set<NodeId> peers,
      replication::RepairCause cause = replication::RepairCause::copied_range);
  void add_loss(const Loss& loss);
  // The loss stays in `state` until remove_rebuilt_losses(), which add_loss() calls too.
  void mark_loss_rebuilt(const Loss& loss) { rebuilt_losses_.push_back(loss); }
  void remove_rebuilt_losses();
  void add_loss_on_all_cores(Loss loss);
  void add_total_loss(bool is_damaged, std::string_view reason);
  // Whether this process has called add_total_loss(), which covers all earlier boots.
  bool has_total_loss() const { return has_total_loss_; }

  bool is_purge_state_known() const { return cores[0].purge_gate->is_state_known(); }

  // Updates and returns the position of the present boot. The Witness calls it in each period, so a
  // long interval between two calls counts as a pause. So does an isolation from all peers.
  Task<DiskPosition> capture_position();
  bool is_disk_verified() const { return unverified.is_empty() && pending_pull_sources.empty(); }
  // Includes the ranges that outdated metadata may lack.
  bool are_all_ranges_verified() const {
    return unverified.is_empty() && (unknown.is_empty() || has_total_loss_);
  }
  // Copies what the next boot must know of this one's verification into the state.
  void record_verification_progress();
  // Call if the operator ends the verification without the witnesses that it needs.
  void record_skipped_verification();
  // Sets `barrier_exclusions`, unless it is set. Errors: unavailable: there is no metadata quorum.
  Task<Result<>> pass_log_barrier();

  cluster::ClusterService& get_cluster() const { return *cores[0].cluster; }
  std::shared_ptr<const cluster::ClusterMetadata> get_metadata() const {
    return get_cluster().get_metadata();
  }
  std::string format_node(NodeId id) const;
  // Errors: unauthorized: `cluster_id` is another cluster's. not_ready: `node` is not known yet.
  Result<> check_sender(const Uuid& cluster_id, NodeId node = 0) const;

  // Fills in the request's cluster id and, if it has one, its sender.
  template <typename Request>
  Task<Result<typename Request::Response>> call_node(NodeId id, Request request, Duration timeout) {
    const cluster::ClusterMetadata& metadata = *get_cluster().get_metadata();
    request.cluster_id = metadata.get_topology().cluster_id;
    if constexpr (requires { request.node; }) request.node = metadata.get_local_node_id();
    return rpc.call(metadata.get_node(id).get_endpoint(), request, get_monotonic_time() + timeout);
  }

  // Runs `function(const RecoveryCore&)` on every core.
  template <typename Function>
  auto run_on_cores(Function function) {
    return run_on_all_cores([this, function] { return function(cores[get_core_id()]); });
  }

  rpc::RpcService& rpc;
  const std::vector<RecoveryCore> cores;
  PurgeService& purge;
  RecoveryState state;
  // `state` as of load_state(). Its witnesses are those of the earlier boots.
  RecoveryState initial_state;
  // These four are those of the last DiskAssessment.
  TableSpans unverified = TableSpans::make_all_tables();
  TableSpans unchecked = TableSpans::make_all_tables();
  TableSpans unwitnessed = TableSpans::make_all_tables();
  TableSpans unknown;
  // The exclusions at a time after the start of this process, and before it has resumed.
  std::optional<std::set<Exclusion>> barrier_exclusions;
  // Witnesses that cannot replay what this node may have acknowledged last. Until it has pulled
  // from them it serves no reads, but it does serve pulls, so that two such nodes do not deadlock.
  std::set<NodeId> pending_pull_sources;
  // The peers that have answered this process. See RecoveryState::active_witnesses.
  std::map<NodeId, ObservationRun> active_witnesses;
  // Given to other nodes. A read that was planned earlier must not find them empty.
  TableSpans released;
  // Spans with a purge round that a peer has reported, and that the local purge state may lack.
  TableSpans missed_purge_rounds;
  // What each peer had lost, or not verified, at its last fence.
  std::map<NodeId, TableSpans> peer_losses;
  // Those of `peer_losses` whose data is damaged, and may have been needed for a quorum.
  std::map<NodeId, TableSpans> peer_damage;
  std::map<NodeId, uint64_t> peer_boot_ids;  // Of the processes that reported `peer_losses`.
  // AcknowledgementFenceResponse::delivery_exclusions by peer. They cannot grow while this node has
  // a loss.
  std::map<NodeId, std::set<Exclusion>> peer_deliveries;
  // The witnesses or sources that did not answer their last fence.
  std::set<NodeId> unreachable_peers;
  // The greatest epoch of a witness. Until the local metadata has it, tables may be unknown here.
  MetadataEpoch witness_epoch;
  // Set once a peer has reported its epoch, or the node has found that it has no peers.
  bool is_schema_confirmed = false;
  // Set from add_total_loss() until no loss remains.
  bool is_total_loss_pending = false;
  // The peers that the Witness has observed with a verified disk since add_total_loss().
  std::set<NodeId> peers_observed_since_loss;
  Event has_new_losses;
  // Why the last round of the RangeRebuilder left losses.
  std::string rebuild_wait_reason;
  // If set, add_loss() calls it, also for a dropped table, whose loss is never copied.
  std::function<void(const Loss&)> loss_listener;

 private:
  // While the schema is unverified or a pull is pending, it records only the absent witnesses.
  void record_active_witnesses();

  const std::string state_path_;
  Semaphore save_mutex_{1};
  Semaphore publication_mutex_{1};
  ByteBuffer saved_contents_;
  uint64_t saved_gain_count_ = 0;
  uint64_t added_loss_count_ = 0;
  std::vector<Loss> rebuilt_losses_;
  MonotonicTime last_capture_time_ = get_monotonic_time();
  bool was_isolated_ = true;  // At the last capture_position(). A starting node has no peer yet.
  bool has_save_error_ = false;
  bool has_total_loss_ = false;
  bool has_skipped_verification_ = false;
  Counter& total_losses_ = register_counter("widecore_recovery_disk_losses_total",
                                            "Times that the disk was found empty, old or damaged.");
};

}  // namespace widecore::convergence
