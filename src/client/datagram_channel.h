#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "protocol/datagram.h"
#include "runtime/scheduling/latency_tracker.h"

// The client's side of the datagram extension. See docs/internals/datagrams.md.
namespace widecore::client {

class DatagramChannel;

// The UDP sockets of one session, one for each local address of its connections.
// Ownership: one core. Its channels and receiving tasks share it.
class DatagramSocketPool {
 private:
  friend class DatagramChannel;

  // It is closed with its last channel.
  struct SharedSocket {
    std::unique_ptr<DatagramSocket> socket;
    size_t channel_count = 0;
    size_t buffered_response_count = 0;  // What the kernel can buffer.
    size_t pending_request_count = 0;
    absl::flat_hash_map<uint64_t, DatagramChannel*> channels_by_token;
    LatencyTracker latency;  // One channel alone may have too few responses to estimate it.
    ByteBuffer request_buffer;
    ByteBuffer response_buffer;
  };

  // Returns null if no socket can be opened.
  std::shared_ptr<SharedSocket> find_or_open_socket(const IpAddress& address);
  static Task<> receive_datagrams(std::shared_ptr<SharedSocket> shared);

  std::map<IpAddress, std::weak_ptr<SharedSocket>> sockets_;
};

// Sends the lookups of one connection as datagrams while that is possible and cheaper, and repeats
// them on the connection if they are lost. Each request gets exactly one response.
// Ownership: the core of the connection.
class DatagramChannel {
 public:
  // The connection. No function may destroy the channel.
  class Owner {
   public:
    // Sends a request with kOpenChannelOpcode, whose outcome goes to handle_grant().
    virtual void request_grant() = 0;
    // Sends `frame` on the connection, under the stream id that it already has.
    virtual void resend_frame(Bytes frame) = 0;
    virtual void handle_datagram_response(const protocol::FrameHeader& header, Bytes body) = 0;

   protected:
    ~Owner() = default;
  };

  DatagramChannel(Owner& owner, std::shared_ptr<DatagramSocketPool> pool,
                  const IpAddress& local_address, const IpAddress& server_address,
                  bool is_encrypted);
  DatagramChannel(const DatagramChannel&) = delete;
  DatagramChannel& operator=(const DatagramChannel&) = delete;
  ~DatagramChannel();

  // Call for every request of the connection.
  void record_request(MonotonicTime now);
  // Returns false if the caller must send the lookup on the connection.
  bool try_send_lookup(Bytes frame, int16_t stream, MonotonicTime now);
  // Call for every response that arrives on the connection.
  void forget_request(int16_t stream);
  // Errors: protocol_error: the connection must be closed.
  Result<> handle_grant(Bytes body);
  Duration get_mean_request_gap() const { return mean_request_gap_; }
  Duration get_response_timeout(MonotonicTime now) const;
  size_t get_pending_count() const { return pending_requests_.size(); }

 private:
  friend class DatagramSocketPool;

  enum class State : uint8_t {
    closed,     // A lookup asks for a grant, from `next_attempt_time_` on.
    opening,    // The grant is awaited. Responses of the previous channel are still accepted.
    reopening,  // The same, after a timeout of a channel that was ready.
    probing,    // A lookup is accompanied by a probe, from `next_attempt_time_` on.
    ready,
  };

  struct PendingRequest {
    uint32_t sequence = 0;
    int16_t stream = 0;
    MonotonicTime send_time;
    ByteBuffer frame;
    protocol::FragmentAssembler response;
  };

  void continue_setup(MonotonicTime now);
  void request_grant();
  void back_off(MonotonicTime now);
  // Returns the sequence number.
  uint32_t send_message(Bytes message);
  void handle_fragment(const protocol::Fragment& fragment);
  void record_latency(const PendingRequest& request);
  void check_timeout();
  void remove_request(std::vector<PendingRequest>::iterator request);
  void discard_token();

  Owner& owner_;
  const std::shared_ptr<DatagramSocketPool> pool_;
  const IpAddress local_address_;
  SocketAddress server_address_;
  const bool is_encrypted_;
  State state_ = State::closed;
  std::shared_ptr<DatagramSocketPool::SharedSocket>
      shared_;  // Null before the first grant request.
  std::optional<protocol::ChannelCodec> codec_;
  uint32_t next_sequence_ = 0;
  std::optional<uint32_t> probe_sequence_;
  std::vector<PendingRequest> pending_requests_;  // Oldest first.
  Timer timeout_timer_{[this] { check_timeout(); }};
  MonotonicTime next_attempt_time_;
  Duration backoff_delay_;
  Duration peak_latency_{};  // It decays. This core may be much slower than the session's others.
  MonotonicTime last_request_time_;
  Duration mean_request_gap_;
};

}  // namespace widecore::client
