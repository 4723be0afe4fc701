#pragma once

#include "protocol/frame.h"
#include "server/cql_server.h"

namespace widecore::server {

// One client connection: framing, handshake, events and the dispatch of pipelined requests.
// Ownership: the core of its CqlServer.
class CqlConnection {
 public:
  CqlConnection(CqlServer& server, Socket socket) : server_(server), socket_(std::move(socket)) {}

  // Completes when the connection has ended and none of its requests is in flight.
  Task<> serve_frames();
  // Does nothing unless the client registered for the type of `event`.
  void send_event(const protocol::ServerEvent& event);
  // Closes the connection unless a request is unread, or a response is outstanding or unsent.
  void close_if_idle();

  size_t estimate_queued_request_count() const { return arrivals_.estimate_frame_count(); }

  size_t index_in_server = 0;

 private:
  using RequestState = CqlServer::RequestState;

  enum class Phase : uint8_t { awaiting_startup, awaiting_credentials, ready };
  struct PendingLogin {
    int16_t stream = 0;
    protocol::Credentials credentials;
  };

  Task<> read_frames();
  void record_input(bool has_waited);
  // Consumes the next frame, which is complete, if the core is overloaded and it is a request.
  bool try_shed_request(const protocol::FrameHeader& header, MonotonicTime arrival_time);
  // Returns the response if the next frame is a request for a partition that is being shed.
  Bytes find_hot_key_rejection(const protocol::FrameHeader& header);
  size_t get_max_body_size() const;
  // Errors: protocol_error: the frame boundaries are unknown from here on.
  Result<> check_header(const protocol::FrameHeader& header) const;
  // The share of the server's request memory that a request with `body_size` bytes takes.
  size_t get_request_cost(size_t body_size) const;
  // Each of these either produces a response, now or later, or returns the error to respond with.
  Result<> dispatch_frame(const protocol::FrameHeader& header, Bytes body,
                          std::unique_ptr<RequestState> state);
  Result<> handle_handshake(const protocol::FrameHeader& header, Bytes message);
  Result<> handle_register(int16_t stream, Bytes message);
  // Responds to `pending_login_`, and returns whether it succeeded.
  Task<bool> complete_login();

  template <typename Request>
  DetachedTask serve_request(Bytes message, std::unique_ptr<RequestState> state);
  // Executes a request again that was refused with stale_metadata, and so has no visible effect.
  template <typename Request>
  Task<Result<>> replan_request(const Request& request, uint64_t refused_epoch,
                                cql::Response& response);
  void send_result(int16_t stream, const cql::Response& response);
  void send_error(int16_t stream, const Error& error, const protocol::ErrorContext& context = {});
  // Schedules the send of a read's response, which may wait for the other reads of its batch.
  void expedite_read_response(const RequestState& state);
  void record_latency(const RequestState& state, const Result<>& result);

  CqlServer& server_;
  Socket socket_;
  ArrivalLog arrivals_;
  cql::Session session_;
  Phase phase_ = Phase::awaiting_startup;
  // Verified after its frame has released its request memory, so that logins cannot starve
  // requests.
  std::optional<PendingLogin> pending_login_;
  protocol::StartupOptions startup_options_;
  protocol::EventSubscriptions subscriptions_;
  WaitGroup requests_in_flight_;
  size_t unfinished_read_count_ = 0;  // Of prepared statements.
  size_t average_response_size_ = 0;
};

}  // namespace widecore::server
