#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "security/record_layer.h"
#include "security/secret_string.h"

namespace widecore::security {

// An OpenSSL connection whose ciphertext passes through memory buffers. One thread at a time.
class TlsEngine final : public RecordLayer {
 public:
  // Call once for each context, before it is used. The context must send no session tickets.
  static void configure_context(SSL_CTX* context);
  // Returns the fastest record layer for `engine`, which has just completed its handshake and has
  // neither imported nor unexported ciphertext.
  static std::unique_ptr<RecordLayer> select_record_layer(std::unique_ptr<TlsEngine> engine);

  explicit TlsEngine(SSL_CTX* context);
  TlsEngine(const TlsEngine&) = delete;
  TlsEngine& operator=(const TlsEngine&) = delete;

  SSL* get() const { return connection_.get(); }
  void import_ciphertext(Bytes input);
  // Discards the imported bytes that OpenSSL has not read, and returns their number.
  size_t discard_unread_ciphertext();
  // Moves all that the engine has produced to `output`.
  void export_ciphertext(ByteBuffer& output);

  Status encrypt_bytes(Bytes plaintext, ByteBuffer& output) override;
  Status decrypt_record(Bytes record, ByteBuffer& plaintext, ByteBuffer& output) override;
  void append_close_notify(ByteBuffer& output) override;

 private:
  // `line` has the format of an SSLKEYLOGFILE, in which alone OpenSSL reports its secrets.
  static void store_traffic_secret(const SSL* connection, const char* line);

  std::unique_ptr<SSL, decltype(&SSL_free)> connection_;
  SecretString client_secret_;
  SecretString server_secret_;
};

}  // namespace widecore::security
