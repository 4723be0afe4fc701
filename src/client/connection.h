#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/core_score.h"
#include "client/datagram_channel.h"
#include "client/server_clock.h"
#include "protocol/event.h"
#include "protocol/frame.h"
#include "protocol/handshake.h"
#include "runtime/socket.h"

namespace widecore::client {

struct Response {
  protocol::Opcode opcode = protocol::Opcode::error;
  ByteBuffer message;
  bool is_partition_hot = false;
  std::vector<std::string> warnings{};
};

class Connection;

// One request on one connection. Destroying it abandons the request.
class PendingRequest {
 public:
  // `completion` is set when the request ends. Several requests may share it. A request with a
  // `limit_key` counts against the limits of its core, also after it is abandoned.
  explicit PendingRequest(Event& completion, std::optional<LimitKey> limit_key = std::nullopt)
      : completion_(completion), limit_key_(limit_key) {}
  PendingRequest(const PendingRequest&) = delete;
  ~PendingRequest();

  bool has_outcome() const { return outcome_.has_value(); }
  bool is_in_flight() const { return connection_ != nullptr; }
  // Returns the outcome once, after the request has ended. An ERROR message becomes an Error.
  std::optional<Result<Response>> take_outcome() { return std::exchange(outcome_, std::nullopt); }

 private:
  friend class Connection;
  void complete(Result<Response> outcome);

  Event& completion_;
  const std::optional<LimitKey> limit_key_;
  Connection* connection_ = nullptr;
  int16_t stream_ = 0;
  std::optional<Result<Response>> outcome_;
};

// A pipelined CQL connection. Ownership: the core that opened it.
class Connection final : private DatagramChannel::Owner {
 public:
  using EventHandler = std::function<void(const protocol::ServerEvent&)>;

  // Completes the handshake. The connection lives until it fails or is closed.
  static Task<Result<std::shared_ptr<Connection>>> open(Socket socket,
                                                        protocol::Credentials credentials,
                                                        MonotonicTime deadline);
  explicit Connection(Socket socket);

  // Lets partition reads travel as datagrams, if the server supports that. Call at most once.
  void enable_datagrams(std::shared_ptr<DatagramSocketPool> sockets, bool is_encrypted);

  bool is_open() const { return socket_.is_open(); }
  bool accepts_requests() const { return is_open() && !is_draining_; }
  std::optional<uint64_t> get_cluster_id() const { return cluster_id_; }
  const SocketAddress& get_address() const { return address_; }
  const protocol::ShardingInfo& get_sharding() const { return sharding_; }
  CoreScore& get_score() const { return *score_; }
  // Call at most once, on an open connection that has no request with a class in flight.
  void share_score(std::shared_ptr<CoreScore> score) {
    score_ = std::move(score);
    score_->record_connection(get_cached_time());
    score_->get_throttle().record_round_trip(handshake_latency_);
  }
  // Call at most once. All connections of a session share `count`, so a change costs one refusal.
  void share_schema_change_count(std::shared_ptr<uint64_t> count) {
    if (schema_change_count_ == nullptr) return;
    *count = *schema_change_count_;
    schema_change_count_ = std::move(count);
  }
  // How long requests have been outstanding without any response arriving.
  Duration get_silence_duration(MonotonicTime now) const {
    return in_flight_count_ == 0 ? Duration() : now - last_progress_time_;
  }

  // Sends a whole frame under a stream id of this connection.
  // Errors, through `request`: connection_failed; overloaded: all stream ids are in use;
  // not_ready: the connection is draining, and nothing was sent.
  // The score includes the request's latency if it has a class, also if it is abandoned.
  void send_request(Bytes frame, PendingRequest& request,
                    std::optional<RequestClass> request_class = std::nullopt);
  // The same for a write. The TTL of a retry or hedge counts from `first_attempt_time`.
  // Errors also include stale_metadata, if `is_idempotent`: a table has changed that this
  // connection did not know of. It does now, so send the write again if it is still awaited.
  void send_write(Bytes frame, bool is_idempotent, std::optional<MonotonicTime> first_attempt_time,
                  PendingRequest& request);
  // Reads the server's clock again in the background, if the last reading is old.
  static void refresh_server_clock(const std::shared_ptr<Connection>& connection);
  // Reads the server's schema change count again in the background.
  static void refresh_schema_change_count(const std::shared_ptr<Connection>& connection);
  // Like send_request(), awaiting the outcome. Errors also include timeout.
  Task<Result<Response>> call(Bytes frame, MonotonicTime deadline);
  void set_event_handler(EventHandler handler) { event_handler_ = std::move(handler); }
  // Pending requests fail with connection_failed.
  void close() { socket_.close(); }
  // Refuses further requests, and closes the connection when no request awaits a response.
  void start_draining();

 private:
  friend class PendingRequest;
  struct Stream {
    bool is_in_use = false;
    PendingRequest* request = nullptr;  // Null if abandoned.
    LatencyTracker* latency = nullptr;
    MonotonicTime send_time;
    std::optional<LimitKey> limit_key{};
  };

  static Task<> receive_responses(std::shared_ptr<Connection> connection);
  Task<Result<>> perform_handshake(const protocol::Credentials& credentials,
                                   MonotonicTime deadline);
  // Also reads the server's clock.
  Task<Result<protocol::SupportedOptions>> fetch_options(MonotonicTime deadline);
  // Gives `request` a stream id, or completes it with an error and returns false.
  bool start_request(PendingRequest& request, std::optional<RequestClass> request_class);
  // `error` is null for a result.
  void record_outcome(const Stream& stream, const Error* error);
  Result<> dispatch_frame(const protocol::FrameHeader& header, Bytes body);
  void close_if_drained();
  void record_pacing_hint(Bytes custom_payload);
  Duration get_pacing_interval() const {
    return get_cached_time() < pacing_end_time_ ? pacing_interval_ : Duration::zero();
  }
  // Requires a free stream id.
  int16_t allocate_stream(const Stream& stream);
  void request_grant() override;
  void resend_frame(Bytes frame) override { socket_.get_output().append(frame); }
  void handle_datagram_response(const protocol::FrameHeader& header, Bytes body) override;

  Socket socket_;
  const SocketAddress address_;
  protocol::ShardingInfo sharding_;
  std::optional<uint64_t> cluster_id_;
  Duration handshake_latency_ = Duration::max();  // Of one request, which bypasses admission.
  std::optional<ServerClock> server_clock_;
  // The last one that a server has reported. Null if this connection's server reports none.
  std::shared_ptr<uint64_t> schema_change_count_;
  MonotonicTime next_clock_refresh_time_ = kNoDeadline;
  std::vector<Stream> streams_;
  std::vector<int16_t> free_streams_;
  size_t in_flight_count_ = 0;
  size_t awaited_count_ = 0;  // The requests in flight that are not abandoned.
  bool is_draining_ = false;
  MonotonicTime last_progress_time_;
  Duration pacing_interval_{};  // See kPacingPayloadKey.
  MonotonicTime pacing_end_time_;
  std::shared_ptr<CoreScore> score_ = std::make_shared<CoreScore>();
  EventHandler event_handler_;
  bool has_server_datagrams_ = false;
  std::optional<int16_t> grant_stream_;  // Of the channel's request in flight.
  std::unique_ptr<DatagramChannel> channel_;
};

}  // namespace widecore::client
