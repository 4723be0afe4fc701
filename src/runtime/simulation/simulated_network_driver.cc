#include "runtime/simulation/simulated_network_driver.h"

#include <cerrno>

#include "runtime/core/socket_stream.h"

namespace widecore {
namespace {

// An endpoint of an ended process is already closed, and its network may no longer exist.
void close_if_open(SimulatedEndpoint& endpoint) {
  if (!endpoint.is_closed) endpoint.network->close_endpoint(endpoint);
}

class SimulatedStream final : public SocketStream {
 public:
  explicit SimulatedStream(EndpointPointer endpoint)
      : SocketStream(endpoint->address, endpoint->peer->address), endpoint_(std::move(endpoint)) {
    endpoint_->notify_owner = [this] {
      resume_receiving();
      continue_send();
    };
    resume_receiving();
  }

 private:
  void start_send(Bytes bytes) override {
    unsent_bytes_ = bytes;
    continue_send();
  }

  void continue_send() {
    if (unsent_bytes_.empty() || endpoint_->error_number != 0 || endpoint_->is_closed) return;
    const size_t sent_bytes = endpoint_->network->send_bytes(*endpoint_, unsent_bytes_);
    if (sent_bytes == 0) return;
    unsent_bytes_ = {};
    complete_send(sent_bytes);
  }

  void resume_receiving() override {
    if (!endpoint_->input.empty() && !is_input_full()) {
      const Bytes bytes = Bytes(endpoint_->input).substr(0, prepare_receive());
      deliver_input(bytes);
      endpoint_->network->consume_input(*endpoint_, bytes.size());
    }
    if (endpoint_->error_number != 0) return handle_failure(endpoint_->error_number);
    if (endpoint_->has_input_ended && endpoint_->input.empty()) handle_end_of_input();
  }

  ArrivedInput get_arrived_input() const override {
    return {get_delivered_offset() + endpoint_->input.size(),
            endpoint_->network->get_input_age(*endpoint_),
            endpoint_->has_input_ended || endpoint_->error_number != 0};
  }

  OutputDelivery get_output_delivery() const override {
    return endpoint_->network->get_output_delivery(*endpoint_, get_sent_offset());
  }

  void close_transport() override { close_if_open(*endpoint_); }
  void release_stream() override { delete this; }

  const EndpointPointer endpoint_;
  Bytes unsent_bytes_;
};

class SimulatedSocket final : public UnattachedSocket {
 public:
  explicit SimulatedSocket(EndpointPointer endpoint) : endpoint_(std::move(endpoint)) {
    local_address = endpoint_->address;
    remote_address = endpoint_->peer->address;
    endpoint_->notify_owner = [this] { has_changed_.notify_all(); };
  }
  ~SimulatedSocket() override {
    if (endpoint_) close_if_open(*endpoint_);
  }

  Task<SystemResult<>> wait_until(std::function<bool()> is_satisfied, MonotonicTime deadline) {
    while (!is_satisfied()) {
      if (endpoint_->error_number != 0) co_return std::unexpected(endpoint_->error_number);
      if (endpoint_->has_input_ended) co_return std::unexpected(ECONNRESET);
      if (!co_await has_changed_.wait_until(deadline)) co_return std::unexpected(ETIMEDOUT);
    }
    co_return {};
  }

  Task<SystemResult<>> read_exactly(std::span<char> destination, MonotonicTime deadline) override {
    CO_RETURN_IF_ERROR(co_await wait_until(
        [&] { return endpoint_->input.size() >= destination.size(); }, deadline));
    endpoint_->input.copy(destination.data(), destination.size());
    endpoint_->network->consume_input(*endpoint_, destination.size());
    co_return {};
  }

  SocketStream* attach_to_core() override { return new SimulatedStream(std::move(endpoint_)); }

  std::function<void()> make_abort_function() const override {
    return [endpoint = endpoint_] {
      if (!endpoint->is_closed) endpoint->network->abort_connection(*endpoint);
    };
  }

 private:
  EndpointPointer endpoint_;
  ConditionVariable has_changed_;
};

class SimulatedListener final : public ListenerHandle {
 public:
  SimulatedListener(SimulatedNetwork& network, SimulatedHost& host, const SocketAddress& bound)
      : network_(network), host_(host) {
    address = bound;
    host_.listening_ports[address.port] = port_;
  }
  ~SimulatedListener() override { close(); }

