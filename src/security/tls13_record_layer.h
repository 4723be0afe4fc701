#pragma once

#include <openssl/types.h>

#include <memory>

#include "security/record_layer.h"

namespace widecore::security {

// RFC 8446, section 5.5, allows one AES-GCM key about 2^38.5 bytes.
constexpr uint64_t kMaxBytesPerTrafficKey = uint64_t{1} << 38;

// The record protocol of TLS 1.3 (RFC 8446, sections 4.6, 5 and 7.2 to 7.3) on OpenSSL's ciphers.
// SSL_read() and SSL_write() cost three times as much as the encryption of a small record. See
// journal/design/tls-records.md.
// The secrets are the first application traffic secrets, which have protected no record yet.
// `cipher` is AES-GCM or ChaCha20-Poly1305. The sending key is updated after `max_bytes_per_key`
// bytes of records.
std::unique_ptr<RecordLayer> make_tls13_record_layer(
    const EVP_CIPHER* cipher, const EVP_MD* digest, bool is_server, Bytes client_secret,
    Bytes server_secret, uint64_t max_bytes_per_key = kMaxBytesPerTrafficKey);

}  // namespace widecore::security
