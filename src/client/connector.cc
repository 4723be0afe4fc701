#include "client/connector.h"

namespace widecore::client {

Task<Result<std::shared_ptr<Connector>>> Connector::create(SessionOptions options) {
  auto connector = std::make_shared<Connector>();
  connector->credentials_ = {std::move(options.username), std::move(options.password)};
  connector->timeout_ = options.connect_timeout;
  if (!options.tls_ca_file.empty()) {
    CO_ASSIGN_OR_RETURN(security::TlsCredentials credentials,
                        co_await security::load_tls_credentials({.ca_file = options.tls_ca_file}));
    connector->tls_.emplace(std::move(credentials));
  }
  co_return connector;
}

Task<Result<std::shared_ptr<Connection>>> Connector::open_connection(
    SocketAddress address, std::optional<SocketAddress> source) {
  const MonotonicTime deadline = get_monotonic_time() + timeout_;
  CO_ASSIGN_OR_RETURN(Socket socket, co_await connect_to(address, {source, timeout_}));
  if (tls_) {
    CO_ASSIGN_OR_RETURN(socket, co_await tls_->perform_handshake(
                                    std::move(socket), security::TlsRole::client, deadline));
  }
  co_return co_await Connection::open(std::move(socket), credentials_, deadline);
}

}  // namespace widecore::client