  Task<std::unique_ptr<UnattachedSocket>> accept_connection() override {
    while (port_->backlog.empty()) {
      if (port_->is_closed) co_return nullptr;
      co_await port_->has_changed.wait();
    }
    auto socket = std::make_unique<SimulatedSocket>(std::move(port_->backlog.front()));
    port_->backlog.pop_front();
    co_return socket;
  }

  void close() override {
    if (!port_->is_closed) network_.close_port(host_, address.port);
  }

 private:
  SimulatedNetwork& network_;
  SimulatedHost& host_;
  const std::shared_ptr<SimulatedPort> port_ = std::make_shared<SimulatedPort>();
};

class SimulatedDatagramTransport final : public DatagramTransport {
 public:
  SimulatedDatagramTransport(SimulatedNetwork& network, SimulatedHost& host,
                             const SocketAddress& bound, DatagramSocket& receiver)
      : network_(network), host_(host), port_(std::make_shared<SimulatedDatagramPort>(&receiver)) {
    address = bound;
    receive_buffer_bytes = 416_KiB;  // What Linux allows by default.
    host_.datagram_ports[address.port] = port_;
  }
  ~SimulatedDatagramTransport() override {
    if (port_->receiver != nullptr) host_.datagram_ports.erase(address.port);
  }

  void send_datagrams(std::span<const DatagramRun> runs, Bytes bytes) override {
    if (port_->receiver == nullptr) return;
    const SocketAddress source{address.ip.is_wildcard() ? host_.address : address.ip, address.port};
    for (const DatagramRun& run : runs) {
      for (size_t offset = 0; offset < run.size; offset += kMaxDatagramSize) {
        const Bytes payload = bytes.substr(offset, std::min(kMaxDatagramSize, run.size - offset));
        network_.send_datagram(host_, {source, payload}, run.destination);
      }
      bytes.remove_prefix(run.size);
    }
  }

 private:
  SimulatedNetwork& network_;
  SimulatedHost& host_;
  const std::shared_ptr<SimulatedDatagramPort> port_;
};

}  // namespace

SystemResult<std::unique_ptr<DatagramTransport>> SimulatedNetworkDriver::open_datagram_transport(
    const SocketAddress& address, DatagramSocket& receiver) {
  const uint16_t port = address.port != 0 ? address.port : network_.allocate_port(host_);
  if (host_.datagram_ports.contains(port)) return std::unexpected(EADDRINUSE);
  return std::make_unique<SimulatedDatagramTransport>(network_, host_,
                                                      SocketAddress{address.ip, port}, receiver);
}

uint64_t SimulatedNetworkDriver::generate_secret_token() { return network_.draw_token(); }

SystemResult<std::unique_ptr<ListenerHandle>> SimulatedNetworkDriver::listen_on(
    const SocketAddress& address) {
  const uint16_t port = address.port != 0 ? address.port : network_.allocate_port(host_);
  if (host_.listening_ports.contains(port)) return std::unexpected(EADDRINUSE);
  return std::make_unique<SimulatedListener>(network_, host_, SocketAddress{address.ip, port});
}

Task<SystemResult<std::unique_ptr<UnattachedSocket>>> SimulatedNetworkDriver::connect_to(
    SocketAddress destination, ConnectOptions options) {
  const SystemResult<EndpointPointer> endpoint =
      network_.open_connection(host_, options.source.value_or(SocketAddress()), destination);
  if (!endpoint) {
    co_await sleep_for(network_.options.min_latency);
    co_return std::unexpected(endpoint.error());
  }
  auto socket = std::make_unique<SimulatedSocket>(*endpoint);
  CO_RETURN_IF_ERROR(co_await socket->wait_until([&] { return (*endpoint)->is_established; },
                                                 get_monotonic_time() + options.timeout));
  co_return socket;
}

Task<std::optional<IpAddress>> SimulatedNetworkDriver::resolve_name(std::string host) {
  co_await sleep_for(network_.options.name_resolution_latency);
  co_return host == "localhost" ? host_.address : network_.find_host_address(host);
}

}  // namespace widecore
