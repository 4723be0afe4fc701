#pragma once

#include <string>

#include "model/schema.h"
#include "replication/messages/repair_hooks.h"
#include "runtime/cross_core.h"

namespace widecore::backup {

struct BackupContext;

// Writes a partition that exceeds one mutation to all replicas, each of which installs it
// atomically: one replica stages the parts, and the others copy the partition from it. Destruction
// before install_partition() leaves nothing visible. Destroy the object after an error.
class PartitionUpload {
 public:
  // `table` must outlive the object.
  PartitionUpload(BackupContext& context, const TableSchema& table, std::string key);

  // The parts must ascend by position. Only those up to the first one with an entry may extend the
  // header. Errors: not_ready: the cluster is being upgraded, or the token is moving. Also those of
  // RepairService::upload_part().
  Task<Result<>> add_part(Bytes part);
  // The replica discards an upload that gets no part for 30 s.
  Task<Result<>> keep_upload_alive();
  // On success, all replicas have synced the partition. Errors: those of add_part(), and of
  // RepairService::synchronize_partition().
  Task<Result<>> install_partition();

 private:
  Result<std::vector<NodeId>> list_replicas() const;
  Task<Result<>> send_part(Bytes part, bool is_last);
  Task<Result<>> attempt_first_part(Bytes part, bool is_last);
  Task<Result<>> attempt_part(Bytes part, bool is_last);
  Task<Result<>> synchronize_replicas();
  CoreId get_owning_core() const;

  BackupContext& context_;
  const TableSchema& table_;
  const replication::OwnedPartitionKey key_;
  uint64_t upload_id_ = 0;
  NodeId staging_node_ = 0;
  uint64_t part_count_ = 0;
  std::string start_;  // No later part has an entry before this boundary.
};

}  // namespace widecore::backup
