#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/clock/clock_service.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/first_write_tracker.h"
#include "convergence/purge/floor_service.h"
#include "convergence/purge/purge_gate.h"
#include "convergence/purge/purge_messages.h"
#include "replication/coordinator.h"
#include "rpc/rpc_service.h"

namespace widecore::convergence {

struct PurgeOptions {
  std::string state_path;  // The file of the node's PurgeState.
  // The clock skew plus delay that a client's write may have and never be refused.
  Duration margin = 5min;
};

// What PurgeService needs from one core. It uses the members only on that core.
struct PurgeCore {
  PurgeGate* gate = nullptr;
  cluster::ClusterService* cluster = nullptr;
  replication::Coordinator* coordinator = nullptr;
  storage::Store* store = nullptr;
};

// A purge round between its two halves.
struct PurgeRound {
  Token first_token = 0;
  Token last_token = 0;
  // Its schema lists the tables to repair.
  std::shared_ptr<const cluster::ClusterMetadata> metadata;
  WallSeconds min_write_time = 0;
  // At most min_write_time. Every logged batch from before it was complete when the round began.
  WallSeconds min_replay_time = 0;
  // The greatest PurgeState::get_backward_step_time() of a replica after the repair.
  WallSeconds backward_step_time = 0;
  // No batch log from this table id on existed when the batches were settled.
  TableId settled_table_id_limit;
  // The answer of each replica of any keyspace. If its process restarts, the round fails.
  std::map<NodeId, PurgeProbeResponse> probes;
};

// The greatest state of one token among the replicas that have answered.
struct ReportedRangeState {
  RangePurgeState state;
  bool has_all_replicas = true;
};

// Advances the purge horizon of token ranges, and takes part in the rounds of other nodes, as
// docs/internals/purging.md describes. One instance per node, used on core 0 only. Rounds may
// overlap, fail at any step, and be repeated.
class PurgeService {
 public:
  // `cores` is indexed by core id.
  PurgeService(rpc::RpcService& rpc, cluster::ClockService& clock, std::vector<PurgeCore> cores,
               PurgeOptions options);

  // Loads the state into the gates. Call it before any core stores a mutation. If the file is
  // damaged, the gates admit nothing until start_service() has learned the state from the peers.
  // Errors: io_error, unsupported_version.
  Task<Result<>> load_state();
  // Call once the node has cluster metadata.
  Task<> start_service();

  // Starts a round for the tokens from `first_token` through `last_token`, which must lie in one
  // range of the ring. Errors: those of a call to any of the replicas.
  Task<Result<PurgeRound>> begin_round(Token first_token, Token last_token);
  // Advances the horizon. Call it only after a repair that started after begin_round() returned has
  // synced the round's tokens, in all tables of round.metadata that still exist, on all replicas,
  // or after catch-up has delivered all that any replica had then.
  // Errors: as begin_round(). conflict: a replica has restarted, or the replicas have changed.
  Task<Result<>> complete_round(PurgeRound round);

  // `settle_batches(time)` returns a time, at most `time`, before which no logged batch is
  // unfinished or can still be stored. Until it is set, and while it fails, no horizon advances.
  using SettleFunction = std::function<Task<Result<WallSeconds>>(WallSeconds time)>;
  void set_settle_function(SettleFunction settle_batches) {
    settle_batches_ = std::move(settle_batches);
  }
  // Makes `nodes`, the replicas of all batch logs, refuse the client writes that were made before
  // the returned time, which is `time` unless one of their clocks is slow. The writes that they
  // admitted earlier are then visible. Errors: unavailable: a node is down. conflict: the topology
  // epoch is not `topology_epoch`.
  //         Those of a call.
  Task<Result<WallSeconds>> raise_write_cutoff(std::set<NodeId> nodes, WallSeconds time,
                                               MetadataEpoch topology_epoch);
  // Counts the new processes, which may have another disk, and the announcements of batch replays
  // that this node's probes have found. After either, a settling must read the batch logs whole.
  uint64_t get_probe_change_count() const { return probe_change_count_; }
  // Prepares writes of data that may have died before the horizon, and must still hide older data
  // that is written later. It starts a hold of the tables on all of their replicas, and returns 0.
  // If a replica's release has no holds, it returns a time that is past by the clocks of all of
  // them and after all horizons, to which the caller must raise earlier expiry times. Errors: those
  // of raise_write_cutoff() and of a replica's filesystem.
  Task<Result<WallSeconds>> suspend_purging(std::vector<TableId> table_ids);
  // Returns the greatest state that a replica has of `token`. Errors: as learn_from_peer().
  Task<Result<RangePurgeState>> fetch_range_state(Token token);
  // Call this before the replay of a batch that a settling may have missed, once a quorum has its
  // record. Returns the state of each of `tokens`. While the record exists, no round that has not
  // yet raised min_replay_time past the batch on the answering replicas does so, or raises a
  // horizon. Errors: unavailable, if no replica of some token answers.
  Task<Result<std::vector<ReportedRangeState>>> announce_batch_replay(
      std::span<const Token> tokens);

