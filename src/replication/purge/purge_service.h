#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/cluster_service.h"
#include "replication/purge/purge_gate.h"
#include "rpc/rpc_service.h"

namespace widecore::replication {

struct PurgeOptions {
  std::string state_path;  // The file of the node's PurgeState.
  // The clock skew plus delay that a client's write may have and never be refused.
  std::chrono::seconds margin = 5min;
  // The time for nodes to learn a metadata epoch and finish older read repairs, which a fence would
  // otherwise refuse. Safety does not depend on it.
  Duration fence_delay = 2s;
};

// What PurgeService needs from one core. It uses the members only on that core.
struct PurgeCore {
  PurgeGate* gate = nullptr;
  cluster::ClusterService* cluster = nullptr;
  // Completes when every mutation that the store has accepted so far is durable and visible.
  std::function<Task<>()> wait_for_accepted_writes;
};

// A purge round between its two halves.
struct PurgeRound {
  Token first_token = 0;
  Token last_token = 0;
  // Its schema lists the tables to repair.
  std::shared_ptr<const cluster::ClusterMetadata> metadata;
  WallSeconds min_write_time = 0;
  // The process that answered for each replica. If one restarts, the round fails.
  std::map<NodeId, uint64_t> process_ids;
};

// Advances the purge horizon of token ranges, and takes part in the rounds of other nodes. One
// instance per node, used on core 0 only. A failed round changes no horizon and may be repeated.
class PurgeService {
 public:
  PurgeService(rpc::RpcService& rpc, std::vector<PurgeCore> cores, PurgeOptions options);

  // Loads the state into the gates. Call it before any core stores a mutation.
  // Errors: io_error, unsupported_version.
  Task<Result<>> load_state();
  // Call once the node has cluster metadata.
  Task<> start_service();

  // Starts a round for the tokens from `first_token` through `last_token`, which must lie in one
  // range of the ring. Errors: those of a call to any of the replicas.
  Task<Result<PurgeRound>> begin_round(Token first_token, Token last_token);
  // Advances the horizon. Call it only after a repair that started after begin_round() returned has
  // synced the round's tokens, in all tables of round.metadata that still exist, on all replicas.
  // Errors: as begin_round(), and those of the metadata log. conflict: a replica has restarted, or
  //         the replicas have changed.
  Task<Result<>> complete_round(PurgeRound round);

  // Durably merges the state of `node` into this node's. A node that has lost data of a range, or
  // is new to it, calls this for each source before it pulls the range. If has_fenced_range() then
  // holds, it must discard what it has of the range and not merge it, because the tombstones that
  // it lost may no longer exist anywhere.
  Task<Result<>> learn_from_peer(NodeId node);
  const PurgeState& get_state() const { return cores_[0].gate->get_state(); }

 private:
  rpc::RpcService& rpc_;
  const std::vector<PurgeCore> cores_;
  const PurgeOptions options_;
};

}  // namespace widecore::replication
