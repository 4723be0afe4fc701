#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "protocol/datagram.h"
#include "runtime/metrics.h"

// The server's side of the datagram extension. See docs/internals/datagrams.md.
namespace widecore::server {

class DatagramChannel;

// The UDP sockets of one core. It passes each datagram to the channel with its token.
// Ownership: the constructing core, until the process ends.
class DatagramServer {
 public:
  // `port` 0 disables datagrams.
  DatagramServer(uint16_t port, bool is_encrypted) : port_(port), is_encrypted_(is_encrypted) {}

  bool is_enabled() const { return port_ != 0; }

 private:
  friend class DatagramChannel;

  // Binds `address` when a client first needs it. Returns null if that fails.
  DatagramSocket* find_or_open_socket(const IpAddress& address);
  Task<> receive_datagrams(DatagramSocket& socket);
  bool dispatch_datagram(const Datagram& datagram);

  const uint16_t port_;
  const bool is_encrypted_;
  bool has_logged_bind_failure_ = false;
  std::map<IpAddress, std::unique_ptr<DatagramSocket>> sockets_;
  absl::flat_hash_map<uint64_t, DatagramChannel*> channels_by_token_;
  ByteBuffer request_buffer_;
  ByteBuffer response_buffer_;
  Counter& accepted_requests_ = register_counter("widecore_cql_datagram_requests_total",
                                                 "CQL requests that arrived in a datagram.");
  Counter& dropped_datagrams_ =
      register_counter("widecore_cql_dropped_datagrams_total",
                       "Datagrams that were invalid or repeated, or had an unknown token.");
  Counter& opened_channels_ =
      register_counter("widecore_cql_datagram_channels_total",
                       "Datagram channels opened. A client opens a new one after a timeout.");
};

// Receives the datagram requests of one connection, and sends their responses.
// Ownership: the core of its DatagramServer.
class DatagramChannel {
 public:
  class RequestHandler {
   public:
    // Returns false to make the client send the request on the connection. Otherwise
    // take_request() must follow, now or later.
    virtual bool handle_datagram_request(const protocol::FrameHeader& header, Bytes body) = 0;

   protected:
    ~RequestHandler() = default;
  };

  struct PendingRequest {
    uint32_t sequence = 0;
    uint16_t source_port = 0;
    int16_t stream = 0;
  };

  // The addresses are those of the connection. The channel is closed at first.
  DatagramChannel(DatagramServer& server, RequestHandler& handler, const IpAddress& local_address,
                  const IpAddress& client_address)
      : server_(server),
        handler_(handler),
        local_address_(local_address),
        client_address_(client_address) {}
  DatagramChannel(const DatagramChannel&) = delete;
  DatagramChannel& operator=(const DatagramChannel&) = delete;
  ~DatagramChannel() { close_channel(); }

  // Calls close_channel(), and then accepts datagrams with a new token.
  protocol::ChannelGrant reopen_channel();
  // Drops all further datagrams. The pending requests must be answered on the connection.
  void close_channel();

  // Call once for each response of the connection. Returns nothing unless `stream` awaits a
  // datagram. The response may be sent on the connection in any case.
  std::optional<PendingRequest> take_request(int16_t stream) {
    for (PendingRequest& request : pending_requests_) {
      if (request.stream != stream) continue;
      const PendingRequest taken = std::exchange(request, pending_requests_.back());
      pending_requests_.pop_back();
      return taken;
    }
    return std::nullopt;
  }
  // Returns an empty buffer for a frame of at most kMaxDatagramResponseSize bytes. Fill it and call
  // send_response() without a suspension after take_request().
  ByteBuffer& begin_response();
  void send_response(const PendingRequest& request);

 private:
  friend class DatagramServer;

  // Returns false if it drops the datagram.
  bool handle_fragment(const SocketAddress& source, const protocol::Fragment& fragment);
  bool start_request(PendingRequest request, Bytes message);

  DatagramServer& server_;
  RequestHandler& handler_;
  const IpAddress local_address_;
  const IpAddress client_address_;
  absl::InlinedVector<PendingRequest, protocol::kMaxPendingDatagramRequests> pending_requests_;
  // These three belong to the open channel.
  DatagramSocket* socket_ = nullptr;
  protocol::ReplayWindow replay_window_;
  std::optional<protocol::ChannelCodec> codec_;
};

}  // namespace widecore::server
