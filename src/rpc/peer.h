#pragma once

#include "rpc/connection.h"
#include "rpc/link_delay.h"

namespace widecore::rpc {

// Unless it is `queued`, nothing was sent.
enum class SendStatus : uint8_t { queued, unreachable, congested, too_large };

// The link from the current core to one remote core on one lane. It connects on first use, and
// shares the connection with the opposite direction, so that requests and responses leave in one
// send. Frames keep their order within a connection, but not across a change of connection.
// Ownership: RpcService; a reference is valid as long as the core.
class Peer {
 public:
  Peer(Context& context, const Endpoint& endpoint, Lane lane)
      : context_(context), endpoint_(endpoint), lane_(lane) {
    refresh_ban();
    refresh_address();
  }

  const Endpoint& get_endpoint() const { return endpoint_; }
  Lane get_lane() const { return lane_; }
  // That of the last handshake, or this node's own before the first.
  uint16_t get_protocol_version() const { return protocol_version_; }
  // Call after Context::banned_hosts or Context::superseded_hosts has changed.
  void refresh_ban();
  // Call after Context::directory has changed. Closes the connections that it no longer admits.
  void refresh_address();
  // Increases when the process at the peer's address is found to be superseded.
  uint32_t get_move_count() const { return move_count_; }
  bool is_banned() const { return is_banned_; }
  // True if the remote process has answered on a connection that is still open.
  bool is_connected() const {
    return active_ != nullptr && active_->is_established() && !is_banned_;
  }
  Duration get_idle_time() const { return is_connected() ? active_->get_idle_time() : Duration(); }
  // True from a failed connection attempt until a connection is established.
  bool has_failed_to_connect() const { return reconnect_delay_ != Duration::zero(); }
  // True if the last connection attempt got no answer at all, so that nothing was sent on it.
  bool has_connect_timed_out() const { return has_connect_timed_out_; }
  MonotonicTime get_reconnect_time() const { return reconnect_time_; }
  // True while sends return `unreachable`.
  bool is_backing_off() const { return active_ == nullptr && get_cached_time() < reconnect_time_; }
  // Lets the next send connect at once.
  void end_backoff() { reconnect_time_ = {}; }

  // `append_payload(ByteBuffer&)` serializes directly into the socket's output buffer. `call` must
  // not be pending. Neither function allocates in the steady state.
  template <typename Serializer>
  SendStatus start_call(Verb verb, Call& call, Serializer&& append_payload) {
    if (const SendStatus status = prepare_send(); status != SendStatus::queued) return status;
    const uint64_t call_id = active_->register_call(call);
    if (active_->send_frame({FrameKind::call, verb.id, call_id}, append_payload)) [[likely]] {
      if (verb.scheduling_class == SchedulingClass::read) {
        active_->expedite_calls(active_->get_read_send_time());
      }
      return SendStatus::queued;
    }
    call.cancel_call();
    return SendStatus::too_large;
  }
  // A queued message is delivered at most once.
  template <typename Serializer>
  SendStatus send_message(Verb verb, Serializer&& append_payload) {
    if (const SendStatus status = prepare_send(); status != SendStatus::queued) return status;
    return active_->send_frame({FrameKind::message, verb.id}, append_payload)
               ? SendStatus::queued
               : SendStatus::too_large;
  }
  // Like send_message(), but waits up to `max_delay` to share the send of another frame.
  template <typename Serializer>
  SendStatus send_deferred_message(Verb verb, Duration max_delay, Serializer&& append_payload) {
    if (const SendStatus status = prepare_send(); status != SendStatus::queued) return status;
    return active_->defer_frame({FrameKind::message, verb.id}, max_delay, append_payload)
               ? SendStatus::queued
               : SendStatus::too_large;
  }
  // Sends the frame that was just queued without waiting for the batching interval of a busy core.
  void expedite_output() { active_->expedite_calls(); }
  // Only the foreground lane has samples.
  const LinkDelay& get_link_delay() const { return link_delay_; }
  MonotonicTime get_read_send_time() const {
    return active_ == nullptr ? MonotonicTime() : active_->get_read_send_time();
  }
  // Requires a queued frame, or !is_silent_for(). It tells a frozen peer from one whose handler is
  // slow.
  void send_ping() { active_->send_ping(); }
  bool is_silent_for(Duration duration) const {
    return active_ == nullptr || active_->get_unanswered_ping_time() >= duration;
  }
  void close_established_connections();
  // Describes a status other than `queued`.
  Error describe_send_failure(SendStatus status) const;

