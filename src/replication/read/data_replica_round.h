#pragma once

#include "replication/messages/messages.h"
#include "replication/request/read_round.h"

namespace widecore::replication {

// The exchange of a tracked read in which this core is the checker: it asks one remote data replica
// for the result. `command` must outlive the round.
class DataReplicaRound final : private ReadRound::Request {
 public:
  // Requires that TrackedReadRule::is_nothing_pending() has held for the replica at `index` of
  // `plan`, since the start of the read. `plan` need not outlive the call.
  DataReplicaRound(ReadRoundFactory& rounds, const ReplicaPlan& plan, size_t index,
                   const ReadCommand& command, const RequestOptions& options);

  // Awaitable: see ReadRound.
  ReadRound& run_round() { return round_; }
  // Call after the round. Returns the result of a quorum, or nothing if the data replica has a
  // pending write, has failed or is slow.
  // Errors: overloaded: the other replicas' disks would have to do more than its excess.
  Result<std::optional<ReadResult>> decode_result() const;

 private:
  void append_request(ByteBuffer& output, const PlannedReplica& receiver) override;

  ReplicaSelector& selector_;
  const ReadCommand& command_;
  const NodeId coordinator_;
  const ReplicaPlan plan_;
  ReadRound round_;
};

// Returns a plan that requires the answer of `target` alone.
ReplicaPlan make_single_replica_plan(const ReplicaPlan& plan, const PlannedReplica& target);

}  // namespace widecore::replication
