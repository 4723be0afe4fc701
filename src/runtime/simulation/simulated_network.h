#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "runtime/core/backend.h"
#include "runtime/simulation.h"
#include "runtime/simulation/event_queue.h"

namespace widecore {

struct SimulatedHost;
class SimulatedNetwork;

// One end of a simulated TCP connection, as the kernel holds it.
struct SimulatedEndpoint {
  enum class SegmentType : uint8_t { connect, accept, data, end_of_stream, reset };
  struct Segment {
    SegmentType type;
    std::string bytes;
    MonotonicTime arrival_time;
  };

  SimulatedNetwork* network = nullptr;
  SimulatedHost* host = nullptr;
  SocketAddress address;
  SimulatedEndpoint* peer = nullptr;
  std::weak_ptr<void> connection;  // Owns both endpoints.

  std::deque<Segment> segments_in_flight;  // Towards this endpoint.
  bool is_delivery_scheduled = false;
  size_t unread_bytes = 0;  // In flight or in `input`; bounded by the window.
  std::string input;
  MonotonicTime last_input_time;

  bool is_established = false;
  bool has_input_ended = false;
  bool is_closed = false;
  int error_number = 0;
  // Called after any of the above changed, or the peer's window opened.
  std::function<void()> notify_owner;
};
using EndpointPointer = std::shared_ptr<SimulatedEndpoint>;

// The connections that a listening port has accepted and the process has not taken yet.
struct SimulatedPort {
  std::deque<EndpointPointer> backlog;
  ConditionVariable has_changed;
  bool is_closed = false;
};

struct SimulatedDatagramPort {
  DatagramSocket* receiver = nullptr;  // Null once the port is closed.
};

struct SimulatedHost {
  struct Link {
    bool is_blocked = false;
    Duration delay{};
    Duration queue_delay{};
  };

  struct SendQueue {
    // Returns the time from `now` until the packet has left.
    Duration enqueue_packet(size_t payload_bytes, MonotonicTime now);

    double bytes_per_second = 0;    // 0: unlimited.
    double packets_per_second = 0;  // 0: unlimited.
    uint64_t packet_count = 0;
    MonotonicTime drain_time;
  };

  std::string name;
  IpAddress address;
  bool is_powered = true;
  uint16_t next_ephemeral_port = 32768;
  std::map<uint16_t, std::shared_ptr<SimulatedPort>> listening_ports;
  std::map<uint16_t, std::shared_ptr<SimulatedDatagramPort>> datagram_ports;
  std::vector<std::weak_ptr<SimulatedEndpoint>> endpoints;
  std::map<IpAddress, Link> incoming_links;        // By source; absent if healthy.
  std::vector<EndpointPointer> blocked_endpoints;  // Their next segment cannot be delivered.
  SendQueue send_queue;
};

// Ordered, reliable byte streams and unreliable datagrams between hosts, with latency, flow control
// and faults.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(EventQueue& events) : events_(events) {}

  NetworkOptions options;

  void add_host(const std::string& name, const IpAddress& address);
  void swap_addresses(const IpAddress& first, const IpAddress& second);
  SimulatedHost& get_host(const IpAddress& address) { return hosts_.at(address); }
  std::optional<IpAddress> find_host_address(std::string_view name) const;

  // Closes the host's ports and endpoints. Peers are told only if the host is powered.
  void close_host_sockets(SimulatedHost& host);
  void reset_connections(SimulatedHost& first, const SimulatedHost& second);
  // Retries the deliveries to `host` after a link or its power was restored.
  void resume_deliveries(SimulatedHost& host);
  void heal_links();

  // Starts the handshake and returns the local endpoint.
  SystemResult<EndpointPointer> open_connection(SimulatedHost& host, SocketAddress source,
                                                const SocketAddress& destination);
  // Returns the number of bytes that fit the peer's window.
  size_t send_bytes(SimulatedEndpoint& endpoint, Bytes bytes);
  // Removes `size` bytes from `endpoint.input` and opens the window.
  void consume_input(SimulatedEndpoint& endpoint, size_t size);
  Duration get_input_age(const SimulatedEndpoint& endpoint) const {
    return events_.get_time() - endpoint.last_input_time;
  }
  // A byte counts as acknowledged when it arrives.
  OutputDelivery get_output_delivery(const SimulatedEndpoint& endpoint, uint64_t sent_offset) const;
  void close_endpoint(SimulatedEndpoint& endpoint);
  // Sends a reset to both ends.
  void abort_connection(SimulatedEndpoint& endpoint);
  void close_port(SimulatedHost& host, uint16_t port_number);
  uint16_t allocate_port(SimulatedHost& host);

  // A latency spike of a stream stands for a retransmission. So a datagram is lost, and duplicated,
  // with NetworkOptions::spike_probability.
  void send_datagram(SimulatedHost& host, const Datagram& datagram,
                     const SocketAddress& destination);
  uint64_t draw_token() { return events_.get_random()(); }

 private:
  using SegmentType = SimulatedEndpoint::SegmentType;

  Duration draw_latency(const SimulatedHost& source, const SimulatedHost& destination);
  void send_segment(SimulatedEndpoint& source, SegmentType type, Bytes bytes = {});
  void schedule_delivery(SimulatedEndpoint& endpoint);
  void deliver_segments(const EndpointPointer& endpoint);
  void receive_segment(const EndpointPointer& endpoint, SimulatedEndpoint::Segment segment);

  EventQueue& events_;
  std::map<IpAddress, SimulatedHost> hosts_;
};

}  // namespace widecore
