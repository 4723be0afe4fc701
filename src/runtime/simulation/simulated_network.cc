#include "runtime/simulation/simulated_network.h"

#include <algorithm>
#include <cerrno>

namespace widecore {
namespace {

constexpr size_t kWindowBytes = 256_KiB;
constexpr double kSplitProbability = 0.1;
constexpr size_t kPacketHeaderBytes = 66;  // Ethernet, IPv4 and TCP.
constexpr size_t kMaxSegmentBytes = 1448;

EndpointPointer share_endpoint(SimulatedEndpoint& endpoint) {
  return {endpoint.connection.lock(), &endpoint};
}

void notify_owner(const SimulatedEndpoint& endpoint) {
  if (endpoint.notify_owner) endpoint.notify_owner();
}

SimulatedHost::Link find_link(const SimulatedHost& source, const SimulatedHost& destination) {
  const auto link = destination.incoming_links.find(source.address);
  return link == destination.incoming_links.end() ? SimulatedHost::Link() : link->second;
}

std::vector<EndpointPointer> list_open_endpoints(SimulatedHost& host) {
  std::vector<EndpointPointer> endpoints;
  for (const auto& weak_endpoint : host.endpoints) {
    EndpointPointer endpoint = weak_endpoint.lock();
    if (endpoint && !endpoint->is_closed) endpoints.push_back(std::move(endpoint));
  }
  host.endpoints.assign(endpoints.begin(), endpoints.end());
  return endpoints;
}

// References to the values stay valid.
template <typename Value>
void swap_keys(std::map<IpAddress, Value>& map, const IpAddress& first, const IpAddress& second) {
  auto first_entry = map.extract(first);
  auto second_entry = map.extract(second);
  if (first_entry) first_entry.key() = second;
  if (second_entry) second_entry.key() = first;
  map.insert(std::move(first_entry));
  map.insert(std::move(second_entry));
}

bool is_loopback(const IpAddress& address) { return !address.is_ipv6 && address.bytes[0] == 127; }

}  // namespace

Duration SimulatedHost::SendQueue::enqueue_packet(size_t payload_bytes, MonotonicTime now) {
  const size_t segment_count =
      std::max<size_t>(1, (payload_bytes + kMaxSegmentBytes - 1) / kMaxSegmentBytes);
  packet_count += segment_count;
  if (bytes_per_second == 0 && packets_per_second == 0) return {};
  const std::chrono::duration<double> transmission_time(
      std::max(bytes_per_second == 0 ? 0 : (kPacketHeaderBytes + payload_bytes) / bytes_per_second,
               packets_per_second == 0 ? 0 : segment_count / packets_per_second));
  drain_time = std::max(drain_time, now) + std::chrono::duration_cast<Duration>(transmission_time);
  return drain_time - now;
}

void SimulatedNetwork::swap_addresses(const IpAddress& first, const IpAddress& second) {
  swap_keys(hosts_, first, second);
  for (auto& [address, host] : hosts_) {
    host.address = address;
    swap_keys(host.incoming_links, first, second);
  }
}

void SimulatedNetwork::add_host(const std::string& name, const IpAddress& address) {
  const bool is_new = hosts_.try_emplace(address, name, address).second;
  WIDECORE_ASSERT(is_new, "two machines have the address {}", format_ip_address(address));
}

std::optional<IpAddress> SimulatedNetwork::find_host_address(std::string_view name) const {
  for (const auto& [address, host] : hosts_) {
    if (host.name == name) return address;
  }
  return std::nullopt;
}

void SimulatedNetwork::close_host_sockets(SimulatedHost& host) {
  for (const auto& [number, port] : std::exchange(host.datagram_ports, {}))
    port->receiver = nullptr;
  while (!host.listening_ports.empty()) close_port(host, host.listening_ports.begin()->first);
  for (const EndpointPointer& endpoint : list_open_endpoints(host)) close_endpoint(*endpoint);
}

void SimulatedNetwork::reset_connections(SimulatedHost& first, const SimulatedHost& second) {
  for (const EndpointPointer& endpoint : list_open_endpoints(first)) {
    if (endpoint->peer->host != &second) continue;
    for (SimulatedEndpoint* side : {endpoint.get(), endpoint->peer}) {
      side->segments_in_flight.clear();
      side->error_number = ECONNRESET;
      events_.schedule_after({}, [shared = share_endpoint(*side)] { notify_owner(*shared); });
    }
  }
}

void SimulatedNetwork::resume_deliveries(SimulatedHost& host) {
  for (const EndpointPointer& endpoint : std::exchange(host.blocked_endpoints, {})) {
    // Stands for the retransmission timer.
    events_.schedule_after(events_.draw_duration(options.min_latency, 10 * options.max_latency),
                           [this, endpoint] { deliver_segments(endpoint); });
  }
}

void SimulatedNetwork::heal_links() {
  for (auto& [address, host] : hosts_) {
    host.incoming_links.clear();
    resume_deliveries(host);
  }
}

uint16_t SimulatedNetwork::allocate_port(SimulatedHost& host) {
  if (host.next_ephemeral_port == 49152) host.next_ephemeral_port = 32768;
  return host.next_ephemeral_port++;
}

SystemResult<EndpointPointer> SimulatedNetwork::open_connection(SimulatedHost& host,
                                                                SocketAddress source,
                                                                const SocketAddress& destination) {
  auto remote_host = hosts_.find(destination.ip);
  if (remote_host == hosts_.end() && is_loopback(destination.ip))
    remote_host = hosts_.find(host.address);
  if (remote_host == hosts_.end()) return std::unexpected(EHOSTUNREACH);
  if (source.ip.is_wildcard()) source.ip = host.address;
  for (const EndpointPointer& endpoint : list_open_endpoints(host)) {
    if (endpoint->address == source && endpoint->peer->address == destination) {
      return std::unexpected(EADDRINUSE);
    }
  }
  if (source.port == 0) source.port = allocate_port(host);

  const auto connection = std::make_shared<std::array<SimulatedEndpoint, 2>>();
  auto& [client, server] = *connection;
  client = {this, &host, source, &server, connection};
  server = {this, &remote_host->second, destination, &client, connection};
  host.endpoints.push_back(share_endpoint(client));
  send_segment(client, SegmentType::connect);
  return share_endpoint(client);
}

size_t SimulatedNetwork::send_bytes(SimulatedEndpoint& endpoint, Bytes bytes) {
  bytes = bytes.substr(0, kWindowBytes - endpoint.peer->unread_bytes);
  if (bytes.empty()) return 0;
  endpoint.peer->unread_bytes += bytes.size();
  events_.trace_bytes(bytes);
  Random& random = events_.get_random();
  const size_t split = random.draw_bool(kSplitProbability) ? random.draw_below(bytes.size()) : 0;
  if (split > 0) send_segment(endpoint, SegmentType::data, bytes.substr(0, split));
  send_segment(endpoint, SegmentType::data, bytes.substr(split));
  return bytes.size();
}

void SimulatedNetwork::consume_input(SimulatedEndpoint& endpoint, size_t size) {
  if (endpoint.unread_bytes == kWindowBytes) {
    events_.schedule_after(options.min_latency,
                           [peer = share_endpoint(*endpoint.peer)] { notify_owner(*peer); });
  }
  endpoint.input.erase(0, size);
  endpoint.unread_bytes -= size;
}

OutputDelivery SimulatedNetwork::get_output_delivery(const SimulatedEndpoint& endpoint,
                                                     uint64_t sent_offset) const {
  const SimulatedEndpoint& peer = *endpoint.peer;
  return {sent_offset - (peer.unread_bytes - peer.input.size()),
          2 * options.min_latency + find_link(*endpoint.host, *peer.host).delay +
              find_link(*peer.host, *endpoint.host).delay,
          peer.unread_bytes == kWindowBytes && !peer.input.empty()};
}

void SimulatedNetwork::close_endpoint(SimulatedEndpoint& endpoint) {
  endpoint.is_closed = true;
  endpoint.notify_owner = nullptr;
  if (endpoint.error_number != 0 || !endpoint.host->is_powered) return;
  send_segment(endpoint, endpoint.input.empty() ? SegmentType::end_of_stream : SegmentType::reset);
}

void SimulatedNetwork::abort_connection(SimulatedEndpoint& endpoint) {
  send_segment(endpoint, SegmentType::reset);
  send_segment(*endpoint.peer, SegmentType::reset);
}

void SimulatedNetwork::close_port(SimulatedHost& host, uint16_t port_number) {
  const std::shared_ptr<SimulatedPort> port = host.listening_ports.at(port_number);
  host.listening_ports.erase(port_number);
  port->is_closed = true;
  port->has_changed.notify_all();
  for (const EndpointPointer& endpoint : std::exchange(port->backlog, {}))
    close_endpoint(*endpoint);
}

Duration SimulatedNetwork::draw_latency(const SimulatedHost& source,
                                        const SimulatedHost& destination) {
  Duration latency = events_.draw_duration(options.min_latency, options.max_latency) +
                     find_link(source, destination).delay +
                     find_link(source, destination).queue_delay;
  if (options.spike_probability > 0 && events_.get_random().draw_bool(options.spike_probability)) {
    latency += events_.draw_duration({}, options.max_spike);
  }
  return latency;
}

void SimulatedNetwork::send_datagram(SimulatedHost& host, const Datagram& datagram,
                                     const SocketAddress& destination) {
  events_.trace_bytes(datagram.payload);
  const auto entry = hosts_.find(is_loopback(destination.ip) ? host.address : destination.ip);
  Random& random = events_.get_random();
  if (entry == hosts_.end() || random.draw_bool(options.spike_probability)) return;
  const SimulatedHost& target = entry->second;
  const auto deliver_datagram = [&host, &target, source = datagram.source,
                                 number = destination.port,
                                 payload = std::string(datagram.payload)] {
    const auto port = target.datagram_ports.find(number);
    if (target.is_powered && !find_link(host, target).is_blocked &&
        port != target.datagram_ports.end()) {
      port->second->receiver->deliver_datagram({source, payload});
    }
  };
  const Duration queue_delay =
      host.send_queue.enqueue_packet(datagram.payload.size(), events_.get_time());
  for (int copy_count = random.draw_bool(options.spike_probability) ? 2 : 1; copy_count > 0;
       --copy_count) {
    events_.schedule_after(queue_delay + draw_latency(host, target), deliver_datagram);
  }
}

void SimulatedNetwork::send_segment(SimulatedEndpoint& source, SegmentType type, Bytes bytes) {
  const MonotonicTime now = events_.get_time();
  const MonotonicTime send_time = now + source.host->send_queue.enqueue_packet(bytes.size(), now);
  source.peer->segments_in_flight.push_back(
      {type, std::string(bytes), send_time + draw_latency(*source.host, *source.peer->host)});
  if (!source.peer->is_delivery_scheduled) schedule_delivery(*source.peer);
}

void SimulatedNetwork::schedule_delivery(SimulatedEndpoint& endpoint) {
  endpoint.is_delivery_scheduled = !endpoint.segments_in_flight.empty();
  if (!endpoint.is_delivery_scheduled) return;
  events_.schedule_at(endpoint.segments_in_flight.front().arrival_time,
                      [this, shared = share_endpoint(endpoint)] { deliver_segments(shared); });
}

void SimulatedNetwork::deliver_segments(const EndpointPointer& endpoint) {
  SimulatedHost& host = *endpoint->host;
  if (!host.is_powered || find_link(*endpoint->peer->host, host).is_blocked) {
    host.blocked_endpoints.push_back(endpoint);
    return;
  }
  auto& segments = endpoint->segments_in_flight;
  while (!segments.empty() && segments.front().arrival_time <= events_.get_time()) {
    SimulatedEndpoint::Segment segment = std::move(segments.front());
    segments.pop_front();
    receive_segment(endpoint, std::move(segment));
  }
  schedule_delivery(*endpoint);
  notify_owner(*endpoint);
}

void SimulatedNetwork::receive_segment(const EndpointPointer& endpoint,
                                       SimulatedEndpoint::Segment segment) {
  if (endpoint->error_number != 0) return;
  const auto port = endpoint->host->listening_ports.find(endpoint->address.port);
  const bool has_host_moved =
      endpoint->address.ip != endpoint->host->address && !is_loopback(endpoint->address.ip);
  const bool is_refused =
      segment.type == SegmentType::connect && (port == endpoint->host->listening_ports.end() ||
                                               endpoint->peer->is_closed || has_host_moved);
  if (is_refused || (endpoint->is_closed && segment.type == SegmentType::data)) {
    endpoint->error_number = ECONNRESET;
    return send_segment(*endpoint, SegmentType::reset);
  }
  switch (segment.type) {
    case SegmentType::connect:
      endpoint->is_established = true;
      endpoint->host->endpoints.push_back(endpoint);
      port->second->backlog.push_back(endpoint);
      port->second->has_changed.notify_all();
      return send_segment(*endpoint, SegmentType::accept);
    case SegmentType::accept:
      endpoint->is_established = true;
      return;
    case SegmentType::data:
      endpoint->last_input_time = events_.get_time();
      endpoint->input += segment.bytes;
      return;
    case SegmentType::end_of_stream:
      endpoint->has_input_ended = true;
      return;
    case SegmentType::reset:
      endpoint->error_number = endpoint->is_established ? ECONNRESET : ECONNREFUSED;
      return;
  }
}

}  // namespace widecore
