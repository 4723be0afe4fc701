#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "runtime/socket.h"

namespace widecore::security {

// An OpenSSL connection whose ciphertext passes through memory buffers. One thread at a time.
class TlsEngine {
 public:
  explicit TlsEngine(SSL_CTX* context);

  SSL* get() const { return connection_.get(); }
  // Copies a bounded prefix of `input` into the engine, and returns its size.
  size_t import_ciphertext(Bytes input);
  // Moves all that the engine has produced to the output of `transport`.
  void export_ciphertext(Socket& transport);

 private:
  std::unique_ptr<SSL, decltype(&SSL_free)> connection_;
};

// `engine` has completed its handshake over `transport`.
Socket make_tls_socket(Socket transport, TlsEngine engine);

}  // namespace widecore::security
