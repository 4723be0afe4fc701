#include "convergence/repair/repair_context.h"

#include "cluster/cluster_service.h"
#include "convergence/repair/covering_tombstones.h"
#include "model/merge.h"

namespace widecore::convergence {
namespace {

// For the parts of an entry above kMaxMutationBytes. The foreground applies a mutation without
// yielding.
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
  CompareResponse response{.supports_partition_copies = true};
  if (chunk.cut || !request.hash_sum) {
    response.cut = std::move(chunk.cut);
    if (request.omits_data) co_return response;
    response.data = std::move(chunk.partitions);
    response.large_partitions = std::move(chunk.large_partitions);
    co_return response;
  }
  const FragmentSet set = co_await FragmentSet::build(std::move(chunk.partitions), selection.seed);
  if (set.compute_bucket_sums(1)[0] != *request.hash_sum) {
    response.bucket_sums =
        set.compute_bucket_sums(set.get_fragments().size() / kFragmentsPerBucket + 1);
  }
  co_return response;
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
  FetchResponse response{.data = co_await set.select_data(is_needed),
                         .large_partitions = std::move(chunk.large_partitions)};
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

// Returns null if the table does not exist.
std::shared_ptr<const ReplicaMap> find_replica_map(const cluster::ClusterMetadata& metadata,
                                                   TableId table_id) {
  for (const auto& [keyspace_name, keyspace] : metadata.get_schema().keyspaces) {
    for (const auto& [table_name, table] : keyspace->tables) {
      if (table->table_id == table_id) return metadata.find_replica_map(keyspace_name);
    }
  }
  return nullptr;
}

bool is_within_partition(const ChunkBounds& bounds, const PartitionKey& key) {
  const auto is_in_partition = [&](const DataBoundary& boundary) {
    return PartitionKey{bounds.table_id, boundary.token, boundary.key} == key;
  };
  return is_in_partition(bounds.start) && bounds.end && is_in_partition(*bounds.end) &&
         bounds.end->position <= kMaxPosition;
}

}  // namespace

ReplicaRole get_replica_role(const ReplicaMap& replica_map, Token token, NodeId node) {
  if (std::ranges::count(replica_map.get_replicas(token), node) != 0) return ReplicaRole::current;
  if (std::ranges::count(replica_map.list_joint_replicas(token), node) == 0) {
    return ReplicaRole::none;
  }
  return replica_map.are_reads_joint() ? ReplicaRole::current : ReplicaRole::gaining;
}

bool RepairContext::is_table_dropped(TableId table_id) const {
  const cluster::ClusterMetadata& metadata = *cluster.get_metadata();
  return table_id < metadata.get_schema().next_table_id &&
         find_replica_map(metadata, table_id) == nullptr;
}

ReplicaRole RepairContext::get_replica_role(const PartitionKey& key, NodeId node) const {
  const auto map = find_replica_map(*cluster.get_metadata(), key.table_id);
  return map == nullptr ? ReplicaRole::none : convergence::get_replica_role(*map, key.token, node);
}

std::vector<NodeId> RepairContext::list_other_replicas(const PartitionKey& key) const {
  std::vector<NodeId> nodes;
  if (const auto map = find_replica_map(*cluster.get_metadata(), key.table_id)) {
    std::ranges::remove_copy(map->list_joint_replicas(key.token), std::back_inserter(nodes),
                             cluster.get_metadata()->get_local_node_id());
  }
  return nodes;
}

Result<> RepairContext::check_source_state(TableId table_id, TokenSpan span,
                                           bool accepts_incomplete_data) const {
  const replication::RecoveryHooks& hooks = coordinator.get_recovery_hooks();
  if (accepts_incomplete_data ? hooks.can_serve_pulls(table_id, span.first, span.last)
                              : hooks.can_serve_reads(table_id, span.first, span.last)) {
    return {};
  }
  return make_error(ErrorCode::not_ready, "replica {} is recovering tokens {} to {}",
                    format_socket_address(rpc.get_local_endpoint().address), span.first, span.last);
}

Task<Result<DataChunk>> RepairContext::load_source_chunk(const ChunkSelection& selection) {
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, selection.backlog);
  const ChunkBounds& bounds = selection.bounds;
  const auto check_recovery_state = [&] {
    return check_source_state(bounds.table_id, {bounds.start.token, bounds.last_token},
                              selection.accepts_incomplete_data);
  };
  CO_RETURN_IF_ERROR(check_recovery_state());
  std::shared_ptr<storage::PartitionSnapshot> snapshot;
  if (selection.snapshot_id) {
    snapshot = served_snapshots.use_session(*selection.snapshot_id);
    if (snapshot == nullptr || !is_within_partition(bounds, snapshot->get_key())) {
      co_return make_error(ErrorCode::conflict, "snapshot_id={} is not open for token={}",
                           *selection.snapshot_id, bounds.start.token);
    }
  }
  // The store keeps its record of a loss until the recovery state has it. Before that, nothing
  // tells whether a lost tombstone has been purged on the other replicas.
  CO_ASSIGN_OR_RETURN(DataChunk chunk,
                      co_await load_chunk(store, coordinator.get_purge_hooks(), bounds,
                                          selection.byte_limit, storage::LostSpanPolicy::fail,
                                          options.chunk_bytes * kChunksPerRowPart, snapshot.get()));
  CO_RETURN_IF_ERROR(check_recovery_state());
  co_return chunk;
}

Task<Result<DataChunk>> RepairContext::load_local_chunk(RepairMode mode, const ChunkBounds& bounds,
                                                        uint32_t byte_limit) {
  if (mode == RepairMode::repair || mode == RepairMode::compare) {
    co_return co_await load_source_chunk({bounds, byte_limit});
  }
  // A recovering core is no source in the other modes, whatever its state.
  co_return co_await load_chunk(store, coordinator.get_purge_hooks(), bounds, byte_limit,
                                storage::LostSpanPolicy::fail,
                                options.chunk_bytes * kChunksPerRowPart);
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
    const std::optional<ByteBuffer> tombstones = co_await find_covering_tombstones(
        store, coordinator.get_purge_hooks(),
        {{table_id, partition.token, partition.key}, partition.data});
    if (!tombstones) co_return;
    const ByteBuffer repaired = std::exchange(partition.data, {});
    merge_partitions(std::array{tombstones->view(), repaired.view()}, partition.data);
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
    if (partition.data.size() <= kMaxMutationBytes) {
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
