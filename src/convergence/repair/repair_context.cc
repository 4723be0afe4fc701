#include "convergence/repair/repair_context.h"

#include "cluster/cluster_service.h"
#include "convergence/repair/covering_tombstones.h"
#include "model/partition_format.h"

namespace widecore::convergence {
namespace {

// For the parts of a large partition. The foreground applies a mutation without yielding.
constexpr size_t kTargetMutationBytes = 16_KiB;
constexpr size_t kFragmentsPerBucket = 16;
// Each part of a row costs a read of all of it, but those of several replicas must fit one message.
constexpr size_t kChunksPerRowPart = 64;
constexpr uint32_t kMaxByteLimit = 64_MiB;

// A peer with another view of this node's cores must not take a partial answer for a whole one.
Result<> validate_selection(const ChunkSelection& selection, const storage::Store& store) {
  const ChunkBounds& bounds = selection.bounds;
  const bool starts_in_partition = bounds.start.position != kMaxPosition;
  if (selection.byte_limit == 0 || selection.byte_limit > kMaxByteLimit ||
      bounds.slice.ignore_msb >= 64 ||
      (starts_in_partition && !store.owns_token(bounds.start.token))) {
    return make_error(ErrorCode::invalid_argument, "malformed repair request for table_id={}",
                      bounds.table_id);
  }
  for (const uint64_t offset : {bounds.slice.first_offset, bounds.slice.last_offset}) {
    if (get_core_at_offset(offset, get_core_count()) == get_core_id()) continue;
    return make_error(ErrorCode::conflict, "core {} of {} does not own stripe offset {}",
                      get_core_id(), get_core_count(), offset);
  }
  return {};
}

Task<Result<CompareResponse>> serve_compare(RepairContext& context, CompareRequest request) {
  const ChunkSelection& selection = request.selection;
  CO_RETURN_IF_ERROR(validate_selection(selection, context.store));
  const Semaphore::Permit permit = co_await context.served_reads.acquire();
  CO_ASSIGN_OR_RETURN(DataChunk chunk, co_await context.load_source_chunk(selection));
  if (chunk.cut || !request.hash_sum) {
    co_return CompareResponse{.data = std::move(chunk.partitions), .cut = std::move(chunk.cut)};
  }
  const FragmentSet set = co_await FragmentSet::build(std::move(chunk.partitions), selection.seed);
  if (set.compute_bucket_sums(1)[0] == *request.hash_sum) co_return CompareResponse();
  co_return CompareResponse{
      set.compute_bucket_sums(set.get_fragments().size() / kFragmentsPerBucket + 1)};
}

Task<Result<FetchResponse>> serve_fetch(RepairContext& context, FetchRequest request) {
  const ChunkSelection& selection = request.selection;
  CO_RETURN_IF_ERROR(validate_selection(selection, context.store));
  const size_t bucket_count = request.bucket_sums.size();
  if (bucket_count == 0) co_return make_error(ErrorCode::invalid_argument, "no bucket sums");
  const Semaphore::Permit permit = co_await context.served_reads.acquire();
  CO_ASSIGN_OR_RETURN(DataChunk chunk, co_await context.load_source_chunk(selection));
  if (chunk.cut) {
    co_return make_error(ErrorCode::conflict, "the chunk grew beyond byte_limit={} during repair",
                         selection.byte_limit);
  }
  const FragmentSet set = co_await FragmentSet::build(std::move(chunk.partitions), selection.seed);
  const std::vector<uint64_t> bucket_sums = set.compute_bucket_sums(bucket_count);
  const auto is_needed = [&](FragmentHash hash) {
    const size_t bucket = FragmentSet::get_bucket_index(hash, bucket_count);
    return bucket_sums[bucket] != request.bucket_sums[bucket] &&
           !std::ranges::binary_search(request.hashes, hash);
  };
  FetchResponse response{co_await set.select_data(is_needed)};
  for (const FragmentHash hash : request.hashes) {
    if (!set.contains_hash(hash)) response.missing_hashes.push_back(hash);
  }
  co_return response;
}

Task<Result<std::monostate>> serve_push(RepairContext& context, PushRequest request) {
  CO_RETURN_IF_ERROR(co_await context.validate_data(request.data));
  co_await context.add_covering_tombstones(request.table_id, request.data);
  CO_RETURN_IF_ERROR(co_await context.store_data(request.table_id, request.data, request.stamp));
  co_return std::monostate();
}

}  // namespace

size_t RepairContext::get_row_part_bytes() const {
  const auto& metadata = cluster.get_metadata();
  if (metadata == nullptr || metadata->get_schema().feature_level < 1) return SIZE_MAX;
  return options.chunk_bytes * kChunksPerRowPart;
}

bool RepairContext::must_repeat_static_cells() const {
  const auto& metadata = cluster.get_metadata();
  return metadata == nullptr || metadata->get_schema().feature_level < 4;
}

Task<Result<DataChunk>> RepairContext::load_source_chunk(const ChunkSelection& selection) const {
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, selection.backlog);
  const ChunkBounds& bounds = selection.bounds;
  const auto check_recovery_state = [&]() -> Result<> {
    const replication::RecoveryHooks& hooks = coordinator.get_recovery_hooks();
    const Token first = bounds.start.token;
    if (selection.accepts_incomplete_data
            ? hooks.can_serve_pulls(bounds.table_id, first, bounds.last_token)
            : hooks.can_serve_reads(bounds.table_id, first, bounds.last_token)) {
      return {};
    }
    return make_error(ErrorCode::not_ready, "replica {} is recovering tokens {} to {}",
                      format_socket_address(rpc.get_local_endpoint().address), first,
                      bounds.last_token);
  };
  CO_RETURN_IF_ERROR(check_recovery_state());
  // The store keeps its record of a loss until the recovery state has it. Before that, nothing
  // tells whether a lost tombstone has been purged on the other replicas.
  CO_ASSIGN_OR_RETURN(DataChunk chunk,
                      co_await load_chunk(store, coordinator.get_purge_hooks(), bounds,
                                          selection.byte_limit, storage::LostSpanPolicy::fail,
                                          get_row_part_bytes(), must_repeat_static_cells()));
  CO_RETURN_IF_ERROR(check_recovery_state());
  co_return chunk;
}

