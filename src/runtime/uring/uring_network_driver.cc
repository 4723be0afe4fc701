#include "runtime/uring/uring_network_driver.h"

#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "runtime/core/core.h"
#include "runtime/uring/native_socket.h"

namespace widecore {
namespace {

constexpr Duration kAcceptRetryDelay = 10ms;
// TCP measures the age of its input in scheduler ticks, which a virtual machine may deliver late.
constexpr Duration kMaxKernelTickError = 100ms;
// Less than any receive buffer whose window has closed.
constexpr size_t kMinResetInputBytes = 32_KiB;
// TCP_ESTABLISHED of <netinet/tcp.h>, which conflicts with <linux/tcp.h>.
constexpr uint8_t kTcpStateEstablished = 1;

// Accepted sockets inherit the options of their listener.
SystemResult<FileDescriptor> create_socket(const IpAddress& address) {
  FileDescriptor descriptor(
      socket(address.is_ipv6 ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) return std::unexpected(errno);
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE);
  set_option(descriptor, SOL_SOCKET, SO_REUSEADDR);
  return descriptor;
}

UringNetworkDriver& get_current_driver() {
  return static_cast<UringNetworkDriver&>(get_current_core().get_backend().get_network_driver());
}

class UringStream final : public SocketStream {
 public:
  UringStream(std::shared_ptr<FileDescriptor> socket, const SocketAddress& local,
              const SocketAddress& remote)
      : SocketStream(local, remote), socket_(std::move(socket)) {
    resume_receiving();
  }

 private:
  template <void (UringStream::*Handler)(int, uint32_t)>
  struct Request final : CompletionHandler {
    explicit Request(UringStream& owner) : stream(owner) {}
    void handle_completion(int result, uint32_t flags) override {
      is_pending = (flags & IORING_CQE_F_MORE) != 0;
      (stream.*Handler)(result, flags);
      stream.release_if_unused();
    }

    UringStream& stream;
    bool is_pending = false;
  };

