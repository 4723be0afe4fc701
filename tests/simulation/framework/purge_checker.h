#pragma once

#include <map>
#include <memory>

#include "model/cell.h"
#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

// Checks the promise of a purge horizon without waiting for a compaction and a read to expose a
// violation: no replica has data that a tombstone or an expired cell from before the horizon covers
// on another replica only, and no value is dropped while any clock may show it as live.
class PurgeChecker {
 public:
  PurgeChecker(SimulatedCluster& cluster, const Settings& settings)
      : cluster_(cluster), settings_(settings) {}

  // Compares the reads that the previous call started, and starts to read every serving replica.
  // Errors: internal, which names the violation.
  Result<> check_replicas();

 private:
  struct Sample {
    size_t node = 0;
    MetadataEpoch topology_epoch;
    WallSeconds horizon = 0;  // Of the node, from before the read of any replica.
    std::string partition;
    WallSeconds end_time = 0;  // Of the read, in real time: a node's clock may have stepped.
  };
  using SamplesByPartition = std::map<int, std::vector<Sample>>;

  void start_reads(size_t node);

  SimulatedCluster& cluster_;
  const Settings& settings_;
  // Shared with the reads, which may end late or never.
  std::shared_ptr<SamplesByPartition> samples_ = std::make_shared<SamplesByPartition>();
  Timestamp max_floor_ = kMissingTimestamp;  // The highest that any node has had.
};

}  // namespace widecore::simulation
