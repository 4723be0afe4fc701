#pragma once

#include <absl/container/flat_hash_map.h>

#include "replication/replica/request_gate.h"

namespace widecore::replication {

// A write below a quorum can be acknowledged by replicas that have all missed a DROP, and would be
// discarded later. Such a write therefore needs a lease: a recent confirmation of its table
// definition by a majority. See journal/metadata-fence.md. One instance per core.
class SchemaLeases {
 public:
  // Registers the handler of the peers' requests.
  SchemaLeases(rpc::RpcService& rpc, ReplicaDirectory& directory, RequestGate& gate);

  static bool is_lease_required(ConsistencyLevel consistency) {
    using enum ConsistencyLevel;
    return consistency != quorum && consistency != local_quorum && consistency != each_quorum &&
           consistency != all;
  }

  // Asks the replicas of `key` unless a lease is valid. It succeeds without a lease if no majority
  // answers soon, so that an isolated node stays available. Errors: stale_metadata.
  Task<Result<>> acquire_lease(const ReplicaMap& replica_map, PartitionKey key,
                               SenderVersions versions, MonotonicTime deadline);

 private:
  struct Lease {
    uint64_t schema_epoch = 0;
    MonotonicTime expiry_time;
  };
  struct Renewal;

  Task<> query_replica(std::shared_ptr<Renewal> renewal, PlannedReplica target);

  rpc::RpcService& rpc_;
  ReplicaDirectory& directory_;
  RequestGate& gate_;
  absl::flat_hash_map<TableId, Lease> leases_;
};

}  // namespace widecore::replication
