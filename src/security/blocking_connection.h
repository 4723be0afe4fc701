#pragma once

#include <memory>
#include <string>

#include "runtime/uring/file_descriptor.h"
#include "security/tls.h"

namespace widecore::security {

// A TCP client connection, optionally with TLS, for commands that run without the event loop.
// Every call blocks. Errors: connection_failed, also after `idle_timeout` without progress.
class BlockingConnection {
 public:
  // `credentials` is null for plaintext. Further errors: not_found, unauthorized.
  static Result<BlockingConnection> open(const HostAndPort& destination,
                                         const TlsCredentials& credentials, Duration idle_timeout);

  Result<> send_bytes(Bytes bytes);
  // Returns at least one byte.
  Result<std::string> receive_bytes();

 private:
  Result<> connect_socket(const HostAndPort& destination, Duration idle_timeout);
  std::unexpected<Error> make_transfer_error() const;

  SocketAddress address_;
  std::shared_ptr<FileDescriptor> socket_;
  std::shared_ptr<ssl_st> tls_;  // Its deleter sends close_notify, so it shares `socket_`.
};

}  // namespace widecore::security
