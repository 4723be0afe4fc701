#pragma once

#include "replication/messages/multi_read_messages.h"
#include "replication/multi_read/local_multi_reader.h"
#include "replication/replica/local_replica.h"

namespace widecore::replication {

// Coordinates the keys that the MultiReadCoordinator of another node has sent to this node. One
// instance per core; each accepts the keys of all cores.
class MultiReadHandler {
 public:
  // Registers the handler of kMultiReadVerb.
  MultiReadHandler(rpc::RpcService& rpc, ReplicaDirectory& directory, RequestGate& gate,
                   const LocalReplica& local_replica, LocalMultiReader& local_reader);

 private:
  // Returns the replica map. Errors: stale_metadata. not_ready: this core has another placement
  // than the sender, or is recovering a key.
  Result<std::shared_ptr<const ReplicaMap>> admit_request(const MultiReadRequest& request);
  Task<> serve_request(rpc::Responder responder, ByteBuffer payload);

  rpc::RpcService& rpc_;
  ReplicaDirectory& directory_;
  RequestGate& gate_;
  const LocalReplica& local_replica_;
  LocalMultiReader& local_reader_;
};

}  // namespace widecore::replication
