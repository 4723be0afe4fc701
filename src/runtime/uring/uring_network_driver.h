#pragma once

#include "runtime/core/backend.h"
#include "runtime/uring/io_ring.h"
#include "runtime/uring/worker_thread.h"

namespace widecore {

// Sockets on the core's io_uring: one multishot receive and at most one send per connection.
class UringNetworkDriver final : public NetworkDriver {
 public:
  struct Statistics {
    uint64_t send_count = 0;
    uint64_t sent_bytes = 0;
    uint64_t receive_count = 0;
    uint64_t received_bytes = 0;
  };

  UringNetworkDriver(IoRing& ring, WorkerClient& resolver) : ring_(ring), resolver_(resolver) {}

  SystemResult<std::unique_ptr<ListenerHandle>> listen_on(const SocketAddress& address) override;
  Task<SystemResult<std::unique_ptr<UnattachedSocket>>> connect_to(SocketAddress destination,
                                                                   ConnectOptions options) override;
  Task<std::optional<IpAddress>> resolve_name(std::string host) override;
  SystemResult<std::unique_ptr<DatagramTransport>> open_datagram_transport(
      const SocketAddress& address, DatagramSocket& receiver) override;
  uint64_t generate_secret_token() override;

  IoRing& get_ring() { return ring_; }
  Statistics& get_statistics() { return statistics_; }

 private:
  IoRing& ring_;
  WorkerClient& resolver_;
  Statistics statistics_;
};

}  // namespace widecore
