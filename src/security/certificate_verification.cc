#include "security/certificate_verification.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "runtime/cross_core.h"
#include "security/node_certificate.h"
#include "security/tls_engine.h"

namespace widecore::security {
namespace {

using CertificateStack = STACK_OF(X509);

std::string encode_certificate(const X509* certificate) {
  std::string encoded(std::max(i2d_X509(certificate, nullptr), 0), '\0');
  auto* output = reinterpret_cast<unsigned char*>(encoded.data());
  i2d_X509(certificate, &output);
  return encoded;
}

Result<> verify_for_purpose(SSL_CTX* verifier, CertificateStack* certificates, int purpose,
                            const std::optional<IpAddress>& address) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> context(
      X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(context.get(), SSL_CTX_get_cert_store(verifier),
                      sk_X509_value(certificates, 0), certificates);
  X509_STORE_CTX_set_purpose(context.get(), purpose);
  X509_STORE_CTX_set_verify_cb(context.get(), accept_host_id_as_name);
  X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(context.get());
  X509_VERIFY_PARAM_set_auth_level(parameters, SSL_CTX_get_security_level(verifier));
  if (address) X509_VERIFY_PARAM_set1_ip(parameters, address->bytes.data(), address->view().size());
  if (X509_verify_cert(context.get()) == 1) return {};
  const int code = X509_STORE_CTX_get_error(context.get());
  std::string reason = X509_verify_cert_error_string(code);
  if (code == X509_V_ERR_IP_ADDRESS_MISMATCH && address) {
    reason += fmt::format("; it needs the subject alternative name IP:{}, or URI:{}HOST_ID",
                          format_ip_address(*address), kHostIdUriPrefix);
  } else if (code == X509_V_ERR_INVALID_PURPOSE) {
    reason += fmt::format("; its key usage must allow {}",
                          purpose == X509_PURPOSE_SSL_SERVER ? "serverAuth" : "clientAuth");
  }
  return make_error(ErrorCode::unauthorized, "{}", reason);
}

Result<> verify_chain(SSL_CTX* verifier, const CertificateChain& chain,
                      const CertificateUsage& usage) {
  const auto free_stack = [](CertificateStack* stack) { sk_X509_pop_free(stack, X509_free); };
  const std::unique_ptr<CertificateStack, decltype(free_stack)> certificates(sk_X509_new_null());
  if (chain.empty()) return make_error(ErrorCode::unauthorized, "no certificate");
  for (const std::string& encoded : chain) {
    const auto* input = reinterpret_cast<const unsigned char*>(encoded.data());
    X509* certificate = d2i_X509(nullptr, &input, static_cast<long>(encoded.size()));
    if (certificate == nullptr) return make_error(ErrorCode::unauthorized, "malformed certificate");
    sk_X509_push(certificates.get(), certificate);
  }
  RETURN_IF_ERROR(verify_for_purpose(verifier, certificates.get(), X509_PURPOSE_SSL_SERVER,
                                     usage.server_address));
  if (!usage.is_client) return {};
  return verify_for_purpose(verifier, certificates.get(), X509_PURPOSE_SSL_CLIENT, std::nullopt);
}

Result<> run_handshake_in_memory(SSL_CTX* context) {
  TlsEngine client(context);
  TlsEngine server(context);
  SSL_set_connect_state(client.get());
  SSL_set_accept_state(server.get());
  TlsEngine* sender = &client;
  TlsEngine* receiver = &server;
  for (; SSL_is_init_finished(server.get()) == 0; std::swap(sender, receiver)) {
    const int status = SSL_get_error(sender->get(), SSL_do_handshake(sender->get()));
    if (status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ) {
      const char* reason = ERR_reason_error_string(ERR_get_error());
      return make_error(ErrorCode::unauthorized, "{}",
                        reason != nullptr ? reason : "unknown error");
    }
    ByteBuffer ciphertext;
    sender->export_ciphertext(ciphertext);
    receiver->import_ciphertext(ciphertext);
  }
  return {};
}

}  // namespace

CertificateChain export_certificate_chain(const TlsCredentials& credentials) {
  CertificateChain chain = {encode_certificate(SSL_CTX_get0_certificate(credentials.get()))};
  CertificateStack* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(credentials.get(), static_cast<void*>(&intermediates));
  for (int index = 0; index < sk_X509_num(intermediates); ++index) {
    chain.push_back(encode_certificate(sk_X509_value(intermediates, index)));
  }
  return chain;
}

std::optional<Uuid> find_certified_host_id(const TlsCredentials& credentials) {
  return find_host_id(SSL_CTX_get0_certificate(credentials.get()));
}

Task<Result<>> verify_certificate_chain(TlsCredentials verifier, CertificateChain chain,
                                        CertificateUsage usage) {
  co_return co_await run_on_auxiliary_thread([&] {
    Result<> result = verify_chain(verifier.get(), chain, usage);
    ERR_clear_error();  // A remaining entry would fail this thread's next handshake.
    return result;
  });
}

Task<Result<>> check_server_handshake(TlsCredentials credentials) {
  co_return co_await run_on_auxiliary_thread([&] {
    Result<> result = run_handshake_in_memory(credentials.get());
    ERR_clear_error();
    return result;
  });
}

}  // namespace widecore::security
