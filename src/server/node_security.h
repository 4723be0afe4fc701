#pragma once

#include <memory>
#include <string>

#include "security/tls.h"
#include "server/authenticator.h"
#include "server/configuration.h"

namespace widecore::server {

// What the files in a node's security settings hold. A member is empty if its setting is.
struct SecurityMaterial {
  std::string built_in_role_hash;
  std::string cluster_secret;
  std::string alternate_cluster_secret;
  security::TlsCredentials tls_credentials;
};

// Errors of all three: invalid_configuration.
// Blocks, and leaves `tls_credentials` empty. It returns `current_hash` for an unchanged password,
// because a new hash ends the sessions of the built-in role.
Result<SecurityMaterial> read_secrets(const Configuration& configuration,
                                      const std::string& current_hash = {});
Task<Result<SecurityMaterial>> load_security_material(const Configuration& configuration);
// Also fails if clients or peers with the same authorities would not verify the certificate.
Task<Result<security::TlsCredentials>> load_node_tls_credentials(
    const Configuration& configuration);

// The host id of the setting or of the certificate. Errors: invalid_configuration: they differ.
Result<std::optional<Uuid>> find_configured_host_id(const Configuration& configuration,
                                                    const security::TlsContext* tls);

// The security services of one core.
struct CoreSecurity {
  explicit CoreSecurity(const SecurityMaterial& material);

  const std::string cluster_secret;
  const std::string alternate_cluster_secret;
  const std::unique_ptr<Authenticator> authenticator;  // Null if clients need not log in.
  const std::unique_ptr<security::TlsContext> tls;     // Null if no port uses TLS.
};

// Adopts `connection` on this core, with a TLS handshake unless `tls` is null.
Task<Result<Socket>> open_server_socket(AcceptedConnection connection, security::TlsContext* tls);

}  // namespace widecore::server
