#include "security/blocking_connection.h"

#include <netdb.h>
#include <openssl/ssl.h>

#include <array>
#include <cstring>

namespace widecore::security {
namespace {

// The alert passes through memory, because OpenSSL's own write could raise SIGPIPE.
void send_close_notify(SSL* connection, const FileDescriptor& socket) {
  if (SSL_is_init_finished(connection) == 0) return;
  BIO* const output = BIO_new(BIO_s_mem());
  SSL_set0_wbio(connection, output);
  SSL_shutdown(connection);
  std::array<char, 256> alert{};
  if (const int size = BIO_read(output, alert.data(), alert.size()); size > 0) {
    send(socket.get(), alert.data(), size, MSG_NOSIGNAL | MSG_DONTWAIT);
  }
}

}  // namespace

Result<> BlockingConnection::connect_socket(const HostAndPort& destination, Duration idle_timeout) {
  addrinfo* results = nullptr;
  for (const int family : {AF_INET, AF_INET6}) {
    const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_STREAM};
    const std::string port = std::to_string(destination.port);
    if (getaddrinfo(destination.host.c_str(), port.c_str(), &hints, &results) == 0) break;
  }
  if (results == nullptr) {
    return make_error(ErrorCode::not_found, "cannot resolve host name '{}'", destination.host);
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> resolved(results, freeaddrinfo);
  std::array<char, NI_MAXHOST> numeric_host{};
  getnameinfo(resolved->ai_addr, resolved->ai_addrlen, numeric_host.data(), numeric_host.size(),
              nullptr, 0, NI_NUMERICHOST);
  ASSIGN_OR_RETURN(address_.ip, parse_ip_address(numeric_host.data()));
  address_.port = destination.port;

  socket_ =
      std::make_shared<FileDescriptor>(socket(resolved->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const auto set_timeout = [&](int option, Duration duration) {
    const timeval timeout{to_microseconds(duration) / 1'000'000,
                          to_microseconds(duration) % 1'000'000};
    setsockopt(socket_->get(), SOL_SOCKET, option, &timeout, sizeof(timeout));
  };
  set_timeout(SO_RCVTIMEO, idle_timeout);
  set_timeout(SO_SNDTIMEO, ConnectOptions().timeout);  // It also applies to connect().
  if (connect(socket_->get(), resolved->ai_addr, resolved->ai_addrlen) != 0) {
    return make_error(ErrorCode::connection_failed, "cannot connect to {}: {}",
                      format_socket_address(address_),
                      std::strerror(errno == EINPROGRESS ? ETIMEDOUT : errno));
  }
  set_timeout(SO_SNDTIMEO, idle_timeout);
  return {};
}

Result<BlockingConnection> BlockingConnection::open(const HostAndPort& destination,
                                                    const TlsCredentials& credentials,
                                                    Duration idle_timeout) {
  BlockingConnection connection;
  RETURN_IF_ERROR(connection.connect_socket(destination, idle_timeout));
  if (credentials == nullptr) return connection;
  connection.tls_.reset(SSL_new(credentials.get()), [socket = connection.socket_](SSL* tls) {
    send_close_notify(tls, *socket);
    SSL_free(tls);
  });
  SSL_set_fd(connection.tls_.get(), connection.socket_->get());
  configure_role(connection.tls_.get(), TlsRole::client, connection.address_.ip);
  ASSIGN_OR_RETURN(const bool is_complete,
                   advance_handshake(connection.tls_.get(), connection.address_));
  if (!is_complete) return connection.make_transfer_error();
  return connection;
}

std::unexpected<Error> BlockingConnection::make_transfer_error() const {
  return make_error(ErrorCode::connection_failed, "{} stopped responding",
                    format_socket_address(address_));
}

Result<> BlockingConnection::send_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t size = tls_ ? SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size()))
                              : send(socket_->get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size <= 0) return make_transfer_error();
    bytes.remove_prefix(size);
  }
  return {};
}

Result<std::string> BlockingConnection::receive_bytes() {
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> buffer;
  ssize_t size = 0;
  do {  // A socket with a timeout reports EINTR when the process is stopped and continued.
    errno = 0;
    size = tls_ ? SSL_read(tls_.get(), buffer.data(), buffer.size())
                : recv(socket_->get(), buffer.data(), buffer.size(), 0);
  } while (size < 0 && errno == EINTR);
  if (size <= 0) return make_transfer_error();
  return std::string(buffer.data(), size);
}

}  // namespace widecore::security
