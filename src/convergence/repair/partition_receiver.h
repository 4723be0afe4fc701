#pragma once

#include "convergence/repair/repair_context.h"
#include "storage/staged_partition.h"

namespace widecore::convergence {

// Stages a partition from outside the cluster, such as one of a snapshot, and installs it
// atomically in this core's replica. Like a copy from a peer, it is then marked for the other
// replicas. Ownership: the constructing core, until the process ends.
class PartitionReceiver {
 public:
  // Registers its handler.
  explicit PartitionReceiver(RepairContext& context);

  // See RepairService::upload_part().
  Task<Result<std::monostate>> receive_part(UploadPartRequest request);

 private:
  struct Upload {
    Upload(storage::LsmTree& tree, replication::OwnedPartitionKey partition_key);

    const replication::OwnedPartitionKey key;
    storage::StagedPartition staged;
    uint64_t next_part_index = 0;
  };

  Task<Result<>> stage_part(Upload& upload, const UploadPartRequest& request);
  Result<> check_installation(const PartitionKey& key) const;

  RepairContext& context_;
  SessionTable<Upload> uploads_;
};

}  // namespace widecore::convergence
