#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_service.h"
#include "model/read_ramp.h"
#include "replication/messages/replicated_write.h"
#include "replication/messages/sender_versions.h"
#include "replication/replication_options.h"
#include "replication/routing/latency.h"
#include "replication/routing/quorum.h"
#include "rpc/rpc_service.h"

namespace widecore::replication {

// A watermark that a replica waits for: see DeliveryTracker.
struct PromisedWatermark {
  StreamId stream_id = kNoStream;
  NodeId peer = 0;
  LogSequence sequence;  // Of the last write that the replica was sent.
  LogSequence reported_watermark;
};

// What this core knows about one core that holds replicas. It lives as long as this core.
struct Replica {
  // The foreground lane. Null for this core itself.
  rpc::Peer* peer = nullptr;
  bool is_in_local_datacenter = true;
  LatencyEstimator read_latency;
  // The keys for which it is not asked to be the data replica, because it was slow or refused.
  ReadRamp data_ramp;
  // Since when it has been slow as a data replica, without a prompt answer in between.
  MonotonicTime slow_start_time = kNoDeadline;
  size_t unacknowledged_write_bytes = 0;
  MonotonicTime last_acknowledgement_time;
  // Set from a write that it refused as `overloaded` until its next acknowledgement.
  bool is_log_queue_full = false;
  // See WriteThrottle.
  bool is_probe_in_flight = false;
  MonotonicTime last_probe_response_time;
  std::vector<PromisedWatermark> promised_watermarks;

  bool is_local() const { return peer == nullptr; }
  const rpc::Endpoint* get_remote_endpoint() const {
    return peer ? &peer->get_endpoint() : nullptr;
  }
};

// See the members of PlannedReplica.
struct NodeLag {
  bool is_behind = false;
  bool is_far_behind = false;
};

struct PlannedReplica {
  Replica* replica = nullptr;
  NodeId node = 0;
  Quorum::GroupIndex group = 0;
  bool is_live = false;
  bool is_in_local_datacenter = false;
  // The node lacks older writes of this core, so reading from it would need repairs.
  bool is_behind = false;
  // It lacks so many that most reads of a busy partition would.
  bool is_far_behind = false;
  // Reads use the preferred replicas unless others are clearly faster. They are this node and those
  // with the next node ids, which spreads the load evenly and sends checks one way on each link.
  bool is_preferred = false;
  // Set by ScanCoordinator for a node that has delayed a recent span.
  bool was_slow_in_scan = false;
};

// The replicas of one token, this node first, and what a consistency level requires of them.
struct ReplicaPlan {
  absl::InlinedVector<PlannedReplica, 3> replicas;
  Quorum quorum;
  SenderVersions versions;
};

enum class Operation : uint8_t {
  read,
  write,
  scan,
  common_replica_read,  // During a handover, a remote replica counts only if both placements have
                        // it.
};

// Resolves tokens to replica cores from the cluster metadata. One instance per core.
class ReplicaDirectory {
 public:
  ReplicaDirectory(rpc::RpcService& rpc, cluster::ClusterService& cluster)
      : rpc_(rpc), cluster_(cluster) {}

  bool is_local_node_replica(const ReplicaMap& replica_map, Token token) const;
  CoreId get_local_owning_core(Token token) const;
  void set_node_lag(NodeId node, NodeLag lag);
  // False if the topology has changed since `replica_map` was made.
  bool is_current(const ReplicaMap& replica_map) const;
  // These return null if the table does not exist. The schema is valid until the next suspension.
  const TableSchema* find_table(TableId table_id) { return look_up_table(table_id).schema; }
  std::shared_ptr<const ReplicaMap> find_replica_map(TableId table_id) {
    return look_up_table(table_id).replica_map;
  }
  // Empty if the node has no metadata yet, or the table does not exist.
  std::vector<NodeId> list_remote_replicas(const PartitionKey& key);
  // The replicas that gain `key` in the running transition, if this node is one of its current
  // ones.
  NodeList list_gaining_replicas(const PartitionKey& key);
  // The cores in the local datacenter that recent plans included, and that are connected.
  std::vector<rpc::Endpoint> list_connected_peers() const;
  // `node_id` must be in the current metadata.
  Replica& get_remote_replica(NodeId node_id, CoreId core);

  // Fills an empty `plan`. Except for a scan, this core must own `token`.
  // Errors: unavailable. invalid_argument: `consistency` does not apply to `operation`.
  Result<> plan_request(const ReplicaMap& replica_map, Token token, ConsistencyLevel consistency,
                        Operation operation, ReplicaPlan& plan);
  // Like plan_request(), for a RequestOptions::required_replica_mask.
  Result<> plan_required_replicas(const ReplicaMap& replica_map, Token token, uint64_t replica_mask,
                                  Operation operation, ReplicaPlan& plan);

 private:
  struct TableEntry {
    const TableSchema* schema = nullptr;
    std::shared_ptr<const ReplicaMap> replica_map;
  };

  const TableEntry& look_up_table(TableId table_id);
  bool is_replica_live(NodeId node, const Replica& replica) const;

  rpc::RpcService& rpc_;
  cluster::ClusterService& cluster_;
  // An index of `remote_replicas_` by node id and core, filled on demand for one topology epoch.
  std::vector<std::vector<Replica*>> replica_index_;
  MetadataEpoch indexed_epoch_;
  // Filled on demand for one metadata epoch.
  std::map<TableId, TableEntry> tables_;
  MetadataEpoch tables_epoch_;
  const TableEntry unknown_table_{};
  std::vector<NodeLag> node_lags_;  // By node id.
  Replica local_replica_;
  std::map<rpc::Endpoint, Replica> remote_replicas_;
};

}  // namespace widecore::replication
