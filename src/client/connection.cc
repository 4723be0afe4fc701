#include "client/connection.h"

#include <absl/container/inlined_vector.h>

#include "protocol/error.h"

namespace widecore::client {
namespace {

// One more stream id is reserved for the request of a datagram channel.
constexpr size_t kMaxRequestCount = 32767;
// A connection that is silent for longer carries the lookups too, so that its failure is noticed.
constexpr Duration kMaxSilenceForDatagrams = 100ms;
constexpr Duration kSendInterval = 300us;
// A server repeats kPacingPayloadKey every 100 ms while it applies.
constexpr Duration kPacingHintLifetime = 300ms;
constexpr Duration kMaxPacingInterval = 20ms;
constexpr size_t kMaxResponseSize = 256_MiB;
constexpr Duration kClockRefreshInterval = 5min;

// `body` has passed split_frame_body().
std::vector<std::string> read_warnings(const protocol::FrameHeader& header, Bytes body) {
  if ((header.flags & protocol::kWarningFlag) == 0) return {};
  ByteReader reader(body.substr(header.flags & protocol::kTracingFlag ? sizeof(Uuid) : 0));
  return protocol::read_string_list(reader);
}

}  // namespace

PendingRequest::~PendingRequest() {
  if (connection_ == nullptr) return;
  connection_->streams_[stream_].request = nullptr;
  --connection_->awaited_count_;
  connection_->close_if_drained();
}

void PendingRequest::complete(Result<Response> outcome) {
  connection_ = nullptr;
  outcome_ = std::move(outcome);
  completion_.set();
}

Connection::Connection(Socket socket)
    : socket_(std::move(socket)), address_(socket_.get_remote_address()) {
  socket_.set_batching_intervals({.send = kSendInterval});
  socket_.set_send_hook([this](ByteBuffer& /*output*/) { return get_pacing_interval(); });
}

void Connection::record_pacing_hint(Bytes custom_payload) {
  const std::optional<Bytes> value =
      protocol::find_custom_payload_value(custom_payload, protocol::kPacingPayloadKey);
  if (!value || value->size() != sizeof(uint32_t)) return;
  pacing_interval_ =
      std::min<Duration>(load_big_endian<uint32_t>(value->data()) * 1us, kMaxPacingInterval);
  pacing_end_time_ = get_cached_time() + kPacingHintLifetime;
}

Task<Result<std::shared_ptr<Connection>>> Connection::open(Socket socket,
                                                           protocol::Credentials credentials,
                                                           MonotonicTime deadline) {
  auto connection = std::make_shared<Connection>(std::move(socket));
  spawn(receive_responses(connection));
  if (auto result = co_await connection->perform_handshake(credentials, deadline); !result) {
    connection->close();
    co_return std::unexpected(std::move(result.error()));
  }
  co_return connection;
}

Task<Result<>> Connection::perform_handshake(const protocol::Credentials& credentials,
                                             MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const auto supported, co_await fetch_options(deadline));
  sharding_ = supported.sharding.value_or(protocol::ShardingInfo());
  cluster_id_ = supported.cluster_id;
  has_server_datagrams_ = supported.has_datagram_channels;

  ByteBuffer frame;
  protocol::append_startup_frame(
      frame, 0,
      {.accepts_rate_limit_error = supported.rate_limit_error_code == protocol::kRateLimitErrorCode,
       .accepts_hot_key_hint = true,
       .accepts_drain_notice = true,
       .driver_name = "widecore"});
  const MonotonicTime send_time = get_monotonic_time();
  CO_ASSIGN_OR_RETURN(Response response, co_await call(frame, deadline));
  handshake_latency_ = get_monotonic_time() - send_time;
  if (response.opcode == protocol::Opcode::authenticate && !credentials.username.empty()) {
    frame.clear();
    protocol::append_auth_response_frame(frame, 0, credentials);
    CO_ASSIGN_OR_RETURN(response, co_await call(frame, deadline));
  }
  if (response.opcode != protocol::Opcode::ready &&
      response.opcode != protocol::Opcode::auth_success) {
    co_return make_error(ErrorCode::unauthorized, "{} requires authentication",
                         format_socket_address(address_));
  }
  co_return {};
}