 private:
  friend class Connection;
  friend class Responder;

  SendStatus prepare_send() {
    if (is_banned_) [[unlikely]]
      return SendStatus::unreachable;
    if (active_ == nullptr) [[unlikely]] {
      if (is_backing_off()) return SendStatus::unreachable;
      spawn(SchedulingClass::system, run_outbound_connection());
    }
    active_->send_history_if_changed();
    if (!active_->is_send_queue_full()) return SendStatus::queued;
    context_.congested_sends.increment();
    return SendStatus::congested;
  }
  Connection* find_connection(uint64_t connection_id) const {
    if (outbound_ != nullptr && outbound_->get_id() == connection_id) return outbound_;
    return inbound_ != nullptr && inbound_->get_id() == connection_id ? inbound_ : nullptr;
  }
  void change_address(const SocketAddress& address);
  void close_all_connections(const Error& reason);
  Task<> run_outbound_connection();
  void attach_inbound(Connection& connection, const Preamble& preamble);
  void handle_established_connection(uint64_t instance_id);
  void detach_connection(const Connection& connection, const Error& reason);
  void select_active_connection();

  Context& context_;
  Endpoint endpoint_;
  const Lane lane_;
  bool is_banned_ = false;
  bool is_superseded_ = false;
  uint32_t move_count_ = 0;
  bool is_counted_ = false;  // In Context::foreground_peer_count.
  uint16_t protocol_version_ = kProtocolVersion;
  // Both exist if the two sides connected at the same time. The unused one then expires as idle.
  Connection* outbound_ = nullptr;
  Connection* inbound_ = nullptr;
  Connection* active_ = nullptr;
  uint64_t inbound_remote_id_ = 0;
  LinkDelay link_delay_;
  Duration reconnect_delay_{};
  MonotonicTime reconnect_time_;
  Error connect_error_;
  bool has_connect_timed_out_ = false;
  bool has_silence_timed_out_ = false;  // Until the next connection is established.
};

// Answers one received call, at once or later; copy it to keep it. Sending does nothing if the
// request was a one-way message or its connection has ended.
class Responder {
 public:
  static constexpr uint64_t kNoConnection = 0;

  Responder(Peer& peer, uint64_t connection_id, uint64_t call_id)
      : peer_(&peer), connection_id_(connection_id), call_id_(call_id) {}

  const Endpoint& get_source() const { return peer_->get_endpoint(); }

  template <typename Serializer>
  void send_response(Serializer&& append_payload) const {
    Connection* connection = peer_->find_connection(connection_id_);
    if (connection == nullptr) return;
    if (!connection->send_frame({FrameKind::response, 0, call_id_}, append_payload)) [[unlikely]] {
      send_error(peer_->describe_send_failure(SendStatus::too_large));
    }
    if (get_scheduling_class() == SchedulingClass::read) {
      connection->expedite_responses(connection->get_read_send_time());
    }
  }
  void send_error(const Error& error) const;
  // Call before the response to a read, since many may have been accepted while the send queue had
  // room. If the response is large, and the queue is now too full for new calls, this answers with
  // `overloaded` and returns true.
  bool refuse_if_congested(size_t response_bytes) const;
  // Like Peer::expedite_output(), for the response that was just queued.
  void expedite_output() const {
    if (Connection* connection = peer_->find_connection(connection_id_))
      connection->expedite_responses();
  }

 private:
  Peer* peer_;
  uint64_t connection_id_;
  uint64_t call_id_;
};

}  // namespace widecore::rpc
