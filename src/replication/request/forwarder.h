#pragma once

#include "model/mutation.h"
#include "model/read_command.h"
#include "replication/request/read_round.h"
#include "replication/request/request_planner.h"

namespace widecore::replication {

// A node that is not a replica passes each request to one that is. Only replicas coordinate, so
// every write starts in a replica's commit log, and a fence needs to reach only the replicas.
class Forwarder {
 public:
  Forwarder(RequestPlanner& planner, ReadRoundFactory& rounds)
      : planner_(planner), rounds_(rounds) {}

  // The contracts are those of Coordinator. A slow replica is hedged with another one.
  Task<Result<>> forward_write(const ReplicaMap& replica_map, Mutation mutation,
                               RequestOptions options);
  Task<Result<ReadResult>> forward_read(const ReplicaMap& replica_map, const ReadCommand& command,
                                        RequestOptions options);

 private:
  // Returns the response after its ForwardedOutcome.
  Task<Result<ByteBuffer>> forward_request(const ReplicaMap& replica_map, const PartitionKey& key,
                                           Operation operation, Bytes encoded_operation,
                                           RequestOptions options);

  RequestPlanner& planner_;
  ReadRoundFactory& rounds_;
};

// Returns a plan in which one answer suffices, from any remote replica that counts in `plan`. They
// are asked in the order that the widecore client uses.
ReplicaPlan make_forwarding_plan(const ReplicaMap& replica_map, const ReplicaPlan& plan,
                                 Token token);

}  // namespace widecore::replication
