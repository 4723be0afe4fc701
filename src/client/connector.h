#pragma once

#include <memory>
#include <optional>

#include "client/connection.h"
#include "client/session_options.h"
#include "security/tls.h"

namespace widecore::client {

// Opens connections with the TLS settings and the credentials of one session. All of them lead to
// the cluster of the first one, even if a node of another cluster takes the address of a member.
class Connector {
 public:
  // Errors: invalid_configuration: `options.tls_ca_file` cannot be loaded.
  static Task<Result<std::shared_ptr<Connector>>> create(SessionOptions options);

  // Errors: unauthorized; invalid_configuration: the node is in another cluster; and those of
  // connect_to().
  Task<Result<std::shared_ptr<Connection>>> open_connection(
      SocketAddress address, std::optional<SocketAddress> source = std::nullopt);
  // Whether a node has reported WIDECORE_CLUSTER_ID.
  bool has_cluster_id() const { return cluster_id_.has_value(); }

 private:
  Task<Result<>> verify_cluster(Connection& connection, MonotonicTime deadline);

  protocol::Credentials credentials_;
  Duration timeout_{};
  std::optional<security::TlsContext> tls_;
  std::shared_ptr<DatagramSocketPool> datagram_sockets_;  // Null if datagrams are disabled.
  std::optional<std::string> cluster_name_;
  std::optional<uint64_t> cluster_id_;
  std::shared_ptr<uint64_t> schema_change_count_ = std::make_shared<uint64_t>();
};

}  // namespace widecore::client
