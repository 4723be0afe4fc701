#pragma once

#include <map>

#include "replication/read/read_coalescer.h"
#include "replication/replica/local_replica.h"
#include "replication/request/read_round.h"
#include "replication/request/request_planner.h"

namespace widecore::replication {

// Reads the ring ranges in order, each from the required number of replicas. A partition on which
// they disagree is read again with `partition_reader`, which reconciles and repairs it. One
// instance per core.
class ScanCoordinator {
 public:
  ScanCoordinator(LocalReplica& local_replica, RequestPlanner& planner, ReadRoundFactory& rounds,
                  ReadCoalescer::Reader& partition_reader)
      : local_replica_(local_replica),
        planner_(planner),
        rounds_(rounds),
        partition_reader_(partition_reader) {}

  // The contract is that of Coordinator::scan().
  Task<Result<ScanResult>> coordinate_scan(const ReplicaMap& replica_map,
                                           const ScanCommand& command, RequestOptions options);

 private:
  class RangeScan;

  LocalReplica& local_replica_;
  RequestPlanner& planner_;
  ReadRoundFactory& rounds_;
  ReadCoalescer::Reader& partition_reader_;
  // A span needs all cores of a replica, so a whole node is avoided.
  std::map<NodeId, MonotonicTime> avoidance_end_times_;
};

}  // namespace widecore::replication
