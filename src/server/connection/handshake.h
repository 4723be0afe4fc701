#pragma once

#include <optional>

#include "cql/session.h"
#include "cql/system/node_inspector.h"
#include "protocol/frame.h"
#include "protocol/handshake.h"
#include "runtime/socket.h"
#include "server/authenticator.h"

namespace widecore::cluster {
class ClusterService;
}

namespace widecore::server {

// The STARTUP and the login of one connection, and the state that they establish.
class Handshake {
 public:
  // `authenticator` is null if clients need not log in.
  Handshake(Socket& socket, cluster::ClusterService& cluster, Authenticator* authenticator)
      : socket_(socket), cluster_(cluster), authenticator_(authenticator) {}

  bool is_complete() const { return phase_ == Phase::complete; }
  // Responds to `message`, unless it fails or has_pending_login() becomes true.
  // Errors: protocol_error.
  Result<> handle_message(const protocol::FrameHeader& header, Bytes message);
  bool has_pending_login() const { return credentials_.has_value(); }
  // Responds to the pending login, unless it fails.
  Task<Result<>> complete_login(int16_t stream, Authenticator::Attempt& attempt);
  // Errors: unauthorized: the password with which the client has logged in was changed.
  Result<> check_password() const;

  const protocol::StartupOptions& get_startup_options() const { return startup_options_; }
  cql::Session& get_session() { return session_; }
  // Leaves `request_count` at 0.
  cql::ClientInfo describe_client() const;

 private:
  enum class Phase : uint8_t { awaiting_startup, awaiting_credentials, complete };

  Socket& socket_;
  cluster::ClusterService& cluster_;
  Authenticator* const authenticator_;
  Phase phase_ = Phase::awaiting_startup;
  protocol::StartupOptions startup_options_;
  cql::Session session_;
  std::optional<protocol::Credentials> credentials_;
  std::string password_hash_;  // Empty without a login.
};

}  // namespace widecore::server
