#pragma once

#include <memory>
#include <vector>

#include "model/cell.h"
#include "simulation/framework/history.h"
#include "simulation/framework/simulated_cluster.h"

namespace widecore::storage {
class Store;
}

namespace widecore::simulation {

// Every cell of one partition on one replica, by CellIndex.
using ReplicaCells = std::vector<Observation>;
// By partition, then by replica.
using ClusterContents = std::vector<std::vector<ReplicaCells>>;

// What all disks would hold after a power loss at one moment.
struct ClusterSnapshot {
  MonotonicTime time;
  WallSeconds wall_time = 0;
  std::vector<SimulatedDisk::Snapshot> disks;
};

// Whether the node of `services` serves `key` of the test keyspace, and no transition runs.
bool is_serving_replica(server::CoreServices& services, const PartitionKey& key);
// `partition` is one of the test table. Errors: internal: no write has one of its values.
Result<ReplicaCells> decode_partition(const Settings& settings, const TableSchema& table,
                                      Bytes partition, WallSeconds now);

// Reads each replica alone, from its Store, without a coordinator.
class ReplicaInspector {
 public:
  // The test table must exist on node 0, which must be serving.
  ReplicaInspector(SimulatedCluster& cluster, const Settings& settings);

  // May be called from a task of the client machine.
  ClusterSnapshot take_snapshot();
  // All nodes must be serving.
  Result<ClusterContents> read_running_nodes();
  // Recovers each disk on a machine of its own.
  Result<ClusterContents> read_snapshot(const ClusterSnapshot& snapshot);

 private:
  // Appends the partitions that the current core of node `index` replicates.
  Task<Result<>> read_store(storage::Store& store, size_t index, WallSeconds now,
                            ClusterContents& contents) const;

  SimulatedCluster& cluster_;
  const Settings& settings_;
  std::shared_ptr<const TableSchema> table_;
  std::vector<std::vector<size_t>> replicas_by_partition_;
};

}  // namespace widecore::simulation
