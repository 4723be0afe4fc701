#pragma once

#include "replication/counters/increment_router.h"
#include "replication/messages/forwarded_request.h"
#include "replication/read/read_coordinator.h"
#include "replication/write/write_coordinator.h"

namespace widecore::replication {

// Coordinates the requests that the Forwarder of another node has sent to this core.
class ForwardingHandler {
 public:
  // Registers the handlers of kForwardVerb and kIncrementVerb.
  ForwardingHandler(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                    ReplicaDirectory& directory, RequestGate& gate,
                    const LocalReplica& local_replica, Forwarder& forwarder,
                    WriteCoordinator& writes, ReadCoordinator& reads, IncrementRouter& increments);

  // See Coordinator::drain_forwarded_requests().
  Task<> drain_requests(MonotonicTime deadline);

 private:
  Task<Result<std::shared_ptr<const ReplicaMap>>> find_replica_map(const PartitionKey& key,
                                                                   const ForwardedRequest& request);
  Task<Result<ByteBuffer>> execute_request(Bytes payload, bool is_increment);
  Task<> serve_request(rpc::Responder responder, ByteBuffer payload, bool is_increment,
                       Semaphore::Permit permit);

  cluster::ClusterService& cluster_;
  ReplicaDirectory& directory_;
  RequestGate& gate_;
  const LocalReplica& local_replica_;
  Forwarder& forwarder_;
  WriteCoordinator& writes_;
  ReadCoordinator& reads_;
  IncrementRouter& increments_;
  WaitGroup unfinished_increments_;
};

}  // namespace widecore::replication
