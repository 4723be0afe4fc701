#include "security/tls_engine.h"

#include <openssl/err.h>

#include "security/tls13_record_layer.h"

namespace widecore::security {

void TlsEngine::configure_context(SSL_CTX* context) {
  WIDECORE_ASSERT(SSL_CTX_get_num_tickets(context) == 0);
  SSL_CTX_set_keylog_callback(context, store_traffic_secret);
}

void TlsEngine::store_traffic_secret(const SSL* connection, const char* line) {
  auto* const engine = static_cast<TlsEngine*>(SSL_get_app_data(connection));
  const std::string_view text(line);
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (engine == nullptr || !(is_client_secret || text.starts_with("SERVER_TRAFFIC_SECRET_0 "))) {
    return;
  }
  const size_t offset = text.rfind(' ') + 1;
  SecretString& secret = is_client_secret ? engine->client_secret_ : engine->server_secret_;
  secret = SecretString((text.size() - offset) / 2);
  WIDECORE_ASSERT(OPENSSL_hexstr2buf_ex(secret.data(), secret.view().size(), nullptr, line + offset,
                                        '\0') == 1);
}

std::unique_ptr<RecordLayer> TlsEngine::select_record_layer(std::unique_ptr<TlsEngine> engine) {
  const SSL* const connection = engine->get();
  const SSL_CIPHER* const suite = SSL_get_current_cipher(connection);
  const int cipher_id = SSL_CIPHER_get_cipher_nid(suite);
  const bool is_cipher_supported = cipher_id == NID_aes_128_gcm || cipher_id == NID_aes_256_gcm ||
                                   cipher_id == NID_chacha20_poly1305;
  const uint8_t fragment_limit = SSL_SESSION_get_max_fragment_length(SSL_get_session(connection));
  const bool has_fragment_limit = fragment_limit >= TLSEXT_max_fragment_length_512 &&
                                  fragment_limit <= TLSEXT_max_fragment_length_4096;
  if (SSL_version(connection) != TLS1_3_VERSION || !is_cipher_supported || has_fragment_limit ||
      engine->client_secret_.view().empty() || engine->server_secret_.view().empty()) {
    return engine;
  }
  return make_tls13_record_layer(
      EVP_get_cipherbynid(cipher_id), SSL_CIPHER_get_handshake_digest(suite),
      SSL_is_server(connection) != 0, engine->client_secret_.view(), engine->server_secret_.view());
}

TlsEngine::TlsEngine(SSL_CTX* context) : connection_(SSL_new(context), SSL_free) {
  WIDECORE_ASSERT(connection_ != nullptr);
  SSL_set_bio(get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_app_data(get(), this);
}

void TlsEngine::import_ciphertext(Bytes input) {
  WIDECORE_ASSERT(input.empty() ||
                  BIO_write(SSL_get_rbio(get()), input.data(), input.size()) == std::ssize(input));
}

size_t TlsEngine::discard_unread_ciphertext() {
  const size_t size = BIO_ctrl_pending(SSL_get_rbio(get()));
  BIO_reset(SSL_get_rbio(get()));
  return size;
}

void TlsEngine::export_ciphertext(ByteBuffer& output) {
  BIO* const source = SSL_get_wbio(get());
  if (const size_t size = BIO_ctrl_pending(source); size > 0) {
    BIO_read(source, output.extend(size), size);
  }
}

// An entry left in the thread's error queue would fail the next call for another connection, so
// these functions clear it.
RecordLayer::Status TlsEngine::encrypt_bytes(Bytes plaintext, ByteBuffer& output) {
  const int size = SSL_write(get(), plaintext.data(), plaintext.size());
  export_ciphertext(output);
  if (size > 0) return Status::open;
  ERR_clear_error();
  return Status::failed;
}

RecordLayer::Status TlsEngine::decrypt_record(Bytes record, ByteBuffer& plaintext,
                                              ByteBuffer& output) {
  import_ciphertext(record);
  // Without compression, the plaintext is smaller than its record.
  plaintext.resize(record.size());
  const int size = SSL_read(get(), plaintext.data(), plaintext.size());
  const int error = SSL_get_error(get(), size);
  plaintext.resize(std::max(size, 0));
  export_ciphertext(output);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return Status::open;
  ERR_clear_error();
  return error == SSL_ERROR_ZERO_RETURN ? Status::closed : Status::failed;
}

void TlsEngine::append_close_notify(ByteBuffer& output) {
  SSL_shutdown(get());
  ERR_clear_error();
  export_ciphertext(output);
}

}  // namespace widecore::security
