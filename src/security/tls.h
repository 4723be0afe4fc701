#pragma once

#include <array>
#include <memory>
#include <string>

#include "base/uuid.h"
#include "runtime/socket.h"
#include "security/handshake_queue.h"

struct ssl_ctx_st;
struct ssl_st;

namespace widecore::security {

// The paths of PEM files. A client without a certificate needs only `ca_file`.
struct TlsFiles {
  std::string certificate_file;  // The certificate, followed by any intermediate certificates.
  std::string key_file;
  std::string ca_file;  // The only authorities that are trusted.
};

// Immutable, so all cores may share it.
using TlsCredentials = std::shared_ptr<ssl_ctx_st>;

// Errors: invalid_configuration.
Task<Result<TlsCredentials>> load_tls_credentials(TlsFiles files);
Result<TlsCredentials> load_tls_credentials_blocking(const TlsFiles& files);

// Each role has its own handshake queue, so a burst of clients delays no peer and no probe.
enum class TlsRole : uint8_t {
  client,         // The server's certificate must name its IP address or a host id.
  cql_server,     // The client needs no certificate.
  http_server,    // The client needs no certificate.
  mutual_server,  // The client needs a certificate of a trusted authority.
};

// The steps of a handshake, which block while they compute.
void configure_role(ssl_st* connection, TlsRole role, const IpAddress& remote_address);
// Returns false if it needs more input. Errors: unauthorized.
Result<bool> advance_handshake(ssl_st* connection, const SocketAddress& remote_address);

// Adds TLS 1.2 or 1.3 to sockets. Handshakes compute on the auxiliary thread; records are encrypted
// on the core.
// Ownership: one core. It must outlive its handshakes, but not its sockets.
class TlsContext {
 public:
  explicit TlsContext(TlsCredentials credentials) : credentials_(std::move(credentials)) {}

  const TlsCredentials& get_credentials() const { return credentials_; }
  // Applies to later handshakes.
  void replace_credentials(TlsCredentials credentials) { credentials_ = std::move(credentials); }

  // Returns a socket that carries plaintext over `transport`.
  // Errors: unauthorized: the handshake failed. connection_failed, timeout.
  //         conflict: the peer's certificate has a host id, and `peer_host_id` is neither that nor
  //         nil.
  Task<Result<Socket>> perform_handshake(Socket transport, TlsRole role, MonotonicTime deadline,
                                         Uuid peer_host_id = {});

 private:
  TlsCredentials credentials_;
  std::array<HandshakeQueue, std::to_underlying(TlsRole::mutual_server) + 1> queues_by_role_;
};

}  // namespace widecore::security
