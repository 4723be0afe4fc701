#pragma once

#include "protocol/frame.h"
#include "server/admission/arrival_tracker.h"
#include "server/cql_server.h"

namespace widecore::server {

// One client connection: framing, handshake, events and the dispatch of pipelined requests.
// Ownership: the core of its CqlServer.
class CqlConnection final : private AdmissionQueue::Client {
 public:
  CqlConnection(CqlServer& server, Socket socket);

  // Completes when the connection has ended and none of its requests is in flight.
  Task<> serve_frames();
  // Does nothing unless the client registered for the type of `event`.
  void send_event(const protocol::ServerEvent& event);
  // Closes the connection unless a request is unread, or a response is outstanding, unsent or more
  // recent than `min_idle_time`.
  void close_if_idle(Duration min_idle_time = {});
  // Whether the client's driver by default sends a request to another node after IsBootstrapping.
  bool retries_refused_requests() const { return retries_refused_requests_; }
  cql::ClientInfo describe_client() const;
  ArrivalTracker& get_arrival_tracker() { return arrivals_; }

  size_t index_in_server = 0;

 private:
  using QueuedRequest = AdmissionQueue::Request;
  using RequestState = CqlServer::RequestState;

  enum class Phase : uint8_t { awaiting_startup, awaiting_credentials, ready };
  struct PendingLogin {
    int16_t stream = 0;
    protocol::Credentials credentials;
  };

  void set_batching_factor(int factor);
  Task<> read_frames();
  // Errors: protocol_error: the frame boundaries are unknown from here on.
  Result<> check_header(const protocol::FrameHeader& header) const;
  Result<> decompress_request(QueuedRequest& request) const;
  // Each of these either produces a response, now or later, or returns the error to respond with.
  Result<> handle_frame(std::unique_ptr<QueuedRequest> request);
  Result<> start_request(std::unique_ptr<RequestState>& state);
  Result<> handle_control_message(const protocol::FrameHeader& header, Bytes message);
  Result<> handle_handshake(const protocol::FrameHeader& header, Bytes message);
  Result<> handle_register(int16_t stream, Bytes message);
  // Responds to `pending_login_`, and returns whether it succeeded.
  Task<bool> complete_login();

  const HeavyKey* find_heavy_key(const QueuedRequest& queued) override;
  size_t prepare_request(const QueuedRequest& request) override;
  void execute_request(std::unique_ptr<QueuedRequest> request,
                       AdmissionQueue::Permit permit) override;
  void reject_request(const QueuedRequest& request, const HeavyKey* heavy_key) override;
  void send_rejections();
  // Call after a response was appended.
  void account_unsent_output();
  // Accounts for the unsent output until the client has read most of it, or stalls. Both then end
  // the suspension of its requests.
  Task<> wait_for_output();
  Task<> wait_for_output_memory();
  void abandon();

  template <typename Request>
  DetachedTask serve_request(Bytes message, std::unique_ptr<RequestState> state);
  // Executes a request again that was refused with stale_metadata, and so has no visible effect.
  template <typename Request>
  Task<Result<>> replan_request(const Request& request, cql::ArrivalInterval arrival,
                                uint64_t refused_epoch, cql::Response& response);
  void send_result(int16_t stream, const cql::Response& response);
  void send_error(int16_t stream, const Error& error, const protocol::ErrorContext& context = {});
  // Schedules the send of a read's response, which may wait for the other reads of its batch.
  void expedite_read_response(const RequestState& state);
  void record_latency(const RequestState& state, const Result<>& result);

  CqlServer& server_;
  Socket socket_;
  ArrivalTracker arrivals_{socket_};
  Duration batching_interval_{};
  ByteBuffer rejections_;  // Their frames.
  Timer rejection_timer_;
  cql::Session session_;
  uint64_t request_count_ = 0;
  Phase phase_ = Phase::awaiting_startup;
  std::optional<PendingLogin> pending_login_;
  protocol::StartupOptions startup_options_;
  protocol::EventSubscriptions subscriptions_;
  WaitGroup requests_in_flight_;       // With the queued ones, and wait_for_output().
  size_t unfinished_read_count_ = 0;   // Of prepared statements.
  size_t accounted_unsent_bytes_ = 0;  // This connection's part of CqlServer::unsent_bytes_.
  MonotonicTime last_response_time_;
  bool is_inside_frame_ = false;
  bool is_waiting_for_output_ = false;
  bool is_abandoned_ = false;  // The client has stalled, and its queued requests are dropped.
  bool retries_refused_requests_ = true;
};

}  // namespace widecore::server
