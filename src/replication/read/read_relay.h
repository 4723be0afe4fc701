#pragma once

#include <vector>

#include "replication/read/read_coordinator.h"

namespace widecore::replication {

// Passes a read to the core that owns its token, and from there to another node if this one is no
// replica, or may be stale. One instance per core.
class ReadRelay final : public ReadCoalescer::Reader {
 public:
  ReadRelay(ReplicaDirectory& directory, DeliveryTracker& deliveries,
            const LocalReplica& local_replica, Forwarder& forwarder, ReadCoordinator& reads)
      : directory_(directory),
        deliveries_(deliveries),
        local_replica_(local_replica),
        forwarder_(forwarder),
        reads_(reads) {}

  void connect_cores(std::vector<ReadRelay*> relays_by_core) {
    relays_by_core_ = std::move(relays_by_core);
  }

  Task<Result<ReadResult>> execute_read(const ReplicaMap& replica_map, const ReadCommand& command,
                                        RequestOptions options) override;

 private:
  // Whether a replica that may be stale should let another one coordinate a read.
  bool should_forward_read(const ReplicaMap& replica_map, const PartitionKey& key,
                           ConsistencyLevel consistency);
  Task<Result<ReadResult>> read_from_other_replicas(const ReplicaMap& replica_map,
                                                    const ReadCommand& command,
                                                    RequestOptions options);

  ReplicaDirectory& directory_;
  DeliveryTracker& deliveries_;
  const LocalReplica& local_replica_;
  Forwarder& forwarder_;
  ReadCoordinator& reads_;
  std::vector<ReadRelay*> relays_by_core_;
};

}  // namespace widecore::replication
