#pragma once

#include <optional>
#include <string>
#include <vector>

#include "security/tls.h"

// The checks of a TLS handshake, for certificates that are not in use yet.
namespace widecore::security {

// DER certificates: the subject's, followed by any intermediate ones.
using CertificateChain = std::vector<std::string>;

struct CertificateUsage {
  std::optional<IpAddress> server_address;  // The address to which a client connects.
  bool is_client = false;                   // The subject is also a client of mutual TLS.
};

// `credentials` must have a certificate.
CertificateChain export_certificate_chain(const TlsCredentials& credentials);

// The host id that the certificate of `credentials` names: see security/node_certificate.h.
std::optional<Uuid> find_certified_host_id(const TlsCredentials& credentials);

// Verifies `chain` as a handshake does with the authorities of `verifier`, on the auxiliary thread.
// Errors: unauthorized, whose message is only the reason, such as "certificate has expired".
Task<Result<>> verify_certificate_chain(TlsCredentials verifier, CertificateChain chain,
                                        CertificateUsage usage);

// Completes a handshake in memory with `credentials` as the server's, on the auxiliary thread. That
// fails for a key with which TLS 1.3 cannot sign. Errors: unauthorized, with only the reason.
Task<Result<>> check_server_handshake(TlsCredentials credentials);

}  // namespace widecore::security
