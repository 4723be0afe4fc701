#pragma once

#include "model/roles.h"
#include "runtime/clock.h"
#include "runtime/socket_address.h"
#include "server/admin/admin_command.h"

namespace widecore::server {

struct AdminClientOptions {
  std::string username{kBuiltInRoleName};
  std::string password_file;  // Empty: no credentials are sent.
  std::string tls_ca_file;    // Empty: plaintext.
  bool allows_plaintext_password = false;
  // How long the node may be silent. While a command runs, the node sends a line every second.
  Duration idle_timeout = 30s;
  std::function<void(std::string_view)> report_progress = [](std::string_view) {};
};

// Runs a command on the node whose HTTP port is `address`, and returns its result or its error.
// Without TLS, the password is sent only if `options` allow that and the node has asked for it,
// which a node that uses TLS never does.
// Errors: connection_failed, timeout: the command may still be running.
Task<Result<Json>> call_admin_command(SocketAddress address, std::string name,
                                      AdminArguments arguments = {},
                                      AdminClientOptions options = {});
// The same without the event loop, and so without io_uring.
Result<Json> call_admin_command_blocking(const HostAndPort& destination, std::string name,
                                         AdminArguments arguments, AdminClientOptions options);

}  // namespace widecore::server
