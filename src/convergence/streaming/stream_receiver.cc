#include "convergence/streaming/stream_receiver.h"

#include "convergence/recovery/concurrent_copies.h"
#include "replication/catch_up/catch_up_service.h"
#include "runtime/process.h"
#include "runtime/scheduling/backlog.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/sstable/sstable_receiver.h"

namespace widecore::convergence {
namespace {

constexpr Duration kRequestTimeout = 10s;
// A smaller span than this fraction of a core's memory is not worth a flush and files of its own.
constexpr size_t kMemoryToMinSpanRatio = 16384;

MonotonicTime get_deadline(Duration timeout = kRequestTimeout) {
  return get_monotonic_time() + timeout;
}

// Errors: protocol_error: adding the files would violate an invariant of a run.
Result<> validate_batch(const StreamedBatch& batch, TokenSpan requested) {
  const auto contains_span = [](TokenSpan outer, TokenSpan inner) {
    return outer.first <= inner.first && inner.first <= inner.last && inner.last <= outer.last;
  };
  bool is_valid = contains_span(requested, batch.span);
  for (const auto& files : batch.runs) {
    for (size_t index = 0; index < files.size(); ++index) {
      is_valid &= contains_span(batch.span, files[index].span) &&
                  (index == 0 || files[index - 1].span.last < files[index].span.first);
    }
  }
  if (is_valid) return {};
  return make_error(ErrorCode::protocol_error, "the files of tokens {} to {} have invalid spans",
                    batch.span.first, batch.span.last);
}

}  // namespace

StreamReceiver::StreamReceiver(const RecoveryCore& core, NodeId source, const ReplicatedSpan& part)
    : core_(core),
      part_(part),
      source_node_(core.cluster->get_metadata()->get_node(source).get_endpoint()),
      source_core_count_(core.cluster->get_metadata()->get_node(source).core_count) {}

Task<Result<bool>> StreamReceiver::check_should_stream() const {
  const CoreId source_core =
      storage::find_overlapping_cores(get_core_id(), get_core_count(), source_core_count_).first;
  CO_ASSIGN_OR_RETURN(
      const uint64_t source_core_bytes,
      co_await core_.rpc->call(source_node_.select_core(source_core),
                               SpanSizeRequest{part_.table_id, part_.span}, get_deadline()));
  const uint64_t expected_bytes = source_core_bytes * source_core_count_ / get_core_count();
  co_return expected_bytes >= get_memory_budget() / kMemoryToMinSpanRatio&& expected_bytes >
      2 * core_.store->get_stored_bytes(part_.table_id, part_.span);
}

Task<Result<>> StreamReceiver::copy_files() {
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, kAwaitedWorkBacklog);
  const auto [first_core, last_core] =
      storage::find_overlapping_cores(get_core_id(), get_core_count(), source_core_count_);
  for (CoreId source_core = first_core; source_core <= last_core; ++source_core) {
    CO_RETURN_IF_ERROR(co_await copy_from_core(source_core));
  }
  co_return Result<>();
}

PurgeEpoch StreamReceiver::get_purge_epoch() const {
  return core_.purge_gate->get_range_purge_epoch(part_.span.first, part_.span.last);
}

Task<Result<>> StreamReceiver::copy_from_core(CoreId source_core) {
  // Files from before a purge round may have rows whose tombstones this core has purged.
  const auto check_import = [this, epoch = get_purge_epoch()]() -> Result<> {
    if (!core_.purge_gate->is_state_known() || get_purge_epoch() != epoch) {
      return make_error(ErrorCode::conflict, "the files were read in purge epoch {}", epoch);
    }
    const auto parts = list_replicated_spans(*core_.cluster->get_metadata());
    if (!find_overlapping_spans(parts, {0, part_.table_id, part_.span}).empty()) return {};
    return make_error(ErrorCode::conflict, "this node no longer replicates the span");
  };
  endpoint_ = source_node_.select_core(source_core);
  const OpenStreamRequest request{part_.table_id,
                                  part_.span,
                                  get_core_id(),
                                  get_core_count(),
                                  source_core_count_,
                                  part_.other_replicas,
                                  core_.purge_gate->get_state().has_erasure()};
  CO_ASSIGN_OR_RETURN(
      const OpenStreamResponse opened,
      co_await core_.rpc->call(endpoint_, request, get_deadline(kStreamBatchTimeout)));
  stream_id_ = opened.stream_id;
  // The files bypass the commit log, so nothing else records that a peer may lack their rows.
  for (const NodeId peer : opened.lagging_peers) core_.coordinator->request_repair(peer);
  CO_RETURN_IF_ERROR(co_await core_.coordinator->get_catch_up().save_checkpoint());
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<StreamedBatch> description,
                        co_await core_.rpc->call(endpoint_, NextBatchRequest{stream_id_},
                                                 get_deadline(kStreamBatchTimeout)));
    if (!description) co_return Result<>();
    CO_ASSIGN_OR_RETURN(storage::FileBatch batch, co_await receive_batch(*description));
    CO_RETURN_IF_ERROR(
        co_await core_.store->import_batch(part_.table_id, std::move(batch), check_import));
  }
}

Task<Result<storage::FileBatch>> StreamReceiver::receive_batch(const StreamedBatch& description) {
  CO_RETURN_IF_ERROR(validate_batch(description, part_.span));
  storage::FileBatch batch{description.span};
  for (const std::vector<storage::ManifestFile>& files : description.runs) {
    storage::Run& run = batch.runs.emplace_back();
    for (const storage::ManifestFile& file : files) {
      CO_ASSIGN_OR_RETURN(const auto sstable, co_await receive_file(file.descriptor));
      run.add_file({sstable, file.span});
    }
  }
  co_return batch;
}

Task<Result<std::shared_ptr<storage::SSTable>>> StreamReceiver::receive_file(
    storage::SSTableDescriptor source) {
  storage::SSTableReceiver file(core_.store->get_tree().get_context(), source);
  CO_RETURN_IF_ERROR(co_await file.open_file());
  std::vector<FilePartRequest> requests;
  for (uint64_t offset = 0; offset < file.get_size(); offset += FilePartRequest::kMaxSize) {
    const auto size = std::min<uint64_t>(FilePartRequest::kMaxSize, file.get_size() - offset);
    requests.push_back({stream_id_, source.file_number, offset, static_cast<uint32_t>(size)});
  }
  const auto copy_part = [&](const FilePartRequest& request) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const ByteBuffer bytes,
                        co_await core_.rpc->call(endpoint_, request, get_deadline()));
    if (bytes.size() != request.size) {
      co_return make_error(ErrorCode::protocol_error, "received {} bytes instead of {}",
                           bytes.size(), request.size);
    }
    received_bytes_.increment(bytes.size());
    co_return co_await file.write_part(request.offset, bytes);
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(std::span(std::as_const(requests)), copy_part, ErrorPolicy::stop));
  co_return co_await file.finish_sstable();
}

}  // namespace widecore::convergence
