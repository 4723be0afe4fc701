#pragma once

#include "runtime/core/backend.h"
#include "runtime/simulation/simulated_network.h"

namespace widecore {

// The sockets of one process on a SimulatedHost.
class SimulatedNetworkDriver final : public NetworkDriver {
 public:
  SimulatedNetworkDriver(SimulatedNetwork& network, SimulatedHost& host)
      : network_(network), host_(host) {}

  SystemResult<std::unique_ptr<ListenerHandle>> listen_on(const SocketAddress& address) override;
  Task<SystemResult<std::unique_ptr<UnattachedSocket>>> connect_to(SocketAddress destination,
                                                                   ConnectOptions options) override;
  Task<std::optional<IpAddress>> resolve_name(std::string host) override;
  SystemResult<std::unique_ptr<DatagramTransport>> open_datagram_transport(
      const SocketAddress& address, DatagramSocket& receiver) override;
  uint64_t generate_secret_token() override;

 private:
  SimulatedNetwork& network_;
  SimulatedHost& host_;
};

}  // namespace widecore
