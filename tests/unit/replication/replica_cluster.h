#pragma once

#include <deque>

#include "cluster/cluster_service.h"
#include "replication/coordinator.h"
#include "rpc/rpc_service.h"
#include "runtime/metrics.h"
#include "storage/store.h"
#include "support/coroutine_test.h"
#include "unit/replication/sample_partitions.h"

namespace widecore::replication {

// The id of the first table of a cluster.
inline constexpr TableId kTableId{1};

// `key` must outlive the result.
inline PartitionKey make_partition_key(Bytes key) { return {kTableId, compute_token(key), key}; }

struct NodeLayout {
  uint32_t core_count = 2;
  std::string datacenter = "east";
  size_t memory_bytes_per_core = 64_MiB;
};

// Simulated nodes that run everything up to the replication layer, with one keyspace. Nodes are
// named by their index in the layout. The functions without Task run the simulation until they end.
class ReplicaCluster {
 public:
  struct Node {
    SimulatedMachine& machine;
    std::string datacenter;
    bool is_ready = false;
    std::vector<rpc::RpcService*> rpc_services;
    std::vector<cluster::ClusterService*> cluster_services;
    std::vector<storage::Store*> stores;
    std::vector<Coordinator*> coordinators;
  };

  explicit ReplicaCluster(std::vector<NodeLayout> layout = {{2}, {3}, {1}},
                          ReplicationSettings settings = {.replication_factor = 3},
                          uint64_t seed = 1, ReplicationOptions options = {});

  Node& get_node(size_t index) { return nodes_[index]; }
  SimulatedMachine& get_machine(size_t index) { return nodes_[index].machine; }
  const ReplicaMap& get_replica_map() const { return *replica_map_; }
  NodeId get_node_id(size_t index) {
    return nodes_[index].cluster_services[0]->get_metadata()->get_local_node_id();
  }
  bool is_replica(size_t node_index, Bytes key);
  CoreId get_owning_core(size_t node_index, Bytes key);

  // Starts a further node, and does not wait for it.
  void add_node(const NodeLayout& layout);
  void start_node(size_t index);
  void wait_until_ready();
  static RequestOptions make_options(ConsistencyLevel consistency) {
    return {consistency, get_monotonic_time() + 1s};
  }

  // Requests arrive on core 0 of the node.
  Result<> write_partition(size_t node_index, Bytes key, Bytes partition,
                           ConsistencyLevel consistency = ConsistencyLevel::quorum);
  Result<ReadResult> read_page(size_t node_index, const ReadCommand& command,
                               ConsistencyLevel consistency = ConsistencyLevel::quorum,
                               bool has_blocking_read_repair = true);
  // Reads all pages.
  Result<RowValues> read_rows(size_t node_index, Bytes key,
                              ConsistencyLevel consistency = ConsistencyLevel::quorum,
                              Slice slice = {}, uint32_t byte_limit = kDefaultByteLimit);
  Result<ScanResult> scan_page(size_t node_index, const ScanCommand& command,
                               ConsistencyLevel consistency = ConsistencyLevel::quorum);

  // These bypass replication.
  void write_to_store(size_t node_index, Bytes key, Bytes partition);
  RowValues read_from_store(size_t node_index, Bytes key);

  // The sum over the node's cores.
  double read_metric(size_t node_index, std::string_view name, const MetricLabels& labels = {});

  Simulation simulation;

 private:
  void create_node(const NodeLayout& layout);
  Task<> run_node(Node& node);

  const ReplicationOptions options_;
  std::deque<Node> nodes_;
  std::shared_ptr<const ReplicaMap> replica_map_;
};

}  // namespace widecore::replication
