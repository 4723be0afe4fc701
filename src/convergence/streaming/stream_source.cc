#include "convergence/streaming/stream_source.h"

#include "convergence/recovery/redundancy_check.h"
#include "replication/catch_up/catch_up_service.h"
#include "runtime/scheduling/backlog.h"
#include "storage/lsm/lsm_tree.h"

namespace widecore::convergence {
namespace {

// With kIdleCheckInterval, it is below the time for which an erasure waits for the files in use.
constexpr Duration kIdleTimeout = 1min;
constexpr Duration kIdleCheckInterval = 1s;
// The core counts as busy for this long after a lookup has read from disk.
constexpr Duration kBusyWindow = 100ms;
// Well below the receiver's timeout.
constexpr Duration kMaxPacingDelay = 5s;
// Each stream keeps the files of its span from being freed.
constexpr size_t kMaxStreamCount = 256;

}  // namespace

StreamSource::StreamSource(const RecoveryCore& core, uint64_t busy_bytes_per_second)
    : core_(core), busy_bytes_per_second_(busy_bytes_per_second), rate_limiter_(kMaxPacingDelay) {
  core.rpc->register_call_handler<SpanSizeRequest>(
      [this](rpc::Endpoint, SpanSizeRequest request) -> Task<Result<uint64_t>> {
        co_return core_.store->get_stored_bytes(request.table_id, request.span);
      });
  core.rpc->register_call_handler<OpenStreamRequest>(
      [this](rpc::Endpoint, OpenStreamRequest request) { return open_stream(request); });
  core.rpc->register_call_handler<NextBatchRequest>(
      [this](rpc::Endpoint, NextBatchRequest request) { return prepare_next_batch(request); });
  core.rpc->register_call_handler<FilePartRequest>(
      [this](rpc::Endpoint, FilePartRequest request) { return read_file_part(request); });
}

Task<Result<OpenStreamResponse>> StreamSource::open_stream(OpenStreamRequest request) {
  const storage::TokenSpan span = request.span;
  if (span.first > span.last || request.source_core_count != get_core_count() ||
      request.receiver_core >= request.receiver_core_count) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the stream request does not fit core {} of {}", get_core_id(),
                         get_core_count());
  }
  const auto check_data_is_complete = [&]() -> Result<> {
    if (core_.gate->can_serve_reads(request.table_id, span.first, span.last) &&
        !core_.store->has_lost_data()) {
      return {};
    }
    return make_error(ErrorCode::not_ready, "the source is recovering tokens {} to {}", span.first,
                      span.last);
  };
  CO_RETURN_IF_ERROR(check_data_is_complete());
  CO_RETURN_IF_ERROR(co_await core_.store->flush_memtables());
  CO_RETURN_IF_ERROR(check_data_is_complete());
  storage::LsmTree& tree = core_.store->get_tree();
  const storage::TableSnapshot snapshot = tree.get_snapshot(request.table_id);
  CO_RETURN_IF_ERROR(snapshot->check_span_is_intact(span));
  if (streams_.size() >= kMaxStreamCount) {
    co_return make_error(ErrorCode::overloaded, "{} streams are open", streams_.size());
  }
  storage::SpanExport::TokenFilter filter;
  if (request.receiver_core_count != get_core_count() || request.receiver_core != get_core_id()) {
    filter = [core = request.receiver_core, core_count = request.receiver_core_count,
              ignore_msb = core_.cluster->get_metadata()->get_ignore_msb()](Token token) {
      return get_owning_core(token, core_count, ignore_msb) == core;
    };
  } else if (request.has_erasure || core_.purge_gate->get_state().has_erasure()) {
    // The receiver may be erased already, and a whole file has the values that other runs delete.
    filter = [](Token) { return true; };
  }
  const uint64_t stream_id = get_random()();
  streams_[stream_id].reset(
      new Stream{{tree, *snapshot, span, std::move(filter)}, {}, get_monotonic_time()});
  if (!idle_timer_.is_armed()) idle_timer_.arm_after(kIdleCheckInterval);
  co_return OpenStreamResponse{stream_id, co_await list_lagging_peers(std::move(request.peers))};
}

