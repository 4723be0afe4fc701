#pragma once

#include "replication/read/partition_round.h"

namespace widecore::replication {

// A PartitionRound that reads the snapshots of an open ReadView. The constructor's reference
// arguments must outlive it.
class ViewRound {
 public:
  // `plan` is that of an ordinary read of the partition.
  ViewRound(ReadRoundFactory& rounds, LocalReplica& local_replica, const ReplicaPlan& plan,
            const ReadCommand& command, const RequestOptions& options);

  // Runs the round and decodes its answers. After a failure, the view avoids the replicas that did
  // not answer.
  Task<Result<>> run_round();
  const PartitionRound& get_answers() const { return round_; }

 private:
  ReadView& view_;
  const ReplicaPlan plan_;
  ReadResult local_result_;
  PartitionRound round_;
};

}  // namespace widecore::replication
