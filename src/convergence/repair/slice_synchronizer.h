#pragma once

#include <set>

#include "convergence/repair/repair_context.h"

namespace widecore::convergence {

struct RepairPeer {
  NodeId node = 0;
  rpc::Endpoint endpoint;
};

// Data for which this core and each peer's core own every token.
struct SliceJob {
  RepairMode mode = RepairMode::repair;
  TableId table_id = 0;
  WallSeconds gc_grace_seconds = 0;
  TokenSpan span;
  StripeSlice slice;
  NodeId local_node = 0;
  std::vector<RepairPeer> peers;
  // The other replicas, except gaining ones. Only the merge of a split partition reads from them.
  std::vector<NodeId> uncompared_replicas{};
  uint64_t placement_epoch = 0;  // Of the topology in which they are replicas.
  // Whether the local node and `peers` are all the replicas of `span`.
  bool has_all_replicas = false;
  uint64_t max_bytes_per_second = 0;
  double backlog = 0;
};

// The initiator's side of a repair. It walks through the data in chunks. For each it finds what
// every peer has that this core lacks and the reverse, and then sends each participant one
// mutation for each partition of which it lacks a fragment.
class SliceSynchronizer {
 public:
  SliceSynchronizer(RepairContext& context, SliceJob job);

  // Errors: see RepairService.
  Task<Result<RepairSummary>> synchronize_slice();

 private:
  // The outcome of comparing one chunk with one peer.
  struct PeerDifference {
    // Includes every fragment that the peer has and this core lacks.
    FragmentSet received;
    // This core's fragments that the peer lacks, ascending.
    std::vector<FragmentHash> missing_hashes;
    // Set if the comparison covered the chunk only up to here.
    std::optional<DataBoundary> cut;
  };
  struct Step {
    ChunkSelection selection;
    replication::MutationStamp stamp;
    FragmentSet local;
    std::vector<PeerDifference> differences;  // By index of job_.peers.
  };

  // Returns the size of the data that it covered, and advances bounds_.
  Task<Result<size_t>> run_step();
  Task<Result<DataChunk>> load_local_chunk(const ChunkBounds& bounds, uint32_t byte_limit);
  Task<Result<PeerDifference>> compare_with_peer(const Step& step, const RepairPeer& peer);
  Task<Result<PeerDifference>> fetch_difference(const Step& step, const RepairPeer& peer,
                                                std::vector<uint64_t> peer_sums);
  Task<Result<>> deliver_differences(const Step& step);
  // Whether `step` has the partition of `key` in several parts, or not all of it.
  bool is_split_partition(const Step& step, const ChunkPartition& key) const;
  // Gives each replica that the job writes to the merge of a partition's versions, if that is
  // small.
  Task<Result<>> deliver_small_merge(const Step& step, const ChunkPartition& key);
  // Like read_stable_merge(), also with `uncompared_replicas_`. A failure returns nothing.
  Task<std::optional<ByteBuffer>> try_merge_all_replicas(const Step& step,
                                                         const ChunkPartition& key);
  // Repeats read_small_merge() until two results are equal, or kMaxMergeReadCount times.
  Task<Result<std::optional<ByteBuffer>>> read_stable_merge(const Step& step,
                                                            const ChunkPartition& key,
                                                            std::span<const RepairPeer> sources);
  // Returns nothing if the merge exceeds kMaxAtomicRepairBytes, or the versions exceed
  // kMaxAtomicVersionBytes on average.
  Task<Result<std::optional<ByteBuffer>>> read_small_merge(const Step& step,
                                                           const ChunkPartition& key,
                                                           std::span<const RepairPeer> sources);
  // `destination` is an index of job_.peers, or nothing for this core.
  Task<ChunkData> select_missing_data(const Step& step, std::optional<size_t> destination,
                                      uint64_t& fragment_count) const;
  Task<Result<>> deliver_data(ChunkData data, replication::MutationStamp stamp,
                              std::optional<size_t> destination);
  Task<Result<>> apply_greatest_horizon(Step& step);
  void list_differences(const Step& step);
  Task<Result<bool>> is_included_in_peer(Step& step);
  MonotonicTime get_deadline() const;
  bool is_writing() const { return job_.mode == RepairMode::repair || is_pull_mode(job_.mode); }

  RepairContext& context_;
  const SliceJob job_;
  ChunkBounds bounds_;
  bool is_finished_ = false;
  // Set while a peer has much more data than this core.
  bool is_streaming_ = false;
  // The tokens and keys for which deliver_small_merge() has run, from bounds_.start on.
  std::set<std::pair<Token, std::string>> merged_partitions_;
  // Empty after a failed read, so that an unreachable replica delays a slice only once.
  std::vector<NodeId> uncompared_replicas_ = job_.uncompared_replicas;
  RepairSummary summary_;
};

}  // namespace widecore::convergence
