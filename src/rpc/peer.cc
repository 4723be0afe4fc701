#include "rpc/peer.h"

#include <algorithm>
#include <cmath>

#include "base/logging.h"

namespace widecore::rpc {
namespace {

constexpr double kPeerCountOfMaxInterval = 4;

}  // namespace

Error Peer::describe_send_failure(SendStatus status) const {
  if (is_banned_) {
    return {
        ErrorCode::connection_failed,
        format_endpoint(endpoint_) + (is_superseded_ ? " has moved" : " is removed or suspended")};
  }
  if (status == SendStatus::unreachable) return connect_error_;
  if (status == SendStatus::congested) {
    return {ErrorCode::overloaded,
            fmt::format("the send queue to {} exceeds max_unsent_bytes={}, or its share of "
                        "max_total_unsent_bytes={}",
                        format_endpoint(endpoint_), context_.options.max_unsent_bytes,
                        context_.max_total_unsent_bytes)};
  }
  return {ErrorCode::invalid_argument,
          fmt::format("an internode message exceeds {} bytes", kMaxPayloadSize)};
}

void Peer::close_established_connections() {
  for (Connection* connection : {outbound_, inbound_}) {
    if (connection == nullptr || !connection->is_established()) continue;
    connection->close_connection({ErrorCode::connection_failed, "closed on request"});
  }
}

void Peer::refresh_ban() {
  if (lane_ == Lane::control) return;
  const bool was_superseded =
      std::exchange(is_superseded_, context_.superseded_hosts.contains(endpoint_.host_id));
  is_banned_ = is_superseded_ || context_.bans_all_hosts ||
               context_.banned_hosts.contains(endpoint_.host_id);
  if (!is_superseded_ || was_superseded) return;
  ++move_count_;
  close_all_connections({ErrorCode::connection_failed, "the peer has changed its address"});
}

void Peer::refresh_address() {
  const MemberDirectory& directory = context_.directory;
  if (endpoint_.is_anonymous()) return;
  if (const auto* member = directory.find_member(endpoint_.host_id))
    change_address(member->address);
  if (!directory.has_local_identity()) {
    close_all_connections({ErrorCode::connection_failed, "another process has this host id"});
  }
}

void Peer::change_address(const SocketAddress& address) {
  if (address == endpoint_.address) return;
  close_all_connections({ErrorCode::connection_failed, "the peer has changed its address"});
  endpoint_.address = address;
  ++move_count_;
  link_delay_ = {};
  reconnect_delay_ = {};
  reconnect_time_ = {};
  has_connect_timed_out_ = has_silence_timed_out_ = false;
}

void Peer::close_all_connections(const Error& reason) {
  for (Connection* connection : {outbound_, inbound_}) {
    if (connection != nullptr) connection->close_connection(reason);
  }
}

Task<> Peer::run_outbound_connection() {
  Connection connection(context_, *this);
  active_ = outbound_ = &connection;
  co_await connection.run_outbound();
}

void Peer::attach_inbound(Connection& connection, const Preamble& preamble) {
  change_address(preamble.source.address);  // It differs only for a host that is not listed yet.
  if (inbound_ != nullptr) {
    // A process that resumes after a pause accepts abandoned connections in any order.
    if (inbound_->get_remote_instance_id() == preamble.instance_id &&
        inbound_remote_id_ > preamble.connection_id) {
      return connection.close_connection({ErrorCode::connection_failed, "superseded"});
    }
    inbound_->close_connection({ErrorCode::connection_failed, "the peer reconnected"});
  }
  if (outbound_ != nullptr && outbound_->is_established() &&
      outbound_->get_remote_instance_id() != preamble.instance_id) {
    outbound_->close_connection({ErrorCode::connection_failed, "the peer restarted"});
  }
  inbound_ = &connection;
  inbound_remote_id_ = preamble.connection_id;
  handle_established_connection(preamble.instance_id);
}

void Peer::handle_established_connection(uint64_t instance_id) {
  reconnect_delay_ = {};
  // What this lane carries, such as the end of a topology change, may make requests need the
  // others.
  context_.end_backoff(endpoint_);
  end_backoff();
  has_connect_timed_out_ = has_silence_timed_out_ = false;
  select_active_connection();
  if (context_.connection_listener) context_.connection_listener(endpoint_, instance_id);
}

void Peer::detach_connection(const Connection& connection, const Error& reason) {
  if (inbound_ == &connection) inbound_ = nullptr;
  if (outbound_ == &connection) outbound_ = nullptr;
  select_active_connection();
  if (connection.is_established() || is_connected()) return;

  context_.connection_failures.increment();
  if (reason.code != ErrorCode::connection_failed && reason.message != connect_error_.message) {
    log_warning("rejected {}", reason.message);
  }
  connect_error_ = reason;
  connect_error_.outcome = WriteOutcome::not_applied;  // It is for calls that are not sent.
  reconnect_delay_ = std::clamp(2 * reconnect_delay_, context_.options.min_reconnect_delay,
                                context_.options.max_reconnect_delay);
  reconnect_time_ = get_monotonic_time() + reconnect_delay_;
}

void Peer::select_active_connection() {
  // Both sides prefer the connection that the smaller endpoint opened.
  const bool prefers_outbound = outbound_ != nullptr && outbound_->is_established() &&
                                context_.local_endpoint.get_fields() < endpoint_.get_fields();
  active_ = prefers_outbound || inbound_ == nullptr ? outbound_ : inbound_;
  if (lane_ != Lane::foreground) return;
  context_.foreground_peer_count += is_connected() - std::exchange(is_counted_, is_connected());
  // Sends cost peers / interval, and reads wait one interval. Their sum is least if the interval
  // grows with the square root of the peers.
  context_.read_send_interval = std::chrono::duration_cast<Duration>(
      context_.options.max_send_interval *
      std::sqrt(std::min(1.0, context_.foreground_peer_count / kPeerCountOfMaxInterval)));
}

void Responder::send_error(const Error& error) const {
  if (Connection* connection = peer_->find_connection(connection_id_)) {
    connection->send_frame({FrameKind::error, 0, call_id_},
                           [&](ByteBuffer& output) { append_error(output, error); });
  }
}

}  // namespace widecore::rpc
