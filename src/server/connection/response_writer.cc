#include "server/connection/response_writer.h"

#include <algorithm>

#include "protocol/error.h"
#include "protocol/frame.h"
#include "rpc/rpc_service.h"
#include "server/connection/datagram_server.h"

namespace widecore::server {
namespace {

// A send or a receive costs more than the requests that a core rejects, so a rejection waits this
// long for others. It is also the longest batching interval of a connection under overload.
constexpr Duration kRejectionSendInterval = 20ms;
// With this many requests in each, the sends and receives of an overloaded core take little of it.
constexpr size_t kOverloadedBatchSize = 16;
constexpr size_t kMaxRejectionBatchBytes = 16_KiB;
// Smaller responses gain little from compression, and larger ones would exceed a time slice.
constexpr size_t kMinCompressedSize = 1_KiB;
constexpr size_t kMaxCompressedSize = 64_KiB;
// Leaves room for the frame header, a hint, and the growth of incompressible rows.
constexpr size_t kMaxDatagramBodySize = protocol::kMaxDatagramResponseSize - 256;
constexpr Duration kPacingHintPeriod = 100ms;

}  // namespace

Duration draw_overload_interval(Duration normal_interval, size_t response_count, Random& random) {
  if (normal_interval == Duration::zero()) return normal_interval;
  const Duration batch_time = kRejectionSendInterval * kOverloadedBatchSize /
                              std::max(response_count, kOverloadedBatchSize);
  return std::max(normal_interval,
                  batch_time / 2 + Duration(random.draw_below(batch_time.count() / 2 + 1)));
}

ResponseWriter::ResponseWriter(Socket& socket, const protocol::StartupOptions& startup_options,
                               const CqlMetrics& metrics, rpc::RpcService& rpc,
                               Duration batching_interval)
    : socket_(socket),
      startup_options_(startup_options),
      metrics_(metrics),
      rpc_(rpc),
      normal_batching_interval_(batching_interval),
      rejection_timer_([this] { end_rejection_interval(); }) {
  set_batching_interval(batching_interval);
  // The interval is shorter than the client's, so that responses do not fall behind its batches.
  socket_.set_send_hook([this](ByteBuffer& /*output*/) {
    const Duration interval = rpc_.get_median_congestion_interval() * 3 / 4;
    min_send_time_ = get_cached_time() + interval;
    return interval;
  });
}

void ResponseWriter::set_batching_interval(Duration interval) {
  // Reads end the send interval, so it only makes other responses wait for the next batch of reads.
  batching_interval_ = interval;
  socket_.set_batching_intervals({.send = 2 * interval, .receive = interval});
}

void ResponseWriter::send_result(int16_t stream, const cql::Response& response) {
  ++response_count_;
  const auto request = channel_ != nullptr ? channel_->take_request(stream) : std::nullopt;
  if (request && response.body.size() <= kMaxDatagramBodySize && response.warnings.empty()) {
    append_result(channel_->begin_response(), stream, response);
    return channel_->send_response(*request);
  }
  send_rejections();
  append_result(socket_.get_output(), stream, response);
}

void ResponseWriter::append_result(ByteBuffer& output, int16_t stream,
                                   const cql::Response& response) {
  const size_t size = response.body.size();
  const bool has_warnings = !response.warnings.empty();
  const bool has_routing_hint = response.is_partition_hot || response.is_replica_behind;
  const Duration pacing_interval = has_routing_hint ? Duration::zero() : take_pacing_hint();
  const bool has_hint = (has_routing_hint || pacing_interval != Duration::zero()) &&
                        startup_options_.accepts_hot_key_hint;
  const bool is_compressed = startup_options_.uses_lz4 && !has_warnings && !has_hint &&
                             size >= kMinCompressedSize && size <= kMaxCompressedSize;
  const size_t offset = protocol::begin_response_frame(
      output, stream, protocol::Opcode::result,
      (has_warnings ? protocol::kWarningFlag : 0) | (has_hint ? protocol::kCustomPayloadFlag : 0) |
          (is_compressed ? protocol::kCompressedFlag : 0));
  if (has_warnings) protocol::append_string_list(output, response.warnings);
  if (has_hint && !has_routing_hint) {
    ByteBuffer value;
    protocol::append_int(value, static_cast<int32_t>(to_microseconds(pacing_interval)));
    protocol::append_custom_payload(output, protocol::kPacingPayloadKey, value);
  } else if (has_hint) {
    protocol::append_custom_payload(
        output,
        response.is_partition_hot ? protocol::kHotKeyPayloadKey : protocol::kBehindPayloadKey, "");
  }
  if (is_compressed) {
    protocol::compress_body(response.body, output);
  } else {
    output.append(response.body);
  }
  protocol::finish_frame(output, offset);
}

Duration ResponseWriter::take_pacing_hint() {
  const Duration interval = rpc_.get_median_congestion_interval();
  if (interval == Duration::zero()) [[likely]]
    return {};
  const MonotonicTime now = get_cached_time();
  // Requests that are further apart could not share a send.
  const bool is_dense = now - std::exchange(last_result_time_, now) < interval;
  if (!is_dense || now < next_pacing_hint_time_) return {};
  next_pacing_hint_time_ = now + kPacingHintPeriod;
  return interval;
}

void ResponseWriter::send_error(int16_t stream, const Error& error,
                                protocol::ErrorContext context) {
  metrics_.request_errors.increment();
  if (channel_ != nullptr) channel_->take_request(stream);
  if (error.code == ErrorCode::protocol_error) metrics_.protocol_errors.increment();
  context.accepts_rate_limit_error = startup_options_.accepts_rate_limit_error;
  protocol::append_error_frame(socket_.get_output(), stream, error, context);
}

void ResponseWriter::expedite_read_response(MonotonicTime start_time, bool has_unfinished_reads) {
  if (!has_unfinished_reads) return socket_.expedite_output(min_send_time_);
  const Duration interval = scale_batching_interval(batching_interval_);
  socket_.expedite_output(
      std::max({start_time + interval, get_cached_time() + interval / 8, min_send_time_}));
}

void ResponseWriter::add_rejection(int16_t stream, Bytes rejection) {
  metrics_.request_errors.increment();
  const auto request = channel_ != nullptr ? channel_->take_request(stream) : std::nullopt;
  // A batch saves CPU time, but a datagram needs no acknowledgement.
  if (request && rpc_.get_median_congestion_interval() != Duration::zero()) {
    protocol::append_frame_copy(channel_->begin_response(), stream, rejection);
    return channel_->send_response(*request);
  }
  protocol::append_frame_copy(rejections_, stream, rejection);
  if (rejections_.size() >= kMaxRejectionBatchBytes) send_rejections();
  ++response_count_;
  if (rejection_timer_.is_armed()) return;
  response_count_ = 1;
  rejection_timer_.arm_after(kRejectionSendInterval);
}

void ResponseWriter::send_rejections() {
  if (!rejections_.empty()) socket_.get_output().append(std::exchange(rejections_, {}));
}

void ResponseWriter::end_rejection_interval() {
  const size_t response_count = std::exchange(response_count_, 0);
  const bool was_overloaded = std::exchange(is_overloaded_, false);
  set_batching_interval(was_overloaded ? draw_overload_interval(normal_batching_interval_,
                                                                response_count, get_random())
                                       : normal_batching_interval_);
  if (!was_overloaded && rejections_.empty()) return;
  if (!rejections_.empty()) {
    send_rejections();
    socket_.expedite_output();
  }
  rejection_timer_.arm_after(kRejectionSendInterval);
}

}  // namespace widecore::server
