#pragma once

#include "replication/repair/repair_context.h"

namespace widecore::replication {

struct RepairPeer {
  NodeId node = 0;
  rpc::Endpoint endpoint;
};

// Data for which this core and each peer's core own every token.
struct SliceJob {
  RepairMode mode = RepairMode::repair;
  TableId table_id = 0;
  TokenSpan span;
  StripeSlice slice;
  NodeId local_node = 0;
  std::vector<RepairPeer> peers;
  uint64_t max_bytes_per_second = 0;
};

// The initiator's side of a repair. It walks through the data in chunks. For each it finds what
// every peer has that this core lacks and the reverse, and then sends each participant the
// fragments that it lacks, from whichever participant had them.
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
    MutationStamp stamp;
    FragmentSet local;
    std::vector<PeerDifference> differences;  // By index of job_.peers.
  };

  // Returns the size of the data that it covered, and advances bounds_.
  Task<Result<size_t>> run_step();
  Task<Result<PeerDifference>> compare_with_peer(const Step& step, const RepairPeer& peer);
  Task<Result<PeerDifference>> fetch_difference(const Step& step, const RepairPeer& peer,
                                                std::vector<uint64_t> peer_sums);
  // `destination` is an index of job_.peers, or nothing for this core.
  Task<Result<>> deliver_missing_data(const Step& step, std::optional<size_t> destination);
  void list_differences(const Step& step);
  MonotonicTime get_deadline() const;

  RepairContext& context_;
  const SliceJob job_;
  ChunkBounds bounds_;
  bool is_finished_ = false;
  // Set while a peer has much more data than this core.
  bool is_streaming_ = false;
  RepairSummary summary_;
};

}  // namespace widecore::replication