Task<Result<>> RepairContext::validate_data(const ChunkData& data) const {
  for (const ChunkPartition& partition : data) {
    if (!store.owns_token(partition.token)) {
      co_return make_error(ErrorCode::corruption, "repair data has token={} of another core",
                           partition.token);
    }
    CO_RETURN_IF_ERROR(validate_partition(partition.data));
    co_await yield_if_needed();
  }
  co_return {};
}

Task<> RepairContext::add_covering_tombstones(TableId table_id, ChunkData& data) {
  const auto extend_partition = [&](ChunkPartition& partition, Semaphore::Permit) -> Task<> {
    std::optional<ByteBuffer> merged = co_await merge_covering_tombstones(
        store, coordinator.get_purge_hooks(),
        {{table_id, partition.token, partition.key}, partition.data});
    if (merged) partition.data = std::move(*merged);
  };
  WaitGroup reads;
  for (ChunkPartition& partition : data) {
    Semaphore::Permit permit = co_await tombstone_reads.acquire();
    reads.spawn(extend_partition(partition, std::move(permit)));
    co_await yield_if_needed();
  }
  co_await reads.wait();
}

Task<Result<>> RepairContext::store_data(TableId table_id, const ChunkData& data,
                                         replication::MutationStamp stamp) const {
  if (cluster.get_metadata() == nullptr) {
    co_return make_error(ErrorCode::not_ready, "the node has not loaded its metadata yet");
  }
  const size_t size_limit =
      replication::get_atomic_repair_limit(store, cluster.get_metadata()->get_schema());
  Result<> outcome;
  WaitGroup writes;
  const auto store_mutation = [&](Mutation mutation) -> Task<> {
    Result<> stored = co_await coordinator.store_repaired_mutation(mutation, stamp);
    if (stored) stored_bytes.increment(mutation.partition.size());
    if (outcome) outcome = std::move(stored);
  };
  std::vector<ByteBuffer> parts;
  for (const ChunkPartition& partition : data) {
    const PartitionKey key{table_id, partition.token, partition.key};
    if (partition.data.size() <= size_limit) {
      writes.spawn(store_mutation({key, partition.data}));
    } else {
      for (ByteBuffer& part : replication::split_partition(partition.data, kTargetMutationBytes)) {
        writes.spawn(store_mutation({key, parts.emplace_back(std::move(part))}));
      }
    }
    co_await yield_if_needed();
  }
  co_await writes.wait();
  co_return outcome;
}

void RepairContext::register_handlers() {
  rpc.register_call_handler<CompareRequest>(
      [this](rpc::Endpoint /*source*/, CompareRequest request) {
        return serve_compare(*this, std::move(request));
      });
  rpc.register_call_handler<FetchRequest>([this](rpc::Endpoint /*source*/, FetchRequest request) {
    return serve_fetch(*this, std::move(request));
  });
  rpc.register_call_handler<PushRequest>([this](rpc::Endpoint /*source*/, PushRequest request) {
    return serve_push(*this, std::move(request));
  });
}

}  // namespace widecore::convergence
