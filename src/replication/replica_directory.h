#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_service.h"
#include "replication/latency.h"
#include "replication/quorum.h"
#include "rpc/rpc_service.h"

namespace widecore::replication {

// What this core knows about one core that holds replicas. It lives as long as this core.
struct Replica {
  // The foreground lane. Null for this core itself.
  rpc::Peer* peer = nullptr;
  LatencyEstimator read_latency;
  size_t unacknowledged_write_bytes = 0;
  MonotonicTime last_acknowledgement_time;

  bool is_local() const { return peer == nullptr; }
};

struct PlannedReplica {
  Replica* replica = nullptr;
  Quorum::GroupIndex group = 0;
  bool is_live = false;
  bool is_in_local_datacenter = false;
  // Reads use the preferred replicas unless others are clearly faster. They are this node and its
  // successors in ring order, which spreads the load evenly.
  bool is_preferred = false;
};

// The replicas of one token, this node first, and what a consistency level requires of them.
struct ReplicaPlan {
  absl::InlinedVector<PlannedReplica, 3> replicas;
  Quorum quorum;
};

enum class Operation : uint8_t { read, write, scan };

// Resolves tokens to replica cores from the cluster metadata. One instance per core.
class ReplicaDirectory {
 public:
  ReplicaDirectory(rpc::RpcService& rpc, cluster::ClusterService& cluster)
      : rpc_(rpc), cluster_(cluster) {}

  bool is_local_node_replica(const ReplicaMap& replica_map, Token token) const;
  CoreId get_local_owning_core(Token token) const;

  // Fills an empty `plan`. Except for a scan, this core must own `token`.
  // Errors: unavailable. invalid_argument: `consistency` does not apply to `operation`.
  Result<> plan_request(const ReplicaMap& replica_map, Token token, ConsistencyLevel consistency,
                        Operation operation, ReplicaPlan& plan);

 private:
  Replica& get_remote_replica(const cluster::NodeInfo& node, CoreId core);
  bool is_replica_live(NodeId node, const Replica& replica) const;

  rpc::RpcService& rpc_;
  cluster::ClusterService& cluster_;
  // An index of `remote_replicas_` by node id and core, filled on demand for one topology epoch.
  std::vector<std::vector<Replica*>> replica_index_;
  cluster::Epoch indexed_epoch_ = 0;
  Replica local_replica_;
  std::map<rpc::Endpoint, Replica> remote_replicas_;
};

}  // namespace widecore::replication
