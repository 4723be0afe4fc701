#pragma once

#include <openssl/types.h>

#include <memory>

#include "security/record_layer.h"

namespace widecore::security {

// The record protocol of TLS 1.3 (RFC 8446, sections 4.6, 5 and 7.2 to 7.3) on OpenSSL's ciphers.
// SSL_read() and SSL_write() cost three times as much as the encryption of a small record. See
// journal/design/tls-records.md.
// The secrets are the first application traffic secrets, which have protected no record yet.
// `cipher` is AES-GCM or ChaCha20-Poly1305.
std::unique_ptr<RecordLayer> make_tls13_record_layer(const EVP_CIPHER* cipher, const EVP_MD* digest,
                                                     bool is_server, Bytes client_secret,
                                                     Bytes server_secret);

}  // namespace widecore::security