Task<std::vector<NodeId>> StreamSource::list_lagging_peers(std::vector<NodeId> peers) const {
  std::vector<NodeId> lagging_peers;
  for (const NodeId peer : peers) {
    if (peer == core_.cluster->get_metadata()->get_local_node_id()) continue;
    const bool has_all_data =
        core_.cluster->is_node_up(peer) &&
        co_await wait_for_cursor(core_, peer) == replication::DeliveryState::complete;
    if (!has_all_data) {
      lagging_peers.push_back(peer);
    }
  }
  co_return lagging_peers;
}

Task<Result<std::optional<StreamedBatch>>> StreamSource::prepare_next_batch(
    NextBatchRequest request) {
  BacklogReporter backlog_reporter(SchedulingClass::catch_up, kAwaitedWorkBacklog);
  // The receiver would request a batch that times out again.
  Timer urgency_timer([&backlog_reporter] { backlog_reporter.set_backlog(1); });
  urgency_timer.arm_after(kStreamBatchTimeout / 4);
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Stream> stream, use_stream(request.stream_id));
  const Semaphore::Permit permit = co_await stream->batch_mutex.acquire();
  stream->batch_files.clear();
  const Result<std::optional<storage::FileBatch>> batch =
      co_await stream->span_export.prepare_batch();
  stream->last_use_time = get_monotonic_time();
  if (!batch || !*batch) streams_.erase(request.stream_id);
  CO_RETURN_IF_ERROR(batch);
  if (!*batch) co_return std::nullopt;
  StreamedBatch response{(*batch)->span};
  for (const storage::Run& run : (*batch)->runs) {
    std::vector<storage::ManifestFile>& files = response.runs.emplace_back();
    for (const storage::RunFile& file : run.files) {
      files.push_back({file.sstable->get_descriptor(), file.span});
      stream->batch_files[files.back().descriptor.file_number] = file.sstable;
    }
  }
  co_return std::move(response);
}

Task<Result<ByteBuffer>> StreamSource::read_file_part(FilePartRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Stream> stream, use_stream(request.stream_id));
  const auto file = stream->batch_files.find(request.file_number);
  if (file == stream->batch_files.end() || request.size > FilePartRequest::kMaxSize) {
    co_return make_error(ErrorCode::invalid_argument, "cannot read {} bytes of file_number={}",
                         request.size, request.file_number);
  }
  const std::shared_ptr<storage::SSTable> sstable = file->second;
  const BacklogReporter backlog_reporter(SchedulingClass::catch_up, kAwaitedWorkBacklog);
  if (core_.store->get_tree().get_context().last_foreground_read_time >
      get_monotonic_time() - kBusyWindow) {
    co_await rate_limiter_.wait_for_bytes(request.size, busy_bytes_per_second_);
  }
  sent_bytes_.increment(request.size);
  co_return co_await sstable->read_verified_bytes(request.offset, request.size);
}

Result<std::shared_ptr<StreamSource::Stream>> StreamSource::use_stream(uint64_t stream_id) {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) {
    return make_error(ErrorCode::not_found, "stream {} has ended", stream_id);
  }
  stream->second->last_use_time = get_monotonic_time();
  return stream->second;
}

void StreamSource::close_idle_streams() {
  std::erase_if(streams_, [](const auto& entry) {
    const bool is_serving_request = entry.second.use_count() > 1;
    return !is_serving_request &&
           get_monotonic_time() - entry.second->last_use_time >= kIdleTimeout;
  });
  if (!streams_.empty()) idle_timer_.arm_after(kIdleCheckInterval);
}

}  // namespace widecore::convergence
