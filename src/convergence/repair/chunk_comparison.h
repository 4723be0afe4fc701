#pragma once

#include "convergence/repair/repair_context.h"

// The initiator's side of the comparison of one chunk with one peer.
namespace widecore::convergence {

struct RepairPeer {
  NodeId node = 0;
  rpc::Endpoint endpoint;
};

struct PeerDifference {
  // Includes every fragment that the peer has and this core lacks.
  FragmentSet received;
  // This core's fragments that the peer lacks, ascending.
  std::vector<FragmentHash> missing_hashes;
  // Set if the comparison covered the chunk only up to here.
  std::optional<DataBoundary> cut;
  // See DataChunk. It may be empty if the chunks are equal.
  PartitionSet large_partitions;
  // See CompareResponse.
  bool supports_partition_copies = false;
};

enum class TransferMode : uint8_t {
  differences,
  all_data,  // PeerDifference::received is the peer's whole chunk.
};

// `local` is this core's data of `selection`.
// Errors: those of the peer and of the connection. protocol_error, corruption.
Task<Result<PeerDifference>> compare_chunk(RepairContext& context, const RepairPeer& peer,
                                           const ChunkSelection& selection,
                                           const FragmentSet& local, TransferMode mode);

// Returns the byte limit of this core's next chunk. While a peer has much more data, most of a
// local chunk lies beyond the peer's cut, and would be read again.
inline uint32_t get_local_byte_limit(const RepairOptions& options, bool was_cut_by_peer) {
  return was_cut_by_peer ? options.chunk_bytes / 8 : options.chunk_bytes;
}

// Calls `run_step` until it succeeds, or a few times if its errors are transient.
Task<Result<size_t>> retry_step(absl::FunctionRef<Task<Result<size_t>>()> run_step);

}  // namespace widecore::convergence
