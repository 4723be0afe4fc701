#pragma once

#include "replication/read/read_repair.h"

namespace widecore::replication {

// Executes the reads that have a RequestOptions::view. See journal/design/read-views.md.
// One instance per core.
class ViewReader {
 public:
  ViewReader(rpc::RpcService& rpc, cluster::ClusterService& cluster, LocalReplica& local_replica,
             const TrackedReadRule& rule, ReadPlanner& planner, ReadRoundFactory& rounds,
             ReadRepairer& repairer, ReplicationMetrics& metrics)
      : rpc_(rpc),
        cluster_(cluster),
        local_replica_(local_replica),
        rule_(rule),
        planner_(planner),
        rounds_(rounds),
        repairer_(repairer),
        metrics_(metrics) {}

  // On the owning core of a replica. The contract is that of Coordinator::read().
  Task<Result<ReadResult>> execute_read(const ReplicaMap& replica_map, const ReadCommand& command,
                                        RequestOptions options);
  // On the core of any node that owns `token`.
  void close_snapshots(Token token, const SnapshotIds& snapshot_ids);

 private:
  Task<Result<ReadResult>> open_view(PartitionRead& read);
  Task<Result<ReadResult>> read_open_view(const PartitionRead& read);

  rpc::RpcService& rpc_;
  cluster::ClusterService& cluster_;
  LocalReplica& local_replica_;
  const TrackedReadRule& rule_;
  ReadPlanner& planner_;
  ReadRoundFactory& rounds_;
  ReadRepairer& repairer_;
  ReplicationMetrics& metrics_;
  Counter& opened_views_ =
      register_counter("widecore_coordinator_read_views_total",
                       "Views opened because a page needs several reads of one partition.");
  Counter& lost_views_ = register_counter("widecore_coordinator_lost_read_views_total",
                                          "Views that failed, so that their page started again.");
};

}  // namespace widecore::replication