  // Durably merges the state of `node` into this node's. A node that has lost data of a range, or
  // is new to it, calls this for each source before it pulls the range. If has_cutoff_in_range()
  // then holds, it must discard what it has of the range and not merge it, because the tombstones
  // that it lost may no longer exist anywhere. Errors: those of the call and of the filesystem.
  Task<Result<>> learn_from_peer(NodeId node);
  // Durably sets PurgeState::has_erasure(). Errors: not_ready, and those of the filesystem.
  Task<Result<>> record_erasure();
  // Adds to PurgeState::get_permanent_losses(). While the state is damaged or cannot be saved, it
  // returns and retries in the background.
  Task<> record_permanent_losses(std::vector<PermanentLoss> losses);
  const PurgeState& get_state() const { return cores_[0].gate->get_state(); }
  FloorService& get_floor_service() { return floors_; }
  // The clock that bounds this node's cutoffs and horizons.
  cluster::ClockService& get_clock() { return clock_; }
  // Lowers the cutoffs, horizons, holds and floors of all nodes to the present, and returns false
  // if none was in the future. Only the operator knows whether the clocks are right now, or were
  // right before. Errors: those of ClockGate::check_local_clock() and of a call.
  Task<Result<bool>> reset_cutoffs();

 private:
  const std::shared_ptr<const cluster::ClusterMetadata>& get_metadata() const {
    return cores_[0].cluster->get_metadata();
  }
  template <typename Request>
  Task<Result<typename Request::Response>> call_node(NodeId node, Request request);
  Task<Result<PurgeProbeResponse>> handle_request(PurgeProbeRequest request);
  Task<Result<std::monostate>> handle_request(PurgeRaiseRequest request);
  Task<Result<std::optional<PurgeState>>> handle_request(PurgeStateRequest request);
  Task<Result<std::monostate>> handle_request(PurgeResetRequest request);

  using Probes = std::map<NodeId, PurgeProbeResponse>;
  Task<Result<Probes>> probe_nodes(std::set<NodeId> nodes, PurgeProbeRequest request);
  Task<Result<Probes>> probe_replicas(const PurgeRound& round);
  // The time before which the probed nodes may refuse client writes.
  WallSeconds choose_cutoff_time(const Probes& probes);
  // Sets the request's process_id and batch_replay_count for each node.
  Task<Result<>> raise_nodes(const Probes& probes, PurgeRaiseRequest request);
  Task<Result<>> raise_replicas(const PurgeRound& round, RangePurgeState range_state);
  uint64_t find_confirmed_floor_version(const PurgeRound& round, WallSeconds horizon_time) const;
  // The last two steps of a round.
  Task<Result<>> raise_cutoff_and_horizon(const PurgeRound& round, PurgeEpoch epoch);
  // Returns the latest time, up to `time`, before which all logged batches are known to be settled,
  // and the limit of the table ids that existed then. Both are 0 after a failure.
  Task<PurgeHorizon> settle_batches(WallSeconds time);
  Task<Result<PurgeState>> fetch_state(NodeId node, PurgeStateRequest request = {});
  Task<Result<>> merge_state(PurgeState addition);
  Task<> merge_with_retries(PurgeState addition);
  // While the state is damaged or cannot be saved, it returns and retries in the background.
  Task<> merge_or_defer(PurgeState addition);
  Task<> record_backward_step(Duration purge_offset);
  Task<> record_untracked_tables();
  Task<> write_tracking_marker();
  Task<> recover_state();
  Task<> learn_reset_and_holds();
  double measure_horizon_age() const;

  rpc::RpcService& rpc_;
  const std::vector<PurgeCore> cores_;
  const PurgeOptions options_;
  uint64_t process_id_ = get_random()();  // Also new after a PurgeReset.
  cluster::ClockService& clock_;
  FirstWriteTracker first_writes_;
  bool is_directory_new_ = false;  // At the start, it had no purge state and no rows.
  FloorService floors_{rpc_, clock_, cores_, options_.margin};
  FloorInstallation batch_log_floors_;  // Of the nodes of the last raise_write_cutoff().
  WaitGroup initial_learning_;          // Runs learn_reset_and_holds().
  Semaphore state_mutex_{1};
  // What the callers that wait for the mutex will add. One save stores all of it.
  PurgeState queued_additions_;
  // The last argument of record_backward_step(), and the reset that was in force then.
  std::optional<std::pair<Duration, PurgeReset>> last_purge_offset_;
  // The backward steps of this process, whether or not they are saved.
  PurgeState backward_steps_;
  SettleFunction settle_batches_;
  Semaphore settle_mutex_{1};
  uint64_t settle_attempt_count_ = 0;
  PurgeHorizon settled_;
  uint64_t settled_change_count_ = 0;  // probe_change_count_ at the start of the last settling.
  // By node: the process_id and batch_replay_count of its last probe.
  std::map<NodeId, std::pair<uint64_t, uint64_t>> last_probes_;
  uint64_t probe_change_count_ = 0;
  uint64_t batch_replay_count_ = 0;
  Counter& failed_settle_count_ = register_counter(
      "widecore_purge_batch_delays_total",
      "Times that the purge horizon was held back because a logged batch might be unfinished.");
  Counter& completed_rounds_ = register_counter("widecore_purge_rounds_total",
                                                "Purge rounds that this node led to completion.");
};

// Reads the file of PurgeOptions::state_path before a PurgeService exists.
// Errors: not_found, corruption, io_error, unsupported_version.
Task<Result<PurgeState>> read_purge_state(std::string path);

}  // namespace widecore::convergence