Task<Result<protocol::SupportedOptions>> Connection::fetch_options(MonotonicTime deadline) {
  ByteBuffer frame;
  protocol::append_options_frame(frame, 0);
  ServerClock clock;
  CO_ASSIGN_OR_RETURN(const Response response, co_await call(frame, deadline));
  CO_ASSIGN_OR_RETURN(const auto supported, protocol::decode_supported(response.message));
  if (supported.schema_change_count) {
    if (schema_change_count_ == nullptr) schema_change_count_ = std::make_shared<uint64_t>();
    *schema_change_count_ = *supported.schema_change_count;
  }
  if (supported.clock_microseconds) {
    clock.set_reading(*supported.clock_microseconds);
    server_clock_ = clock;
    next_clock_refresh_time_ = get_cached_time() + kClockRefreshInterval;
  }
  co_return supported;
}

void Connection::refresh_server_clock(const std::shared_ptr<Connection>& connection) {
  if (get_cached_time() < connection->next_clock_refresh_time_) return;
  connection->next_clock_refresh_time_ = get_cached_time() + kClockRefreshInterval;
  spawn([](std::shared_ptr<Connection> owner) -> Task<> {
    std::ignore = co_await owner->fetch_options(owner->next_clock_refresh_time_);
  }(connection));
}

void Connection::refresh_schema_change_count(const std::shared_ptr<Connection>& connection) {
  if (connection->schema_change_count_ == nullptr) return;
  connection->next_clock_refresh_time_ = {};
  refresh_server_clock(connection);
}

void Connection::start_draining() {
  is_draining_ = true;
  close_if_drained();
}

void Connection::close_if_drained() {
  if (is_draining_ && awaited_count_ == 0) close();
}

bool Connection::start_request(PendingRequest& request, std::optional<RequestClass> request_class) {
  if (is_draining_) {
    request.complete(
        make_error(ErrorCode::not_ready, "{} is draining", format_socket_address(address_)));
    return false;
  }
  if (!is_open()) {
    request.complete(std::unexpected(socket_.get_error()));
    return false;
  }
  if (in_flight_count_ >= kMaxRequestCount) {
    request.complete(make_error(ErrorCode::overloaded, "{} requests are in flight to {}",
                                kMaxRequestCount, format_socket_address(address_)));
    return false;
  }
  LatencyTracker* latency = request_class ? &score_->get_latency(*request_class) : nullptr;
  // The cached time omits the application's computation in the calling task.
  const MonotonicTime now = get_monotonic_time();
  if (latency != nullptr) latency->record_request(now);
  if (request.limit_key_) score_->get_throttle().record_request(*request.limit_key_);
  request.connection_ = this;
  request.stream_ = allocate_stream({true, &request, latency, now, request.limit_key_});
  ++awaited_count_;
  if (channel_) channel_->record_request(now);
  return true;
}

void Connection::send_request(Bytes frame, PendingRequest& request,
                              std::optional<RequestClass> request_class) {
  if (!start_request(request, request_class)) return;
  const MonotonicTime now = streams_[request.stream_].send_time;
  // Two requests that share a paced send need fewer packets than their datagrams.
  const bool may_be_datagram =
      channel_ && request_class == RequestClass::partition_read &&
      get_silence_duration(now) <
          std::max(kMaxSilenceForDatagrams, channel_->get_response_timeout(now)) &&
      channel_->get_mean_request_gap() >= get_pacing_interval() / 2;
  if (!may_be_datagram || !channel_->try_send_lookup(frame, request.stream_, now)) {
    protocol::append_frame_copy(socket_.get_output(), request.stream_, frame);
  }
}

int16_t Connection::allocate_stream(const Stream& stream) {
  if (free_streams_.empty()) {
    free_streams_.push_back(static_cast<int16_t>(streams_.size()));
    streams_.emplace_back();
  }
  const int16_t id = free_streams_.back();
  free_streams_.pop_back();
  streams_[id] = stream;
  if (in_flight_count_++ == 0) last_progress_time_ = stream.send_time;
  return id;
}

