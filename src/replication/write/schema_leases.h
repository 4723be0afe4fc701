#pragma once

#include <map>

#include "replication/replica/request_gate.h"
#include "replication/replication_options.h"

namespace widecore::replication {

// A coordinator logs a write before any replica can refuse it, and catch-up then spreads it. Every
// write therefore needs a lease: a recent confirmation of its table definition by a quorum of its
// replicas. See journal/design/metadata-fence.md. One instance per core.
class SchemaLeases {
 public:
  // Registers the handler of the peers' requests.
  SchemaLeases(rpc::RpcService& rpc, ReplicaDirectory& directory, RequestGate& gate);

  // A write whose `plan` the local gate has just accepted.
  struct Write {
    const ReplicaMap& replica_map;
    const PartitionKey& key;
    const ReplicaPlan& plan;
    const RequestOptions& options;
  };

  // Returns whether `write` has a lease or needs none. It renews a lease before its expiry, so that
  // the writes to a busy table do not wait.
  bool try_use_lease(const Write& write);
  // Asks the replicas, together with concurrent writes. Returns false if the write may proceed
  // without a lease: its level is below a quorum, and no majority has answered soon.
  // Errors: stale_metadata, and those of a write that too few replicas have answered.
  Task<Result<bool>> acquire_lease(Write write);

 private:
  class Renewal;
  struct Lease {
    MonotonicTime expiry_time;  // From the renewals before `renewal`.
    std::shared_ptr<Renewal> renewal;
  };
  // The table, the versions of schema and placement, the level and the replicas.
  using LeaseKey = std::tuple<TableId, MetadataEpoch, MetadataEpoch, ConsistencyLevel, NodeList>;

  Lease& get_lease(const Write& write, MonotonicTime now);
  void start_renewal(Lease& lease, const Write& write, MonotonicTime now);

  ReplicaDirectory& directory_;
  RequestGate& gate_;
  // Eviction cancels calls, whose order must not depend on a hash seed in a simulation.
  std::map<LeaseKey, Lease> leases_;
  MonotonicTime next_eviction_time_;
};

}  // namespace widecore::replication
