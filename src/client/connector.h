#pragma once

#include <memory>
#include <optional>

#include "client/connection.h"
#include "client/session_options.h"
#include "security/tls.h"

namespace widecore::client {

// Opens connections with the TLS settings and the credentials of one session.
class Connector {
 public:
  // Errors: invalid_configuration: `options.tls_ca_file` cannot be loaded.
  static Task<Result<std::shared_ptr<Connector>>> create(SessionOptions options);

  // Errors: unauthorized, and those of connect_to().
  Task<Result<std::shared_ptr<Connection>>> open_connection(
      SocketAddress address, std::optional<SocketAddress> source = std::nullopt);

 private:
  protocol::Credentials credentials_;
  Duration timeout_{};
  std::optional<security::TlsContext> tls_;
};

}  // namespace widecore::client
