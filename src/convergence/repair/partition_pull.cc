#include "convergence/repair/partition_pull.h"

#include "cluster/cluster_service.h"
#include "convergence/repair/covering_tombstones.h"
#include "model/merge.h"
#include "replication/catch_up/catch_up_service.h"
#include "runtime/unix_time.h"

namespace widecore::convergence {
namespace {

replication::MutationStamp make_stamp(const RepairContext& context, const PartitionKey& key) {
  return {.source = replication::MutationSource::repair,
          .creation_time = get_wall_seconds(),
          .purge_epoch =
              context.coordinator.get_purge_hooks().get_purge_epoch(key.table_id, key.token)};
}

// Returns what `part` adds to `local_parts`, or no bytes. A fragment also differs if the local
// version is the newer one.
Task<ByteBuffer> subtract_parts(Bytes part, const ChunkData& local_parts) {
  ByteBuffer remainder(part);
  for (const ChunkPartition& local : local_parts) {
    ByteBuffer merged;
    merge_partitions(std::array{local.data.view(), remainder.view()}, merged);
    co_await yield_if_needed();
    remainder.clear();
    if (!compute_difference(merged, local.data, remainder)) break;
    co_await yield_if_needed();
  }
  co_return remainder;
}

}  // namespace

Task<Result<>> install_partition(RepairContext& context, PartitionKey key,
                                 storage::StagedPartition& staged,
                                 std::optional<replication::MutationStamp> read_stamp,
                                 std::function<Result<>()> check_precondition) {
  std::shared_ptr<storage::SSTable> sstable;
  if (!staged.is_in_memory()) {
    CO_ASSIGN_OR_RETURN(sstable, co_await staged.finish_sstable());
  }
  replication::CatchUpService& catch_up = context.coordinator.get_catch_up();
  const Semaphore::Permit permit = co_await context.installation_mutex.acquire();
  CO_RETURN_IF_ERROR(co_await catch_up.mark_copied_partition(key));
  if (sstable == nullptr) {
    CO_RETURN_IF_ERROR(co_await catch_up.log_copied_partition(
        {key, staged.get_partition()}, read_stamp.value_or(make_stamp(context, key)),
        check_precondition));
  } else {
    const Result<> imported =
        co_await context.store.import_partition(key, std::move(sstable), check_precondition);
    if (!imported && check_precondition()) {
      // A restart may find the file committed, after the marks of the partition have ended.
      for (const NodeId peer : context.list_other_replicas(key)) {
        context.coordinator.request_repair(peer);
      }
    }
    CO_RETURN_IF_ERROR(imported);
    context.staged_sstables.increment();
    // An empty record advances the log position. Witnesses then notice a disk from before the
    // import, and tracked reads that are in progress notice the change of the partition.
    ByteBuffer empty_partition;
    append_header(empty_partition);
    CO_RETURN_IF_ERROR(co_await catch_up.log_copied_partition(
        {key, empty_partition}, make_stamp(context, key), [] { return Result<>(); }));
  }
  co_return {};
}

PartitionPull::PartitionPull(RepairContext& context, const PullPartitionRequest& request,
                             RepairPeer source)
    : context_(context),
      request_(request),
      source_(source),
      snapshot_id_(get_random()()),
      stamp_(make_stamp(context, key_)),
      discard_count_(context.store.get_discard_count()),
      start_{key_.token, request.key.bytes, std::string(kMinPosition)},
      staged_(context.store.get_tree(), key_, replication::kMaxAtomicRepairBytes) {}

Task<Result<uint64_t>> PartitionPull::pull_partition() {
  CO_RETURN_IF_ERROR(co_await context_.rpc.call(
      source_.endpoint,
      OpenSnapshotRequest{snapshot_id_, request_.key, request_.mode == RepairMode::pull},
      context_.get_deadline()));
  Result<uint64_t> byte_count = co_await stage_and_install();
  // After a failed call, the snapshot ends by its idle timeout.
  std::ignore = co_await context_.rpc.call(
      source_.endpoint,
      CloseSnapshotRequest{snapshot_id_, context_.cluster.get_metadata()->get_local_node_id(),
                           byte_count && !staged_.is_empty()},
      context_.get_deadline());
  co_return byte_count;
}

Task<Result<uint64_t>> PartitionPull::stage_and_install() {
  uint64_t byte_count = 0;
  while (start_.position != kMaxPosition) {
    const Semaphore::Permit permit = co_await context_.initiated_steps.acquire();
    FragmentSet local;
    FragmentSet received;
    CO_ASSIGN_OR_RETURN(const size_t chunk_bytes,
                        co_await retry_step([&] { return compare_next_chunk(local, received); }));
    for (const ChunkPartition& part : received.get_partitions()) {
      CO_RETURN_IF_ERROR(co_await stage_part(part.data, local.get_partitions()));
    }
    byte_count += chunk_bytes;
    context_.compared_bytes.increment(chunk_bytes);
    if (!staged_.is_empty()) CO_RETURN_IF_ERROR(check_installation());
  }
  if (!staged_.is_empty()) {
    // The source may hold the rows outside every log, as after an upload.
    const auto copy =
        co_await context_.coordinator.get_catch_up().begin_partition_copy(source_.node);
    CO_RETURN_IF_ERROR(co_await install_partition(context_, key_, staged_, stamp_,
                                                  [this] { return check_installation(); }));
    context_.stored_bytes.increment(staged_bytes_);
  }
  if (!covering_tombstones_.empty()) {
    ChunkData data;
    data.push_back({key_.token, request_.key.bytes, std::move(covering_tombstones_)});
    CO_RETURN_IF_ERROR(co_await context_.store_data(key_.table_id, data, stamp_));
  }
  co_return byte_count;
}

Task<Result<size_t>> PartitionPull::compare_next_chunk(FragmentSet& local, FragmentSet& received) {
  const uint32_t ignore_msb = context_.cluster.get_metadata()->get_ignore_msb();
  const uint64_t offset = get_stripe_offset(key_.token, ignore_msb);
  DataBoundary end{key_.token, request_.key.bytes};
  ChunkSelection selection{
      .bounds = {key_.table_id, {ignore_msb, offset, offset}, start_, key_.token, end},
      .byte_limit = 2 * context_.options.chunk_bytes,
      .seed = get_random()(),
      .accepts_incomplete_data = request_.mode == RepairMode::pull,
      .backlog = request_.backlog,
      .snapshot_id = snapshot_id_};
  CO_ASSIGN_OR_RETURN(
      DataChunk chunk,
      co_await context_.load_local_chunk(request_.mode, selection.bounds,
                                         get_local_byte_limit(context_.options, was_cut_by_peer_)));
  if (chunk.cut) selection.bounds.end = end = *chunk.cut;
  local = co_await FragmentSet::build(std::move(chunk.partitions), selection.seed);
  CO_ASSIGN_OR_RETURN(
      PeerDifference difference,
      co_await compare_chunk(context_, source_, selection, local, TransferMode::differences));
  received = std::move(difference.received);
  for (const ChunkPartition& part : received.get_partitions()) {
    if (part.key == key_.bytes) continue;
    co_return make_error(ErrorCode::protocol_error,
                         "node {} returned token={} from a snapshot of token={}", source_.node,
                         part.token, key_.token);
  }
  was_cut_by_peer_ = difference.cut.has_value();
  start_ = std::min(end, difference.cut.value_or(end));
  co_return std::max(chunk.byte_count, count_bytes(received.get_partitions()));
}

Task<Result<>> PartitionPull::stage_part(Bytes part, const ChunkData& local_parts) {
  const ByteBuffer missing = co_await subtract_parts(part, local_parts);
  if (missing.empty()) co_return {};
  // The rows beyond this limit still differ in the next repair.
  if (request_.mode == RepairMode::repair &&
      covering_tombstones_.size() < replication::kMaxAtomicRepairBytes / 2) {
    if (const std::optional<ByteBuffer> tombstones = co_await find_covering_tombstones(
            context_.store, context_.coordinator.get_purge_hooks(), {key_, missing})) {
      const ByteBuffer previous = std::exchange(covering_tombstones_, {});
      const Bytes added = *tombstones;
      merge_partitions(std::array{previous.empty() ? added : previous.view(), added},
                       covering_tombstones_);
    }
  }
  staged_bytes_ += missing.size();
  co_return co_await staged_.add_part(missing, storage::find_first_boundary(part));
}

Result<> PartitionPull::check_installation() const {
  if (context_.store.get_discard_count() != discard_count_) {
    return make_error(ErrorCode::conflict, "the store discarded data during the copy of token={}",
                      key_.token);
  }
  // A former replica would keep the rows for ever, because no deletion reaches it.
  const NodeId local_node = context_.cluster.get_metadata()->get_local_node_id();
  if (context_.get_replica_role(key_, local_node) == ReplicaRole::none) {
    return make_error(ErrorCode::not_ready, "the node is no replica of token {}", key_.token);
  }
  return context_.coordinator.get_purge_hooks().admit_mutation(key_, stamp_);
}

}  // namespace widecore::convergence
