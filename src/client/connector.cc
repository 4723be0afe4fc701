#include "client/connector.h"

#include "client/topology.h"

namespace widecore::client {

Task<Result<std::shared_ptr<Connector>>> Connector::create(SessionOptions options) {
  auto connector = std::make_shared<Connector>();
  connector->credentials_ = {std::move(options.username), std::move(options.password)};
  connector->timeout_ = options.connect_timeout;
  if (options.uses_datagrams) connector->datagram_sockets_ = std::make_shared<DatagramSocketPool>();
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
  CO_ASSIGN_OR_RETURN(auto connection,
                      co_await Connection::open(std::move(socket), credentials_, deadline));
  if (Result<> result = co_await verify_cluster(*connection, deadline); !result) {
    connection->close();
    co_return std::unexpected(std::move(result.error()));
  }
  connection->share_schema_change_count(schema_change_count_);
  if (datagram_sockets_) connection->enable_datagrams(datagram_sockets_, tls_.has_value());
  co_return connection;
}

// Clusters often have the same name, but Cassandra, ScyllaDB and earlier versions report no id.
Task<Result<>> Connector::verify_cluster(Connection& connection, MonotonicTime deadline) {
  const std::optional<uint64_t> id = connection.get_cluster_id();
  if (!id || !cluster_id_) {
    CO_ASSIGN_OR_RETURN(const std::string name, co_await fetch_cluster_name(connection, deadline));
    if (!cluster_name_) cluster_name_ = name;
    if (name != *cluster_name_) {
      co_return make_error(ErrorCode::invalid_configuration, "{} is in cluster '{}'; expected '{}'",
                           format_socket_address(connection.get_address()), name, *cluster_name_);
    }
  }
  if (!cluster_id_) cluster_id_ = id;
  if (id && id != cluster_id_) {
    co_return make_error(ErrorCode::invalid_configuration,
                         "{} has another cluster id than the first node of the session",
                         format_socket_address(connection.get_address()));
  }
  co_return {};
}

}  // namespace widecore::client
