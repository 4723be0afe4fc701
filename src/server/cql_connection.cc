#include "server/cql_connection.h"

#include <algorithm>

#include "cluster/cluster_service.h"
#include "cql/query_processor.h"
#include "cql/statement_id.h"
#include "protocol/error.h"
#include "protocol/request.h"
#include "replication/quorum.h"
#include "runtime/unix_time.h"
#include "server/authenticator.h"

namespace widecore::server {
namespace {

using protocol::FrameHeader;
using protocol::kFrameHeaderSize;
using protocol::Opcode;

// A larger body counts against CqlServer::large_frame_memory_, and is refused during the handshake.
constexpr size_t kMaxSmallBodySize = 64_KiB;
// The protocol's own limit. A larger size is evidence of a framing error.
constexpr size_t kMaxProtocolBodySize = 256_MiB;
// The estimated memory of a request in the coordinator, apart from its body and its response.
constexpr size_t kRequestOverheadBytes = 8_KiB;
// Above this, a connection is not read until the client has consumed half of it.
constexpr size_t kMaxUnsentBytes = 512_KiB;
// A client that is this far behind is disconnected instead of receiving another event.
constexpr size_t kMaxUnsentBytesForEvent = 16_MiB;
// Smaller responses gain little from compression, and larger ones would exceed a time slice.
constexpr size_t kMinCompressedSize = 1_KiB;
constexpr size_t kMaxCompressedSize = 64_KiB;
// Bounds the handshake, and the wait for the remainder of a frame or for a client to read.
constexpr Duration kClientTimeout = 60s;
// Each refusal for stale metadata starts a fetch, so a request is repeated if that takes too long.
constexpr Duration kReplanInterval = 100ms;
constexpr Duration kReplanTimeout = 2s;

MonotonicTime get_client_deadline() { return get_cached_time() + kClientTimeout; }

// Drivers close the connection after a protocol_error, but not after an invalid_argument.
Result<> check_body_size(size_t body_size, size_t max_body_size) {
  if (body_size <= max_body_size) return {};
  return make_error(
      body_size > kMaxProtocolBodySize ? ErrorCode::protocol_error : ErrorCode::invalid_argument,
      "request of {} bytes exceeds the limit of {} bytes, the lower of max_frame_size and 1/32 of "
      "memory_per_core",
      body_size, max_body_size);
}

// Returns false if the connection ends or the client stalls before `byte_count` bytes.
Task<bool> discard_input(Socket& socket, size_t byte_count) {
  const MonotonicTime deadline = get_client_deadline();
  while (byte_count > 0) {
    if (!co_await socket.wait_for_input(1, deadline)) co_return false;
    const size_t size = std::min(byte_count, socket.get_input().size());
    socket.consume_input(size);
    byte_count -= size;
    co_await yield_if_needed();
  }
  co_return true;
}

}  // namespace

Task<> CqlConnection::serve_frames() {
  co_await read_frames();
  co_await requests_in_flight_.wait();
  co_await socket_.drain_output(0, get_client_deadline());
}

Task<> CqlConnection::read_frames() {
  const MonotonicTime handshake_deadline = get_client_deadline();
  while (true) {
    const MonotonicTime poll_time = get_cached_time();
    if (!co_await socket_.wait_for_input(
            kFrameHeaderSize, phase_ == Phase::ready ? kNoDeadline : handshake_deadline)) {
      co_return;
    }
    record_input(/*has_waited=*/get_cached_time() != poll_time);
    co_await wait_for_admission_turn();
    const FrameHeader header = protocol::decode_frame_header(socket_.get_input());
    if (const Result<> validity = check_header(header); !validity) [[unlikely]] {
      co_return send_error(header.stream, validity.error());
    }
    Semaphore::Permit large_frame_permit;
    if (header.body_size > kMaxSmallBodySize) [[unlikely]] {
      if (const Result<> fits = check_body_size(header.body_size, get_max_body_size()); !fits) {
        if (!co_await discard_input(socket_, kFrameHeaderSize + header.body_size)) co_return;
        arrivals_ = {};
        send_error(header.stream, fits.error());
        continue;
      }
      large_frame_permit = co_await server_.large_frame_memory_.acquire(header.body_size);
    }
    const size_t frame_size = kFrameHeaderSize + header.body_size;
    if (socket_.get_input().size() < frame_size) [[unlikely]] {
      const MonotonicTime wait_start = get_cached_time();
      if (!co_await socket_.wait_for_input(frame_size, get_client_deadline())) co_return;
      record_input(/*has_waited=*/get_cached_time() != wait_start);
    }
    if (socket_.get_unsent_bytes() > kMaxUnsentBytes) [[unlikely]] {
      arrivals_ = {};  // The time that a client takes to read is no sign of overload.
      if (!co_await socket_.drain_output(kMaxUnsentBytes / 2, get_client_deadline())) {
        co_return socket_.close();
      }
      record_input(/*has_waited=*/true);
    }
    const MonotonicTime arrival_time = arrivals_.consume_frame(frame_size);
    if (try_shed_request(header, arrival_time)) [[unlikely]]
      continue;

    const Bytes body = socket_.get_input().substr(kFrameHeaderSize, header.body_size);
    const size_t cost = get_request_cost(header.flags & protocol::kCompressedFlag
                                             ? protocol::get_decompressed_size(body)
                                             : body.size());
    Semaphore::Permit memory_permit = server_.request_memory_.try_acquire(cost);
    if (!memory_permit) [[unlikely]] {
      server_.metrics_.admission_waits.increment();
      memory_permit = co_await server_.request_memory_.acquire(cost);
    }

    std::unique_ptr<RequestState> state = server_.acquire_request_state();
    state->stream = header.stream;
    state->arrival_time = arrival_time;
    state->memory_permit = std::move(memory_permit);
    state->large_frame_permit = std::move(large_frame_permit);
    if (const Result<> result = dispatch_frame(header, body, std::move(state)); !result) {
      send_error(header.stream, result.error());
    }
    socket_.consume_input(frame_size);
    if (pending_login_) [[unlikely]] {
      if (!co_await complete_login()) co_return;
    }
    co_await yield_if_needed();
  }
}

void CqlConnection::record_input(bool has_waited) {
  arrivals_.record_input(socket_.get_unconsumed_bytes(), get_cached_time(), has_waited);
}

bool CqlConnection::try_shed_request(const FrameHeader& header, MonotonicTime arrival_time) {
  const MonotonicTime now = get_cached_time();
  const Duration delay = now - arrival_time;
  if (phase_ != Phase::ready ||
      (header.opcode != Opcode::execute && header.opcode != Opcode::query &&
       header.opcode != Opcode::batch)) {
    return false;
  }
  server_.metrics_.queue_delay.record_value(to_microseconds(delay));
  const bool is_admitted = server_.overload_detector_.admit_request(delay, now);
  Bytes rejection;
  if (server_.overload_detector_.expects_hot_key_rejection(now)) [[unlikely]] {
    rejection = find_hot_key_rejection(header);
    if (!rejection.empty()) server_.overload_detector_.record_hot_key_rejection(now);
  }
  if (rejection.empty()) [[likely]] {
    if (is_admitted) [[likely]]
      return false;
    server_.metrics_.shed_requests.increment();
    rejection = server_.rejection_frames_.get_overloaded_frame();
  }
  server_.metrics_.request_errors.increment();
  protocol::append_frame_copy(socket_.get_output(), header.stream, rejection);
  socket_.consume_input(kFrameHeaderSize + header.body_size);
  return true;
}

// The coordinator rejects the other forms of request.
Bytes CqlConnection::find_hot_key_rejection(const FrameHeader& header) {
  protocol::ExecuteRequest request;
  if (header.opcode != Opcode::execute || header.flags != 0 ||
      !protocol::decode_request(socket_.get_input().substr(kFrameHeaderSize, header.body_size),
                                request)) {
    return {};
  }
  const std::optional<protocol::OperationKind> operation =
      server_.processor_.try_reject_hot_key(request);
  if (!operation) return {};
  return server_.rejection_frames_.get_rate_limit_frame(*operation,
                                                        startup_options_.accepts_rate_limit_error);
}

size_t CqlConnection::get_max_body_size() const {
  return phase_ == Phase::ready ? server_.options_.max_frame_size : kMaxSmallBodySize;
}

Result<> CqlConnection::check_header(const FrameHeader& header) const {
  if (header.version != protocol::kRequestVersion) [[unlikely]] {
    // Drivers match this exact text in order to retry with a lower version.
    return make_error(ErrorCode::protocol_error, "Invalid or unsupported protocol version: {}",
                      header.version);
  }
  const size_t max_size = phase_ == Phase::ready ? kMaxProtocolBodySize : kMaxSmallBodySize;
  if (header.body_size > max_size) [[unlikely]] {
    return make_error(ErrorCode::protocol_error,
                      "frame body of {} bytes exceeds the limit of {} bytes", header.body_size,
                      max_size);
  }
  return {};
}

size_t CqlConnection::get_request_cost(size_t body_size) const {
  return std::min(body_size + kRequestOverheadBytes + average_response_size_,
                  server_.options_.request_memory_bytes / 2);
}

Result<> CqlConnection::dispatch_frame(const FrameHeader& header, Bytes body,
                                       std::unique_ptr<RequestState> state) {
  if (header.stream < 0) [[unlikely]] {
    return make_error(ErrorCode::protocol_error, "request has negative stream id {}",
                      header.stream);
  }
  if (!(header.flags & protocol::kCompressedFlag)) {
    state->body.assign(body);
  } else if (startup_options_.uses_lz4) {
    if (phase_ == Phase::ready) {
      RETURN_IF_ERROR(check_body_size(protocol::get_decompressed_size(body), get_max_body_size()));
    }
    RETURN_IF_ERROR(protocol::decompress_body(body, get_max_body_size(), state->body));
  } else {
    return make_error(ErrorCode::protocol_error,
                      "frame is compressed, but STARTUP selected no compression");
  }
  Bytes message = state->body;
  if (header.flags & protocol::kCustomPayloadFlag) [[unlikely]] {
    ASSIGN_OR_RETURN(const protocol::FrameBody parts, protocol::split_frame_body(header, message));
    message = parts.message;
  }

  if (header.opcode == Opcode::options) {
    protocol::append_supported_frame(socket_.get_output(), header.stream,
                                     {server_.options_.sharding, protocol::kRateLimitErrorCode});
    return {};
  }
  if (phase_ != Phase::ready) [[unlikely]]
    return handle_handshake(header, message);
  if (server_.is_draining_) [[unlikely]] {
    return make_error(ErrorCode::not_ready, "the node is draining; send requests to another node");
  }
  switch (header.opcode) {
    case Opcode::execute:
      serve_request<protocol::ExecuteRequest>(message, std::move(state));
      return {};
    case Opcode::query:
      serve_request<protocol::QueryRequest>(message, std::move(state));
      return {};
    case Opcode::prepare:
      serve_request<protocol::PrepareRequest>(message, std::move(state));
      return {};
    case Opcode::batch:
      serve_request<protocol::BatchRequest>(message, std::move(state));
      return {};
    case Opcode::register_events:
      return handle_register(header.stream, message);
    default:
      return make_error(ErrorCode::protocol_error, "unexpected opcode {:#04x} after STARTUP",
                        std::to_underlying(header.opcode));
  }
}

Result<> CqlConnection::handle_handshake(const FrameHeader& header, Bytes message) {
  const bool needs_startup = phase_ == Phase::awaiting_startup;
  if (header.opcode != (needs_startup ? Opcode::startup : Opcode::auth_response)) {
    return make_error(ErrorCode::protocol_error, "expected {} or OPTIONS, got opcode {:#04x}",
                      needs_startup ? "STARTUP" : "AUTH_RESPONSE",
                      std::to_underlying(header.opcode));
  }
  if (!needs_startup) {
    ASSIGN_OR_RETURN(protocol::Credentials credentials, protocol::decode_auth_response(message));
    pending_login_ = PendingLogin{header.stream, std::move(credentials)};
    return {};
  }
  ASSIGN_OR_RETURN(startup_options_, protocol::decode_startup(message));
  session_.client_clock.connect_time = get_wall_microseconds();
  session_.statement_id_kind = cql::select_statement_id_kind(startup_options_.driver_name);
  if (server_.options_.authenticator != nullptr) {
    phase_ = Phase::awaiting_credentials;
    protocol::append_authenticate_frame(socket_.get_output(), header.stream);
  } else {
    phase_ = Phase::ready;
    protocol::begin_response_frame(socket_.get_output(), header.stream, Opcode::ready);
  }
  return {};
}

Task<bool> CqlConnection::complete_login() {
  const PendingLogin login = *std::exchange(pending_login_, std::nullopt);
  const std::string& name = login.credentials.username;
  const Result<Role> role = co_await server_.options_.authenticator->authenticate_role(
      server_.cluster_.get_metadata()->share_schema(), name, login.credentials.password);
  if (!role) {
    send_error(login.stream, role.error(), {.operation = protocol::OperationKind::login});
    co_return false;
  }
  if (name != kBuiltInRoleName) session_.login = cql::RoleLogin{name, role->id};
  phase_ = Phase::ready;
  protocol::append_auth_success_frame(socket_.get_output(), login.stream);
  co_return true;
}

Result<> CqlConnection::handle_register(int16_t stream, Bytes message) {
  ASSIGN_OR_RETURN(const protocol::EventSubscriptions added, protocol::decode_register(message));
  subscriptions_.topology_changes |= added.topology_changes;
  subscriptions_.status_changes |= added.status_changes;
  subscriptions_.schema_changes |= added.schema_changes;
  protocol::begin_response_frame(socket_.get_output(), stream, Opcode::ready);
  return {};
}

template <typename Request>
Task<Result<>> CqlConnection::replan_request(const Request& request, uint64_t refused_epoch,
                                             cql::Response& response) {
  const MonotonicTime deadline = get_cached_time() + kReplanTimeout;
  const protocol::OperationKind operation = response.error_context.operation;
  while (true) {
    co_await server_.cluster_.wait_for_epoch(refused_epoch + 1,
                                             get_cached_time() + kReplanInterval);
    refused_epoch = server_.cluster_.get_metadata()->get_epoch();
    Result<> result = co_await server_.processor_.execute_request(session_, request, response);
    if (result || result.error().code != ErrorCode::stale_metadata ||
        get_cached_time() >= deadline) {
      // Clients may have read the refused write from its table before that was dropped.
      if (!result && operation != protocol::OperationKind::read &&
          !replication::is_outcome_unknown(result.error().code)) {
        replication::mark_outcome_unknown(result.error());
        response.error_context.operation = operation;
      }
      co_return result;
    }
  }
}

// `message` points into `state->body`.
template <typename Request>
DetachedTask CqlConnection::serve_request(Bytes message, std::unique_ptr<RequestState> state) {
  requests_in_flight_.add_pending();
  server_.requests_in_flight_.add_pending();
  state->start_time = get_monotonic_time();
  cql::Response& response = state->response;
  Request request;
  Result<> result = protocol::decode_request(message, request);
  const auto is_read = [&] {
    return response.error_context.operation == protocol::OperationKind::read;
  };
  const cluster::Epoch epoch = server_.cluster_.get_metadata()->get_epoch();
  if (result) {
    Task<Result<>> execution = server_.processor_.execute_request(session_, request, response);
    const size_t read_count = is_read() ? 1 : 0;
    unfinished_read_count_ += read_count;
    result = co_await execution;
    unfinished_read_count_ -= read_count;
    if (!result && result.error().code == ErrorCode::stale_metadata) [[unlikely]]
      result = co_await replan_request(request, epoch, response);
  }
  if (result) [[likely]] {
    send_result(state->stream, response);
  } else {
    response.error_context.accepts_rate_limit_error = startup_options_.accepts_rate_limit_error;
    send_error(state->stream, result.error(), response.error_context);
  }
  if (is_read()) expedite_read_response(*state);
  record_latency(*state, result);
  server_.release_request_state(std::move(state));
  server_.requests_in_flight_.mark_done();
  requests_in_flight_.mark_done();
}

void CqlConnection::send_result(int16_t stream, const cql::Response& response) {
  const size_t size = response.body.size();
  average_response_size_ = (average_response_size_ * 7 + size) / 8;
  const bool has_warnings = !response.warnings.empty();
  const bool has_hint = (response.is_partition_hot || response.is_replica_behind) &&
                        startup_options_.accepts_hot_key_hint;
  const bool is_compressed = startup_options_.uses_lz4 && !has_warnings && !has_hint &&
                             size >= kMinCompressedSize && size <= kMaxCompressedSize;
  ByteBuffer& output = socket_.get_output();
  const size_t offset = protocol::begin_response_frame(
      output, stream, Opcode::result,
      (has_warnings ? protocol::kWarningFlag : 0) | (has_hint ? protocol::kCustomPayloadFlag : 0) |
          (is_compressed ? protocol::kCompressedFlag : 0));
  if (has_warnings) protocol::append_string_list(output, response.warnings);
  if (has_hint) {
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

void CqlConnection::send_error(int16_t stream, const Error& error,
                               const protocol::ErrorContext& context) {
  server_.metrics_.request_errors.increment();
  if (error.code == ErrorCode::protocol_error) server_.metrics_.protocol_errors.increment();
  if (error.code == ErrorCode::rate_limited) {
    server_.overload_detector_.record_hot_key_rejection(get_cached_time());
  }
  protocol::append_error_frame(socket_.get_output(), stream, error, context);
}

void CqlConnection::expedite_read_response(const RequestState& state) {
  if (unfinished_read_count_ == 0) return socket_.expedite_output();
  const Duration interval = scale_batching_interval(server_.options_.batching_interval);
  socket_.expedite_output(std::max(state.start_time + interval, get_cached_time() + interval / 8));
}

void CqlConnection::record_latency(const RequestState& state, const Result<>& result) {
  using protocol::OperationKind;
  const OperationKind operation = state.response.error_context.operation;
  const CqlServer::Metrics& metrics = server_.metrics_;
  Histogram& histogram = operation == OperationKind::read           ? metrics.read_latency
                         : operation <= OperationKind::logged_batch ? metrics.write_latency
                                                                    : metrics.other_latency;
  const Duration latency = get_monotonic_time() - state.start_time;
  histogram.record_value(to_microseconds(latency));
  const Duration queue_time = state.start_time - state.arrival_time;
  if (server_.slow_requests_.is_slow(queue_time + latency)) [[unlikely]] {
    server_.slow_requests_.record_request(
        {queue_time, latency, state.response, result, socket_.get_remote_address()});
  }
}

void CqlConnection::send_event(const protocol::ServerEvent& event) {
  const auto* node_change = std::get_if<protocol::NodeChange>(&event);
  const bool is_subscribed = node_change == nullptr            ? subscriptions_.schema_changes
                             : node_change->is_status_change() ? subscriptions_.status_changes
                                                               : subscriptions_.topology_changes;
  if (!is_subscribed) return;
  if (socket_.get_unsent_bytes() > kMaxUnsentBytesForEvent) return socket_.close();
  protocol::append_event_frame(socket_.get_output(), event);
}

void CqlConnection::close_if_idle() {
  if (requests_in_flight_.get_pending_count() == 0 && socket_.get_unsent_bytes() == 0 &&
      socket_.get_unconsumed_bytes() == 0) {
    socket_.close();
  }
}

}  // namespace widecore::server
