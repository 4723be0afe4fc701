#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/cluster_service.h"
#include "replication/coordinator.h"
#include "replication/purge/purge_gate.h"
#include "replication/purge/purge_messages.h"
#include "rpc/rpc_service.h"

namespace widecore::replication {

struct PurgeOptions {
  std::string state_path;  // The file of the node's PurgeState.
  // The clock skew plus delay that a client's write may have and never be refused.
  Duration margin = 5min;
};

// What PurgeService needs from one core. It uses the members only on that core.
struct PurgeCore {
  PurgeGate* gate = nullptr;
  cluster::ClusterService* cluster = nullptr;
  Coordinator* coordinator = nullptr;
};

// A purge round between its two halves.
struct PurgeRound {
  Token first_token = 0;
  Token last_token = 0;
  // Its schema lists the tables to repair.
  std::shared_ptr<const cluster::ClusterMetadata> metadata;
  WallSeconds min_write_time = 0;
  // The process that answered for each replica of any keyspace. If one restarts, the round fails.
  std::map<NodeId, uint64_t> process_ids;
};

// Advances the purge horizon of token ranges, and takes part in the rounds of other nodes, as
// docs/purging.md describes. One instance per node, used on core 0 only. Rounds may overlap, fail
// at any step, and be repeated.
class PurgeService {
 public:
  // `cores` is indexed by core id.
  PurgeService(rpc::RpcService& rpc, std::vector<PurgeCore> cores, PurgeOptions options);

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
  // synced the round's tokens, in all tables of round.metadata that still exist, on all replicas.
  // Errors: as begin_round(). conflict: a replica has restarted, or the replicas have changed.
  Task<Result<>> complete_round(PurgeRound round);

  // Durably merges the state of `node` into this node's. A node that has lost data of a range, or
  // is new to it, calls this for each source before it pulls the range. If has_fenced_range() then
  // holds, it must discard what it has of the range and not merge it, because the tombstones that
  // it lost may no longer exist anywhere. Errors: those of the call and of the filesystem.
  Task<Result<>> learn_from_peer(NodeId node);
  const PurgeState& get_state() const { return cores_[0].gate->get_state(); }

 private:
  const std::shared_ptr<const cluster::ClusterMetadata>& get_metadata() const {
    return cores_[0].cluster->get_metadata();
  }
  template <typename Request>
  Task<Result<typename Request::Response>> call_node(NodeId node, Request request);
  Task<Result<PurgeProbeResponse>> handle_request(PurgeProbeRequest request);
  Task<Result<std::monostate>> handle_request(PurgeRaiseRequest request);
  Task<Result<std::optional<PurgeState>>> handle_request(PurgeStateRequest request);

  Task<Result<std::map<NodeId, PurgeProbeResponse>>> probe_replicas(const PurgeRound& round);
  Task<Result<>> raise_replicas(const PurgeRound& round, RangePurgeState range_state);
  Task<Result<>> merge_state(PurgeState addition);
  Task<> recover_state();
  double measure_horizon_age() const;

  rpc::RpcService& rpc_;
  const std::vector<PurgeCore> cores_;
  const PurgeOptions options_;
  const uint64_t process_id_ = get_random()();
  Semaphore state_mutex_{1};
  Counter& completed_rounds_ = register_counter("widecore_purge_rounds_total",
                                                "Purge rounds that this node led to completion.");
};

}  // namespace widecore::replication
