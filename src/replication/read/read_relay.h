#pragma once

#include <vector>

#include "replication/read/read_coordinator.h"

namespace widecore::replication {

// Passes a read to the core that owns its token, and from there to another node if this one is no
// replica, or may be stale. One instance per core.
class ReadRelay final : public ReadCoalescer::Reader {
 public:
  ReadRelay(ReplicaDirectory& directory, DeliveryTracker& deliveries,
            const LocalReplica& local_replica, const MissQueue& miss_queue, Forwarder& forwarder,
            ReadCoordinator& reads)
      : directory_(directory),
        deliveries_(deliveries),
        local_replica_(local_replica),
        miss_queue_(miss_queue),
        forwarder_(forwarder),
        reads_(reads) {}

  void connect_cores(std::vector<ReadRelay*> relays_by_core) {
    relays_by_core_ = std::move(relays_by_core);
  }

  // Errors: overloaded: too many reads wait for the owning core. Those of that core, and of
  // run_on_core_until().
  Task<Result<ReadResult>> execute_read(const ReplicaMap& replica_map, const ReadCommand& command,
                                        RequestOptions options) override;

 private:
  struct RelayedReads {
    size_t unfinished_count = 0;
    OverflowDetector overflow;
  };

  Task<Result<ReadResult>> execute_owned_read(const ReplicaMap& replica_map,
                                              const ReadCommand& command, RequestOptions options,
                                              bool is_replica);
  Task<Result<ReadResult>> relay_read(CoreId core, const ReplicaMap& replica_map,
                                      const ReadCommand& command, RequestOptions options,
                                      bool is_replica);
  // Whether a replica that may be stale should let another one coordinate a read.
  bool should_forward_read(const ReplicaMap& replica_map, const PartitionKey& key,
                           ConsistencyLevel consistency);
  Task<Result<ReadResult>> read_from_other_replicas(const ReplicaMap& replica_map,
                                                    const ReadCommand& command,
                                                    RequestOptions options);

  ReplicaDirectory& directory_;
  DeliveryTracker& deliveries_;
  const LocalReplica& local_replica_;
  const MissQueue& miss_queue_;
  Forwarder& forwarder_;
  ReadCoordinator& reads_;
  std::vector<ReadRelay*> relays_by_core_;
  std::vector<RelayedReads> relayed_reads_{get_core_count()};  // By owning core.
};

}  // namespace widecore::replication
