#include "security/tls.h"

#include <openssl/err.h>

#include "runtime/cross_core.h"
#include "security/node_certificate.h"
#include "security/secrets.h"
#include "security/tls_engine.h"
#include "security/tls_stream.h"

namespace widecore::security {
namespace {

// Bounds the input that one step of a handshake copies.
constexpr size_t kMaxStepBytes = 64_KiB;

// Returns the oldest entry of this thread's OpenSSL error queue, and clears the queue.
std::string consume_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  const char* reason =
      ERR_SYSTEM_ERROR(code) ? std::strerror(ERR_GET_REASON(code)) : ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

Result<> check_loaded(int status, std::string_view description, const std::string& path) {
  if (status == 1) return {};
  return make_error(ErrorCode::invalid_configuration, "cannot load the TLS {} from '{}': {}",
                    description, path, consume_openssl_error());
}

// A handshake takes missing intermediate certificates from the authorities. Doing so in advance
// lets export_certificate_chain() return what the peers receive.
void complete_certificate_chain(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  if (sk_X509_num(intermediates) > 0) return;
  SSL_CTX_build_cert_chain(context,
                           SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR | SSL_BUILD_CHAIN_FLAG_NO_ROOT);
  ERR_clear_error();
}

Result<> check_peer_host_id(const SSL* connection, const Uuid& expected) {
  if (expected == Uuid()) return {};
  const std::optional<Uuid> host_id = find_host_id(SSL_get0_peer_certificate(connection));
  if (host_id.value_or(expected) == expected) return {};
  return make_error(ErrorCode::conflict, "the certificate names host id {}, expected {}",
                    format_uuid(*host_id), format_uuid(expected));
}

}  // namespace

Result<TlsCredentials> load_tls_credentials_blocking(const TlsFiles& files) {
  TlsCredentials credentials(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = credentials.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // Renegotiation would compute on a core, and session state would be shared between cores.
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  TlsEngine::configure_context(context);
  // An encrypted key fails instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  if (!files.ca_file.empty()) {
    RETURN_IF_ERROR(check_loaded(SSL_CTX_load_verify_file(context, files.ca_file.c_str()),
                                 "authorities", files.ca_file));
  }
  if (!files.certificate_file.empty()) {
    RETURN_IF_ERROR(check_secret_file_mode(files.key_file));
    RETURN_IF_ERROR(
        check_loaded(SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()),
                     "certificate", files.certificate_file));
    RETURN_IF_ERROR(
        check_loaded(SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM),
                     "key", files.key_file));
    RETURN_IF_ERROR(check_loaded(SSL_CTX_check_private_key(context), "key", files.key_file));
    complete_certificate_chain(context);
  }
  return credentials;
}

void configure_role(SSL* connection, TlsRole role, const IpAddress& remote_address) {
  if (role == TlsRole::client) {
    const Bytes address = remote_address.view();
    X509_VERIFY_PARAM_set1_ip(SSL_get0_param(connection),
                              reinterpret_cast<const unsigned char*>(address.data()),
                              address.size());
    SSL_set_connect_state(connection);
  } else {
    SSL_set_accept_state(connection);
  }
  if (role == TlsRole::client || role == TlsRole::mutual_server) {
    SSL_set_verify(connection, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                   accept_host_id_as_name);
  }
}

Result<bool> advance_handshake(SSL* connection, const SocketAddress& remote_address) {
  const int status = SSL_get_error(connection, SSL_do_handshake(connection));
  if (status == SSL_ERROR_NONE || status == SSL_ERROR_WANT_READ) return status == SSL_ERROR_NONE;
  std::string reason = consume_openssl_error();
  if (const long verification = SSL_get_verify_result(connection); verification != X509_V_OK) {
    reason += fmt::format(" ({})", X509_verify_cert_error_string(verification));
  }
  return make_error(ErrorCode::unauthorized, "TLS handshake with {}: {}",
                    format_socket_address(remote_address), reason);
}

Task<Result<TlsCredentials>> load_tls_credentials(TlsFiles files) {
  co_return co_await run_on_auxiliary_thread([&] { return load_tls_credentials_blocking(files); });
}

Task<Result<Socket>> TlsContext::perform_handshake(Socket transport, TlsRole role,
                                                   MonotonicTime deadline, Uuid peer_host_id) {
  const SocketAddress remote_address = transport.get_remote_address();
  const TlsCredentials credentials = credentials_;
  HandshakeQueue& queue = queues_by_role_[std::to_underlying(role)];
  std::unique_ptr<TlsEngine> engine;
  while (true) {
    const bool needs_input = engine || role != TlsRole::client;
    if (needs_input && !co_await transport.wait_for_input(1, deadline)) {
      co_return make_error(ErrorCode::connection_failed, "TLS handshake: {}",
                           transport.get_error().message);
    }
    if (!co_await queue.acquire_slot(
            engine ? HandshakeQueue::Step::later : HandshakeQueue::Step::first, deadline)) {
      co_return make_error(ErrorCode::timeout, "too many concurrent TLS handshakes");
    }
    // A peer may end its output after its last handshake message, but not after its first.
    if (!engine && needs_input && transport.get_arrived_input().has_ended) {
      queue.release_slot();
      co_return make_error(ErrorCode::connection_failed, "TLS handshake: closed by {}",
                           format_socket_address(remote_address));
    }
    // Only this task changes the input, and only by waiting for it.
    const Bytes input = transport.get_input().substr(0, kMaxStepBytes);
    size_t consumed_size = 0;
    ByteBuffer output;
    std::unique_ptr<RecordLayer> records;
    Result<> identity;
    const Result<> status = co_await run_on_auxiliary_thread([&]() -> Result<> {
      if (!engine) {
        engine = std::make_unique<TlsEngine>(credentials.get());
        configure_role(engine->get(), role, remote_address.ip);
      }
      engine->import_ciphertext(input);
      const Result<bool> is_complete = advance_handshake(engine->get(), remote_address);
      consumed_size = input.size() - engine->discard_unread_ciphertext();
      engine->export_ciphertext(output);
      RETURN_IF_ERROR(is_complete);
      if (*is_complete) {
        identity = check_peer_host_id(engine->get(), peer_host_id);
        records = TlsEngine::select_record_layer(std::move(engine));
      }
      return {};
    });
    queue.release_slot();
    transport.consume_input(consumed_size);
    transport.get_output().append(output);
    if (!status) {
      co_await transport.drain_output(0, deadline);  // The alert tells the peer the reason.
      co_return std::unexpected(status.error());
    }
    if (records) {
      Socket socket = make_tls_socket(std::move(transport), std::move(records));
      CO_RETURN_IF_ERROR(identity);
      co_return socket;
    }
  }
}

}  // namespace widecore::security