void Connection::enable_datagrams(std::shared_ptr<DatagramSocketPool> sockets, bool is_encrypted) {
  if (!has_server_datagrams_ || !is_open()) return;
  DatagramChannel::Owner& owner = *this;
  channel_ = std::make_unique<DatagramChannel>(
      owner, std::move(sockets), socket_.get_local_address().ip, address_.ip, is_encrypted);
}

// A draining connection needs this too, to recover a lost request.
void Connection::request_grant() {
  grant_stream_ = allocate_stream({.is_in_use = true, .send_time = get_cached_time()});
  protocol::begin_request_frame(socket_.get_output(), *grant_stream_, protocol::kOpenChannelOpcode);
}

void Connection::handle_datagram_response(const protocol::FrameHeader& header, Bytes body) {
  if (!dispatch_frame(header, body)) return close();
  // A datagram says nothing about requests that wait on the connection.
  if (in_flight_count_ == channel_->get_pending_count()) last_progress_time_ = get_cached_time();
  close_if_drained();
}

void Connection::send_write(Bytes frame, bool is_idempotent,
                            std::optional<MonotonicTime> first_attempt_time,
                            PendingRequest& request) {
  absl::InlinedVector<std::pair<std::string_view, int64_t>, 2> payload;
  if (is_idempotent && schema_change_count_)
    payload.emplace_back(protocol::kSchemaPayloadKey, *schema_change_count_);
  if (first_attempt_time && server_clock_) {
    payload.emplace_back(protocol::kFirstAttemptPayloadKey,
                         server_clock_->convert_time(*first_attempt_time));
  }
  if (payload.empty()) return send_request(frame, request, RequestClass::other);
  if (!start_request(request, RequestClass::other)) return;
  protocol::FrameHeader header = protocol::decode_frame_header(frame);
  header.flags |= protocol::kCustomPayloadFlag;
  header.stream = request.stream_;
  ByteBuffer& output = socket_.get_output();
  const size_t frame_offset = output.size();
  protocol::append_frame_header(output, header);
  protocol::append_short(output, payload.size());
  for (const auto& [key, value] : payload) {
    protocol::append_string(output, key);
    protocol::append_int(output, sizeof(value));
    append_big_endian(output, value);
  }
  output.append(frame.substr(protocol::kFrameHeaderSize));
  protocol::finish_frame(output, frame_offset);
}

Task<Result<Response>> Connection::call(Bytes frame, MonotonicTime deadline) {
  const SocketAddress address = address_;
  Event completion;
  PendingRequest request(completion);
  send_request(frame, request);
  co_await completion.wait_until(deadline);
  if (auto outcome = request.take_outcome()) co_return std::move(*outcome);
  co_return make_error(ErrorCode::timeout, "no response from {}", format_socket_address(address));
}

void Connection::record_outcome(const Stream& stream, const Error* error) {
  const MonotonicTime now = get_cached_time();
  if (stream.latency != nullptr && error != nullptr) {
    stream.latency->record_failure(now);
  } else if (stream.latency != nullptr) {
    stream.latency->record_response(stream.send_time, now);
  }
  if (!stream.limit_key) return;
  auto outcome = CoreThrottle::Outcome::result;
  if (error != nullptr && error->code != ErrorCode::timeout) {
    outcome = error->message == protocol::kCoreOverloadedMessage ? CoreThrottle::Outcome::shed
                                                                 : CoreThrottle::Outcome::failure;
  }
  score_->get_throttle().record_outcome(*stream.limit_key, outcome, stream.send_time, now);
}

