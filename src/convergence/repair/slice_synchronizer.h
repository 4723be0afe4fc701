#pragma once

#include "convergence/repair/chunk_comparison.h"
#include "convergence/repair/partition_copier.h"

namespace widecore::convergence {

// Data for which this core and each peer's core own every token.
struct SliceJob {
  RepairMode mode = RepairMode::repair;
  TableId table_id;
  WallSeconds gc_grace_seconds = 0;
  TokenSpan span;
  StripeSlice slice;
  NodeId local_node = 0;
  std::vector<RepairPeer> peers;
  // Whether the local node and `peers` are all the replicas of `span`.
  bool has_all_replicas = false;
  uint64_t max_bytes_per_second = 0;
  double backlog = 0;
};

// The initiator's side of a repair. It walks through the data in chunks. For each it finds what
// every peer has that this core lacks and the reverse, and then sends each participant one
// mutation for each small partition of which it lacks a fragment. A large partition that differs is
// left to the PartitionCopier.
class SliceSynchronizer {
 public:
  SliceSynchronizer(RepairContext& context, PartitionCopier& copier, SliceJob job);

  // Errors: see RepairService.
  Task<Result<RepairSummary>> synchronize_slice();
  // Writes nothing. The result has no differences only if the slice is small, and
  // synchronize_slice() would find none with the job's one peer. It holds no data while it waits
  // for that peer.
  Task<Result<RepairSummary>> probe_slice();

 private:
  struct Step {
    ChunkSelection selection;
    replication::MutationStamp stamp;
    FragmentSet local;
    PartitionSet large_partitions;            // On any participant.
    std::vector<PeerDifference> differences;  // By index of job_.peers.
  };
  struct ChunkOutcome {
    size_t byte_count = 0;
    std::optional<DataBoundary> end;  // Nothing at the end of the slice.
    PartitionSet differing_large_partitions;
  };

  // Returns the size of the data that it covered, and advances bounds_.
  Task<Result<size_t>> run_step();
  Task<Result<ChunkOutcome>> synchronize_chunk();
  Task<Result<PeerDifference>> compare_with_peer(const Step& step, const RepairPeer& peer);
  // Delivers the small partitions, and returns the large ones that differ.
  Task<Result<PartitionSet>> deliver_differences(const Step& step);
  // `missing_data` is what each destination lacks of the small partitions.
  Task<ChunkData> build_mutations(const Step& step, std::span<const ChunkData> missing_data,
                                  size_t destination_index) const;
  // `destination` is an index of job_.peers, or nothing for this core.
  Task<ChunkData> select_missing_data(const Step& step, std::optional<size_t> destination,
                                      uint64_t& fragment_count) const;
  Task<Result<>> deliver_data(ChunkData data, replication::MutationStamp stamp,
                              std::optional<size_t> destination);
  Task<Result<>> apply_greatest_horizon(Step& step);
  void list_differences(const Step& step);
  Task<Result<bool>> is_included_in_peer(Step& step);
  bool is_destination_serving() const;
  bool is_writing() const { return job_.mode == RepairMode::repair || is_pull_mode(job_.mode); }

  RepairContext& context_;
  PartitionCopier& copier_;
  const SliceJob job_;
  ChunkBounds bounds_;
  bool is_finished_ = false;
  // Set while a peer has much more data than this core.
  bool is_streaming_ = false;
  RepairSummary summary_;
};

}  // namespace widecore::convergence
