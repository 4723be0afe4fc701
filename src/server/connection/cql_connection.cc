#include "server/connection/cql_connection.h"

#include <atomic>

#include "base/checksum.h"
#include "cluster/cluster_service.h"
#include "cql/access/authorization.h"
#include "cql/execution/pause_detector.h"
#include "cql/query_processor.h"
#include "storage/memory/allocation.h"

namespace widecore::server {
namespace {

using protocol::FrameHeader;
using protocol::kFrameHeaderSize;
using protocol::Opcode;

// A larger body is refused during the handshake.
constexpr size_t kMaxHandshakeBodySize = 64_KiB;
// A client that is this far behind is disconnected instead of receiving another event.
constexpr size_t kMaxUnsentBytesForEvent = 16_MiB;
// The input of a client without credentials stays in the kernel until it is needed.
constexpr bool kIsHandshakeReadAheadDisabled = true;

}  // namespace

CqlConnection::CqlConnection(RequestServices& services, DatagramServer& datagrams, Socket socket)
    : services_(services),
      datagrams_(datagrams),
      socket_(std::move(socket)),
      handshake_(socket_, services.cluster, services.options.authenticator),
      writer_(socket_, handshake_.get_startup_options(), services.metrics, *services.options.rpc,
              services.options.batching_interval),
      executor_(services, socket_, handshake_, writer_) {
  socket_.enable_input_budget();
  handshake_.get_session().poll_end_of_input = [this] {
    return socket_.get_arrived_input().has_ended;
  };
}

Task<> CqlConnection::serve_frames(const PendingLogin& pending_login) {
  co_await read_frames(pending_login);
  if (channel_) channel_->close_channel();
  std::atomic_ref(handshake_.get_session().has_input_ended).store(true);
  co_await executor_.wait_until_idle();
  writer_.send_rejections();
  co_await socket_.drain_output(0, get_client_deadline());
}

Task<> CqlConnection::read_frames(const PendingLogin& pending_login) {
  const MonotonicTime handshake_deadline = get_client_deadline();
  while (true) {
    is_inside_frame_ = false;
    const bool is_ready = handshake_.is_complete();
    socket_.set_read_ahead_switch(is_ready ? services_.admission.get_congestion_flag()
                                           : kIsHandshakeReadAheadDisabled);
    if (!co_await socket_.wait_for_input(1, is_ready ? kNoDeadline : handshake_deadline)) co_return;
    if (socket_.get_input().size() < kFrameHeaderSize) [[unlikely]] {
      const MonotonicTime deadline = is_ready ? get_client_deadline() : handshake_deadline;
      if (!co_await socket_.wait_for_input(kFrameHeaderSize, deadline)) co_return;
    }
    // With many connections, each request would miss the CPU cache for one member after another.
    storage::prefetch_bytes(this, sizeof(*this));
    services_.pause_detector.record_activity();
    const cql::ArrivalInterval arrival = arrivals_.get_arrival(kFrameHeaderSize);
    if (!executor_.can_accept_request()) [[unlikely]] {
      const ArrivalTracker::ReaderWait wait(arrivals_);
      co_await executor_.wait_for_capacity();
    }
    if (executor_.is_client_disconnected()) co_return;
    const FrameHeader header = protocol::decode_frame_header(socket_.get_input());
    if (const Result<> validity = check_frame_boundary(
            header, is_ready ? FrameReceiver::kMaxProtocolBodySize : kMaxHandshakeBodySize);
        !validity) [[unlikely]] {
      co_return writer_.send_error(header.stream, validity.error());
    }
    socket_.consume_input(kFrameHeaderSize);
    is_inside_frame_ = true;
    auto request = std::make_unique<QueuedRequest>();
    request->header = header;
    request->socket_arrival = arrival;
    if (!is_ready) [[unlikely]] {
      Result<Semaphore::Permit> permit = co_await services_.frame_receiver.wait_for_handshake_body(
          socket_, header.body_size, handshake_deadline);
      if (!permit) {
        if (permit.error().code == ErrorCode::connection_failed) co_return;
        co_return writer_.send_error(header.stream, permit.error());
      }
      request->frame_permit = std::move(*permit);
    }
    if (header.body_size <= FrameReceiver::kMaxSmallBodySize || !is_ready) [[likely]] {
      if (!co_await socket_.wait_for_input(header.body_size, get_client_deadline())) co_return;
      request->body.assign(socket_.get_input().substr(0, header.body_size));
      socket_.consume_input(header.body_size);
      // This frees the socket's copy of the body while the request still has the permit.
      if (!is_ready && !co_await socket_.wait_for_input(0)) co_return;
    } else {
      const ArrivalTracker::ReaderWait wait(arrivals_);
      Result<Semaphore::Permit> permit = co_await services_.frame_receiver.receive_body(
          socket_, header.body_size, kClientTimeout, request->body);
      if (!permit) {
        if (permit.error().code == ErrorCode::connection_failed) co_return;
        writer_.send_error(header.stream, permit.error());
        continue;
      }
      request->frame_permit = std::move(*permit);
    }
    if (const Result<> status = handshake_.check_password(); !status) [[unlikely]]
      co_return writer_.send_error(header.stream, status.error());
    if (const Result<> result = handle_frame(std::move(request)); !result) [[unlikely]] {
      writer_.send_error(header.stream, result.error());
    }
    if (handshake_.has_pending_login()) [[unlikely]] {
      if (const Result<> login =
              co_await handshake_.complete_login(header.stream, pending_login.attempt);
          !login) {
        co_return writer_.send_error(header.stream, login.error(),
                                     {.operation = protocol::OperationKind::login});
      }
    }
    if (!is_ready && handshake_.is_complete()) pending_login.report_completion();
    co_await yield_if_needed();
  }
}

Result<> CqlConnection::handle_frame(std::unique_ptr<QueuedRequest> request) {
  const FrameHeader& header = request->header;
  RETURN_IF_ERROR(check_frame_header(header, handshake_.get_startup_options().uses_lz4));
  const bool is_ready = handshake_.is_complete();
  const bool is_statement =
      is_ready && (header.opcode == Opcode::execute || header.opcode == Opcode::query ||
                   header.opcode == Opcode::batch || header.opcode == Opcode::prepare);
  if (const size_t size = get_uncompressed_size(*request);
      is_statement && size > FrameReceiver::kMaxSmallBodySize) [[unlikely]] {
    // Decompression waits for the request's permit.
    RETURN_IF_ERROR(services_.frame_receiver.check_body_size(size));
  } else {
    RETURN_IF_ERROR(decompress_request(
        *request, is_ready ? services_.options.max_frame_size : kMaxHandshakeBodySize));
    ASSIGN_OR_RETURN(const Bytes message, get_message(*request));
    if (!is_statement) [[unlikely]]
      return handle_control_message(header, message);
  }
  executor_.submit_request(std::move(request));
  return {};
}

Result<> CqlConnection::handle_control_message(const FrameHeader& header, Bytes message) {
  if (header.opcode == Opcode::options) {
    const Uuid& cluster_id = services_.cluster.get_metadata()->get_topology().cluster_id;
    protocol::append_supported_frame(
        socket_.get_output(), header.stream,
        {services_.options.sharding, protocol::kRateLimitErrorCode,
         compute_hash(format_uuid(cluster_id)),
         to_microseconds(get_monotonic_time().time_since_epoch()), datagrams_.is_enabled(),
         services_.cluster.get_metadata()->get_schema().change_count});
    return {};
  }
  if (!handshake_.is_complete()) return handshake_.handle_message(header, message);
  if (header.opcode == Opcode::register_events) return handle_register(header.stream, message);
  if (header.opcode == protocol::kOpenChannelOpcode) {
    open_datagram_channel(header.stream);
    return {};
  }
  return make_error(ErrorCode::protocol_error, "unexpected opcode {:#04x} after STARTUP",
                    std::to_underlying(header.opcode));
}

Result<> CqlConnection::handle_register(int16_t stream, Bytes message) {
  ASSIGN_OR_RETURN(const protocol::EventSubscriptions added, protocol::decode_register(message));
  subscriptions_.topology_changes |= added.topology_changes;
  subscriptions_.status_changes |= added.status_changes;
  subscriptions_.schema_changes |= added.schema_changes;
  protocol::begin_response_frame(socket_.get_output(), stream, Opcode::ready);
  return {};
}

void CqlConnection::open_datagram_channel(int16_t stream) {
  if (!channel_) {
    DatagramChannel::RequestHandler& handler = *this;
    channel_ = std::make_unique<DatagramChannel>(
        datagrams_, handler, socket_.get_local_address().ip, socket_.get_remote_address().ip);
    writer_.set_datagram_channel(*channel_);
  }
  // The client repeats each request that is neither answered before the grant nor listed in it.
  writer_.send_rejections();
  protocol::append_grant_frame(socket_.get_output(), stream, channel_->reopen_channel());
  socket_.expedite_output();
}

// Only lookups are safe to repeat, and need no arrival time. The connection reports any error.
bool CqlConnection::handle_datagram_request(const FrameHeader& header, Bytes body) {
  storage::prefetch_bytes(this, sizeof(*this));
  services_.pause_detector.record_activity();
  ByteReader reader(body);
  if (header.opcode != Opcode::execute || header.flags != 0 ||
      services_.processor.find_statement_kind(protocol::read_string(reader)) !=
          cql::StatementKind::lookup ||
      !handshake_.check_password() || !executor_.can_accept_request()) {
    return false;
  }
  auto request = std::make_unique<QueuedRequest>();
  request->header = header;
  request->socket_arrival = {get_cached_time(), get_cached_time()};
  request->body.assign(body);
  executor_.submit_request(std::move(request));
  return true;
}

void CqlConnection::send_event(const protocol::ServerEvent& event) {
  const auto* node_change = std::get_if<protocol::NodeChange>(&event);
  const bool is_subscribed = node_change == nullptr            ? subscriptions_.schema_changes
                             : node_change->is_status_change() ? subscriptions_.status_changes
                                                               : subscriptions_.topology_changes;
  if (!is_subscribed) return;
  const std::optional<cql::RoleLogin>& login = handshake_.get_session().login;
  if (login && !cql::find_login_role(services_.cluster.get_metadata()->get_schema(), *login)) {
    return socket_.close();
  }
  if (!handshake_.check_password()) return socket_.close();
  if (socket_.get_unsent_bytes() > kMaxUnsentBytesForEvent) return socket_.close();
  protocol::append_event_frame(socket_.get_output(), event);
}

cql::ClientInfo CqlConnection::describe_client() const {
  cql::ClientInfo client = handshake_.describe_client();
  client.request_count = executor_.get_request_count();
  return client;
}

bool CqlConnection::continue_draining(Duration min_idle_time) {
  if (handshake_.is_complete() && handshake_.get_startup_options().accepts_drain_notice) {
    if (!std::exchange(has_sent_drain_notice_, true)) {
      protocol::append_drain_notice_frame(socket_.get_output());
    }
    return true;
  }
  if (handshake_.is_complete() && executor_.does_client_retry_refusals()) return false;
  close_if_idle(min_idle_time);
  return true;
}

void CqlConnection::close_if_idle(Duration min_idle_time) {
  if (executor_.is_idle() && socket_.get_unsent_bytes() == 0 &&
      socket_.get_unconsumed_bytes() == 0 && !is_inside_frame_ &&
      !writer_.has_unsent_rejections() &&
      get_cached_time() - executor_.get_last_response_time() >= min_idle_time) {
    socket_.close();
  }
}

}  // namespace widecore::server
