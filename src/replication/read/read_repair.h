#pragma once

#include "replication/read/partition_round.h"
#include "replication/read/read_planner.h"
#include "replication/read/read_repair_budget.h"
#include "replication/read/read_repair_queue.h"
#include "replication/write/write_round.h"

namespace widecore::replication {

// Produces the results of the reads whose replicas answered differently, and repairs those
// replicas. One instance per core.
class ReadRepairer {
 public:
  // What a read must know from before its first round in order to repair.
  struct ReadStart {
    PurgeEpoch purge_epoch;
    uint64_t acknowledgement_fence_count = 0;
  };

  ReadRepairer(cluster::ClusterService& cluster, ReplicaDirectory& directory,
               DeliveryTracker& deliveries, LocalReplica& local_replica,
               ReadRoundFactory& read_rounds, WriteRoundFactory& write_rounds,
               ReplicationMetrics& metrics)
      : cluster_(cluster),
        directory_(directory),
        deliveries_(deliveries),
        local_replica_(local_replica),
        read_rounds_(read_rounds),
        write_rounds_(write_rounds),
        metrics_(metrics) {}

  ReadStart start_read(const PartitionKey& key) const {
    return {local_replica_.get_purge_epoch(key), write_rounds_.get_acknowledgement_fence_count()};
  }
  // `first_round` has decoded its answers. The errors are those of Coordinator::read().
  Task<Result<ReadResult>> resolve_mismatch(const PartitionRead& read, ReadStart start,
                                            const PartitionRound& first_round);

 private:
  friend class MismatchResolver;

  cluster::ClusterService& cluster_;
  ReplicaDirectory& directory_;
  DeliveryTracker& deliveries_;
  LocalReplica& local_replica_;
  ReadRoundFactory& read_rounds_;
  WriteRoundFactory& write_rounds_;
  ReplicationMetrics& metrics_;
  Semaphore background_repair_slots_{64};
  ReadRepairBudget budget_;
  ReadRepairQueue queue_;
};

}  // namespace widecore::replication
