#include "convergence/repair/chunk_comparison.h"

namespace widecore::convergence {
namespace {

constexpr int kMaxStepAttempts = 5;
constexpr Duration kRetryDelay = 100ms;

bool is_retryable(ErrorCode code) {
  return code == ErrorCode::conflict || code == ErrorCode::overloaded ||
         code == ErrorCode::connection_failed;
}

bool is_before(const ChunkPartition& partition, Bytes position, const DataBoundary& boundary) {
  return std::tuple(partition.token, Bytes(partition.key), position) <
         std::tuple(boundary.token, Bytes(boundary.key), Bytes(boundary.position));
}

Task<Result<PeerDifference>> fetch_difference(RepairContext& context, const RepairPeer& peer,
                                              const ChunkSelection& selection,
                                              const FragmentSet& local,
                                              std::vector<uint64_t> peer_sums) {
  FetchRequest request{selection, local.compute_bucket_sums(peer_sums.size())};
  request.selection.byte_limit *= 2;
  for (const Fragment& fragment : local.get_fragments()) {
    const size_t bucket = FragmentSet::get_bucket_index(fragment.hash, peer_sums.size());
    if (peer_sums[bucket] != request.bucket_sums[bucket]) request.hashes.push_back(fragment.hash);
  }
  std::ranges::sort(request.hashes);
  CO_ASSIGN_OR_RETURN(FetchResponse response,
                      co_await context.rpc.call(peer.endpoint, request, context.get_deadline()));
  const size_t hash_count =
      2 * peer_sums.size() + request.hashes.size() + response.missing_hashes.size();
  context.transferred_bytes.increment(hash_count * sizeof(FragmentHash) +
                                      count_bytes(response.data));
  CO_RETURN_IF_ERROR(co_await context.validate_data(response.data));
  co_return PeerDifference{
      .received = co_await FragmentSet::build(std::move(response.data), selection.seed),
      .missing_hashes = std::move(response.missing_hashes),
      .large_partitions = std::move(response.large_partitions)};
}

Task<Result<PeerDifference>> compare_received_data(RepairContext& context, const RepairPeer& peer,
                                                   const ChunkSelection& selection,
                                                   const FragmentSet& local, DataChunk received) {
  context.transferred_bytes.increment(count_bytes(received.partitions));
  CO_RETURN_IF_ERROR(co_await context.validate_data(received.partitions));
  if (const auto& cut = received.cut;
      cut && (*cut <= selection.bounds.start ||
              (cut->position != kMaxPosition && !context.store.owns_token(cut->token)))) {
    co_return make_error(ErrorCode::protocol_error, "node {} returned an invalid repair boundary",
                         peer.node);
  }
  PeerDifference difference{
      .received = co_await FragmentSet::build(std::move(received.partitions), selection.seed),
      .cut = std::move(received.cut),
      .large_partitions = std::move(received.large_partitions)};
  for (const Fragment& fragment : local.get_fragments()) {
    const ChunkPartition& partition = local.get_partitions()[fragment.partition_index];
    if (difference.cut && !is_before(partition, fragment.position, *difference.cut)) continue;
    if (!difference.received.contains_hash(fragment.hash)) {
      difference.missing_hashes.push_back(fragment.hash);
    }
  }
  std::ranges::sort(difference.missing_hashes);
  co_return difference;
}

}  // namespace

Task<Result<PeerDifference>> compare_chunk(RepairContext& context, const RepairPeer& peer,
                                           const ChunkSelection& selection,
                                           const FragmentSet& local, TransferMode mode) {
  CompareRequest request{selection};
  if (mode == TransferMode::differences && !local.get_fragments().empty()) {
    request.hash_sum = local.compute_bucket_sums(1)[0];
  }
  CO_ASSIGN_OR_RETURN(CompareResponse response,
                      co_await context.rpc.call(peer.endpoint, request, context.get_deadline()));
  Result<PeerDifference> difference = PeerDifference();
  if (!response.bucket_sums.empty()) {
    difference =
        co_await fetch_difference(context, peer, selection, local, std::move(response.bucket_sums));
  } else if (response.data) {
    DataChunk received{.partitions = std::move(*response.data),
                       .cut = std::move(response.cut),
                       .large_partitions = std::move(response.large_partitions)};
    difference =
        co_await compare_received_data(context, peer, selection, local, std::move(received));
  }
  if (difference) difference->supports_partition_copies = response.supports_partition_copies;
  co_return difference;
}

Task<Result<size_t>> retry_step(absl::FunctionRef<Task<Result<size_t>>()> run_step) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<size_t> byte_count = co_await run_step();
    if (byte_count || !is_retryable(byte_count.error().code) || attempt_count == kMaxStepAttempts) {
      co_return byte_count;
    }
    co_await sleep_for(kRetryDelay * attempt_count);
  }
}

}  // namespace widecore::convergence
