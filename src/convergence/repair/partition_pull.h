#pragma once

#include "convergence/repair/chunk_comparison.h"
#include "storage/staged_partition.h"

namespace widecore::convergence {

// Marks `key` for the other replicas, and then makes `staged` durable and visible at one moment.
// `read_stamp` is from before its data was read from a replica, and absent for other data.
// Errors: those of storage and of `check_precondition`, which runs just before that moment.
Task<Result<>> install_partition(RepairContext& context, PartitionKey key,
                                 storage::StagedPartition& staged,
                                 std::optional<replication::MutationStamp> read_stamp,
                                 std::function<Result<>()> check_precondition);

// Copies what this core lacks of one partition from a snapshot on another replica, and makes all
// of it visible at one moment. The snapshot and this replica have only whole writes, so their union
// has too. This replica needs no snapshot: what it had during the comparison it still has at the
// installation, which fails if data was discarded or purged in between.
class PartitionPull {
 public:
  // `request` must outlive the object.
  PartitionPull(RepairContext& context, const PullPartitionRequest& request, RepairPeer source);

  // On success, this core has synced all that the source had synced at the call. Returns the size
  // of the compared data. Errors: see RepairService.
  Task<Result<uint64_t>> pull_partition();

 private:
  Task<Result<uint64_t>> stage_and_install();
  // Returns the size of the data that it covered, and advances `start_`.
  Task<Result<size_t>> compare_next_chunk(FragmentSet& local, FragmentSet& received);
  Task<Result<>> stage_part(Bytes part, const ChunkData& local_parts);
  Result<> check_installation() const;

  RepairContext& context_;
  const PullPartitionRequest& request_;
  const PartitionKey key_ = request_.key.get_view();
  const RepairPeer source_;
  const uint64_t snapshot_id_;
  // These two are from before any data was read.
  const replication::MutationStamp stamp_;
  const uint64_t discard_count_;
  DataBoundary start_;
  bool was_cut_by_peer_ = false;
  storage::StagedPartition staged_;
  uint64_t staged_bytes_ = 0;
  // The merged results of find_covering_tombstones(), or no bytes.
  ByteBuffer covering_tombstones_;
};

}  // namespace widecore::convergence
