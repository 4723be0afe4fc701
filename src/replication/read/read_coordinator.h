#pragma once

#include "replication/read/read_batcher.h"
#include "replication/read/read_coalescer.h"
#include "replication/read/single_reader.h"
#include "replication/read/view_reader.h"
#include "replication/request/forwarder.h"

namespace widecore::replication {

// Coordinates single-partition reads on the owning core of a replica. One instance per core.
class ReadCoordinator final : private ReadCoalescer::Reader {
 public:
  ReadCoordinator(cluster::ClusterService& cluster, ReadPlanner& planner, ReadCoalescer& coalescer,
                  ReadBatcher& batcher, SingleReader& single_reader, ViewReader& view_reader,
                  Forwarder& forwarder)
      : cluster_(cluster),
        planner_(planner),
        coalescer_(coalescer),
        batcher_(batcher),
        single_reader_(single_reader),
        view_reader_(view_reader),
        forwarder_(forwarder) {}

  // The contract is that of Coordinator::read().
  Task<Result<ReadResult>> coordinate_read(const ReplicaMap& replica_map,
                                           const ReadCommand& command, RequestOptions options) {
    return coalescer_.admit_read(*this, replica_map, command, options);
  }

  // The contract is that of Coordinator::start_read().
  std::optional<Task<Result<ReadResult>>> start_read(BatchedRead& read);

 private:
  Task<Result<ReadResult>> execute_read(const ReplicaMap& replica_map, const ReadCommand& command,
                                        RequestOptions options) override;
  Task<Result<ReadResult>> read_from_replicas(const ReplicaMap& replica_map,
                                              const ReadCommand& command, RequestOptions options,
                                              Operation operation);
  Task<Result<ReadResult>> read_during_handover(const ReplicaMap& replica_map,
                                                const ReadCommand& command, RequestOptions options);

  cluster::ClusterService& cluster_;
  ReadPlanner& planner_;
  ReadCoalescer& coalescer_;
  ReadBatcher& batcher_;
  SingleReader& single_reader_;
  ViewReader& view_reader_;
  Forwarder& forwarder_;
};

}  // namespace widecore::replication
