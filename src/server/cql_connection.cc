#include "server/cql_connection.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "cluster/cluster_service.h"
#include "cql/execution/pause_detector.h"
#include "cql/query_processor.h"
#include "cql/statement_id.h"
#include "protocol/error.h"
#include "protocol/request.h"
#include "replication/hot_keys/hot_key_monitor.h"
#include "replication/routing/quorum.h"
#include "runtime/unix_time.h"
#include "server/authenticator.h"
#include "server/monitoring/table_metrics.h"

namespace widecore::server {
namespace {

using protocol::FrameHeader;
using protocol::kFrameHeaderSize;
using protocol::Opcode;

// A larger body is refused during the handshake.
constexpr size_t kMaxHandshakeBodySize = 64_KiB;
// A larger body needs the memory of the FrameReceiver.
constexpr size_t kMaxSmallBodySize = 16_KiB;
// The estimated memory of a request in the coordinator, apart from its body and its response.
constexpr size_t kRequestOverheadBytes = 8_KiB;
// A result exists as disk blocks or a replica's message, as rows, as a response and as output.
constexpr size_t kResponseCopyCount = 4;
// From this size on, the unsent output of a connection counts against the server's limit.
constexpr size_t kMinAccountedOutputBytes = 128_KiB;
// Above this, a connection's requests wait until the client has consumed its responses.
constexpr size_t kMaxUnsentBytes = 512_KiB;
// Replaces kClientTimeout for a client that reads nothing while others wait for memory.
constexpr Duration kOutputStallTimeout = 1s;
// A send or a receive costs more than the requests that a core rejects, so a rejection waits this
// long for others, and a connection with requests that are overloaded batches more.
constexpr Duration kRejectionSendInterval = 20ms;
constexpr int kOverloadedBatchingFactor = 4;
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

// gocql and the Node.js driver return IsBootstrapping to the application.
bool does_driver_retry_refusals(std::string_view driver_name) {
  const std::string name = absl::AsciiStrToLower(std::string(driver_name));
  return !name.contains("gocql") && !name.contains("node");
}

// Returns the part of the uncompressed `request` that follows its custom payload.
Result<Bytes> get_message(const AdmissionQueue::Request& request) {
  if (!(request.header.flags & protocol::kCustomPayloadFlag)) [[likely]]
    return request.body.view();
  ASSIGN_OR_RETURN(const protocol::FrameBody parts,
                   protocol::split_frame_body(request.header, request.body));
  return parts.message;
}

size_t get_uncompressed_size(const AdmissionQueue::Request& request) {
  return request.header.flags & protocol::kCompressedFlag
             ? protocol::get_decompressed_size(request.body)
             : request.body.size();
}

}  // namespace

CqlConnection::CqlConnection(CqlServer& server, Socket socket)
    : server_(server), socket_(std::move(socket)), rejection_timer_([this] {
        if (rejections_.empty()) return set_batching_factor(1);
        send_rejections();
        rejection_timer_.arm_after(kRejectionSendInterval);
      }) {
  set_batching_factor(1);
}

void CqlConnection::set_batching_factor(int factor) {
  // Reads end the send interval, so it only makes other responses wait for the next batch of reads.
  batching_interval_ = factor * server_.options_.batching_interval;
  socket_.set_batching_intervals({.send = 2 * batching_interval_, .receive = batching_interval_});
}

Task<> CqlConnection::serve_frames() {
  co_await read_frames();
  co_await requests_in_flight_.wait();
  send_rejections();
  co_await socket_.drain_output(0, get_client_deadline());
}

Task<> CqlConnection::read_frames() {
  const MonotonicTime handshake_deadline = get_client_deadline();
  while (true) {
    is_inside_frame_ = false;
    if (!co_await socket_.wait_for_input(
            kFrameHeaderSize, phase_ == Phase::ready ? kNoDeadline : handshake_deadline)) {
      co_return;
    }
    server_.pause_detector_.record_activity();
    const cql::ArrivalInterval arrival = arrivals_.get_arrival(kFrameHeaderSize);
    while (!server_.admission_.has_space_for(*this)) [[unlikely]] {
      const ArrivalTracker::ReaderWait wait(arrivals_);
      co_await wait_for_dequeue();
    }
    // Errors and rejections are output too.
    if (socket_.get_unsent_bytes() > kMaxUnsentBytes && !is_abandoned_) [[unlikely]] {
      const ArrivalTracker::ReaderWait wait(arrivals_);
      if (!co_await socket_.drain_output(kMaxUnsentBytes / 2, get_client_deadline())) abandon();
    }
    if (is_abandoned_) co_return;
    const FrameHeader header = protocol::decode_frame_header(socket_.get_input());
    if (const Result<> validity = check_header(header); !validity) [[unlikely]] {
      co_return send_error(header.stream, validity.error());
    }
    socket_.consume_input(kFrameHeaderSize);
    is_inside_frame_ = true;
    auto request = std::make_unique<QueuedRequest>();
    request->header = header;
    request->socket_arrival = arrival;
    if (header.body_size <= kMaxSmallBodySize || phase_ != Phase::ready) [[likely]] {
      if (!co_await socket_.wait_for_input(header.body_size, get_client_deadline())) co_return;
      request->body.assign(socket_.get_input().substr(0, header.body_size));
      socket_.consume_input(header.body_size);
    } else {
      const ArrivalTracker::ReaderWait wait(arrivals_);
      Result<Semaphore::Permit> permit = co_await server_.frame_receiver_.receive_body(
          socket_, header.body_size, kClientTimeout, request->body);
      if (!permit) {
        if (permit.error().code == ErrorCode::connection_failed) co_return;
        send_error(header.stream, permit.error());
        continue;
      }
      request->frame_permit = std::move(*permit);
    }
    if (const Result<> result = handle_frame(std::move(request)); !result) [[unlikely]] {
      send_error(header.stream, result.error());
    }
    if (pending_login_) [[unlikely]] {
      if (!co_await complete_login()) co_return;
    }
    co_await yield_if_needed();
  }
}

Result<> CqlConnection::check_header(const FrameHeader& header) const {
  if (header.version != protocol::kRequestVersion) [[unlikely]] {
    // Drivers match this exact text in order to retry with a lower version.
    return make_error(ErrorCode::protocol_error, "Invalid or unsupported protocol version: {}",
                      header.version);
  }
  const size_t max_size =
      phase_ == Phase::ready ? FrameReceiver::kMaxProtocolBodySize : kMaxHandshakeBodySize;
  if (header.body_size > max_size) [[unlikely]] {
    return make_error(ErrorCode::protocol_error,
                      "frame body of {} bytes exceeds the limit of {} bytes", header.body_size,
                      max_size);
  }
  return {};
}

Result<> CqlConnection::decompress_request(QueuedRequest& request) const {
  if (!(request.header.flags & protocol::kCompressedFlag)) [[likely]]
    return {};
  ByteBuffer body;
  RETURN_IF_ERROR(protocol::decompress_body(
      request.body,
      phase_ == Phase::ready ? server_.options_.max_frame_size : kMaxHandshakeBodySize, body));
  request.body = std::move(body);
  request.header.flags &= ~protocol::kCompressedFlag;
  return {};
}

Result<> CqlConnection::handle_frame(std::unique_ptr<QueuedRequest> request) {
  const FrameHeader& header = request->header;
  if (header.stream < 0) [[unlikely]] {
    return make_error(ErrorCode::protocol_error, "request has negative stream id {}",
                      header.stream);
  }
  if ((header.flags & protocol::kCompressedFlag) && !startup_options_.uses_lz4) [[unlikely]] {
    return make_error(ErrorCode::protocol_error,
                      "frame is compressed, but STARTUP selected no compression");
  }
  const bool is_statement = phase_ == Phase::ready &&
                            (header.opcode == Opcode::execute || header.opcode == Opcode::query ||
                             header.opcode == Opcode::batch || header.opcode == Opcode::prepare);
  if (const size_t size = get_uncompressed_size(*request); is_statement && size > kMaxSmallBodySize)
      [[unlikely]] {
    // Decompression waits for the request's permit.
    RETURN_IF_ERROR(server_.frame_receiver_.check_body_size(size));
  } else {
    RETURN_IF_ERROR(decompress_request(*request));
    ASSIGN_OR_RETURN(const Bytes message, get_message(*request));
    if (!is_statement) [[unlikely]]
      return handle_control_message(header, message);
  }
  requests_in_flight_.add_pending();
  server_.admission_.enqueue_request(*this, std::move(request));
  return {};
}

Result<> CqlConnection::handle_control_message(const FrameHeader& header, Bytes message) {
  if (header.opcode == Opcode::options) {
    protocol::append_supported_frame(socket_.get_output(), header.stream,
                                     {server_.options_.sharding, protocol::kRateLimitErrorCode});
    return {};
  }
  if (phase_ != Phase::ready) return handle_handshake(header, message);
  if (header.opcode == Opcode::register_events) return handle_register(header.stream, message);
  return make_error(ErrorCode::protocol_error, "unexpected opcode {:#04x} after STARTUP",
                    std::to_underlying(header.opcode));
}

const HeavyKey* CqlConnection::find_heavy_key(const QueuedRequest& queued) {
  if (!server_.hot_keys_.has_heavy_key() || queued.header.opcode != Opcode::execute ||
      (queued.header.flags & protocol::kCompressedFlag)) [[likely]] {
    return nullptr;
  }
  const Result<Bytes> message = get_message(queued);
  protocol::ExecuteRequest request;
  if (!message || !protocol::decode_request(*message, request)) return nullptr;
  ByteBuffer buffer;
  const std::optional<cql::PartitionAccess> access =
      server_.processor_.find_partition(request, buffer);
  if (!access || !server_.hot_keys_.is_heavy(access->key.table_id, access->key.token)) {
    return nullptr;
  }
  HeavyKey& key = server_.heavy_key_;
  key.table_id = access->key.table_id;
  key.token = access->key.token;
  key.bytes = access->key.bytes;
  key.is_write = access->is_write;
  return &key;
}

size_t CqlConnection::prepare_request(const QueuedRequest& request) {
  const size_t response_size = server_.response_sizes_.estimate_size(
      ResponseSizeEstimator::find_entry(request.header.opcode, request.body));
  if (!is_abandoned_ && (socket_.get_unsent_bytes() > kMaxUnsentBytes ||
                         (server_.is_output_memory_full() &&
                          (is_waiting_for_output_ || response_size >= kMinAccountedOutputBytes))))
      [[unlikely]] {
    server_.admission_.suspend_client(*this);
    if (!is_waiting_for_output_) {
      requests_in_flight_.spawn(socket_.get_unsent_bytes() > kMaxUnsentBytes
                                    ? wait_for_output()
                                    : wait_for_output_memory());
    }
  }
  return get_uncompressed_size(request) + kRequestOverheadBytes +
         kResponseCopyCount * response_size;
}

void CqlConnection::execute_request(std::unique_ptr<QueuedRequest> request,
                                    AdmissionQueue::Permit permit) {
  std::unique_ptr<RequestState> state = server_.acquire_request_state();
  state->request = std::move(request);
  state->permit = permit;
  if (const Result<> result = start_request(state); !result) [[unlikely]] {
    send_error(state->request->header.stream, result.error());
    server_.release_request_state(std::move(state));
    requests_in_flight_.mark_done();
  }
}

// This takes `state` unless it fails.
Result<> CqlConnection::start_request(std::unique_ptr<RequestState>& state) {
  if (is_abandoned_) [[unlikely]]
    return std::unexpected(socket_.get_error());
  if (server_.is_draining_ && (retries_refused_requests_ || server_.refuses_all_requests_))
      [[unlikely]] {
    return make_error(ErrorCode::not_ready, "the node is draining; send requests to another node");
  }
  QueuedRequest& request = *state->request;
  state->size_entry = ResponseSizeEstimator::find_entry(request.header.opcode, request.body);
  RETURN_IF_ERROR(decompress_request(request));
  // The admission permit covers the body from here on.
  request.frame_permit.release();
  ASSIGN_OR_RETURN(const Bytes message, get_message(request));
  switch (request.header.opcode) {
    case Opcode::execute:
      serve_request<protocol::ExecuteRequest>(message, std::move(state));
      break;
    case Opcode::query:
      serve_request<protocol::QueryRequest>(message, std::move(state));
      break;
    case Opcode::prepare:
      serve_request<protocol::PrepareRequest>(message, std::move(state));
      break;
    default:
      serve_request<protocol::BatchRequest>(message, std::move(state));
  }
  return {};
}

void CqlConnection::reject_request(const QueuedRequest& request, const HeavyKey* heavy_key) {
  Bytes rejection = server_.rejection_frames_.get_overloaded_frame();
  if (heavy_key == nullptr) {
    server_.metrics_.shed_requests.increment();
    if (batching_interval_ == server_.options_.batching_interval) {
      set_batching_factor(kOverloadedBatchingFactor);
    }
  } else {
    server_.hot_keys_.record_rejection({heavy_key->table_id, heavy_key->token, heavy_key->bytes},
                                       heavy_key->is_write);
    rejection = server_.rejection_frames_.get_rate_limit_frame(
        heavy_key->is_write ? protocol::OperationKind::write : protocol::OperationKind::read,
        startup_options_.accepts_rate_limit_error);
  }
  server_.metrics_.request_errors.increment();
  protocol::append_frame_copy(rejections_, request.header.stream, rejection);
  if (rejections_.size() >= kMaxSmallBodySize) send_rejections();
  if (!rejection_timer_.is_armed()) rejection_timer_.arm_after(kRejectionSendInterval);
  requests_in_flight_.mark_done();
}

void CqlConnection::send_rejections() {
  if (!rejections_.empty()) socket_.get_output().append(std::exchange(rejections_, {}));
}

void CqlConnection::account_unsent_output() {
  const size_t unsent_bytes = is_abandoned_ ? 0 : socket_.get_unsent_bytes();
  const size_t bytes = unsent_bytes < kMinAccountedOutputBytes ? 0 : unsent_bytes;
  if (bytes == accounted_unsent_bytes_) [[likely]]
    return;
  server_.unsent_bytes_ += bytes - std::exchange(accounted_unsent_bytes_, bytes);
  if (!server_.is_output_memory_full()) server_.output_memory_available_.notify_all();
  if (bytes != 0 && !is_waiting_for_output_) requests_in_flight_.spawn(wait_for_output());
}

Task<> CqlConnection::wait_for_output() {
  is_waiting_for_output_ = true;
  MonotonicTime deadline = get_client_deadline();
  while (!is_abandoned_ && socket_.get_unsent_bytes() >= kMinAccountedOutputBytes) {
    const MonotonicTime stall_deadline = get_cached_time() + kOutputStallTimeout;
    if (co_await socket_.drain_output(socket_.get_unsent_bytes() - 1, stall_deadline)) {
      deadline = get_client_deadline();
    } else if (get_cached_time() < stall_deadline || get_cached_time() >= deadline ||
               server_.is_output_memory_full() || server_.frame_receiver_.has_waiters()) {
      abandon();
    }
    account_unsent_output();
    if (socket_.get_unsent_bytes() <= kMaxUnsentBytes / 2) server_.admission_.resume_client(*this);
  }
  is_waiting_for_output_ = false;
  account_unsent_output();
  server_.admission_.resume_client(*this);
}

Task<> CqlConnection::wait_for_output_memory() {
  co_await server_.output_memory_available_.wait();
  server_.admission_.resume_client(*this);
}

void CqlConnection::abandon() {
  is_abandoned_ = true;
  socket_.close();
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
  retries_refused_requests_ = does_driver_retry_refusals(startup_options_.driver_name);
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
      server_.cluster_.get_metadata()->share_schema(), name, login.credentials.password,
      socket_.get_remote_address().ip);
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
Task<Result<>> CqlConnection::replan_request(const Request& request, cql::ArrivalInterval arrival,
                                             uint64_t refused_epoch, cql::Response& response) {
  const MonotonicTime deadline = get_cached_time() + kReplanTimeout;
  const protocol::OperationKind operation = response.error_context.operation;
  while (true) {
    co_await server_.cluster_.wait_for_epoch(refused_epoch + 1,
                                             get_cached_time() + kReplanInterval);
    refused_epoch = server_.cluster_.get_metadata()->get_epoch();
    Result<> result =
        co_await server_.processor_.execute_request(session_, request, response, arrival);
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

// `message` points into the body of `state->request`.
template <typename Request>
DetachedTask CqlConnection::serve_request(Bytes message, std::unique_ptr<RequestState> state) {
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
    const cql::ArrivalInterval arrival = state->request->socket_arrival;
    Task<Result<>> execution =
        server_.processor_.execute_request(session_, request, response, arrival);
    const size_t read_count = is_read() ? 1 : 0;
    unfinished_read_count_ += read_count;
    result = co_await execution;
    unfinished_read_count_ -= read_count;
    if (!result && result.error().code == ErrorCode::stale_metadata) [[unlikely]]
      result = co_await replan_request(request, arrival, epoch, response);
  }
  if (result) [[likely]] {
    server_.response_sizes_.record_size(state->size_entry, response.body.size());
    if (state->request->header.flags & protocol::kTracingFlag) [[unlikely]] {
      response.warnings.push_back(
          server_.slow_requests_.format_trace({state->start_time - state->request->arrival_time,
                                               get_monotonic_time() - state->start_time, response,
                                               result, socket_.get_remote_address()}));
    }
    send_result(state->request->header.stream, response);
    account_unsent_output();
  } else {
    response.error_context.accepts_rate_limit_error = startup_options_.accepts_rate_limit_error;
    send_error(state->request->header.stream, result.error(), response.error_context);
  }
  if (is_read()) expedite_read_response(*state);
  record_latency(*state, result);
  last_response_time_ = get_cached_time();
  server_.release_request_state(std::move(state));
  server_.requests_in_flight_.mark_done();
  requests_in_flight_.mark_done();
}

void CqlConnection::send_result(int16_t stream, const cql::Response& response) {
  const size_t size = response.body.size();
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
  protocol::append_error_frame(socket_.get_output(), stream, error, context);
}

void CqlConnection::expedite_read_response(const RequestState& state) {
  if (unfinished_read_count_ == 0) return socket_.expedite_output();
  const Duration interval = scale_batching_interval(batching_interval_);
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
  ++request_count_;
  if (const TableId table_id = state.response.trace.table_id;
      table_id != 0 && operation <= OperationKind::logged_batch) {
    server_.options_.table_metrics->record_request(table_id, operation != OperationKind::read,
                                                   latency, !result);
  }
  const Duration queue_time = state.start_time - state.request->arrival_time;
  if (server_.slow_requests_.is_slow(queue_time + latency)) [[unlikely]] {
    server_.slow_requests_.record_request(
        {queue_time, latency, state.response, result, socket_.get_remote_address()});
  }
}

cql::ClientInfo CqlConnection::describe_client() const {
  const bool is_ready = phase_ == Phase::ready;
  const bool has_logged_in = is_ready && server_.options_.authenticator != nullptr;
  // The name is the client's own bytes, which need not be valid text.
  std::string driver_name = startup_options_.driver_name.substr(0, 128);
  std::ranges::replace_if(driver_name, std::not_fn(absl::ascii_isprint), '?');
  return {.address = socket_.get_remote_address(),
          .core = get_core_id(),
          .username = session_.login ? session_.login->name
                                     : std::string(has_logged_in ? kBuiltInRoleName : ""),
          .driver_name = std::move(driver_name),
          .keyspace = session_.keyspace,
          .is_ready = is_ready,
          .request_count = request_count_};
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

void CqlConnection::close_if_idle(Duration min_idle_time) {
  if (requests_in_flight_.get_pending_count() == 0 && socket_.get_unsent_bytes() == 0 &&
      socket_.get_unconsumed_bytes() == 0 && !is_inside_frame_ && rejections_.empty() &&
      get_cached_time() - last_response_time_ >= min_idle_time) {
    socket_.close();
  }
}

}  // namespace widecore::server