  void start_send(Bytes bytes) override {
    send_.is_pending = true;
    ++driver_.get_statistics().send_count;
    driver_.get_ring().queue_request(&send_, [&](io_uring_sqe* entry) {
      io_uring_prep_send(entry, socket_->get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    });
  }

  void handle_send(int result, uint32_t /*flags*/) {
    if (result < 0 && result != -EINTR) return handle_failure(-result);
    driver_.get_statistics().sent_bytes += std::max(result, 0);
    complete_send(std::max(result, 0));
  }

  void resume_receiving() override {
    if (receive_.is_pending || !can_receive() || is_input_full() || is_receiving_deferred()) return;
    receive_.is_pending = true;
    is_receive_cancelled_ = false;
    max_receive_bytes_ = std::min(prepare_receive(), IoRing::kReceiveBufferBytes);
    driver_.get_ring().queue_request(&receive_, [&](io_uring_sqe* entry) {
      // The first receive starts before the owner can enable batching.
      const bool is_multishot = has_received_ && !batches_receives() && !is_read_ahead_disabled();
      io_uring_prep_recv(entry, socket_->get(), nullptr, is_multishot ? 0 : max_receive_bytes_, 0);
      if (is_multishot) entry->ioprio |= IORING_RECV_MULTISHOT;
      entry->flags |= IOSQE_BUFFER_SELECT;
      entry->buf_group = IoRing::kReceiveBufferGroup;
    });
  }

  void handle_receive(int result, uint32_t flags) {
    if ((flags & IORING_CQE_F_BUFFER) != 0) {
      const Bytes bytes = driver_.get_ring().take_receive_buffer(flags, std::max(result, 0));
      ++driver_.get_statistics().receive_count;
      driver_.get_statistics().received_bytes += bytes.size();
      if (is_shut_down_) discarded_bytes_ += bytes.size();
      deliver_input(bytes);
      has_received_ = true;
      if (batches_receives() && !receive_.is_pending && bytes.size() < max_receive_bytes_) {
        defer_receiving();
      }
    }
    if (result == 0) return handle_end_of_input();
    if (result < 0 && result != -ENOBUFS && result != -ECANCELED && result != -EINTR) {
      return handle_failure(-result);
    }
    if (!receive_.is_pending) return resume_receiving();
    if (is_input_full() || batches_receives()) cancel_receive();
  }

  void cancel_receive() override {
    if (receive_.is_pending && !std::exchange(is_receive_cancelled_, true)) {
      driver_.get_ring().cancel_request(receive_);
    }
  }

  // FIONREAD would omit the bytes of completions that have not been handled yet.
  ArrivedInput get_arrived_input() const override {
    if (is_shut_down_) return {.end_offset = get_delivered_offset(), .has_ended = true};
    tcp_info info{};
    socklen_t size = sizeof(info);
    const bool has_info = getsockopt(socket_->get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0;
    return {std::max<uint64_t>(info.tcpi_bytes_received, get_delivered_offset()),
            std::max<Duration>(info.tcpi_last_data_recv * 1ms - kMaxKernelTickError, {}),
            has_info && info.tcpi_state != kTcpStateEstablished};
  }

  // A retransmission after a timeout is no progress.
  Duration get_transmission_idle_time() const override {
    tcp_info info{};
    socklen_t size = sizeof(info);
    if (is_shut_down_ || getsockopt(socket_->get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
        info.tcpi_retransmits != 0) {
      return Duration::max();
    }
    return info.tcpi_last_data_sent * 1ms;
  }

  OutputDelivery get_output_delivery() const override {
    tcp_info info{};
    socklen_t size = sizeof(info);
    if (is_shut_down_ || getsockopt(socket_->get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
      return {.acknowledged_offset = get_sent_offset()};
    }
    return {info.tcpi_bytes_acked, std::min(info.tcpi_min_rtt, info.tcpi_rtt) * 1us,
            info.tcpi_snd_wnd < std::min(info.tcpi_notsent_bytes, info.tcpi_snd_mss)};
  }

  // Ends the pending requests. The descriptor stays open until then, so that its number is not
  // reused while a queued request names it.
  void close_transport() override {
    shutdown(socket_->get(), SHUT_RDWR);
    is_shut_down_ = true;
    release_if_unused();
  }

  void release_stream() override {
    is_released_ = true;
    release_if_unused();
  }

  void release_if_unused() {
    if (!is_shut_down_ || receive_.is_pending || send_.is_pending) return;
    // Unread input makes close() reset the connection, but a pending receive may have consumed it.
    // The window is not reopened after shutdown(), so the peer's writes would block for minutes.
    if (socket_ && discarded_bytes_ >= kMinResetInputBytes) {
      const linger option{.l_onoff = 1, .l_linger = 0};
      setsockopt(socket_->get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
    }
    socket_.reset();
    if (is_released_) delete this;
  }

  UringNetworkDriver& driver_ = get_current_driver();
  std::shared_ptr<FileDescriptor> socket_;
  Request<&UringStream::handle_receive> receive_{*this};
  Request<&UringStream::handle_send> send_{*this};
  size_t discarded_bytes_ = 0;    // Received after close_transport().
  size_t max_receive_bytes_ = 0;  // Of each completion of the last receive.
  bool has_received_ = false;
  bool is_receive_cancelled_ = false;
  bool is_shut_down_ = false;
  bool is_released_ = false;
};

class UringSocket final : public UnattachedSocket {
 public:
  UringSocket(FileDescriptor socket, const SocketAddress& remote)
      : socket_(std::make_shared<FileDescriptor>(std::move(socket))) {
    local_address = get_bound_address(*socket_);
    remote_address = remote;
  }

  Task<SystemResult<>> read_exactly(std::span<char> destination, MonotonicTime deadline) override {
    while (!destination.empty()) {
      const auto prepare = [&](io_uring_sqe* entry) {
        io_uring_prep_recv(entry, socket_->get(), destination.data(), destination.size(), 0);
      };
      const int result = co_await RingRequest(get_current_driver().get_ring(), prepare, deadline);
      if (result <= 0) co_return std::unexpected(result == 0 ? ECONNRESET : -result);
      destination = destination.subspan(result);
    }
    co_return {};
  }

  SocketStream* attach_to_core() override {
    return new UringStream(std::move(socket_), local_address, remote_address);
  }

  std::function<void()> make_abort_function() const override {
    return [reference = std::weak_ptr(socket_)] {
      if (const auto socket = reference.lock()) shutdown(socket->get(), SHUT_RDWR);
    };
  }

 private:
  std::shared_ptr<FileDescriptor> socket_;
};

class UringListener final : public ListenerHandle {
 public:
  UringListener(IoRing& ring, FileDescriptor socket) : ring_(ring), socket_(std::move(socket)) {
    address = get_bound_address(socket_);
  }

  Task<std::unique_ptr<UnattachedSocket>> accept_connection() override {
    while (!is_closed_) {
      NativeAddress remote;
      const int result = co_await RingRequest(ring_, [&](io_uring_sqe* entry) {
        io_uring_prep_accept(entry, socket_.get(), &remote.generic, &remote.size, SOCK_CLOEXEC);
      });
      if (result >= 0) {
        co_return std::make_unique<UringSocket>(FileDescriptor(result), remote.decode_address());
      }
      if (!is_closed_ && result != -ECONNABORTED) co_await sleep_for(kAcceptRetryDelay);
    }
    co_return nullptr;
  }

  // Frees the port and ends a pending accept.
  void close() override {
    is_closed_ = true;
    shutdown(socket_.get(), SHUT_RDWR);
  }

 private:
  IoRing& ring_;
  FileDescriptor socket_;
  bool is_closed_ = false;
};

}  // namespace

SystemResult<std::unique_ptr<ListenerHandle>> UringNetworkDriver::listen_on(
    const SocketAddress& address) {
  ASSIGN_OR_RETURN(FileDescriptor socket, create_socket(address.ip));
  RETURN_IF_ERROR(bind_socket(socket, address));
  if (listen(socket.get(), SOMAXCONN) < 0) return std::unexpected(errno);
  return std::make_unique<UringListener>(ring_, std::move(socket));
}

Task<SystemResult<std::unique_ptr<UnattachedSocket>>> UringNetworkDriver::connect_to(
    SocketAddress destination, ConnectOptions options) {
  CO_ASSIGN_OR_RETURN(FileDescriptor socket, create_socket(destination.ip));
  if (options.source) {
    if (options.source->ip.is_wildcard()) options.source->ip.is_ipv6 = destination.ip.is_ipv6;
    // Port 0 is then assigned by connect(), which can share a port between destinations.
    set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
    CO_RETURN_IF_ERROR(bind_socket(socket, *options.source));
  }
  const NativeAddress native(destination);
  const auto prepare = [&](io_uring_sqe* entry) {
    io_uring_prep_connect(entry, socket.get(), &native.generic, native.size);
  };
  const int result = co_await RingRequest(ring_, prepare, get_monotonic_time() + options.timeout);
  if (result == -EADDRNOTAVAIL && options.source && options.source->port != 0) {
    co_return std::unexpected(EADDRINUSE);
  }
  if (result < 0) co_return std::unexpected(-result);
  co_return std::make_unique<UringSocket>(std::move(socket), destination);
}

Task<std::optional<IpAddress>> UringNetworkDriver::resolve_name(std::string host) {
  std::optional<IpAddress> address;
  co_await resolver_.run_job([&] {
    for (const int family : {AF_INET, AF_INET6}) {
      const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_STREAM};
      addrinfo* results = nullptr;
      if (getaddrinfo(host.c_str(), nullptr, &hints, &results) != 0) continue;
      NativeAddress native;
      std::memcpy(&native.ipv6, results->ai_addr, std::min(results->ai_addrlen, native.size));
      freeaddrinfo(results);
      address = native.decode_address().ip;
      break;
    }
  });
  co_return address;
}

}  // namespace widecore
