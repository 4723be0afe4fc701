#pragma once

#include "protocol/event.h"
#include "server/admission/arrival_tracker.h"
#include "server/connection/datagram_server.h"
#include "server/connection/pending_login.h"
#include "server/connection/request_executor.h"

namespace widecore::server {

// One client connection: it reads frames, and passes each to the handshake or to the executor.
// Ownership: the core of its RequestServices.
class CqlConnection final : private DatagramChannel::RequestHandler {
 public:
  CqlConnection(RequestServices& services, DatagramServer& datagrams, Socket socket);

  // Completes when the connection has ended and none of its requests is in flight.
  Task<> serve_frames(const PendingLogin& pending_login);
  // Does nothing unless the client registered for the type of `event`.
  void send_event(const protocol::ServerEvent& event);
  // Closes the connection unless a request is unread, or a response is outstanding, unsent or more
  // recent than `min_idle_time`.
  void close_if_idle(Duration min_idle_time = {});
  // Call repeatedly while the node drains. Asks the client to close the connection if it supports
  // that, and otherwise closes it if it is idle, unless the client retries refusals. Returns
  // whether the drain should wait for the end of the connection.
  bool continue_draining(Duration min_idle_time);
  cql::ClientInfo describe_client() const;
  ArrivalTracker& get_arrival_tracker() { return arrivals_; }

  size_t index_in_server = 0;

 private:
  Task<> read_frames(const PendingLogin& pending_login);
  // Each of these either produces a response, now or later, or returns the error to respond with.
  Result<> handle_frame(std::unique_ptr<QueuedRequest> request);
  Result<> handle_control_message(const protocol::FrameHeader& header, Bytes message);
  Result<> handle_register(int16_t stream, Bytes message);
  void open_datagram_channel(int16_t stream);
  bool handle_datagram_request(const protocol::FrameHeader& header, Bytes body) override;

  RequestServices& services_;
  DatagramServer& datagrams_;
  Socket socket_;
  std::unique_ptr<DatagramChannel> channel_;  // Null until the client asks for one.
  ArrivalTracker arrivals_{socket_};
  Handshake handshake_;
  ResponseWriter writer_;
  RequestExecutor executor_;
  protocol::EventSubscriptions subscriptions_;
  bool is_inside_frame_ = false;
  bool has_sent_drain_notice_ = false;
};

}  // namespace widecore::server