Result<> Connection::dispatch_frame(const protocol::FrameHeader& header, Bytes body) {
  ASSIGN_OR_RETURN(const protocol::FrameBody parts, protocol::split_frame_body(header, body));
  if (header.stream == protocol::kEventStream) {
    if (protocol::is_drain_notice(parts.message)) {
      is_draining_ = true;
      return {};
    }
    ASSIGN_OR_RETURN(const protocol::ServerEvent event, protocol::decode_event(parts.message));
    if (event_handler_) event_handler_(event);
    return {};
  }
  const auto index = static_cast<size_t>(header.stream);
  if (index >= streams_.size() || !streams_[index].is_in_use) {
    return make_error(ErrorCode::protocol_error, "response on unused stream {}", header.stream);
  }
  const Stream stream = std::exchange(streams_[index], {});
  PendingRequest* request = stream.request;
  std::optional<Error> error;
  if (header.opcode == protocol::Opcode::error) error = protocol::decode_error(parts.message);
  record_outcome(stream, error ? &*error : nullptr);
  free_streams_.push_back(header.stream);
  --in_flight_count_;
  if (channel_) channel_->forget_request(header.stream);
  if (header.stream == grant_stream_) [[unlikely]] {
    grant_stream_.reset();
    if (header.opcode == protocol::kOpenChannelOpcode) return channel_->handle_grant(parts.message);
    return std::unexpected(protocol::decode_error(parts.message));
  }
  if (error && schema_change_count_ != nullptr) {
    if (const auto count = protocol::find_schema_change_count(parts.message))
      *schema_change_count_ = *count;
  }
  if (request == nullptr) return {};
  --awaited_count_;
  if (error) {
    if (error->code == ErrorCode::overloaded) score_->record_overload(get_cached_time());
    request->complete(std::unexpected(std::move(*error)));
  } else {
    const auto has_hint = [&](std::string_view key) {
      return !parts.custom_payload.empty() &&
             protocol::find_custom_payload_value(parts.custom_payload, key);
    };
    if (has_hint(protocol::kBehindPayloadKey)) score_->record_behind_hint(get_cached_time());
    if (!parts.custom_payload.empty()) record_pacing_hint(parts.custom_payload);
    const bool is_partition_hot = has_hint(protocol::kHotKeyPayloadKey);
    request->complete(Response{header.opcode, ByteBuffer(parts.message), is_partition_hot,
                               read_warnings(header, body)});
  }
  return {};
}

Task<> Connection::receive_responses(std::shared_ptr<Connection> connection) {
  Socket& socket = connection->socket_;
  Result<> status;
  std::optional<protocol::FrameHeader> oversized_header;
  size_t needed_size = protocol::kFrameHeaderSize;
  while (status && co_await socket.wait_for_input(needed_size)) {
    connection->last_progress_time_ = get_cached_time();
    Bytes input = socket.get_input();
    while (status && input.size() >= (needed_size = protocol::kFrameHeaderSize)) {
      const protocol::FrameHeader header = protocol::decode_frame_header(input);
      if (header.version != protocol::kResponseVersion || header.body_size > kMaxResponseSize) {
        status = make_error(ErrorCode::protocol_error, "invalid frame: version={}, body_size={}",
                            header.version, header.body_size);
        if (header.version == protocol::kResponseVersion) oversized_header = header;
      }
      needed_size += header.body_size;
      if (!status || input.size() < needed_size) break;
      status = connection->dispatch_frame(
          header, input.substr(protocol::kFrameHeaderSize, header.body_size));
      input.remove_prefix(needed_size);
    }
    socket.consume_input(socket.get_input().size() - input.size());
    connection->close_if_drained();
  }
  const auto failure = make_error(ErrorCode::connection_failed, "connection to {} ended: {}",
                                  format_socket_address(connection->address_),
                                  status ? socket.get_error().message : status.error().message);
  socket.close();
  connection->channel_.reset();
  connection->score_->record_disconnection(get_cached_time());
  // A retry would get the same response, so its request must not fail with connection_failed.
  if (oversized_header &&
      static_cast<size_t>(oversized_header->stream) < connection->streams_.size()) {
    Stream& stream = connection->streams_[static_cast<size_t>(oversized_header->stream)];
    if (PendingRequest* request = std::exchange(stream.request, nullptr)) {
      request->complete(make_error(ErrorCode::protocol_error,
                                   "a response of {} bytes exceeds the limit of {}",
                                   oversized_header->body_size, kMaxResponseSize));
    }
  }
  for (Stream& stream : connection->streams_) {
    connection->record_outcome(stream, &failure.error());
    if (PendingRequest* request = std::exchange(stream, {}).request) request->complete(failure);
  }
}

}  // namespace widecore::client
